//! The names of domains, their checks, and casts to them.

use std::sync::Arc;

use pg_query::protobuf::{AExprKind, SubLinkType};
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, Typed};
use weir_plan::{Catalog, Column, Definition, Domain, ObjectId};
use weir_types::{DomainId, Result, Type, ViewId};

use super::collation::Collation;
use super::definition::expression;
use super::scope::{Relation, Scope};
use super::{Binder, Text};
use crate::ast::{self, refuse};

/// The domain that a value is of. Its type is only the base of that. Without one of these, the binder cannot tell.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Declared {
    As(DomainId),
    /// It is of no domain, and is no array of one.
    Plain,
    /// Whichever this column of a view has, if any. The catalog does not say.
    InView(ViewId, usize),
}

impl Declared {
    /// That of a choice between values of `a` and `b`, which has a domain only if both have it.
    pub fn common(a: Option<Declared>, b: Option<Declared>) -> Option<Declared> {
        match (a, b) {
            (Some(Declared::As(a)), Some(Declared::As(b))) if a != b => Some(Declared::Plain),
            (Some(Declared::Plain), _) | (_, Some(Declared::Plain)) => Some(Declared::Plain),
            _ => a.filter(|_| a == b),
        }
    }
}

/// The functions whose result has the very type of an argument, or of an argument's elements.
const KEEP_THEIR_TYPE: [&str; 9] = [
    "any_value",
    "first_value",
    "lag",
    "last_value",
    "lead",
    "mode",
    "nth_value",
    "percentile_disc",
    "unnest",
];

/// A `CHECK` of a domain with this `base`.
pub(crate) fn domain_check(
    text: Text,
    base: &Column,
    catalog: &Catalog,
) -> Result<(Expr, Definition)> {
    Binder::for_text(text, catalog).define(text, |binder, node| {
        let condition =
            binder.within(scope_of(base), |binder| binder.condition(expression(node)?, "CHECK"))?;
        binder.require_simple(&condition, "check constraints").map(|()| condition)
    })
}

/// What a check of a domain with this `base` can name.
pub(super) fn scope_of(base: &Column) -> Scope {
    Scope::of(
        Relation::new("", [("value".to_owned(), base.ty.clone())])
            .collated([Collation::of_column(base)]),
    )
}

impl<'a> Binder<'a> {
    /// The domain that the text which is being bound means by `name`.
    pub(super) fn domain_named(&self, name: &[&str]) -> Option<&'a Arc<Domain>> {
        let Some(vocabulary) = self.vocabulary else { return self.viewpoint.domain_named(name) };
        vocabulary.iter().filter(|known| known.is_written(name)).find_map(|known| match known.of {
            ObjectId::Domain(id) => self.catalog.domain(id),
            _ => None,
        })
    }

    /// Whether `node`, which has been bound to a value of type `ty`, is sure to be of no domain in PostgreSQL.
    pub(super) fn has_no_domain(&self, node: &Node, ty: &Type) -> bool {
        if self.catalog.domains().next().is_none() {
            return true;
        }
        // A choice among values has a domain only if all of them have.
        let any = |nodes: &[Node]| nodes.iter().any(|it| self.has_no_domain(it, ty));
        let boxed =
            |it: &Option<Box<Node>>| it.as_ref().is_none_or(|it| self.has_no_domain(it, ty));
        let is_scalar = ty.element().is_none();
        match &node.node {
            Some(NodeEnum::ColumnRef(it)) => ast::names(&it.fields).is_ok_and(|name| {
                matches!(self.field(&name), Ok(Some((_, it))) if matches!(it.domain, Some(Declared::Plain)))
            }),
            Some(NodeEnum::TypeCast(it)) => it.type_name.as_ref().is_some_and(|name| {
                ast::names(&name.names).is_ok_and(|name| self.domain_named(&name).is_none())
            }),
            Some(NodeEnum::CollateClause(it)) => boxed(&it.arg),
            Some(NodeEnum::CaseExpr(it)) => boxed(&it.defresult) || any(&it.args),
            Some(NodeEnum::CaseWhen(it)) => boxed(&it.result),
            Some(NodeEnum::CoalesceExpr(it)) => any(&it.args),
            Some(NodeEnum::MinMaxExpr(it)) => any(&it.args),
            Some(NodeEnum::AArrayExpr(it)) => it.elements.is_empty() || any(&it.elements),
            Some(NodeEnum::AExpr(it)) if it.kind() == AExprKind::AexprNullif => boxed(&it.lexpr),
            Some(NodeEnum::AExpr(_)) => is_scalar,
            Some(NodeEnum::FuncCall(it)) => {
                is_scalar && !ast::builtin_name(&it.funcname).is_ok_and(|it| KEEP_THEIR_TYPE.contains(&it))
            }
            Some(NodeEnum::SubLink(it)) => it.sub_link_type() != SubLinkType::ExprSublink && is_scalar,
            Some(NodeEnum::AIndirection(_)) => false,
            _ => true,
        }
    }

    /// For `pg_typeof`, the oid of the domain of the last expression, whose base type is `ty`.
    pub(super) fn oid_of_last_domain(&self, ty: &Type) -> Result<Option<u32>> {
        let what = "pg_typeof of a value that may be of a domain, in this place,";
        let domain = self.require_known_domain(self.last_domain, ty, what)?;
        // A definition could not print its name.
        let is_unprintable = domain.is_some() && self.environment.is_none();
        refuse(is_unprintable, "pg_typeof of a domain in a definition")?;
        Ok(domain.map(|id| id.0))
    }

    /// The domain of a value whose base type is `ty`, if it has one. If that cannot be told, `what` needs it is refused.
    pub(super) fn require_known_domain(
        &self,
        declared: Option<Declared>,
        ty: &Type,
        what: &str,
    ) -> Result<Option<DomainId>> {
        match self.resolved(declared) {
            Some(Declared::As(id)) => Ok(Some(id)),
            Some(_) => Ok(None),
            None => refuse(self.may_meet_domain_over(ty), what)
                .map(|()| None)
                .map_err(|error| error.with_hint("Cast it to the type that you want.")),
        }
    }

    /// Whether what has been named so far could give a value of a domain over `ty`, or over its elements.
    fn may_meet_domain_over(&self, ty: &Type) -> bool {
        let scalar = |ty: &Type| ty.element().unwrap_or(ty).base();
        let mut domains = self.catalog.domains().filter(|it| scalar(&it.base.ty) == scalar(ty));
        let hides_tables = |id: &ObjectId| matches!(id, ObjectId::View(_) | ObjectId::Routine(_));
        let may_be_any = self.uses.union(&self.mentions).any(hides_tables);
        domains.any(|domain| {
            may_be_any
                || self.mentions.contains(&ObjectId::Domain(domain.id))
                || self.domains_of_columns.borrow().contains(&domain.id)
        })
    }

    /// The domain that `declared` comes to.
    pub(super) fn domain_of(&self, declared: Option<Declared>) -> Option<DomainId> {
        if let Declared::As(id) = self.resolved(declared)? { Some(id) } else { None }
    }

    /// `declared`, with any view looked into.
    fn resolved(&self, mut declared: Option<Declared>) -> Option<Declared> {
        loop {
            let Declared::InView(id, column) = declared? else { return declared };
            let view = self.catalog.view(id)?;
            self.budget.charge(view.definition.sql.len()).ok()?;
            let text = Text::Kept(&view.definition);
            let mut binder =
                Binder { may_lack_session: true, ..Binder::for_text(text, self.catalog) };
            let (rows, _) = binder.define(text, |it, node| it.subselect(node)).ok()?;
            declared = rows.columns.get(column)?.domain;
        }
    }

    /// `value` as the base of `domain`, or a failure if it breaks a constraint of that.
    pub(super) fn cast_to_domain(&mut self, value: Typed, domain: &Domain) -> Result<Typed> {
        self.mentions.insert(ObjectId::Domain(domain.id));
        let ty = &domain.base.ty;
        // A parameter that has no type yet takes the domain's, and is read as that. So it is never cut to its length.
        let value = match value {
            (Expr::Param(_), Type::Unknown) => self.assign(value, &domain.base)?,
            _ => domain.base.rounded(self.explicit_cast(value, ty)?),
        };
        if domain.base.is_ascii {
            self.collations.meet(&Collation::of_column(&domain.base), ty);
        }
        let mut branches = Vec::new();
        for check in domain.checks_of(0) {
            let is_broken = !self.budget.applied(&check.expr, &value)?;
            branches.extend(check.domain_violation().map(|error| (is_broken, Expr::Fail(error))));
        }
        let mut checked = match branches.is_empty() {
            true => value,
            false => Expr::Case { branches, otherwise: Box::new(value) },
        };
        crate::limits::check_expr(&checked)?;
        checked.fold();
        Ok((checked, ty.clone()))
    }
}
