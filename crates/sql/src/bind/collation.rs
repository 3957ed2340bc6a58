//! Which collation an expression has, by PostgreSQL's rules.
//!
//! All of Weir's collations order strings alike. They differ only in `C` knowing no cases and classes but ASCII's.
//! While an expression is bound, the binder holds the strongest collation among the operands seen so far.

use pg_query::Node;
use pg_query::protobuf::CollateClause;
use weir_expr::Typed;
use weir_types::{Error, Result, Type};

use super::Binder;
use crate::ast::{self, bail};

/// Each outranks those before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Collation {
    #[default]
    Default,
    /// That of a record, some field of which has `C`.
    OfField,
    /// `C`, from a column.
    ImplicitC,
    ExplicitDefault,
    ExplicitC,
}

impl Collation {
    /// That of a column.
    pub fn implicit(is_ascii: bool) -> Collation {
        if is_ascii { Collation::ImplicitC } else { Collation::Default }
    }

    fn is_c(self) -> bool {
        matches!(self, Collation::ImplicitC | Collation::ExplicitC)
    }

    /// What a value of `ty` has, if this is the strongest of its operands'.
    fn of_result(self, ty: &Type) -> Collation {
        match ty.element().unwrap_or(ty) {
            Type::Name => self.max(Collation::ImplicitC),
            Type::Record(_) if self.is_c() || self == Collation::OfField => Collation::OfField,
            Type::Unknown if self > Collation::ImplicitC => self,
            ty if ty.is_collatable() && self != Collation::OfField => self,
            _ => Collation::Default,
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
    /// Binds an operand, whose collation then counts for the call that is being bound.
    pub(super) fn operand(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let (value, own) = self.apart(bind)?;
        self.meet(own.of_result(&value.1));
        Ok(value)
    }

    /// Binds what has no say in the collation of the call that is being bound, and gives its own.
    pub(super) fn apart<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Collation)> {
        let beside = self.collation.take();
        self.resolver.is_ascii = self.knows_only_ascii(Collation::Default);
        let bound = bind(self);
        self.resolver.is_ascii = self.knows_only_ascii(beside);
        let own = self.collation.replace(beside);
        Ok((bound?, own))
    }

    /// A value that is to be a column, and whether that has `C`.
    pub(super) fn column_value(&mut self, node: &Node) -> Result<(Typed, bool)> {
        let (value, own) = self.apart(|binder| binder.expr(node))?;
        Ok((value, own.is_c() || own == Collation::OfField))
    }

    /// Takes note of an operand's collation.
    pub(super) fn meet(&mut self, collation: Collation) {
        self.collation.set(self.collation.get().max(collation));
        self.resolver.is_ascii = self.knows_only_ascii(self.collation.get());
    }

    fn knows_only_ascii(&self, collation: Collation) -> bool {
        collation.is_c()
            || collation != Collation::ExplicitDefault && self.catalog.namespaces().is_ascii()
    }

    /// Fails if the `field` that was just taken from a record might have `C`. A record's type does not say.
    pub(super) fn check_field_collation(&self, field: &Type) -> Result<()> {
        ast::refuse(
            self.collation.get() == Collation::OfField && field.any_scalar(&Type::is_string),
            "a string field of a record in which some field has collation \"C\"",
        )
    }

    pub(super) fn collate(&mut self, collate: &CollateClause) -> Result<Typed> {
        // A bare string stays untyped, and so takes the type of what it is compared with.
        let (expr, ty) = self.expr(ast::required(&collate.arg)?)?;
        let collated = if ty == Type::Unknown { &Type::Text } else { &ty };
        self.collation.set(match is_ascii(&collate.collname, collated)? {
            true => Collation::ExplicitC,
            false => Collation::ExplicitDefault,
        });
        Ok((self.written_as(expr, ast::names(&collate.collname)?.join("."))?, ty))
    }
}
