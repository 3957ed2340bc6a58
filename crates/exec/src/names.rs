//! What `EXPLAIN` calls the columns of a step, which are only numbers to the executor.

use weir_expr::{Expr, with_names};
use weir_plan::Catalog;

use crate::step::Step;

/// A computed column is called by its expression, cut short after so many characters.
const MAX_NAME_CHARS: usize = 40;

/// A column's name, and its table's if it has one.
#[derive(Clone, PartialEq)]
pub(crate) struct Name(Option<String>, String);

fn computed(text: impl ToString, read: &[String]) -> Name {
    let mut text = with_names(&text.to_string(), read);
    if let Some((at, _)) = text.char_indices().nth(MAX_NAME_CHARS) {
        text.replace_range(at.., "...");
    }
    Name(None, text)
}

/// Each of `names`, with its table if another has a column of that name.
pub(crate) fn shown(names: &[Name]) -> Vec<String> {
    let show = |Name(table, column): &Name| match table {
        Some(own) if names.iter().any(|it| it.1 == *column && it.0 != *table) => {
            format!("{own}.{column}")
        }
        _ => column.clone(),
    };
    names.iter().map(show).collect()
}

/// The columns that the expressions of `step` see, if its inputs have these.
pub(crate) fn columns_read(step: &Step, inputs: &[Vec<Name>], catalog: &Catalog) -> Vec<Name> {
    match (step, step.access().and_then(|access| catalog.table(access.table))) {
        (_, Some(table)) => {
            let columns = table.columns.iter();
            columns.map(|it| Name(Some(table.name.clone()), it.label().to_owned())).collect()
        }
        (Step::Join(join), _) => {
            let unnamed = std::iter::repeat(Name(None, "?".to_owned()));
            let right = inputs[1].iter().cloned().chain(unnamed).take(join.right_width);
            inputs[0].iter().cloned().chain(right).collect()
        }
        _ => inputs.iter().max_by_key(|names| names.len()).cloned().unwrap_or_default(),
    }
}

/// The columns that `step` gives, if it has `read` these.
pub(crate) fn columns_given(step: &Step, mut read: Vec<Name>) -> Vec<Name> {
    let shown = shown(&read);
    let of = |expr: &Expr| match expr.as_column().and_then(|column| read.get(column)) {
        Some(name) => name.clone(),
        None => computed(expr, &shown),
    };
    let column = |&number: &usize| of(&Expr::Column(number));
    let numbered = |what: &'static str, count: usize| {
        (1..=count).map(move |nth| {
            Name(None, if count == 1 { what.to_owned() } else { format!("{what}{nth}") })
        })
    };
    match step {
        Step::Scan(scan) => return scan.columns.iter().map(column).collect(),
        Step::Pushdown(pushdown) => return pushdown.project.iter().map(of).collect(),
        Step::Project { exprs, .. } => return exprs.iter().map(of).collect(),
        Step::Aggregate(grouping) => {
            let values = grouping.aggregates.iter().map(|it| computed(it, &shown));
            return grouping.group.iter().map(column).chain(values).collect();
        }
        Step::Values(rows) => read.extend(numbered("column", rows.first().map_or(0, Vec::len))),
        Step::WorkingTable { width, .. } => read.extend(numbered("working", *width)),
        Step::Join(join) if !join.kind.keeps_right() => {
            read.truncate(read.len() - join.right_width)
        }
        Step::Limit { limit, .. } => read.extend(numbered("number", limit.numbering.iter().len())),
        Step::FlatMap { function, .. } => read.extend(numbered("item", function.width())),
        Step::Window { over, .. } => read.extend(numbered("window", over.calls.len())),
        Step::Recursive(_) => read.extend(numbered("depth", 1)),
        _ => {}
    }
    read
}
