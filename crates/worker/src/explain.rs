//! `EXPLAIN`: how a statement would be run, and how each view that it reads is kept.

use std::fmt::Write;

use weir_plan::{Catalog, OutputColumn, Plan, Reader, View};
use weir_sql::Statement;
use weir_types::{Error, Result, Row, Type, Value};

use crate::access::ViewRead;
use crate::outcome::{Rows, Tag};
use crate::statement::plan_of;

pub(crate) fn columns() -> Vec<OutputColumn> {
    vec![OutputColumn { name: "QUERY PLAN".to_owned(), ty: Type::Text }]
}

pub(crate) fn explain(statement: &Statement, catalog: &Catalog) -> Result<Rows> {
    let text = describe(statement, catalog)?;
    let lines: Vec<Row> = text.lines().map(|line| [Value::text(line)].into()).collect();
    Ok(Rows::selected(lines).tagged(Tag { verb: "EXPLAIN", count: None }))
}

fn describe(statement: &Statement, catalog: &Catalog) -> Result<String> {
    let plan = plan_of(statement).ok_or_else(|| Error::unsupported("EXPLAIN of this statement"))?;
    let mut text = String::new();
    if let Statement::Query { query, .. } = statement
        && let Some(read) = ViewRead::plan(query, catalog)
    {
        let (view, reader) = catalog.reader(read.reader).expect("it was found in this catalog");
        section(
            &mut text,
            &format!("Read {}", title(view, reader)),
            read.rest.plan.display(catalog),
        );
        section(&mut text, "Kept by", weir_dataflow::explain(&reader.flow, catalog));
        return Ok(text);
    }
    let heading = match statement {
        Statement::Insert(_) => "Insert the rows of",
        Statement::Update(_) => "Update the rows of",
        Statement::Delete(_) => "Delete the rows of",
        _ => "Compute once, from a snapshot",
    };
    section(&mut text, heading, weir_sql::inline_views(plan, catalog)?.display(catalog));
    for operator in plan.operators() {
        let Plan::View { id, .. } = operator else { continue };
        let view = catalog.view(*id).expect("the plan was bound to this catalog");
        for reader in &view.readers {
            let heading = format!("Not used here: {}, kept by", title(view, reader));
            section(&mut text, &heading, weir_dataflow::explain(&reader.flow, catalog));
        }
    }
    Ok(text)
}

fn title(view: &View, reader: &Reader) -> String {
    let key: Vec<&str> =
        reader.key.iter().map(|&column| &*view.query.columns[column].name).collect();
    match key.as_slice() {
        [] => format!("the whole of view {}", view.name),
        key => format!("view {} by key ({})", view.name, key.join(", ")),
    }
}

fn section(text: &mut String, heading: &str, body: impl ToString) {
    text.push_str(heading);
    for line in body.to_string().lines() {
        write!(text, "\n  {line}").expect("writing to a string cannot fail");
    }
    text.push('\n');
}
