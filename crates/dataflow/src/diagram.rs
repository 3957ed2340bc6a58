//! Flows as graphs to be drawn: each operator once, after its inputs, with how it is kept and who shares it.

use serde::{Deserialize, Serialize};
use weir_plan::{Catalog, Flow, LeafKey, Operator};
use weir_types::{HashMap, ReaderId};

use crate::explain::{describe, shown_inputs};
use crate::share::{Sharers, Users};

/// One operator of a diagram.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vertex {
    /// What it is, in a word or two.
    pub title: String,
    /// The rest of its line in `EXPLAIN`.
    pub detail: String,
    /// Whether it covers all rows, rather than only the keys that are read.
    pub whole: bool,
    /// The other views that use its state.
    pub shared_with: Vec<String>,
    /// The places of its inputs in the diagram.
    pub inputs: Vec<usize>,
}

/// Draws the flows of one catalog.
pub struct Diagrams<'a>(Users<'a>);

impl<'a> Diagrams<'a> {
    /// Works out what the views of `catalog` share.
    pub fn of(catalog: &'a Catalog) -> Self {
        Diagrams(Users::of(catalog))
    }

    /// The operators of `flow`. The last is the one that is read.
    pub fn draw(&self, flow: &Flow) -> Vec<Vertex> {
        let (users, (reader, flow)) = (&self.0, self.0.as_run(flow));
        let (places, all) = Default::default();
        let mut drawing = Drawing { flow: &flow, reader, users, places, all };
        match &flow {
            Flow::Keyed(root) => drawing.add(root, Part::Keyed),
            Flow::Whole { merge, .. } => drawing.add(merge, Part::Merge),
        };
        drawing.all
    }
}

/// Which part of a flow an operator is in.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Keyed,
    Gathered,
    Merge,
    Partition,
}

struct Drawing<'a> {
    flow: &'a Flow,
    reader: Option<ReaderId>,
    users: &'a Users<'a>,
    places: HashMap<(&'a Operator, Part), usize>,
    all: Vec<Vertex>,
}

impl<'a> Drawing<'a> {
    fn add(&mut self, operator: &'a Operator, mut part: Part) -> usize {
        if part == Part::Keyed && matches!(operator, Operator::Gather(_)) {
            part = Part::Gathered;
        }
        if let Some(&place) = self.places.get(&(operator, part)) {
            return place;
        }
        let inputs = match (operator, self.flow) {
            (Operator::Exchange(n), Flow::Whole { partitions, .. }) => {
                vec![self.add(&partitions[*n], Part::Partition)]
            }
            _ => shown_inputs(operator).into_iter().map(|input| self.add(input, part)).collect(),
        };
        let line = describe(operator, self.users.catalog);
        let (title, detail) = line.split_at(title_length(operator, &line));
        let sharers = match (self.flow, part) {
            (Flow::Keyed(_), _) => self.users.of_operator(operator, self.reader),
            (Flow::Whole { partitions, .. }, Part::Partition) => {
                self.users.of_partitions(partitions, self.reader)
            }
            _ => Sharers::new(),
        };
        self.all.push(Vertex {
            title: title.to_owned(),
            detail: detail.trim_start().to_owned(),
            whole: part != Part::Keyed,
            shared_with: sharers.into_iter().collect(),
            inputs,
        });
        self.places.insert((operator, part), self.all.len() - 1);
        self.all.len() - 1
    }
}

fn title_length(operator: &Operator, line: &str) -> usize {
    let end = match operator {
        Operator::Leaf(leaf) if matches!(leaf.by, LeafKey::Shard(_)) => " by shard",
        Operator::Leaf(_) => " by (",
        Operator::Join(_) => " looking up",
        _ => " ",
    };
    line.find(end).unwrap_or(line.len())
}
