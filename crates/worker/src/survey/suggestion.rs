//! Finds the DDL that would make a statement cheap. Nothing is suggested that has not been tried on a draft.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use weir_exec::{Program, Wanted};
use weir_expr::quote_ident;
use weir_log::Step;
use weir_plan::{Catalog, Index, Plan, SearchPath};
use weir_sql::{Environment, Parsed, Statement};
use weir_txn::queries::{Costs, Example};
use weir_txn::schema::draft::Draft;
use weir_txn::statement::{plan_of, query_of};
use weir_types::TableId;

/// A statement that only looks up keys is costly if it takes this long for each miss.
const COSTLY_MISS: Duration = Duration::from_millis(1);

struct Path(SearchPath);

impl Environment for Path {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }

    fn path(&self) -> SearchPath {
        self.0.clone()
    }
}

pub(super) fn suggest(example: &Example, costs: &Costs, head: &Arc<Step>) -> Option<String> {
    let (catalog, path) = (&head.state.catalog, Path(example.path.clone()));
    let parsed = weir_sql::parse(&example.text).ok()?.pop()?;
    let statement = weir_sql::bind(&parsed, catalog, &example.params, &path).ok()?.statement;
    let plan = plan_of(&statement)?;
    // A read of a view is provided for without being asked.
    plan.operators().all(|plan| !matches!(plan, Plan::View { .. })).then_some(())?;
    let wanted = Wanted::by(plan, catalog).ok()?;
    (wanted.scans || costs.times.time >= COSTLY_MISS.mul_f64(costs.misses.max(1) as f64))
        .then_some(())?;
    let view = wanted.materializes.then(|| view_for((&parsed, &statement), example, head));
    view.flatten().or_else(|| {
        let all =
            Vec::from_iter(wanted.indexes.iter().filter_map(|index| create_index(index, catalog)));
        (!all.is_empty()).then(|| all.join("; "))
    })
}

/// A view whose materializations would serve a query.
fn view_for(
    (parsed, statement): (&Parsed, &Statement),
    example: &Example,
    head: &Arc<Step>,
) -> Option<String> {
    let (catalog, query, path) =
        (&head.state.catalog, query_of(statement)?, Path(example.path.clone()));
    let first = query.plan.operators().find_map(|plan| match plan {
        Plan::Table { id, .. } => catalog.table(*id),
        _ => None,
    })?;
    let stem = &first.name[..first.name.floor_char_boundary(40)];
    // The suggestions for other statements are made at other workers, and must not take the same name.
    let first_number = weir_types::FixedState::default().hash_one(&example.text) >> 40;
    let mut names = (first_number..).map(|number| format!("{stem}_view_{number:06x}"));
    let name = names.find(|name| catalog.named(first.belongs.schema, name).is_none())?;
    let headings = Vec::from_iter(query.columns.iter().map(|column| &*column.name));
    let serves = |create: &String| {
        let parsed = weir_sql::parse(create).ok()?.pop()?;
        let Statement::Ddl(ddl) = weir_sql::bind(&parsed, catalog, &[], &path).ok()?.statement
        else {
            return None;
        };
        let mut draft = Draft::new(head);
        draft.stage(&ddl, head.entry.time).ok()?;
        let program = Program::of(query, &Arc::new(Catalog::clone(draft.catalog())))?;
        let read = program.keyed_plans(None).into_iter().flat_map(|plan| plan.explanation.stored);
        { read }.find(|&id| catalog.table(id).is_none())
    };
    let name = in_schema_of(first.id, &name, catalog)?;
    weir_sql::views_for(parsed, &headings, &name)
        .into_iter()
        .find(|create| serves(create).is_some())
}

fn create_index(index: &Index, catalog: &Catalog) -> Option<String> {
    let table = catalog.table(index.table)?;
    let column = |&number: &usize| {
        let (column, key) = (&table.columns[number], index.sort_key(number));
        let name =
            if column.hidden { format!("({})", column.label()) } else { quote_ident(&column.name) };
        format!("{name}{}", if key.descending { " DESC" } else { "" })
    };
    let columns = Vec::from_iter(index.columns.iter().map(column)).join(", ");
    Some(format!("CREATE INDEX ON {} ({columns})", in_schema_of(table.id, &table.name, catalog)?))
}

fn in_schema_of(table: TableId, name: &str, catalog: &Catalog) -> Option<String> {
    let schema = &catalog.namespaces().get(catalog.table(table)?.belongs.schema)?.name;
    Some(format!("{}.{}", quote_ident(schema), quote_ident(name)))
}
