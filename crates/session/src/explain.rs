//! `EXPLAIN`: how a statement would be run, and what is stored for the views that it reads.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::Arc;

use weir_exec::{Explanation, Program, QueryPlan, describe_index, describe_stored};
use weir_log::Step;
use weir_plan::{Catalog, Lookup, OutputColumn, Reader, Table, Target, View};
use weir_sql::Statement;
use weir_sql::ddl::Ddl;
use weir_store::Priority;
use weir_txn::interrupt::Guard;
use weir_txn::outcome::{Rows, Tag};
use weir_txn::schema::draft::Draft;
use weir_txn::statement::{plan_of, query_of};
use weir_types::{Error, PackedRow, Result, Row, ShardId, TableId, Type, Value, aside};
use weir_views::ViewQuery;

use crate::Worker;

/// The size of a stored table is estimated from the first pages of shards, once those have had so many rows.
const SAMPLED_ROWS: usize = 4096;

pub(crate) fn columns() -> Vec<OutputColumn> {
    vec![OutputColumn::new("QUERY PLAN", Type::Text)]
}

/// A statement is explained on the `catalog` that it was bound to, and DDL on the latest. Sizes are
/// shown only of what is derived from tables that the client `may_read`.
pub(crate) async fn explain(
    (statement, params): (&Statement, &[Value]),
    catalog: &Arc<Catalog>,
    worker: &Worker,
    guard: &Guard,
    may_read: impl Fn(TableId) -> bool,
) -> Result<String> {
    let head = worker.stream().head();
    Ok(match statement {
        Statement::Ddl(ddl) => guard.run_aside(|| dry_run(ddl, &head)).await?,
        Statement::Chain { steps, .. } => {
            let mut text = String::new();
            for step in steps {
                text += &describe((step, None), catalog, (worker, &head), &may_read).await?;
            }
            text
        }
        _ => describe((statement, Some(params)), catalog, (worker, &head), may_read).await?,
    })
}

/// The result of an `EXPLAIN` that says `text`.
pub(crate) fn rows(text: &str) -> Rows {
    let lines: Vec<Row> = text.lines().map(|line| [Value::text(line)].into()).collect();
    Rows::selected(lines).tagged(Tag { verb: "EXPLAIN", count: None })
}

/// What a schema change would scan and build. Nothing is changed.
fn dry_run(ddl: &Ddl, head: &Arc<Step>) -> Result<String> {
    let mut draft = Draft::new(head);
    let mut text = String::new();
    for notice in draft.stage(ddl, head.entry.time)? {
        section(&mut text, "Note", notice.message);
    }
    let (catalog, (indexes, readers)) = (draft.catalog(), draft.work());
    if let Some(table) = draft.fill().and_then(|fill| catalog.table(fill.table)) {
        section(&mut text, &format!("Write every row of {}", table.name), "");
    }
    for table in draft.unbuilt().into_iter().filter_map(|id| catalog.table(id)) {
        section(&mut text, &format!("Build {}", describe_stored(table, catalog)), "");
    }
    for index in indexes
        .into_iter()
        .filter(|index| catalog.table(index.table).is_some_and(|t| t.primary != index.id))
    {
        section(&mut text, &format!("Index {}", describe_index(index, catalog)), "");
    }
    let mut built = Catalog::clone(catalog);
    built.assume_built();
    for reader in readers {
        let (view, _) = catalog.reader(reader.id).expect("the reader is the draft's");
        let steps = Explanation::of_reader(view, reader, &built)?.named_steps;
        section(&mut text, &format!("Read {}", title(view, reader)), steps);
    }
    Ok(text)
}

async fn describe(
    (statement, params): (&Statement, Option<&[Value]>),
    catalog: &Arc<Catalog>,
    (worker, head): (&Worker, &Step),
    may_read: impl Fn(TableId) -> bool,
) -> Result<String> {
    let plan = plan_of(statement).ok_or_else(|| Error::unsupported("EXPLAIN of this statement"))?;
    let read = aside::if_long(|| ViewQuery::of(query_of(statement)?, catalog)).await;
    let (mut text, mut stored) = (String::new(), Vec::new());
    let of_tables = read.as_ref().map(|read| &read.program).filter(|it| it.is_of_tables());
    let mut is_complete = false;
    for QueryPlan { condition, served_by, explanation } in
        of_tables.iter().flat_map(|program| program.keyed_plans(params))
    {
        is_complete = condition.is_none() || params.is_some();
        let kept = match of_tables.is_some_and(|program| program.calls_now()) {
            true => "computed each time",
            false => "cached until its rows change",
        };
        let condition = condition.map(|it| format!(" if {it}")).unwrap_or_default();
        section(&mut text, &format!("Read tables{condition}, {kept}"), explanation.named_steps);
        let source = match served_by {
            Some((view, reader)) => format!("Served by what is kept for {}", title(view, reader)),
            None => "No view serves it: it looks up keys in the tables' own indexes".to_owned(),
        };
        section(&mut text, &source, "");
        stored.extend(explanation.stored);
    }
    let (heading, order) = match statement {
        Statement::Query { query, .. } | Statement::CopyOut { query, .. } => {
            let cached = read.as_ref().and_then(|read| {
                    if read.program.is_of_tables() {
                        let scan = "Scan tables, from a snapshot at first, and cached once its answer has proved small";
                        return (!read.program.calls_now()).then(|| scan.to_owned());
                    }
                    let (view, reader) = catalog.reader(read.reader)?;
                    let kept = match &read.program {
                        program if program.calls_now() => "computed each time",
                        program if program.reads_clock() => "cached until the time moves",
                        _ => "cached until its rows change",
                    };
                    Some(format!("Read {}, {kept}", title(view, reader)))
                });
            (cached.unwrap_or_else(|| "Compute once, from a snapshot".to_owned()), &query.order[..])
        }
        Statement::LockRows(locking) => ("Lock the rows of".to_owned(), &locking.query.order[..]),
        Statement::Insert(_) => ("Insert the rows of".to_owned(), &[][..]),
        Statement::Update(_) => ("Update the rows of".to_owned(), &[][..]),
        _ => ("Delete the rows of".to_owned(), &[][..]),
    };
    let mut caveats = Vec::new();
    if !is_complete {
        let explanation = aside::if_long(|| Explanation::of(plan, order, catalog)).await?;
        section(&mut text, &heading, explanation.named_steps);
        if let Some(program) = of_tables {
            section(&mut text, &format!("No view serves it: {}", why_unserved(program)), "");
        }
        stored.extend(explanation.stored);
        caveats = explanation.caveats;
    }
    for table in BTreeSet::from_iter(stored).into_iter().filter_map(|id| catalog.table(id)) {
        // A count of stored rows includes those that the view hides.
        let is_open =
            |id| catalog.table(id).is_some_and(|t| t.derivation.is_some() || may_read(id));
        let indexes = catalog.indexes_of(table.id).len();
        let size =
            match !weir_plan::is_partial() && catalog.beneath(table.id).into_iter().all(is_open) {
                true => format!(
                    "{} in each of {indexes} indexes",
                    size_of_stored(table, worker, head).await?
                ),
                false => format!("in {indexes} indexes"),
            };
        section(
            &mut text,
            &format!("Kept by every write in {}", describe_stored(table, catalog)),
            size,
        );
    }
    caveats.iter().for_each(|caveat| section(&mut text, "Note", caveat));
    Ok(text)
}

/// Why a query of tables scans.
fn why_unserved(program: &Program) -> String {
    let (catalog, tables) = (program.catalog(), program.tables());
    let is_of_same_tables = |view: &&Arc<View>| {
        let indexes = view.readers.iter().flat_map(|reader| &reader.indexes);
        let read = indexes.filter_map(|&id| catalog.table(catalog.index(id)?.table));
        tables == read.filter(|table| table.derivation.is_none()).map(|table| table.id).collect()
    };
    let mut near = catalog.views().filter(is_of_same_tables).map(|view| &*view.name);
    match near.next() {
        None => "none reads just these tables".to_owned(),
        Some(_) if program.calls_now() => {
            "it reads the time, which a view's clock lags behind".to_owned()
        }
        Some(name) => format!(
            "{name}{} reads the same tables, but differs in its key, tests, aggregates or order",
            if near.next().is_some() { ", among others," } else { "" }
        ),
    }
}

/// About how many rows a stored table has, and how many bytes those take. It reads one page of a shard
/// at most, so for a large table it can give only a lower bound.
async fn size_of_stored(table: &Table, worker: &Worker, head: &Step) -> Result<String> {
    let count = head.state.placement.shard_count();
    let (mut rows, mut bytes, mut sampled, mut is_whole) = (0, 0, 0, true);
    while sampled < count
        && is_whole
        && rows < SAMPLED_ROWS
        && head.state.catalog.index(table.primary).is_some()
    {
        let target = Target::Shard(ShardId(sampled));
        let lookup = Lookup { index: table.primary, target, selection: Arc::default() };
        let page = worker.shards().page(head.position, lookup, None, Priority::Scan).await?;
        rows += page.found.rows.len();
        bytes +=
            page.found.rows.iter().map(|row| PackedRow::pack(row).as_bytes().len()).sum::<usize>();
        (sampled, is_whole) = (sampled + 1, page.resume.is_none());
    }
    let in_all = |part: usize| part * usize::from(count) / usize::from(sampled.max(1));
    let bound = if is_whole { "about" } else { "probably over" };
    Ok(format!("{bound} {} rows, and {} kB", in_all(rows), in_all(bytes).div_ceil(1000)))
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
