//! A commit is refused if a strong lock was granted in the way of its weak ones, even if that has since been released.

use std::collections::BTreeSet;

use weir_cluster::{LockRequest, WeakLocks};
use weir_format::Version;
use weir_plan::LockMode::{self, *};
use weir_plan::Relations;

use super::*;

const OWN: CommitRequestId = CommitRequestId { origin: 7, sequence: 1 };
const RIVAL: CommitRequestId = CommitRequestId { origin: 8, sequence: 1 };
const OWN_PID: i32 = 17;

impl Log {
    fn in_format_3() -> Log {
        let mut log = Log::new(PLENTY);
        log.command(Command::RaiseFormat { base: log.state.placement.version, to: Version(3) });
        log
    }

    fn share(&self, mode: LockMode) -> WeakLocks {
        WeakLocks {
            owner: OWN,
            pid: OWN_PID,
            only_copies: false,
            relations: Relations::from_iter([(ObjectId::Table(VOTES), mode)]),
            relied_on: Relations::default(),
            grants_seen: self.state.grant_count(),
        }
    }

    fn lock_and_unlock(
        &mut self,
        owner: CommitRequestId,
        (table, mode): (TableId, LockMode),
        load_spares: Option<BTreeSet<i32>>,
    ) {
        let drain = LockRequest {
            owner,
            turn: 1,
            worker: "worker:1".parse().unwrap(),
            held: Relations::default(),
            wanted: Relations::from_iter([(ObjectId::Table(table), mode)]),
            is_draining: true,
            is_explicit: true,
            publishes: None,
            load_spares,
        };
        self.command(Command::Lock(drain.clone()));
        let (held, wanted) = (drain.wanted, drain.held);
        self.command(Command::Lock(LockRequest {
            turn: 2,
            held,
            wanted,
            is_draining: false,
            ..drain
        }));
        self.command(Command::Unlock(owner));
    }

    fn admits(&mut self, weak: &WeakLocks) -> bool {
        let request =
            CommitRequest { weak_locks: Some(weak.clone()), ..self.begin(vec![], vec![]) };
        self.submit(&request).inspect_err(|it| assert_eq!(*it, Refusal::lost_locks())).is_ok()
    }
}

#[test]
fn a_weak_lock_lapses_only_by_a_later_grant_in_its_way_to_another() {
    for (mode, grants, is_admitted) in [
        (RowExclusive, &[(RIVAL, VOTES, Share)][..], false),
        (AccessShare, &[(RIVAL, VOTES, Exclusive)], true),
        (AccessShare, &[(RIVAL, VOTES, AccessExclusive), (RIVAL, VOTES, Share)], false),
        (RowExclusive, &[(RIVAL, OTHER, AccessExclusive)], true),
        (ShareUpdateExclusive, &[(RIVAL, VOTES, ShareUpdateExclusive)], true),
        (RowExclusive, &[(OWN, VOTES, Share), (OWN, VOTES, Share)], true),
        (RowExclusive, &[(RIVAL, VOTES, Share), (OWN, VOTES, Share), (OWN, VOTES, Share)], false),
    ] {
        let mut log = Log::in_format_3();
        log.lock_and_unlock(RIVAL, (VOTES, Share), None);
        let weak = log.share(mode);
        for &(owner, table, mode) in grants {
            log.lock_and_unlock(owner, (table, mode), None);
        }
        log.fail_over();
        assert_eq!(log.admits(&weak), is_admitted, "{mode:?} and {grants:?}");
    }
}

#[test]
fn only_a_load_passes_copies_and_the_sessions_that_wait_for_it() {
    for (only_copies, grants, is_admitted) in [
        (true, vec![Some([1])], true),
        (false, vec![Some([1])], false),
        (false, vec![Some([OWN_PID])], true),
        (true, vec![None, Some([OWN_PID])], false),
    ] {
        let mut log = Log::in_format_3();
        let weak = WeakLocks { only_copies, ..log.share(RowExclusive) };
        for spared in &grants {
            log.lock_and_unlock(RIVAL, (VOTES, Exclusive), spared.map(BTreeSet::from));
        }
        assert_eq!(log.admits(&weak), is_admitted, "{only_copies} and {grants:?}");
        let has_gone_on =
            WeakLocks { only_copies: false, relied_on: weak.relations.clone(), ..weak };
        assert!(!log.admits(&has_gone_on), "{grants:?}");
    }
}

#[test]
fn no_number_of_other_grants_makes_a_lock_lapse_or_hides_that_it_has() {
    for is_dropped in [false, true] {
        let mut log = Log::in_format_3();
        let weak = log.share(AccessShare);
        if is_dropped {
            log.lock_and_unlock(RIVAL, (VOTES, AccessExclusive), None);
            let ids = [ObjectId::Index(BY_STORY), ObjectId::Index(PRIMARY), ObjectId::Table(VOTES)];
            log.declare(ids.map(Edit::Remove).into());
        }
        for nth in 0..2100 {
            log.lock_and_unlock(RIVAL, (OTHER, AccessExclusive), None);
            assert_eq!(log.admits(&weak), !is_dropped, "after {nth} more grants");
        }
    }
}
