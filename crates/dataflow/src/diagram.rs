//! Flows as graphs to be drawn: each operator once, after its inputs, with how it is kept and who shares it.

use serde::{Deserialize, Serialize};
use weir_plan::{Catalog, Flow, LeafKey, Operator};
use weir_types::HashMap;

use crate::explain::{Users, describe, shown_inputs, users};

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

/// The operators of `flow`. The last is the one that is read.
pub fn diagram(flow: &Flow, catalog: &Catalog) -> Vec<Vertex> {
    let users = users(flow, catalog);
    let mut drawing = Drawing { flow, catalog, users, places: HashMap::default(), all: Vec::new() };
    match flow {
        Flow::Keyed(root) => drawing.add(root, false),
        Flow::Whole { merge, .. } => drawing.add(merge, true),
    };
    drawing.all
}

struct Drawing<'a> {
    flow: &'a Flow,
    catalog: &'a Catalog,
    users: Users<'a>,
    places: HashMap<(&'a Operator, bool), usize>,
    all: Vec<Vertex>,
}

impl<'a> Drawing<'a> {
    fn add(&mut self, operator: &'a Operator, feeds_whole: bool) -> usize {
        let whole = feeds_whole || matches!(operator, Operator::Gather(_));
        if let Some(&place) = self.places.get(&(operator, whole)) {
            return place;
        }
        let inputs = match (operator, self.flow) {
            (Operator::Exchange(n), Flow::Whole { partitions, .. }) => vec![&partitions[*n]],
            _ => shown_inputs(operator),
        };
        let inputs = inputs.into_iter().map(|input| self.add(input, whole)).collect();
        let line = describe(operator, self.catalog);
        let (title, detail) = line.split_at(title_length(operator, &line));
        let sharers = self.users.get(operator).into_iter().flatten();
        self.all.push(Vertex {
            title: title.to_owned(),
            detail: detail.trim_start().to_owned(),
            whole,
            shared_with: sharers.map(|&name| name.to_owned()).collect(),
            inputs,
        });
        self.places.insert((operator, whole), self.all.len() - 1);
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
