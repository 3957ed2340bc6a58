//! The names of domains, their checks, and casts to them.

use std::sync::Arc;

use pg_query::protobuf::AExprKind;
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, Typed};
use weir_plan::{Catalog, Column, Definition, Domain, ObjectId};
use weir_types::{DomainId, Result, Type, ViewId};

use super::collation::Collation;
use super::definition::expression;
use super::scope::{Relation, Scope};
use super::{Binder, Text};
use crate::ast::refuse;

/// The domain that a value is of. Its type is only the base of that.
#[derive(Clone, Copy, Debug)]
pub(super) enum Declared {
    As(DomainId),
    /// Whichever this column of a view has, if any. The catalog does not say.
    InView(ViewId, usize),
}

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

    /// Takes note that `node` has been bound, and its operands' domains have been listed from `first` on.
    pub(super) fn note_possible_domains(&mut self, node: &Node, first: usize) {
        use NodeEnum::{AArrayExpr, AExpr, CaseExpr, CoalesceExpr, CollateClause, MinMaxExpr};
        match &node.node {
            Some(
                AArrayExpr(_) | CaseExpr(_) | CoalesceExpr(_) | CollateClause(_) | MinMaxExpr(_),
            ) => {}
            Some(AExpr(it)) if it.kind() == AExprKind::AexprNullif => {}
            _ => self.possible_domains.truncate(first),
        }
        self.possible_domains.extend(self.last_domain);
        self.first_possible_domain = first;
    }

    /// For `pg_typeof`, the oid of the domain of the last expression, whose base type is `ty`.
    pub(super) fn oid_of_last_domain(&self, ty: &Type) -> Result<Option<u32>> {
        let Some(id) = self.domain_of(self.last_domain) else {
            let scalar = |ty: &Type| ty.element().unwrap_or(ty).base();
            let mut possible = self.possible_domains.iter().skip(self.first_possible_domain);
            let may_be_it = possible.any(|&it| {
                let domain = self.domain_of(Some(it)).and_then(|id| self.catalog.domain(id));
                domain.is_some_and(|it| scalar(&it.base.ty) == scalar(ty))
            });
            return refuse(may_be_it, "pg_typeof of a choice among values of a domain")
                .map(|()| None);
        };
        // A definition could not print its name.
        refuse(self.environment.is_none(), "pg_typeof of a domain in a definition")?;
        Ok(Some(id.0))
    }

    /// The domain that `declared` comes to.
    pub(super) fn domain_of(&self, mut declared: Option<Declared>) -> Option<DomainId> {
        loop {
            let (view, column) = match declared? {
                Declared::As(id) => return Some(id),
                Declared::InView(id, column) => (self.catalog.view(id)?, column),
            };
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
