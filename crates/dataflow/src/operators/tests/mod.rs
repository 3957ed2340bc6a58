//! The operators against recomputation, with keys that are kept and evicted at random, and answers that come late,
//! out of order or not at all. Indexes may be dropped and tables emptied meanwhile.

mod far;
mod in_place;
pub mod model;
mod store;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use weir_log::Step;
use weir_plan::{Catalog, Derivation, Edit, Index, ObjectId, Prefix, Range, Table};
use weir_planted::Bug;
use weir_types::{
    Change, Digest, IndexId, Key, PackedRow, PackedRows, Position, Row, TableId, Value,
};

use self::model::{BADGES, Database, KARMA, POISON, RANKING, STORIES, TABLES, TALLIES, VOTES};
use super::boundary::{Allowance, Fact, Finished, Kept, Question};
use super::flow::Flow;
use super::graph::Graph;
use crate::cells::Live;
use crate::cells::head::{Effect, Head, Retention};
use crate::far::{FORMAT, FarKeys, Hop, Links};
use crate::keys::{Filter, Part, Patch, Probe, Shape};
use crate::planted;
use crate::upquery::Upqueries;

/// A database at each position so far, and some cells of it.
struct World {
    rng: StdRng,
    /// What the operators go by, and what the model does.
    catalog: Arc<Catalog>,
    lenient: Arc<Catalog>,
    history: Vec<(Arc<Step>, Database)>,
    /// Tells which shapes are followed, by the catalogs of the steps. Those lack the indexes that have been dropped.
    live: Live,
    upqueries: Arc<Upqueries>,
    far: FarKeys,
    /// How often a write carries far keys.
    scouted: f64,
    /// Where the cells are.
    reached: usize,
    shapes: Vec<Arc<Shape>>,
    cells: Vec<(Arc<Shape>, Range, RefCell<Head>)>,
    /// How often an expression or a lookup fails.
    failures: f64,
    /// Whether half of the keys are [poor](is_poor).
    has_poor_keys: bool,
    tally: Tally,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    questions: usize,
    changed: usize,
    /// The cells that were evicted because of a change that could not be followed, and the operators.
    unknown: usize,
    lost: usize,
    /// The cells that were still there when they ceased to be followed.
    abandoned: usize,
}

impl Kept for World {
    fn may_have(&self, probe: Probe, digest: Digest, _: Position) -> bool {
        let mut held = self.cells.iter().filter(|(_, range, _)| range.key.digest() == digest);
        held.any(|(of, ..)| of.probe.counted().any(|it| it == probe))
    }

    fn links(&self, steps: &[Arc<Step>], hops: &[Hop]) -> Links {
        self.far.links(steps, hops)
    }

    fn floor(&self, shape: &Shape, key: &Key) -> Option<Key> {
        let cells =
            self.cells.iter().filter(|(of, range, _)| of.probe == shape.probe && range.key == *key);
        cells
            .map(|(.., head)| head.borrow().floor(&shape.rank))
            .collect::<Option<Vec<_>>>()?
            .into_iter()
            .max()
    }

    fn listed_group(&self, shape: &Shape, key: &Key, at: Position) -> Option<PackedRows> {
        let ours = (shape.probe, &shape.key_within(key));
        let (.., head) = self.cells.iter().find(|(of, range, _)| (of.probe, &range.key) == ours)?;
        head.borrow_mut().find(key, at)
    }

    fn next_extreme(&self, _: &Shape, key: &Key, at: Position) -> super::NextExtreme {
        match key.digest().0.wrapping_add(at.0) % 2 {
            0 => super::NextExtreme::ByRow,
            _ => super::NextExtreme::WithDifference,
        }
    }

    fn upkeep_left(&self, shape: &Shape, key: &Key) -> Option<u64> {
        let is_held =
            self.cells.iter().any(|(of, range, _)| of.probe == shape.probe && range.key == *key);
        // Only where lookups fail is any cell expected to be lost.
        let left = match self.failures > 0.0 {
            true => key.digest().0 % 200,
            false if self.has_poor_keys && is_poor(key) => POOR_UPKEEP,
            false => u64::MAX,
        };
        Some(if is_held { left } else { 0 })
    }

    fn at_hand(&self, range: &Range, at: Position) -> Option<Prefix> {
        let is_cached =
            self.history.len().is_multiple_of(2) && range.key.digest().0.is_multiple_of(2);
        is_cached.then(|| self.history[at.0 as usize].1.read(range, &self.catalog))
    }
}

impl World {
    fn new(seed: u64, failures: f64) -> World {
        let (catalog, lenient) = (model::catalog(true), model::catalog(false));
        let (history, reached, shapes, cells, tally) = Default::default();
        let rng = StdRng::seed_from_u64(seed);
        let live = Live::new(step_at(0, &catalog).into(), Filter::new(0).into(), Arc::default(), 0);
        let upqueries = Arc::default();
        let mut world = World {
            rng,
            catalog,
            lenient,
            history,
            live,
            upqueries,
            far: FarKeys::new(16),
            scouted: 0.0,
            reached,
            shapes,
            cells,
            failures,
            has_poor_keys: false,
            tally,
        };
        world.append(Database::default(), Vec::new());
        world
    }

    fn append(&mut self, mut database: Database, changes: Vec<Change>) {
        database.recompute(&self.lenient);
        let catalog = self.history.last().map_or(&self.catalog, |(step, _)| &step.state.catalog);
        let mut step = step_at(self.history.len(), catalog);
        step.entry.time = database.window_time;
        step.entry.hints = self.hints_at_random(&changes);
        step.entry.changes = changes.into_iter().collect();
        self.history.push((Arc::new(step), database));
    }

    fn latest(&self) -> &Database {
        &self.history.last().unwrap().1
    }

    /// Appends an entry that puts rows in tables, or takes away those with the same keys.
    fn write(&mut self, writes: Vec<(TableId, Row, bool)>, window_time: i64) {
        let (mut database, mut changes) =
            (Database { window_time, ..self.latest().clone() }, Vec::new());
        for (table, row, is_put) in writes {
            let primary = &self.catalog.primary_key(self.catalog.table(table).unwrap()).columns;
            let (rows, key) = (database.tables.get_mut(&table).unwrap(), row.key(primary));
            let before = if is_put { rows.insert(key, row.clone()) } else { rows.remove(&key) };
            let [before, after] =
                [before, is_put.then_some(row)].map(|row| Some(PackedRow::pack(&row?)));
            changes.extend((before.is_some() || is_put).then_some(Change { table, before, after }));
        }
        self.append(database, changes);
    }

    fn write_at_random(&mut self) {
        let (time, rng, failures) = (self.latest().window_time, &mut self.rng, self.failures);
        let mut writes = Vec::new();
        for _ in 0..rng.random_range(0..6) {
            let &(table, primary, width) = TABLES.choose(rng).unwrap();
            let value = |column| match rng.random_range(0..12) {
                _ if column >= 2 && rng.random_bool(failures) => Value::Int(POISON),
                0 if column >= primary => Value::Null,
                number => Value::Int(number % 5),
            };
            let mut row = Vec::from_iter((0..width).map(value));
            if table == BADGES {
                row[1] = if rng.random_bool(0.2) { row[0].clone() } else { Value::Null };
                row[2] = Value::Float(*[-1.0, -0.0, -0.0, 0.0, 0.0, 1.0].choose(rng).unwrap());
            }
            writes.push((table, row.into(), rng.random_bool(0.8)));
        }
        let time =
            if rng.random_bool(0.2) { rng.random_range(0..8) * Step::WINDOW_TICK } else { time };
        self.write(writes, time);
    }

    /// Appends an entry that drops an index with cells, or replaces the rows of a table beneath it as `TRUNCATE` and a load do.
    fn migrate_at_random(&mut self) {
        let (mut database, mut catalog) =
            (self.latest().clone(), Catalog::clone(&self.history.last().unwrap().0.state.catalog));
        let shape = self.shapes.choose(&mut self.rng).unwrap();
        let remove = |index| Edit::Remove(ObjectId::Index(index));
        if self.catalog.table(shape.table).unwrap().primary != shape.index && self.rng.random() {
            catalog.apply(&[remove(shape.index)]);
        } else {
            let tables = catalog.beneath(shape.table).into_iter();
            let table = tables.filter(|&it| !catalog.is_virtual(it)).choose(&mut self.rng).unwrap();
            let mut edits =
                Vec::from_iter(catalog.indexes_of(table).iter().map(|it| remove(it.id)));
            let (table, primary) =
                (catalog.table(table).unwrap(), IndexId(10_000 + self.history.len() as u32));
            let index = Index::new(primary, table.id, catalog.primary_key(table).columns.clone());
            edits.extend([index.into(), Table { primary, ..Table::clone(table) }.into()]);
            let loaded = self.history.choose(&mut self.rng).unwrap().1.tables[&table.id].clone();
            database
                .tables
                .insert(table.id, if self.scouted > 0.0 { loaded } else { BTreeMap::new() });
            catalog.apply(&edits);
        }
        self.append(database, Vec::new());
        let step = Arc::get_mut(&mut self.history.last_mut().unwrap().0).unwrap();
        Arc::make_mut(&mut step.state).catalog = Arc::new(catalog);
    }

    fn add_shapes_at_random(&mut self) {
        let (catalog, count) = (self.live.begun.state.catalog.clone(), self.rng.random_range(1..8));
        let indexes = catalog.indexes().filter(|index| self.catalog.index(index.id).is_some());
        for index in indexes.choose_multiple(&mut self.rng, count) {
            let most = index.columns.len() - index.reordered.len();
            let (columns, is_last) =
                (self.rng.random_range(0..=most * 3).div_ceil(3), self.rng.random());
            self.add_shape(index.id, columns, if is_last { Part::Last } else { Part::First });
        }
    }

    fn add_shape(&mut self, index: IndexId, columns: usize, part: Part) -> Arc<Shape> {
        let followed = self.live.add((index, columns, part)).unwrap();
        self.shapes.push_mut(followed.shape.clone()).clone()
    }

    fn keep(&mut self, shape: Arc<Shape>, key: Key, (wanted, spare): (usize, usize)) {
        let reverse = shape.part == Part::Last;
        let range = Range { reverse, ..Range::head(shape.index, key, wanted + spare) };
        let prefix = self.history[self.reached].1.read(&range, &self.catalog);
        let version = self.live.shape(shape.id()).unwrap().begin_version(0);
        let head = Head::new(version, prefix, Position(self.reached as u64), wanted);
        self.cells.push((shape.clone(), range, head.with_reserve(&shape.rank).into()));
    }

    fn keep_at_random(&mut self) {
        let shape = self.shapes.choose(&mut self.rng).unwrap().clone();
        let row = self.history[self.reached].1.tables[&shape.table].values().choose(&mut self.rng);
        let key = match row.filter(|_| self.rng.random_bool(0.8)) {
            Some(row) => shape.key_of(row),
            None => Key::of((0..shape.columns).map(|_| Value::Int(self.rng.random_range(0..5)))),
        };
        let rows = (self.rng.random_range(1..4), self.rng.random_range(0..4));
        self.keep(shape, key, rows);
    }

    fn fact(&mut self, question: &Question) -> Fact {
        let all = |range: &Range, at: usize| {
            let prefix =
                self.history[at].1.read(&Range { rows: 1000, ..range.clone() }, &self.catalog);
            Fact::Rows([prefix.rows].into())
        };
        self.tally.questions += 1;
        match question {
            _ if self.rng.random_bool(self.failures) => Fact::Unknown,
            Question::Ahead(_) => Fact::Unknown,
            Question::Row(range) => all(range, self.reached),
            Question::List(range, at, _) => all(range, at.0 as usize),
            Question::Referrers(table, nth, key, at, _) => {
                let derivation = self.catalog.table(*table).unwrap().derivation.as_deref();
                let columns = match derivation {
                    Some(Derivation::Join(join)) => join.parts[*nth].key.clone(),
                    Some(Derivation::Pairs(pairs)) => {
                        let sides = (0..pairs.key_columns()).zip(pairs.layout());
                        sides.filter(|(_, (side, _))| side == nth).map(|(at, _)| at).collect()
                    }
                    _ => panic!("{question:?}"),
                };
                let rows = self.history[at.0 as usize].1.tables[table].iter();
                let rows = rows.filter(|(_, row)| row.key(&columns) == *key);
                let keys = Vec::from_iter(rows.map(|(key, _)| PackedRow::pack(&key.values())));
                Fact::Rows([keys.iter().map(PackedRow::as_bytes).collect()].into())
            }
            Question::Extreme(table, nth, key, at) => {
                let (_, database) = &self.history[at.0 as usize];
                let value = database.extreme((&self.upqueries, &self.lenient), (*table, *nth, key));
                value.map_or(Fact::Unknown, Fact::Extreme)
            }
        }
    }

    /// Takes the entries that the cells lack through a flow, and checks every cell at every position.
    fn follow(&mut self, allowance: u64) {
        self.live.begin(&self.history.last().unwrap().0);
        self.check_abandoned_cells();
        self.take_in_hints();
        let graph = Arc::new(Graph::new(&self.catalog, self.shapes.iter().cloned()));
        let steps = self.history[self.reached..].iter().map(|(step, _)| step.clone()).collect();
        let outputs = Vec::from_iter(self.shapes.iter().map(|shape| shape.table));
        let (allowance, mut asked) = (Allowance { cost: allowance, bytes: usize::MAX }, Vec::new());
        let steps_are_even = self.history.len().is_multiple_of(2);
        let mut flow = match self.rng.random() {
            true => {
                let kept = steps_are_even.then_some(self as &dyn Kept);
                Flow::sieved(graph, steps, &outputs, kept, allowance)
            }
            false => Flow::of_affected(graph, steps, |_| true, Some(self), allowance),
        };
        let mut looked_up = Vec::new();
        let mut finished = flow.take_finished();
        while !flow.is_done() {
            let much = self.rng.random_range(1..200);
            let cost = flow.advance(self, much);
            asked.extend(flow.take_questions());
            assert!(cost > 0 || flow.is_done() || !asked.is_empty(), "it waits for nothing");
            asked.shuffle(&mut self.rng);
            for question in asked.split_off(self.rng.random_range(0..=asked.len())) {
                let is_cheap = flow.payer_of(&question).is_some_and(|it| it.left <= POOR_UPKEEP);
                let fact = match question {
                    Question::Row(_) if self.has_poor_keys && is_cheap => Fact::TooDear,
                    _ => self.fact(&question),
                };
                if let Question::Row(range) = &question {
                    looked_up.push(range.clone());
                }
                flow.bill(question.clone(), self.tally.questions as u64 % 50);
                flow.answer(question, fact);
            }
            finished.extend(flow.take_finished());
        }
        for table in outputs {
            if finished.iter().all(|it| it.table != table) {
                finished.push(Finished { table, patches: Some(Vec::new()), cost: 0 });
            }
        }
        finished.into_iter().for_each(|finished| self.patch(finished));
        for range in looked_up {
            let table = self.catalog.index(range.index).unwrap().table;
            if let Some(rows) =
                flow.last_row(table, &range.key).filter(|_| self.catalog.is_virtual(table))
            {
                let [learned, truth] =
                    [Prefix { rows, is_complete: true }, self.latest().read(&range, &self.catalog)];
                assert_eq!(shown(&learned, true), shown(&truth, true), "{range:?} is learned");
            }
        }
        self.reached = self.history.len() - 1;
    }

    /// A cell that is no longer followed stays in the cache for a while. If it can be read at a position, it must be true there.
    fn check_abandoned_cells(&mut self) {
        let is_abandoned = |shape: &Shape| self.live.shape(shape.id()).is_none();
        self.shapes.retain(|shape| !is_abandoned(shape));
        for (shape, range, head) in self.cells.extract_if(.., |(shape, ..)| is_abandoned(shape)) {
            let (head, is_groups) = (head.into_inner(), is_groups(shape.table, &self.catalog));
            let (held, _) = head.whole();
            let range = Range { rows: held.rows.len() + usize::from(held.is_complete), ..range };
            for (step, database) in &self.history[self.reached..] {
                if head.version.has_reached(step.position) {
                    let truth = database.read(&range, &self.catalog);
                    assert_eq!(
                        shown(&held, is_groups),
                        shown(&truth, is_groups),
                        "{range:?} is stale"
                    );
                }
            }
            self.tally.abandoned += 1;
        }
    }

    fn patch(&mut self, Finished { table, patches, .. }: Finished) {
        let Some(patches) = patches else {
            self.tally.lost += 1;
            return self.cells.retain(|(shape, ..)| shape.table != table);
        };
        let shapes = self.shapes.iter().filter(|shape| shape.table == table);
        let patches = BTreeMap::from_iter(shapes.map(Arc::as_ptr).zip(patches));
        let is_groups = is_groups(table, &self.catalog);
        for at in self.reached + 1..self.history.len() {
            let position = Position(at as u64);
            self.cells.retain_mut(|(shape, range, head)| {
                if shape.table != table {
                    return true;
                }
                let head = head.get_mut();
                let is_ours = |patch: &&Patch| patch.key == range.key && patch.at == position;
                let ours = patches
                    .get(&Arc::as_ptr(shape))
                    .into_iter()
                    .flat_map(|it| &it.all)
                    .filter(is_ours);
                let deltas = ours.map(|patch| &patch.delta);
                match head.apply(shape, deltas.clone(), (position..=position, Retention::default()))
                {
                    Effect::Unseen => {}
                    Effect::Changed => self.tally.changed += 1,
                    Effect::Lost => {
                        let is_spared = self.has_poor_keys && !is_poor(&range.key);
                        assert!(
                            !is_spared || head.depth() == 0,
                            "{range:?} could pay, and is lost"
                        );
                        self.tally.unknown += usize::from(head.depth() > 0);
                        return false;
                    }
                }
                let (held, _) = head.whole();
                let truth = Range { rows: held.rows.len(), ..range.clone() };
                let truth = self.history[at].1.read(&truth, &self.catalog);
                let [held_rows, true_rows] = [&held, &truth].map(|it| shown(it, is_groups));
                assert_eq!(
                    held_rows,
                    true_rows,
                    "{range:?} at {at}, after {:?}",
                    Vec::from_iter(deltas)
                );
                assert!(truth.is_complete || !held.is_complete, "{range:?} at {at} lacks rows");
                true
            });
        }
    }
}

/// Such a key can afford many lookups, but no upquery proves cheap enough for it.
fn is_poor(key: &Key) -> bool {
    key.digest().0.is_multiple_of(2)
}
const POOR_UPKEEP: u64 = 1 << 20;

fn step_at(position: usize, catalog: &Arc<Catalog>) -> Step {
    let position = Position(position as u64);
    let mut step = Step { position, entry: Default::default(), state: Arc::default() };
    let state = Arc::make_mut(&mut step.state);
    (state.catalog, state.format) = (catalog.clone(), FORMAT);
    step
}

fn is_groups(table: TableId, catalog: &Catalog) -> bool {
    catalog.table(table).unwrap().derivation.iter().any(|it| it.as_groups().is_some())
}

/// The values of some rows, but for the states of groups, which can be encoded in several ways.
fn shown(prefix: &Prefix, is_groups: bool) -> Vec<Vec<Value>> {
    let values = |row| {
        let mut values = Vec::from_iter(PackedRow::values_of(row));
        values.truncate(values.len() - usize::from(is_groups));
        // A narrow row may end at its last column.
        while values.pop_if(|value| value.is_null()).is_some() {}
        values
    };
    prefix.rows.iter().map(values).collect()
}

/// `migrations` is how often a write is followed by one.
fn play(seed: u64, failures: f64, migrations: f64) -> Tally {
    println!("seed {seed}");
    play_in(World::new(seed, failures), migrations)
}

fn play_in(mut world: World, migrations: f64) -> Tally {
    for _ in 0..24 {
        if world.shapes.is_empty() {
            world.add_shapes_at_random();
        }
        (0..world.rng.random_range(0..4)).for_each(|_| world.keep_at_random());
        world.cells.retain(|_| world.rng.random_bool(0.9));
        for _ in 0..world.rng.random_range(1..5) {
            world.write_at_random();
            if world.rng.random_bool(migrations) {
                world.migrate_at_random();
            }
        }
        world.follow(u64::MAX);
    }
    world.tally
}

fn sum(tallies: impl Iterator<Item = Tally>) -> Tally {
    tallies.fold(Tally::default(), |a, b| Tally {
        questions: a.questions + b.questions,
        changed: a.changed + b.changed,
        unknown: a.unknown + b.unknown,
        lost: a.lost + b.lost,
        abandoned: a.abandoned + b.abandoned,
    })
}

#[test]
fn every_kept_key_is_exact_at_every_position() {
    let tally = sum((0..400).map(|seed| play(seed, 0.0, 0.0)));
    assert!(tally.changed > 10_000 && tally.unknown == 0 && tally.lost == 0, "{tally:?}");
}

#[test]
fn that_comparison_catches_planted_bugs() {
    for bug in [
        Bug::LearnGroupBehindGate,
        Bug::TakeNarrowRowAsWhole,
        Bug::TakeUnlistedGroupAsAbsent,
        Bug::TrustUnsortedHead,
        Bug::CutTieShort,
        Bug::TakeSideForPair,
    ] {
        let failure = planted::failure(bug, every_kept_key_is_exact_at_every_position);
        assert!(failure.is_some_and(|it| it.contains("left == right")), "{bug:?}");
    }
}

#[test]
fn what_cannot_be_followed_is_evicted_and_the_rest_stays_exact() {
    let tally = sum((400..800).map(|seed| play(seed, 0.03, 0.0)));
    assert!(tally.changed > 5_000 && tally.unknown > 100 && tally.lost > 100, "{tally:?}");
}

#[test]
fn a_row_that_is_too_dear_for_one_key_is_still_looked_up_for_another() {
    let world = |seed| World { has_poor_keys: true, ..World::new(seed, 0.0) };
    let tally = sum((1000..1300).map(|seed| play_in(world(seed), 0.0)));
    assert!(tally.changed > 5_000 && tally.unknown > 100 && tally.lost == 0, "{tally:?}");
}

#[test]
fn no_cell_can_be_read_past_a_change_that_a_migration_kept_from_it() {
    let tally = sum((800..1000).map(|seed| play(seed, 0.0, 0.05)));
    assert!(tally.changed > 2_000 && tally.abandoned > 1_000 && tally.lost == 0, "{tally:?}");
}

#[test]
fn a_cell_of_a_dropped_index_that_can_still_be_read_is_caught() {
    let test = no_cell_can_be_read_past_a_change_that_a_migration_kept_from_it;
    let failure = planted::failure(Bug::ReadCellOfDroppedIndex, test);
    assert!(failure.is_some_and(|it| it.contains("is stale")));
}

fn put(table: TableId, values: [i64; 4]) -> (TableId, Row, bool) {
    (table, values.map(Value::Int).into(), true)
}

/// Stories 0 to 9, each by the author and in the topic with its own number, and a cell of `key` in each index.
fn site(indexes: &[u32], key: i64) -> World {
    let mut world = World::new(0, 0.0);
    world.write((0..10).map(|id| put(STORIES, [id, id, id, 0])).collect(), 0);
    world.reached = 1;
    for &index in indexes {
        let shape = world.add_shape(IndexId(index), 1, Part::First);
        world.keep(shape, Key::of([Value::Int(key)]), (5, 0));
    }
    world
}

#[test]
fn groups_of_a_table_are_patched_with_no_lookup() {
    let mut world = site(&[100 * TALLIES.0], 3);
    world.write((0..1000).map(|voter| put(VOTES, [voter, voter % 10, voter, 0])).collect(), 0);
    world.follow(u64::MAX);
    assert_eq!((world.tally.questions, world.tally.changed), (0, 1));
}

#[test]
fn a_change_to_a_hole_costs_only_the_lookup_of_its_key() {
    let (by_story, by_topic) = (100 * RANKING.0, 100 * RANKING.0 + 3);
    for (index, questions) in [(by_story, 0), (by_topic, 1), (100 * KARMA.0, 1)] {
        let mut world = site(&[index], 3);
        world.write(vec![put(VOTES, [0, 7, 0, 0])], 0);
        world.follow(u64::MAX);
        assert_eq!((world.tally.questions, world.tally.changed), (questions, 0), "index {index}");
    }
}

#[test]
fn a_group_is_not_looked_up_for_a_maximum_that_is_replaced_by_a_greater() {
    let mut world = site(&[100 * TALLIES.0], 3);
    // With an odd number of positions, nothing is at hand.
    for weight in [1, 2, 3] {
        world.write(vec![put(VOTES, [0, 3, weight, 0])], 0);
    }
    world.follow(u64::MAX);
    assert_eq!((world.tally.questions, world.tally.unknown, world.cells.len()), (0, 0, 1));
}

#[test]
fn a_change_to_a_partner_reaches_its_referrers_only_if_the_groups_could_tell() {
    let mut world = site(&[100 * model::SENIORS.0], 3);
    let mut questions_at_age = |age: i64| {
        world.write(vec![(model::AUTHORS, [0, 0, age].map(Value::Int).into(), true)], 0);
        // With an odd number of positions, nothing is at hand.
        if world.history.len().is_multiple_of(2) {
            world.write(Vec::new(), 0);
        }
        world.follow(u64::MAX);
        std::mem::take(&mut world.tally.questions)
    };
    assert_eq!([0, 1, 2, 3, 4].map(&mut questions_at_age), [1, 0, 0, 1, 0]);
}

/// Few of the random worlds hold these sums alone, and with cells beneath them the real groups are looked up.
#[test]
fn sums_of_sums_are_exact_with_stand_ins_for_their_inner_groups() {
    let catalog = model::catalog(true);
    let is_summed = |table: &&Arc<Table>| {
        let groups = table.derivation.as_deref().and_then(Derivation::as_groups);
        groups.is_some_and(|it| !super::summed::SummedPart::all(it, &catalog).is_empty())
    };
    let sums = Vec::from_iter(catalog.stored_tables().filter(is_summed).map(|it| it.primary));
    assert_eq!(sums.len(), 2);
    let tally = sum((0..300).map(|seed| {
        let mut world = World::new(seed, 0.0);
        sums.iter().for_each(|&index| _ = world.add_shape(index, 1, Part::First));
        play_in(world, 0.0)
    }));
    assert!(tally.changed > 1000 && tally.unknown == 0 && tally.lost == 0, "{tally:?}");
}

/// Law 14.
#[test]
fn a_row_that_fails_evicts_its_own_keys_and_no_others() {
    for (key, left) in [(3, 2), (7, 0)] {
        let mut world = site(&[100 * TALLIES.0, 100 * RANKING.0 + 3], key);
        world.write(vec![put(VOTES, [0, 7, POISON, 0]), put(VOTES, [0, 3, 1, 0])], 0);
        world.follow(u64::MAX);
        assert_eq!((world.cells.len(), world.tally.lost), (left, 0));
    }
}

#[test]
fn a_large_write_is_followed_unless_that_costs_more_than_is_allowed() {
    for (allowance, lost) in [(10_000, 0), (100, 1)] {
        let mut world = site(&[100 * RANKING.0 + 3], 3);
        world.write((0..1000).map(|voter| put(VOTES, [voter, 3, 0, 0])).collect(), 0);
        world.follow(allowance);
        assert_eq!((world.tally.lost, world.tally.changed), (lost, 1 - lost));
    }
}
