//! `EXPLAIN`: how a statement would be run, and what is stored for the views that it reads.

use std::fmt::Write;
use std::sync::Arc;

use weir_exec::{Explanation, describe_index, describe_stored};
use weir_log::Step;
use weir_plan::{Catalog, Lookup, OutputColumn, Reader, Table, Target, View};
use weir_sql::Statement;
use weir_sql::ddl::Ddl;
use weir_store::Priority;
use weir_types::{Error, PackedRow, Result, Row, ShardId, Type, Value};
use weir_views::ViewQuery;

use crate::Worker;
use crate::migration::Draft;
use crate::outcome::{Rows, Tag};
use crate::statement::plan_of;

/// The size of a stored table is estimated from whole shards, once those have had so many rows.
const SAMPLED_ROWS: usize = 4096;

pub(crate) fn columns() -> Vec<OutputColumn> {
    vec![OutputColumn { name: "QUERY PLAN".to_owned(), ty: Type::Text }]
}

/// A statement is explained on the `catalog` that it was bound to, and DDL on the one at `head`.
pub(crate) async fn explain(
    statement: &Statement,
    catalog: &Arc<Catalog>,
    worker: &Worker,
) -> Result<Rows> {
    let head = worker.stream().head();
    let text = match statement {
        Statement::Ddl(ddl) => rehearse(ddl, &head)?,
        _ => describe(statement, catalog, (worker, &head)).await?,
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
        let steps = Explanation::of_reader(view, reader, &built)?.steps;
        section(&mut text, &format!("Read {}", title(view, reader)), steps);
    }
    Ok(text)
}

async fn describe(
    statement: &Statement,
    catalog: &Arc<Catalog>,
    (worker, head): (&Worker, &Step),
) -> Result<String> {
    let plan = plan_of(statement).ok_or_else(|| Error::unsupported("EXPLAIN of this statement"))?;
    let (heading, order) = match statement {
        Statement::Query { query, .. } | Statement::CopyOut { query, .. } => {
            let cached = ViewQuery::of(query, catalog).and_then(|read| {
                let (view, reader) = catalog.reader(read.reader)?;
                let end =
                    if read.program.reads_clock() { "the time moves" } else { "its rows change" };
                Some(format!("Read {}, cached until {end}", title(view, reader)))
            });
            (cached.unwrap_or_else(|| "Compute once, from a snapshot".to_owned()), &query.order[..])
        }
        Statement::Insert(_) => ("Insert the rows of".to_owned(), &[][..]),
        Statement::Update(_) => ("Update the rows of".to_owned(), &[][..]),
        _ => ("Delete the rows of".to_owned(), &[][..]),
    };
    let (Explanation { steps, stored, caveats }, mut text) =
        (Explanation::of(plan, order, catalog)?, String::new());
    section(&mut text, &heading, steps);
    for table in stored.into_iter().filter_map(|id| catalog.table(id)) {
        let (rows, bytes) = size_of_stored(table, worker, head).await?;
        let indexes = catalog.indexes_of(table.id).len();
        let size = format!(
            "about {rows} rows, and {} kB in each of {indexes} indexes",
            bytes.div_ceil(1000)
        );
        section(
            &mut text,
            &format!("Kept by every write in {}", describe_stored(table, catalog)),
            size,
        );
    }
    caveats.iter().for_each(|caveat| section(&mut text, "Note", caveat));
    Ok(text)
}

/// About how many rows a stored table has, and how many bytes those take.
async fn size_of_stored(table: &Table, worker: &Worker, head: &Step) -> Result<(usize, usize)> {
    let (count, (mut rows, mut bytes, mut sampled)) =
        (head.state.placement.shard_count(), (0, 0, 0));
    while sampled < count
        && rows < SAMPLED_ROWS
        && head.state.catalog.index(table.primary).is_some()
    {
        let lookup = Lookup {
            index: table.primary,
            target: Target::Shard(ShardId(sampled)),
            selection: Arc::default(),
        };
        let mut resume = None;
        loop {
            let page =
                worker.shards().page(head.position, lookup.clone(), resume, Priority::Scan).await?;
            rows += page.found.rows.len();
            bytes += page
                .found
                .rows
                .iter()
                .map(|row| PackedRow::pack(row).as_bytes().len())
                .sum::<usize>();
            resume = page.resume;
            if resume.is_none() {
                break;
            }
        }
        sampled += 1;
    }
    let in_all = |part: usize| part * usize::from(count) / usize::from(sampled.max(1));
    Ok((in_all(rows), in_all(bytes)))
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
