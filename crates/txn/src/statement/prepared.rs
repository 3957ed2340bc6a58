//! One session's statement. Its binding may be replaced, but never by one that its client could tell apart.

use std::mem::discriminant;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use weir_plan::OutputColumn;
use weir_sql::{Effect, Statement};
use weir_types::datetime::Zone;
use weir_types::{Budget, Error, Lease, Result, SqlState, Type, prefetch_value};

use super::binding::{Binding, LastBinding};
use super::source::{KEPT_PATHS, Source};
use crate::footprint::COLUMN_BYTES;

/// About what a prepared statement takes for itself.
pub(super) const PREPARED_BYTES: usize = 256;
/// The most columns whose descriptions are loaded ahead of a read.
const PREFETCHED_COLUMNS: usize = 12;

/// What a client knows of a statement. Sessions share it, so that a read finds it in the processor's cache.
#[derive(PartialEq)]
pub(super) struct Signature {
    params: Vec<Type>,
    columns: Option<Vec<OutputColumn>>,
}

impl Signature {
    fn shared_by(self, source: &Source) -> Arc<Signature> {
        let mut last = source.signature.lock();
        let shared = last.upgrade().filter(|last| **last == self).unwrap_or_else(|| Arc::new(self));
        *last = Arc::downgrade(&shared);
        shared
    }
}

/// A statement that a session can run. Its parameters and columns never change.
pub struct Prepared {
    /// What it is bound from.
    pub source: Arc<Source>,
    /// Kept here as well as in the source, so that reads on different threads share no lock.
    pub binding: Mutex<LastBinding>,
    signature: Arc<Signature>,
    /// The time zone that it was prepared in, if it depends on that.
    zone: Option<Zone>,
    are_params_open: AtomicBool,
    has_stale_params: AtomicBool,
    /// About what its source and its binding take, unless the binding has a lease of its own.
    bytes: usize,
    kept: OnceLock<Lease>,
}

impl Prepared {
    /// A statement with its first binding.
    pub fn new(
        source: Arc<Source>,
        binding: impl Into<LastBinding>,
        columns: Option<Vec<OutputColumn>>,
    ) -> Arc<Prepared> {
        let binding = binding.into();
        let zone = source.literal_zone.clone().or_else(|| binding.zone.clone());
        let signature = Signature { params: binding.params.clone(), columns }.shared_by(&source);
        let bytes = source.bytes + if binding.lease.is_some() { 0 } else { binding.bytes };
        let (binding, kept) = (Mutex::new(binding), OnceLock::new());
        Arc::new(Prepared {
            source,
            binding,
            signature,
            zone,
            are_params_open: AtomicBool::new(false),
            has_stale_params: AtomicBool::new(false),
            bytes,
            kept,
        })
    }

    /// The zone that its literals were read in, if they depend on one.
    pub fn zone(&self) -> Option<&Zone> {
        self.zone.as_ref()
    }

    /// The zone that its literals were read in, unless they would mean the same in `zone`.
    pub fn zone_other_than(&self, zone: &Zone) -> Option<&Zone> {
        self.zone.as_ref().filter(|own| *own != zone)
    }

    /// Starts to load what a read of it needs. A site has hundreds of statements, so most have left the processor's
    /// cache by their next turn, and each of these parts would otherwise be waited for by itself.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_value(&*self.signature);
        if let Some(binding) = self.binding.lock().whole() {
            prefetch_value(&**binding);
            binding.view_read.as_deref().inspect(|read| prefetch_value(*read));
        }
        self.params().first().inspect(|ty| prefetch_value(*ty));
        self.columns().inspect(|all| prefetch_value(&all[..all.len().min(PREFETCHED_COLUMNS)]));
    }

    /// The binding that it was last run by, or else prepared with.
    pub fn last_binding(&self) -> LastBinding {
        self.binding.lock().clone()
    }

    /// Says whether its caller still has the parameters as text, and has told no client their types. A
    /// catalog that would give them other types then makes it [outdated](Self::outdated).
    pub fn set_params_open(&self, are_open: bool) {
        self.are_params_open.store(are_open, Relaxed);
    }

    /// Whether the types of its parameters may still change.
    pub fn are_params_open(&self) -> bool {
        self.are_params_open.load(Relaxed)
    }

    /// Notes that its parameters' types were inferred from a schema that may have been replaced already. A
    /// catalog that gives them other types makes it [outdated](Self::outdated), since the old ones could round a value.
    pub fn mark_params_stale(&self) {
        self.has_stale_params.store(true, Relaxed);
    }

    /// Whether it was [marked](Self::mark_params_stale).
    pub fn has_stale_params(&self) -> bool {
        self.has_stale_params.load(Relaxed)
    }

    /// Whether its client left the type of this parameter to be inferred.
    pub fn infers_param(&self, index: usize) -> bool {
        self.source.declared.get(index).is_none_or(|ty| *ty == Type::Unknown)
    }

    /// Charges `budget` for as long as it lives. Its source is charged for once, whoever shares it.
    pub fn charge(&self, budget: &Budget, name: &str) -> Result<()> {
        let charge = |kept: &OnceLock<Lease>, bytes| {
            if kept.get().is_none() {
                let _ = kept.set(budget.charge(bytes).map_err(|_| too_many_prepared())?);
            }
            Ok(())
        };
        charge(&self.source.kept, self.bytes)?;
        // A plan that depends on a session's settings, or is too large to cache, is this one's alone.
        let binding = self.binding.lock().clone();
        let is_shared = binding.zone.is_none()
            && !binding.reads_settings
            && (1..KEPT_PATHS).contains(&self.source.latest.lock().len());
        let plan = if is_shared { 0 } else { self.bytes - self.source.bytes };
        let columns = COLUMN_BYTES * self.columns().map_or(0, <[_]>::len);
        charge(&self.kept, PREPARED_BYTES + name.len() + columns + plan)
    }

    /// What someone must count who keeps it for long. One that has been [charged for](Self::charge) is counted already.
    pub fn uncounted_bytes(&self) -> usize {
        if self.kept.get().is_some() { 0 } else { self.bytes }
    }

    /// A number that is the same for two statements, while both live, only if they share their memory.
    pub fn identity(&self) -> usize {
        std::ptr::from_ref(&**self.binding.lock()).addr()
    }

    /// The error for a statement whose description the catalog has made untrue.
    pub fn outdated() -> Error {
        Error::new(SqlState::FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
            .with_hint("Prepare the statement again.")
    }

    /// Takes a newer binding, provided that clients could not tell, and that it is run in the same way. That has been chosen
    /// by the old one, and a query that locks the rows of a table goes the way of a write.
    pub fn rebind(&self, binding: Arc<Binding>) -> Result<Arc<Binding>> {
        let mut current = self.binding.lock();
        let (new, old) = (&binding.statement, &current.statement);
        let is_run_alike = discriminant(new) == discriminant(old) || new.writes() && old.writes();
        if new.columns() != old.columns() || !is_run_alike {
            return Err(Prepared::outdated());
        }
        *current = binding.clone().into();
        Ok(binding)
    }

    /// The types of its parameters.
    pub fn params(&self) -> &[Type] {
        &self.signature.params
    }

    /// The columns of its result, if it returns rows.
    pub fn columns(&self) -> Option<&[OutputColumn]> {
        self.signature.columns.as_deref()
    }

    /// The text that it was parsed from.
    pub fn text(&self) -> &str {
        self.source.parsed.text()
    }

    /// Whether its text has no statement in it.
    pub fn is_empty(&self) -> bool {
        matches!(self.binding.lock().statement, Statement::Empty)
    }

    /// Whether it is a SELECT or the like that writes nothing, though it may lock the rows of tables.
    pub fn is_any_query(&self) -> bool {
        let statement = &self.binding.lock().statement;
        matches!(statement, Statement::Query { .. } | Statement::Chain { .. })
            && !statement.writes()
    }

    /// Whether it is such a query, and locks no row of a table.
    pub fn is_query(&self) -> bool {
        matches!(self.binding.lock().statement, Statement::Query { .. })
    }

    /// Whether it is a query with `FOR UPDATE` or the like.
    pub fn is_locking(&self) -> bool {
        self.binding.lock().is_locking()
    }

    /// Whether a query of the same transaction could give other rows after it than before.
    pub fn may_change_what_queries_give(&self) -> bool {
        use Statement::{Close, Commit, CopyOut, Declare, Fetch, Query, Rollback, RollbackTo};
        !matches!(
            self.binding.lock().statement,
            Query { .. }
                | CopyOut { .. }
                | Declare { .. }
                | Fetch { .. }
                | Close(_)
                // No portal that outlives these was opened after anything that they undo.
                | Commit { .. }
                | Rollback { .. }
                | RollbackTo(_)
        )
    }

    /// Whether it only reads, writes or locks rows, and so may as well be cancelled if its client leaves.
    pub fn is_abandonable(&self) -> bool {
        use Statement::{
            Chain, CopyOut, Declare, Delete, Execute, Explain, Fetch, Insert, Lock, Perform, Query,
            Truncate, Update,
        };
        matches!(
            self.binding.lock().statement,
            Insert(_)
                | Update(_)
                | Delete(_)
                | Chain { .. }
                | Execute { .. }
                | Fetch { .. }
                | Perform { .. }
                | Query { .. }
                | CopyOut { .. }
                | Declare { .. }
                | Explain(..)
                | Truncate(_)
                | Lock { .. }
        )
    }

    /// Whether it opens a transaction even when it is alone, which may then conflict.
    pub fn defers_its_effect(&self) -> bool {
        matches!(self.binding.lock().statement, Statement::Perform { effect, .. } if effect.is_deferred())
    }

    /// Whether it is `COPY ... FROM STDIN`.
    pub fn is_copy_in(&self) -> bool {
        matches!(self.binding.lock().statement, Statement::CopyIn(_))
    }

    /// The name of the statement that it runs, if it is an `EXECUTE`.
    pub fn executes(&self) -> Option<String> {
        match &self.binding.lock().statement {
            Statement::Execute { name, .. } => Some(name.clone()),
            _ => None,
        }
    }

    /// What becomes of it when its batch is run again. For an `EXECUTE`, ask what that runs.
    pub fn repetition(&self) -> Repetition {
        match &self.binding.lock().statement {
            Statement::Prepare { .. } | Statement::CancelMigration(_) => Repetition::Needless,
            Statement::Deallocate(_) => Repetition::Closes,
            Statement::Perform { effect: Effect::SetValue, .. } => Repetition::Impossible,
            _ => Repetition::Due,
        }
    }
}

/// Whether a statement is run again after a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repetition {
    /// The rollback undid all that it did.
    Due,
    /// The rollback left it alone, and it depends on no data.
    Needless,
    /// Likewise, but it frees names, by which other statements may have gone.
    Closes,
    /// It has had an effect that no rollback undoes.
    Impossible,
}

/// The error for a session that has no room for another statement.
pub fn too_many_prepared() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail("Connections and prepared statements have taken their share of this worker.")
        .with_hint("Close some prepared statements, or raise --memory.")
}
