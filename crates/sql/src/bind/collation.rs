//! Which collation an expression has, by PostgreSQL's rules.
//!
//! Weir's own collations order strings alike, and differ only in `C` knowing no cases and classes but ASCII's. Those of an
//! upstream are derived in the same way, so that [`foreign`](super::foreign) can refuse what would go by one.
//!
//! Text that comes from no column of text has the *default* collation of the tables that its statement names.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use pg_query::Node;
use pg_query::protobuf::CollateClause;
use weir_expr::Typed;
use weir_plan::{Column, DefaultCollation, Foreign, Object, OutputColumn, Table, View};
use weir_types::{Error, Result, Type};

use super::Binder;
use crate::ast::{self, bail};

/// Where a collation comes from. Each outranks those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Strength {
    /// The value's type has no collation.
    None,
    /// The value is a record, and this stands for the collations of all its fields.
    OfFields,
    /// From no column, so it is the statement's default.
    #[default]
    Default,
    /// From a column that has the default of its own database.
    Column,
    /// From a column or a domain that names one.
    Declared,
    /// From a `COLLATE` clause.
    Explicit,
}

/// The collation of a value. That of a call is the greatest of its operands'.
///
/// Where PostgreSQL would find two in conflict, the one that Weir lacks is the greater.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Collation {
    strength: Strength,
    pub foreign: Option<Arc<Foreign>>,
    pub is_ascii: bool,
}

impl Collation {
    const NONE: Collation = Collation { strength: Strength::None, foreign: None, is_ascii: false };

    fn stored(is_ascii: bool, foreign: &Option<Arc<Foreign>>) -> Collation {
        let is_declared = match foreign.as_deref() {
            Some(Foreign::Collation { is_default, .. }) => !is_default,
            Some(Foreign::Type { .. }) => true,
            None => is_ascii,
        };
        let strength = if is_declared { Strength::Declared } else { Strength::Column };
        Collation { strength, foreign: foreign.clone(), is_ascii }
    }

    pub fn of_column(column: &Column) -> Collation {
        Collation::stored(column.is_ascii, &column.foreign)
    }

    pub fn of_output(column: &OutputColumn) -> Collation {
        Collation::stored(column.is_ascii, &column.foreign)
    }

    /// What it counts for outside the query whose column has it.
    pub fn implicit(&self) -> Collation {
        Collation { strength: self.strength.min(Strength::Declared), ..self.clone() }
    }

    /// What messages call it.
    pub fn name(&self) -> String {
        let own = if self.is_ascii { "\"C\"" } else { "\"default\"" };
        self.foreign.as_ref().and_then(|it| it.collation()).unwrap_or(own).to_owned()
    }

    /// The same for a value of `ty`, which may have none.
    fn for_type(self, ty: &Type) -> Collation {
        match ty.element().unwrap_or(ty) {
            Type::Record(_) => Collation { strength: Strength::OfFields, ..self },
            Type::Name if self.strength < Strength::Explicit => {
                Collation { strength: Strength::Declared, is_ascii: true, ..self }
            }
            ty if !ty.is_collatable() && *ty != Type::Unknown => Collation::NONE,
            _ if self.strength < Strength::Default => Collation::default(),
            _ => self,
        }
    }
}

/// An operand of a call, or one field of an operand that is a row constructor.
pub(super) struct Operand {
    pub collation: Collation,
    pub ty: Type,
}

/// The strongest collation among `operands`.
pub(super) fn strongest<'o>(operands: impl IntoIterator<Item = &'o Operand>) -> Collation {
    operands.into_iter().map(|it| &it.collation).max().cloned().unwrap_or(Collation::NONE)
}

/// The operands, so far, of one call.
struct Call {
    operands: Vec<Operand>,
    strongest: Collation,
}

impl Default for Call {
    fn default() -> Call {
        Call { operands: Vec::new(), strongest: Collation::NONE }
    }
}

/// What a binder knows of collations.
#[derive(Default)]
pub(super) struct Collations {
    /// The call that is being bound.
    call: RefCell<Call>,
    /// The statement's default, once it has named a table.
    default: RefCell<Option<DefaultCollation>>,
    /// The name of a default under which one of its tables [compares `citext`](DefaultCollation::lacks_citext) otherwise.
    lacking_citext: RefCell<Option<String>>,
    has_used_default: Cell<bool>,
    /// Whether a table has changed the default since something went by it.
    is_stale: Cell<bool>,
}

impl Collations {
    /// What to bind the statement with again, if it has named a table too late.
    pub fn for_second_attempt(&self) -> Option<Collations> {
        self.is_stale.get().then(|| Collations {
            default: self.default.clone(),
            lacking_citext: self.lacking_citext.clone(),
            ..Collations::default()
        })
    }

    /// Takes note that the statement names `table`.
    pub fn note_table(&self, table: &Table) {
        let (old, own) = (self.default.take(), &table.default_collation);
        let new = old.as_ref().map_or_else(|| own.clone(), |old| old.and(own));
        let lacking = own.lacks_citext().map(str::to_owned);
        let is_first = lacking.is_some() && self.lacking_citext.replace(lacking).is_none();
        if self.has_used_default.get() && (is_first || new != old.unwrap_or_default()) {
            self.is_stale.set(true);
        }
        self.default.replace(Some(new));
    }

    /// The statement's default.
    pub fn of_statement(&self) -> DefaultCollation {
        self.has_used_default.set(true);
        self.default.borrow().clone().unwrap_or_default()
    }

    /// The name of the collation by which the statement would compare `citext`, if Weir cannot.
    pub fn lacking_citext(&self) -> Option<String> {
        self.has_used_default.set(true);
        self.lacking_citext.borrow().clone()
    }

    /// `collation`, with the statement's default in it if it has no other.
    pub fn resolved(&self, collation: &Collation) -> Collation {
        if collation.strength != Strength::Default {
            return collation.clone();
        }
        let DefaultCollation { is_ascii, foreign, .. } = self.of_statement();
        let foreign = foreign.filter(|it| !it.is_only_for_citext());
        Collation { strength: Strength::Column, foreign, is_ascii }
    }

    /// The column of a result that has `collation`.
    pub fn output(&self, name: String, ty: Type, collation: &Collation) -> OutputColumn {
        let is_text = ty.element().unwrap_or(&ty).is_collatable();
        let Collation { is_ascii, foreign, .. } = match collation.strength {
            Strength::Default if !is_text => Collation::NONE,
            _ => self.resolved(collation),
        };
        OutputColumn { is_ascii, foreign, ..OutputColumn::new(name, ty) }
    }

    /// Counts a value of `ty` among the operands of the call that is being bound.
    pub fn meet(&self, collation: &Collation, ty: &Type) {
        let (mut call, collation) = (self.call.borrow_mut(), collation.clone().for_type(ty));
        if collation > call.strongest {
            call.strongest = collation.clone();
        }
        call.operands.push(Operand { collation, ty: ty.clone() });
    }

    /// Those of the operands, so far, of the call that is being bound.
    pub fn of_operands(&self) -> Vec<Collation> {
        self.call.borrow().operands.iter().map(|it| it.collation.clone()).collect()
    }

    /// That of the call which is being bound, as the parameters of a routine get it.
    pub fn of_call(&self) -> Collation {
        self.call.borrow().strongest.implicit().for_type(&Type::Text)
    }

    /// That of a column of `ty` which takes its values from columns with these `collations`.
    pub fn common(&self, collations: [&Collation; 2], ty: &Type) -> Collation {
        let operand = |it: &Collation| Operand { collation: it.clone(), ty: ty.clone() };
        self.of_result(&collations.map(operand), ty)
    }

    /// That of a result of `ty`, which has these `operands`.
    pub fn of_result(&self, operands: &[Operand], ty: &Type) -> Collation {
        let own = strongest(operands).for_type(&Type::Text);
        match ty.element().unwrap_or(ty) {
            Type::Record(_) => {
                let has_no_text = operands.iter().all(|it| it.collation.strength == Strength::None);
                let all = operands.iter().map(|it| &it.collation);
                let all = all.chain(has_no_text.then_some(&own));
                let foreign = all.clone().map(|it| self.resolved(it).foreign).max().flatten();
                let is_ascii = all.clone().any(|it| it.is_ascii);
                Collation { strength: Strength::OfFields, foreign, is_ascii }
            }
            Type::Name => self.resolved(&own).for_type(ty),
            _ => own.for_type(ty),
        }
    }
}

/// Whether the collation with this `name` is `C` by any name. It is to be given to a value of `ty`.
pub(crate) fn is_ascii(name: &[Node], ty: &Type) -> Result<bool> {
    let is_ascii = match ast::builtin_name(name)? {
        "C" | "POSIX" | "ucs_basic" => true,
        "default" | "C.utf8" | "C.UTF-8" => false,
        name => {
            return Err(Error::unsupported(format!("collation \"{name}\""))
                .with_hint("Strings compare by their bytes, as under collation \"C\"."));
        }
    };
    if !ty.element().unwrap_or(ty).is_collatable() {
        bail!(DATATYPE_MISMATCH, "collations are not supported by type {}", ty.base());
    }
    Ok(is_ascii)
}

impl Binder<'_> {
    /// Binds the expression `node`, whose collation then counts for the call that is being bound.
    pub(super) fn operand(
        &mut self,
        node: &Node,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let earlier = std::mem::take(&mut self.resolver.used_cases);
        let earlier_use = std::mem::take(&mut self.resolver.text_use);
        let (value, operands) = self.with_operands(bind);
        let text_use = std::mem::replace(&mut self.resolver.text_use, earlier_use);
        let used_cases = std::mem::replace(&mut self.resolver.used_cases, earlier);
        let (value, own) = self.judge(node, value, &operands, (used_cases, text_use))?;
        self.meet(&own, &value.1);
        Ok(value)
    }

    /// Binds what has no say in the collation of the call that is being bound, and gives its own operands.
    pub(super) fn with_operands<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> (T, Vec<Operand>) {
        let beside = self.collations.call.take();
        self.choose_cases();
        let bound = bind(self);
        let own = self.collations.call.replace(beside);
        self.choose_cases();
        (bound, own.operands)
    }

    /// The same, where those do not matter.
    pub(super) fn apart<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        self.with_operands(bind).0
    }

    /// A value that is no operand, and its collation.
    pub(super) fn column_value(&mut self, node: &Node) -> Result<(Typed, Collation)> {
        let (value, own) = self.with_operands(|binder| binder.expr(node));
        Ok((value?, strongest(&own)))
    }

    /// Takes note of an operand.
    pub(super) fn meet(&mut self, collation: &Collation, ty: &Type) {
        self.collations.meet(collation, ty);
        self.choose_cases();
    }

    /// Tells the resolver which cases and classes the call that is being bound goes by.
    fn choose_cases(&mut self) {
        let Collations { call, default, .. } = &self.collations;
        let Collation { strength, is_ascii, .. } = call.borrow().strongest;
        self.resolver.uncapitalized =
            default.borrow().as_ref().and_then(|it| it.uncapitalized.clone());
        self.resolver.is_ascii = match strength {
            Strength::Explicit => is_ascii,
            _ if self.catalog.namespaces().is_ascii() => true,
            Strength::Column | Strength::Declared => is_ascii,
            _ => default.borrow().as_ref().is_some_and(|it| it.is_ascii),
        };
    }

    /// Takes note that the statement names `view`, and so the tables beneath it.
    pub(super) fn note_tables_under(&self, view: &View) {
        for &used in self.catalog.views_from(view).flat_map(|it| &it.uses) {
            if let Some(Object::Table(table)) = self.catalog.object(used) {
                self.collations.note_table(table);
            }
        }
    }

    /// That of a `field` of the record which has just been bound.
    pub(super) fn collation_of_field(&self, field: &Type) -> Result<Collation> {
        let call = self.collations.call.borrow();
        let record = call.operands.iter().find(|it| it.collation.strength == Strength::OfFields);
        self.collation_in(record.map_or(&Collation::NONE, |it| &it.collation), field)
    }

    /// That of a `field` of a value which has the collation `record`. A record's type does not say, so it may be any field's.
    pub(super) fn collation_in(&self, record: &Collation, field: &Type) -> Result<Collation> {
        if !field.any_scalar(&Type::is_collatable) {
            return Ok(Collation::NONE);
        }
        self.require_known_type(record, "taking a string from a row with a field")?;
        ast::refuse(
            record.is_ascii && field.any_scalar(&Type::is_string),
            "a string field of a record in which some field has collation \"C\"",
        )?;
        Ok(match &record.foreign {
            Some(_) => Collation { strength: Strength::Declared, ..record.clone() },
            None => Collation::default(),
        })
    }

    pub(super) fn collate(&mut self, collate: &CollateClause) -> Result<Typed> {
        // A bare string stays untyped, and so takes the type of what it is compared with.
        let (expr, ty) = self.expr(ast::required(&collate.arg)?)?;
        let collated = if ty == Type::Unknown { &Type::Text } else { &ty };
        let own = match is_ascii(&collate.collname, collated)? {
            _ if ast::builtin_name(&collate.collname)? == "default" => {
                self.collations.resolved(&Collation::default())
            }
            is_ascii => Collation { is_ascii, ..Collation::NONE },
        };
        // The operand's own clause, if it has one, gives way to this.
        let mut call = self.collations.call.borrow_mut();
        call.operands.iter_mut().for_each(|it| it.collation = it.collation.implicit());
        drop(call);
        self.meet(&Collation { strength: Strength::Explicit, ..own }, &ty);
        Ok((self.written_as(expr, ast::names(&collate.collname)?.join("."))?, ty))
    }
}
