//! Marks the text of followed tables with the collations, the types and the encoding that Weir [lacks](Foreign), and
//! the tables with their row security.
//!
//! A table's marks follow from its recorded [`Shape`], and from whether its subscription asks for collation `C`. The applier
//! brings them up to date before it proves any read fresh. They outlast the subscription.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use tokio::time::timeout;
use weir_cluster::{ClusterState, FORMAT_AFTER_0_3};
use weir_plan::{Catalog, DefaultCollation, Encoding, Foreign, RowSecurity, SubscriptionId, Table};
use weir_txn::{Gateway, follow};
use weir_types::{Result, Type};

use crate::catalog::{ColumnShape, Dependents, Locale, Shape, qualified};
use crate::editor::Editor;
use crate::indexes::has_index;
use crate::limits::{LOCK_WAIT, SHAPES_PER_ENTRY};
use crate::term::{Haste, Term};
use crate::unfit;

/// The mark for text under `locale`. One that has not been recorded may be any.
fn of_locale(locale: Option<&Locale>, is_default: bool) -> Option<Arc<Foreign>> {
    let (name, lacks_order, lacks_cases) = match locale {
        Some(it) => (it.name.clone(), !it.is_by_code_point, !it.has_known_cases),
        None => ("(not yet read)".to_owned(), true, true),
    };
    let mark = Foreign::Collation { lacks_order, lacks_cases, is_default, name };
    (lacks_order || lacks_cases).then(|| mark.into())
}

/// The default collation of the database that has `shape`.
pub fn default_of(shape: &Shape) -> DefaultCollation {
    let ascii = shape.locale.as_ref().filter(|it| it.has_ascii_cases);
    let for_citext = |locale: &Locale| {
        let (name, lacks_order, lacks_cases) = (locale.name.clone(), false, false);
        Arc::new(Foreign::Collation { lacks_order, lacks_cases, is_default: true, name })
    };
    let foreign = of_locale(shape.locale.as_ref(), true).or_else(|| ascii.map(for_citext));
    let encoding = match shape.encoding.as_deref() {
        None | Some("UTF8") => Encoding::Utf8,
        Some("SQL_ASCII") => Encoding::Bytes,
        Some(name) => Encoding::Converted(name.to_owned()),
    };
    let uncapitalized = shape.locale.as_ref().and_then(|it| it.uncapitalized.clone());
    DefaultCollation { is_ascii: ascii.is_some(), foreign, encoding, uncapitalized }
}

fn of_column(column: &ColumnShape, shape: &Shape) -> Option<Arc<Foreign>> {
    if column.becomes_text() {
        let (is_composite, name) = (column.may_be_composite(), column.type_name.clone());
        return Some(Foreign::Type { is_composite, name }.into());
    }
    match column.collation {
        Some(_) => of_locale(column.locale.as_ref(), false),
        None => of_locale(shape.locale.as_ref(), true),
    }
}

/// `table`, which matches `shape`, with the marks that it is to have.
fn marked(old: &Table, shape: &Shape, asks_for_c: bool) -> Table {
    let mut table = old.clone();
    for column in &shape.columns {
        if let Some(number) = table.column_named(&column.name) {
            let own = &mut table.columns[number];
            let is_text = own.ty.element().unwrap_or(&own.ty).is_collatable();
            own.foreign = of_column(column, shape).filter(|_| is_text);
            // Other text has this in its type.
            if own.ty.any_scalar(&|ty| *ty == Type::Citext) {
                own.is_ascii = column.has_ascii_cases;
            }
        }
    }
    table.default_collation = default_of(shape);
    if old.default_collation.encoding == Encoding::GivenUp {
        table.default_collation.encoding = Encoding::GivenUp;
    }
    table.row_security = match shape.row_security.unwrap_or_else(|| recorded_row_security(old)) {
        RowSecurity::Off => RowSecurity::Off,
        _ if old.row_security == RowSecurity::GivenUp => RowSecurity::GivenUp,
        theirs => theirs,
    };
    if asks_for_c {
        table.forget_collations();
    }
    table
}

/// That of a table whose shape does not tell.
fn recorded_row_security(table: &Table) -> RowSecurity {
    let things = table.followed.iter().flat_map(|it| Dependents::of(it).left_behind);
    let mut kinds = things.map(|it| it.starts_with("policy ") || it == "row security");
    if kinds.any(|it| it) { RowSecurity::Forced } else { RowSecurity::Off }
}

/// `table` with other marks, if it is to have those in `state`.
fn mended(table: &Table, shape: &Shape, id: SubscriptionId, state: &ClusterState) -> Option<Table> {
    let asks_for_c = state.subscriptions.get(id).is_some_and(|it| it.definition.asks_for_c);
    let mut new = marked(table, shape, asks_for_c);
    if state.format.0 < 5 {
        let DefaultCollation { encoding, uncapitalized, .. } = &mut new.default_collation;
        (new.row_security, *encoding, *uncapitalized) = Default::default();
    }
    (state.format.0 >= FORMAT_AFTER_0_3 && new != *table).then_some(new)
}

/// Stages the marks of the table that has been made to match `shape`, for the subscription `id`.
pub fn stage(editor: &mut Editor, shape: &Shape, id: SubscriptionId) -> Result<()> {
    let old = editor.table(shape)?;
    let Some(new) = mended(&old, shape, id, &editor.draft().origin().state) else { return Ok(()) };
    let has_other_cases = new.default_collation.is_ascii != old.default_collation.is_ascii
        || new.default_collation.uncapitalized != old.default_collation.uncapitalized
        || new.columns.iter().zip(&old.columns).any(|(new, old)| new.is_ascii != old.is_ascii);
    editor.remark(new)?;
    // An index whose expression now means something else is made again, as any missing one is.
    let dependents = old.followed.as_deref().filter(|_| has_other_cases).map(Dependents::of);
    for index in dependents.iter().flat_map(|it| &it.indexes) {
        let is_plain = editor.index(shape, &index.name).is_some_and(|it| !it.constraint);
        if is_plain && !has_index(editor, shape, index) {
            editor.run(&format!("DROP INDEX {}", qualified(&shape.schema, &index.name)))?;
        }
    }
    Ok(())
}

/// Brings the marks of all of a subscription's tables up to date. It asks the upstream nothing.
pub async fn update(term: &Term) -> Result<()> {
    let state = term.gateway.latest().await?.state.clone();
    let mut stale = BTreeSet::new();
    for (table, mark) in state.catalog.followed_by(term.id) {
        stale.extend(mended(table, &Shape::of(mark)?, term.id, &state).map(|_| mark.name.clone()));
    }
    for names in Vec::from_iter(stale).chunks(SHAPES_PER_ENTRY) {
        let stage_all = |editor: &mut Editor| {
            let catalog = editor.catalog().clone();
            let mut tables =
                catalog.followed_by(term.id).filter(|(_, it)| names.contains(&it.name));
            tables.try_for_each(|(_, mark)| stage(editor, &Shape::of(mark)?, term.id))
        };
        term.alter(Haste::MayWait, stage_all).await?;
    }
    Ok(())
}

/// The first format that can record all the marks of the table of `shape`, if it is to have any.
pub fn format_for(shape: &Shape) -> Option<u32> {
    let has_own = |it: &ColumnShape| {
        (it.becomes_text() || it.collation.is_some()) && of_column(it, shape).is_some()
    };
    let default = default_of(shape);
    if default.encoding != Encoding::Utf8 || shape.row_security != Some(RowSecurity::Off) {
        return Some(5);
    }
    (default.foreign.is_some() || shape.columns.iter().any(has_own)).then_some(FORMAT_AFTER_0_3)
}

/// Fails unless the cluster has that `format`. A new one does in a moment.
pub async fn await_format(gateway: &Gateway, format: u32) -> Result<()> {
    let raised = follow::until(gateway.stream(), |step| step.state.format.0 >= format);
    let too_old = |_| {
        unfit("the cluster's format cannot yet record such an upstream")
            .with_hint("Finish upgrading its nodes first.")
    };
    timeout(LOCK_WAIT, raised).await.map_err(too_old)?.map(drop)
}

/// What to tell a user who ends the subscription `id`, if its tables will keep any mark.
pub fn reminder(catalog: &Catalog, id: SubscriptionId) -> Option<String> {
    let marked = catalog.followed_by(id).filter(|(table, _)| table.foreign().next().is_some());
    let tables = marked.map(|(_, mark)| &mark.name).join(", ");
    (!tables.is_empty()).then(|| {
        format!(
            "what goes by a collation or a type that Weir lacks is still refused in {tables}. To go by plain text, run \
             ALTER TABLE ... SET (collation = 'C') for a collation, and ALTER TABLE ... ALTER ... TYPE text for a type"
        )
    })
}

/// The names of the collations whose order or cases `tables` are marked with.
pub fn collations<'a>(tables: impl Iterator<Item = &'a Arc<Table>>) -> Vec<String> {
    let marks = tables.flat_map(|table| table.foreign()).filter(|it| !it.is_only_for_citext());
    marks.filter_map(Foreign::collation).sorted().dedup().map(str::to_owned).collect()
}
