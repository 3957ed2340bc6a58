//! The conflict check, against a log that is only a list.

mod crowds;
mod lapses;
mod locks;
mod presence;
mod ranges;
mod read_locks;
mod relations;
mod space;

use std::sync::Arc;

use weir_cluster::{
    Adjustment, Backfill, ClusterState, Command, CommitRequest, CommitRequestId, Entry, Migration,
    MigrationId,
};
use weir_expr::Expr;
use weir_plan::{
    Column, Constraint, Edit, ForeignKey, Index, Object, ObjectId, Read, Redo, ReferentialAction,
    Revision, Table,
};
use weir_types::{
    Change, Error, IndexId, Key, PackedRow, Position, SqlState, TableId, Type, Value,
};

use super::{Checker, History, Proposal};
use crate::verdict::{Envelope, Refusal, Verdict};

/// `votes (user, story, weight)`, with the primary key `(user, story)` and an index on `story`.
const VOTES: TableId = TableId(20_000);
const PRIMARY: IndexId = IndexId(20_001);
const BY_STORY: IndexId = IndexId(20_002);
const OTHER: TableId = TableId(20_010);
const OTHER_PRIMARY: IndexId = IndexId(20_011);
const NEW_INDEX: IndexId = IndexId(20_020);

pub(crate) fn table(id: TableId, primary: IndexId) -> Table {
    let columns = ["user", "story", "weight"].map(|name| Column::new(name, Type::Int8)).into();
    Table {
        id,
        name: format!("t{id}"),
        belongs: Default::default(),
        columns,
        primary,
        checks: vec![],
        foreign_keys: vec![],
        comment: None,
        derivation: None,
        options: vec![],
        is_shadow: false,
        followed: None,
        on_commit: Default::default(),
        first_id: None,
        default_collation: Default::default(),
        row_security: Default::default(),
    }
}

fn index(id: IndexId, table: TableId, columns: &[usize], unique: bool) -> Edit {
    let (name, columns) = (format!("i{id}"), columns.to_vec());
    Index {
        id,
        name,
        table,
        columns,
        unique,
        ready: true,
        implicit: false,
        partial: None,
        constraint: false,
        held: None,
        replaces: Vec::new(),
        heir_of: None,
        clauses: Default::default(),
        reordered: vec![],
    }
    .into()
}

fn row(values: [i64; 3]) -> PackedRow {
    PackedRow::pack(&values.map(Value::Int))
}

fn insert(table: TableId, values: [i64; 3]) -> Change {
    Change { table, before: None, after: Some(row(values)) }
}

fn key(index: IndexId, values: &[i64]) -> Read {
    Read::Key(index, Key::of(values.iter().copied().map(Value::Int)))
}

fn presence(values: [i64; 2]) -> Read {
    Read::Presence(PRIMARY, Key::of(values.map(Value::Int)))
}

struct Log {
    checker: Checker,
    history: History,
    state: ClusterState,
    time: i64,
    uncommitted: Vec<Proposal>,
    last_entry: Entry,
    /// Every committed change, in order.
    changes: Vec<Change>,
    commit_requests: u64,
}

impl Log {
    fn new(memory_bytes: u64) -> Self {
        let mut log = Self {
            checker: Checker::new(Position(0), Arc::default(), &History::new(Position(0), 0)),
            history: History::new(Position(0), memory_bytes),
            state: ClusterState::default(),
            time: 0,
            uncommitted: Vec::new(),
            last_entry: Entry::default(),
            changes: Vec::new(),
            commit_requests: 0,
        };
        log.command(Command::Init { id: 1, voters: vec![], workers: 1 });
        log.command(Command::Adjust {
            base: 1,
            adjustments: vec![Adjustment::Place(vec![vec![]; 32])],
        });
        log.declare(vec![
            table(VOTES, PRIMARY).into(),
            index(PRIMARY, VOTES, &[0, 1], true),
            index(BY_STORY, VOTES, &[1], false),
            table(OTHER, OTHER_PRIMARY).into(),
            index(OTHER_PRIMARY, OTHER, &[0], true),
        ]);
        log
    }

    /// A transaction on the present snapshot.
    fn begin(&mut self, reads: Vec<Read>, changes: Vec<Change>) -> CommitRequest {
        self.commit_requests += 1;
        let id = CommitRequestId { origin: 1, sequence: self.commit_requests };
        CommitRequest { reads, changes, ..CommitRequest::new(id, self.history.last()) }
    }

    fn propose(&mut self, batch: &[&CommitRequest]) -> Vec<Verdict> {
        let envelopes: Vec<_> = batch.iter().map(|s| Envelope::new(s, s.snapshot)).collect();
        let (proposal, verdicts) =
            self.checker.propose(&self.history, &envelopes, self.time, Position(0));
        self.uncommitted.push(proposal);
        verdicts.into_iter().flatten().collect()
    }

    fn commit(&mut self) {
        for proposal in std::mem::take(&mut self.uncommitted) {
            let (entry, before): (Entry, _) =
                (proposal.entry.decode().unwrap(), self.state.catalog.clone());
            self.state.apply(&entry);
            let step = entry.time - self.last_entry.time;
            self.history.record(&entry, &proposal.refused, step, &before, &self.state);
            self.history.note_locks(proposal.revokes_locks, proposal.lock_note.as_ref());
            self.changes.extend(entry.changes.iter());
            self.last_entry = entry;
        }
    }

    fn submit(&mut self, commit_request: &CommitRequest) -> Verdict {
        let verdict = self.propose(&[commit_request]).remove(0);
        self.commit();
        verdict
    }

    fn write(&mut self, changes: Vec<Change>) -> Position {
        let commit_request = self.begin(vec![], changes);
        self.submit(&commit_request).unwrap()
    }

    fn command(&mut self, command: Command) -> Position {
        let commit_request =
            CommitRequest { commands: vec![command], ..self.begin(vec![], vec![]) };
        self.submit(&commit_request).unwrap()
    }

    fn declare(&mut self, edits: Vec<Edit>) -> Position {
        self.command(Command::Declare {
            base: self.state.catalog.version(),
            edits,
            migration: None,
        })
    }

    /// Elects a leader that has only what was committed.
    fn fail_over(&mut self) {
        self.uncommitted.clear();
        self.checker =
            Checker::new(self.history.last(), Arc::new(self.state.clone()), &self.history);
    }

    fn idle(&mut self, seconds: usize) {
        for _ in 0..seconds * 10 {
            self.time += 100_000;
            self.propose(&[]);
            self.commit();
        }
    }
}

const PLENTY: u64 = 1 << 20;

#[test]
fn a_read_conflicts_exactly_with_the_changes_that_alter_it() {
    let moved = Change { table: VOTES, before: Some(row([1, 2, 0])), after: Some(row([1, 3, 0])) };
    for (read, conflicts) in [
        (key(PRIMARY, &[1, 2]), true),
        (key(PRIMARY, &[1, 3]), true),
        (key(PRIMARY, &[1]), true),
        (key(PRIMARY, &[]), true),
        (key(BY_STORY, &[2]), true),
        (key(BY_STORY, &[3]), true),
        (Read::Table(VOTES), true),
        (key(PRIMARY, &[1, 4]), false),
        (key(PRIMARY, &[2]), false),
        (key(BY_STORY, &[1]), false),
        (Read::Table(OTHER), false),
        (Read::Schema(VOTES), false),
        (presence([1, 2]), true),
        (presence([1, 4]), false),
    ] {
        let mut log = Log::new(PLENTY);
        let early = log.begin(vec![read.clone()], vec![]);
        let at = log.write(vec![moved.clone()]);
        let late = log.begin(vec![read.clone()], vec![]);
        assert_eq!(
            log.submit(&early).err(),
            conflicts.then_some(Refusal::Conflict { at }),
            "{read:?}"
        );
        assert!(log.submit(&late).is_ok(), "{read:?}");
    }
}

#[test]
fn a_keys_presence_outlasts_updates_of_its_row_but_not_a_delete() {
    let mut log = Log::new(PLENTY);
    let [first, second] = [(); 2].map(|()| log.begin(vec![presence([1, 2])], vec![]));
    let (old, new) = (Some(row([1, 2, 0])), Some(row([1, 2, 7])));
    log.write(vec![Change { table: VOTES, before: old, after: new.clone() }]);
    assert!(log.submit(&first).is_ok());
    let at = log.write(vec![Change { table: VOTES, before: new, after: None }]);
    assert_eq!(log.submit(&second), Err(Refusal::Conflict { at }));
}

#[test]
fn a_keys_presence_meets_only_losses_of_keys_once_those_are_forgotten() {
    let old = Some(row([1, 2, 0]));
    let afters = [(Some(row([1, 2, 7])), false), (Some(row([1, 3, 0])), true), (None, true)];
    for ((after, conflicts), seconds) in afters.iter().flat_map(|it| [(it, 0), (it, 70)]) {
        let mut log = Log::new(64 << 10);
        let child = log.begin(vec![presence([1, 2])], vec![]);
        let mut changes = Vec::from_iter((2..2000).map(|n| insert(VOTES, [n, n, 0])));
        changes.push(Change { table: VOTES, before: old.clone(), after: after.clone() });
        let at = log.write(changes);
        log.write(vec![insert(VOTES, [0, 0, 0])]);
        log.idle(seconds);
        let envelope = Envelope::new(&child, log.history.last());
        let (_, verdicts) = log.checker.propose(&log.history, &[envelope], 0, Position(0));
        assert_eq!(
            verdicts[0].clone().unwrap().err(),
            conflicts.then_some(Refusal::Conflict { at })
        );
    }
}

#[test]
fn writes_conflict_before_they_commit_and_refused_ones_do_not() {
    let mut log = Log::new(PLENTY);
    let mut claim =
        |user, also| log.begin(vec![key(PRIMARY, &[user])], vec![insert(VOTES, [also, 0, 0])]);
    let (first, rival, later, bystander) = (claim(1, 1), claim(1, 2), claim(1, 2), claim(2, 2));
    let at = log.history.last().next();
    assert_eq!(log.propose(&[&first, &rival]), [Ok(at), Err(Refusal::Conflict { at })]);
    assert_eq!(log.propose(&[&later, &bystander]), [Err(Refusal::Conflict { at }), Ok(at.next())]);
    log.commit();
    assert_eq!(
        (log.last_entry.ids, Vec::from_iter(log.last_entry.changes.iter())),
        (vec![bystander.id], bystander.changes)
    );
}

#[test]
fn a_new_leader_keeps_what_was_committed_and_forgets_the_rest() {
    let mut log = Log::new(PLENTY);
    let kept = log.begin(vec![], vec![insert(VOTES, [1, 0, 0])]);
    let lost = log.begin(vec![], vec![insert(VOTES, [2, 0, 0])]);
    let readers = [1, 2].map(|user| log.begin(vec![key(PRIMARY, &[user])], vec![]));
    let at = log.submit(&kept).unwrap();
    log.propose(&[&lost]);
    log.fail_over();
    let verdicts = log.propose(&[&readers[0], &readers[1], &kept, &lost, &lost]);
    assert_eq!(
        verdicts,
        [Err(Refusal::Conflict { at }), Ok(at.next()), Ok(at), Ok(at.next()), Ok(at.next())]
    );
    log.commit();
    assert_eq!(Vec::from_iter(log.last_entry.changes.iter()), lost.changes);
}

#[test]
fn a_late_copy_of_a_refused_commit_request_is_refused_again() {
    let mut log = Log::new(PLENTY);
    let base = log.state.catalog.version() + 1;
    let commands = vec![Command::Declare { base, edits: vec![], migration: None }];
    let premature = CommitRequest { commands, ..log.begin(vec![], vec![]) };
    let refusal = log.submit(&premature).unwrap_err();
    log.declare(vec![]);
    log.fail_over();
    assert_eq!(log.submit(&premature), Err(refusal));
}

#[test]
fn a_commit_request_older_than_the_verdicts_is_never_rerun() {
    let mut log = Log::new(PLENTY);
    let write = log.begin(vec![], vec![insert(VOTES, [1, 0, 0])]);
    let verdict = log.submit(&write);
    log.idle(30);
    assert_eq!(log.submit(&write), verdict);
    log.idle(40);
    assert_eq!(log.submit(&write), Err(Refusal::Unknown));
    assert_eq!(Vec::from_iter(log.last_entry.changes.iter()), []);
}

#[test]
fn a_long_transaction_conflicts_only_if_its_tables_were_written() {
    let mut log = Log::new(PLENTY);
    let old = [PRIMARY, OTHER_PRIMARY].map(|index| log.begin(vec![key(index, &[1])], vec![]));
    let at = log.write(vec![insert(VOTES, [1, 0, 0])]);
    log.idle(70);
    let envelopes = old.map(|commit_request| Envelope::new(&commit_request, log.history.last()));
    let (proposal, verdicts) = log.checker.propose(&log.history, &envelopes, 0, Position(0));
    assert_eq!(verdicts, [Some(Err(Refusal::Conflict { at })), Some(Ok(proposal.position))]);
}

#[test]
fn a_bulk_load_sheds_tokens_and_spares_verdicts_and_other_tables() {
    let mut log = Log::new(64 << 10);
    let write = log.begin(vec![], vec![insert(VOTES, [-1, 0, 0])]);
    let readers = [PRIMARY, OTHER_PRIMARY].map(|index| log.begin(vec![key(index, &[0])], vec![]));
    let verdict = log.submit(&write);
    for batch in 0..50 {
        log.write((0..200).map(|n| insert(VOTES, [batch * 200 + n, n, 0])).collect());
    }
    let tokens: usize = log.history.newest_first().map(|span| span.token_count()).sum();
    assert!(tokens <= 2 * log.history.max_tokens());
    assert!(matches!(log.submit(&readers[0]), Err(Refusal::Conflict { .. })));
    assert!(log.submit(&readers[1]).is_ok());
    assert_eq!(log.submit(&write), verdict);
}

#[test]
fn a_bulk_write_does_not_make_other_tables_conflict_as_a_whole() {
    let mut log = Log::new(64 << 10);
    let readers = [0, 1].map(|id| log.begin(vec![key(OTHER_PRIMARY, &[id])], vec![]));
    log.write(vec![insert(OTHER, [1, 0, 0])]);
    for batch in 0..50 {
        log.write((0..200).map(|n| insert(VOTES, [batch * 200 + n, n, 0])).collect());
    }
    assert!(log.submit(&readers[0]).is_ok());
    assert!(matches!(log.submit(&readers[1]), Err(Refusal::Conflict { .. })));
}

#[test]
fn a_busy_table_keeps_its_new_keys_while_idle_ones_have_old_keys_to_lose() {
    let mut log = Log::new(PLENTY);
    let rows = log.history.max_tokens() as i64 / 16;
    for number in 0..16 {
        let (id, primary) = (TableId(30_000 + number), IndexId(31_000 + number));
        log.declare(vec![table(id, primary).into(), index(primary, id, &[0], true)]);
        log.write((0..rows).map(|n| insert(id, [n, 0, 0])).collect());
    }
    log.idle(10);
    let writer = log.begin(vec![key(PRIMARY, &[-1, 0])], vec![insert(VOTES, [-1, 0, 0])]);
    for batch in 0..4 {
        log.write((batch * rows..(batch + 1) * rows).map(|n| insert(VOTES, [n, 0, 0])).collect());
    }
    assert!(log.submit(&writer).is_ok());
}

#[test]
fn only_edits_that_change_a_writers_duties_refuse_it() {
    let (mut widened, mut child) = (table(VOTES, PRIMARY), table(OTHER, OTHER_PRIMARY));
    widened.columns.push(Column::new("note", Type::Text));
    let (on_delete, on_update) = (ReferentialAction::Cascade, ReferentialAction::Cascade);
    let (name, columns) = ("fk".into(), vec![0, 1]);
    child.foreign_keys.push(ForeignKey {
        comment: None,
        name,
        columns,
        written_order: vec![0, 1],
        references: PRIMARY,
        on_delete,
        timing: weir_plan::Timing::NotDeferrable,
        on_update,
        skips_checks: false,
        skips_actions: false,
        has_skipped: false,
        ordinal: 0,
        not_valid: false,
        is_broken: false,
    });
    let dropped = [ObjectId::Table(VOTES), ObjectId::Index(PRIMARY), ObjectId::Index(BY_STORY)];
    for (edits, refuses) in [
        (vec![index(NEW_INDEX, VOTES, &[2], false)], false),
        (vec![index(NEW_INDEX, OTHER, &[2], true)], false),
        (vec![Edit::Remove(ObjectId::Index(BY_STORY))], false),
        (vec![index(NEW_INDEX, VOTES, &[2], true)], true),
        (vec![widened.into()], true),
        (vec![child.into()], true),
        (dropped.map(Edit::Remove).into(), true),
    ] {
        let mut log = Log::new(PLENTY);
        let writer = log.begin(vec![], vec![insert(VOTES, [1, 2, 3])]);
        let at = log.declare(edits.clone());
        assert_eq!(
            log.submit(&writer).err(),
            refuses.then_some(Refusal::Conflict { at }),
            "{edits:?}"
        );
    }
}

#[test]
fn a_read_through_a_dropped_index_meets_just_the_writes_to_its_key() {
    let mut log = Log::new(PLENTY);
    let [quiet, busy, slow] =
        [2, 3, 4].map(|story| log.begin(vec![key(BY_STORY, &[story])], vec![]));
    log.declare(vec![Edit::Remove(ObjectId::Index(BY_STORY))]);
    let at = log.write(vec![insert(VOTES, [1, 3, 0])]);
    assert!(log.submit(&quiet).is_ok());
    assert_eq!(log.submit(&busy), Err(Refusal::Conflict { at }));

    // Once its keys are no longer recorded, any write to the table may have been to this one.
    log.idle(70);
    let slow = CommitRequest { snapshot: log.history.last(), ..slow };
    let at = log.write(vec![insert(VOTES, [1, 5, 0])]);
    assert_eq!(log.submit(&slow), Err(Refusal::Conflict { at }));
}

#[test]
fn an_index_that_was_dropped_long_ago_fails_no_reader_of_a_quiet_table() {
    let mut log = Log::new(PLENTY);
    let slow = log.begin(vec![key(BY_STORY, &[2])], vec![insert(VOTES, [1, 2, 0])]);
    log.declare(vec![Edit::Remove(ObjectId::Index(BY_STORY))]);
    log.idle(70);
    let envelope = Envelope::new(&slow, log.history.last());
    let (_, verdicts) = log.checker.propose(&log.history, &[envelope], log.time, Position(0));
    assert_eq!(verdicts, [Some(Ok(log.history.last().next()))]);
}

#[test]
fn reads_can_be_confirmed_across_a_new_column_but_not_across_a_truncation() {
    let mut log = Log::new(PLENTY);
    let mut validation =
        |read| CommitRequest { reads_any_schema: true, ..log.begin(vec![read], vec![]) };
    let [early, by_key, by_lost_key, whole] =
        [key(PRIMARY, &[1]), key(PRIMARY, &[1]), key(BY_STORY, &[1]), Read::Table(VOTES)]
            .map(&mut validation);
    let mut widened = table(VOTES, PRIMARY);
    widened.columns.push(Column::new("note", Type::Text));
    log.declare(vec![widened.clone().into(), Edit::Remove(ObjectId::Index(BY_STORY))]);
    assert!(log.submit(&early).is_ok());
    log.declare(vec![
        Edit::Remove(ObjectId::Index(PRIMARY)),
        index(NEW_INDEX, VOTES, &[0, 1], true),
        Table { primary: NEW_INDEX, ..widened }.into(),
    ]);
    for late in [by_key, by_lost_key, whole] {
        assert!(matches!(log.submit(&late), Err(Refusal::Conflict { .. })));
    }
}

#[test]
fn a_transaction_may_fill_the_table_that_it_creates() {
    let mut log = Log::new(PLENTY);
    let (id, base) = (TableId(20_019), log.state.catalog.version());
    let edits = vec![table(id, NEW_INDEX).into(), index(NEW_INDEX, id, &[0], true)];
    let commands = vec![Command::Declare { base, edits, migration: None }];
    let create = CommitRequest { commands, ..log.begin(vec![], vec![insert(id, [1, 0, 0])]) };
    assert!(log.submit(&create).is_ok());
    assert_eq!(Vec::from_iter(log.last_entry.changes.iter()), create.changes);
}

#[test]
fn a_writer_that_looked_in_an_incomplete_unique_index_cannot_commit_once_it_is_complete() {
    let mut log = Log::new(PLENTY);
    let Edit::Put(Object::Index(unique)) = index(NEW_INDEX, VOTES, &[2], true) else { panic!() };
    let (backfill, constraints) = (vec![NEW_INDEX], vec![Constraint::Unique(unique)]);
    let migration = Some(Migration { backfill, constraints, ..Migration::default() });
    let edits = vec![index(NEW_INDEX, VOTES, &[2], false)];
    log.command(Command::Declare { base: log.state.catalog.version(), edits, migration });
    let early = log.begin(vec![key(NEW_INDEX, &[5])], vec![insert(VOTES, [1, 1, 5])]);
    log.command(Command::Backfill(NEW_INDEX, Backfill { done: true, ..Backfill::default() }));
    let at = log.history.last();
    assert_eq!(log.submit(&early), Err(Refusal::Conflict { at }));
}

#[test]
fn a_withdrawal_is_a_verdict_unless_it_comes_too_late() {
    let mut log = Log::new(1 << 20);
    let withdraw = |log: &mut Log, it: &CommitRequest| {
        let envelope = Envelope { is_withdrawn: true, ..Envelope::new(it, it.snapshot) };
        let (proposal, mut verdicts) =
            log.checker.propose(&log.history, &[envelope], log.time, Position(0));
        log.uncommitted.push(proposal);
        log.commit();
        verdicts.remove(0).unwrap()
    };
    let [first, second] = [1, 2].map(|n| log.begin(vec![], vec![insert(VOTES, [n, 7, 0])]));
    assert_eq!(withdraw(&mut log, &first), Err(Refusal::withdrawn()));
    log.fail_over();
    assert_eq!(log.submit(&first), Err(Refusal::withdrawn()), "a late copy took effect");
    let position = log.submit(&second).unwrap();
    assert_eq!(withdraw(&mut log, &second), Ok(position));
}

#[test]
fn an_redo_is_redone_only_on_a_row_that_is_known_to_be_the_latest() {
    let update = |from: i64, to: Option<i64>| Change {
        table: OTHER,
        before: Some(row([1, 0, from])),
        after: to.map(|to| row([1, 0, to])),
    };
    let increment = |log: &mut Log, from: i64| {
        let assignments = Some(vec![(2, Expr::Column(2).plus(Expr::literal(1_i64)))]);
        let revisions = vec![Revision { filter: Expr::TRUE, assignments }];
        let redos = vec![Redo { table: OTHER, key: Key::of([Value::Int(1)]), revisions }];
        let reads = vec![key(OTHER_PRIMARY, &[1]), key(PRIMARY, &[7, 7])];
        CommitRequest { redos, ..log.begin(reads, vec![update(from, Some(from + 1))]) }
    };
    let is_conflict = |verdict| matches!(verdict, Err(Refusal::Conflict { .. }));
    let mut log = Log::new(PLENTY);
    log.write(vec![insert(OTHER, [1, 0, 0])]);
    let [a, b, c, d] = [0; 4].map(|from| increment(&mut log, from));
    assert!(log.propose(&[&a, &b, &b, &c]).iter().all(Result::is_ok));
    log.commit();
    assert_eq!(
        Vec::from_iter(log.last_entry.changes.iter()),
        [0, 1, 2].map(|n| update(n, Some(n + 1)))
    );

    log.write(vec![insert(VOTES, [7, 7, 7])]);
    assert!(is_conflict(log.submit(&d)), "its other read has changed");

    let late = increment(&mut log, 3);
    log.write(vec![update(3, Some(10))]);
    log.fail_over();
    assert!(is_conflict(log.submit(&late)), "the new leader has not seen the row");

    let late = increment(&mut log, 10);
    log.write(vec![update(10, Some(11))]);
    log.write(vec![update(11, None)]);
    assert!(is_conflict(log.submit(&late)), "the row is gone");
}

#[test]
fn rows_that_abort_a_migration_commit_unless_it_has_been_published() {
    let mut log = Log::new(PLENTY);
    let abort = |id| Command::Abort(id, Error::new(SqlState::UNIQUE_VIOLATION, "a duplicate"));
    for is_published in [false, true] {
        let (base, migration) = (log.state.catalog.version(), Some(Migration::default()));
        log.command(Command::Declare { base, edits: vec![], migration });
        let id = MigrationId::declared_on(base);
        log.command(if is_published { Command::Publish(id) } else { abort(id) });
        let rows = vec![insert(VOTES, [is_published.into(), 1, 1])];
        let commit = CommitRequest { commands: vec![abort(id)], ..log.begin(vec![], rows) };
        assert_eq!(log.submit(&commit).is_err(), is_published);
    }
}
