//! Every kind of page on an engine that keeps deleted keys: each ends among them, and together they give exactly the rows.

use std::sync::Arc;

use bytes::Bytes;
use rand::distr::{Alphanumeric, SampleString};
use rand::{SeedableRng, rngs::StdRng};
use weir_plan::{Lookup, Range, Target};
use weir_types::{Key, PackedRow, Row, ShardId, Value};

use super::ordered::{indexes, state, version_of};
use crate::Engine;
use crate::engine::{Batch, PAGE_SKIP_BYTES, Write};
use crate::history::Version;
use crate::layout::{Entry, Layout, Schema};
use crate::read::{Budget, ReadError};

const NAME_BYTES: usize = 200;
/// A list of so many rows is more than one page may step over.
const LIST_ROWS: i64 = 2 * PAGE_SKIP_BYTES as i64 / NAME_BYTES as i64;
const LISTS: i64 = 3;
const SHARD: ShardId = ShardId(0);

fn budget() -> Budget {
    Budget::new(usize::MAX, usize::MAX, u64::MAX)
}

/// The first list loses all its rows, the second all but a few in its middle, and the third all but one in a thousand.
fn is_kept(score: i64, nth: i64) -> bool {
    match score {
        0 => false,
        1 => (0..5).contains(&(nth - LIST_ROWS / 2)),
        _ => nth % 1000 == 500,
    }
}

fn write(engine: &dyn Engine, layout: &Layout, rows: &[Row], is_put: bool) {
    for rows in rows.chunks(2000) {
        let (mut batch, mut entry) = (Batch::default(), Entry::default());
        for row in rows.iter().map(|row| PackedRow::pack(row)) {
            layout.locate(row.as_bytes(), 1, &mut entry);
            layout.encode(row.as_bytes(), &mut entry);
            let Entry { key, value, .. } = &entry;
            batch.push(if is_put { Write::Put(key, value) } else { Write::Delete(key) });
        }
        engine.write(&batch).unwrap();
    }
}

/// The rows of some lookups, and how many requests they took.
fn by_pages(version: &Version, layout: &Layout, targets: Vec<Target>) -> (Vec<Row>, usize) {
    let lookup = |target| Lookup { index: layout.index, target, selection: Arc::default() };
    let mut questions = Vec::from_iter(targets.into_iter().map(|it| (lookup(it), None)));
    let (mut rows, mut requests) = (Vec::new(), 0);
    while !questions.is_empty() {
        requests += 1;
        for page in version.pages(&questions, &mut budget(), |_, _| None) {
            let page = page.unwrap();
            rows.extend(page.found.rows);
            questions[0].1 = page.resume;
            if questions[0].1.is_some() {
                break;
            }
            questions.remove(0);
        }
    }
    (rows, requests)
}

/// Likewise for a range.
fn in_order(version: &Version, layout: &Layout, mut range: Range) -> (Vec<Row>, usize) {
    let mut rows = Vec::new();
    for requests in 1..1000 {
        let prefix = match version.reader(layout, SHARD).first_rows(&range, &mut budget()) {
            Err(ReadError::AmongDeleted) => continue,
            prefix => prefix.unwrap(),
        };
        rows.extend(prefix.rows.iter().map(|row| layout.table.unpack(row)));
        if prefix.is_complete {
            return (rows, requests);
        }
        range = range.after(&layout.order.key(prefix.rows.iter().last().expect("one came")));
    }
    panic!("{range:?} gets no further")
}

/// How many rows a copy of the shard gets, and in how many pages.
fn copied(version: &Version) -> (usize, usize) {
    let (mut next, mut rows, mut pages) = (Some(Bytes::new()), 0, 0);
    while let Some(from) = next {
        let page = version.raw_page(SHARD, &from, usize::MAX).unwrap();
        (rows, pages, next) = (rows + page.rows() as usize, pages + 1, page.resume);
    }
    (rows, pages)
}

/// Writes lists to an empty `engine`, deletes most of their rows, and reads the rest in every way.
pub fn compare(engine: &dyn Engine) {
    let (schema, mut random) = (Arc::new(Schema::of(&state())), StdRng::seed_from_u64(0));
    // It is by score, and then by name, descending.
    let layout = schema.index(indexes()[5].id).unwrap();
    let (mut kept, mut gone) = (Vec::new(), Vec::new());
    for (score, nth) in (0..LISTS).flat_map(|score| (0..LIST_ROWS).map(move |nth| (score, nth))) {
        let name = format!(
            "{:06}{}",
            LIST_ROWS - nth,
            Alphanumeric.sample_string(&mut random, NAME_BYTES)
        );
        let row = [Value::Int(score * LIST_ROWS + nth), Value::text(name), Value::Int(score)];
        if is_kept(score, nth) { &mut kept } else { &mut gone }.push(Row::from_iter(row));
    }
    [&kept, &gone].into_iter().for_each(|rows| write(engine, layout, rows, true));
    let _history = engine.snapshot();
    write(engine, layout, &gone, false);
    let key = |score| Key::of([Value::Int(score)]);
    let head = |key, reverse| Range { reverse, ..Range::head(layout.index, key, 100) };

    // A write after each snapshot keeps the engine from remembering what the reads of that one meet.
    let fresh = || {
        let version = version_of(engine, &schema, 1);
        write(engine, layout, &gone[..1], false);
        version
    };
    let (rows, pages) = copied(&fresh());
    assert!(rows == kept.len() && pages > 4, "{rows} rows were copied in {pages} pages");
    assert!(in_order(&fresh(), layout, head(Key::EMPTY, true)).0.iter().rev().eq(&kept));

    engine.flush().unwrap();
    for _ in 0..3 {
        engine.tend();
        assert!(by_pages(&fresh(), layout, vec![Target::Shard(SHARD)]).0 == kept);
        let keys = (-9..LISTS + 9).map(|score| Target::Key(key(score)));
        assert!(by_pages(&fresh(), layout, keys.collect()).0 == kept);
        assert!(in_order(&fresh(), layout, head(Key::EMPTY, false)).0 == kept);
        assert!(in_order(&fresh(), layout, head(Key::EMPTY, true)).0.iter().rev().eq(&kept));
    }
    // By now the runs are remembered.
    assert_eq!(copied(&fresh()), (kept.len(), 1));
    assert_eq!(in_order(&fresh(), layout, head(key(0), false)), (Vec::new(), 1));
}

/// Reads one deleted list in each way, each time on an engine that has not met it, while writes go on.
pub fn end_among_deleted(open: impl Fn() -> Arc<dyn Engine>) {
    let (schema, mut random) = (Arc::new(Schema::of(&state())), StdRng::seed_from_u64(0));
    let layout = schema.index(indexes()[5].id).unwrap();
    let name = |_| Value::text(Alphanumeric.sample_string(&mut random, NAME_BYTES));
    let row = |name| Row::from_iter([Value::Int(0), name, Value::Int(7)]);
    let gone = Vec::from_iter((0..LIST_ROWS).map(name).map(row));
    let key = Key::of([Value::Int(7)]);
    let head = |key: &Key, reverse| Range { reverse, ..Range::head(layout.index, key.clone(), 10) };
    let reads: [&dyn Fn(&Version) -> _; 5] = [
        &|it| by_pages(it, layout, vec![Target::Shard(SHARD)]),
        &|it| by_pages(it, layout, vec![Target::Key(key.clone())]),
        &|it| in_order(it, layout, head(&key, false)),
        &|it| in_order(it, layout, head(&key, true)),
        &|it| in_order(it, layout, head(&Key::EMPTY, false)),
    ];
    for (nth, read) in reads.into_iter().enumerate() {
        let engine = open();
        write(&*engine, layout, &gone, true);
        let _history = engine.snapshot();
        write(&*engine, layout, &gone, false);
        engine.flush().unwrap();
        let requests = [(); 3].map(|()| {
            let version = version_of(&*engine, &schema, 1);
            write(&*engine, layout, &gone[..1], false);
            let (rows, requests) = read(&version);
            assert!(rows.is_empty());
            requests
        });
        assert!(requests[0] > 1 && requests[2] == 1, "read {nth} took {requests:?} requests");
    }
}
