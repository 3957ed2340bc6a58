//! The figures in `journal/segments.md`, from one thread.

use std::hint::black_box;
use std::time::Instant;

use super::*;

const ROWS: i64 = 8_000_000;
const LOOKUPS: usize = 1 << 20;

#[test]
#[ignore = "a measurement"]
fn lookups_and_edits() {
    let (mut rig, indexes) = (Rig::new(0), indexes());
    // By id, and by score: twenty rows to a list.
    let (by_id, by_score) = (indexes[0].id, indexes[5].id);
    rig.load_all();
    rig.segments.write().keep_indexes(|id, it| [by_id, by_score].contains(&id).then(|| it.clone()));
    rig.segments.write().replace_table(Sets::within(64 << 20));
    let mut seconds = 0.0;
    for first in (0..ROWS).step_by(20) {
        let row = |id| {
            let score = Value::Int(rig.random.random_range(0..ROWS / 20));
            let after = Some(PackedRow::pack(&[Value::Int(id), Value::text("a name"), score]));
            Change { table: TABLE, before: None, after }
        };
        let entry = Entry { changes: (first..first + 20).map(row).collect(), ..Entry::default() };
        rig.position = rig.position.next();
        let (step, began) =
            (Step { position: rig.position, entry, state: rig.state.clone() }, Instant::now());
        rig.segments.write().apply(&step);
        seconds += began.elapsed().as_secs_f64();
    }
    println!("an edit: {:.2} µs", seconds * 1e6 / 2.0 / ROWS as f64);
    for (id, index) in rig.segments.directory.load().iter() {
        let bytes: usize = index.segments.iter().map(|it| it.look(Some(rig.position)).1).sum();
        println!("index {id}: {:.1} bytes an entry", bytes as f64 / ROWS as f64);
    }
    for (what, index, values, rows, reverse) in [
        ("one row", by_id, 0..ROWS, 1, false),
        ("no row", by_id, ROWS..2 * ROWS, 1, false),
        ("a count of 20", by_score, 0..ROWS / 20, 0, false),
        ("the first 10", by_score, 0..ROWS / 20, 10, false),
        ("the last 10", by_score, 0..ROWS / 20, 10, true),
    ] {
        let key = |_| Key::of([Value::Int(rig.random.random_range(values.clone()))]);
        let keys = Vec::from_iter((0..LOOKUPS).map(key));
        let micros = |batch, read: &dyn Fn(Heads)| {
            let began = Instant::now();
            keys.chunks(batch)
                .for_each(|keys| read(Heads { index, keys, reverse, rows, first_rows: rows }));
            began.elapsed().as_secs_f64() * 1e6 / LOOKUPS as f64
        };
        let lend = |heads: Heads| rig.segments.lend(heads, rig.position, |_, it| _ = black_box(it));
        let selection = Arc::<Selection>::default();
        let page = |heads: Heads| {
            let target = Target::Range(heads.keys[0].shard(SHARDS), Box::new(heads.range(0)));
            let lookup = Lookup { index, target, selection: selection.clone() };
            black_box(rig.segments.select(&lookup, rig.position).unwrap());
        };
        let [batched, alone, paged] = [micros(16, &lend), micros(1, &lend), micros(1, &page)];
        println!("{what:<14} {batched:.2} µs in batches, {alone:.2} alone, {paged:.2} as a page");
    }
}
