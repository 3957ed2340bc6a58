//! `EXPLAIN`: how a statement would be run, and what is stored for the views that it reads.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::Arc;

use weir_exec::{Explanation, Program, QueryPlan, Transaction, describe_index, describe_stored};
use weir_expr::Context;
use weir_log::Step;
use weir_plan::{OutputColumn, Reader, View};
use weir_sql::ddl::Ddl;
use weir_sql::{ExplainFormat, Statement};
use weir_txn::interrupt::Guard;
use weir_txn::outcome::{Rows, Tag};
use weir_txn::schema::draft::Draft;
use weir_txn::statement::{Prepared, plan_of, query_of};
use weir_types::{Error, Json, Result, Row, Type, Value, blocking};
use weir_views::ViewQuery;

use crate::{Session, Worker};

pub(crate) fn columns(format: ExplainFormat) -> Vec<OutputColumn> {
    let ty = if format == ExplainFormat::Json { Type::Json } else { Type::Text };
    vec![OutputColumn::new("QUERY PLAN", ty)]
}

impl Session {
    pub(crate) async fn explain(&mut self, statement: &Prepared, params: &[Value]) -> Result<Rows> {
        let binding = self.current_binding(statement).await?;
        let Statement::Explain(subject, analyzed, format) = &binding.statement else {
            unreachable!()
        };
        let text = if let Statement::Execute { name, arguments } = &**subject {
            let target = self.statement(name)?.clone();
            let (params, _lease) = self.evaluate_arguments(arguments, &target, params).await?;
            let bound = self.current_binding(&target).await?;
            self.plan_text((&bound.statement, &params), &bound.catalog).await?
        } else {
            let actual = match analyzed {
                Some(query) => self.analyze(query, &binding.params, params).await?,
                None => String::new(),
            };
            self.plan_text((subject, params), &binding.catalog).await? + &actual
        };
        let lines: Vec<Row> = match format {
            ExplainFormat::Text => text.lines().map(|line| [Value::text(line)].into()).collect(),
            ExplainFormat::Json => vec![[Value::from(as_json(&text))].into()],
        };
        Ok(Rows::selected(lines).tagged(Tag { verb: "EXPLAIN", count: None }))
    }

    async fn plan_text(
        &mut self,
        subject: (&Statement, &[Value]),
        catalog: &Arc<weir_plan::Catalog>,
    ) -> Result<String> {
        let (guard, mut scratch) = (&self.guard, self.scratch());
        scratch.transaction.set_catalog(catalog.clone());
        guard.run(explain(subject, &scratch.transaction, &self.worker, guard)).await
    }
}

/// The lines of `text` in the shape of PostgreSQL's document. Its first section is the plan, and the others are notes.
fn as_json(text: &str) -> String {
    let (mut notes, mut times, mut lines) = (Vec::new(), String::new(), text.lines().peekable());
    let plan = node(lines.next().unwrap_or_default(), &mut lines);
    while let Some(line) = lines.next() {
        match line.strip_suffix(" ms").and_then(|it| it.split_once(": ")) {
            Some((name @ ("Planning Time" | "Execution Time"), ms)) => {
                times += &format!(", \"{name}\": {ms}")
            }
            _ => notes.push(node(line, &mut lines)),
        }
    }
    format!(r#"[{{"Plan": {plan}, "Notes": [{}]{times}}}]"#, notes.join(", "))
}

/// One `line`, with those of the `rest` that are indented beneath it.
fn node(line: &str, rest: &mut std::iter::Peekable<std::str::Lines>) -> String {
    let (indent, mut inputs) = (|line: &str| line.len() - line.trim_start().len(), Vec::new());
    while let Some(input) = rest.next_if(|next| indent(next) > indent(line)) {
        inputs.push(node(input, rest));
    }
    format!(
        r#"{{"Node Type": {}, "Plans": [{}]}}"#,
        Json::String(line.trim_start().into()),
        inputs.join(", ")
    )
}

/// A statement is explained on the catalog of `transaction`, to which it was bound, and DDL on the latest.
async fn explain(
    (statement, params): (&Statement, &[Value]),
    transaction: &Transaction,
    worker: &Worker,
    guard: &Guard,
) -> Result<String> {
    let head = worker.stream().head();
    Ok(match statement {
        Statement::Ddl(ddl) => guard.run_blocking(|| dry_run(ddl, &head)).await?,
        Statement::Perform { .. } => "Call a function of the session\n".to_owned(),
        Statement::Chain { steps, .. } => {
            let mut text = String::new();
            for step in steps {
                text += &describe((step, None), transaction, worker.now()).await?;
            }
            text
        }
        _ => describe((statement, Some(params)), transaction, worker.now()).await?,
    })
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
    for table in catalog.stored_tables().filter(|table| draft.base().table(table.id).is_none()) {
        section(&mut text, &format!("Materialize {}", describe_stored(table, catalog)), "");
    }
    for index in indexes.into_iter().filter(|index| {
        catalog.is_on_disk(index)
            && catalog.table(index.table).is_some_and(|t| t.primary != index.id)
    }) {
        section(&mut text, &format!("Index {}", describe_index(index, catalog)), "");
    }
    for reader in readers {
        let (view, _) = catalog.reader(reader.id).expect("the reader is the draft's");
        let steps = Explanation::of_reader(view, reader, catalog)?.named_steps;
        section(&mut text, &format!("Read {}", title(view, reader)), steps);
    }
    Ok(text)
}

async fn describe(
    (statement, params): (&Statement, Option<&[Value]>),
    transaction: &Transaction,
    now: i64,
) -> Result<String> {
    let catalog = transaction.catalog();
    let plan = plan_of(statement).ok_or_else(|| Error::unsupported("EXPLAIN of this statement"))?;
    let read = blocking::if_long(|| ViewQuery::of(query_of(statement)?, catalog)).await;
    let (mut text, mut stored, mut upqueries) = (String::new(), Vec::new(), BTreeSet::new());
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
        upqueries.extend(explanation.upqueries);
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
        let sampled = match params.filter(|_| read.is_none() || of_tables.is_some()) {
            Some(params) => {
                transaction.explain_by_samples((plan, order), &Context::new(params, now)).await
            }
            None => None,
        };
        let explanation = match sampled {
            Some(sampled) => sampled,
            None => blocking::if_long(|| Explanation::of(plan, order, catalog)).await?,
        };
        section(&mut text, &heading, explanation.named_steps);
        if let Some(program) = of_tables {
            section(&mut text, &format!("No view serves it: {}", why_unserved(program)), "");
        }
        stored.extend(explanation.stored);
        upqueries.extend(explanation.upqueries);
        caveats = explanation.caveats;
    }
    for table in BTreeSet::from_iter(stored).into_iter().filter_map(|id| catalog.table(id)) {
        let own = upqueries.iter().filter(|(id, _)| *id == table.id).map(|(_, line)| line.as_str());
        section(
            &mut text,
            &format!("Kept by key in {}", describe_stored(table, catalog)),
            Vec::from_iter(own).join("\n"),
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
