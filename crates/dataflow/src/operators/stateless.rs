//! Map, flat map and union: operators that treat each row by itself.
//!
//! They keep no cells. Holding one holds its inputs, its contents are computed from theirs, and a
//! hole passes straight through. The network sends them only the keys that their readers hold.

use weir_expr::{Context, Expr};
use weir_plan::{TableFunction, filter_project};
use weir_types::{Error, Key, Result, Row, SqlState};

use crate::delta::Update;
use crate::fuse::Fuse;
use crate::map::Weigh;
use crate::network::{Inbox, Network, Node, NodeId, Port};

/// One written row must not be able to fill a worker's memory, or stall its stream.
const MAX_ROWS_FROM_A_FUNCTION: usize = 100_000;

pub(super) enum Step {
    Pass,
    Map { filter: Option<Expr>, project: Vec<Expr> },
    FlatMap(TableFunction),
}

impl Step {
    pub fn apply(&self, mut update: Update, fuse: &Fuse) -> Update {
        match self {
            Step::Pass => {}
            Step::Map { filter, project } => {
                for (row, diff) in update.take_rows() {
                    if fuse.is_blown() {
                        break;
                    }
                    let outcome = filter_project(filter.as_ref(), Some(project), &row).transpose();
                    let Some(outcome) = outcome else { continue };
                    if !fuse.allows_growth(&row, &outcome) {
                        break;
                    }
                    update.delta.push(outcome, diff);
                }
            }
            Step::FlatMap(function) => {
                for (row, diff) in update.take_rows() {
                    let expanded = expand(function, &row);
                    let count = expanded.as_ref().map_or(0, Vec::len) as u64;
                    if !fuse.allows_rows(diff.unsigned_abs().saturating_mul(count), row.len() + 1) {
                        break;
                    }
                    match expanded {
                        Ok(rows) => update.delta.rows.extend(rows.into_iter().map(|r| (r, diff))),
                        Err(error) => update.delta.errors.push((error, diff)),
                    }
                }
            }
        }
        update
    }
}

fn expand(function: &TableFunction, row: &Row) -> Result<Vec<Row>> {
    let yielded = function.rows(row, &Context::default())?.take(MAX_ROWS_FROM_A_FUNCTION + 1);
    let rows: Vec<Row> = yielded.map(|more| row.iter().cloned().chain(more).collect()).collect();
    if rows.len() > MAX_ROWS_FROM_A_FUNCTION {
        let name = function.kind.name();
        let message = format!("{name} yields more than {MAX_ROWS_FROM_A_FUNCTION} rows in a view");
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(rows)
}

pub(super) struct Stateless {
    inputs: Vec<NodeId>,
    step: Step,
}

impl Stateless {
    pub fn new(inputs: Vec<NodeId>, step: Step) -> Stateless {
        Stateless { inputs, step }
    }

    fn sum(&self, mut contents: impl FnMut(NodeId) -> Update) -> Update {
        let mut sum = Update::default();
        self.inputs.iter().for_each(|&input| sum.add(contents(input)));
        sum
    }
}

impl Node for Stateless {
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update {
        self.step.apply(self.sum(|input| network.hold(input, key)), &network.fuse)
    }

    fn release(&mut self, key: &Key, network: &mut Network) {
        self.inputs.iter().for_each(|&input| network.release(input, key));
    }

    fn contents(&self, key: &Key, network: &Network) -> Update {
        self.step.apply(self.sum(|input| network.contents(input, key)), &network.fuse)
    }

    fn consulted(&self, key: &Key, found: &mut Vec<(NodeId, Key)>) {
        found.extend(self.inputs.iter().map(|&input| (input, key.clone())));
    }

    fn wants(&self, _: Port, _: &Key) -> Option<bool> {
        None
    }

    fn apply(&mut self, [input, ..]: Inbox, network: &mut Network) -> Vec<(Key, Update)> {
        input
            .into_iter()
            .map(|(key, update)| (key, self.step.apply(update, &network.fuse)))
            .collect()
    }
}

impl Weigh for Stateless {}
