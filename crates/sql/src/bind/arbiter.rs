//! Finds the unique indexes that an `ON CONFLICT` names.
//!
//! An index's condition may be spelled otherwise than its author wrote it: as PostgreSQL prints it, or as an
//! earlier release bound it. So its text is bound afresh, and both conditions are put in one form.

use pg_query::protobuf::{InferClause, SortByDir, SortByNulls};
use weir_expr::Expr;
use weir_plan::{Column, Table};
use weir_types::{HashSet, IndexId, Result};

use super::{Binder, Text};
use crate::ast::{bail, cast, refuse};
use crate::limits::{COMPARED_NAMES_PER_NODE, size};

impl Binder<'_> {
    pub(super) fn arbiters(
        &mut self,
        table: &Table,
        infer: Option<&InferClause>,
    ) -> Result<Vec<IndexId>> {
        let mut unique =
            self.catalog.indexes_of(table.id).iter().filter(|index| index.is_exclusive());
        let Some(infer) = infer else { return Ok(unique.map(|index| index.id).collect()) };
        if !infer.conname.is_empty() {
            let Some(index) =
                unique.find(|index| index.partial.is_none() && index.name == infer.conname)
            else {
                let (name, table) = (&infer.conname, &table.name);
                bail!(
                    UNDEFINED_OBJECT,
                    "constraint \"{name}\" for table \"{table}\" does not exist"
                );
            };
            return Ok(vec![index.id]);
        }
        let given = infer.where_clause.as_deref();
        self.resolver.used_zone |= given.is_some();
        let given = given.map(|node| Text::New(node, &self.resolver.zone, &self.viewpoint.path));
        let given = given.map(|text| super::predicate(text, table, self.catalog)).transpose()?;
        let given = given.map_or(Expr::TRUE, |(condition, _)| condition);
        let mut wanted = HashSet::default();
        for element in &infer.index_elems {
            let element = cast!(element, IndexElem);
            let plain = element.collation.is_empty() && element.opclass.is_empty();
            refuse(!plain, "a collation or an operator class in the target of ON CONFLICT")?;
            if element.ordering() != SortByDir::SortbyDefault
                || element.nulls_ordering() != SortByNulls::SortbyNullsDefault
            {
                bail!(INVALID_COLUMN_REFERENCE, "ASC/DESC is not allowed in ON CONFLICT clause");
            }
            if let Some(node) = element.expr.as_deref() {
                self.resolver.used_zone = true;
                let text = Text::New(node, &self.resolver.zone, &self.viewpoint.path);
                wanted.insert(comparable(
                    super::computed::indexed(text, table, self.catalog)?.0.expr,
                ));
                continue;
            }
            let Some(column) = table.column_named(&element.name) else {
                bail!(UNDEFINED_COLUMN, "column \"{}\" does not exist", element.name);
            };
            wanted.insert(Expr::Column(column));
        }
        let element = |&number: &usize| match &table.columns[number] {
            Column { hidden: true, generated: Some(held), .. } => comparable(held.expr.clone()),
            _ => Expr::Column(number),
        };
        let mut arbiters = Vec::new();
        for index in unique.filter(|it| wanted == it.columns.iter().map(element).collect()) {
            let condition = match &index.partial {
                Some(it) if it.predicate != given => {
                    super::predicate(Text::Kept(&it.definition), table, self.catalog)?.0
                }
                _ => Expr::TRUE,
            };
            arbiters.extend(self.is_implied(condition, given.clone())?.then_some(index.id));
        }
        if arbiters.is_empty() {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification"
            );
        }
        Ok(arbiters)
    }

    /// `test`, or if it `is_negated` its negation, with no list, and with no `NOT` above an `AND` or an `OR`.
    fn normalized(&self, test: Expr, is_negated: bool) -> Result<Expr> {
        let (parts, is_and) = match test {
            Expr::Not(operand) => return self.normalized(*operand, !is_negated),
            Expr::And(parts) => (parts, true),
            Expr::Or(parts) => (parts, false),
            Expr::Any(comparison, ref value, ref list) if let Some(items) = items_of(list) => {
                self.budget.charge(size(value).saturating_mul(items.len()))?;
                (
                    items
                        .into_iter()
                        .map(|it| Expr::clone(value).compare(comparison, it))
                        .collect(),
                    false,
                )
            }
            _ => return Ok(if is_negated { !test } else { test }),
        };
        let parts = parts.into_iter().map(|it| self.normalized(it, is_negated));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        Ok(if is_and != is_negated { Expr::and(parts) } else { Expr::or(parts) })
    }

    /// Whether `wanted` is true of every row that `given` is true of. "No" may mean "cannot tell".
    fn is_implied(&self, wanted: Expr, given: Expr) -> Result<bool> {
        let (wanted, given) = (
            self.normalized(wanted.canonical(), false)?,
            self.normalized(given.canonical(), false)?,
        );
        if wanted == given {
            return Ok(true);
        }
        self.budget.charge(size(&wanted).saturating_mul(size(&given)) / COMPARED_NAMES_PER_NODE)?;
        Ok(implies(&given, &wanted))
    }
}

fn items_of(list: &Expr) -> Option<Vec<Expr>> {
    if let Expr::Array(items) = list {
        return Some(items.clone());
    }
    let items = weir_types::array::flattened(list.as_literal()?.as_array()?);
    Some(items.iter().cloned().map(Expr::Literal).collect())
}

/// Takes each pair of parts at most once.
fn implies(given: &Expr, wanted: &Expr) -> bool {
    match (given, wanted) {
        _ if given == wanted || *wanted == Expr::TRUE => true,
        (_, Expr::And(all)) => all.iter().all(|wanted| implies(given, wanted)),
        (Expr::Or(all), _) => all.iter().all(|given| implies(given, wanted)),
        (Expr::And(_), Expr::Or(any)) if any.contains(given) => true,
        (Expr::And(any), _) => any.iter().any(|given| implies(given, wanted)),
        (_, Expr::Or(any)) => any.iter().any(|wanted| implies(given, wanted)),
        (Expr::Compare(one, a, b), Expr::Compare(other, c, d)) => {
            (one.flipped(), b, a) == (*other, c, d)
        }
        (_, Expr::Not(test)) if let Expr::IsNull(value) = &**test => {
            value.as_column().is_some_and(|column| given.is_null_rejecting(&|it| it == column))
        }
        _ => false,
    }
}

/// The same for every way to write an index's expression, whichever release has bound it.
fn comparable(mut expr: Expr) -> Expr {
    expr.use_host_math();
    expr.canonical()
}
