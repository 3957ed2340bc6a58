//! Pools: one leaf for siblings that filter, order or reduce a key's rows in different ways.
//!
//! To hold all the rows that any sibling wants would undo what the store does for each: the view of
//! an account's ten unread notices would fetch a hundred thousand. But most keys are small. So a pool
//! takes only a key's first [`POOL_ROWS`] rows. If those are all there are, every sibling is computed
//! from them; if not, each asks the store its own question. A [`Shortcut`] chooses, key by key.

use std::sync::Arc;

use weir_plan::{Catalog, Cut, Leaf, Operator, Reduce, Selection, Shortcut};
use weir_types::HashMap;

use super::widen::{class, is_one_row};
use super::{
    Cover, Family, Source, identifies, leaves, map_inputs, selecting, source, table_order,
};

/// A key with this many rows is not pooled.
const POOL_ROWS: usize = 32;

pub(super) fn apply(roots: &mut [&mut Arc<Operator>], families: &[Family], catalog: &Catalog) {
    for family in families {
        let siblings: Vec<_> = family.iter().map(|&index| roots[index].clone()).collect();
        let pools = Pools::of(&siblings, catalog);
        for &index in family {
            *roots[index] = pools.guard(roots[index]);
        }
    }
}

struct Pools<'a> {
    pools: HashMap<Source, Pool>,
    catalog: &'a Catalog,
}

struct Pool {
    cover: Cover,
    leaf: Arc<Operator>,
}

impl<'a> Pools<'a> {
    /// A pool for each source of which the `siblings` do not all want the same rows.
    fn of(siblings: &[Arc<Operator>], catalog: &'a Catalog) -> Pools<'a> {
        let mut members = HashMap::<Source, Vec<Vec<&Leaf>>>::default();
        for (index, sibling) in siblings.iter().enumerate() {
            for leaf in leaves(sibling).filter(|leaf| may_pool(leaf, catalog)) {
                let none = || vec![Vec::new(); siblings.len()];
                members.entry(source(leaf)).or_insert_with(none)[index].push(leaf);
            }
        }
        let pool = |(source, members): (Source, Vec<Vec<&Leaf>>)| {
            let mut wants = members
                .iter()
                .filter(|leaves| !leaves.is_empty())
                .map(|leaves| Vec::from_iter(leaves.iter().map(|leaf| rows_wanted(leaf, catalog))));
            let first = wants.next()?;
            wants.find(|other| *other != first)?;
            let members = members.concat();
            let cover = Cover::of(&members);
            let leaf =
                cover.leaf(members[0], Reduce::First { order: Vec::new(), limit: POOL_ROWS });
            Some((source, Pool { cover, leaf }))
        };
        Pools { pools: members.into_iter().filter_map(pool).collect(), catalog }
    }

    /// `operator`, computed from the pool of the leaf that drives it for the keys that fit in that.
    fn guard(&self, operator: &Arc<Operator>) -> Arc<Operator> {
        let full = self.drive(operator, None);
        let leaf = driver(operator).filter(|leaf| may_pool(leaf, self.catalog));
        let Some(pool) = leaf.and_then(|leaf| self.pools.get(&source(leaf))) else { return full };
        // With no order, no row of a full prefix is sure to be among the first.
        Arc::new(Operator::Shortcut(Shortcut {
            prefix: pool.leaf.clone(),
            short: self.drive(operator, Some(pool)),
            full,
            length: POOL_ROWS,
            needed: 1,
            order: Vec::new(),
        }))
    }

    /// `operator`, driven by `pool` or else by its own leaf. Inputs with other keys get their own guards.
    fn drive(&self, operator: &Arc<Operator>, pool: Option<&Pool>) -> Arc<Operator> {
        match (&**operator, pool) {
            (Operator::Leaf(leaf), Some(pool)) => pool.derive(leaf),
            (Operator::Shortcut(shortcut), Some(_)) => self.drive(&shortcut.full, pool),
            (Operator::Shortcut(_), None) => map_inputs(operator, |input| self.drive(input, None)),
            _ => {
                let mut is_driven = driver(operator).is_some();
                map_inputs(operator, |input| match std::mem::take(&mut is_driven) {
                    true => self.drive(input, pool),
                    false => self.guard(input),
                })
            }
        }
    }
}

impl Pool {
    /// The rows of `member`, for a key that fits in the pool.
    fn derive(&self, member: &Leaf) -> Arc<Operator> {
        let input = self.cover.select(member, self.leaf.clone());
        Arc::new(match member.selection.reduce.clone() {
            Reduce::Rows => return input,
            Reduce::Aggregate { group, aggregates } => {
                Operator::Aggregate { input, group, aggregates }
            }
            Reduce::First { order, limit } => {
                let cut = Cut { order, limit: Some(limit), ..Cut::default() };
                Operator::TopK { input, partition: Vec::new(), cut }
            }
        })
    }
}

/// A leaf of one row, or of a few totals, is shared without a pool, however large its key is.
fn may_pool(leaf: &Leaf, catalog: &Catalog) -> bool {
    !identifies(leaf, &[], catalog) && !class(leaf, catalog).is_some_and(|class| is_one_row(&class))
}

/// What a leaf asks for, apart from the columns that it can get by being widened.
fn rows_wanted(leaf: &Leaf, catalog: &Catalog) -> Leaf {
    let reduce = match &leaf.selection.reduce {
        Reduce::Rows => Some(Reduce::Rows),
        Reduce::First { order, limit } => table_order(leaf, order)
            .filter(|order| {
                identifies(leaf, &Vec::from_iter(order.iter().map(|k| k.column)), catalog)
            })
            .map(|order| Reduce::First { order, limit: *limit }),
        Reduce::Aggregate { .. } => None,
    };
    let Some(reduce) = reduce else { return leaf.clone() };
    selecting(leaf, Selection { filter: leaf.selection.filter.clone(), project: None, reduce })
}

/// The leaf that an operator gives its own key to first, and that all its rows stem from.
fn driver(operator: &Operator) -> Option<&Leaf> {
    match operator {
        Operator::Leaf(leaf) => Some(leaf),
        Operator::Shortcut(shortcut) => driver(&shortcut.full),
        Operator::Narrow(_) | Operator::Union(_) | Operator::Gather(_) => None,
        _ => driver(operator.inputs().first()?),
    }
}
