//! What a worker sends when a leader does not know its lease.

use weir_commit::locks::{Acquire, AdvisoryKey, Grant, Purpose, Resource};
use weir_plan::{LockStrength, NamespaceId};

use super::*;

const LOCKS: usize = 50_000;

struct Worker {
    lease: LockLease,
    format: Version,
}

fn stamp(position: u64) -> Stamp {
    Stamp { position: Position(position), ..Stamp::default() }
}

impl Worker {
    /// One whose locks were confirmed at position 1.
    fn with_locks(format: Version) -> Worker {
        let owner = LockOwner { pid: 1, ..LockOwner::MIN };
        let lock = |key| Lock {
            resource: Resource::Advisory(NamespaceId(1), AdvisoryKey::Single(key as i64)),
            strength: LockStrength::Update,
            purpose: Purpose::Session,
        };
        let request = Acquire { locks: (0..LOCKS).map(lock).collect(), ..Acquire::default() };
        let (worker, on_loss) = (Worker { lease: LockLease::default(), format }, Arc::new(|| ()));
        drop(worker.lease.ask((owner, 0), (1, Request::Acquire(request)), &(on_loss as OnLoss)));
        worker.call(false, 1, Some(vec![(owner, 1, Outcome::Granted(Grant::default()))]));
        worker
    }

    /// Makes the next call, and has it answered at `position`. With no `outcomes`, the leader does not know the lease.
    fn call(
        &self,
        is_poll: bool,
        position: u64,
        outcomes: Option<Vec<(LockOwner, u64, Outcome)>>,
    ) -> Option<LockCall> {
        let call = self.lease.next_call((&"worker".to_owned().into(), 1), is_poll, self.format)?;
        let renewal = outcomes.map(|outcomes| Renewal { opened: stamp(0), first: 0, outcomes });
        let sent = call.sent + call.operations.len() as u64;
        let reply = LockReply { stamp: stamp(position), renewal };
        self.lease.accept((call.lease.sequence, sent, Instant::now()), reply);
        Some(call)
    }
}

/// How many locks `call` claims. All must have been confirmed at position 1.
fn claimed(call: &LockCall) -> usize {
    let count = |operation: &Operation| match &operation.action {
        Action::Reclaim(confirmed, locks) if *confirmed == stamp(1) => locks.len(),
        other => panic!("{other:?}"),
    };
    call.operations.iter().map(count).sum()
}

#[tokio::test(start_paused = true)]
async fn claims_go_in_parts_and_none_is_confirmed_until_all_are() {
    let worker = Worker::with_locks(Version(5));
    worker.call(true, 2, None);
    assert!(worker.call(false, 3, Some(Vec::new())).unwrap().is_reclaiming);
    assert!(worker.call(true, 3, None).is_none());
    // There has been another election.
    worker.call(false, 4, None);
    let calls = Vec::from_iter(std::iter::from_fn(|| worker.call(false, 5, Some(Vec::new()))));
    assert!(calls.iter().all(|call| call.is_reclaiming && claimed(call) <= MAX_CALL_WEIGHT));
    assert_eq!(calls.iter().map(claimed).sum::<usize>(), LOCKS);
    assert_eq!(worker.lease.confirmed(), stamp(5));
    assert!(!worker.call(true, 6, Some(Vec::new())).unwrap().is_reclaiming);
}

#[tokio::test(start_paused = true)]
async fn an_older_leader_gets_them_whole() {
    let worker = Worker::with_locks(Version(4));
    worker.call(true, 2, None);
    let call = worker.call(false, 3, Some(Vec::new())).unwrap();
    assert_eq!((call.operations.len(), claimed(&call), call.is_reclaiming), (1, LOCKS, false));
}
