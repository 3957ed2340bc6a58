//! Reads of ranges, and reads that their gateway has confirmed.

use weir_plan::KeyRange;

use super::*;

/// The rows with `key`, whose next column is from `least` to `most`.
fn range(index: IndexId, key: &[i64], least: i64, most: i64) -> Read {
    let with = |next: &[i64]| Key::of(key.iter().chain(next).copied().map(Value::Int));
    let range = KeyRange { start: with(&[least]), end: with(&[most]).past() };
    Read::Range(index, with(&[]), Box::new(range))
}

#[test]
fn a_range_conflicts_exactly_with_the_changes_into_it_however_far_they_have_come() {
    let moved = Change { table: VOTES, before: Some(row([1, 2, 0])), after: Some(row([1, 5, 0])) };
    for (read, conflicts) in [
        (range(PRIMARY, &[], 0, 1), true),
        (range(PRIMARY, &[], 2, 9), false),
        (range(PRIMARY, &[1], 0, 2), true),
        (range(PRIMARY, &[1], 3, 4), false),
        (range(PRIMARY, &[1], 5, 5), true),
        (range(PRIMARY, &[2], 0, 9), false),
        (range(BY_STORY, &[], 3, 4), false),
        (range(BY_STORY, &[], 4, 6), true),
        (range(BY_STORY, &[5], 1, 1), true),
        (range(BY_STORY, &[5], 2, 9), false),
        (range(BY_STORY, &[], 9, 0), false),
        (range(OTHER_PRIMARY, &[], 0, 9), false),
    ] {
        for stage in ["the same entry", "proposed", "committed"] {
            let mut log = Log::new(PLENTY);
            let reader = log.begin(vec![read.clone()], vec![]);
            let writer = log.begin(vec![], vec![moved.clone()]);
            let bystander = log.begin(vec![], vec![insert(VOTES, [70, 70, 0])]);
            let verdicts = match stage {
                "the same entry" => log.propose(&[&writer, &bystander, &reader]),
                "proposed" => {
                    [log.propose(&[&writer]), log.propose(&[&bystander, &reader])].concat()
                }
                _ => [writer, bystander, reader].iter().map(|it| log.submit(it)).collect(),
            };
            let conflict = Refusal::Conflict { at: verdicts[0].clone().unwrap() };
            assert_eq!(
                verdicts[2].clone().err(),
                conflicts.then_some(conflict),
                "{read:?}, {stage}"
            );
        }
    }
}

#[test]
fn writers_of_disjoint_ranges_share_an_entry_and_a_second_writer_of_one_does_not() {
    let mut log = Log::new(PLENTY);
    let writers = [0, 1, 2, 1, 3, 3].map(|n| {
        log.begin(
            vec![range(PRIMARY, &[], 10 * n, 10 * n + 9)],
            vec![insert(VOTES, [10 * n, 0, 0])],
        )
    });
    let verdicts = log.propose(&writers.each_ref());
    let accepted = Vec::from_iter(verdicts.iter().map(Result::is_ok));
    assert_eq!(accepted, [true, true, true, false, true, false]);
}

#[test]
fn a_range_stands_for_its_whole_key_once_the_rows_are_unknown_or_too_many() {
    for (memory_bytes, rows, fails_over) in [(PLENTY, 1, true), (1 << 30, 40_000, false)] {
        let mut log = Log::new(memory_bytes);
        let [beside, elsewhere] =
            [1, 2].map(|user| log.begin(vec![range(PRIMARY, &[user], -9, -1)], vec![]));
        let at = log.write((0..rows).map(|story| insert(VOTES, [1, story, i64::MAX])).collect());
        if fails_over {
            log.fail_over();
        }
        assert_eq!(log.submit(&beside), Err(Refusal::Conflict { at }));
        assert!(log.submit(&elsewhere).is_ok());
    }
}

#[test]
fn a_write_into_a_range_is_met_after_later_ones_have_pushed_its_rows_out() {
    let mut log = Log::new(PLENTY);
    let reader = log.begin(vec![range(PRIMARY, &[], 0, 9)], vec![]);
    let at = log.write(vec![insert(VOTES, [5, 0, 0])]);
    for id in 0..1000 {
        log.write(vec![insert(OTHER, [id, 0, 0])]);
    }
    assert_eq!(log.submit(&reader), Err(Refusal::Conflict { at }));
}

/// The verdict on a commit request that is first sent now, however old its snapshot.
fn submit_now(log: &mut Log, commit_request: &CommitRequest) -> Verdict {
    let envelope = Envelope::new(commit_request, log.history.last());
    let (proposal, mut verdicts) =
        log.checker.propose(&log.history, [envelope], log.time, Position(0));
    log.uncommitted.push(proposal);
    log.commit();
    verdicts.remove(0).unwrap()
}

#[test]
fn reads_that_were_confirmed_meet_only_the_writes_since_then() {
    let mut log = Log::new(PLENTY);
    let reads = || vec![key(PRIMARY, &[1, 1]), range(PRIMARY, &[], 3, 4)];
    let [unconfirmed, mut early, mut late] = [(); 3].map(|()| log.begin(reads(), vec![]));
    let forgotten = log.write(vec![insert(VOTES, [2, 2, 0])]);
    log.idle(70);
    early.confirmed.insert(VOTES, log.history.last());
    late.confirmed.insert(VOTES, log.history.last());
    assert_eq!(submit_now(&mut log, &unconfirmed), Err(Refusal::Conflict { at: forgotten }));
    assert!(submit_now(&mut log, &early).is_ok());
    let at = log.write(vec![insert(VOTES, [3, 0, 0])]);
    assert_eq!(submit_now(&mut log, &late), Err(Refusal::Conflict { at }));
}
