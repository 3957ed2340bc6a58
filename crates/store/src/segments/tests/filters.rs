//! Filters in place of segments, at a home and at a worker that copies them.

use std::collections::VecDeque;

use super::*;
use crate::segments::filter::KeyBits;
use crate::segments::filter_load::{CopyFilter, scan_keys};

fn begin(segments: &Segments, index: IndexId, shard: ShardId) -> Option<Load> {
    segments.directory.load()[&index].open_filters();
    segments.write().begin(index, shard, true)
}

fn drop_filter(segments: &Segments, index: IndexId, shard: ShardId) {
    let index = segments.directory.load()[&index].clone();
    index.filters().get(usize::from(shard.0)).inspect(|it| segments.write().drop_segment(it));
}

impl Rig {
    fn finish_filter(&self, load: &Load) {
        let (index, shard, disk) = (load.id, load.shard, self.history.at(load.at).unwrap());
        let (role, max_bytes, max_rows) = (Role::HomeOfKeys, usize::MAX, usize::MAX);
        let wanted = rule::Wanted { index, shard, role, max_bytes, max_rows, is_large: false };
        let bits = scan_keys(load, &disk, wanted, &Pace::default());
        self.segments.finish_filter(load, bits.map(|bits| (bits, load.at)));
    }

    /// The first row of each id that there may be.
    fn heads_by_id(&mut self) -> Vec<Range> {
        let mut head = |id| {
            let key = random_row(&mut self.random, id).key(&indexes()[0].columns[..1]);
            Range::head(indexes()[0].id, key, 1)
        };
        (-400..400).map(&mut head).collect()
    }
}

#[test]
fn a_key_is_called_absent_only_where_it_is_and_is_vouched_for_only_while_that_lasts() {
    let (mut rig, indexes) = (Rig::new(9), indexes());
    let (mut loads, mut lent, mut counts) = (Vec::new(), Vec::new(), [0; 3]);
    for round in 0..900 {
        rig.write(8, if round % 100 < 30 { 0.3 } else { 0.9 });
        let index = indexes.choose(&mut rig.random).unwrap().id;
        let shard = ShardId(rig.random.random_range(0..SHARDS));
        match rig.random.random_range(0..8) {
            0 | 1 => drop_filter(&rig.segments, index, shard),
            2..5 if !loads.is_empty() => rig.finish_filter(&loads.remove(0)),
            _ => loads.extend(begin(&rig.segments, index, shard)),
        }
        for _ in 0..20 {
            let index = indexes.choose(&mut rig.random).unwrap();
            let at = Position(rig.position.0.saturating_sub(rig.random.random_range(0..30)).max(2));
            let range = Range::head(index.id, rig.key(index), rig.random.random_range(0..3));
            let hash = rig.lend(&range, at);
            assert!(rig.select(range.clone(), at) || hash.is_none());
            counts[0] += usize::from(hash.is_some());
            lent.extend(hash.map(|hash| (range, hash, at)));
        }
        lent.retain(|(range, hash, since)| {
            let upto = rig.segments.unchanged_upto(&[*hash], *since);
            assert!(upto.is_none_or(|upto| rig.expected(range.clone(), upto).is_empty()));
            counts[1 + usize::from(upto.is_some())] += 1;
            upto.is_some()
        });
    }
    assert!(counts.iter().all(|&count| count > 500), "{counts:?}");
}

#[test]
fn a_copy_has_every_key_however_far_it_is_behind_its_home() {
    let (mut rig, index, shard) = (Rig::new(10), indexes()[0].id, ShardId(0));
    rig.write(300, 0.0);
    let mut other = Segments::of_nothing();
    let step = rig.step(Entry::default());
    rig.segments.write().apply(&step);
    other.restart(&step);
    other.spare_bytes.store(usize::MAX, Relaxed);
    other.write().add_indexes([index]);
    let (heads, mut backlog, mut outcomes) = (rig.heads_by_id(), VecDeque::new(), [0; 2]);
    let write = |rig: &mut Rig, backlog: &mut VecDeque<Step>| {
        let entry = rig.changes(60, 0.6);
        backlog.push_back(rig.step(entry));
        rig.segments.write().apply(backlog.back().unwrap());
    };
    for _ in 0..30 {
        let load = begin(&other, index, shard).unwrap();
        write(&mut rig, &mut backlog);
        drop_filter(&rig.segments, index, shard);
        let request = CopyFilter { not_before: load.at, index, shard, max_bytes: 1 << 20, uses: 1 };
        assert!(rig.segments.copy_filter(&request).is_err());
        rig.finish_filter(&begin(&rig.segments, index, shard).unwrap());
        let copied = rig.segments.copy_filter(&request).unwrap();
        write(&mut rig, &mut backlog);
        for step in backlog.drain(..rig.random.random_range(0..=backlog.len())) {
            other.write().apply(&step);
        }
        other.finish_filter(&load, Ok((KeyBits::decode(&copied.bits).unwrap(), copied.since)));

        let at = other.applied();
        std::mem::swap(&mut rig.segments, &mut other);
        let absent = heads.iter().filter(|it| rig.lend(it, at).is_some()).count();
        std::mem::swap(&mut rig.segments, &mut other);
        assert_eq!(absent > 100, copied.since <= at, "{absent} are absent");
        outcomes[usize::from(absent > 0)] += 1;
        drop_filter(&other, index, shard);
    }
    assert!(outcomes.iter().all(|&count| count > 5), "{outcomes:?}");
}

#[test]
fn filters_are_weighed_apart_from_the_segments_that_have_no_room() {
    const MB: usize = 1 << 20;
    let all = [
        standing(1, Stage::Absent, (1000, Role::Mirror), 30 * MB),
        standing(1, Stage::Absent, (600, Role::MirrorOfKeys), MB),
    ];
    let plan = plan(&all, 10 * MB);
    assert_eq!(Vec::from_iter(plan.loads.iter().map(|it| it.role)), [Role::MirrorOfKeys]);
    assert_eq!(plan.usuals.len(), 1, "a forecast is of segments alone");
}

#[test]
fn filters_take_the_room_that_segments_leave_and_displace_none_for_a_small_gain() {
    const BYTES: usize = 30 << 20;
    let plan_with = |(filter_bytes, room)| {
        let held = (1..4).map(|index| standing(index, Stage::Resident, (20, Role::Home), BYTES));
        let filter = standing(9, Stage::Absent, (1, Role::MirrorOfKeys), filter_bytes);
        let filters = (0..100).map(|shard| Standing { shard: ShardId(shard), ..filter });
        let plan = plan(&Vec::from_iter(held.chain(filters)), room);
        (plan.loads.len(), plan.drops.len())
    };
    let cases = [(0, 3 * BYTES + BYTES / 8), (4096, 3 * BYTES + BYTES / 8), (4096, 3 * BYTES)];
    assert_eq!(cases.map(plan_with), [(1, 0), (100, 0), (0, 0)]);
}
