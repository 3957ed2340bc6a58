//! Segments against a replica that is given the same entries.

mod copies;
mod groups;
mod measurements;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use weir_cluster::{Adjustment, ClusterState, Command, Entry, Replica, WorkerId};
use weir_log::Step;
use weir_net::Host;
use weir_plan::{Heads, Index, Lookup, Range, Reduce, Selection, Target};
use weir_types::{Change, IndexId, Key, PackedRow, Position, Row, ShardId, Value};

use super::changes::Sets;
use super::follow::Load;
use super::load::Copy;
use super::pace::Pace;
use super::rule::{self, Outcome, Role, Stage, Standing, Tally};
use super::{KeyHash, Segments};
use crate::history::History;
use crate::large_pages::Allowance;
use crate::read::Budget;
use crate::server::Server;
use crate::testing::ordered::{TABLE, indexes, random_row, state};
use crate::writer::Writer;
use crate::{MemoryEngine, Priority};

const SHARDS: u16 = 2;

struct Rig {
    writer: Writer,
    history: Arc<History>,
    segments: Segments,
    state: Arc<ClusterState>,
    position: Position,
    rows: BTreeMap<i64, Row>,
    random: StdRng,
}

fn all_there_is() -> Budget {
    Budget::new(usize::MAX, usize::MAX, u64::MAX)
}

impl Rig {
    fn new(seed: u64) -> Rig {
        let history = Arc::<History>::default();
        let writer = Writer::new(
            crate::engine::DeferringEngine::new(Arc::new(MemoryEngine::default())),
            history.clone(),
            "me".into(),
            None,
        );
        let (segments, random) = (Segments::of_nothing(), StdRng::seed_from_u64(seed));
        let (first, position, rows) = Default::default();
        let mut rig = Rig { writer, history, segments, state: first, position, rows, random };
        let me = Replica { worker: WorkerId(0), serving: true, leaving: false, since: 0 };
        let shards = Adjustment::Place(vec![vec![me]; SHARDS.into()]);
        let adjustments = vec![Adjustment::Join("me".into(), "".into()), shards];
        Arc::make_mut(&mut rig.state).apply_command(&Command::Adjust { base: 0, adjustments });
        rig.apply(Entry::default());
        Arc::make_mut(&mut rig.state).catalog = state().catalog;
        rig.apply(Entry::default());
        rig.segments.write().add_indexes(indexes().iter().map(|index| index.id));
        rig.segments.write().replace_table(Sets::within(1 << 20));
        rig.segments.spare_bytes.store(usize::MAX, Relaxed);
        rig
    }

    fn step(&mut self, entry: Entry) -> Step {
        self.position = self.position.next();
        self.writer.apply(self.position, &entry, &self.state);
        Step { position: self.position, entry, state: self.state.clone() }
    }

    fn apply(&mut self, entry: Entry) {
        let step = self.step(entry);
        self.segments.write().apply(&step);
    }

    /// Inserts, updates and deletes some rows. Most names are short, so that their lists grow long.
    fn changes(&mut self, most: usize, delete_share: f64) -> Entry {
        let change = |_| {
            let id = self.random.random_range(-400..400);
            let mut row = random_row(&mut self.random, id).to_vec();
            if self.random.random_bool(0.7) {
                row[1] = Value::text(*["x", "y"].choose(&mut self.random).unwrap());
            }
            let after = (!self.random.random_bool(delete_share)).then(|| Row::from_iter(row));
            let before = match &after {
                Some(row) => self.rows.insert(id, row.clone()),
                None => self.rows.remove(&id),
            };
            let [before, after] = [before, after].map(|row| row.map(|it| PackedRow::pack(&it)));
            (before.is_some() || after.is_some()).then_some(Change { table: TABLE, before, after })
        };
        Entry { changes: (0..most).filter_map(change).collect(), ..Entry::default() }
    }

    fn write(&mut self, most: usize, delete_share: f64) {
        let entry = self.changes(most, delete_share);
        self.apply(entry);
    }

    fn finish(&self, load: Load) -> bool {
        let (version, mut copy) = (self.history.at(load.at).unwrap(), Copy::of(load, usize::MAX));
        if (copy.load.at.0 + u64::from(copy.load.shard.0)).is_multiple_of(2) {
            copy.compress(&version);
        }
        while copy.next.is_some() {
            copy.read(&version).unwrap();
        }
        self.segments.write().install(&copy.load, copy.builder.finish(&Pace::default()))
    }

    fn load_all(&self) {
        for (index, shard) in
            indexes().iter().flat_map(|it| (0..SHARDS).map(|shard| (it.id, shard)))
        {
            let load = self.segments.write().begin_load(index, ShardId(shard));
            assert!(load.is_none_or(|load| self.finish(load)));
        }
    }

    fn drop_segment(&self, index: IndexId, shard: u16) {
        let index = self.segments.directory.load()[&index].clone();
        self.segments.write().drop_segment(&index.segments[usize::from(shard)]);
    }

    /// A key that some row has or might have, in some leading columns.
    fn key(&mut self, index: &Index) -> Key {
        let (id, columns) = (self.random.random_range(-400..400), index.key_columns());
        let row = self.rows.get(&id).cloned().unwrap_or_else(|| random_row(&mut self.random, id));
        row.key(&columns[..self.random.random_range(1..=columns.len())])
    }

    /// All the rows of a range on the disk.
    fn expected(&self, mut range: Range, at: Position) -> Vec<Vec<u8>> {
        let (version, mut rows) = (self.history.at(at).unwrap(), Vec::new());
        let layout = version.schema.index(range.index).unwrap();
        let reader = version.reader(layout, range.key.shard(version.shard_count));
        range.rows = usize::MAX;
        loop {
            let prefix = reader.first_rows(&range, &mut all_there_is()).unwrap();
            rows.extend(prefix.rows.iter().map(<[u8]>::to_vec));
            if prefix.is_complete {
                return rows;
            }
            range = range.after(&layout.order.key(rows.last().unwrap()));
        }
    }

    /// Checks a head, if it is lent.
    fn lend(&self, range: &Range, at: Position) -> Option<KeyHash> {
        let Range { index, reverse, rows, .. } = *range;
        let (heads, mut hash) =
            (Heads { reverse, ..Heads::new(index, std::slice::from_ref(&range.key), rows) }, None);
        self.segments.lend(heads, at, |_, resident| {
            let all = self.expected(range.clone(), at);
            assert!(resident.iter().eq(&all[..resident.len]), "{range:?} at {at}");
            assert!(resident.len == rows.min(all.len()) || resident.rows.len() >= 128 << 10);
            assert_eq!(resident.is_complete, resident.len == all.len());
            assert!(resident.total.map_or(range.key.columns().count() > 1, |it| it == all.len()));
            hash = Some(resident.key);
        });
        hash
    }

    /// Checks a range with bounds and a selection, and says whether they were answered.
    fn select(&mut self, mut range: Range, at: Position) -> bool {
        let (version, key) = (self.history.at(at).unwrap(), range.key.clone());
        let (layout, all) =
            (version.schema.index(range.index).unwrap(), self.expected(range.clone(), at));
        if !all.is_empty() && key.columns().count() < layout.columns.len() {
            let [start, end] =
                [(); 2].map(|()| layout.order.key(all.choose(&mut self.random).unwrap()));
            range.bounds = Some(Box::new((start, end)));
        }
        let (index, wanted) = (range.index, self.expected(range.clone(), at));
        let target = Target::Range(key.shard(SHARDS), Box::new(range));
        let lookup = Lookup { index, target, selection: Arc::default() };
        let Some((page, _)) = self.segments.page((&lookup, None), at, &mut all_there_is()) else {
            return false;
        };
        let prefix = page.prefix.unwrap();
        assert!(prefix.rows.iter().eq(&wanted[..prefix.rows.len()]), "{lookup:?} at {at}");
        assert_eq!(prefix.is_complete, prefix.rows.len() == wanted.len());

        let count = Reduce::Aggregate { group: Vec::new(), aggregates: Vec::new() };
        let reduce = [Reduce::Rows, count].choose(&mut self.random).unwrap().clone();
        let selection = Arc::new(Selection { reduce, ..Selection::default() });
        let (lookup, mut resume, mut rows) =
            (Lookup { index, target: Target::Key(key), selection }, None, 0);
        loop {
            let mut budget = Budget::new(self.random.random_range(1..100), usize::MAX, u64::MAX);
            let (page, _) =
                self.segments.page((&lookup, resume.as_deref()), at, &mut budget).unwrap();
            rows += page.found.rows.len()
                + page.found.groups.iter().map(|it| it.rows as usize).sum::<usize>();
            resume = page.resume;
            if resume.is_none() {
                assert_eq!(rows, all.len(), "{lookup:?} at {at}");
                return true;
            }
        }
    }
}

#[test]
fn any_read_at_any_recent_position_is_the_replicas_and_is_vouched_for_only_while_it_lasts() {
    let (mut rig, indexes) = (Rig::new(0), indexes());
    let (mut loads, mut lent, mut counts) = (Vec::new(), Vec::new(), [0; 5]);
    for round in 0..700 {
        // The lists grow, and then nearly vanish.
        let most = *[1, 3, 40].choose(&mut rig.random).unwrap();
        rig.write(most, if round % 350 < 250 { 0.1 } else { 0.95 });
        let (index, shard) =
            (indexes.choose(&mut rig.random).unwrap().id, rig.random.random_range(0..SHARDS));
        match rig.random.random_range(0..20) {
            0 => rig.drop_segment(index, shard),
            1 => {
                _ = rig
                    .segments
                    .write()
                    .replace_table(Sets::within(rig.random.random_range(0..20_000)))
            }
            2..6 if !loads.is_empty() => _ = rig.finish(loads.remove(0)),
            6..9 => {
                let oldest = Position(rig.position.0.saturating_sub(3));
                rig.segments.directory.load()[&index].segments[usize::from(shard)]
                    .look(Some(oldest));
            }
            _ => loads.extend(rig.segments.write().begin_load(index, ShardId(shard))),
        }
        for _ in 0..6 {
            let index = indexes.choose(&mut rig.random).unwrap();
            let at = Position(rig.position.0.saturating_sub(rig.random.random_range(0..8)).max(2));
            let rows = *[0, 1, 7, 1000].choose(&mut rig.random).unwrap();
            let range = Range {
                reverse: rig.random.random(),
                ..Range::head(index.id, rig.key(index), rows)
            };
            lent.extend(rig.lend(&range, at).map(|hash| (range.clone(), hash, at)));
            counts[usize::from(rig.select(range, at))] += 1;
        }
        lent.retain_mut(|(range, hash, since)| {
            if rig.random.random_bool(0.5) {
                return true;
            }
            let Some(upto) = rig.segments.unchanged_upto(&[*hash], *since) else {
                counts[2] += 1;
                return false;
            };
            assert!(
                upto == rig.position
                    && rig.expected(range.clone(), upto) == rig.expected(range.clone(), *since)
            );
            (counts[3], *since) = (counts[3] + 1, upto);
            true
        });
        counts[4] += lent.len();
    }
    assert!(counts.iter().all(|&count| count > 500), "{counts:?}");
}

#[test]
fn a_key_lasts_while_others_change_and_a_count_reads_one_row() {
    let mut rig = Rig::new(1);
    rig.write(700, 0.0);
    rig.load_all();
    let (absent, since) = (Range::head(indexes()[0].id, Key::of([Value::Int(7)]), 1), rig.position);
    let hash = rig.lend(&absent, since).unwrap();
    (0..50).for_each(|_| rig.write(20, 0.3));
    assert_eq!(rig.segments.unchanged_upto(&[hash], since), Some(rig.position));
    assert!(rig.lend(&absent, rig.position.next()).is_none());

    let reduce = Reduce::Aggregate { group: vec![1], aggregates: Vec::new() };
    let (selection, key) =
        (Arc::new(Selection { reduce, ..Selection::default() }), Value::text("x"));
    let lookup = Lookup { index: indexes()[1].id, target: Target::Key(Key::of([&key])), selection };
    let (page, _) = rig.segments.select(&lookup, rig.position).unwrap();
    let rows = rig.rows.values().filter(|row| row[1] == key).count();
    assert!(rows > 100 && page.found.groups[0].rows == rows as i64 && page.scanned == 1);
}

#[test]
fn whatever_changes_rows_behind_the_stream_drops_segments_and_loads() {
    let gap = |rig: &mut Rig| {
        let entry = rig.changes(300, 0.5);
        let step = rig.step(entry);
        rig.segments.restart(&step);
    };
    let split = |rig: &mut Rig| {
        let (base, adjustments) = (rig.state.placement.version, vec![Adjustment::Split]);
        Arc::make_mut(&mut rig.state).apply_command(&Command::Adjust { base, adjustments });
        rig.apply(Entry::default());
    };
    let doubt = |rig: &mut Rig| {
        Arc::make_mut(&mut rig.state).unverified_tables = Arc::new([TABLE].into());
        rig.apply(Entry::default());
    };
    let too_large = |rig: &mut Rig| {
        rig.segments.spare_bytes.store(0, Relaxed);
        rig.write(3000, 0.0);
    };
    for event in [&gap as &dyn Fn(&mut Rig), &split, &doubt, &too_large] {
        let mut rig = Rig::new(2);
        rig.write(300, 0.0);
        let load = rig.segments.write().begin_load(indexes()[1].id, ShardId(0)).unwrap();
        rig.load_all();
        let (absent, since) =
            (Range::head(indexes()[0].id, Key::of([Value::Int(7)]), 1), rig.position);
        let hash = rig.lend(&absent, since).unwrap();
        event(&mut rig);
        assert!(rig.lend(&absent, rig.position).is_none() && !rig.finish(load));
        assert_eq!(rig.segments.unchanged_upto(&[hash], since), None);
    }
}

#[test]
fn loads_together_take_no_more_than_is_spare() {
    let mut rig = Rig::new(3);
    rig.write(700, 0.0);
    let copy = |shard| {
        let load = rig.segments.write().begin_load(indexes()[0].id, ShardId(shard)).unwrap();
        let (version, mut copy) = (rig.history.at(load.at).unwrap(), Copy::of(load, usize::MAX));
        copy.read(&version).unwrap();
        copy
    };
    let copies = [0, 1].map(copy);
    let most = copies.iter().map(|copy| copy.builder.bytes()).max().unwrap();
    rig.segments.spare_bytes.store(most, Relaxed);
    assert_eq!(copies.map(|copy| copy.account().is_ok()), [true, false]);
}

#[test]
fn a_list_that_has_not_changed_is_read_further_back_than_the_edits_are_kept() {
    let mut rig = Rig::new(4);
    rig.write(700, 0.0);
    rig.load_all();
    let (index, at) = (indexes()[0].clone(), rig.position);
    rig.write(100, 0.3);
    for segment in &*rig.segments.directory.load()[&index.id].segments {
        segment.look(Some(rig.position));
    }
    let is_lent = |_| {
        let range = Range::head(index.id, rig.key(&index), 1);
        let is_same = rig.expected(range.clone(), at) == rig.expected(range.clone(), rig.position);
        (is_same, rig.lend(&range, at).is_some())
    };
    let outcomes = Vec::from_iter((0..300).map(is_lent));
    let count = |outcome| outcomes.iter().filter(|&&it| it == outcome).count();
    assert!(count((true, true)) > 200 && count((false, false)) > 10, "{outcomes:?}");
}

#[tokio::test]
async fn a_resident_key_is_answered_before_the_disk_has_its_position() {
    let mut rig = Rig::new(5);
    rig.write(300, 0.0);
    rig.load_all();
    let (entry, at) = (rig.changes(300, 0.3), rig.position.next());
    let step = Step { position: at, entry, state: rig.state.clone() };
    rig.segments.write().apply(&step);
    let (index, key) = (indexes()[1].id, Key::of([Value::text("x")]));
    let rows = rig.rows.values().filter(|row| row[1] == Value::text("x")).count();
    let lookup = Lookup { index, target: Target::Key(key), selection: Arc::default() };
    let parts = (rig.history.clone(), Arc::new(rig.segments));
    let server = Arc::new(Server::new(Host::real(), parts, 1, weir_types::Budget::new(0)));
    let answer = |allowance| {
        let questions = vec![(lookup.clone(), None)];
        server.clone().answer(at, Priority::Miss, questions, allowance).now_or_never()
    };
    let page = answer(Allowance::UNLIMITED).expect("it does not wait").unwrap().remove(0).unwrap();
    assert_eq!((page.found.rows.len(), page.resume), (rows, None));
    assert!(answer(Allowance::NOTHING).is_none(), "a reply that has no room is not sent");
}

fn plan(all: &[Standing], room: usize) -> rule::Plan {
    rule::plan(all, rule::Room { to_keep: room, to_load: room })
}

/// A segment of `bytes` that has had so many `uses` a second for a minute.
fn standing(index: u32, stage: Stage, (uses, role): (u32, Role), bytes: usize) -> Standing {
    let mut tally = Tally::default();
    (0..60).for_each(|_| tally.advance(1.0, (uses, 0), (Stage::Resident, bytes)));
    let bytes = if stage == Stage::Absent { 0 } else { bytes };
    Standing { index: IndexId(index), shard: ShardId(0), role, stage, bytes, tally }
}

#[test]
fn what_saves_most_for_each_byte_is_held() {
    const MB: usize = 1 << 20;
    let outcome = |all: &[Standing], room| {
        let plan = plan(all, room);
        let drops = Vec::from_iter(plan.drops.iter().map(|(index, _)| index.0));
        (Vec::from_iter(plan.loads.iter().map(|it| it.index.0)), drops)
    };
    let all = [
        standing(1, Stage::Absent, (1000, Role::Replica), 10 * MB),
        standing(2, Stage::Absent, (3000, Role::Replica), 10 * MB),
        standing(3, Stage::Absent, (1000, Role::Replica), MB),
        standing(4, Stage::Absent, (1, Role::Replica), 10 * MB),
        standing(5, Stage::Resident, (900, Role::Replica), 10 * MB),
    ];
    assert_eq!(outcome(&all, 100 * MB), (vec![3, 2, 1], vec![]));
    assert_eq!(outcome(&all, 30 * MB), (vec![3, 2], vec![]));
    assert_eq!(outcome(&all, 15 * MB), (vec![3, 2], vec![5]));
    assert_eq!(outcome(&all, 5 * MB), (vec![3], vec![5]));

    let shrunk = rule::plan(&all[3..], rule::Room { to_keep: 100 * MB, to_load: 0 });
    assert!(shrunk.drops.is_empty());
    assert_eq!(rule::plan(&all[..4], rule::Room { to_keep: 100 * MB, to_load: MB }).loads, []);

    let (mut idle, mut edited) = (all[4], all[4]);
    (0..400).for_each(|_| idle.tally.advance(1.0, (0, 0), (Stage::Resident, 10 * MB)));
    (0..60).for_each(|_| edited.tally.advance(1.0, (900, 50_000), (Stage::Resident, 10 * MB)));
    for mut standing in [idle, edited] {
        assert_eq!(outcome(&[standing], 100 * MB), (vec![], vec![5]));
        standing.stage = Stage::Absent;
        assert_eq!(outcome(&[standing], 100 * MB), (vec![], vec![]));
    }
}

#[test]
fn where_memory_is_full_a_load_must_soon_pay_for_itself() {
    const BYTES: usize = 10 << 20;
    let loads = |uses, room| {
        let absent = standing(2, Stage::Absent, (uses, Role::Home), BYTES);
        plan(&[standing(1, Stage::Resident, (1, Role::Home), BYTES), absent], room).loads.len()
    };
    assert_eq!([loads(4, 9 * BYTES), loads(4, BYTES * 3 / 2), loads(80, BYTES * 3 / 2)], [1, 0, 1]);
}

#[test]
fn one_shard_of_an_index_of_unknown_size_is_tried_and_only_as_far_as_its_uses_pay() {
    let shard = |shard| Standing {
        shard: ShardId(shard),
        ..standing(1, Stage::Absent, (3, Role::Replica), 0)
    };
    let mut all = [0, 1, 2].map(shard);
    let [tried] = plan(&all, 1 << 30).loads[..] else { panic!("one is to be tried") };
    assert!(tried.max_bytes < 8 << 20);
    all[0].tally.note(Outcome::LargerThan(tried.max_bytes));
    assert_eq!(plan(&all, 1 << 30).loads, []);
}

#[test]
fn the_shards_of_an_index_go_by_the_usual_one_of_their_role() {
    let loaded = |shards: &[(u32, Role)]| {
        let shard = |(&uses, nth)| Standing {
            shard: ShardId(nth),
            ..standing(1, Stage::Absent, uses, 10 << 20)
        };
        let all = Vec::from_iter(shards.iter().zip(0..).map(shard));
        let mut loads = Vec::from_iter(plan(&all, 1 << 30).loads.iter().map(|it| it.shard.0));
        loads.sort_unstable();
        loads
    };
    let (home, mirror) = (Role::Home, Role::Mirror);
    // A shard that has just been inherited, one hot key, and a home that is seldom asked.
    assert_eq!(loaded(&[(500, home), (500, home), (0, home), (0, mirror)]), [0, 1, 2]);
    assert_eq!(loaded(&[(5000, mirror), (0, mirror), (0, mirror), (0, home)]), [0]);
    assert_eq!(loaded(&[(1, home), (1, mirror)]), [0]);
}

#[test]
fn lookups_in_bulk_count_for_fewer_uses() {
    let mut rig = Rig::new(8);
    rig.load_all();
    let index = rig.segments.directory.load()[&indexes()[0].id].clone();
    let keys = Vec::from_iter((0..640).map(|_| rig.key(&indexes()[0])));
    let uses = [16, 640].map(|batch| {
        let take = || index.segments.iter().map(|it| it.uses.swap(0, Relaxed)).sum::<u32>();
        take();
        for keys in keys.chunks(batch) {
            rig.segments.lend(Heads::new(indexes()[0].id, keys, 1), rig.position, |_, _| {});
        }
        take()
    });
    assert_eq!(uses, [640, 80]);
}
