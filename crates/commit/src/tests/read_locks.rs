//! Whom the read locks of a statement that keeps losing hold back.

use std::time::Duration;

use weir_cluster::{LockHolder, LockOwner};
use weir_plan::LockStrength;

use super::*;
use crate::locks::{Acquire, Action, Lock, LockCall, Operation, Purpose, Request, Resource};

impl Log {
    /// Takes a read lock for a second, and gives what its holder's commit must say.
    pub(super) fn read_lock(
        &mut self,
        resource: Resource,
        strength: LockStrength,
    ) -> Option<LockHolder> {
        let id = self.begin(vec![], vec![]).id;
        let owner = LockOwner { pid: id.sequence as i32, id };
        let locks = vec![Lock { resource, strength, purpose: Purpose::Read }];
        let request = Acquire { locks, term: Duration::from_secs(1), ..Acquire::default() };
        let action = Action::Ask(1, Request::Acquire(request));
        let call = LockCall {
            worker: format!("worker-{}", owner.pid).into(),
            lease: id,
            opens: true,
            sent: 0,
            operations: vec![Operation { owner, transaction: 0, action }],
            received: 0,
            is_reclaiming: false,
        };
        self.write(vec![]);
        self.checker.receive(&self.history, call);
        self.write(vec![]);
        Some(LockHolder { owner, transaction: 0, has_locks: false, ends: true })
    }

    pub(super) fn rows_at(&self, index: IndexId, values: &[i64]) -> Resource {
        let key = Key::of(values.iter().copied().map(Value::Int));
        Resource::key(self.state.catalog.index(index).unwrap(), &key)
    }
}

#[test]
fn only_those_who_would_defeat_its_holder_wait_for_a_read_lock() {
    let mut log = Log::new(PLENTY);
    let older = log.begin(vec![], vec![insert(VOTES, [1, 7, 0])]);
    let holder = log.read_lock(log.rows_at(BY_STORY, &[7]), LockStrength::Share);
    assert!(log.submit(&older).is_ok());

    let again = CommitRequest { holder, ..log.begin(vec![key(BY_STORY, &[7])], vec![]) };
    let rival = log.begin(vec![], vec![insert(VOTES, [2, 7, 0])]);
    assert_eq!(log.submit(&rival), Err(Refusal::Deferred));
    log.write(vec![insert(VOTES, [2, 8, 0])]);
    assert!(log.submit(&again).is_ok());
    assert!(log.submit(&rival).is_ok(), "a deferral is no verdict");
}

#[test]
fn a_read_lock_on_the_presence_of_all_keys_holds_back_only_losses_of_keys() {
    let mut log = Log::new(PLENTY);
    log.read_lock(Resource::table(VOTES), LockStrength::KeyShare);
    let (old, new) = (Some(row([1, 0, 0])), Some(row([1, 0, 7])));
    log.write(vec![insert(VOTES, [-1, 0, 0])]);
    log.write(vec![Change { table: VOTES, before: old, after: new.clone() }]);
    let delete = log.begin(vec![], vec![Change { table: VOTES, before: new, after: None }]);
    assert_eq!(log.submit(&delete), Err(Refusal::Deferred));
}

#[test]
fn a_read_lock_on_a_table_holds_back_all_its_writes() {
    let mut log = Log::new(64 << 10);
    log.read_lock(Resource::table(VOTES), LockStrength::Share);
    let base = log.state.catalog.version();
    let declare = Command::Declare { base, edits: vec![], migration: None };
    for (rows, commands) in [(1, vec![]), (2000, vec![]), (1, vec![declare])] {
        let changes = (0..rows).map(|n| insert(VOTES, [n, n, 0])).collect();
        let rival = CommitRequest { commands, ..log.begin(vec![], changes) };
        assert_eq!(log.submit(&rival), Err(Refusal::Deferred));
    }
    log.write(vec![insert(OTHER, [1, 0, 0])]);
    log.declare(vec![index(NEW_INDEX, OTHER, &[1], false)]);
}

#[test]
fn a_change_that_has_locked_the_catalog_goes_next() {
    let mut log = Log::new(PLENTY);
    let holder = log.read_lock(Resource::Catalog, LockStrength::Share);
    let [rival, again] = [None, holder].map(|holder| {
        let base = log.state.catalog.version();
        let commands = vec![Command::Declare { base, edits: vec![], migration: None }];
        CommitRequest { commands, holder, ..log.begin(vec![], vec![]) }
    });
    assert_eq!(log.submit(&rival), Err(Refusal::Deferred));
    log.write(vec![insert(VOTES, [1, 7, 0])]);
    assert!(log.submit(&again).is_ok());
    log.declare(vec![]);
}

#[test]
fn of_two_with_read_locks_the_first_goes_first() {
    let mut log = Log::new(PLENTY);
    let holders = [(); 2].map(|()| log.read_lock(Resource::table(VOTES), LockStrength::Share));
    let [first, second] = holders.map(|holder| CommitRequest {
        holder,
        ..log.begin(vec![Read::Table(VOTES)], vec![insert(VOTES, [1, 1, 0])])
    });
    assert_eq!(log.submit(&second), Err(Refusal::Deferred));
    assert!(log.submit(&first).is_ok());
}

#[test]
fn a_read_lock_that_is_not_used_lapses() {
    let mut log = Log::new(PLENTY);
    log.read_lock(Resource::table(VOTES), LockStrength::Share);
    let rival = log.begin(vec![], vec![insert(VOTES, [1, 1, 0])]);
    assert_eq!(log.submit(&rival), Err(Refusal::Deferred));
    // A clock that is set back does not prolong it.
    log.time -= 3_600_000_000;
    log.write(vec![]);
    log.idle(1);
    assert!(log.submit(&rival).is_ok());
}
