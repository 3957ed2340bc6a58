use openraft::EntryPayload;
use weir_cluster::{ClusterState, Entry, MigrationId, Progress, Replica, WorkerId};
use weir_commit::{Encoded, Proposal};

use super::*;
use crate::log_copy::extent::tests::{extent, stamp as at};
use crate::voter::types::log_id;

const START: u64 = 10;
const END: u64 = 50;

fn address(worker: u32) -> Address {
    format!("w{worker}").into()
}

fn on(worker: u32) -> Vec<Replica> {
    vec![Replica { worker: WorkerId(worker), serving: true, leaving: false, since: 0 }]
}

fn adjust(adjustment: Adjustment) -> Command {
    Command::Adjust { base: 0, adjustments: vec![adjustment] }
}

/// Entries up to `END` with these commands. At first there are three workers, and two shards that the first two hold.
fn replay(keeps_own_log: bool, commands: &[(u64, Command)]) -> Replay {
    let mut state = ClusterState::default();
    state.apply_command(&Command::Init { id: 1, voters: vec![], workers: 3 });
    (0..3).for_each(|n| state.apply_command(&adjust(Adjustment::Join(address(n), "".into()))));
    state.apply_command(&adjust(Adjustment::Place(vec![on(0), on(1)])));
    let own = keeps_own_log.then(|| extent(5, START, &[]));
    let chain = Chain { own, links: vec![(address(0), extent(START, END, &[]))] };
    let mut replay = Replay::new(chain, Checkpoint::of(at(0, START), 0, state.into()).unwrap());
    for position in START + 1..=END {
        let commands = commands.iter().filter(|it| it.0 == position).map(|it| it.1.clone());
        let entry = Encoded::of(&Entry { commands: commands.collect(), ..Entry::default() });
        let payload = EntryPayload::Normal(Proposal::bare(Position(position), entry));
        replay.add(RaftEntry { log_id: log_id(at(0, position)), payload }).unwrap();
    }
    replay
}

/// A worker that has restarted at `position`, with one of two shards.
fn store(worker: u32, position: u64, shard: u16) -> CompareHead {
    let (applied, shards) = (Position(position), vec![ShardId(shard)]);
    let (durable, serving, saved) = (applied, shards.clone(), shards);
    CompareHead {
        address: address(worker),
        head: at(0, position),
        progress: Progress {
            applied,
            durable,
            serving,
            saved,
            shard_count: 2,
            ..Progress::default()
        },
        members: 3,
        shards: 2,
        has_diverged: false,
        extents: Vec::new(),
    }
}

fn reach(replay: &Replay, workers: &[CompareHead]) -> Option<u64> {
    Some(replay.furthest_whole(&Vec::from_iter(workers))?.id.index)
}

#[test]
fn every_shard_is_replayed_unless_it_was_last_saved_before_the_log_starts() {
    let [anew, extended] = [false, true].map(|keeps_own_log| replay(keeps_own_log, &[]));
    assert_eq!(reach(&anew, &[store(0, START, 0), store(1, END, 1)]), Some(END));
    let early = [store(0, START - 1, 0), store(1, END, 1)];
    assert_eq!([reach(&anew, &early), reach(&extended, &early)], [None, Some(END)]);
    let alone = [store(1, 20, 1)];
    assert_eq!([reach(&anew, &alone), reach(&extended, &alone)], [None, Some(END)]);

    let mut unsaved = [store(0, 20, 0), store(1, 20, 1)];
    unsaved[0].progress.durable = Position(START - 1);
    assert_eq!(reach(&anew, &unsaved), None, "a crash would leave it behind the log");
}

#[test]
fn a_store_that_is_beyond_the_entries_or_of_another_history_brings_no_shard() {
    for replay in [false, true].map(|keeps_own_log| replay(keeps_own_log, &[])) {
        assert_eq!(reach(&replay, &[store(0, 20, 0), store(1, END + 1, 1)]), None);
        let other = CompareHead { head: at(3, 20), ..store(1, 20, 1) };
        assert_eq!(reach(&replay, &[store(0, 20, 0), other]), None);
    }
}

#[test]
fn the_log_stops_before_a_shard_moves_to_a_disk_that_is_lost() {
    let moves = |worker| adjust(Adjustment::Assign(ShardId(0), on(worker)));
    let away = replay(false, &[(30, moves(2))]);
    assert_eq!(reach(&away, &[store(0, 20, 0), store(1, 20, 1)]), Some(29));
    assert_eq!(reach(&away, &[store(0, 20, 0), store(1, 40, 1)]), None);
    assert_eq!(reach(&away, &[store(2, 25, 0), store(1, 40, 1)]), Some(END));
    let and_back = replay(false, &[(30, moves(2)), (40, moves(0))]);
    assert_eq!(reach(&and_back, &[store(0, 20, 0), store(1, 20, 1)]), Some(29));

    let half = adjust(Adjustment::Assign(ShardId(2), on(2)));
    let split = replay(false, &[(25, adjust(Adjustment::Split)), (30, half)]);
    assert_eq!(reach(&split, &[store(0, 20, 0), store(1, 20, 1)]), Some(29));
}

#[test]
fn the_log_stops_before_a_staged_write_until_a_store_says_that_it_has_the_rows() {
    let id = MigrationId::declared_on(1);
    let load = Absorption {
        id,
        chunks: vec![3, 0],
        placement: 0,
        doubted: Vec::new(),
        table_chunks: Vec::new(),
    };
    let mut replay = replay(false, &[(30, Command::Absorb(load))]);
    let workers = [store(0, 20, 0), store(1, 20, 1)];
    assert_eq!((reach(&replay, &workers), replay.questions_for(&workers[0]).len()), (Some(29), 1));
    replay.note_loaded(&workers[0], Position(30), vec![ShardId(0)]);
    assert_eq!((reach(&replay, &workers), replay.questions_for(&workers[0]).len()), (Some(END), 0));
    assert_eq!(
        reach(&replay, &[store(0, 15, 0), store(1, 20, 1)]),
        Some(29),
        "it has another disk"
    );
    assert_eq!(reach(&replay, &[store(0, 30, 0), store(1, 20, 1)]), Some(END));
}
