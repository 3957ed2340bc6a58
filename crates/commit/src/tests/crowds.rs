//! The leader's work for crowds of locks and waiters, at one size and at ten times that.

use weir_cluster::{LockHolder, LockOwner, Stamp};
use weir_format::Version;
use weir_plan::LockStrength::{self, KeyShare, NoKeyUpdate, Share, Update};

use super::*;
use crate::locks::*;

/// Has room for 1.4 million locks.
const LARGE: u64 = 800 << 20;
/// Twice the work of a turn.
const MAX_TURN: u64 = 32 << 10;

/// A leader, and one worker with any number of sessions.
struct Crowd {
    log: Log,
    call: LockCall,
    serial: u64,
    stamp: Stamp,
    outcomes: Vec<(i32, Outcome)>,
    /// The most work that the leader has done without a pause.
    longest_turn: u64,
}

fn owner(pid: i32) -> LockOwner {
    LockOwner { pid, id: CommitRequestId { origin: 1, sequence: 0 } }
}

impl Crowd {
    fn new(memory_bytes: u64) -> Crowd {
        let mut log = Log::new(memory_bytes);
        log.command(Command::RaiseFormat {
            base: log.state.placement.version,
            to: Version::NEWEST,
        });
        log.write(vec![]);
        let (worker, lease) = ("worker".to_owned().into(), owner(0).id);
        let (sent, operations, received, is_reclaiming) = Default::default();
        let call =
            LockCall { worker, lease, opens: true, sent, operations, received, is_reclaiming };
        let (serial, stamp, outcomes, longest_turn) = Default::default();
        Crowd { log, call, serial, stamp, outcomes, longest_turn }
    }

    fn turn<T>(&mut self, work: impl FnOnce(&mut Log) -> T) -> T {
        let before = self.log.checker.lock_work_done();
        let result = work(&mut self.log);
        self.longest_turn = self.longest_turn.max(self.log.checker.lock_work_done() - before);
        result
    }

    /// Makes a call, and has the leader do all that follows from it.
    fn send(&mut self, actions: impl IntoIterator<Item = (i32, Action)>) {
        let operation = |(pid, action)| Operation { owner: owner(pid), transaction: 0, action };
        let operations = Vec::from_iter(actions.into_iter().map(operation));
        let (count, call) = (operations.len(), LockCall { operations, ..self.call.clone() });
        self.turn(|log| log.checker.receive(&log.history, call));
        while self.log.checker.has_lock_work() || self.log.checker.needs_entry() {
            if self.log.checker.needs_entry() {
                self.turn(|log| log.write(vec![]));
            }
            self.turn(|log| log.checker.resume_locks(&log.history));
        }
        self.turn(|log| log.checker.resume_locks(&log.history));
        let reply = self.log.checker.reply(&self.log.history, &self.call.worker, self.call.lease);
        let outcomes = reply.renewal.unwrap().outcomes;
        (self.call.opens, self.stamp) = (false, reply.stamp);
        self.call.sent += count as u64;
        self.call.received += outcomes.len() as u64;
        self.outcomes.extend(outcomes.into_iter().map(|(owner, _, outcome)| (owner.pid, outcome)));
    }

    fn row(&self, id: i32, strength: LockStrength) -> Lock {
        let resource = self.log.rows_at(OTHER_PRIMARY, &[id.into()]);
        Lock { resource, strength, purpose: Purpose::Transaction }
    }

    fn ask(&mut self, pid: i32, locks: Vec<Lock>) {
        self.serial += 1;
        let request = Request::Acquire(Acquire { locks, ..Acquire::default() });
        self.send([(pid, Action::Ask(self.serial, request))]);
    }

    fn commit(&mut self, pid: i32, changes: Vec<Change>) -> Verdict {
        let holder = LockHolder { owner: owner(pid), transaction: 0, has_locks: true, ends: true };
        let request = CommitRequest { holder: Some(holder), ..self.log.begin(vec![], changes) };
        self.turn(|log| log.submit(&request))
    }

    /// Commits each transaction as it is granted its locks. Gives how many were, and how many were victims.
    fn finish(&mut self) -> (i32, i32) {
        let (mut commits, mut victims) = (0, 0);
        while self.log.checker.has_lock_waiters() || !self.outcomes.is_empty() {
            match self.outcomes.pop() {
                Some((pid, Outcome::Granted(_))) => {
                    self.commit(pid, vec![]).unwrap();
                    commits += 1;
                }
                Some((pid, Outcome::Deadlock(_))) => {
                    self.send([(pid, Action::Release(Release::All))]);
                    victims += 1;
                }
                Some(other) => panic!("{other:?}"),
                None => self.log.idle(1),
            }
            self.send([]);
        }
        (commits, victims)
    }

    /// Elects a leader, and begins another lease.
    fn elect(&mut self) {
        self.log.fail_over();
        let call = &mut self.call;
        (call.opens, call.sent, call.received) = (true, 0, 0);
        call.lease.sequence += 1;
    }

    fn claim(&self, pid: i32, rows: std::ops::Range<i32>, stamp: Stamp) -> (i32, Action) {
        let held = |id| Held { lock: self.row(id, Update), serial: 1, since: None };
        (pid, Action::Reclaim(stamp, rows.map(held).collect()))
    }
}

/// Session 0 has the `first` lock. Each of the others takes one of its `own`, and then queues for the `next`.
fn assert_linear(
    own: impl Fn(&Crowd, i32) -> Lock,
    next: impl Fn(&Crowd, i32) -> Lock,
    victims: impl Fn(i32) -> i32,
) {
    let [few, many] = [400, 4000].map(|count| {
        let mut crowd = Crowd::new(LARGE);
        crowd.ask(0, vec![crowd.row(0, NoKeyUpdate)]);
        (1..=count).for_each(|pid| crowd.ask(pid, vec![own(&crowd, pid)]));
        assert_eq!(crowd.outcomes.split_off(1).len(), count as usize);
        (1..=count).for_each(|pid| crowd.ask(pid, vec![next(&crowd, pid)]));
        assert_eq!(crowd.finish(), (count + 1 - victims(count), victims(count)));
        crowd.log.checker.lock_work_done()
    });
    assert!(many < 11 * few, "{few}, and then {many}");
}

fn own_row(crowd: &Crowd, pid: i32) -> Lock {
    crowd.row(pid, Update)
}

#[test]
fn a_queue_costs_each_waiter_the_same_however_long_it_is() {
    assert_linear(own_row, |crowd, _| crowd.row(0, Update), |_| 0);
    assert_linear(own_row, |crowd, pid| crowd.row(0, [Share, Update][pid as usize % 2]), |_| 0);
    // Each has inserted a child, and goes on to update the parent.
    assert_linear(|crowd, _| crowd.row(0, KeyShare), |crowd, _| crowd.row(0, NoKeyUpdate), |_| 0);
}

#[test]
fn so_does_one_in_which_rows_alternate_with_their_table() {
    let advisory = |_: &Crowd, pid: i32| Lock {
        resource: Resource::Advisory(weir_plan::NamespaceId(1), AdvisoryKey::Single(pid.into())),
        strength: Update,
        purpose: Purpose::Transaction,
    };
    let next = |crowd: &Crowd, pid| match pid % 2 {
        0 => crowd.row(pid, Update),
        _ => Lock { resource: Resource::table(OTHER), ..crowd.row(0, Update) },
    };
    assert_linear(advisory, next, |_| 0);
}

#[test]
fn so_does_a_deadlock_of_the_whole_crowd() {
    assert_linear(
        |crowd, _| crowd.row(0, KeyShare),
        |crowd, _| crowd.row(0, Update),
        |all| all - 1,
    );
}

#[test]
fn locks_are_released_one_by_one_at_the_same_cost_however_many_stay() {
    let [few, many] = [1000, 10_000].map(|count| {
        let mut crowd = Crowd::new(LARGE);
        let locks = Vec::from_iter((0..count).map(|id| crowd.row(id, Update)));
        locks.iter().for_each(|&lock| crowd.ask(1, vec![lock]));
        crowd.send(locks.iter().map(|&lock| (1, Action::Release(Release::Lock(lock)))));
        assert!(crowd.longest_turn < MAX_TURN);
        assert_eq!(crowd.commit(1, vec![]), Err(Refusal::lost_locks()));
        crowd.log.checker.lock_work_done()
    });
    assert!(many < 11 * few, "{few}, and then {many}");
}

#[test]
fn many_locks_are_reclaimed_and_released_in_short_turns() {
    let mut crowd = Crowd::new(LARGE);
    crowd.ask(1, vec![crowd.row(0, Update)]);
    crowd.elect();
    // Release 0.4 sends them all at once.
    crowd.send([crowd.claim(1, 0..100_000, crowd.stamp)]);
    crowd.outcomes.clear();
    crowd.ask(2, vec![crowd.row(99_999, Update)]);
    assert!(crowd.outcomes.is_empty());
    let at = crowd.commit(1, vec![]).unwrap();
    crowd.send([]);
    assert!(matches!(&crowd.outcomes[..], [(2, Outcome::Granted(grant))] if grant.floor == at));
    assert!(crowd.longest_turn < MAX_TURN, "{}", crowd.longest_turn);
}

#[test]
fn a_table_stays_reserved_for_as_long_as_its_claims_keep_coming() {
    let mut crowd = Crowd::new(LARGE);
    crowd.ask(1, vec![crowd.row(0, Update)]);
    crowd.elect();
    let (stamp, rival) = (crowd.stamp, crowd.log.begin(vec![], vec![insert(OTHER, [7, 0, 0])]));
    crowd.call.is_reclaiming = true;
    for id in 0..8 {
        assert_eq!(crowd.log.submit(&rival), Err(Refusal::Deferred));
        crowd.send([crowd.claim(1, id..id + 1, stamp)]);
        assert_eq!(crowd.commit(1, vec![]), Err(Refusal::Deferred));
        crowd.log.write(vec![insert(VOTES, [id.into(), 0, 0])]);
        crowd.log.idle(3);
    }
    crowd.call.is_reclaiming = false;
    crowd.send([]);
    assert!(matches!(crowd.log.submit(&rival), Err(Refusal::Locked(_))));
    assert!(crowd.commit(1, vec![]).is_ok());
}

#[test]
fn an_owner_gets_all_its_locks_back_or_none() {
    let mut crowd = Crowd::new(LARGE);
    crowd.ask(1, vec![crowd.row(0, Update)]);
    crowd.elect();
    crowd.outcomes.clear();
    let claims = [(1, 0..1), (2, 1..2), (2, 0..1), (2, 2..3)];
    crowd.send(claims.map(|(pid, rows)| crowd.claim(pid, rows, crowd.stamp)));
    crowd.send([]);
    assert_eq!(crowd.outcomes, [(2, Outcome::Lost)]);
    assert_eq!(crowd.commit(2, vec![]), Err(Refusal::lost_locks()));
}

#[test]
fn requests_that_wait_count_against_the_memory_for_locks() {
    // It has room for about 14,500.
    let mut crowd = Crowd::new(8 << 20);
    crowd.ask(0, vec![crowd.row(0, Update)]);
    let many = |crowd: &Crowd| (0..4000).map(|id| crowd.row(id, Share)).collect();
    (1..=10).for_each(|pid| crowd.ask(pid, many(&crowd)));
    assert_eq!(crowd.outcomes.split_off(1), Vec::from_iter((4..=10).map(|it| (it, Outcome::Full))));
    assert_eq!(crowd.finish(), (4, 0));
    crowd.ask(4, many(&crowd));
    assert_eq!(crowd.finish(), (1, 0));
}

#[test]
fn requests_that_wait_for_an_absent_worker_cost_an_entry_nothing() {
    let mut crowd = Crowd::new(LARGE);
    crowd.ask(1, vec![crowd.row(0, Update)]);
    crowd.elect();
    crowd.call.worker = "another".to_owned().into();
    crowd.outcomes.clear();
    (2..1002).for_each(|pid| crowd.ask(pid, vec![crowd.row(pid, Update)]));
    let before = crowd.log.checker.lock_work_done();
    for _ in 0..9 {
        crowd.log.idle(1);
        crowd.send([]);
    }
    assert!(crowd.outcomes.is_empty() && crowd.log.checker.lock_work_done() - before < 100);
    crowd.log.idle(2);
    crowd.send([]);
    assert_eq!(crowd.finish(), (1000, 0));
}
