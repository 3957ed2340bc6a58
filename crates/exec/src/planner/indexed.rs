//! Reads the expressions of indexes from the hidden columns that hold them.
//!
//! A test of `lower(email)` is then a test of a column, and finds its index as any other does.
//!
//! The column of a partial index may have *gaps*: it is NULL where the expression fails for a row that the index leaves
//! out. A gap must never be taken for the expression's value.

use std::collections::BTreeSet;

use weir_expr::Expr;
use weir_plan::{Catalog, JoinKind, Plan};

use super::block::Block;

/// A hidden column of one of a block's sources.
struct Held {
    value: Expr,
    column: usize,
    /// A row that passes all of these has no gap there.
    conditions: Vec<Expr>,
}

impl Block<'_> {
    /// `test`, with each part that a table's hidden column holds replaced by that. It is a condition on which the
    /// source `owner` is joined, if there is one.
    pub fn with_held(&self, mut test: Expr, owner: Option<usize>, catalog: &Catalog) -> Expr {
        let held = self.held(owner, catalog);
        if held.is_empty() {
            return test;
        }
        let known = Vec::from_iter(self.known(owner).chain(test.conjuncts()));
        let (exact, mut with_gaps): (Vec<_>, _) =
            held.into_iter().partition(|it| it.is_exact(&known));
        // `kind = $1` may well keep to the rows of an index `WHERE kind = 'login'`, though a plan cannot know that.
        let tested = BTreeSet::from_iter(known.iter().flat_map(|it| it.columns()));
        with_gaps.retain(|it| it.conditions.iter().all(|it| it.columns().is_subset(&tested)));
        if with_gaps.is_empty() {
            replace(&mut test, &exact);
            return test;
        }
        // A part that a gap cannot pass only drops the row on which it would have failed, as any index may.
        Expr::and(test.into_conjuncts().into_iter().map(|mut part| {
            for held in &with_gaps {
                let mut replaced = part.clone();
                replace(&mut replaced, std::slice::from_ref(held));
                if replaced.is_null_rejecting(&|column| column == held.column) {
                    part = replaced;
                }
            }
            replace(&mut part, &exact);
            part
        }))
    }

    /// Likewise for a `key` by which the rows that pass all its tests are sorted.
    pub fn key_with_held(&self, mut key: Expr, catalog: &Catalog) -> Expr {
        let mut held = self.held(None, catalog);
        if !held.is_empty() {
            let known = Vec::from_iter(self.known(None));
            held.retain(|it| it.is_exact(&known));
            replace(&mut key, &held);
        }
        key
    }

    /// What its tests so far demand of the rows that a condition of `owner` matters for.
    fn known(&self, owner: Option<usize>) -> impl Iterator<Item = &Expr> {
        let tests = self.tests.iter().filter(move |it| it.owner.is_none() || it.owner == owner);
        tests.flat_map(|test| test.expr.conjuncts())
    }

    fn held(&self, owner: Option<usize>, catalog: &Catalog) -> Vec<Held> {
        let mut held = Vec::new();
        for (nth, source) in self.sources.iter().enumerate() {
            let Plan::Table { id, width } = *source.plan else { continue };
            let Some(table) = catalog.table(id) else { continue };
            let placed = |expr: &Expr| expr.map_columns(|it| source.columns.start + it);
            for (column, value) in table.generated_columns() {
                // An outer join pads the column with NULL, which the expression need not be.
                let is_padded = source.kind != JoinKind::Inner && owner != Some(nth);
                // A copy of a column must not keep that from its own indexes.
                let has_index =
                    |own| catalog.indexes_of(id).iter().any(|it| it.columns.contains(&own));
                // A constant belongs to no one source.
                if table.columns[column].hidden
                    && column < width
                    && (!is_padded || value.propagates_null(&|_| true))
                    && !value.is_constant()
                    && !value.as_column().is_some_and(has_index)
                {
                    let indexes = catalog.indexes_of(id).iter();
                    let indexes = indexes.filter(|it| it.reads(column) && !value.takes_any_value());
                    // A broken index may have a gap in any row.
                    let never =
                        indexes.clone().any(|it| catalog.may_be_broken(it)).then_some(Expr::FALSE);
                    let conditions =
                        indexes.filter_map(|it| it.predicate()).flat_map(Expr::conjuncts);
                    held.push(Held {
                        value: placed(value),
                        column: source.columns.start + column,
                        conditions: conditions.map(placed).chain(never).collect(),
                    });
                }
            }
        }
        held
    }
}

impl Held {
    /// Whether no row that passes the `known` tests has a gap.
    fn is_exact(&self, known: &[&Expr]) -> bool {
        self.conditions.iter().all(|condition| known.contains(&condition))
            || known.iter().any(|test| test.is_null_rejecting(&|column| column == self.column))
    }
}

fn replace(expr: &mut Expr, held: &[Held]) {
    match held.iter().find(|it| it.value == *expr) {
        Some(held) => *expr = Expr::Column(held.column),
        None => expr.children_mut().for_each(|child| replace(child, held)),
    }
}
