//! The end of a subscription: its tables get the upstream's constraints, defaults and sequences, and can then be written.
//!
//! The [statement](statement) first [rehearses](rehearse) that, and refuses if anything would be [lost](losses). Once
//! it has told the log to go ahead, the applier's worker [runs](run) it. The tables become writable last, and all by
//! one entry. Each step before that can be taken again, so if the worker dies another starts from the top.

mod inventory;
mod losses;
mod rules;
mod sequences;
mod settings;
mod statement;

use weir_cluster::{ApplierCommand, SubscriptionDefinition};
use weir_expr::quote_ident;
use weir_plan::{RowSecurity, SubscriptionId, Table};
use weir_types::{Result, SqlState};

pub use self::losses::{CUTOVER_WITHOUT, Waivers};
use self::losses::{Kind, Loss};
use self::sequences::{Positions, Surveyed};
use crate::catalog::{ColumnShape, Dependents, Shape, qualified};
use crate::editor::Editor;
use crate::mirror::identity_index;
use crate::term::{Haste, Term};
use crate::wire::Connection;
use crate::{Upstreams, indexes, is_passing, publication, slot, unfit};

/// All that is known of an upstream table's definition.
type Described = (Shape, Dependents);

/// Ends the subscription `id`, which has stopped following.
pub async fn run(upstreams: &Upstreams, id: SubscriptionId) -> Result<()> {
    let (term, step) = Term::claim(upstreams, id, true).await?;
    let unreadable =
        step.state.subscriptions.get(id).map(|it| it.unreadable.clone()).unwrap_or_default();
    let discard = |editor: &mut Editor| {
        let names = tables_of(editor, id)?.into_iter().map(|(shape, _)| shape.name());
        let mut doomed = names.filter(|name| unreadable.contains_key(name));
        doomed.try_for_each(|name| editor.run(&format!("DROP TABLE {name} CASCADE")))
    };
    term.alter(Haste::MayWait, discard).await?;
    let (mut positions, mut losses) = (Positions::new(), Vec::new());
    match leave_upstream(&term, &mut positions).await {
        Err(error) if is_passing(&error) && error.code != SqlState::CONNECTION_FAILURE => return Err(error),
        Err(error) => losses.push(Loss::warning(format!(
            "any replication slot {}* is left at the upstream, and holds back its log until it is dropped: {}",
            slot::prefix(id),
            error.message
        ))),
        Ok(busy) => losses.extend(busy.iter().map(|table| {
            Loss::warning(format!("the upstream's table {table} is left with REPLICA IDENTITY FULL"))
        })),
    }
    let tables = tables_of(&term.editor().await?, id)?;
    for (shape, dependents) in &tables {
        indexes::build(&term, shape, &dependents.indexes).await?;
        indexes::build(&term, shape, rules::partition_keys(dependents)).await?;
    }
    for are_foreign_keys in [false, true] {
        losses.extend(rules::impose(&term, &rules::of(&tables, are_foreign_keys)).await?);
    }
    let (drawn, unknown) = sequences::survey(&term, &tables, positions, Kind::Sequences).await?;
    losses.extend(unknown);
    losses
        .extend(term.alter(Haste::MayWait, |it| Ok(sequences::stage(it, &tables, &drawn))).await?);
    sequences::advance(&term, &drawn).await?;
    losses.extend(crate::marks::reminder(term.editor().await?.catalog(), id).map(Loss::warning));
    losses.extend(
        term.alter(Haste::MayWait, |editor| make_writable(editor, &term, &tables, &drawn)).await?,
    );
    let warnings = Vec::from_iter(losses.into_iter().map(|it| it.message));
    warnings
        .iter()
        .for_each(|warning| tracing::warn!(subscription = term.definition.name, "{warning}"));
    *upstreams.0.warnings.lock() = Some((id, warnings));
    term.record(ApplierCommand::Remove).await.map(drop)
}

/// Drops what the subscription has at the upstream, and reads its sequences for the last time.
/// Names the tables that could not be given back their replica identities.
async fn leave_upstream(term: &Term, positions: &mut Positions) -> Result<Vec<String>> {
    let (mut connection, mut busy) = (term.connect().await?, Vec::new());
    slot::take_over(term, &mut connection, None).await?;
    if term.definition.manages_publication {
        busy = publication::remove(&mut connection, &term.definition).await?;
    }
    let mut connection = term.connect_impatiently().await?;
    *positions =
        sequences::read(&mut connection, &tables_of(&term.editor().await?, term.id)?).await?;
    Ok(busy)
}

/// The data that a cutover of the `published` tables would leave at the upstream.
pub async fn unfollowed(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
    published: &[Shape],
) -> Result<Vec<String>> {
    let losses = inventory::losses(connection, definition, published).await?;
    Ok(losses.into_iter().map(|it| it.message).collect())
}

/// What a cutover would lose, as far as that follows from definitions, if every sequence can be read by then.
pub fn foresee(editor: Editor, term: &Term) -> Result<Vec<String>> {
    let tables = tables_of(&editor, term.id)?;
    let uses = tables.iter().flat_map(|(_, it)| &it.sequences);
    let drawn = Surveyed::from_iter(uses.map(|used| (used.sequence.clone(), Default::default())));
    Ok(rehearse(editor, term, &tables, &drawn)?.into_iter().map(|it| it.message).collect())
}

/// Takes the steps of [`run`] on a draft.
fn rehearse(
    mut editor: Editor,
    term: &Term,
    tables: &[Described],
    drawn: &Surveyed,
) -> Result<Vec<Loss>> {
    for (shape, dependents) in tables {
        editor.empty_tables.push(editor.table(shape)?.id);
        for index in rules::partition_keys(dependents) {
            let _ = editor.run(&index.plain_definition(&index.name, shape));
        }
    }
    editor.empty_tables.clear();
    let mut losses = Vec::new();
    for are_foreign_keys in [false, true] {
        losses.extend(rules::stage(&mut editor, &rules::of(tables, are_foreign_keys)));
    }
    losses.extend(sequences::stage(&mut editor, tables, drawn));
    losses.extend(make_writable(&mut editor, term, tables, drawn)?);
    Ok(losses)
}

fn tables_of(editor: &Editor, id: SubscriptionId) -> Result<Vec<Described>> {
    editor
        .catalog()
        .followed_by(id)
        .map(|(_, mark)| Ok((Shape::of(mark)?, Dependents::of(mark))))
        .collect()
}

/// Stages the defaults of columns and of sessions, and takes the subscription's mark off the tables.
fn make_writable(
    editor: &mut Editor,
    term: &Term,
    tables: &[Described],
    drawn: &Surveyed,
) -> Result<Vec<Loss>> {
    let mut losses = rules::weakened(tables);
    // A subscription that leaves no table, as when it could not be created, changes no session.
    if !tables.is_empty() {
        losses.extend(settings::stage(editor, term));
    }
    for (shape, dependents) in tables {
        for column in shape.columns.iter().filter(|column| !column.is_generated) {
            let Some(default) = dependents.expressions.get(&column.name) else { continue };
            let mut uses = dependents.sequences.iter().filter(|used| used.column == column.name);
            let (kind, outcome) = match uses.all(|used| drawn.contains_key(&used.sequence)) {
                true => (Kind::Defaults, set_default(editor, shape, column, default)),
                false => (Kind::Sequences, Err(unfit("it lacks its sequence"))),
            };
            let what = format!("the default of column {}", quote_ident(&column.name));
            losses.extend(outcome.err().map(|it| Loss::of(Some(kind), shape, what, &it.message)));
        }
        for index in dependents.indexes.iter().filter(|it| editor.index(shape, &it.name).is_none())
        {
            let error = editor.clone().run(&index.plain_definition(&index.name, shape)).err();
            let reason = error.as_ref().map_or("it fails on some row", |it| &it.message);
            losses.push(Loss::of(
                None,
                shape,
                format!("index {}", quote_ident(&index.name)),
                reason,
            ));
        }
        let table = editor.table(shape)?;
        for column in shape.columns.iter().filter(|it| it.has_type_of_release_0_2(&table)) {
            let what =
                format!("type {} of column {}", column.local_type(), quote_ident(&column.name));
            losses.push(Loss::of(
                Some(Kind::Constraints),
                shape,
                what,
                "it still has the type that release 0.2 gave it",
            ));
        }
        losses.extend(dependents.left_behind.iter().map(|it| Loss::left_behind(shape, it)));
        editor.run(&format!(
            "DROP INDEX IF EXISTS {}",
            qualified(&shape.schema, &identity_index(shape))
        ))?;
        let table =
            Table { row_security: RowSecurity::Off, ..Table::clone(&*editor.table(shape)?) };
        losses.extend(rules::in_one_zone(editor, term, shape, &table));
        editor.mark(&table, None);
    }
    Ok(losses)
}

fn set_default(
    editor: &mut Editor,
    shape: &Shape,
    column: &ColumnShape,
    mut default: &str,
) -> Result<()> {
    let constant =
        default.strip_suffix(&format!("::{}", column.type_name)).filter(|it| it.starts_with('\''));
    if column.becomes_text() {
        // A constant of a type that Weir lacks is as good as text. No other expression is.
        default = constant.ok_or_else(|| unfit(format!("Weir lacks type {}", column.type_name)))?;
    } else if column.base_array.is_some() {
        default = constant.unwrap_or(default);
    }
    editor.run_as_upstream(
        &*editor.table(shape)?,
        &format!(
            "ALTER TABLE {} ALTER {} SET DEFAULT {default}",
            shape.name(),
            quote_ident(&column.name)
        ),
    )
}
