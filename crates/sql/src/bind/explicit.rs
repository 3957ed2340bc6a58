//! Writes out the implicit casts of a check or an index, before the type of a column in it changes.
//!
//! A definition is kept as its author's text, in which `'2030-01-01 12:00'` takes its type from the column beside it.
//! PostgreSQL keeps the types that the constants and the operands were given at first, and so the rule's meaning.

use pg_query::{Node, NodeEnum};
use weir_expr::{Typed, quote_ident};
use weir_plan::{Catalog, Definition, ObjectId, Table};
use weir_types::{Error, Result, Type};

use super::definition::expression;
use super::qualify::{edited, operand};
use super::restate::Site;
use super::scope::Scope;
use super::{Binder, Text};

#[derive(Default)]
pub(super) struct ImplicitCasts {
    /// For each expression that is being bound, outermost first: its operands so far, and the conversions made before it.
    open: Vec<(Vec<(Node, Typed)>, usize)>,
    found: Vec<(Node, Type)>,
}

/// `definition`, which is of a row of `table`, with a text that gives the same types to its operands whatever that of `column` is.
/// One that reads a column which the statement has `retyped` already has such a text.
pub(crate) fn with_casts_written(
    definition: &Definition,
    (table, column): (&Table, usize),
    retyped: &[usize],
    catalog: &Catalog,
) -> Result<Definition> {
    let bind = |definition: &Definition| -> Result<_> {
        let text = Text::Kept(definition);
        let mut binder = Binder::for_text(text, catalog);
        (binder.implicit_casts, binder.resolver.conversions) =
            (Some(Default::default()), Some(Vec::new()));
        let scope = Scope::of(binder.table_relation(table));
        let ((expr, _), _) =
            binder.define(text, |it, node| it.within(scope, |it| it.expr(expression(node)?)))?;
        let expr = expr.canonical();
        let found = binder.implicit_casts.take().unwrap_or_default().found.into_iter();
        Ok((
            expr,
            Vec::from_iter(found.filter_map(|(node, ty)| Some((node, binder.name_in_text(&ty)?)))),
        ))
    };
    let (meaning, mut casts) = bind(definition)?;
    let read = meaning.columns();
    if !read.contains(&column) || retyped.iter().any(|it| read.contains(it)) {
        return Ok(definition.clone());
    }
    let written = |casts: &[(Node, String)]| {
        let site = |(node, ty): &(Node, String)| {
            Site::Rewrite(
                Box::new(node.clone()),
                operand(node).ok().map(|it| format!("{it}::{ty}")),
            )
        };
        let sql = edited(&definition.sql, &(0..).zip(casts.iter().map(site)).collect())?;
        Some(Definition { sql, ..definition.clone() })
            .filter(|it| bind(it).is_ok_and(|it| it.0 == meaning))
    };
    // The subject of a `BETWEEN` may be converted for one bound and not for the other. The field of an `EXTRACT` takes no
    // cast, and a function's body is not in this text.
    let written = written(&casts).or_else(|| {
        casts.retain(|cast| written(std::slice::from_ref(cast)).is_some());
        written(&casts)
    });
    written.ok_or_else(|| {
        Error::unsupported(format!("changing the type of a column in {}", definition.expression()))
            .with_hint("Drop that check or index first, or write out its casts.")
    })
}

/// Whether PostgreSQL has operators between these types, and so no cast where Weir makes one.
fn share_operators(from: &Type, to: &Type) -> bool {
    let families: [fn(&Type) -> bool; 3] = [
        Type::is_integer,
        |ty| matches!(ty, Type::Float4 | Type::Float8),
        |ty| matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz),
    ];
    families.iter().any(|has| has(from) && has(to))
}

impl Binder<'_> {
    pub(super) fn begin_operand(&mut self) {
        if let (Some(casts), Some(made)) = (&mut self.implicit_casts, &self.resolver.conversions) {
            casts.open.push((Vec::new(), made.len()));
        }
    }

    /// Finds which operands of `node` have been converted to give its `value`.
    pub(super) fn end_operand(&mut self, node: &Node, value: &Typed) {
        let (Some(casts), Some(made)) = (&mut self.implicit_casts, &mut self.resolver.conversions)
        else {
            return;
        };
        let Some((operands, first)) = casts.open.pop() else { return };
        let made = made.split_off(first.min(made.len()));
        let is_operator = matches!(node.node, Some(NodeEnum::AExpr(_)));
        for (node, given) in operands {
            let to = made.iter().find(|(from, _)| *from == given);
            let to = to.filter(|(_, to)| !(is_operator && share_operators(&given.1, to)));
            casts.found.extend(to.map(|(_, to)| (node, to.clone())));
        }
        casts
            .open
            .last_mut()
            .into_iter()
            .for_each(|(outer, _)| outer.push((node.clone(), value.clone())));
    }

    /// What the text that is being bound would call `ty`, if it can name that.
    fn name_in_text(&self, ty: &Type) -> Option<String> {
        match ty {
            Type::Array(element) => Some(self.name_in_text(element)? + "[]"),
            Type::Enum(of) => {
                let known = self.known_names(ObjectId::Enum(of.id))?;
                Some(format!("{}.{}", quote_ident(&known.schema), quote_ident(&known.relation)))
            }
            Type::Record(_) | Type::Unknown => None,
            // Without quotes, these would have a length of one.
            Type::Char | Type::Bit(_) => Some(format!("\"{}\"", ty.name())),
            _ => Some(ty.name().to_owned()),
        }
    }
}
