//! `CREATE SEQUENCE` and `ALTER SEQUENCE`.

use std::collections::BTreeMap;

use pg_query::Node;
use pg_query::protobuf::{AlterSeqStmt, CreateSeqStmt, DefElem};
use weir_expr::Expr;
use weir_plan::{Belonging, Column, Object, ObjectId, Restart, Sequence};
use weir_types::{Error, Result, SequenceId, SqlState, TableId, Type};

use super::editor::{Editor, column_of, wrong_kind};
use super::identity::relation_in;
use crate::ast::{self, bail, cast};
use crate::bind;
use crate::viewpoint::Viewpoint;

/// The options of a sequence that have yet to be heeded, by name.
#[derive(Default)]
pub(super) struct Options<'a>(BTreeMap<&'a str, &'a DefElem>);

impl Editor {
    pub(super) fn create_sequence(&mut self, create: &CreateSeqStmt) -> Result<()> {
        let (belongs, name) = self.new_name(create.sequence.as_ref())?;
        if self.claim(belongs.schema, name, create.if_not_exists)? {
            let (id, mut options) = (SequenceId(self.fresh_id()), Options::new(&create.options)?);
            let owner =
                options.take("owned_by").map_or(Ok(None), |it| self.owner_in(it, belongs))?;
            let sequence =
                options.define(id, (belongs, name.to_owned()), Type::Int8, &self.viewpoint())?;
            self.put(Sequence { owner, ..sequence });
        }
        Ok(())
    }

    pub(super) fn alter_sequence(&mut self, alter: &AlterSeqStmt) -> Result<()> {
        let old = match self.subject(alter.sequence.as_ref()) {
            Ok(Object::Sequence(old)) => old,
            Ok(other) => return Err(wrong_kind(other.name(), "sequence")),
            Err(missing) => return self.skip(alter.missing_ok, missing),
        };
        let mut options = Options::new(&alter.options)?;
        let owned_by = options.take("owned_by");
        let identity =
            old.owner.and_then(|(id, number)| self.identity_sequence(&self.table(id), number));
        if owned_by.is_some() && identity.is_some_and(|it| it.id == old.id) {
            bail!(FEATURE_NOT_SUPPORTED, "cannot change ownership of identity sequence");
        }
        let owner = owned_by.map_or(Ok(old.owner), |it| self.owner_in(it, old.belongs))?;
        let new = self.altered_sequence(&old, old.ty.clone(), options)?;
        self.put_sequence(Sequence { owner, ..new })
    }

    /// The column that `OWNED BY` names, for a sequence that `belongs` here.
    fn owner_in(&self, option: &DefElem, belongs: Belonging) -> Result<Option<(TableId, usize)>> {
        let column = match ast::names(&cast!(ast::required(&option.arg)?, List).items)?[..] {
            [] | ["none"] => return Ok(None),
            [.., column] => column,
        };
        match self.subject(Some(&relation_in(option, 1)?))? {
            Object::Table(table) if table.belongs != belongs => {
                let what = if table.belongs.owner == belongs.owner {
                    "be in same schema"
                } else {
                    "have same owner"
                };
                bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "sequence must {what} as table it is linked to"
                )
            }
            Object::Table(table) => Ok(Some((table.id, column_of(&table, column)?))),
            other => Err(wrong_kind(other.name(), "table")),
        }
    }

    /// What `options` make of `old`. Unless they name another type, it gets `ty`.
    pub(super) fn altered_sequence(
        &mut self,
        old: &Sequence,
        ty: Type,
        mut options: Options,
    ) -> Result<Sequence> {
        let restart = options.number("restart")?;
        let new = options.apply(old, ty, false, &self.viewpoint())?;
        let Some(value) = restart.map(|value| value.unwrap_or(new.start)) else { return Ok(new) };
        new.check_within("RESTART", value)?;
        Ok(Sequence { restart: Some(Restart { id: self.fresh_id(), value }), ..new })
    }
}

impl<'a> Options<'a> {
    pub fn new(nodes: &'a [Node]) -> Result<Self> {
        let mut options = BTreeMap::new();
        for node in nodes {
            let option: &DefElem = cast!(node, DefElem);
            if options.insert(option.defname.as_str(), option).is_some() {
                bail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
        }
        Ok(Options(options))
    }

    pub fn take(&mut self, name: &str) -> Option<&'a DefElem> {
        self.0.remove(name)
    }

    /// The value of an option that is given, which is `None` for `NO MINVALUE` and the like.
    fn number(&mut self, name: &str) -> Result<Option<Option<i64>>> {
        let parse =
            |text: String| text.parse().map_err(|_| invalid(format!("{text} is not a bigint")));
        let value =
            |it: &DefElem| it.arg.as_deref().and_then(ast::constant_text).map(parse).transpose();
        self.take(name).map(value).transpose()
    }

    /// A new sequence. Unless the options name another type, it gets `ty`.
    pub fn define(
        self,
        id: SequenceId,
        (belongs, name): (Belonging, String),
        ty: Type,
        viewpoint: &Viewpoint,
    ) -> Result<Sequence> {
        self.apply(&Sequence { belongs, ..Sequence::new(id, name) }, ty, true, viewpoint)
    }

    /// What is not given stays as in `old`, or if that `is_new` follows from the type and the direction.
    fn apply(
        mut self,
        old: &Sequence,
        mut ty: Type,
        is_new: bool,
        viewpoint: &Viewpoint,
    ) -> Result<Sequence> {
        if let Some(option) = self.take("as") {
            ty = bind::type_name(cast!(ast::required(&option.arg)?, TypeName), viewpoint)?;
        }
        let (before, greatest) = (greatest_of(&old.ty)?, greatest_of(&ty)?);
        let increment = self.number("increment")?.flatten().unwrap_or(old.increment);
        let (least, most) = if increment > 0 { (1, greatest) } else { (-greatest - 1, -1) };
        // A bound that was only the old type's becomes the new type's.
        let min = match self.number("minvalue")?.or(is_new.then_some(None)) {
            Some(given) => given.unwrap_or(least),
            None if old.min == -before - 1 => -greatest - 1,
            None => old.min,
        };
        let max = match self.number("maxvalue")?.or(is_new.then_some(None)) {
            Some(given) => given.unwrap_or(most),
            None if old.max == before => greatest,
            None => old.max,
        };
        let first = if increment > 0 { min } else { max };
        let start =
            self.number("start")?.flatten().unwrap_or(if is_new { first } else { old.start });
        let cache = self.number("cache")?.flatten().or(old.cache);
        let cycle = self.take("cycle").map_or(Ok(old.cycle), ast::option_flag)?;
        let new = Sequence { ty, start, increment, min, max, cache, cycle, ..old.clone() };
        if let Some(other) = self.0.keys().find(|it| !matches!(**it, "logged" | "unlogged")) {
            Err(Error::unsupported(format!("the sequence option {other}")))
        } else if increment == 0 {
            Err(invalid("INCREMENT must not be zero"))
        } else if let Some(size @ ..=0) = cache {
            Err(invalid(format!("CACHE ({size}) must be greater than zero")))
        } else if min < -greatest - 1 || max > greatest {
            Err(invalid(format!(
                "MINVALUE or MAXVALUE is out of range for sequence data type {}",
                new.ty
            )))
        } else if min >= max {
            Err(invalid(format!("MINVALUE ({min}) must be less than MAXVALUE ({max})")))
        } else {
            new.check_within("START", start).map(|()| new)
        }
    }
}

/// The greatest value that a sequence of this type can have.
pub(super) fn greatest_of(ty: &Type) -> Result<i64> {
    match ty {
        Type::Int2 => Ok(i16::MAX.into()),
        Type::Int4 => Ok(i32::MAX.into()),
        Type::Int8 => Ok(i64::MAX),
        _ => Err(invalid("sequence type must be smallint, integer, or bigint")),
    }
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

/// The sequences that `expr` draws from.
pub(crate) fn drawn_by(expr: &Expr) -> Vec<ObjectId> {
    let mut drawn = Vec::new();
    expr.visit(&mut |node| {
        if let Expr::NextValue(id) = node {
            drawn.push(ObjectId::Sequence(*id));
        }
    });
    drawn
}

/// The sequences that the default of `column` may draw from. One that asks about its session is bound anew for each,
/// and may then take a branch that has been folded away here.
pub(super) fn sequences_of_default(column: &Column) -> Vec<ObjectId> {
    let rebound = column.default_definition.iter().filter(|it| it.uses_session || it.uses_zone);
    let named = rebound.flat_map(|it| it.all_names()).map(|names| names.of);
    let named = named.filter(|id| matches!(id, ObjectId::Sequence(_)));
    column.default.iter().flat_map(drawn_by).chain(named).collect()
}
