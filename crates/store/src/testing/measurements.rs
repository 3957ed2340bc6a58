//! The figures in `journal/reading-at-a-position.md`, from one thread.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_cluster::{Adjustment, ClusterState, Command, Entry, Replica, WorkerId};
use weir_expr::{Aggregate, AggregateFunction, Comparison, Expr};
use weir_plan::{Column, Index, Lookup, Range, Reduce, Selection, Table, Target};
use weir_types::{Change, IndexId, Key, PackedRow, Position, ShardId, TableId, Type, Value, fuel};

use crate::history::History;
use crate::read::Budget;
use crate::writer::Writer;
use crate::{Engine, keys};

const VOTES: TableId = TableId(20_000);
const BY_ID: IndexId = IndexId(20_001);
const BY_STORY: IndexId = IndexId(20_002);
const ROWS: i64 = 2_000_000;
const STORIES: i64 = ROWS / 10;

/// Opens an engine in a folder, with so many bytes of memory.
pub type Open = fn(&Path, u64) -> Arc<dyn Engine>;

/// A worker with some of the 32 shards of a table of votes, which has two indexes.
struct Bench {
    writer: Writer,
    engine: Arc<dyn Engine>,
    history: Arc<History>,
    state: Arc<ClusterState>,
    position: Position,
    /// How many lists the rows are in.
    stories: i64,
    _directory: tempfile::TempDir,
}

impl Bench {
    fn new(open: Open, memory_mib: u64, shards_held: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let engine = open(directory.path(), memory_mib << 20);
        let history = Arc::<History>::default();
        let writer = Writer::new(
            crate::engine::DeferringEngine::new(engine.clone()),
            history.clone(),
            "me".into(),
            None,
        );
        let (state, position) = Default::default();
        let mut bench = Self {
            writer,
            engine,
            history,
            state,
            position,
            stories: STORIES,
            _directory: directory,
        };

        let me = Replica { worker: WorkerId(0), serving: true, leaving: false, since: 0 };
        let shards = (0..32).map(|shard| Vec::from_iter((shard < shards_held).then_some(me)));
        let adjustments =
            vec![Adjustment::Join("me".into(), "".into()), Adjustment::Place(shards.collect())];
        let columns = [("id", Type::Int8), ("story", Type::Int8), ("note", Type::Text)];
        let columns = columns.map(|(name, ty)| Column::new(name, ty)).into();
        let table = Table {
            id: VOTES,
            name: "votes".into(),
            belongs: Default::default(),
            columns,
            primary: BY_ID,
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
        };
        let index = |id: IndexId, column| {
            let (name, columns) = (id.to_string(), vec![column]);
            Index {
                id,
                name,
                table: VOTES,
                columns,
                unique: false,
                ready: true,
                implicit: false,
                partial: None,
                held: None,
                replaces: Vec::new(),
                heir_of: None,
                clauses: Default::default(),
                reordered: vec![],
                constraint: false,
            }
            .into()
        };
        let edits = vec![table.into(), index(BY_ID, 0), index(BY_STORY, 1)];
        for command in [
            Command::Adjust { base: 0, adjustments },
            Command::Declare { base: 0, edits, migration: None },
        ] {
            Arc::make_mut(&mut bench.state).apply_command(&command);
            bench.apply(&Entry::default());
        }
        bench
    }

    fn apply(&mut self, entry: &Entry) {
        self.position = self.position.next();
        self.writer.apply(self.position, entry, &self.state);
    }

    /// Rows a second, counting only the time in the writer.
    fn write(
        &mut self,
        entries: i64,
        rows_each: i64,
        retain: bool,
        mut id: impl FnMut() -> i64,
    ) -> f64 {
        let mut seconds = 0.0;
        for _ in 0..entries {
            let changes = (0..rows_each).map(|_| vote(id(), self.stories, self.position)).collect();
            let entry = Entry { changes, ..Entry::default() };
            let start = Instant::now();
            self.apply(&entry);
            if !retain {
                self.history.forget();
            }
            seconds += start.elapsed().as_secs_f64();
        }
        (entries * rows_each) as f64 / seconds
    }

    fn load(&mut self, retain: bool) -> f64 {
        let mut ids = (0..).map(|n| n * 1_000_003 % ROWS);
        self.write(ROWS / 50, 50, retain, || ids.next().unwrap())
    }

    fn lookups(&self, at: Position, index: IndexId, mut value: impl FnMut() -> i64) -> f64 {
        let selection = Arc::default();
        rate(|| {
            let target = Target::Key(Key::of([Value::Int(value())]));
            let lookup = Lookup { index, target, selection: Arc::clone(&selection) };
            self.history
                .at(at)
                .unwrap()
                .page(&lookup, None, &mut Budget::new(1024, 1 << 20, u64::MAX))
                .unwrap();
        })
    }
}

fn vote(id: i64, stories: i64, position: Position) -> Change {
    let note = format!(
        "{:032x}{:08}",
        (id as u128).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835),
        position.0
    );
    let row = [Value::Int(id), Value::Int(id % stories), Value::text(note)];
    Change { table: VOTES, before: None, after: Some(PackedRow::pack(&row)) }
}

fn rate(mut work: impl FnMut()) -> f64 {
    const TIMES: u32 = 100_000;
    let start = Instant::now();
    (0..TIMES).for_each(|_| work());
    f64::from(TIMES) / start.elapsed().as_secs_f64()
}

fn report(what: &str, per_second: f64) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or("?");
    println!("{what:<58} {:>6.0}k/s  resident {}", per_second / 1e3, resident.trim());
}

/// Prints how fast entries are applied.
pub fn applying(open: Open) {
    for (memory_mib, shards, retain) in
        [(42, 32, false), (42, 32, true), (512, 32, false), (512, 32, true), (512, 0, true)]
    {
        let rate = Bench::new(open, memory_mib, shards).load(retain);
        report(&format!("{memory_mib} MiB, {shards} shards, retaining snapshots: {retain}"), rate);
    }
    for retain in [false, true] {
        let mut ids = 0..;
        let rate = Bench::new(open, 512, 32).write(60_000, 1, retain, || ids.next().unwrap());
        report(&format!("one row an entry, retaining snapshots: {retain}"), rate);
    }
}

/// Prints how fast rows are found, in new and old snapshots.
pub fn looking_up(open: Open) {
    for memory_mib in [42, 512] {
        let mut bench = Bench::new(open, memory_mib, 32);
        let mut random = StdRng::seed_from_u64(1);
        bench.load(false);
        let old = bench.position;
        // Thirty seconds of a thousand entries a second, each of which updates row 0.
        let mut ids = (0..).map(|n| if n % 5 == 0 { 0 } else { n * 7919 % ROWS });
        bench.write(30_000, 5, true, || ids.next().unwrap());
        for (age, at) in [("newest", bench.position), ("oldest", old)] {
            let cases = [
                ("one row", BY_ID, 0..ROWS),
                ("no row", BY_ID, ROWS..2 * ROWS),
                ("ten rows", BY_STORY, 0..STORIES),
                ("no rows", BY_STORY, STORIES..ROWS),
                ("the hot row", BY_ID, 0..1),
                ("ten rows, one of them hot", BY_STORY, 0..1),
            ];
            for (what, index, values) in cases {
                let rate = bench.lookups(at, index, || random.random_range(values.clone()));
                report(&format!("{memory_mib} MiB, {age} snapshot, {what}"), rate);
            }
        }
        let snapshot = bench.engine.snapshot();
        let seeks = rate(|| {
            let key = Key::of([Value::Int(random.random_range(0..ROWS))]);
            let key = keys::key_prefix(BY_ID, crate::Bucket::of(key.shard(32), 32), &key);
            snapshot.scan(&key, &key, &mut |_, _| ControlFlow::Break(())).unwrap();
        });
        report(&format!("{memory_mib} MiB, one row by a seek, as versioned keys would"), seeks);
    }
}

/// Prints what each kind of read costs, over lists of 64 rows, with room for none, some and all of them to be resident.
pub fn reading(open: Open) {
    const LISTS: i64 = ROWS / 64;
    let aggregate = |filter, aggregates| {
        let reduce = Reduce::Aggregate { group: Vec::new(), aggregates };
        Arc::new(Selection { filter, project: None, reduce })
    };
    let count = aggregate(None, vec![Aggregate::count_rows()]);
    let is_late = Expr::Column(0).compare(Comparison::Gt, Expr::literal(ROWS / 2));
    let sum = Aggregate::new(AggregateFunction::Sum(Type::Int8), vec![Expr::Column(0)]);
    let sum = aggregate(Some(is_late), vec![sum]);
    let mut bench = Bench::new(open, 160, 32);
    let mut ids = (0..).map(|n| n * 1_000_003 % ROWS);
    bench.stories = LISTS;
    bench.write(ROWS / 50, 50, false, || ids.next().unwrap());
    bench.engine.flush().unwrap();
    bench.write(1000, 50, false, || ids.next().unwrap());
    std::thread::sleep(std::time::Duration::from_secs(2));
    bench.engine.flush().unwrap();
    bench.engine.tend();
    bench.write(10, 50, false, || ids.next().unwrap());
    bench.engine.tend();
    let (version, mut random) = (bench.history.latest().1, StdRng::seed_from_u64(1));
    let head = |index, key: Key, reverse, rows| {
        let target = |key: Key| {
            let range = Range { reverse, ..Range::head(index, key.clone(), rows) };
            Target::Range(key.shard(32), Box::new(range))
        };
        Lookup { index, target: target(key), selection: Arc::default() }
    };
    let of_list = |key, selection: &Arc<Selection>| Lookup {
        index: BY_STORY,
        target: Target::Key(key),
        selection: selection.clone(),
    };
    let cases: [(_, _, &dyn Fn(Key) -> Lookup); 7] = [
        ("one row", 0..ROWS, &|key| head(BY_ID, key, false, 1)),
        ("no row", ROWS..2 * ROWS, &|key| head(BY_ID, key, false, 1)),
        ("no list", LISTS..ROWS, &|key| head(BY_STORY, key, false, 32)),
        ("the first 32 of a list", 0..LISTS, &|key| head(BY_STORY, key, false, 32)),
        ("the last 32", 0..LISTS, &|key| head(BY_STORY, key, true, 32)),
        ("a count of 64", 0..LISTS, &|key| of_list(key, &count)),
        ("a filtered sum of 64", 0..LISTS, &|key| of_list(key, &sum)),
    ];
    for (what, values, lookup) in cases {
        let mut read = || {
            let lookup = lookup(Key::of([Value::Int(random.random_range(values.clone()))]));
            let read = || version.page(&lookup, None, &mut Budget::new(1024, 1 << 20, u64::MAX));
            fuel::attempt(fuel::SLICE, read).unwrap_or_else(read).unwrap();
        };
        let [first, then] = [(); 2].map(|()| 1e6 / rate(&mut read));
        println!("{what:<32} {first:>6.2} µs, then {then:>6.2}");
    }
    for (what, selection) in [("a count of all, a row", &count), ("a sum of all, a row", &sum)] {
        let start = Instant::now();
        for target in (0..32).map(ShardId).map(Target::Shard) {
            let lookup = Lookup { index: BY_ID, target, selection: selection.clone() };
            version.page(&lookup, None, &mut Budget::new(usize::MAX, 1 << 20, u64::MAX)).unwrap();
        }
        let nanos = start.elapsed().as_nanos() / ROWS as u128;
        println!("{what:<32} {nanos:>6} ns");
    }
}
