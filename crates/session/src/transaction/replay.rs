//! Saves a migration that mends some rows before its first DDL, as in `UPDATE ... WHERE x IS NULL; ALTER ... SET NOT NULL`.
//!
//! Nothing tells that update from an application's, so its table is not locked until the DDL, and by then any write of
//! the table has defeated it. But its client has learned only a count. So it is run again under the lock, and if the
//! count is the same, the transaction cannot be told from one that began there.
//!
//! For that it must do nothing but write rows, and find its session as it was the first time.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_exec::SavedValues;
use weir_log::Step;
use weir_plan::{LockMode, ObjectId, Relations};
use weir_sql::Statement;
use weir_txn::outcome::{Outcome, Tag};
use weir_txn::statement::{Binding, Prepared, Source};
use weir_types::{Lease, Result, SqlState, Type, Value};

use crate::settings::Values;
use crate::{Input, Session};

/// The most statements that are kept, and the most bytes of text and parameters for each.
const MAX_STATEMENTS: usize = 16;
const MAX_BYTES: usize = 4 << 10;

/// What a transaction has done before its first DDL.
#[derive(Default)]
pub(super) struct Replay {
    writes: Vec<Write>,
    /// The relations that those have used.
    used: Relations,
    /// Their memory.
    lease: Option<Lease>,
    /// The relations whose rows its client has seen.
    shown: Relations,
    /// Whether it has done something that cannot be repeated unnoticed.
    is_impossible: bool,
}

struct Write {
    statement: Kept,
    types: Vec<Type>,
    relations: Relations,
    input: Input,
    surroundings: Surroundings,
    told: Tag,
}

/// A statement's tree and plan take 20 KiB or more, in each of thousands of open transactions, and hardly any is repeated.
enum Kept {
    /// With the types that its client declared.
    Text(Arc<str>, Vec<Type>),
    /// One that was part of another, such as a `PREPARE`.
    Tree(Arc<Source>),
}

/// All that a statement can read of its session, and that a later one can change.
#[derive(Clone)]
struct Surroundings {
    settings: Values,
    custom_names: Arc<BTreeSet<String>>,
    draws: SavedValues,
}

impl Replay {
    pub fn note_query(&mut self, binding: &Binding) {
        let is_shown = |(id, mode)| mode == LockMode::RowExclusive && binding.relations.names(id);
        self.is_impossible |= self.used.iter().any(is_shown);
        self.shown.extend(binding.relations.iter());
    }

    pub fn give_up(&mut self) {
        *self = Replay { is_impossible: true, ..Replay::default() };
    }
}

impl Session {
    /// Runs a write of a transaction that has no DDL yet, and keeps it if it could be repeated.
    pub(super) async fn write_for_replay(
        &mut self,
        (statement, binding): (&Prepared, Arc<Binding>),
        input: &Input,
        is_fresh: bool,
    ) -> Result<Outcome> {
        let surroundings = self.surroundings();
        let result = self.run_bound_write((statement, binding.clone()), input, is_fresh).await;
        let bytes =
            statement.text().len() + input.params().iter().map(Value::heap_size).sum::<usize>();
        let is_repeatable =
            matches!(binding.statement, Statement::Update(_) | Statement::Delete(_))
                && bytes <= MAX_BYTES
                && statement.zone().is_none()
                && self.is_plain_block()
                && !binding.effects.is_lasting()
                && self.last_values.save() == surroundings.draws;
        let source = &statement.source;
        let (kept, bytes) = match source.parsed.own_text() {
            Some(text) => (Kept::Text(text.clone(), source.declared.clone()), bytes),
            None => (Kept::Tree(source.clone()), bytes + source.bytes),
        };
        let (lease, replay) = (self.lease(), &mut self.data().replay);
        match &result {
            Ok(Outcome::Done(tag))
                if is_repeatable
                    && !replay.is_impossible
                    && replay.writes.len() < MAX_STATEMENTS
                    && replay.lease.get_or_insert(lease).grow(bytes).is_ok() =>
            {
                replay.writes.push(Write {
                    statement: kept,
                    types: statement.params().to_vec(),
                    relations: binding.relations.clone(),
                    input: input.clone(),
                    surroundings,
                    told: *tag,
                });
                replay.used.extend(binding.relations.iter());
            }
            _ => replay.give_up(),
        }
        result
    }

    fn is_plain_block(&self) -> bool {
        self.transaction.as_ref().is_some_and(|open| open.explicit && open.depth() == 0)
    }

    /// Like [`refresh`](Self::refresh), but repeats the transaction's writes at `step` if that can get it there.
    pub(super) async fn refresh_or_replay(&mut self, step: Arc<Step>) -> Result<()> {
        let conflict = match self.refresh(step.clone()).await {
            Err(error) if error.code == SqlState::SERIALIZATION_FAILURE => error,
            outcome => return outcome,
        };
        let (is_plain, data) = (self.is_plain_block(), self.data());
        let Replay { writes, shown, is_impossible, .. } = std::mem::take(&mut data.replay);
        data.replay.give_up();
        // The reads of a batch that became this transaction were not noted.
        if !is_plain || is_impossible || writes.is_empty() || data.is_torn || data.may_be_stale {
            return Err(conflict);
        }
        let transaction = &mut data.workspace.transaction;
        let unseen =
            transaction.tables().into_iter().filter(|&it| !shown.names(ObjectId::Table(it)));
        let unseen = BTreeSet::from_iter(unseen);
        transaction.undo_writes();
        transaction.forget_reads(&unseen);
        data.draft = None;
        self.refresh(step).await?;
        for write in writes {
            let present = self.surroundings();
            self.set_surroundings(write.surroundings.clone());
            let is_same = Box::pin(self.repeat_write(&write)).await;
            self.set_surroundings(present);
            if !is_same? {
                return Err(conflict);
            }
        }
        Ok(())
    }

    /// Runs `write` again, and says whether its names meant the same and its client would have been told the same.
    async fn repeat_write(&mut self, write: &Write) -> Result<bool> {
        let source = match &write.statement {
            Kept::Text(text, declared) => Box::pin(self.parse(text, declared)).await?[0].clone(),
            Kept::Tree(source) => source.clone(),
        };
        let statement = Box::pin(self.bind(&source)).await?;
        if statement.params() != write.types {
            return Ok(false);
        }
        let binding = self.admit(&statement, Some(&write.input)).await?;
        if binding.relations != write.relations || binding.effects.is_lasting() {
            return Ok(false);
        }
        match Box::pin(self.run_bound_write((&statement, binding), &write.input, true)).await {
            Err(error) if !super::depends_on_rows(&error) => Err(error),
            outcome => Ok(matches!(outcome, Ok(Outcome::Done(tag)) if tag == write.told)),
        }
    }

    fn surroundings(&self) -> Surroundings {
        Surroundings {
            settings: self.settings.current.clone(),
            custom_names: self.custom_settings.names.clone(),
            draws: self.last_values.save(),
        }
    }

    fn set_surroundings(&mut self, Surroundings { settings, custom_names, draws }: Surroundings) {
        (self.settings.current, self.custom_settings.names) = (settings, custom_names);
        self.last_values.restore(&draws);
    }
}
