//! What a stretch of the log wrote, and the verdicts that it gave.
//!
//! A change writes a token for each leading-column prefix of each index of its table, for the row
//! before and the row after. A keyed read is one such token, so it meets exactly the changes that
//! would have altered its result, inserts included. A row that gives up its key in a unique index writes
//! one more, which is all that a read of the key's presence meets. A span may shed a table's tokens to save
//! memory, and then any write to that table meets every read of it, and any loss of a key every read of a presence.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_cluster::{Backfill, ClusterState, Command, CommitRequestId};
use weir_plan::{Catalog, Constraint, Index, LockMode, Object, ObjectId, Read, Relations, Table};
use weir_planted::Bug;
use weir_types::{Change, HashMap, IndexId, Key, PackedRow, Position, TableId};
use xxhash_rust::xxh3::{Xxh3, xxh3_128_with_seed};

use crate::verdict::Verdict;

/// To hash each prefix of a shorter key from its start is quicker than to set up a hash that goes on.
const LONG_KEY_BYTES: usize = 512;

/// Stands for the rows with certain values in the leading columns of an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token([u64; 2]);

/// Tells the tokens of one index from those of the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Salt(u64);

impl From<IndexId> for Salt {
    fn from(index: IndexId) -> Self {
        Self(u64::from(index.0))
    }
}

impl Token {
    pub(crate) const MAX: Token = Token([u64::MAX; 2]);

    pub(crate) fn new(salt: impl Into<Salt>, prefix: &[u8]) -> Self {
        Self::hash(prefix, salt.into().0)
    }

    /// Gives `visit` the token of each run of leading columns of `key`, in time that is linear in its length.
    pub(crate) fn for_prefixes(salt: impl Into<Salt>, key: &Key, mut visit: impl FnMut(Token)) {
        let (salt, mut end) = (salt.into(), 0);
        if key.as_bytes().len() < LONG_KEY_BYTES {
            for column in key.columns() {
                end += column.len();
                visit(Token::new(salt, &key.as_bytes()[..end]));
            }
            return;
        }
        let mut hasher = Xxh3::with_seed(salt.0);
        for column in key.columns() {
            hasher.update(column);
            visit(Self::of_hash(hasher.digest128()));
        }
    }

    /// Stands for a row's giving up `key`.
    fn of_loss(salt: Salt, key: &[u8]) -> Self {
        Self::hash(key, !salt.0)
    }

    /// Stands for all the rows of `table` being replaced at once, with no change for each.
    pub(crate) fn of_renewal(table: TableId) -> Self {
        Self::hash(&[], u64::from(table.0))
    }

    /// The token that `read`, which is of `key` in some index, depends on.
    pub(crate) fn of_read(read: &Read, index: impl Into<Salt>, key: &Key) -> Self {
        match read {
            Read::Presence(..) => Self::of_loss(index.into(), key.as_bytes()),
            _ => Self::new(index, key.as_bytes()),
        }
    }

    fn hash(bytes: &[u8], seed: u64) -> Self {
        Self::of_hash(xxh3_128_with_seed(bytes, seed))
    }

    fn of_hash(hash: u128) -> Self {
        Self([hash as u64, (hash >> 64) as u64])
    }
}

/// The key that a row of `table` has in `columns`.
fn key_of(row: &PackedRow, table: &Table, columns: &[usize]) -> Key {
    row.key_or(columns, |column| table.columns[column].missing.clone())
}

/// Whether `change` has a row of `table` give up its key in a unique index.
fn loses_a_key(change: &Change, table: &Table, catalog: &Catalog) -> bool {
    let (Some(before), Some(after)) = (&change.before, &change.after) else {
        return change.before.is_some();
    };
    let mut unique = catalog.indexes_of(table.id).iter().filter(|index| index.unique);
    unique.any(|it| key_of(before, table, &it.columns) != key_of(after, table, &it.columns))
}

/// Each map gives the last position at which its key was written.
#[derive(Default)]
pub struct Span {
    /// The last position that this span covers.
    pub last: Position,
    /// The last position at which the catalog changed in any way.
    pub catalog: Position,
    /// The last at which a type, a function or a schema did, so that an expression might be bound differently.
    pub meanings: Position,
    pub schemas: HashMap<TableId, Position>,
    /// The relations that were [changed](Relations::changed) in a way that even a reader could tell.
    pub redefined: HashMap<ObjectId, Position>,
    pub tables: HashMap<TableId, Position>,
    /// The tables in which a row has given up its key in a unique index.
    pub losses: HashMap<TableId, Position>,
    /// The indexes that were dropped here, from tables that kept their rows. Open transactions may have read through
    /// them, so changes go on writing their tokens for as long as that is remembered.
    pub dropped: Vec<Arc<Index>>,
    /// For each of `tables`, unless they have been shed.
    pub tokens: HashMap<TableId, HashMap<Token, Position>>,
    pub verdicts: HashMap<CommitRequestId, Verdict>,
}

impl Span {
    pub fn new(position: Position) -> Self {
        Self { last: position, ..Self::default() }
    }

    pub fn token_count(&self) -> usize {
        self.tokens.values().map(HashMap::len).sum()
    }

    pub fn has_shed_tokens(&self) -> bool {
        self.tokens.len() < self.tables.len()
    }

    /// Records a write of `table` at the last position, and gives its tokens unless they have been shed.
    fn touch(&mut self, table: TableId) -> Option<&mut HashMap<Token, Position>> {
        if self.tables.insert(table, self.last).is_none() {
            self.tokens.insert(table, HashMap::default());
        }
        self.tokens.get_mut(&table)
    }

    /// When `token` of `table` was last written, or may have been.
    pub fn written(&self, table: TableId, token: Token) -> Option<Position> {
        let any_row = *self.tables.get(&table)?;
        self.tokens.get(&table).map_or(Some(any_row), |tokens| tokens.get(&token).copied())
    }

    /// When what `read` of `table` went by was last written, or may have been. `token` is the one that it depends on.
    pub fn altered(&self, table: TableId, read: &Read, token: Token) -> Option<Position> {
        match read {
            Read::Presence(..) if !self.tokens.contains_key(&table) => {
                self.losses.get(&table).copied()
            }
            _ => self.written(table, token),
        }
    }

    /// Records changes at the last position, shedding a table's tokens rather than exceed `max_tokens`.
    /// They write tokens for the indexes of `catalog`, and for those `dropped` from it.
    pub fn write(
        &mut self,
        changes: &[Change],
        (catalog, dropped): (&Catalog, &[Arc<Index>]),
        max_tokens: usize,
    ) {
        for run in changes.chunk_by(|a, b| a.table == b.table) {
            let table = catalog.table(run[0].table).expect("accepted changes have a table");
            let dropped = dropped.iter().filter(|index| index.table == table.id);
            let indexes = catalog.indexes_of(table.id).iter().chain(dropped);
            let indexes = indexes.map(|index| (Salt::from(index.id), &index.columns, index.unique));
            if run.iter().any(|change| loses_a_key(change, table, catalog)) {
                self.losses.insert(table.id, self.last);
            }
            let own = self.touch(table.id).map_or(0, |tokens| tokens.len());
            let room = max_tokens.saturating_sub(self.token_count() - own);
            for change in run {
                let Some(tokens) = self.tokens.get_mut(&table.id) else { break };
                if tokens.len() > room {
                    self.tokens.remove(&table.id);
                    break;
                }
                for (salt, columns, is_unique) in indexes.clone() {
                    let key = |row: &Option<PackedRow>| Some(key_of(row.as_ref()?, table, columns));
                    let after = key(&change.after);
                    let lost = key(&change.before).filter(|key| Some(key) != after.as_ref());
                    if let Some(key) = lost.as_ref().filter(|_| is_unique) {
                        tokens.insert(Token::of_loss(salt, key.as_bytes()), self.last);
                    }
                    for key in lost.iter().chain(&after) {
                        Token::for_prefixes(salt, key, |it| _ = tokens.insert(it, self.last));
                    }
                }
            }
        }
    }

    /// Records, at the last position, each table whose writers must now act differently.
    ///
    /// Plain indexes ask nothing of a writer, and a view only of those that have read it.
    pub fn edit(&mut self, before: &Catalog, after: &Catalog) {
        if before.version() == after.version() {
            return;
        }
        self.catalog = self.last;
        let is_used_by_expressions =
            |it: &&Object| matches!(it, Object::Enum(_) | Object::Domain(_) | Object::Routine(_));
        let [old, new] = [before, after].map(|it| it.objects().filter(is_used_by_expressions));
        if before.namespaces() != after.namespaces() || !old.eq(new) {
            self.meanings = self.last;
        }
        if Bug::SkipCheckOfRelations.is_planted() {
            return;
        }
        for (relation, mode) in Relations::changed(before, after).iter() {
            if mode == LockMode::AccessExclusive {
                self.redefined.insert(relation, self.last);
            } else if let ObjectId::Table(table) = relation {
                self.schemas.insert(table, self.last);
            }
        }
        for old in before.tables() {
            let new = after.table(old.id);
            if new != Some(old) {
                self.schemas.insert(old.id, self.last);
            }
            // `TRUNCATE` and bulk loads write rows by giving a table a new primary index.
            if new.is_none_or(|new| new.primary != old.primary) {
                let last = self.last;
                self.losses.insert(old.id, last);
                if let Some(tokens) = self.touch(old.id) {
                    tokens.insert(Token::of_renewal(old.id), last);
                }
                continue;
            }
            let gone = before.indexes_of(old.id).iter().filter(|i| after.index(i.id).is_none());
            self.dropped.extend(gone.cloned());
        }
        let made = after.tables().filter(|table| before.table(table.id).is_none());
        self.schemas.extend(made.map(|table| (table.id, self.last)));
        self.constrain(&Constraint::added(before, after), after);
    }

    /// Records what `commands` ask of writers on behalf of migrations. They have been applied to `state`.
    ///
    /// A writer must have met the constraints that are being added. Old rows are checked once the
    /// migration's indexes are complete, and a writer that looked in one before then may have missed a
    /// row, so it must look again.
    pub fn migrate(&mut self, commands: &[Command], state: &ClusterState) {
        for command in commands {
            let running = match command {
                Command::Declare { base, migration: Some(migration), .. } => {
                    state.migrations.get(&migration.id(*base))
                }
                Command::Backfill(index, Backfill { done: true, .. }) => {
                    state.migrations.values().find(|m| m.backfills.contains_key(index))
                }
                _ => None,
            };
            if let Some(running) = running {
                self.constrain(&running.migration.constraints, &state.catalog);
            }
        }
    }

    fn constrain(&mut self, constraints: &[Constraint], catalog: &Catalog) {
        let tables = constraints.iter().flat_map(|constraint| constraint.tables(catalog));
        self.schemas.extend(tables.map(|table| (table, self.last)));
    }

    /// Extends this span, which has no tokens or verdicts, over the one that follows it.
    pub fn absorb(&mut self, next: Self, catalog: &Catalog) {
        self.last = next.last;
        self.catalog = self.catalog.max(next.catalog);
        self.meanings = self.meanings.max(next.meanings);
        self.redefined.extend(next.redefined);
        self.redefined.retain(|&relation, _| catalog.object(relation).is_some());
        for (ours, theirs) in [
            (&mut self.schemas, next.schemas),
            (&mut self.tables, next.tables),
            (&mut self.losses, next.losses),
        ] {
            ours.extend(theirs);
            ours.retain(|&table, _| catalog.table(table).is_some());
        }
    }
}

#[test]
fn the_prefixes_of_a_long_key_have_the_tokens_that_reads_look_for() {
    use weir_types::Value;
    for length in [0, 1, 15, 100, 239, 240, 241, 256, 1023, 1024, 1025, 70_000] {
        let values = [3, length, 0, 600, length].map(|it| Value::text("x".repeat(it)));
        let read = |width| Token::new(IndexId(7), Key::of(&values[..width]).as_bytes());
        let mut written = Vec::new();
        Token::for_prefixes(IndexId(7), &Key::of(&values), |it| written.push(it));
        assert_eq!(written, Vec::from_iter((1..=values.len()).map(read)), "{length}");
    }
}
