//! A commit is refused if a relation that it used has changed, has gone, or is locked against it.

use weir_cluster::LockRequest;
use weir_plan::{LockMode, Relations};

use super::*;

fn votes(mode: LockMode) -> Relations {
    Relations::from_iter([(ObjectId::Table(VOTES), mode)])
}

/// Adds one to a row of another table, having used `votes` in `mode` without reading any row of it.
fn increment(log: &mut Log, mode: LockMode) -> CommitRequest {
    let assignments = Some(vec![(2, Expr::Column(2).plus(Expr::literal(1_i64)))]);
    let revisions = vec![Revision { filter: Expr::TRUE, assignments }];
    let redos = vec![Redo { table: OTHER, key: Key::of([Value::Int(1)]), revisions }];
    let begun = log.begin(vec![key(OTHER_PRIMARY, &[1])], vec![set_to(1)]);
    CommitRequest { redos, relations: votes(mode), reads_any_schema: true, ..begun }
}

fn set_to(weight: i64) -> Change {
    Change { table: OTHER, before: Some(row([1, 0, 0])), after: Some(row([1, 0, weight])) }
}

#[test]
fn a_change_refuses_those_who_could_tell_even_if_they_are_redone_or_it_was_long_ago() {
    let renamed = vec![Table { name: "other".into(), ..table(VOTES, PRIMARY) }.into()];
    let ids = [ObjectId::Index(BY_STORY), ObjectId::Index(PRIMARY), ObjectId::Table(VOTES)];
    let (dropped, indexed) = (ids.map(Edit::Remove), |it| vec![index(NEW_INDEX, VOTES, &[2], it)]);
    for (edits, mode, is_refused) in [
        (renamed, LockMode::AccessShare, true),
        (dropped.into(), LockMode::AccessShare, true),
        (indexed(true), LockMode::RowExclusive, true),
        (indexed(true), LockMode::AccessShare, false),
        (indexed(false), LockMode::RowExclusive, false),
    ] {
        for (is_redone, seconds) in [(false, 0), (true, 0), (false, 80)] {
            let mut log = Log::new(PLENTY);
            log.write(vec![insert(OTHER, [1, 0, 0])]);
            let commit_request = increment(&mut log, mode);
            log.declare(edits.clone());
            if is_redone {
                log.write(vec![set_to(5)]);
            }
            log.idle(seconds);
            let case = format!("{edits:?}, {mode:?}, {is_redone}, {seconds} s");
            let envelope = Envelope::new(&commit_request, log.history.last());
            let (_, verdicts) =
                log.checker.propose(&log.history, [envelope], log.time, Position(0));
            match &verdicts[0] {
                Some(Err(Refusal::Conflict { .. })) => assert!(is_refused, "{case}"),
                verdict => assert!(matches!(verdict, Some(Ok(_))) && !is_refused, "{case}"),
            }
        }
    }
}

#[test]
fn a_lock_admits_only_the_commit_of_its_owner_and_only_while_it_lasts() {
    let mut log = Log::new(PLENTY);
    let owner = CommitRequestId { origin: 7, sequence: 1 };
    let drain = LockRequest {
        load_spares: None,
        owner,
        turn: 1,
        worker: "worker:1".parse().unwrap(),
        held: Relations::default(),
        wanted: votes(LockMode::Share),
        is_draining: true,
        is_explicit: true,
        publishes: None,
    };
    log.command(Command::Lock(drain.clone()));
    let (held, wanted) = (drain.wanted, drain.held);
    log.command(Command::Lock(LockRequest { turn: 2, held, wanted, is_draining: false, ..drain }));
    let mut commit = |mode, commands| {
        let begun = log.begin(vec![], vec![]);
        log.submit(&CommitRequest { relations: votes(mode), commands, ..begun }).is_ok()
    };
    assert!(commit(LockMode::AccessShare, vec![]) && !commit(LockMode::RowExclusive, vec![]));
    assert!(commit(LockMode::RowExclusive, vec![Command::Unlock(owner)]));
    assert!(!commit(LockMode::RowExclusive, vec![Command::Unlock(owner)]));
    assert!(commit(LockMode::RowExclusive, vec![]));
}
