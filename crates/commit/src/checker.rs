//! Turns batches of commit requests into entries, for one unbroken run of one leader.
//!
//! A checker assumes that everything it proposed commits, each at the position that it chose. So
//! its verdicts may be given out only once their entry has committed there. Refusals wait too, and
//! are written in the log beside the entry: they are then backed by a majority, and a delayed copy
//! of a refused commit request is refused again by any later leader.

mod locking;
mod searches;

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use weir_cluster::{ClusterState, Command, CommitRequest, CommitRequestId, Entry, Roster};
use weir_plan::{Index, LockMode, ObjectId, Read};
use weir_planted::Bug;
use weir_types::{Change, IndexId, Key, Position, TableId};

use self::searches::Dependencies;
use super::History;
use super::latest::LatestRows;
use super::ranges::{RecentWrites, Search, Steps};
use super::space::{Rooms, Space};
use super::span::{Span, Token};
use crate::encoded::Encoded;
use crate::locks::{Holders, LockNote, LockService, LogView};
use crate::verdict::{Envelope, Refusal, Verdict};

/// What the voters agree on at one position. Only `entry` goes down the stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The position that it was checked for. At any other it is void.
    pub position: Position,
    /// The entry, as the log stores it.
    pub entry: Encoded,
    /// The commit requests that had no effect, with the reasons.
    pub refused: Vec<(CommitRequestId, Refusal)>,
    /// The last position that the workers can do without.
    pub floor: Position,
    /// The voters from here on, if the entry changes them.
    pub voters: Option<Arc<Roster>>,
    /// Whether no worker can reclaim a [lock](crate::locks) that was last confirmed before this entry.
    pub revokes_locks: bool,
    /// Where workers may have locks from here on.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub lock_note: Option<LockNote>,
    /// Whether it was made again from the stream, which has no refusals and says nothing of locks. A [`History`] starts after it.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub is_from_stream: bool,
    /// The last position that the leader knew to be in a worker's copy of the log.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub held: Position,
}

impl Proposal {
    /// One that has only its `entry`.
    pub fn bare(position: Position, entry: Encoded) -> Self {
        let (refused, floor, voters, revokes_locks, lock_note, is_from_stream, held) =
            Default::default();
        Self {
            position,
            entry,
            refused,
            floor,
            voters,
            revokes_locks,
            lock_note,
            is_from_stream,
            held,
        }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes for position {}", self.entry.size(), self.position)
    }
}

/// The leader's judge of commit requests, for one term.
pub struct Checker {
    /// The state and position after the last proposal.
    state: Arc<ClusterState>,
    position: Position,
    /// One span for each proposal that the history lacks, oldest first.
    proposed: VecDeque<Span>,
    latest: LatestRows,
    writes: RecentWrites,
    dependencies: Dependencies,
    space: Space,
    last_work: u64,
    locks: LockService,
}

/// An entry being filled.
struct Batch<'a> {
    checker: &'a mut Checker,
    history: &'a History,
    entry: Entry,
    changes: Vec<Change>,
    hints: Vec<u8>,
    span: Span,
    /// The indexes that were dropped within the memory of the history.
    dropped: Vec<Arc<Index>>,
    refused: Vec<(CommitRequestId, Refusal)>,
}

impl Checker {
    /// A checker for the entries after `position`, which must be the end of the log.
    pub fn new(position: Position, state: Arc<ClusterState>, history: &History) -> Self {
        let holders = Holders::new(history.lock_areas.as_ref(), &state.placement);
        Self {
            state,
            position,
            proposed: VecDeque::new(),
            latest: LatestRows::default(),
            writes: RecentWrites::new(position),
            dependencies: Dependencies::new(position),
            space: Space::new(position),
            last_work: 0,
            locks: LockService::new(position, holders),
        }
    }

    /// Takes in what the workers say of their disks.
    pub fn observe(&mut self, rooms: Rooms) {
        self.space.observe(rooms, &self.state.placement);
    }

    /// Has it refuse all writes that add rows with this error, or no longer.
    pub fn refuse_rows(&mut self, refusal: Option<weir_types::Error>) {
        self.space.refusal = refusal;
    }

    /// The [work](Entry::work) of the entry that was proposed last.
    pub fn last_work(&self) -> u64 {
        self.last_work
    }

    /// The position of the entry that it will make next.
    pub fn next_position(&self) -> Position {
        self.position.next()
    }

    /// Makes the next entry, and a verdict for each envelope that is not damaged. One with commands
    /// must come alone. Envelopes that are given up are freed before the entry is encoded.
    pub fn propose(
        &mut self,
        history: &History,
        envelopes: impl IntoIterator<Item = impl Borrow<Envelope>>,
        wall_clock_micros: i64,
        floor: Position,
    ) -> (Proposal, Vec<Option<Verdict>>) {
        self.proposed.retain(|span| span.last > history.last());
        self.position = self.position.next();
        let voters_before = self.state.voters.clone();
        let (position, mut batch) = (self.position, self.batch(history, wall_clock_micros));
        let (lock_note, revokes_locks) =
            batch.with_locks(|locks, log| locks.tick(position, wall_clock_micros, log));
        let verdicts =
            envelopes.into_iter().map(|envelope| batch.judge(envelope.borrow())).collect();
        batch.with_locks(|locks, log| locks.work(log));
        let Batch { mut entry, changes, hints, span, refused, .. } = batch;
        (entry.changes, entry.hints) = (changes.into_iter().collect(), hints.into());
        self.writes.close(position, &entry.changes, history.max_row_bytes());
        self.proposed.push_back(span);
        self.last_work = entry.work(&self.state.catalog);
        let voters = Some(self.state.voters.clone()).filter(|voters| *voters != voters_before);
        let bare = Proposal::bare(position, Encoded::of(&entry));
        (Proposal { refused, floor, voters, revokes_locks, lock_note, ..bare }, verdicts)
    }

    /// An empty entry at the last position.
    fn batch<'a>(&'a mut self, history: &'a History, wall_clock_micros: i64) -> Batch<'a> {
        let spans = self.proposed.iter().chain(history.newest_first());
        Batch {
            dropped: spans.flat_map(|span| &span.dropped).cloned().collect(),
            entry: Entry { time: wall_clock_micros, ..Entry::default() },
            changes: Vec::new(),
            hints: Vec::new(),
            span: Span::new(self.position),
            refused: Vec::new(),
            checker: self,
            history,
        }
    }
}

impl Batch<'_> {
    /// The spans that hold anything after `position`, newest first.
    fn after(&self, position: Position) -> impl Iterator<Item = &Span> + Clone {
        let proposed = [&self.span].into_iter().chain(self.checker.proposed.iter().rev());
        proposed.chain(self.history.newest_first()).take_while(move |span| span.last > position)
    }

    fn judge(&mut self, envelope: &Envelope) -> Option<Verdict> {
        let id = envelope.id;
        // It has seen entries that the log has lost, so neither its reads nor its fate can be checked.
        if envelope.head.is_some_and(|head| !self.checker.state.lineage.has(head))
            || envelope.unjudged >= self.span.last
        {
            return Some(Err(Refusal::Unknown));
        }
        if let Some(earlier) = self.after(envelope.unjudged).find_map(|span| span.verdicts.get(&id))
        {
            return Some(earlier.clone());
        }
        if envelope.unjudged < self.history.verdicts_known_after() {
            return Some(Err(Refusal::Unknown));
        }
        let verdict = match envelope.is_withdrawn {
            true => Err(Refusal::withdrawn()),
            false if envelope.expires.is_some_and(|at| at < self.entry.time) => {
                Err(Refusal::Deferred)
            }
            false => self
                .admit(envelope.commit_request.decode()?, envelope.born)
                .map(|()| self.span.last),
        };
        match &verdict {
            Ok(_) => self.entry.ids.push(id),
            Err(Refusal::Deferred) => return Some(verdict),
            Err(refusal) => self.refused.push((id, refusal.clone())),
        }
        self.span.verdicts.insert(id, verdict.clone());
        Some(verdict)
    }

    /// Adds a commit request to the entry, or leaves everything as it was.
    fn admit(&mut self, mut commit_request: CommitRequest, born: Position) -> Result<(), Refusal> {
        // The check of its locks takes out some of its reads.
        let read =
            (!commit_request.only_validates()).then(|| self.rows_read(&commit_request.reads));
        self.check_own_locks(&mut commit_request)?;
        let mut conflict =
            self.conflict(&commit_request).filter(|_| !Bug::SkipConflictCheck.is_planted());
        let snapshot = commit_request.snapshot;
        let missed = self.changed(&commit_request.searches, snapshot);
        if let Some(at) =
            missed.filter(|_| conflict.is_some() || !self.can_backdate(&commit_request))
        {
            return Err(Refusal::Conflict { at: at.max(conflict.unwrap_or(at)) });
        }
        // A redo has what its statement was bound to written in, such as an enum's labels or a function's body.
        if conflict.is_some()
            && self.after(snapshot).all(|span| span.meanings <= snapshot)
            && let Some(amended) =
                self.checker.latest.amend(&commit_request, &self.checker.state.catalog)
            && self.conflict(&amended).is_none()
        {
            (commit_request.changes, conflict) = (amended.changes, None);
        }
        if let Some(at) = conflict {
            return Err(Refusal::Conflict { at });
        }
        self.check_others_locks(&commit_request, born)?;
        let Checker { state, position, space, .. } = &mut *self.checker;
        let mut state = state.clone();
        // Rows that abort a migration need only that it is never published.
        if !commit_request.changes.is_empty() {
            commit_request.commands.retain(|command| {
                !matches!(command, Command::Abort(id, _)
                    if !state.migrations.contains_key(id) && state.abort_reason(*id).is_some())
            });
        }
        for command in &commit_request.commands {
            state.check(command).map_err(Refusal::Rejected)?;
            Arc::make_mut(&mut state).apply_command(command);
        }
        space.admit(&commit_request, &state, (born, *position))?;
        self.release_locks(&commit_request);
        if let Some(read) = read {
            self.note_dependencies(&commit_request, read, missed.is_some());
        }
        self.span.migrate(&commit_request.commands, &state);
        // No one else dropped a table that is missing here, or there would have been a conflict.
        commit_request.changes.retain(|change| state.catalog.table(change.table).is_some());
        self.span.edit(&self.checker.state.catalog, &state.catalog);
        self.dropped.extend(self.span.dropped.iter().cloned());
        let indexes = (&*state.catalog, &self.dropped[..]);
        self.span.write(&commit_request.changes, indexes, self.history.max_tokens());
        // A new catalog may give a table other columns, or other rows.
        if state.catalog.version() != self.checker.state.catalog.version() {
            self.checker.latest = LatestRows::default();
        }
        self.checker.latest.record(&commit_request.changes, &state.catalog);
        self.checker.state = state;
        self.entry.commands.append(&mut commit_request.commands);
        self.entry.notifications.append(&mut commit_request.notifications);
        self.entry.successions.append(&mut commit_request.successions);
        self.changes.append(&mut commit_request.changes);
        self.hints.extend_from_slice(&commit_request.hints);
        Ok(())
    }

    /// The last write after the snapshot to anything that the commit request depends on. That includes
    /// the definition of every table that it writes, and as a rule of those that it reads.
    fn conflict(&self, commit_request: &CommitRequest) -> Option<Position> {
        let (snapshot, catalog) = (commit_request.snapshot, &self.checker.state.catalog);
        if commit_request.reads.is_empty()
            && commit_request.changes.is_empty()
            && commit_request.relations.is_empty()
        {
            return None;
        }
        if snapshot < self.history.writes_known_after() {
            return Some(self.history.writes_known_after());
        }
        let spans = || self.after(snapshot);
        // An object that is missing was dropped since, unless it is the commit request's own creation.
        let missing = || spans().map(|span| span.catalog).max();
        let schema = |table: TableId| match catalog.table(table) {
            Some(_) => spans().find_map(|span| span.schemas.get(&table).copied()),
            None => missing(),
        };
        let any_row = |table: TableId| spans().find_map(|span| span.tables.get(&table).copied());

        let mut tables: Vec<TableId> = commit_request.changes.iter().map(|c| c.table).collect();
        let mut last = self.change_of_relations(commit_request);
        let mut depend = |table: TableId, written: Option<Position>| {
            tables.extend(
                (!commit_request.reads_any_schema || catalog.table(table).is_none())
                    .then_some(table),
            );
            last = last.max(written.filter(|&at| at > commit_request.read_at(table)));
        };
        let mut steps = Steps::default();
        for read in &commit_request.reads {
            match read {
                Read::Schema(table) => depend(*table, None),
                Read::Table(table) => depend(*table, any_row(*table)),
                Read::Key(id, key) | Read::Presence(id, key) | Read::Range(id, key, _) => {
                    match catalog.index(*id) {
                        Some(index) => {
                            let token = Token::of_read(read, *id, key);
                            let mut written = match key.is_empty() {
                                true => any_row(index.table),
                                false => {
                                    spans().find_map(|span| span.altered(index.table, read, token))
                                }
                            };
                            if let Read::Range(.., range) = read {
                                let search = Search {
                                    catalog,
                                    index,
                                    range,
                                    since: commit_request.read_at(index.table),
                                };
                                written =
                                    written.and_then(|at| self.written_in(&search, at, &mut steps));
                            }
                            depend(index.table, written);
                        }
                        None => match self.written_in_dropped(read, (*id, key), snapshot) {
                            Some((table, at)) => depend(table, at),
                            None => return Some(self.span.last),
                        },
                    }
                }
            }
        }
        tables.dedup();
        tables.into_iter().filter_map(schema).chain(last).max().filter(|&at| at > snapshot)
    }

    /// The last write into a range, whose key or table was last written `at` this position.
    fn written_in(&self, search: &Search, at: Position, steps: &mut Steps) -> Option<Position> {
        let writes = &self.checker.writes;
        (at > search.since && !Bug::SkipCheckOfRanges.is_planted()).then_some(())?;
        if at == self.span.last && writes.is_being_written(search, &self.changes, steps) {
            return Some(at);
        }
        Some(writes.last_write(search, steps)?.min(at))
    }

    /// Where one of the commit request's relations was last changed or dropped, or is locked against it. Workers
    /// wait for locks, so this stops only a transaction whose worker was passed over for its silence.
    fn change_of_relations(&self, commit_request: &CommitRequest) -> Option<Position> {
        let (CommitRequest { relations, snapshot, commands, .. }, state) =
            (commit_request, &self.checker.state);
        let mut locks = state.locks.all().iter();
        if locks.any(|it| {
            relations.conflicts_with(&it.held) && !commands.contains(&Command::Unlock(it.owner))
        }) {
            return Some(self.span.last);
        }
        let edited = self.after(*snapshot).map(|span| span.catalog).find(|at| at > snapshot)?;
        let changed = |(relation, mode)| {
            if state.catalog.object(relation).is_none() {
                return Some(edited);
            }
            self.after(*snapshot).find_map(|span| {
                let constrained = match relation {
                    ObjectId::Table(id) if mode >= LockMode::RowExclusive => span.schemas.get(&id),
                    _ => None,
                };
                span.redefined.get(&relation).max(constrained).copied()
            })
        };
        relations.iter().filter_map(changed).max()
    }

    /// For a `read` of `key` in an index that has been dropped: its table, and the last write there that may have
    /// altered the read. `None` if the index is unknown.
    fn written_in_dropped(
        &self,
        read: &Read,
        (index, key): (IndexId, &Key),
        snapshot: Position,
    ) -> Option<(TableId, Option<Position>)> {
        let recent = self.dropped.iter().find(|dropped| dropped.id == index);
        let table = recent.or_else(|| self.history.faded_index(index))?.table;
        let mut spans = self.after(snapshot);
        if recent.is_none() || key.is_empty() {
            return Some((table, spans.find_map(|span| span.tables.get(&table).copied())));
        }
        let written = |token| spans.clone().find_map(|span| span.written(table, token));
        // A renewal replaces the table's indexes, but not those that it had lost.
        let tokens = [Token::of_read(read, index, key), Token::of_renewal(table)];
        Some((table, tokens.into_iter().filter_map(written).max()))
    }
}
