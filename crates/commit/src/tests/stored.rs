//! The leader's part in keeping stored tables, with gateways that are as slow as a test wants.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_expr::{Aggregate, AggregateFunction};
use weir_plan::{
    Corrections, Derivation, Derived, Fact, Group, Groups, Part, Question, Staleness, StoredJoin,
    Upkeep, Window, WindowTime,
};
use weir_types::{Row, ShardId};

use super::*;

/// `(story, count(*), state)` of the votes.
const COUNTS: TableId = TableId(20_100);
const COUNTS_PRIMARY: IndexId = IndexId(20_101);
/// `(user, story, found, weight)`: each vote, with the weight of the row of `OTHER` that its story names.
const JOINED: TableId = TableId(20_110);
const JOINED_BY_STORY: IndexId = IndexId(20_112);
/// `(story, max(weight), state)` of the votes.
const GREATEST: TableId = TableId(20_120);
/// `(user, max(weight), state)` of [`JOINED`].
const BEST_JOINED: TableId = TableId(20_140);
const JOINED_PRIMARY: IndexId = IndexId(20_111);
/// `(story, count(*), state)` of the votes whose weight is above [`edge_at`] the window time.
const WINDOW: TableId = TableId(20_130);

/// It goes round, so that rows enter the window as well as leave it.
fn edge_at(time: i64) -> i64 {
    time % 4 - 1
}

fn window() -> Window {
    let branch = |time| {
        (Expr::Now.equals(Expr::Literal(Value::Timestamp(time))), Expr::literal(edge_at(time)))
    };
    let edge = Expr::Case { branches: (0..64).map(branch).collect(), otherwise: Expr::NULL.into() };
    Window {
        column: 2,
        edges: vec![weir_plan::Edge { comparison: weir_expr::Comparison::Gt, value: edge }],
    }
}

fn by_story(aggregate: Aggregate) -> Groups {
    Groups {
        source: VOTES,
        filter: None,
        window: None,
        key: vec![Expr::Column(1)],
        aggregates: vec![aggregate],
    }
}

/// The edits that make a stored table.
fn definition(id: TableId) -> Vec<Edit> {
    let part = |table, key, columns| Part { table, key, null_safe: false, filter: None, columns };
    let max = Aggregate::new(AggregateFunction::Max, vec![Expr::Column(2)]);
    let (derivation, key, width) = match id {
        COUNTS => (Derivation::Groups(by_story(Aggregate::count_rows())), &[0][..], 3),
        GREATEST => (Derivation::Groups(by_story(max)), &[0][..], 3),
        BEST_JOINED => {
            let groups = by_story(Aggregate::new(AggregateFunction::Max, vec![Expr::Column(3)]));
            let groups = Groups { source: JOINED, key: vec![Expr::Column(0)], ..groups };
            (Derivation::Groups(groups), &[0][..], 3)
        }
        WINDOW => {
            let groups = Groups { window: Some(window()), ..by_story(Aggregate::count_rows()) };
            (Derivation::Groups(groups), &[0][..], 3)
        }
        _ => {
            let parts = vec![
                part(VOTES, vec![], vec![Expr::Column(0), Expr::Column(1)]),
                part(OTHER, vec![1], vec![Expr::TRUE, Expr::Column(2)]),
            ];
            (Derivation::Join(StoredJoin { parts, computed: vec![] }), &[0, 1][..], 4)
        }
    };
    let (primary, columns) = (IndexId(id.0 + 1), vec![Column::new("", Type::Unknown); width]);
    let stored = Table { columns, derivation: Some(Arc::new(derivation)), ..table(id, primary) };
    let mut edits = vec![stored.into(), index(primary, id, key, true)];
    edits.extend((id == JOINED).then(|| index(JOINED_BY_STORY, id, &[1], false)));
    edits
}

fn vote(user: i64, story: i64) -> Vec<Change> {
    vec![insert(VOTES, [user, story, 0])]
}

fn is_conflict(verdict: Verdict) -> bool {
    matches!(verdict, Err(Refusal::Conflict { .. }))
}

impl Log {
    /// A log with some stored tables, which are empty and exact.
    fn with(tables: &[TableId]) -> Log {
        let mut log = Log::new(PLENTY);
        for &id in tables {
            log.declare(definition(id));
            let began = log.begin_build(id);
            log.command(Command::KeepUp(id, Upkeep::Built(began)));
        }
        log
    }

    fn begin_build(&mut self, id: TableId) -> u64 {
        self.command(Command::KeepUp(id, Upkeep::Rebuild));
        self.state.catalog.version()
    }

    /// The committed rows of a table. Each change must have started from the row that was there.
    fn rows(&self, id: TableId) -> BTreeMap<Key, Row> {
        let catalog = &self.state.catalog;
        let primary = &catalog.primary_key(catalog.table(id).unwrap()).columns;
        let mut rows = BTreeMap::new();
        for Change { before, after, .. } in self.changes.iter().filter(|c| c.table == id) {
            let key = before.as_ref().or(after.as_ref()).unwrap().key(primary);
            assert_eq!(rows.remove(&key), before.as_ref().map(PackedRow::unpack));
            rows.extend(after.as_ref().map(|row| (key, row.unpack())));
        }
        rows
    }

    /// What the committed rows of a stored table show.
    fn shown(&self, id: TableId) -> Vec<Vec<Value>> {
        let width = if id == JOINED { 4 } else { 2 };
        self.rows(id).values().map(|row| row[..width].to_vec()).collect()
    }

    /// The committed votes that count for a stored table.
    fn votes_of(&self, id: TableId) -> BTreeMap<Key, Row> {
        let (mut votes, edge) = (self.rows(VOTES), edge_at(self.state.window_time));
        votes.retain(|_, vote| id != WINDOW || vote[2] > Value::Int(edge));
        votes
    }

    /// What its rows should show.
    fn computed(&self, id: TableId) -> Vec<Vec<Value>> {
        let (votes, others) = (self.votes_of(id), self.rows(OTHER));
        if id == JOINED {
            let joined = |vote: &Row| match others.get(&vote.key(&[1])) {
                Some(other) => [&vote[..2], &[true.into(), other[2].clone()]].concat(),
                None => [&vote[..2], &[Value::Null, Value::Null]].concat(),
            };
            return votes.values().map(joined).collect();
        }
        let mut weights = BTreeMap::<Value, Vec<Value>>::new();
        for vote in votes.values() {
            weights.entry(vote[1].clone()).or_default().push(vote[2].clone());
        }
        let value = |weights: Vec<Value>| match id {
            COUNTS | WINDOW => Value::Int(weights.len() as i64),
            _ => weights.into_iter().max().unwrap(),
        };
        weights.into_iter().map(|(story, weights)| vec![story, value(weights)]).collect()
    }

    /// A transaction on the present snapshot, as a gateway sends it.
    fn derive(&mut self, changes: Vec<Change>, corrections: Option<Corrections>) -> Submission {
        self.derive_over(WindowTime::at(self.state.window_time), changes, corrections)
    }

    /// A move of the window time by one microsecond, on the present snapshot.
    fn next_move(&mut self) -> Submission {
        let (from, to) = (self.state.window_time, self.state.window_time + 1);
        let crosses = |vote: &Row| {
            (vote[2] > Value::Int(edge_at(from))) != (vote[2] > Value::Int(edge_at(to)))
        };
        let listed =
            |vote: Row| Change { table: VOTES, before: None, after: Some(PackedRow::pack(&vote)) };
        let votes =
            self.rows(VOTES).into_values().filter(|_| self.state.catalog.is_maintained(WINDOW));
        let time = WindowTime { from, to, crossing: votes.filter(crosses).map(listed).collect() };
        Submission {
            commands: vec![Command::MoveWindows(to)],
            ..self.derive_over(time, vec![], None)
        }
    }

    fn derive_over(
        &mut self,
        time: WindowTime,
        changes: Vec<Change>,
        corrections: Option<Corrections>,
    ) -> Submission {
        let catalog = self.state.catalog.clone();
        let own_row = |change: &Change| {
            let primary = catalog.primary_key(catalog.table(change.table).unwrap());
            let row = change.before.as_ref().or(change.after.as_ref()).unwrap();
            Read::Key(primary.id, row.key(&primary.columns))
        };
        let (mut reads, mut facts) = (Vec::from_iter(changes.iter().map(own_row)), BTreeMap::new());
        let mut answer = |question: &Question| {
            let fact = match question {
                Question::Row(id, key) => {
                    Fact::Row(self.rows(*id).get(key).map(|row| PackedRow::pack(row)))
                }
                Question::Referrers(id, _, story) => {
                    reads.push(Read::Key(JOINED_BY_STORY, story.clone()));
                    let mut rows = self.rows(*id);
                    rows.retain(|_, row| row.key(&[1]) == *story);
                    Fact::Referrers(rows.into_keys().collect())
                }
                // Only one test asks this, in which the transaction leaves the user with just the vote that it adds.
                Question::Extreme(BEST_JOINED, _, user) => {
                    reads.push(Read::Key(JOINED_PRIMARY, user.clone()));
                    let story = changes.iter().find_map(|c| c.after.as_ref()).unwrap().key(&[1]);
                    Fact::Extreme(self.rows(OTHER)[&story][2].clone())
                }
                Question::Extreme(_, _, story) => {
                    reads.push(Read::Key(BY_STORY, story.clone()));
                    let mut votes = Vec::from_iter(self.rows(VOTES).into_values());
                    for change in changes.iter().filter(|change| change.table == VOTES) {
                        votes.retain(|vote| Some(PackedRow::pack(vote)) != change.before);
                        votes.extend(change.after.as_ref().map(PackedRow::unpack));
                    }
                    votes.retain(|vote| vote.key(&[1]) == *story);
                    Fact::Extreme(votes.iter().map(|vote| vote[2].clone()).max().into())
                }
            };
            facts.insert(question.clone(), fact.clone());
            Some(fact)
        };
        let own = (&changes[..], corrections.as_ref(), &time);
        let derived = weir_derive::derive(&catalog, own, &[], &mut answer).unwrap();
        let derived =
            Derived { corrections, time, facts: facts.into_iter().collect(), changes: derived };
        Submission { derived, reads_any_schema: true, ..self.begin(reads, changes) }
    }

    fn transaction(&mut self, changes: Vec<Change>) -> Submission {
        self.derive(changes, None)
    }

    fn run(&mut self, changes: Vec<Change>) -> Position {
        let submission = self.transaction(changes);
        self.submit(&submission).unwrap()
    }

    /// The corrections that would make all of a stored table right, which is being built.
    fn measure(&self, table: TableId, builder: u64) -> Corrections {
        let Staleness::Building(began) = self.state.catalog.stale()[&table] else { panic!() };
        let mut both = BTreeMap::<Key, (Option<Row>, Option<Row>)>::new();
        both.extend(self.rows(table).into_iter().map(|(key, row)| (key, (Some(row), None))));
        let (votes, stored) = (self.votes_of(table), self.state.catalog.table(table).unwrap());
        for (key, vote) in &votes {
            let Some(Derivation::Groups(groups)) = stored.derivation.as_deref() else {
                both.entry(key.clone()).or_default().1 = Some(vote[..2].into());
                continue;
            };
            let linear = groups.accumulated();
            let mut group = Group::new(vote[1..2].into(), &linear);
            for other in votes.values().filter(|other| other[1] == vote[1]) {
                group.update(&[1], &linear, other, 1).unwrap();
            }
            let right = groups.row(&group, vec![Value::Null]).unwrap();
            both.entry(group.key()).or_default().1 = Some(right);
        }
        let pack = |row: Option<Row>| row.map(|row| PackedRow::pack(&row));
        let change = |(found, right)| Change { table, before: pack(found), after: pack(right) };
        let (rows, measured_at) = (both.into_values().map(change).collect(), self.history.last());
        Corrections { table, shard: ShardId(0), began, builder, measured_at, rows }
    }

    fn correct(&mut self, corrections: &Corrections) -> Verdict {
        let submission = self.derive(vec![], Some(corrections.clone()));
        self.submit(&submission)
    }

    fn build(&mut self, id: TableId) {
        let began = self.begin_build(id);
        self.correct(&self.measure(id, 0)).unwrap();
        self.command(Command::KeepUp(id, Upkeep::Built(began)));
    }

    fn truncate_other(&mut self) {
        let catalog = self.state.catalog.clone();
        let (old, new) = (catalog.table(OTHER).unwrap().primary, IndexId(catalog.ids().allocate()));
        self.declare(vec![
            Edit::Remove(ObjectId::Index(old)),
            index(new, OTHER, &[0], true),
            table(OTHER, new).into(),
        ]);
        self.changes.retain(|change| change.table != OTHER);
    }

    #[track_caller]
    fn assert_counts(&self, counts: &[[i64; 2]]) {
        assert_eq!(self.shown(COUNTS), Vec::from_iter(counts.iter().map(|c| c.map(Value::Int))));
    }
}

#[test]
fn writers_of_one_count_do_not_conflict_and_an_entry_changes_it_once() {
    let mut log = Log::with(&[COUNTS]);
    let [a, b, c, d, e] = [1, 2, 3, 4, 5].map(|user| log.transaction(vote(user, 7)));
    assert!(log.propose(&[&a, &b, &b, &c]).iter().all(Result::is_ok));
    log.commit();
    assert_eq!(log.last_entry.changes.iter().filter(|change| change.table == COUNTS).count(), 1);
    log.assert_counts(&[[7, 3]]);

    // The second is redone on a row that has only been proposed.
    assert!(log.propose(&[&d])[0].is_ok() && log.propose(&[&e])[0].is_ok());
    log.commit();
    log.assert_counts(&[[7, 5]]);
}

#[test]
fn writers_beneath_a_wide_stored_row_do_not_conflict() {
    let mut log = Log::with(&[COUNTS, GREATEST]);
    let [a, b, c] = [(1, "a"), (2, "c"), (3, "b")].map(|(user, letter)| {
        let row = [Value::Int(user), Value::Int(7), letter.repeat(5000).as_str().into()];
        log.transaction(vec![Change {
            table: VOTES,
            before: None,
            after: Some(PackedRow::pack(&row)),
        }])
    });
    assert!(log.propose(&[&a, &b, &c]).iter().all(Result::is_ok));
    log.commit();
    assert_eq!(log.shown(GREATEST), log.computed(GREATEST));
}

#[test]
fn only_the_stored_tables_whose_rows_have_changed_are_redone() {
    let mut log = Log::with(&[COUNTS, JOINED]);
    let [first, mut second] = [1, 2].map(|user| log.transaction(vote(user, 7)));
    // Without these, the join could not be derived again.
    second.derived.facts.retain(|(question, _)| matches!(question, Question::Row(COUNTS, _)));
    assert!(log.propose(&[&first, &second]).iter().all(Result::is_ok));
    log.commit();
    log.assert_counts(&[[7, 2]]);
    assert_eq!(log.shown(JOINED), log.computed(JOINED));
}

#[test]
fn changes_to_a_count_that_cancel_out_leave_nothing_in_the_entry() {
    let mut log = Log::with(&[COUNTS]);
    log.run(vote(1, 7));
    let comes = log.transaction(vote(2, 7));
    let goes =
        log.transaction(vec![Change { table: VOTES, before: Some(row([1, 7, 0])), after: None }]);
    assert!(log.propose(&[&goes, &comes]).iter().all(Result::is_ok));
    log.commit();
    assert!(log.last_entry.changes.iter().all(|change| change.table == VOTES));
    log.assert_counts(&[[7, 1]]);
}

/// Adds one to the weight of a row, as an update that the leader may redo.
fn increment(log: &mut Log, table: TableId, key: &[i64]) -> Option<Submission> {
    let key = Key::of(key.iter().copied().map(Value::Int));
    let before = log.rows(table).remove(&key)?;
    let assignments = Some(vec![(2, Expr::Column(2).plus(Expr::literal(1_i64)))]);
    let amendment =
        Amendment { table, key, revisions: vec![Revision { filter: Expr::TRUE, assignments }] };
    let after = amendment.redo(log.state.catalog.table(table).unwrap(), &before).unwrap();
    let [before, after] = [&before[..], &after[..]].map(|row| Some(PackedRow::pack(row)));
    let changes = vec![Change { table, before, after }];
    Some(Submission { amendments: vec![amendment], ..log.transaction(changes) })
}

#[test]
fn stored_tables_follow_an_amendment_as_it_was_redone() {
    let mut log = Log::with(&[GREATEST]);
    log.run(vote(1, 7));
    let [a, b, c] = [(); 3].map(|()| increment(&mut log, VOTES, &[1, 7]).unwrap());
    assert!(log.propose(&[&a, &b, &c]).iter().all(Result::is_ok));
    log.commit();
    assert_eq!(log.shown(GREATEST), [[7, 3].map(Value::Int)]);
}

#[test]
fn a_maximum_of_a_join_is_not_trusted_if_the_join_comes_out_differently() {
    let mut log = Log::with(&[COUNTS, JOINED, BEST_JOINED]);
    log.run(vec![insert(OTHER, [7, 0, 9]), insert(OTHER, [8, 0, 3]), insert(OTHER, [9, 0, 1])]);
    log.run(vote(1, 7));
    let moved = |from, to| {
        let gone = Change { table: VOTES, before: Some(row([1, from, 0])), after: None };
        [vec![gone], vote(1, to)].concat()
    };
    let slow = log.transaction(moved(7, 8));
    let raise = increment(&mut log, OTHER, &[8]).unwrap();
    log.submit(&raise).unwrap();
    assert!(is_conflict(log.submit(&slow)));
    log.run(moved(7, 8));
    assert_eq!(log.shown(BEST_JOINED), [[1, 4].map(Value::Int)]);

    // Being derived again for some other reason does no harm.
    let slow = log.transaction(moved(8, 9));
    log.declare(vec![]);
    log.run(vote(2, 9));
    log.submit(&slow).unwrap();
    assert_eq!(log.shown(BEST_JOINED), [[1, 1], [2, 1]].map(|row| row.map(Value::Int)));
}

#[test]
fn a_new_leader_refuses_to_redo_a_count_that_it_has_not_seen() {
    let mut log = Log::with(&[COUNTS]);
    let [outrun, lost, untouched, late] =
        [(2, 7), (3, 7), (2, 8), (4, 7)].map(|(user, story)| log.transaction(vote(user, story)));
    log.run(vote(1, 7));
    log.propose(&[&lost]);
    log.fail_over();
    assert!(is_conflict(log.submit(&outrun)));
    assert!(log.submit(&untouched).is_ok());
    log.run(vote(2, 7));
    assert!(log.submit(&late).is_ok(), "it has seen the count by now");
    log.assert_counts(&[[7, 3], [8, 1]]);
}

#[test]
fn a_writer_that_missed_the_start_of_a_build_does_not_slip_past_it() {
    let mut log = Log::new(PLENTY);
    let before_declaration = log.transaction(vote(1, 7));
    log.declare(definition(COUNTS));
    let [while_pending, before_build] = [2, 3].map(|user| log.transaction(vote(user, 7)));
    assert!(log.submit(&while_pending).is_ok());
    log.assert_counts(&[]);
    log.begin_build(COUNTS);
    assert!(is_conflict(log.submit(&before_declaration)));
    log.correct(&log.measure(COUNTS, 0)).unwrap();
    assert!(log.submit(&before_build).is_ok(), "the leader knows the count");
    log.assert_counts(&[[7, 2]]);
}

#[test]
fn a_suspended_or_dropped_table_is_left_alone() {
    let mut log = Log::with(&[COUNTS]);
    log.run(vote(1, 7));
    let [suspends, early, earlier] = [2, 3, 4].map(|user| log.transaction(vote(user, 7)));
    let commands = vec![Command::KeepUp(COUNTS, Upkeep::Suspend)];
    assert!(log.submit(&Submission { commands, derived: Derived::default(), ..suspends }).is_ok());
    assert!(log.submit(&early).is_ok());
    log.assert_counts(&[[7, 1]]);
    log.build(COUNTS);
    log.assert_counts(&[[7, 3]]);

    log.declare(
        [ObjectId::Table(COUNTS), ObjectId::Index(COUNTS_PRIMARY)].map(Edit::Remove).into(),
    );
    assert!(log.submit(&earlier).is_ok());
    assert_eq!(Vec::from_iter(log.last_entry.changes.iter()), earlier.changes);
}

#[test]
fn an_error_is_corrected_once_however_many_builders_find_it() {
    let mut log = Log::new(PLENTY);
    log.run([vote(1, 7), vote(1, 8)].concat());
    log.declare(definition(COUNTS));
    log.begin_build(COUNTS);
    let [mut first, rival] = [1, 2].map(|builder| log.measure(COUNTS, builder));
    let second = Corrections { rows: first.rows.split_off(1), ..first.clone() };
    log.run(vote(2, 7));
    assert!(log.correct(&first).is_ok());
    assert!(is_conflict(log.correct(&rival)));
    let again = log.measure(COUNTS, 2);
    assert!(log.correct(&second).is_ok(), "a builder is no rival to itself");
    assert!(is_conflict(log.correct(&again)));
    log.fail_over();
    assert!(is_conflict(log.correct(&again)), "a new leader cannot tell who has been there");
    log.assert_counts(&[[7, 2], [8, 1]]);
}

#[test]
fn a_correction_counts_only_for_the_build_that_measured_it() {
    let mut log = Log::new(PLENTY);
    log.run(vote(1, 7));
    log.declare(definition(COUNTS));
    log.begin_build(COUNTS);
    let corrections = log.measure(COUNTS, 1);
    log.command(Command::KeepUp(COUNTS, Upkeep::Suspend));
    log.begin_build(COUNTS);
    assert!(is_conflict(log.correct(&corrections)));
}

#[test]
fn a_reader_of_a_stored_table_conflicts_if_its_row_changes_or_the_table_goes_stale() {
    let mut log = Log::with(&[COUNTS]);
    let [changed, unchanged, stale, rebuilt] = [7, 8, 8, 9].map(|story| Submission {
        reads_any_schema: true,
        ..log.begin(vec![key(COUNTS_PRIMARY, &[story])], vec![])
    });
    let at = log.run(vote(1, 7));
    assert_eq!(log.submit(&changed), Err(Refusal::Conflict { at }));
    assert!(log.submit(&unchanged).is_ok());
    let at = log.command(Command::KeepUp(COUNTS, Upkeep::Suspend));
    log.run(vote(1, 8));
    assert_eq!(log.submit(&stale), Err(Refusal::Conflict { at }));
    log.build(COUNTS);
    assert!(is_conflict(log.submit(&rebuilt)));
}

impl Log {
    fn begin_reading(&mut self, read: Read) -> Submission {
        Submission { reads_any_schema: true, ..self.begin(vec![read], vec![]) }
    }

    fn drop_stored(&mut self, table: TableId) {
        let indexes = self.state.catalog.indexes_of(table).iter().map(|it| ObjectId::Index(it.id));
        self.declare(indexes.chain([ObjectId::Table(table)]).map(Edit::Remove).collect());
    }
}

#[test]
fn a_reader_of_a_dropped_table_meets_just_the_writes_that_would_have_changed_its_key() {
    let mut log = Log::with(&[COUNTS, JOINED]);
    let [before, after, quiet] =
        [7, 8, 9].map(|story| log.begin_reading(key(COUNTS_PRIMARY, &[story])));
    let [partnered, unpartnered] =
        [5, 6].map(|story| log.begin_reading(key(JOINED_BY_STORY, &[story])));
    let first = log.run(vote(1, 7));
    log.drop_stored(COUNTS);
    log.drop_stored(JOINED);
    let (second, third) = (log.run(vote(1, 8)), log.run(vec![insert(OTHER, [5, 0, 0])]));
    for (reader, at) in [(before, first), (after, second), (partnered, third)] {
        assert_eq!(log.submit(&reader), Err(Refusal::Conflict { at }));
    }
    assert!(log.submit(&quiet).is_ok() && log.submit(&unpartnered).is_ok());

    // Once its keys are no longer recorded, any write beneath it counts, and no other.
    log.idle(70);
    let [first, second] = [9, 9].map(|story| log.begin_reading(key(COUNTS_PRIMARY, &[story])));
    log.run(vec![insert(OTHER, [9, 0, 0])]);
    assert!(log.submit(&first).is_ok());
    log.run(vote(2, 8));
    assert!(is_conflict(log.submit(&second)));
}

#[test]
fn a_write_pays_once_for_all_the_dropped_indexes_that_had_the_same_columns() {
    let tokens = |drops: u32| {
        let mut log = Log::new(PLENTY);
        for id in (0..drops).map(|nth| IndexId(30_000 + nth)) {
            log.declare(vec![index(id, VOTES, &[2], false)]);
            log.declare(vec![Edit::Remove(ObjectId::Index(id))]);
        }
        log.run(vote(1, 7));
        log.history.newest_first().map(|span| span.token_count()).sum::<usize>()
    };
    assert_eq!([tokens(1), tokens(30)], [tokens(0) + 1; 2]);
}

#[test]
fn a_read_that_is_confirmed_across_a_drop_would_have_found_the_same_rows() {
    let ways =
        [(COUNTS, COUNTS_PRIMARY, 0), (JOINED, JOINED_PRIMARY, 0), (JOINED, JOINED_BY_STORY, 1)];
    let mut confirmed = 0;
    for seed in 0..3000 {
        let (mut log, mut random) = (Log::with(&[COUNTS, JOINED]), StdRng::seed_from_u64(seed));
        let (table, index, column) = ways[seed as usize % ways.len()];
        let rows = |log: &Log| {
            Vec::from_iter(log.computed(table).into_iter().filter(|it| it[column] == Value::Int(0)))
        };
        let (read_at, drop_at) = (6, random.random_range(6..12));
        let mut read = None;
        for step in 0..12 {
            if step == read_at {
                read = Some((log.begin_reading(key(index, &[0])), rows(&log)));
            }
            if step == drop_at {
                log.drop_stored(table);
            }
            let [user, story] = [3, 4].map(|below| random.random_range(0..below));
            let is_stale = log.state.catalog.stale().contains_key(&table);
            match random.random_range(0..10) {
                0 | 1 if (read_at..drop_at).contains(&step) && is_stale => log.build(table),
                0 | 1 if (read_at..drop_at).contains(&step) => {
                    log.command(Command::KeepUp(table, Upkeep::Suspend));
                }
                2 => drop(log.run(toggle(&log, OTHER, [story, 0, 1], 1))),
                3 => log.fail_over(),
                _ => drop(log.run(toggle(&log, VOTES, [user, story, 0], 2))),
            }
        }
        let (submission, found) = read.unwrap();
        if log.submit(&submission).is_ok() {
            assert_eq!(rows(&log), found, "seed {seed}");
            confirmed += 1;
        }
    }
    assert!(confirmed > 300, "only {confirmed} were confirmed");
}

/// Deletes the row whose primary key is the first `width` of `values`, or else inserts them.
fn toggle(log: &Log, table: TableId, values: [i64; 3], width: usize) -> Vec<Change> {
    let key = Key::of(values[..width].iter().copied().map(Value::Int));
    let before = log.rows(table).get(&key).map(|row| PackedRow::pack(row));
    vec![Change { table, after: before.is_none().then(|| row(values)), before }]
}

#[test]
fn writers_wait_for_a_reader_of_their_count_that_has_locked_it() {
    let mut log = Log::with(&[COUNTS]);
    log.read_lock(log.rows_at(COUNTS_PRIMARY, &[7]), weir_plan::LockStrength::Share);
    let rival = log.transaction(vote(1, 7));
    assert_eq!(log.submit(&rival), Err(Refusal::Deferred));
    log.run(vote(1, 8));
}

#[test]
fn a_partner_that_was_truncated_away_is_not_joined() {
    let mut log = Log::with(&[JOINED]);
    log.run(vec![insert(OTHER, [7, 0, 42])]);
    let slow = log.transaction(vote(1, 7));
    log.truncate_other();
    log.build(JOINED);
    assert!(is_conflict(log.submit(&slow)));
    log.run(vote(1, 7));
    assert_eq!(log.shown(JOINED), log.computed(JOINED));
}

#[test]
fn a_table_that_is_called_exact_is_so_in_any_interleaving() {
    const TABLES: [TableId; 3] = [COUNTS, JOINED, GREATEST];
    let (mut compared, mut built) = (0, 0);
    for seed in 0..60 {
        let (mut log, mut random) = (Log::with(&TABLES), StdRng::seed_from_u64(seed));
        let (mut in_flight, mut measured) = (Vec::<Submission>::new(), Vec::<Corrections>::new());
        for _ in 0..300 {
            let [user, story, weight] = [3, 2, 4].map(|below| random.random_range(0..below));
            let (table, key, values) = match random.random_bool(0.7) {
                true => (VOTES, vec![user, story], [user, story, weight]),
                false => (OTHER, vec![story], [story, 0, weight]),
            };
            let stored = TABLES[random.random_range(0..TABLES.len())];
            match (random.random_range(0..100), log.state.catalog.stale().get(&stored)) {
                (0..30, _) => {
                    let before = log.rows(table).remove(&Key::of(key.into_iter().map(Value::Int)));
                    let before = before.map(|row| PackedRow::pack(&row));
                    let after = random.random_bool(0.6).then(|| row(values));
                    if before != after {
                        in_flight.push(log.transaction(vec![Change { table, before, after }]));
                    }
                }
                (30..40, _) => in_flight.extend(increment(&mut log, table, &key)),
                (40..65, _) => {
                    let batch = in_flight.extract_if(.., |_| random.random_bool(0.4));
                    let batch = Vec::from_iter(batch);
                    let verdicts = log.propose(&Vec::from_iter(&batch));
                    log.commit();
                    let accepted = batch.iter().zip(verdicts).filter(|(_, v)| v.is_ok());
                    for done in accepted.filter_map(|(s, _)| s.derived.corrections.as_ref()) {
                        log.command(Command::KeepUp(done.table, Upkeep::Built(done.began)));
                        built += 1;
                    }
                }
                (65, _) => log.fail_over(),
                (66, _) => log.truncate_other(),
                (67..69, _) => drop(log.command(Command::KeepUp(stored, Upkeep::Suspend))),
                (69..85, Some(Staleness::Building(_))) => {
                    measured.push(log.measure(stored, random.random()));
                }
                (69..85, Some(_)) => drop(log.begin_build(stored)),
                _ => in_flight.extend(measured.pop().map(|rows| log.derive(vec![], Some(rows)))),
            }
            if log.state.catalog.is_exact(stored) {
                assert_eq!(log.shown(stored), log.computed(stored), "{stored}, seed {seed}");
                compared += 1;
            }
        }
    }
    assert!(compared > 5000 && built > 100, "only {compared} comparisons and {built} builds");
}

/// Stories 7 and 8 each have a vote that stays in the window in the next move, and 7 has one that leaves it.
fn about_to_move() -> Log {
    let mut log = Log::with(&[WINDOW]);
    log.run([[1, 7, 0], [2, 7, 2], [2, 8, 2]].map(|vote| insert(VOTES, vote)).into());
    log
}

#[test]
fn a_move_and_any_write_both_commit_in_either_order() {
    // The weights are of a vote that is out of the window, one that leaves it, and one that stays.
    let versions = || [None, Some(-1), Some(0), Some(2)].into_iter();
    let writes = versions().flat_map(|before| versions().map(move |after| (before, after)));
    for (before, after) in writes.filter(|(before, after)| before != after) {
        for (story, is_move_first) in [(7, false), (7, true), (8, false), (8, true)] {
            for is_committed_between in [false, true] {
                let mut log = about_to_move();
                log.run(Vec::from_iter(before.map(|weight| insert(VOTES, [3, 7, weight]))));
                let changes = [(7, before, None), (story, None, after)];
                let changes = if story == 7 { &[(7, before, after)] } else { &changes[..] };
                let changes = changes.iter().filter(|(_, a, b)| a != b).map(|&(story, a, b)| {
                    let [before, after] = [a, b].map(|weight| Some(row([3, story, weight?])));
                    Change { table: VOTES, before, after }
                });
                let mut both = [log.transaction(changes.collect()), log.next_move()];
                both.rotate_left(usize::from(is_move_first));
                let case =
                    format!("{before:?} to {after:?} of {story}, move first: {is_move_first}");
                for submission in &both {
                    assert!(log.propose(&[submission])[0].is_ok(), "{case}");
                    if is_committed_between {
                        log.commit();
                        assert_eq!(log.shown(WINDOW), log.computed(WINDOW), "{case}");
                    }
                }
                log.commit();
                assert_eq!(log.state.window_time, 1);
                assert_eq!(log.shown(WINDOW), log.computed(WINDOW), "{case}");
            }
        }
    }
}

#[test]
fn a_move_is_refused_if_the_leader_cannot_tell_what_it_has_missed() {
    let mut log = about_to_move();
    let [first, rival] = [(); 2].map(|()| log.next_move());
    let further = log.derive_over(WindowTime { from: 0, to: 2, crossing: vec![] }, vec![], None);
    let further = Submission { commands: vec![Command::MoveWindows(2)], ..further };
    log.submit(&first).unwrap();
    assert!(is_conflict(log.submit(&rival)) && is_conflict(log.submit(&further)));

    let before_election = log.next_move();
    log.run(vec![insert(VOTES, [3, 7, 1])]);
    log.fail_over();
    assert!(is_conflict(log.submit(&before_election)));

    log.command(Command::KeepUp(WINDOW, Upkeep::Suspend));
    let before_build = log.next_move();
    log.build(WINDOW);
    assert!(is_conflict(log.submit(&before_build)));

    let before_flood = log.next_move();
    log.run(vec![insert(VOTES, [4, 7, 1])]);
    log.write((10..120_000).map(|user| insert(VOTES, [user, 9, -5])).collect());
    assert!(is_conflict(log.submit(&before_flood)));
    let afresh = log.next_move();
    log.submit(&afresh).unwrap();
    assert_eq!(log.shown(WINDOW), log.computed(WINDOW));
}

#[test]
fn a_window_that_is_called_exact_is_so_in_any_interleaving() {
    let (mut compared, mut built, mut moved) = (0, 0, 0);
    for seed in 0..60 {
        let (mut log, mut random) = (Log::with(&[WINDOW]), StdRng::seed_from_u64(seed));
        let (mut in_flight, mut measured) = (Vec::<Submission>::new(), Vec::<Corrections>::new());
        for _ in 0..300 {
            let [user, story, weight] = [4, 2, 4].map(|below| random.random_range(0..below));
            match (random.random_range(0..100), log.state.catalog.stale().get(&WINDOW)) {
                (0..30, _) => {
                    let before = log.rows(VOTES).remove(&Key::of([user, story].map(Value::Int)));
                    let before = before.map(|row| PackedRow::pack(&row));
                    let after = random.random_bool(0.7).then(|| row([user, story, weight]));
                    if before != after {
                        in_flight.push(log.transaction(vec![Change {
                            table: VOTES,
                            before,
                            after,
                        }]));
                    }
                }
                (30..36, _) => in_flight.extend(increment(&mut log, VOTES, &[user, story])),
                (36..46, _) => in_flight.push(log.next_move()),
                (46..76, _) => {
                    for submission in
                        Vec::from_iter(in_flight.extract_if(.., |_| random.random_bool(0.4)))
                    {
                        let is_accepted = log.propose(&[&submission])[0].is_ok();
                        moved += usize::from(is_accepted && submission.derived.time.is_move());
                        if let Some(done) = submission.derived.corrections.filter(|_| is_accepted) {
                            log.commit();
                            log.command(Command::KeepUp(WINDOW, Upkeep::Built(done.began)));
                            built += 1;
                        }
                    }
                    log.commit();
                }
                (76, _) => log.fail_over(),
                (77, _) => drop(log.command(Command::KeepUp(WINDOW, Upkeep::Suspend))),
                (78..90, Some(Staleness::Building(_))) => {
                    measured.push(log.measure(WINDOW, random.random()))
                }
                (78..90, Some(_)) => drop(log.begin_build(WINDOW)),
                _ => in_flight.extend(measured.pop().map(|rows| log.derive(vec![], Some(rows)))),
            }
            if log.state.catalog.is_exact(WINDOW) {
                assert_eq!(log.shown(WINDOW), log.computed(WINDOW), "seed {seed}");
                compared += 1;
            }
        }
    }
    assert!(compared > 5000 && built > 50 && moved > 500, "only {compared}, {built} and {moved}");
}

#[test]
fn only_a_change_of_the_catalog_that_bears_on_a_write_has_it_derived_again() {
    let (spare, spare_primary) = (TableId(20_200), IndexId(20_201));
    let unrelated =
        vec![table(spare, spare_primary).into(), index(spare_primary, spare, &[0], true)];
    for (edits, is_accepted) in [(unrelated, true), (definition(GREATEST), false)] {
        let mut log = Log::with(&[COUNTS]);
        let mut write = log.transaction(vote(1, 7));
        // Without these, it could not be derived again.
        write.derived.facts.clear();
        log.declare(edits);
        assert_eq!(log.submit(&write).is_ok(), is_accepted);
    }
}
