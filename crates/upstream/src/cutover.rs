//! The end of a subscription: its tables get the upstream's constraints, defaults and sequences, and can then be written.
//!
//! They become writable last, and all by one entry. Each step before that can be taken again, so if the worker dies
//! another starts from the top. What Weir cannot have is left behind with a warning.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use weir_cluster::{ApplierCommand, SubscriptionDefinition};
use weir_expr::{Context, quote_ident};
use weir_log::Step;
use weir_plan::{Index, Object, SearchPath, SubscriptionId};
use weir_txn::statement::Source;
use weir_txn::workspace::{Purpose, Workspace};
use weir_types::{Error, Result, Row, SqlState};

use crate::catalog::{Dependents, SequenceUse, Shape, UpstreamIndex, UpstreamSequence, qualified};
use crate::editor::{Editor, path_of};
use crate::mirror::identity_index;
use crate::term::{Haste, Term};
use crate::wire::number;
use crate::{Upstreams, indexes, is_passing, publication, slot};

/// The values that each sequence must not give again. One that was never called has its next value, marked `false`.
type Drawn = BTreeMap<UpstreamSequence, Vec<(i64, bool)>>;

/// A rule that a table is to be given.
enum Rule {
    Unique(UpstreamIndex),
    NotNull(String),
    /// Its name and its definition.
    Constraint(String, String),
}

/// Ends the subscription `id`, which has stopped following.
pub async fn run(upstreams: &Upstreams, id: SubscriptionId) -> Result<()> {
    let ((term, step), mut warnings, mut drawn) =
        (Term::claim(upstreams, id).await?, Vec::new(), Drawn::new());
    let unreadable =
        step.state.subscriptions.get(id).map(|it| it.unreadable.clone()).unwrap_or_default();
    let discard = |editor: &mut Editor| {
        let names = tables_of(editor, id)?.into_iter().map(|(shape, _)| shape.name());
        let mut doomed = names.filter(|name| unreadable.contains_key(name));
        doomed.try_for_each(|name| editor.run(&format!("DROP TABLE {name} CASCADE")))
    };
    term.alter(Haste::MayWait, discard).await?;
    match leave_upstream(&term, &mut drawn).await {
        Err(error) if is_passing(&error) && error.code != SqlState::CONNECTION_FAILURE => return Err(error),
        Err(error) => warnings.push(format!(
            "any replication slot {}* is left at the upstream, and holds back its log until it is dropped: {}",
            slot::prefix(id),
            error.message
        )),
        Ok(()) => {}
    }
    let tables = tables_of(&Editor::new(&term.gateway.latest().await?, &term.definition), id)?;
    // A foreign key may refer to any of the unique keys.
    for are_foreign_keys in [false, true] {
        warnings.extend(impose(&term, &rules(&tables, are_foreign_keys)).await?);
    }
    for (shape, dependents) in &tables {
        for used in &dependents.sequences {
            let extremes = extremes(&term, shape, &used.column).await?;
            drawn
                .entry(used.sequence.clone())
                .or_default()
                .extend(extremes.into_iter().map(|it| (it, true)));
        }
    }
    warnings
        .extend(term.alter(Haste::MayWait, |editor| make_writable(editor, &tables, &drawn)).await?);
    warnings
        .iter()
        .for_each(|warning| tracing::warn!(subscription = term.definition.name, "{warning}"));
    *upstreams.0.warnings.lock() = Some((id, warnings));
    term.record(ApplierCommand::Remove).await.map(drop)
}

/// The warnings that a cutover at `step` would give, as far as they follow from definitions.
pub fn rehearse(
    step: &Arc<Step>,
    id: SubscriptionId,
    definition: &SubscriptionDefinition,
) -> Result<Vec<String>> {
    let editor = &mut Editor::new(step, definition);
    let (tables, mut warnings) = (tables_of(editor, id)?, Vec::new());
    for are_foreign_keys in [false, true] {
        warnings.extend(stage_rules(editor, &rules(&tables, are_foreign_keys)));
    }
    warnings.extend(make_writable(editor, &tables, &Drawn::new())?);
    Ok(warnings)
}

fn tables_of(editor: &Editor, id: SubscriptionId) -> Result<Vec<(Shape, Dependents)>> {
    editor
        .catalog()
        .followed_by(id)
        .map(|(_, mark)| Ok((Shape::of(mark)?, Dependents::of(mark))))
        .collect()
}

/// Drops what the subscription has at the upstream, and reads its definitions and its sequences for the last time.
async fn leave_upstream(term: &Term, drawn: &mut Drawn) -> Result<()> {
    let mut connection = term.connect().await?;
    slot::take_over(term, &mut connection, None).await?;
    if term.definition.manages_publication {
        connection.query(&publication::removal(&term.definition)).await?;
    }
    // The upstream's tables may be locked, to keep writers out.
    let mut connection = term.connect_impatiently().await?;
    indexes::refresh(term, &mut connection).await?;
    let tables = tables_of(&Editor::new(&term.gateway.latest().await?, &term.definition), term.id)?;
    let mut sequences = UpstreamSequence::fetch_unowned(&mut connection).await?;
    sequences.retain(|sequence| tables.iter().any(|(shape, _)| shape.schema == sequence.schema));
    sequences.extend(tables.into_iter().flat_map(|(_, it)| it.sequences).map(|used| used.sequence));
    for sequence in sequences {
        let sql = format!(
            "SELECT last_value, is_called FROM {}",
            qualified(&sequence.schema, &sequence.name)
        );
        match connection.values(&sql).await {
            Ok([value, is_called]) => {
                drawn.entry(sequence).or_default().push((number(&value)?, is_called == "t"))
            }
            Err(error) if is_passing(&error) => return Err(error),
            // The role may not read it. If a column draws from it, that tells enough.
            Err(_) => {}
        }
    }
    Ok(())
}

fn rules(tables: &[(Shape, Dependents)], are_foreign_keys: bool) -> Vec<(&Shape, Rule)> {
    let mut rules = Vec::new();
    for (shape, dependents) in tables {
        let constraints =
            dependents.constraints.iter().filter(|it| it.is_foreign_key == are_foreign_keys);
        rules.extend(
            constraints.map(|it| (shape, Rule::Constraint(it.name.clone(), it.definition.clone()))),
        );
        if !are_foreign_keys {
            let (unique, required) = (dependents.indexes.iter(), shape.columns.iter());
            rules.extend(
                unique.filter(|it| it.is_unique).map(|it| (shape, Rule::Unique(it.clone()))),
            );
            rules.extend(
                required.filter(|it| it.not_null).map(|it| (shape, Rule::NotNull(it.name.clone()))),
            );
        }
    }
    rules
}

/// Adds `rules`, which are checked against the rows. They share one migration, unless some row breaks one.
async fn impose(term: &Term, rules: &[(&Shape, Rule)]) -> Result<Vec<String>> {
    let (mut parts, mut warnings) = (vec![rules], Vec::new());
    while let Some(part) = parts.pop() {
        match (term.alter(Haste::MayWait, |editor| Ok(stage_rules(editor, part))).await, part) {
            (Ok(more), _) => warnings.extend(more),
            (Err(error), _) if is_passing(&error) || part.is_empty() => return Err(error),
            (Err(error), [(shape, rule)]) => {
                warnings.push(left_behind(shape, &rule.to_string(), &error))
            }
            (Err(_), _) => parts.extend(part.chunks(part.len().div_ceil(2)).rev()),
        }
    }
    Ok(warnings)
}

fn stage_rules(editor: &mut Editor, rules: &[(&Shape, Rule)]) -> Vec<String> {
    let stage = |(shape, rule): &(&Shape, Rule)| {
        Some(left_behind(shape, &rule.to_string(), &rule.stage(editor, shape).err()?))
    };
    rules.iter().filter_map(stage).collect()
}

fn left_behind(shape: &Shape, what: &str, error: &Error) -> String {
    format!("table {} goes without {what}: {}", shape.name(), error.message)
}

impl Rule {
    /// Does nothing if the table has the rule already.
    fn stage(&self, editor: &mut Editor, shape: &Shape) -> Result<()> {
        let (table, alter) = (editor.table(shape)?, format!("ALTER TABLE {}", shape.name()));
        match self {
            Rule::NotNull(column)
                if table.visible_columns().any(|(_, it)| it.name == *column && it.not_null) => {}
            Rule::NotNull(column) => {
                editor.run(&format!("{alter} ALTER {} SET NOT NULL", quote_ident(column)))?
            }
            Rule::Constraint(name, _) if table.checks.iter().any(|it| it.name == *name) => {}
            Rule::Constraint(name, _) if table.foreign_keys.iter().any(|it| it.name == *name) => {}
            Rule::Constraint(name, definition) => {
                editor
                    .run(&format!("{alter} ADD CONSTRAINT {} {definition}", quote_ident(name)))?;
            }
            Rule::Unique(wanted) => {
                let mut index = match editor.named(&shape.schema, &wanted.name) {
                    Some(Object::Index(index)) if index.table == table.id => Index::clone(&index),
                    // There is a warning of that.
                    _ => return Ok(()),
                };
                *index.partial.as_mut().map_or(&mut index.unique, |partial| &mut partial.unique) =
                    wanted.timing == weir_plan::Timing::NotDeferrable;
                (index.clauses.timing, index.clauses.equates_nulls) =
                    (wanted.timing, wanted.equates_nulls());
                editor.put(Index { constraint: wanted.is_constraint, ..index });
            }
        }
        Ok(())
    }
}

impl std::fmt::Display for Rule {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Rule::Unique(index) => write!(f, "the uniqueness of {}", quote_ident(&index.name)),
            Rule::NotNull(column) => write!(f, "NOT NULL on column {}", quote_ident(column)),
            Rule::Constraint(name, _) => write!(f, "constraint {}", quote_ident(name)),
        }
    }
}

/// Stages the sequences and the defaults, and takes the subscription's mark off the tables. Gives warnings.
fn make_writable(
    editor: &mut Editor,
    tables: &[(Shape, Dependents)],
    drawn: &Drawn,
) -> Result<Vec<String>> {
    let mut warnings = Vec::new();
    for (shape, dependents) in tables {
        let mut warn = |what: String, outcome: Result<()>| {
            warnings.extend(outcome.err().map(|it| left_behind(shape, &what, &it)))
        };
        for used in &dependents.sequences {
            warn(
                format!("sequence {}", quote_ident(&used.sequence.name)),
                attach_sequence(editor, shape, used),
            );
        }
        for column in shape.columns.iter().filter(|column| !column.is_generated) {
            let (name, Some(default)) =
                (quote_ident(&column.name), dependents.expressions.get(&column.name))
            else {
                continue;
            };
            // A constant of a type that Weir lacks is as good as text.
            let constant = default
                .strip_suffix(&format!("::{}", column.type_name))
                .filter(|_| column.becomes_text());
            let sql = format!(
                "ALTER TABLE {} ALTER {name} SET DEFAULT {}",
                shape.name(),
                constant.unwrap_or(default)
            );
            warn(format!("the default of column {name}"), editor.run(&sql));
        }
        for index in &dependents.indexes {
            let name = quote_ident(&index.name);
            if editor.named(&shape.schema, &index.name).is_none() {
                warn(format!("index {name}"), editor.run(&index.plain_definition()));
            }
        }
        warnings.extend(
            dependents
                .left_behind
                .iter()
                .map(|what| format!("table {} goes without {what}", shape.name())),
        );
        editor.run(&format!(
            "DROP INDEX IF EXISTS {}",
            qualified(&shape.schema, &identity_index(shape))
        ))?;
        editor.mark(&*editor.table(shape)?, None);
    }
    for (sequence, values) in drawn {
        if let Err(error) = advance_sequence(editor, sequence, values) {
            warnings.push(format!(
                "sequence {} is not set: {}",
                qualified(&sequence.schema, &sequence.name),
                error.message
            ));
        }
    }
    Ok(warnings)
}

fn ensure_sequence(
    editor: &mut Editor,
    UpstreamSequence { schema, name, type_name, options }: &UpstreamSequence,
) -> Result<()> {
    editor.ensure_schema(schema)?;
    editor.run(&format!(
        "CREATE SEQUENCE IF NOT EXISTS {} AS {type_name} {options}",
        qualified(schema, name)
    ))
}

fn attach_sequence(editor: &mut Editor, shape: &Shape, used: &SequenceUse) -> Result<()> {
    let (table, column) = (shape.name(), quote_ident(&used.column));
    let (sequence, options) =
        (qualified(&used.sequence.schema, &used.sequence.name), &used.sequence.options);
    if !used.identity.is_empty() {
        let when = if used.identity == "a" { "ALWAYS" } else { "BY DEFAULT" };
        let identity = format!("GENERATED {when} AS IDENTITY (SEQUENCE NAME {sequence} {options})");
        return editor.run(&format!("ALTER TABLE {table} ALTER {column} ADD {identity}"));
    }
    ensure_sequence(editor, &used.sequence)?;
    if used.is_owned {
        editor.run(&format!("ALTER SEQUENCE {sequence} OWNED BY {table}.{column}"))
    } else {
        Ok(())
    }
}

/// Has a sequence go on from beyond all of `values`, and beyond what it has given here if it was here already.
fn advance_sequence(
    editor: &mut Editor,
    sequence: &UpstreamSequence,
    values: &[(i64, bool)],
) -> Result<()> {
    ensure_sequence(editor, sequence)?;
    let Some(Object::Sequence(local)) = editor.named(&sequence.schema, &sequence.name) else {
        return Err(Error::new(SqlState::DUPLICATE_TABLE, "another relation has its name"));
    };
    let own = editor
        .draft()
        .origin()
        .state
        .sequence_state(local.id)
        .map(|it| (it.last_value, it.is_called));
    let in_range =
        values.iter().chain(&own).filter(|(value, _)| (local.min..=local.max).contains(value));
    let nexts = in_range.map(|&(value, is_called)| {
        i128::from(value) + i128::from(if is_called { local.increment } else { 0 })
    });
    let Some(next) = (if local.increment > 0 { nexts.max() } else { nexts.min() }) else {
        return Ok(());
    };
    editor.run(&format!(
        "ALTER SEQUENCE {} RESTART WITH {next}",
        qualified(&sequence.schema, &sequence.name)
    ))
}

struct Owner(SearchPath);

impl weir_sql::Environment for Owner {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }

    fn path(&self) -> SearchPath {
        self.0.clone()
    }
}

/// The least and the greatest value of a column, if it has integers.
async fn extremes(term: &Term, shape: &Shape, column: &str) -> Result<Vec<i64>> {
    let (gateway, step) = (&term.gateway, term.gateway.latest().await?);
    let table = Editor::new(&step, &term.definition).table(shape)?;
    if !table.visible_columns().any(|(_, it)| it.name == column && it.ty.is_integer()) {
        return Ok(Vec::new());
    }
    let (column, name, catalog) = (quote_ident(column), shape.name(), step.state.catalog.clone());
    let sql =
        format!("SELECT (SELECT min({column}) FROM {name}), (SELECT max({column}) FROM {name})");
    let source = Source::new(weir_sql::parse(&sql)?.pop().unwrap_or_default(), Vec::new());
    let binding =
        source.bind(catalog.clone(), step.position, &Owner(path_of(&term.definition, &catalog)))?;
    let mut workspace =
        Workspace::within(gateway.shares().migrations.grant(), gateway, step, Purpose::Reading);
    workspace.transaction.will_not_write();
    let rows: Vec<Row> = workspace.query(&binding, &Context::default()).await?.try_concat().await?;
    Ok(rows.iter().flat_map(|row| row.iter()).filter_map(|value| value.as_int()).collect())
}
