//! Writes against the room that three workers report.

use weir_cluster::{Replica, Room, WorkerId};

use super::*;

const MIB: u64 = 1 << 20;

fn three_workers() -> Log {
    let mut log = Log::new(1 << 30);
    let workers = [0, 1, 2].map(WorkerId);
    let join = |worker| Adjustment::Join(format!("{worker}:1").into(), String::new());
    let replicas =
        workers.map(|worker| Replica { worker, serving: true, leaving: false, since: 0 });
    let mut adjustments = [workers.map(join), workers.map(Adjustment::Up)].concat();
    adjustments.push(Adjustment::Place(vec![replicas.into(); 32]));
    log.adjust(adjustments);
    log
}

impl Log {
    fn adjust(&mut self, adjustments: Vec<Adjustment>) {
        self.command(Command::Adjust { base: self.state.placement.version, adjustments });
    }

    /// Each worker has applied everything, and has so many MiB for rows, and one more for deletions.
    fn report(&mut self, mib: [u64; 3]) {
        let as_of = self.history.last();
        let room = |mib| Room {
            as_of,
            for_rows: mib * MIB,
            for_deletes: (mib + 1) * MIB,
            ..Room::UNLIMITED
        };
        self.checker.observe(Arc::new((0..).map(WorkerId).zip(mib.map(room)).collect()));
    }

    /// What becomes of these changes.
    fn outcome(&mut self, changes: Vec<Change>) -> &'static str {
        let commit_request = self.begin(vec![], changes);
        match self.submit(&commit_request) {
            Ok(_) => "accepted",
            Err(Refusal::Deferred) => "deferred",
            Err(Refusal::Rejected(error)) if error.code == weir_types::SqlState::DISK_FULL => {
                "refused"
            }
            Err(other) => panic!("{other:?}"),
        }
    }
}

/// Rows of about 100 kB, which both indexes of the table hold.
fn wide(count: i64) -> Vec<Change> {
    let filler = Value::Text("x".repeat(100_000).into());
    let row = |n| PackedRow::pack(&[Value::Int(n), Value::Int(n), filler.clone()]);
    (0..count).map(|n| Change { table: VOTES, before: None, after: Some(row(n)) }).collect()
}

fn undone(changes: Vec<Change>) -> Vec<Change> {
    changes.into_iter().map(|it| Change { before: it.after, after: None, ..it }).collect()
}

#[test]
fn a_write_must_fit_with_all_its_indexes_on_most_replicas() {
    for (rooms, outcome) in [
        ([3, 3, 3], "refused"),
        ([3, 3, 999], "refused"),
        ([0, 4, 4], "accepted"),
        ([4, 4, 4], "accepted"),
    ] {
        let mut log = three_workers();
        log.report(rooms);
        assert_eq!(log.outcome(wide(20)), outcome, "{rooms:?}");
    }
}

#[test]
fn no_replica_may_run_out_of_room_while_another_is_being_replaced() {
    let mut log = three_workers();
    let replica = |id| Replica { worker: WorkerId(id), serving: id != 0, leaving: false, since: 0 };
    let shards = log.state.placement.shards().map(|(shard, _)| shard);
    let assign = |shard| Adjustment::Assign(shard, [0, 1, 2].map(replica).into());
    log.adjust(shards.map(assign).collect());
    for (rooms, outcome) in
        [([0, 0, 999], "refused"), ([999, 3, 999], "refused"), ([0, 4, 999], "accepted")]
    {
        log.report(rooms);
        assert_eq!(log.outcome(wide(20)), outcome, "{rooms:?}");
    }
}

#[test]
fn the_last_live_replica_must_have_room() {
    let mut log = three_workers();
    log.adjust(vec![Adjustment::Down(WorkerId(1)), Adjustment::Down(WorkerId(2))]);
    log.report([0, 999, 999]);
    assert_eq!(log.outcome(wide(1)), "refused");
}

#[test]
fn a_burst_is_counted_before_any_report_covers_it() {
    let mut log = three_workers();
    log.report([5, 5, 5]);
    assert_eq!([0; 3].map(|_| log.outcome(wide(10))), ["accepted", "accepted", "deferred"]);
    // They were compressed.
    log.report([4, 4, 4]);
    assert_eq!([0; 3].map(|_| log.outcome(wide(10))), ["accepted", "accepted", "deferred"]);
    log.report([1, 1, 1]);
    assert_eq!(log.outcome(wide(10)), "refused");
}

#[test]
fn a_new_leader_waits_to_hear_what_the_last_one_has_left() {
    let mut log = three_workers();
    log.fail_over();
    // Each worker has said that it has no locks to reclaim.
    log.checker.stop_awaiting(|_, _| true);
    assert_eq!([1, 20].map(|rows| log.outcome(wide(rows))), ["accepted", "deferred"]);
    log.report([999, 999, 999]);
    assert_eq!(log.outcome(wide(20)), "accepted");
}

#[test]
fn full_disks_take_deletions_whose_tombstones_fit_and_any_drop() {
    let mut log = three_workers();
    log.report([0, 0, 0]);
    assert_eq!(log.outcome(undone(wide(100))), "accepted");
    let narrow = (0..50_000).map(|n| insert(VOTES, [n, n, n]));
    assert_eq!(log.outcome(undone(narrow.collect())), "refused");
    let dropped = [ObjectId::Index(OTHER_PRIMARY), ObjectId::Table(OTHER)];
    log.declare(dropped.map(Edit::Remove).into());
}
