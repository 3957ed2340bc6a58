//! Moves filters and projections above a join, where that leaves it equal to another view's.
//!
//! The join then sees rows that a filter would have kept from it. So a filter moves only if each of
//! those costs one more row at most, and cannot bring a failure with it.

use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Catalog, Join, JoinKind, KeyPart, Operator, Reduce};
use weir_types::{HashMap, HashSet};

use super::{identifies, key, map, map_inputs, projection, widen, width};
use crate::compile::build;

pub(super) fn apply(roots: &mut [&mut Arc<Operator>], catalog: &Catalog) {
    let originals: Vec<_> = roots.iter().map(|root| Arc::clone(root)).collect();
    let operators = originals.iter().flat_map(|root| root.operators());
    let joins: HashSet<_> = operators
        .filter_map(|operator| if let Operator::Join(join) = operator { Some(join) } else { None })
        .collect();
    let mut families = HashMap::<_, Vec<_>>::default();
    for join in joins {
        let form = Form::of_join(join, catalog);
        families.entry(form.core.clone()).or_default().push((join, form));
    }
    let forms = families.into_values().filter(|family| family.len() > 1).flatten().collect();
    for root in roots {
        **root = replace(root, &forms);
    }
}

fn replace(operator: &Arc<Operator>, forms: &HashMap<&Join, Form>) -> Arc<Operator> {
    let below = |operator| map_inputs(operator, |input| replace(input, forms));
    match &**operator {
        Operator::Join(join) if let Some(form) = forms.get(join) => {
            map(below(&form.core), form.filter.clone(), form.project())
        }
        _ => below(operator),
    }
}

/// An operator, as a filter of a core and then a choice of its columns.
struct Form {
    core: Arc<Operator>,
    width: usize,
    filter: Option<Expr>,
    columns: Vec<usize>,
}

impl Form {
    /// The form of an operator whose rows have `count` columns.
    fn of(operator: &Arc<Operator>, count: usize, catalog: &Catalog) -> Form {
        match &**operator {
            Operator::Join(join) => Form::of_join(join, catalog),
            Operator::Map { input, filter, project }
                if let Some(width) = width(input)
                    && let Some(chosen) =
                        project.iter().map(Expr::as_column).collect::<Option<Vec<_>>>() =>
            {
                let form = Form::of(input, width, catalog);
                let filter = filter.as_ref().map(|test| test.map_columns(|c| form.columns[c]));
                let columns = chosen.into_iter().map(|column| form.columns[column]).collect();
                Form { filter: build::in_turn(form.filter, filter), columns, ..form }
            }
            _ => Form {
                core: operator.clone(),
                width: count,
                filter: None,
                columns: (0..count).collect(),
            },
        }
    }

    fn of_join(join: &Join, catalog: &Catalog) -> Form {
        let mut left = Form::of(&join.left, join.left_width, catalog);
        let mut right = Form::of(&join.right, join.right_width, catalog);
        let (is_inner, has_one_partner) =
            (join.kind == JoinKind::Inner, is_single(&right.core, catalog));
        let lifts_residual = is_inner && has_one_partner;
        let residual_may_fail = !lifts_residual && join.residual.iter().any(Expr::can_fail);
        if !is_inner || residual_may_fail {
            right.settle();
        }
        // A partner that the key alone names is fetched whatever the left rows are.
        let is_foreseen = join.partner.iter().all(|part| matches!(part, KeyPart::Key(_)));
        let stays_small = has_one_partner || is_foreseen && is_single(&left.core, catalog);
        if !stays_small || residual_may_fail || can_fail(&right.core, catalog) {
            left.settle();
        }

        let shifted = right.columns.iter().map(|column| column + left.width);
        let mut columns: Vec<_> = left.columns.iter().copied().chain(shifted).collect();
        let mut residual = join.residual.as_ref().map(|test| test.map_columns(|c| columns[c]));
        let of_right = right.filter.map(|test| test.map_columns(|column| column + left.width));
        let of_sides = build::in_turn(left.filter, of_right);
        let filter = build::in_turn(of_sides, residual.take_if(|_| lifts_residual));
        let part = |part: &KeyPart| match *part {
            KeyPart::Column(column) => KeyPart::Column(columns[column]),
            key => key,
        };
        let core = Arc::new(Operator::Join(Join {
            kind: join.kind,
            left: left.core,
            right: right.core,
            partner: join.partner.iter().map(part).collect(),
            not_null: join.not_null.iter().map(|&column| columns[column]).collect(),
            residual,
            left_width: left.width,
            right_width: right.width,
        }));
        if !join.kind.keeps_right() {
            columns.truncate(join.left_width);
        }
        Form { width: width(&core).expect("a join has a width"), core, filter, columns }
    }

    /// Leaves the filter where it is, as a part of the core.
    fn settle(&mut self) {
        self.core = map(self.core.clone(), self.filter.take(), build::columns(self.width));
    }

    fn project(&self) -> Vec<Expr> {
        self.columns.iter().copied().map(Expr::Column).collect()
    }
}

/// Whether an operator is sure to have one row for a key at most.
fn is_single(operator: &Operator, catalog: &Catalog) -> bool {
    match operator {
        Operator::Leaf(leaf) => match &leaf.selection.reduce {
            Reduce::Aggregate { group, .. } => group.iter().all(|&column| {
                projection(leaf)[column].as_column().is_some_and(|c| key(leaf).contains(&c))
            }),
            Reduce::First { limit: 1, .. } => true,
            _ => identifies(leaf, &[], catalog),
        },
        Operator::Map { input, .. } => is_single(input, catalog),
        Operator::Join(Join { kind, left, right, .. }) => {
            is_single(left, catalog) && (!kind.keeps_right() || is_single(right, catalog))
        }
        _ => false,
    }
}

/// Whether some key of an operator might have a failure. A "yes" may be too cautious.
fn can_fail(operator: &Operator, catalog: &Catalog) -> bool {
    operator.operators().any(|operator| match operator {
        Operator::Leaf(leaf) => {
            let is_summed = matches!(leaf.selection.reduce, Reduce::Aggregate { .. });
            leaf.selection.filter.iter().chain(projection(leaf)).any(Expr::can_fail)
                || is_summed && widen::class(leaf, catalog).is_none()
        }
        Operator::Map { filter, project, .. } => filter.iter().chain(project).any(Expr::can_fail),
        Operator::Join(join) => join.residual.iter().any(Expr::can_fail),
        Operator::Aggregate { .. } | Operator::FlatMap { .. } | Operator::Window(_) => true,
        _ => false,
    })
}
