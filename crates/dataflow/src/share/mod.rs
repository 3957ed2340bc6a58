//! Reshapes the flows of keyed views so that they have operators in common.
//!
//! A flow is compiled as if its view were alone, with filters, projections and reductions pushed to
//! the store. Equal operators are shared anyway, but views that differ in one of those have few. So
//! what is *run* is worked out from all the flows together, and not from the order that they came in:
//!
//! 1. [`pool`]: siblings that want different rows of a key draw them from one leaf, while they are few.
//! 2. [`widen`]: their leaves that fetch the same rows become one, with the columns or the sums of all.
//! 3. [`lift`]: filters and projections move above a join, where that makes it equal to another.
//!
//! A reshaped flow gives the same rows as the original, and consults every key of a table that the
//! original would. Nothing that operators share can fail unless it would in each of their views.

mod lift;
mod pool;
mod users;
mod widen;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_expr::{Expr, SortKey};
use weir_plan::{Catalog, Flow, Leaf, LeafKey, Operator, Reduce, Selection};
use weir_types::{IndexId, ReaderId};

pub(crate) use self::users::{Sharers, Users};
use crate::compile::build;

/// A larger flow is left as it is, so that working out what to share takes little time.
const MAX_OPERATORS: usize = 128;

/// The most filters that a shared leaf tries on a row. With more, it takes every row.
const MAX_ALTERNATIVES: usize = 16;

/// What each keyed reader of `catalog` is to run.
pub fn shared_roots(catalog: &Catalog) -> BTreeMap<ReaderId, Arc<Operator>> {
    let readers = catalog.views().flat_map(|view| &view.readers);
    let keyed = readers.filter_map(|reader| match &reader.flow {
        Flow::Keyed(root) => Some((reader.id, root.clone())),
        Flow::Whole { .. } => None,
    });
    let (readers, mut roots): (Vec<_>, Vec<_>) = keyed.unzip();
    share(&mut roots, catalog);
    readers.into_iter().zip(roots).collect()
}

/// Replaces each of `roots` with an operator that computes the same, and has more in common with the rest.
pub fn share(roots: &mut [Arc<Operator>], catalog: &Catalog) {
    let is_small = |root: &&mut Arc<Operator>| root.operators().nth(MAX_OPERATORS).is_none();
    let mut roots: Vec<_> = roots.iter_mut().filter(is_small).collect();
    let families = families(&roots);
    pool::apply(&mut roots, &families, catalog);
    widen::apply(&mut roots, &families, catalog);
    lift::apply(&mut roots, catalog);
}

/// The places of some *siblings*: flows that read the same sources, and aggregate the same ones.
type Family = Vec<usize>;

/// Where a leaf's rows come from: an index, and the columns of the key.
type Source = (IndexId, Vec<usize>);

fn source(leaf: &Leaf) -> Source {
    (leaf.index, key(leaf).to_vec())
}

fn families(roots: &[&mut Arc<Operator>]) -> Vec<Family> {
    let is_summed = |leaf: &Leaf| matches!(leaf.selection.reduce, Reduce::Aggregate { .. });
    let mut families = BTreeMap::<BTreeSet<_>, Family>::new();
    for (index, root) in roots.iter().enumerate() {
        let reads = leaves(root).map(|leaf| (source(leaf), is_summed(leaf)));
        families.entry(reads.collect()).or_default().push(index);
    }
    families.into_values().filter(|family| family.len() > 1).collect()
}

/// `operator`, with what `f` makes of each of its inputs.
fn map_inputs(
    operator: &Arc<Operator>,
    f: impl FnMut(&Arc<Operator>) -> Arc<Operator>,
) -> Arc<Operator> {
    let inputs: Vec<_> = operator.inputs().into_iter().map(f).collect();
    if operator.inputs().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new)) {
        return operator.clone();
    }
    if let Operator::Map { filter, project, .. } = &**operator {
        return map(inputs[0].clone(), filter.clone(), project.clone());
    }
    let mut copy = Operator::clone(operator);
    copy.inputs_mut().into_iter().zip(inputs).for_each(|(old, new)| *old = new);
    Arc::new(copy)
}

/// A map of `input`, which may be folded into another map but never into a leaf.
fn map(input: Arc<Operator>, filter: Option<Expr>, project: Vec<Expr>) -> Arc<Operator> {
    match &*input {
        _ if filter.is_none() && width(&input).is_some_and(|n| project == build::columns(n)) => {
            input
        }
        Operator::Map { project: first, .. } if !first.iter().any(Expr::can_fail) => {
            build::map(input, filter, project)
        }
        _ => Arc::new(Operator::Map { input, filter, project }),
    }
}

/// How many columns an operator's rows have, where that is easy to tell.
fn width(operator: &Operator) -> Option<usize> {
    match operator {
        Operator::Leaf(leaf) => Some(match &leaf.selection.reduce {
            Reduce::Aggregate { group, aggregates } => group.len() + aggregates.len(),
            _ => projection(leaf).len(),
        }),
        Operator::Map { project, .. } => Some(project.len()),
        Operator::Join(join) => {
            Some(join.left_width + if join.kind.keeps_right() { join.right_width } else { 0 })
        }
        Operator::Aggregate { group, aggregates, .. } => Some(group.len() + aggregates.len()),
        Operator::TopK { input, cut, .. } => {
            Some(width(input)? + usize::from(cut.numbering.is_some()))
        }
        Operator::Narrow(_) | Operator::Window(_) | Operator::Shortcut(_) => {
            width(operator.inputs().last()?)
        }
        _ => None,
    }
}

/// The leaves of a flow that look up a key.
fn leaves(root: &Operator) -> impl Iterator<Item = &Leaf> {
    root.operators().filter_map(|operator| match operator {
        Operator::Leaf(leaf @ Leaf { by: LeafKey::Columns(_), .. }) => Some(leaf),
        _ => None,
    })
}

fn projection(leaf: &Leaf) -> &[Expr] {
    leaf.selection.project.as_ref().expect("a compiled leaf lists its columns")
}

fn selecting(leaf: &Leaf, selection: Selection) -> Leaf {
    Leaf { selection: Arc::new(selection), ..leaf.clone() }
}

/// The table's columns that a leaf is keyed by.
fn key(leaf: &Leaf) -> &[usize] {
    match &leaf.by {
        LeafKey::Columns(key) => key,
        LeafKey::Shard(_) => &[],
    }
}

/// Whether no two rows of a key of `leaf` agree on these further columns of the table.
fn identifies(leaf: &Leaf, columns: &[usize], catalog: &Catalog) -> bool {
    catalog.table(leaf.table).is_some_and(|table| {
        let mut primary = catalog.primary_key(table).columns.iter();
        primary.all(|column| key(leaf).contains(column) || columns.contains(column))
    })
}

/// A leaf's `order` in terms of the table's columns, unless it sorts by something computed.
fn table_order(leaf: &Leaf, order: &[SortKey]) -> Option<Vec<SortKey>> {
    let restate =
        |key: &SortKey| Some(SortKey { column: projection(leaf)[key.column].as_column()?, ..*key });
    order.iter().map(restate).collect()
}

/// A filter that passes whatever any of `members` wants, and that fails only as they all do.
fn loosest_filter(members: &[&Leaf]) -> Option<Expr> {
    let mut filters = Vec::new();
    for member in members {
        let filter = member.selection.filter.as_ref()?;
        if !filters.contains(filter) {
            filters.push(filter.clone());
        }
    }
    let is_fit = filters.len() <= MAX_ALTERNATIVES && !filters.iter().any(Expr::can_fail);
    (filters.len() == 1 || is_fit).then(|| Expr::or(filters))
}

/// Rows of a table with all that several leaves need of them.
struct Cover {
    filter: Option<Expr>,
    /// Columns of the table, in order.
    columns: Vec<usize>,
}

impl Cover {
    fn of(members: &[&Leaf]) -> Cover {
        let filter = loosest_filter(members);
        let mut columns = BTreeSet::new();
        for member in members {
            let own = member.selection.filter.iter().filter(|&own| Some(own) != filter.as_ref());
            columns.extend(own.chain(projection(member)).flat_map(Expr::columns));
        }
        Cover { filter, columns: Vec::from_iter(columns) }
    }

    /// Where a column of the table is in these rows.
    fn place(&self, column: usize) -> usize {
        self.columns.binary_search(&column).expect("a column that some member reads")
    }

    /// A leaf like `member` that reduces these rows.
    fn leaf(&self, member: &Leaf, reduce: Reduce) -> Arc<Operator> {
        let project = Some(self.columns.iter().copied().map(Expr::Column).collect());
        let selection = Selection { filter: self.filter.clone(), project, reduce };
        Arc::new(Operator::Leaf(selecting(member, selection)))
    }

    /// What is left of a member's filter, to be applied to these rows.
    fn rest_of_filter(&self, member: &Leaf) -> Option<Expr> {
        let own = member.selection.filter.as_ref().filter(|&own| Some(own) != self.filter.as_ref());
        own.map(|own| own.map_columns(|column| self.place(column)))
    }

    fn projection(&self, member: &Leaf) -> Vec<Expr> {
        projection(member).iter().map(|expr| expr.map_columns(|c| self.place(c))).collect()
    }

    /// What a member selects, from an operator that gives these `rows`.
    fn select(&self, member: &Leaf, rows: Arc<Operator>) -> Arc<Operator> {
        map(rows, self.rest_of_filter(member), self.projection(member))
    }
}
