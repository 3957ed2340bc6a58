//! Makes one leaf of those with which siblings fetch the same rows, and each of them a map of that one.
//!
//! The shared leaf never yields more rows for a key than one of its members did, or than one. It has
//! the columns of them all, or their sums and counts, each under the filter of its own member.

use std::sync::Arc;

use weir_expr::{Aggregate, AggregateFunction, Comparison, Expr, SortKey};
use weir_plan::{Catalog, Leaf, Operator, Reduce, Selection};
use weir_types::{HashMap, Type};

use super::{
    Cover, Family, identifies, key, leaves, map, map_inputs, projection, selecting, table_order,
};
use crate::compile::build;

/// A shared leaf computes every aggregate for every row, so there may not be too many.
const MAX_AGGREGATES: usize = 32;

pub(super) fn apply(roots: &mut [&mut Arc<Operator>], families: &[Family], catalog: &Catalog) {
    let originals: Vec<_> = roots.iter().map(|root| Arc::clone(root)).collect();
    let mut classes = HashMap::<Leaf, Vec<Vec<&Leaf>>>::default();
    for family in families {
        let mut own = HashMap::<Leaf, Vec<&Leaf>>::default();
        for leaf in family.iter().flat_map(|&index| leaves(&originals[index])) {
            let Some(class) = class(leaf, catalog) else { continue };
            let members = own.entry(selecting(leaf, class)).or_default();
            members.extend((!members.contains(&leaf)).then_some(leaf));
        }
        // Equal leaves stay equal, whoever has them. So sets with one in common become one set.
        for (class, mut members) in own.into_iter().filter(|(_, members)| members.len() > 1) {
            let sets = classes.entry(class).or_default();
            let met: Vec<_> = sets
                .extract_if(.., |set| set.iter().any(|l| members.contains(l)))
                .flatten()
                .collect();
            members.retain(|leaf| !met.contains(leaf));
            sets.push([met, members].concat());
        }
    }
    let mut replacements = HashMap::default();
    for (class, members) in
        classes.iter().flat_map(|(class, sets)| sets.iter().map(move |set| (class, set)))
    {
        let maps = match &class.selection.reduce {
            Reduce::Aggregate { group, .. } => merge_sums(members, group),
            reduce => merge_rows(members, reduce.clone()),
        };
        replacements.extend(members.iter().copied().zip(maps));
    }
    for root in roots {
        **root = replace(root, &replacements);
    }
}

fn replace(operator: &Arc<Operator>, leaves: &HashMap<&Leaf, Arc<Operator>>) -> Arc<Operator> {
    match &**operator {
        Operator::Leaf(leaf) => leaves.get(leaf).unwrap_or(operator).clone(),
        _ => map_inputs(operator, |input| replace(input, leaves)),
    }
}

/// What another leaf must agree on to be merged with this one, in terms of the table's columns.
pub(super) fn class(leaf: &Leaf, catalog: &Catalog) -> Option<Selection> {
    let (reduce, is_one_row) = match &leaf.selection.reduce {
        Reduce::Rows => (Reduce::Rows, identifies(leaf, &[], catalog)),
        Reduce::First { order, limit } => {
            // Ties break by the whole row, and so might break otherwise in a wider one.
            let order = table_order(leaf, order)?;
            let sorted: Vec<_> = order.iter().map(|key| key.column).collect();
            identifies(leaf, &sorted, catalog).then_some(())?;
            (Reduce::First { order, limit: *limit }, false)
        }
        Reduce::Aggregate { group, aggregates } => {
            let columns = &catalog.table(leaf.table)?.columns;
            let column = |&column: &usize| projection(leaf)[column].as_column();
            let group: Vec<_> = group.iter().map(column).collect::<Option<_>>()?;
            let is_safe = |aggregate: &Aggregate| {
                let read = aggregate.args.iter().map(|arg| arg.substitute(projection(leaf)));
                let mut read = read.flat_map(|arg| arg.columns());
                aggregate.is_linear()
                    && !aggregate.exprs().any(Expr::can_fail)
                    && (!is_sum(aggregate) || read.all(|column| is_bounded(&columns[column].ty)))
            };
            (!projection(leaf).iter().any(Expr::can_fail) && aggregates.iter().all(is_safe))
                .then_some(())?;
            // A group shows the least spelling that its rows have, whichever member wants them.
            let is_one_row = !leaf.selection.filter.iter().any(Expr::can_fail)
                && group
                    .iter()
                    .all(|&c| key(leaf).contains(&c) && has_one_spelling(&columns[c].ty));
            (Reduce::Aggregate { group, aggregates: Vec::new() }, is_one_row)
        }
    };
    let filter = leaf.selection.filter.clone().filter(|_| !is_one_row);
    Some(Selection { filter, project: is_one_row.then(Vec::new), reduce })
}

/// Whether leaves of this class yield one row for a key, and so can be merged whatever their filters.
pub(super) fn is_one_row(class: &Selection) -> bool {
    class.project.is_some()
}

fn is_sum(aggregate: &Aggregate) -> bool {
    matches!(aggregate.function, AggregateFunction::Sum(_) | AggregateFunction::Avg(_))
}

/// Whether no table could have enough values of this type for their sum to overflow.
fn is_bounded(ty: &Type) -> bool {
    matches!(ty, Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(Some(_)))
}

fn has_one_spelling(ty: &Type) -> bool {
    use Type::{Bool, Bytea, Date, Int2, Int4, Int8, Text, Timestamp, TimestampTz, Uuid, Varchar};
    matches!(
        ty,
        Bool | Int2
            | Int4
            | Int8
            | Text
            | Varchar(_)
            | Bytea
            | Uuid
            | Date
            | Timestamp
            | TimestampTz
    )
}

fn merge_rows(members: &[&Leaf], mut reduce: Reduce) -> Vec<Arc<Operator>> {
    let cover = Cover::of(members);
    if let Reduce::First { order, .. } = &mut reduce {
        order.iter_mut().for_each(|SortKey { column, .. }| *column = cover.place(*column));
    }
    let shared = cover.leaf(members[0], reduce);
    members.iter().map(|member| cover.select(member, shared.clone())).collect()
}

/// Gives nothing if the members have too many aggregates between them.
fn merge_sums(members: &[&Leaf], group: &[usize]) -> Vec<Arc<Operator>> {
    let cover = Cover::of(members);
    let mut all = Vec::new();
    let mut column_of = |aggregate: Aggregate| {
        let known = all.iter().position(|known| *known == aggregate);
        all.extend(known.is_none().then_some(aggregate));
        Expr::Column(group.len() + known.unwrap_or(all.len() - 1))
    };
    let mut maps = Vec::new();
    for member in members {
        let Reduce::Aggregate { aggregates, .. } = &member.selection.reduce else {
            unreachable!("the members of a class reduce alike");
        };
        let (filter, columns) = (cover.rest_of_filter(member), cover.projection(member));
        let mut restate = |aggregate: &Aggregate| {
            let mut aggregate = Aggregate { order: Vec::new(), ..aggregate.clone() };
            aggregate.exprs_mut().for_each(|expr| *expr = expr.substitute(&columns));
            let tests = filter.iter().cloned().chain(aggregate.filter.take());
            aggregate.filter = tests.reduce(|first, second| Expr::and([first, second]));
            column_of(aggregate)
        };
        let mut project = build::columns(group.len());
        project.extend(aggregates.iter().map(&mut restate));
        // The group may be there only for the rows of other members.
        let has_rows = (filter.is_some() && !group.is_empty())
            .then(|| restate(&Aggregate::count_rows()).compare(Comparison::Gt, Expr::literal(0)));
        maps.push((has_rows, project));
    }
    if all.len() > MAX_AGGREGATES {
        return Vec::new();
    }
    let group = group.iter().map(|&column| cover.place(column)).collect();
    let shared = cover.leaf(members[0], Reduce::Aggregate { group, aggregates: all });
    maps.into_iter().map(|(filter, project)| map(shared.clone(), filter, project)).collect()
}
