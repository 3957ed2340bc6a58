//! The names of domains, their checks, and casts to them.

use std::collections::BTreeSet;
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

/// Functions that make an array of text, whatever their arguments are.
const MAKE_TEXTS: [&str; 4] =
    ["regexp_match", "regexp_matches", "regexp_split_to_array", "string_to_array"];

/// The address of an expression's node, and its domain.
pub(super) type OperandDomain = (usize, Option<Declared>);

fn address(node: &Node) -> usize {
    std::ptr::from_ref(node).addr()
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

    /// From now on, follows domains through calls too. That binds the views beneath again, so few statements ask for it.
    pub(super) fn follow_domains(&mut self) {
        self.operand_domains = self.catalog.domains().next().map(|_| Vec::new());
    }

    /// Settles the domain of `node`, just bound to a value of type `ty`. Its operands' domains start at `first_operand`.
    pub(super) fn note_domain(&mut self, node: &Node, ty: &Type, first_operand: usize) {
        // Each of these has said what its domain is.
        if !matches!(
            node.node,
            Some(NodeEnum::ColumnRef(_) | NodeEnum::TypeCast(_) | NodeEnum::SubLink(_))
        ) {
            self.last_domain = None;
        }
        let operands = self.operand_domains.as_mut().map(|all| all.split_off(first_operand));
        if self.last_domain.is_none()
            && (self.has_no_domain(node, ty)
                || operands.is_some_and(|operands| self.is_given_no_domain(node, &operands)))
        {
            self.last_domain = Some(Declared::Plain);
        }
        if let Some(all) = &mut self.operand_domains {
            all.push((address(node), self.last_domain));
        }
    }

    /// Whether `declared` is known to be no domain, in a statement that follows them.
    pub(super) fn is_plain(&self, declared: Option<Declared>) -> bool {
        self.operand_domains.is_some() && self.resolved(declared) == Some(Declared::Plain)
    }

    /// Whether `node` could only take a domain from `operands` that have none.
    fn is_given_no_domain(&self, node: &Node, operands: &[OperandDomain]) -> bool {
        let plain = |node: &Node| {
            let node = match &node.node {
                Some(NodeEnum::SortBy(key)) => key.node.as_deref().unwrap_or(node),
                Some(NodeEnum::CaseWhen(case)) => case.result.as_deref().unwrap_or(node),
                _ => node,
            };
            let found = operands.iter().rfind(|(at, _)| *at == address(node));
            found.is_some_and(|(_, declared)| self.is_plain(*declared))
        };
        let boxed = |it: &Option<Box<Node>>| it.as_deref().is_none_or(plain);
        match &node.node {
            Some(NodeEnum::FuncCall(it)) if it.agg_within_group => it.agg_order.iter().all(plain),
            Some(NodeEnum::FuncCall(it)) => {
                ast::builtin_name(&it.funcname).is_ok_and(|name| MAKE_TEXTS.contains(&name))
                    || it.args.iter().all(plain)
            }
            Some(NodeEnum::AExpr(it)) => boxed(&it.lexpr) && boxed(&it.rexpr),
            // A row is of no domain, but its fields may be.
            Some(NodeEnum::AIndirection(it)) => {
                let is_subscript = |it: &Node| matches!(it.node, Some(NodeEnum::AIndices(_)));
                it.indirection.iter().all(is_subscript) && boxed(&it.arg)
            }
            Some(NodeEnum::CollateClause(it)) => boxed(&it.arg),
            Some(NodeEnum::CaseExpr(it)) => boxed(&it.defresult) || it.args.iter().any(plain),
            Some(NodeEnum::CoalesceExpr(it)) => it.args.iter().any(plain),
            Some(NodeEnum::MinMaxExpr(it)) => it.args.iter().any(plain),
            Some(NodeEnum::AArrayExpr(it)) => it.elements.first().is_some_and(plain),
            _ => false,
        }
    }

    /// Whether `node`, which has been bound to a value of type `ty`, is sure to be of no domain in PostgreSQL.
    fn has_no_domain(&self, node: &Node, ty: &Type) -> bool {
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
        let is_over = |id: DomainId| {
            self.catalog.domain(id).is_some_and(|it| scalar(&it.base.ty) == scalar(ty))
        };
        if !self.catalog.domains().any(|it| is_over(it.id)) {
            return false;
        }
        let mut seen = BTreeSet::new();
        let mut named = Vec::from_iter(self.uses.union(&self.mentions).copied());
        named.extend(self.domains_of_columns.borrow().iter().copied().map(ObjectId::Domain));
        while let Some(id) = named.pop() {
            match id {
                _ if !seen.insert(id) => {}
                ObjectId::Domain(id) if is_over(id) => return true,
                ObjectId::Table(id) => {
                    let columns = self.catalog.table(id).into_iter().flat_map(|it| &it.columns);
                    named.extend(columns.filter_map(|it| it.domain).map(ObjectId::Domain));
                }
                ObjectId::View(id) => {
                    let Some(view) = self.catalog.view(id) else { continue };
                    named.extend(&view.uses);
                    named.extend(view.definition.vocabulary.iter().map(|known| known.of));
                }
                _ => {}
            }
        }
        false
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
            binder.operand_domains = self.operand_domains.as_ref().map(|_| Vec::new());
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
