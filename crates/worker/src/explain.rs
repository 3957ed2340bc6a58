//! `EXPLAIN`: how a statement would be run, and how each view that it reads is kept.

use std::fmt::Write;
use std::sync::Arc;

use weir_log::Step;
use weir_plan::{Catalog, OutputColumn, Plan, Reader, View};
use weir_sql::Statement;
use weir_sql::ddl::Ddl;
use weir_types::{Error, Result, Row, Type, Value};

use crate::access::ViewRead;
use crate::migration::Draft;
use crate::outcome::{Rows, Tag};
use crate::statement::plan_of;

pub(crate) fn columns() -> Vec<OutputColumn> {
    vec![OutputColumn { name: "QUERY PLAN".to_owned(), ty: Type::Text }]
}

/// A statement is explained on the `catalog` that it was bound to, and DDL on the one at `head`.
pub(crate) fn explain(statement: &Statement, catalog: &Catalog, head: &Arc<Step>) -> Result<Rows> {
    let text = match statement {
        Statement::Ddl(ddl) => rehearse(ddl, head)?,
        _ => describe(statement, catalog)?,
    };
    let lines: Vec<Row> = text.lines().map(|line| [Value::text(line)].into()).collect();
    Ok(Rows::selected(lines).tagged(Tag { verb: "EXPLAIN", count: None }))
}

/// What a schema change would scan and build. Nothing is changed.
fn rehearse(ddl: &Ddl, head: &Arc<Step>) -> Result<String> {
    let mut draft = Draft::new(head);
    let mut text = String::new();
    for notice in draft.stage(ddl, head.entry.time)? {
        section(&mut text, "Note", notice.message);
    }
    let (catalog, (indexes, readers)) = (draft.catalog(), draft.work());
    for index in indexes {
        let table = catalog.table(index.table).expect("an index has a table");
        let columns: Vec<&str> = index.columns.iter().map(|&c| &*table.columns[c].name).collect();
        let heading = format!("Scan table {} to index it by ({})", table.name, columns.join(", "));
        section(&mut text, &heading, "");
    }
    for reader in readers {
        let (view, _) = catalog.reader(reader.id).expect("the reader is the draft's");
        let heading = format!("Keep {}", title(view, reader));
        section(&mut text, &heading, weir_dataflow::explain(&reader.flow, catalog));
    }
    Ok(text)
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
    let zone = view.fixed_zone().map(|zone| format!(" in time zone {}", zone.name()));
    let (name, zone) = (&view.name, zone.unwrap_or_default());
    match key.as_slice() {
        [] => format!("the whole of view {name}{zone}"),
        key => format!("view {name} by key ({}){zone}", key.join(", ")),
    }
}

fn section(text: &mut String, heading: &str, body: impl ToString) {
    text.push_str(heading);
    for line in body.to_string().lines() {
        write!(text, "\n  {line}").expect("writing to a string cannot fail");
    }
    text.push('\n');
}
