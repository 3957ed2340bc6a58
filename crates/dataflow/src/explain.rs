//! Flows as text: one operator to a line, its inputs indented below it.
//!
//! `#n` is column `n` of an operator's input, except in a leaf's `where` and `select`, where it is a
//! column of the table. `$n` is column `n` of the operator's key. An operator whose state other views
//! use too is marked as shared.

use std::fmt::Display;
use std::sync::Arc;

use weir_plan::{
    Catalog, Cut, Flow, Join, KeyPart, Leaf, LeafKey, Narrow, Operator, Reduce, Window,
};

use crate::compile::gathered_tables;
use crate::share::{Sharers, Users};

/// What a flow holds, what it computes, and which index each of its upqueries reads.
pub fn explain(flow: &Flow, catalog: &Catalog) -> String {
    let mut text = String::new();
    let users = Users::of(catalog);
    let (reader, flow) = users.as_run(flow);
    let mut section = |heading: &str, root: &Operator, sharers: &dyn Fn(&Operator) -> Sharers| {
        text.push_str(heading);
        write_tree(&mut text, root, catalog, sharers, 1);
    };
    match &flow {
        Flow::Keyed(root) => {
            let heading = match gathered_tables(root, catalog) {
                None => "Partial: a key is filled when it is read\n".to_owned(),
                Some(tables) => {
                    format!("Partial, with a part kept whole: what it reads of {tables}\n")
                }
            };
            section(&heading, root, &|operator| users.of_operator(operator, reader));
        }
        Flow::Whole { partitions, merge } => {
            section("Whole: merged from the partitions\n", merge, &|_| Sharers::new());
            let sharers = users.of_partitions(partitions, reader);
            for (index, partition) in partitions.iter().enumerate() {
                let heading = format!("Partition {index}: whole for each shard\n");
                section(&heading, partition, &|_| sharers.clone());
            }
        }
    }
    text
}

fn write_tree(
    text: &mut String,
    operator: &Operator,
    catalog: &Catalog,
    sharers: &dyn Fn(&Operator) -> Sharers,
    depth: usize,
) {
    const NAMES_SHOWN: usize = 3;
    let sharing = Some(sharers(operator)).filter(|views| !views.is_empty());
    let sharing = sharing.map_or_else(String::new, |views| {
        let more = if views.len() > NAMES_SHOWN { " and others" } else { "" };
        format!(" [shared with {}{more}]", list(views.iter().take(NAMES_SHOWN)))
    });
    text.push_str(&format!("{}{}{sharing}\n", "  ".repeat(depth), describe(operator, catalog)));
    for input in shown_inputs(operator) {
        write_tree(text, input, catalog, sharers, depth + 1);
    }
}

pub(crate) fn shown_inputs(operator: &Operator) -> Vec<&Arc<Operator>> {
    match operator {
        Operator::Shortcut(pooled) if pooled.order.is_empty() => vec![&pooled.short, &pooled.full],
        // Its other inputs are this one again, or a part of it.
        Operator::Shortcut(shortcut) => vec![&shortcut.short],
        _ => operator.inputs(),
    }
}

pub(crate) fn describe(operator: &Operator, catalog: &Catalog) -> String {
    match operator {
        Operator::Leaf(leaf) => describe_leaf(leaf, catalog),
        Operator::Exchange(index) => format!("Exchange from partition {index}"),
        Operator::Gather(_) => "Gather from every shard [whole]".to_owned(),
        Operator::Constant(rows) => format!("Constant of {} rows", rows.len()),
        Operator::Map { filter, project, .. } => {
            format!("Map{}{}", clause("where", filter), clause("select", project))
        }
        Operator::FlatMap { function, .. } => {
            format!("FlatMap {}({})", function.kind.name(), list(&function.args))
        }
        Operator::Union(_) => "Union".to_owned(),
        Operator::Join(Join { kind, partner, residual, .. }) => {
            let parts = partner.iter().map(|part| match part {
                KeyPart::Key(column) => format!("${column}"),
                KeyPart::Column(column) => format!("#{column}"),
            });
            format!("{kind:?} Join looking up ({}){}", list(parts), clause("where", residual))
        }
        Operator::Aggregate { group, aggregates, .. } => {
            format!("Aggregate ({}){}", list(aggregates), clause("by", columns(group)))
        }
        Operator::TopK { partition, cut, .. } => {
            format!("TopK{}{}", clause("per", columns(partition)), describe_cut(cut))
        }
        Operator::Narrow(Narrow { coarse, matches, .. }) => {
            let coarse = list(coarse.iter().map(|column| format!("${column}")));
            let matches = matches.iter().map(|(key, column)| format!("#{column} = ${key}"));
            format!("Narrow from ({coarse}){}", clause("where", matches))
        }
        Operator::Shortcut(pooled) if pooled.order.is_empty() => {
            format!("Pooled for a key of under {} rows, else alone", pooled.length)
        }
        Operator::Shortcut(shortcut) => {
            format!("Shortcut unless too few come of the first {} rows", shortcut.length)
        }
        Operator::Window(Window { value, comparison, bound, .. }) => {
            format!("Window {value} {} {bound}", comparison.symbol())
        }
    }
}

fn describe_leaf(leaf: &Leaf, catalog: &Catalog) -> String {
    let table = catalog.table(leaf.table);
    let name = table.map_or_else(|| leaf.table.to_string(), |table| table.name.clone());
    let column = |&c: &usize| table.map_or_else(|| format!("#{c}"), |t| t.columns[c].name.clone());
    let index = catalog.index(leaf.index).map_or("a new index", |index| &index.name);
    let source = match &leaf.by {
        LeafKey::Columns(key) => format!("Upquery {name} by ({})", list(key.iter().map(column))),
        LeafKey::Shard(first) => format!("Scan {name} by shard of {}", column(first)),
    };
    let reduce = match &leaf.selection.reduce {
        Reduce::Rows => String::new(),
        Reduce::Aggregate { group, aggregates } => {
            format!(" then aggregate ({}){}", list(aggregates), clause("by", columns(group)))
        }
        Reduce::First { order, limit } => format!(" then first {limit}{}", clause("order", order)),
    };
    let filter = clause("where", &leaf.selection.filter);
    let select = clause("select", leaf.selection.project.iter().flatten());
    format!("{source} using {index}{filter}{select}{reduce}")
}

fn describe_cut(cut: &Cut) -> String {
    [
        clause("order", &cut.order),
        clause("offset", (cut.offset > 0).then_some(cut.offset)),
        clause("limit", cut.limit),
        clause("with", cut.with_ties.then_some("ties")),
        clause("adding", cut.numbering.map(|numbering| format!("{numbering:?}"))),
    ]
    .concat()
}

fn columns(columns: &[usize]) -> impl Iterator<Item = String> {
    columns.iter().map(|column| format!("#{column}"))
}

fn list(items: impl IntoIterator<Item: Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

/// A keyword and its items, or nothing if there are none.
fn clause(keyword: &str, items: impl IntoIterator<Item: Display>) -> String {
    let items = list(items);
    if items.is_empty() { items } else { format!(" {keyword} {items}") }
}
