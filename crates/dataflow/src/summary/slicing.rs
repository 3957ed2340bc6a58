//! Splits a partition into a reduction and, below that, an operator that is keyed by slice.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Cut, Join, JoinKind, Leaf, LeafKey, Operator, Reduce, Selection, Window};
use weir_plan::{Found, filter_project};
use weir_types::{Row, Value};

use crate::delta::Delta;
use crate::fuse::Fuse;
use crate::interest::Interest;
use crate::operators::{First, Grouping, Shape};
use crate::routes::Fingerprint;

/// How to keep a partition as a [`Summary`](super::Summary).
pub struct Slicing {
    /// The rows of a slice.
    pub(super) slice: Arc<Operator>,
    /// Its leaves and its windows, each once.
    pub(super) leaves: Vec<Leaf>,
    pub(super) windows: Vec<Window>,
    /// What all slices' rows are reduced to.
    pub(super) reduction: Reduction,
    /// The leaf that has the driving rows, and the column of its table that is their slice.
    pub(super) driver: Leaf,
    pub(super) column: usize,
    /// What a scan reads: the driving table's rows, with NULL in the columns that are of no use.
    pub(super) scan: Arc<Selection>,
}

pub(super) enum Reduction {
    /// The slices' rows are the partition's. They pass through, and none is kept.
    None,
    Groups(Shape),
    /// The first rows of those that agree on some columns.
    First(Vec<usize>, First),
}

impl Slicing {
    /// A slicing, if `partition` can be kept as one and would otherwise hold a table's worth of rows.
    ///
    /// First rows are kept with `spare` more. When deletes have used those up, a shard is scanned again.
    pub fn of(partition: &Operator, spare: usize) -> Option<Slicing> {
        let (slice, reduction) = split(partition, spare)?;
        Slicing::new(slice, reduction)
    }

    /// A slicing that holds no groups, if `partition` ends in some that cut across its slices.
    ///
    /// It reduces each slice by itself, and so gives other rows than the partition, and more. They
    /// come to the same in the merge, which has to bring each group together from the shards anyway.
    pub fn without_groups(partition: &Operator) -> Option<Slicing> {
        let is_grouped = match partition {
            Operator::Aggregate { group, .. } | Operator::TopK { partition: group, .. } => {
                !group.is_empty()
            }
            Operator::Leaf(leaf) => {
                matches!(&leaf.selection.reduce, Reduce::Aggregate { group, .. } if !group.is_empty())
            }
            _ => false,
        };
        (is_grouped && !matches!(split(partition, 0), Some((_, Reduction::None)))).then_some(())?;
        Slicing::new(Arc::new(partition.clone()), Reduction::None)
    }

    fn new(mut slice: Arc<Operator>, reduction: Reduction) -> Option<Slicing> {
        let (driver, column) = key_by_slice(&mut slice)?;
        let (mut leaves, mut windows) = (Vec::new(), Vec::new());
        for operator in slice.operators() {
            match operator {
                // A change to a table that is read whole touches every slice at once.
                Operator::Leaf(Leaf { by: LeafKey::Shard(_), .. }) => return None,
                Operator::Leaf(leaf) if !leaves.contains(leaf) => leaves.push(leaf.clone()),
                Operator::Window(window) if !windows.contains(window) => {
                    windows.push(window.clone())
                }
                _ => {}
            }
        }
        let scan = Arc::new(scan(&driver.selection, column));
        Some(Slicing { slice, leaves, windows, reduction, driver, column, scan })
    }

    /// What the driving leaf makes of scanned rows, unless it blows the fuse.
    pub(super) fn found(&self, rows: &[Row], fuse: &Fuse) -> Found {
        let mut collector = self.driver.selection.collector();
        for row in rows.iter().take_while(|_| !fuse.is_blown()) {
            fuse.allows(collector.push(row).saturating_sub(row.heap_size()));
        }
        collector.finish()
    }

    /// The sum of the slices whose driving rows are `rows`, if nothing else goes into them.
    pub(super) fn compute(&self, rows: &[Row], fuse: &Fuse) -> Option<Delta> {
        let (mut maps, mut operator) = (Vec::new(), &*self.slice);
        while let Operator::Map { input, filter, project } = operator {
            maps.push((filter, project));
            operator = input;
        }
        let Operator::Leaf(leaf) = operator else { return None };
        let mut delta = Delta::default();
        if let Reduce::Aggregate { aggregates, .. } = &leaf.selection.reduce {
            for slice in rows.chunk_by(|a, b| a[self.column].sql_cmp(&b[self.column]).is_eq()) {
                let found = self.found(slice, fuse);
                found.groups.iter().for_each(|group| delta.push(group.finish(aggregates), 1));
                delta.errors.extend(found.errors);
            }
        } else {
            let found = self.found(rows, fuse);
            delta.rows.extend(found.rows.into_iter().map(|row| (row, 1)));
            delta.errors.extend(found.errors);
        }
        for (filter, project) in maps.into_iter().rev() {
            for (row, diff) in std::mem::take(&mut delta.rows) {
                let outcome = filter_project(filter.as_ref(), Some(project), &row).transpose();
                let Some(outcome) = outcome else { continue };
                fuse.allows_growth(&row, &outcome).then(|| delta.push(outcome, diff))?;
            }
        }
        (!fuse.is_blown()).then_some(delta)
    }
}

/// The part of `partition` that treats each slice by itself, and the rest.
fn split(partition: &Operator, spare: usize) -> Option<(Arc<Operator>, Reduction)> {
    let is_within_slices = |input: &Operator, columns: &[usize]| {
        Interest::sharding_columns(input).iter().any(|column| columns.contains(column))
    };
    Some(match partition.clone() {
        Operator::Aggregate { input, group, aggregates } if !is_within_slices(&input, &group) => {
            (input, Reduction::Groups(Shape::Groups(Grouping { group, aggregates })))
        }
        Operator::TopK { input, partition, cut } if !is_within_slices(&input, &partition) => {
            let Cut { order, offset: 0, limit: Some(limit), with_ties: false, numbering: None } =
                cut
            else {
                return None;
            };
            (input, Reduction::First(partition, First { order, limit, spare }))
        }
        // The store boils each shard down to a few groups.
        Operator::Leaf(leaf)
            if matches!(leaf.selection.reduce, Reduce::Aggregate { .. })
                && Interest::sharding_columns(partition).is_empty() =>
        {
            return None;
        }
        whole => (Arc::new(whole), Reduction::None),
    })
}

/// Keys the leaf that drives `operator` by the column that shards it, and gives the two.
fn key_by_slice(operator: &mut Arc<Operator>) -> Option<(Leaf, usize)> {
    match Arc::make_mut(operator) {
        // A leaf that keeps only its first rows is small as it is.
        Operator::Leaf(leaf) if !matches!(leaf.selection.reduce, Reduce::First { .. }) => {
            let LeafKey::Shard(column) = leaf.by else { return None };
            (leaf.by, leaf.index_order) = (LeafKey::Columns(vec![column]), vec![0]);
            Some((leaf.clone(), column))
        }
        // So is a shortcut, unless too few rows pass and it comes to hold them all.
        Operator::Shortcut(shortcut) if is_picky(&shortcut.full) => {
            *operator = shortcut.full.clone();
            key_by_slice(operator)
        }
        // Groups that are whole within each shard have the sharding column among their own.
        Operator::Aggregate { input, .. }
        | Operator::TopK { input, .. }
        | Operator::Map { input, .. }
        | Operator::FlatMap { input, .. }
        | Operator::Window(Window { input, .. })
        | Operator::Join(Join { left: input, .. }) => key_by_slice(input),
        _ => None,
    }
}

/// Whether `operator` drops driving rows for any reason but that they have no partner.
fn is_picky(operator: &Operator) -> bool {
    operator.operators().any(|operator| match operator {
        Operator::Leaf(Leaf { by: LeafKey::Columns(_), selection, .. }) => {
            selection.filter.is_some()
        }
        Operator::Map { filter, .. } => filter.is_some(),
        Operator::Join(join) => join.residual.is_some() || join.kind == JoinKind::Anti,
        other => matches!(other, Operator::Window(_)),
    })
}

fn scan(selection: &Selection, column: usize) -> Selection {
    let project = selection.project.as_ref().map(|project| {
        let read = project.iter().chain(&selection.filter).flat_map(Expr::columns);
        let read: BTreeSet<usize> = read.chain([column]).collect();
        let value =
            |c| if read.contains(&c) { Expr::Column(c) } else { Expr::Literal(Value::Null) };
        (0..=*read.last().expect("it has a column")).map(value).collect()
    });
    Selection { project, ..Selection::default() }
}

/// Stands for a key of the leaf at `place`.
pub(super) fn partner(place: usize, key: Fingerprint) -> u64 {
    key.and(place as u64).0
}
