//! A mirror that is copied in pieces, while both workers take entries at their own pace.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Release;

use super::groups::primary_of;
use super::*;
use crate::segments::State;
use crate::segments::lists::Entries;

/// All the lists of a resident segment.
fn contents(segments: &Segments, index: IndexId, shard: ShardId) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let index = segments.directory.load()[&index].clone();
    let State::Resident(held) = &*index.segments[usize::from(shard.0)].state.read() else {
        panic!("it is not resident")
    };
    let lists = held.lists.in_part(0, 1).map(|(column, list)| {
        let chunk = match list.entries {
            Entries::Short(chunk) => chunk.to_vec(),
            Entries::Long(blocks) => blocks.concat(),
        };
        let found = held.lists.get(crate::segments::lists::Name::of(column));
        assert_eq!([found.len, list.len], [crate::chunks::entries(&chunk).count(); 2]);
        (column.to_vec(), chunk)
    });
    lists.collect()
}

#[test]
fn a_mirror_takes_each_edit_once_however_far_it_is_behind_its_home() {
    let (mut rig, memory) = (Rig::with_groups(5), weir_types::Budget::new(1 << 30));
    rig.write(3000, 0.0);
    let (mirror, mut backlog) = (Segments::of_nothing(), VecDeque::new());
    mirror.restart(&rig.step(Entry::default()));
    rig.segments.write().apply(&Step {
        position: rig.position,
        entry: Entry::default(),
        state: rig.state.clone(),
    });
    rig.segments.rows_per_page = 2;
    mirror.spare_bytes.store(usize::MAX, Relaxed);
    let ids = Vec::from_iter(indexes().iter().map(|it| it.id).chain((0..3).map(primary_of)));
    mirror.write().add_indexes(ids.clone());
    rig.load_all();
    let (mut replies, mut refused, mut compressed) = (0, 0, 0);
    for (&index, shard) in ids.iter().flat_map(|it| (0..SHARDS).map(move |n| (it, ShardId(n)))) {
        let load = rig.segments.write().begin_load(index, shard);
        load.into_iter().for_each(|load| rig.finish_groups(load));
        for is_hasty in [true, false] {
            let load = mirror.write().begin_load(index, shard).unwrap();
            let mut copy = Copy::of(load, usize::MAX);
            while let Some(request) = copy.request() {
                for step in backlog.drain(..rig.random.random_range(0..=backlog.len())) {
                    mirror.write().apply(&step);
                }
                let entry = rig.changes(20, 0.3);
                backlog.push_back(rig.step(entry));
                rig.segments.write().apply(backlog.back().unwrap());
                let copied = rig.segments.copy_lists(&request, &memory).unwrap();
                assert!(copy.take(copied, &Pace::default()).is_ok());
                replies += 1;
            }
            let entry = rig.changes(20, 0.3);
            backlog.push_back(rig.step(entry));
            rig.segments.write().apply(backlog.back().unwrap());
            if !is_hasty {
                backlog.drain(..).for_each(|step| mirror.write().apply(&step));
            }
            compressed += usize::from(copy.builder.symbols.is_some());
            copy.finish(Ok(()), &mirror, &Pace::default());
            let segment = &mirror.directory.load()[&index].segments[usize::from(shard.0)];
            refused += usize::from(segment.look(None).0 == Stage::Absent);
        }
        assert_eq!(contents(&mirror, index, shard), contents(&rig.segments, index, shard));
    }
    assert_eq!(refused, ids.len() * usize::from(SHARDS), "a copy that is ahead is not installed");
    assert!(replies > 8 * refused && compressed > 0, "{replies}, {compressed}");
}

#[test]
fn a_home_gives_no_copy_from_before_the_askers_position_nor_of_part_of_an_entry() {
    let (mut rig, memory) = (Rig::new(6), weir_types::Budget::new(1 << 30));
    rig.write(300, 0.0);
    rig.load_all();
    let (index, shard, at) = (indexes()[0].id, ShardId(0), rig.position);
    let request = |not_before| crate::segments::CopyLists {
        not_before,
        index,
        shard,
        from: None,
        max_bytes: usize::MAX,
        uses: 0,
    };
    assert!(rig.segments.copy_lists(&request(at.next()), &memory).is_err());

    let entry = rig.changes(300, 0.5);
    let (step, segments) = (rig.step(entry), &rig.segments);
    // The entry's edits are in, and its position is not published until the writer lets go.
    let mut writing = segments.write();
    writing.apply(&step);
    segments.applied.store(at.0, Release);
    std::thread::scope(|scope| {
        let copy = scope.spawn(|| segments.copy_lists(&request(at), &memory).unwrap());
        // This only gives a wrong copy the time to be made.
        std::thread::sleep(std::time::Duration::from_millis(50));
        segments.applied.store(step.position.0, Release);
        drop(writing);
        assert_eq!(copy.join().unwrap().stamps.last(), step.position);
    });
}

#[test]
fn a_copy_is_given_up_if_its_home_comes_to_compress_in_another_way() {
    let (mut rig, memory) = (Rig::new(7), weir_types::Budget::new(1 << 30));
    rig.segments.rows_per_page = 2;
    rig.write(3000, 0.0);
    rig.load_all();
    let (mirror, index, shard) = (Segments::of_nothing(), indexes()[0].id, ShardId(0));
    let step = rig.step(Entry::default());
    rig.segments.write().apply(&step);
    mirror.restart(&step);
    mirror.spare_bytes.store(usize::MAX, Relaxed);
    mirror.write().add_indexes([index]);
    let mut copy = Copy::of(mirror.write().begin_load(index, shard).unwrap(), usize::MAX);
    let mut take = |rig: &Rig| {
        let mut request = copy.request().unwrap();
        request.from = request.from.map(|_| (1, 2));
        copy.take(rig.segments.copy_lists(&request, &memory).unwrap(), &Pace::default()).is_ok()
    };
    assert!(take(&rig));
    // The rig compresses at every other position.
    rig.drop_segment(index, shard.0);
    rig.load_all();
    assert!(!take(&rig));
}
