//! The sequences that the cutover makes. Each goes on from where the upstream's stands.
//!
//! Only the upstream can say where that is, since rows may have been deleted, or given their ids by hand. So it is a loss
//! if it cannot be read. The columns that draw from it then give a lower bound. If they do not, it is not made at all.

use std::collections::BTreeMap;

use weir_cluster::{ApplierCommand, Command};
use weir_expr::quote_ident;
use weir_plan::{Object, Sequence, SequenceState};
use weir_types::{Error, Result, SqlState};

use super::Described;
use super::losses::{Kind, Loss};
use crate::catalog::{SequenceUse, Shape, UpstreamSequence, literal};
use crate::editor::Editor;
use crate::term::Term;
use crate::wire::{Connection, number};
use crate::{is_interruption, is_passing, query};

/// Where each of the upstream's sequences stands, if that could be read.
pub type Positions = BTreeMap<UpstreamSequence, Option<SequenceState>>;

/// What is known of the values that a sequence has given.
#[derive(Default)]
pub struct Draws {
    position: Option<SequenceState>,
    /// The least and the greatest in each of its columns, unless no row can be from after `position`.
    ids: Vec<i64>,
}

/// The sequences that are to be made.
pub type Surveyed = BTreeMap<UpstreamSequence, Draws>;

/// Reads the sequences of `tables`, and those that the application calls by itself.
pub async fn read(connection: &mut Connection, tables: &[Described]) -> Result<Positions> {
    let uses = tables.iter().flat_map(|(_, it)| &it.sequences);
    let mut sequences = Vec::from_iter(uses.map(|used| (used.sequence.clone(), false)));
    if !tables.is_empty() {
        sequences.extend(UpstreamSequence::fetch_unowned(connection).await?);
    }
    let mut positions = Positions::new();
    for (sequence, may_be_anothers) in sequences {
        let (name, mut position) = (sequence.qualified(), None);
        let by_usage = format!(
            "SELECT it, true FROM pg_sequence_last_value({}) it WHERE it IS NOT NULL",
            literal(&name)
        );
        for sql in [format!("SELECT last_value, is_called FROM {name}"), by_usage] {
            match connection.query(&sql).await.map(|rows| rows.concat()).as_deref() {
                Ok([value, is_called]) => {
                    position = Some(SequenceState {
                        last_value: number(value)?,
                        is_called: is_called == "t",
                    });
                    break;
                }
                Err(error) if is_passing(error) => return Err(error.clone()),
                _ => {}
            }
        }
        // One that feeds only a table which is not followed is no loss.
        if position.is_some() || !may_be_anothers {
            positions.insert(sequence, position);
        }
    }
    Ok(positions)
}

/// Adds what has been noted, and what the rows tell, to the `positions` that have just been read. Gives the sequences
/// of which too little is known as losses. One that can go on after its ids is a loss of the kind `unread`.
pub async fn survey(
    term: &Term,
    tables: &[Described],
    mut positions: Positions,
    unread: Kind,
) -> Result<(Surveyed, Vec<Loss>)> {
    let uses =
        || tables.iter().flat_map(|(shape, it)| it.sequences.iter().map(move |used| (shape, used)));
    let noted = BTreeMap::from_iter(tables.iter().flat_map(|(_, it)| it.positions.clone()));
    let is_drained = tables.iter().any(|(_, it)| it.has_last_commits);
    for sequence in uses().map(|(_, used)| &used.sequence).chain(noted.keys()) {
        positions.entry(sequence.clone()).or_default();
    }
    let (mut drawn, mut losses) = (Surveyed::new(), Vec::new());
    for (sequence, read) in positions {
        let (position, mut columns) = (read.or(noted.get(&sequence).copied()), Vec::new());
        if read.is_none() || !is_drained {
            for (shape, used) in Vec::from_iter(uses().filter(|(_, it)| it.sequence == sequence)) {
                columns.push(extremes(term, shape, used, position.is_none()).await?);
            }
        }
        if position.is_none() {
            let what = format!("sequence {} cannot be read at the upstream", sequence.qualified());
            if columns.is_empty() || columns.contains(&None) || sequence.options.ends_with("CYCLE")
            {
                losses.push(
                    Kind::Sequences.loss(format!("{what}, and no column tells where it stands")),
                );
                continue;
            }
            losses.push(unread.loss(format!(
                "{what}, so it goes on after the ids in its columns, and may give those of deleted rows again"
            )));
        }
        let ids = columns.into_iter().flatten().flatten().collect();
        drawn.insert(sequence, Draws { position, ids });
    }
    Ok((drawn, losses))
}

/// The least and the greatest value that a column has from a sequence, if it shows them. Text is searched only if `is_needed`.
async fn extremes(
    term: &Term,
    shape: &Shape,
    used: &SequenceUse,
    is_needed: bool,
) -> Result<Option<Vec<i64>>> {
    let (table, column) = (term.editor().await?.table(shape)?, quote_ident(&used.column));
    let id = match table.column_named(&used.column).map(|it| table.columns[it].ty.is_integer()) {
        Some(true) if used.is_legible => column,
        Some(false) if used.is_legible && is_needed && !used.sequence.options.contains('-') => {
            format!("substring({column}::text FROM '[0-9]+')::int8")
        }
        _ => return Ok(None),
    };
    let name = shape.name();
    match query::rows(
        term,
        &format!("SELECT (SELECT min({id}) FROM {name}), (SELECT max({id}) FROM {name})"),
    )
    .await
    {
        Ok(rows) => {
            Ok(Some(rows.iter().flat_map(|row| row.iter()).filter_map(|it| it.as_int()).collect()))
        }
        Err(error) if is_interruption(&error) => Err(error),
        Err(_) => Ok(None),
    }
}

/// Stages the sequences that are not there yet, and gives those that Weir cannot have.
pub fn stage(editor: &mut Editor, tables: &[Described], drawn: &Surveyed) -> Vec<Loss> {
    let uses =
        tables.iter().flat_map(|(shape, it)| it.sequences.iter().map(move |used| (shape, used)));
    let is_published = |(shape, used): &(&Shape, &SequenceUse)| {
        shape.columns.iter().any(|it| it.name == used.column)
    };
    let owners = uses.filter(|(_, used)| used.is_owned).filter(is_published);
    let owners = BTreeMap::from_iter(owners.map(|owner| (&owner.1.sequence, owner)));
    let loss = |sequence: &UpstreamSequence| {
        let error = make(editor, sequence, owners.get(sequence).copied()).err()?;
        Some(Kind::Sequences.loss(format!(
            "sequence {} cannot be made: {}",
            sequence.qualified(),
            error.message
        )))
    };
    drawn.keys().filter_map(loss).collect()
}

fn make(
    editor: &mut Editor,
    sequence: &UpstreamSequence,
    owner: Option<(&Shape, &SequenceUse)>,
) -> Result<()> {
    let (name, UpstreamSequence { type_name, options, .. }) = (sequence.qualified(), sequence);
    let owned_by = match editor.named(&sequence.schema, &sequence.name) {
        Some(Object::Sequence(local)) => local.owner.map(|(table, _)| table),
        Some(_) => {
            return Err(Error::new(SqlState::DUPLICATE_TABLE, "another relation has its name"));
        }
        None => None,
    };
    editor.ensure_schema(&sequence.schema)?;
    let create = format!("CREATE SEQUENCE IF NOT EXISTS {name} AS {type_name} {options}");
    let Some((shape, used)) = owner else { return editor.run(&create) };
    let (table, column) = (shape.name(), quote_ident(&used.column));
    if owned_by == Some(editor.table(shape)?.id) {
        Ok(())
    } else if used.identity.is_empty() {
        editor.run(&create)?;
        editor.run(&format!("ALTER SEQUENCE {name} OWNED BY {table}.{column}"))
    } else {
        let when = if used.identity == "a" { "ALWAYS" } else { "BY DEFAULT" };
        let identity = format!("GENERATED {when} AS IDENTITY (SEQUENCE NAME {name} {options})");
        editor.run(&format!("ALTER TABLE {table} ALTER {column} ADD {identity}"))
    }
}

/// Has each sequence go on from beyond its draws, and beyond what it has given here if it was here already.
pub async fn advance(term: &Term, drawn: &Surveyed) -> Result<()> {
    let editor = term.editor().await?;
    let restart = |(sequence, draws): (&UpstreamSequence, &Draws)| {
        let Object::Sequence(local) = editor.named(&sequence.schema, &sequence.name)? else {
            return None;
        };
        let own = editor.draft().origin().state.sequence_state(local.id).filter(|it| it.is_called);
        Some(Command::Restart { sequence: local.id, state: draws.furthest(&local, own)? })
    };
    term.submit(ApplierCommand::Fence, drawn.iter().filter_map(restart).collect()).await
}

impl Draws {
    fn furthest(&self, local: &Sequence, own: Option<SequenceState>) -> Option<SequenceState> {
        let (range, step) =
            (i128::from(local.min)..=i128::from(local.max), i128::from(local.increment));
        let next = |it: &SequenceState| i128::from(it.last_value) + i128::from(it.is_called) * step;
        // Beside the upstream's position, an id means nothing if the sequence may have wrapped, or if it is a marker at the very end.
        let counts = |id: &SequenceState| match self.position {
            Some(_) => !local.cycle && range.contains(&next(id)),
            None => true,
        };
        let ids = self.ids.iter().filter(|&&id| range.contains(&id.into()));
        let ids =
            ids.map(|&last_value| SequenceState { last_value, is_called: true }).filter(counts);
        ids.chain(own).chain(self.position).max_by_key(|it| next(it) * step.signum())
    }
}
