//! Recipes: what each operator makes of all the rows of its inputs, when nothing is to be kept.
//!
//! They use the operators' own rules, so a computed key equals a filled one. An input that is waiting
//! for the store does not stop its siblings, so that all that can be asked is asked in one round.

use std::sync::Arc;

use weir_plan::{Found, Lookup, Operator, Reduce, Target};
use weir_types::{Key, Row};

use super::aggregate::Grouping;
use super::join::Rule;
use super::shortcut::sure_rows;
use super::stateless::Step;
use super::top_k::TopK;
use super::unary::{Fold, split_by};
use crate::cell::pick;
use crate::computation::{Attempt, Halt, Yield};
use crate::delta::{Delta, Update};
use crate::network::NodeId;

/// An operator without its state.
pub(crate) struct Recipe {
    kind: Kind,
    inputs: Vec<Arc<Recipe>>,
}

enum Kind {
    Leaf(Arc<LeafRecipe>),
    Constant(Vec<Row>),
    Stateless(Step),
    Join(Rule),
    Aggregate(Grouping),
    TopK(TopK),
    Narrow(weir_plan::Narrow),
    Shortcut(weir_plan::Shortcut),
}

pub(crate) struct LeafRecipe {
    pub id: NodeId,
    pub spec: weir_plan::Leaf,
    grouping: Option<Grouping>,
}

impl LeafRecipe {
    pub fn lookup(&self, key: &Key) -> Lookup {
        let target = Target::Key(pick(key, self.spec.index_order.iter().copied()));
        Lookup { index: self.spec.index, target, selection: self.spec.selection.clone() }
    }

    pub fn load(&self, found: Found) -> Yield {
        let rows = found.rows.into_iter().map(|row| (row, 1)).collect();
        let mut out = Delta { rows, errors: found.errors };
        match &self.grouping {
            Some(grouping) if found.groups.is_empty() => grouping.emit(None, 1, &mut out),
            Some(grouping) => found.groups.iter().for_each(|g| grouping.emit(Some(g), 1, &mut out)),
            None => {}
        }
        sound(out)
    }
}

impl Recipe {
    /// That of node `id`, given those of its inputs, unless its rows depend on more than some keys of
    /// tables. A gather stays live for the sake of the next miss, which would otherwise scan a table.
    pub fn of(id: NodeId, operator: &Operator, inputs: Vec<Arc<Recipe>>) -> Option<Recipe> {
        let kind = match operator.clone() {
            Operator::Exchange(_) | Operator::Window(_) | Operator::Gather(_) => return None,
            Operator::Leaf(spec) => {
                let grouping = match spec.selection.reduce.clone() {
                    Reduce::Aggregate { group, aggregates } => Some(Grouping { group, aggregates }),
                    Reduce::Rows | Reduce::First { .. } => None,
                };
                Kind::Leaf(Arc::new(LeafRecipe { id, spec, grouping }))
            }
            Operator::Constant(rows) => Kind::Constant(rows),
            Operator::Map { filter, project, .. } => Kind::Stateless(Step::Map { filter, project }),
            Operator::FlatMap { function, .. } => Kind::Stateless(Step::FlatMap(function)),
            Operator::Union(_) => Kind::Stateless(Step::Pass),
            Operator::Join(join) => Kind::Join(Rule(join)),
            Operator::Aggregate { group, aggregates, .. } => {
                Kind::Aggregate(Grouping { group, aggregates })
            }
            Operator::TopK { partition, cut, .. } => {
                Kind::TopK(TopK { partition, cut: cut.into() })
            }
            Operator::Narrow(narrow) => Kind::Narrow(narrow),
            Operator::Shortcut(shortcut) => Kind::Shortcut(shortcut),
        };
        Some(Recipe { kind, inputs })
    }

    pub fn rows(&self, key: &Key, attempt: &mut Attempt) -> Yield {
        attempt.step()?;
        match &self.kind {
            Kind::Leaf(leaf) => attempt.look_up(leaf, key),
            Kind::Constant(rows) => Ok(rows.iter().map(|row| (row.clone(), 1)).collect()),
            Kind::Stateless(step) => {
                let rows = sum(self.inputs.iter().map(|input| input.rows(key, attempt)))?;
                let input = Update::from(Delta { rows, errors: Vec::new() });
                sound(step.apply(input, &attempt.fuse).delta)
            }
            Kind::Join(rule) => self.join(rule, key, attempt),
            Kind::Aggregate(grouping) => fold(grouping, self.inputs[0].rows(key, attempt)?),
            Kind::TopK(top_k) => fold(top_k, self.inputs[0].rows(key, attempt)?),
            Kind::Narrow(narrow) => {
                let coarse = pick(key, narrow.coarse.iter().copied());
                let (of_key, of_row): (Vec<_>, Vec<_>) = narrow.matches.iter().copied().unzip();
                let (mut rows, bucket) =
                    (self.inputs[0].rows(&coarse, attempt)?, pick(key, of_key));
                rows.retain(|(row, _)| row.key(&of_row) == bucket);
                Ok(rows)
            }
            Kind::Shortcut(shortcut) => {
                let short = self.inputs[1].rows(key, attempt)?;
                match sure_rows(shortcut, &self.inputs[0].rows(key, attempt)?, &short) {
                    Some(sure) if sure < shortcut.needed => self.inputs[2].rows(key, attempt),
                    _ => Ok(short),
                }
            }
        }
    }

    fn join(&self, rule: &Rule, key: &Key, attempt: &mut Attempt) -> Yield {
        let (left, right) = (self.inputs[0].rows(key, attempt), &self.inputs[1]);
        if let Err(Halt::Waiting) = left
            && let Some(partner) = rule.foreseen_partner(key)
        {
            right.rows(&partner, attempt)?;
        }
        sum(split_by(left?, |row| rule.partner(key, row)).map(|(partner, rows)| {
            let partners = partner.map_or(Ok(Vec::new()), |key| right.rows(&key, attempt))?;
            let mut out = Delta::default();
            for (row, copies) in rows {
                let matches = rule.pair(&row, copies, &partners, &attempt.fuse, &mut out);
                rule.judge(&row, copies, matches, &mut out);
            }
            sound(out)
        }))
    }
}

fn sound(delta: Delta) -> Yield {
    if delta.errors.is_empty() { Ok(delta.rows) } else { Err(Halt::GivenUp) }
}

fn sum(parts: impl Iterator<Item = Yield>) -> Yield {
    let (mut sum, mut is_waiting) = (Vec::new(), false);
    for part in parts {
        match part {
            Ok(rows) if sum.is_empty() => sum = rows,
            Ok(rows) => sum.extend(rows),
            Err(Halt::Waiting) => is_waiting = true,
            Err(Halt::GivenUp) => return Err(Halt::GivenUp),
        }
    }
    if is_waiting { Err(Halt::Waiting) } else { Ok(sum) }
}

fn fold<F: Fold>(fold: &F, rows: Vec<(Row, i64)>) -> Yield {
    let mut state = F::State::default();
    let mut out = fold.result(&state);
    fold.update(&mut state, rows, &mut out);
    if out.rows.iter().any(|(_, count)| *count < 0) {
        out.consolidate();
    }
    sound(out)
}
