//! Physical plans as text.

use std::fmt::Write;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use weir_expr::{Expr, SortKey, with_names};
use weir_plan::{Catalog, Derivation, Index, Plan, Reader, Route, Table, View};
use weir_types::{Result, TableId, panics};

use crate::caveat::caveats;
use crate::names::{Name, columns_given, columns_read, shown};
use crate::planner::{Compiled, Planner, read_of};
use crate::step::{Access, Join, Limit, Method, Step};

/// How a plan would be run.
pub struct Explanation {
    /// One step to a line, its inputs indented below it.
    pub steps: String,
    /// The same, with names in place of the numbers of columns.
    pub named_steps: String,
    /// The materializations that it reads, and those beneath them, oldest first.
    pub stored: Vec<TableId>,
    /// For each index of a materialization that it reads: the indexes from which a key of that is computed.
    pub upqueries: Vec<(TableId, String)>,
    /// Why it would cost more than its answer.
    pub caveats: Vec<String>,
}

impl Explanation {
    /// That of `plan`, whose rows are to come in `order`.
    pub fn of(plan: &Plan, order: &[SortKey], catalog: &Catalog) -> Result<Explanation> {
        panics::contain(|| Explanation::describe(plan, order, catalog))
    }

    fn describe(plan: &Plan, order: &[SortKey], catalog: &Catalog) -> Result<Explanation> {
        let compiled = Planner::new(catalog, None).compile(plan.clone(), order)?;
        let reads_view = plan.operators().any(|plan| matches!(plan, Plan::View { .. }));
        let caveats = if reads_view { caveats(plan, &compiled, catalog) } else { Vec::new() };
        Ok(Explanation { caveats, ..Explanation::of_steps(&compiled, catalog) })
    }

    pub(crate) fn of_steps(compiled: &Compiled, catalog: &Catalog) -> Explanation {
        let mut steps = String::new();
        for (constant, number) in compiled.constants.iter().zip(compiled.params..) {
            writeln!(steps, "Let {} = {}", Expr::Param(number), constant.expr)
                .expect("strings grow");
        }
        let named_steps = steps.clone() + &named_lines(&compiled.step, catalog, 0).0;
        write_step(&mut steps, &compiled.step, catalog, 0);
        let accesses = compiled.step.all().filter_map(Step::access).filter(|it| it.is_virtual);
        let upqueries =
            accesses.map(|it| (it.table, describe_upquery(it, catalog))).unique().collect();
        Explanation {
            steps,
            named_steps,
            stored: stored_beneath(&compiled.step, catalog),
            upqueries,
            caveats: Vec::new(),
        }
    }

    /// That of a read of one key of `view`.
    pub fn of_reader(view: &View, reader: &Reader, catalog: &Catalog) -> Result<Explanation> {
        Explanation::of(&read_of(view, reader, &view.query.order), &[], catalog)
    }
}

/// One step or materialization of a diagram.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vertex {
    /// What it is, in a word.
    pub title: String,
    /// The rest of its line in `EXPLAIN`.
    pub detail: String,
    /// Whether it is a materialization, whose keys many reads share.
    pub whole: bool,
    /// The other views that use it.
    pub shared_with: Vec<String>,
    /// The places of its inputs in the diagram.
    pub inputs: Vec<usize>,
}

/// How one key of `view` is computed: its materializations and then its steps, each after its inputs.
pub fn diagram(view: &View, reader: &Reader, catalog: &Catalog) -> Result<Vec<Vertex>> {
    fn draw(
        step: &Step,
        (stored, catalog): (&[TableId], &Catalog),
        all: &mut Vec<Vertex>,
    ) -> usize {
        let mut inputs = step
            .inputs()
            .into_iter()
            .map(|input| draw(input, (stored, catalog), all))
            .collect_vec();
        inputs.extend(
            step.access().and_then(|access| stored.iter().position(|&id| id == access.table)),
        );
        let line = describe_step(step, catalog);
        let (title, detail) = line.split_once(' ').unwrap_or((&line, ""));
        all.push(Vertex {
            title: title.into(),
            detail: detail.into(),
            whole: false,
            shared_with: Vec::new(),
            inputs,
        });
        all.len() - 1
    }
    let step =
        Planner::new(catalog, None).compile(read_of(view, reader, &view.query.order), &[])?.step;
    let stored = stored_beneath(&step, catalog);
    let vertex = |table: &std::sync::Arc<Table>| {
        let uses = |other: &&std::sync::Arc<View>| {
            other.id != view.id && other.readers.iter().any(|r| r.indexes.contains(&table.primary))
        };
        let sources = table.derivation.iter().flat_map(|derivation| derivation.sources());
        Vertex {
            title: "Materialize".to_owned(),
            detail: describe_stored(table, catalog),
            whole: true,
            shared_with: catalog.views().filter(uses).map(|other| other.name.clone()).collect(),
            inputs: sources
                .filter_map(|source| stored.iter().position(|&id| id == source))
                .collect(),
        }
    };
    let mut all = stored.iter().filter_map(|&id| catalog.table(id)).map(vertex).collect();
    draw(&step, (&stored, catalog), &mut all);
    Ok(all)
}

fn stored_beneath(step: &Step, catalog: &Catalog) -> Vec<TableId> {
    let read = step.all().filter_map(|step| Some(step.access()?.table));
    let is_stored =
        |&id: &TableId| catalog.table(id).is_some_and(|table| table.derivation.is_some());
    read.flat_map(|id| catalog.beneath(id)).filter(is_stored).sorted().dedup().collect()
}

fn write_step(out: &mut String, step: &Step, catalog: &Catalog, depth: usize) {
    writeln!(out, "{:1$}{2}", "", 2 * depth, describe_step(step, catalog)).expect("strings grow");
    step.inputs().into_iter().for_each(|input| write_step(out, input, catalog, depth + 1));
}

/// The lines of `step` and its inputs, and the names of its columns.
fn named_lines(step: &Step, catalog: &Catalog, depth: usize) -> (String, Vec<Name>) {
    let inputs = step.inputs().into_iter().map(|input| named_lines(input, catalog, depth + 1));
    let (below, inputs): (String, Vec<Vec<Name>>) = inputs.unzip();
    let read = columns_read(step, &inputs, catalog);
    let shown = shown(&read);
    let (left, right) = shown.split_at(inputs.first().map_or(0, Vec::len).min(shown.len()));
    let line = match step {
        Step::Join(join) => {
            describe_join(join, |text, side| with_names(text, [left, right, &shown][side]))
        }
        _ => with_names(&describe_step(step, catalog), &shown),
    };
    (format!("{:1$}{line}\n{below}", "", 2 * depth), columns_given(step, read))
}

fn describe_step(step: &Step, catalog: &Catalog) -> String {
    match step {
        Step::Scan(scan) => {
            let bounds =
                scan.bounds.iter().flat_map(|bounds| [(">", &bounds.least), ("<", &bounds.most)]);
            let bound = |(sign, edge): (&str, &Option<(Expr, bool)>)| {
                edge.as_ref().map(|(value, is_in)| {
                    format!("{sign}{} {value}", if *is_in { "=" } else { "" })
                })
            };
            let name = |place: usize| {
                column_name(scan.access.table, scan.order.columns[place].column, catalog)
            };
            let turns =
                scan.turns.iter().enumerate().filter(|(nth, it)| *nth > 0 || it.moves_nulls);
            let direction = if scan.reverse { " backwards" } else { "" }.to_owned()
                + &clause("turning at", turns.map(|(_, it)| name(it.place)));
            let ties = ["ties from", "ties to"].into_iter().zip(&scan.ties);
            let ties = ties.map(|(word, edge)| clause(word, edge.iter().map(|(value, _)| value)));
            let range = clause("then", bounds.filter_map(bound)) + &{ ties }.join("");
            let source = access(&scan.access, catalog);
            let names = scan.columns.iter().map(|&c| column_name(scan.access.table, c, catalog));
            format!("Scan {source}{range}{direction}{}", clause("giving", names))
        }
        Step::Pushdown(pushdown) => format!(
            "Pushdown to {}{}{}{}",
            access(&pushdown.access, catalog),
            clause("where", &pushdown.tests),
            clause("giving", &pushdown.project),
            pushdown.first.iter().map(limit).join(""),
        ),
        Step::Fallback { .. } => "Try with the subquery's value first".to_owned(),
        Step::Race(_) => {
            let reads =
                |plan: &Step| plan.accesses().iter().map(|it| access(it, catalog)).join(", ");
            format!("Race against {}", step.alternatives().iter().map(reads).join("; and against "))
        }
        Step::System(_) => "System table".to_owned(),
        Step::Values(rows) => format!(
            "Values{}",
            rows.iter().map(|row| format!(" ({})", row.iter().join(", "))).join(",")
        ),
        Step::Filter { tests, .. } => format!("Filter {}", tests.iter().join(", ")),
        Step::Project { exprs, .. } => format!("Project ({})", exprs.iter().join(", ")),
        Step::Join(join) => describe_join(join, |text, _| text.to_owned()),
        Step::Aggregate(grouping) => {
            let group = clause("by", grouping.group.iter().copied().map(Expr::Column));
            format!("Aggregate ({}){group}", grouping.aggregates.iter().join(", "))
        }
        Step::Sort(sort) => {
            let (given, rest) = sort.limit.order.split_at(sort.presorted);
            let ties = clause("among ties in", given.iter().map(sort_key));
            format!("Sort{}{ties}", clause("by", rest.iter().map(sort_key)))
        }
        Step::Limit { limit: kept, .. } => format!("Take{}", limit(kept)),
        Step::Window { over, .. } => format!("Window{over}"),
        Step::Recursive(recursive) => {
            format!("Recursive{}", clause("without", recursive.is_distinct.then_some("repeats")))
        }
        Step::WorkingTable { .. } => "WorkingTable".to_owned(),
        Step::Union { order, .. } => {
            format!("Union{}", clause("merged by", order.iter().map(sort_key)))
        }
        Step::FlatMap { function, .. } => {
            format!("FlatMap {}({})", function.kind.name(), function.args.iter().join(", "))
        }
    }
}

/// `named` is given each part, with whether that sees the left row (0), the right one (1) or both (2).
fn describe_join(join: &Join, named: impl Fn(&str, usize) -> String) -> String {
    let of = |expr: &Expr, side| named(&expr.to_string(), side);
    let keys = |arguments: &[Expr]| clause("of", arguments.iter().map(|it| of(it, 0)));
    let method = match &join.method {
        Method::Probe(arguments) => format!("by lookups{}", keys(arguments)),
        Method::Merge(arguments, lists) => {
            let order = clause("in order", lists.order.iter().map(|key| named(&sort_key(key), 1)));
            format!("by merging lists{}{order}", keys(arguments))
        }
        Method::Hash(keys, seek) => {
            let keys = keys
                .iter()
                .map(|key| format!("left {} = right {}", of(&key.left, 0), of(&key.right, 1)));
            let sought = seek.iter().flat_map(|seek| &seek.right).map(|right| of(right, 1));
            format!("by hashing{}{}", clause("on", keys), clause("and seeking right", sought))
        }
    };
    let residual = clause("where", join.residual.iter().map(|test| of(test, 2)));
    format!("Join ({}) {method}{residual}", format!("{:?}", join.kind).to_lowercase())
}

fn clause(keyword: &str, items: impl IntoIterator<Item: ToString>) -> String {
    let items = items.into_iter().map(|item| item.to_string()).join(", ");
    if items.is_empty() { items } else { format!(" {keyword} {items}") }
}

fn limit(limit: &Limit) -> String {
    let partition = clause("per", limit.partition.iter().copied().map(Expr::Column));
    let numbering =
        clause("numbered by", limit.numbering.map(|numbering| format!("{numbering:?}")));
    let ties = if limit.with_ties { " with ties" } else { "" };
    format!(
        "{}{}{ties}{partition}{numbering}",
        clause("first", &limit.count),
        clause("after", &limit.offset)
    )
}

fn sort_key(key: &SortKey) -> String {
    format!("#{}{}", key.column, direction(key))
}

fn direction(key: &SortKey) -> &'static str {
    match (key.descending, key.nulls_first) {
        (false, false) => "",
        (false, true) => " nulls first",
        (true, true) => " desc",
        (true, false) => " desc nulls last",
    }
}

fn table_name(id: TableId, catalog: &Catalog) -> &str {
    catalog.table(id).map_or("?", |table| &table.name)
}

fn column_name(table: TableId, column: usize, catalog: &Catalog) -> &str {
    catalog.table(table).map_or("?", |table| table.columns[column].label())
}

/// An index as `table (column, ...)`.
pub fn describe_index(index: &Index, catalog: &Catalog) -> String {
    let column = |&c: &usize| {
        format!("{}{}", column_name(index.table, c, catalog), direction(&index.sort_key(c)))
    };
    format!(
        "{} ({})",
        table_name(index.table, catalog),
        index.columns.iter().map(column).join(", ")
    )
}

fn access(access: &Access, catalog: &Catalog) -> String {
    let index = catalog.index(access.index).expect("it was planned with this");
    format!(
        "{}{}",
        describe_index(index, catalog),
        clause("at", access.key.iter().map(|(value, _)| value))
    )
}

fn describe_upquery(access: &Access, catalog: &Catalog) -> String {
    let index = catalog.index(access.index).expect("it was planned with this");
    let key = &index.columns[..access.key.len()];
    let names = key.iter().map(|&column| column_name(access.table, column, catalog)).join(", ");
    let what = if key.is_empty() {
        "Its first rows are".to_owned()
    } else {
        format!("A key ({names}) is")
    };
    if catalog.is_on_disk(index) {
        return format!("{what} kept on disk, by every write");
    }
    let route = Route::new(catalog, access.table, key);
    let source = |leaf: &Route| {
        let access = leaf.driver().access;
        let index = describe_index(catalog.index(access.index).expect("it is routed by"), catalog);
        if access.key.is_empty() { format!("all of {index}") } else { index }
    };
    format!(
        "{what} computed from {}",
        route.leaves(false).into_iter().map(source).unique().join(", then ")
    )
}

/// What a materialization holds, in one line.
pub fn describe_stored(table: &Table, catalog: &Catalog) -> String {
    let what = match table.derivation.as_deref().expect("it is a stored table") {
        Derivation::Groups(groups) => {
            let key = groups.key.iter().map(|expr| match expr.as_column() {
                Some(column) => column_name(groups.source, column, catalog).to_owned(),
                None => expr.to_string(),
            });
            let within = groups
                .window
                .iter()
                .map(|window| window.test(window.edges.iter().map(|edge| edge.value.clone())));
            let (source, filter) = (
                table_name(groups.source, catalog),
                clause("where", within.chain(groups.filter.clone())),
            );
            format!(
                "groups of {source}{filter}{}{}",
                clause("by", key),
                clause("with", &groups.aggregates)
            )
        }
        Derivation::Pairs(pairs) => {
            let side = |side: &weir_plan::PairSide| {
                let on = side
                    .joined_columns()
                    .into_iter()
                    .map(|it| column_name(side.table, it, catalog));
                format!("{} ({})", table_name(side.table, catalog), { on }.join(", "))
            };
            format!("pairs of {}", pairs.sides.iter().map(side).join(" and "))
        }
        Derivation::Join(join) => {
            let parts = join.parts.iter().map(|part| table_name(part.table, catalog));
            format!("rows of {}{}", { parts }.join(" joined to "), clause("with", &join.computed))
        }
    };
    format!("{}: {what}", table.name)
}
