//! Which workers must hear of news, and which must answer a roll call.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use proptest::prelude::*;
use weir_cluster::{ClusterState, Command, ROLL_LIFETIME, SHORT_ROLL_LIFETIME, Setting};
use weir_format::Version;
use weir_net::Address;
use weir_types::Position;

use crate::rig::{Rig, address};

fn cluster(workers: usize) -> Rig {
    let mut rig = Rig::new(&vec!["a"; workers]);
    rig.commit(&Command::RaiseFormat { base: rig.placement().version, to: Version(4) });
    rig.commit(&Command::Set(Setting::GiveUpAfter(Duration::from_secs(3))));
    rig.settle();
    rig
}

fn lifetime(rig: &Rig, answering: &[usize]) -> Duration {
    let answering = Vec::from_iter(answering.iter().copied().map(address));
    rig.state.lifetime_of_roll(&answering.iter().collect())
}

/// Whether news completes that only the `hearers` have received.
fn completes(state: &ClusterState, hearers: impl Fn(&Address) -> bool) -> bool {
    let quorum = state.news_quorum.as_ref().unwrap();
    quorum.complete(|it| hearers(it).then_some(Position(1))) == Position(1)
}

fn can_make_news(rig: &Rig) -> bool {
    completes(&rig.state, |it| !rig.workers[it].silent)
}

#[test]
fn news_needs_half_and_a_roll_call_over_half() {
    let mut rig = cluster(4);
    assert_eq!(
        [lifetime(&rig, &[1, 2, 3]), lifetime(&rig, &[2, 3])],
        [ROLL_LIFETIME, Duration::ZERO]
    );
    let outcomes = [0, 1, 2].map(|number| {
        rig.worker(number).silent = true;
        can_make_news(&rig)
    });
    assert_eq!(outcomes, [true, true, false]);
}

#[test]
fn a_roll_call_counts_for_an_hour_when_every_worker_has_been_replaced() {
    let mut rig = cluster(3);
    for number in 0..3 {
        rig.start("a");
        rig.worker(number).silent = true;
        rig.settle();
    }
    assert_eq!(lifetime(&rig, &[3, 5]), ROLL_LIFETIME);
}

/// A log that has gone back to the first three would complete a change without the others.
#[test]
fn workers_that_joined_later_call_no_roll_without_the_earlier_ones() {
    let mut rig = cluster(3);
    (0..4).for_each(|_| rig.start("a"));
    rig.settle();
    let lifetimes = [[3, 4, 5, 6], [2, 3, 4, 5], [1, 2, 3, 4]].map(|it| lifetime(&rig, &it));
    assert_eq!(lifetimes, [Duration::ZERO, SHORT_ROLL_LIFETIME, ROLL_LIFETIME]);
}

#[test]
fn with_most_away_news_waits_for_an_hour_or_until_enough_are_forgotten() {
    for is_forgotten in [false, true] {
        let mut rig = cluster(3);
        (0..2).for_each(|number| rig.worker(number).silent = true);
        rig.run_ms(ROLL_LIFETIME.as_millis() as u64);
        assert!(!can_make_news(&rig) && !rig.state.may_make_news(&address(2)));
        assert!(rig.status().problems.concat().contains("`weir forget`"));
        if is_forgotten {
            rig.controller.forget(address(0));
        }
        rig.run_ms(if is_forgotten { 500 } else { 4000 });
        assert!(can_make_news(&rig) && rig.state.may_make_news(&address(2)));
        assert_eq!(lifetime(&rig, &[2]), SHORT_ROLL_LIFETIME);
    }
}

#[test]
fn after_an_epoch_news_waits_until_all_have_heard_or_short_roll_calls_have_lapsed() {
    let mut rig = cluster(3);
    rig.begin_epoch();
    assert!(!can_make_news(&rig));
    rig.run_ms(300);
    assert!(can_make_news(&rig));

    rig.worker(0).silent = true;
    rig.begin_epoch();
    rig.run_ms(SHORT_ROLL_LIFETIME.as_millis() as u64 - 100);
    assert!(!can_make_news(&rig));
    rig.run_ms(300);
    assert!(can_make_news(&rig));

    // Half could be all that a forgotten roll call needs.
    let mut rig = cluster(4);
    (0..2).for_each(|number| rig.worker(number).silent = true);
    rig.begin_epoch();
    rig.run_ms(ROLL_LIFETIME.as_millis() as u64 / 2);
    assert!(!can_make_news(&rig));
    rig.controller.forget(address(0));
    rig.run_ms(300);
    assert!(can_make_news(&rig));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The workers that are silent have missed the news. Of those, any that have heard of no later placement may answer by an earlier one.
    #[test]
    fn no_earlier_state_can_call_its_roll_among_those_that_miss_complete_news(
        events in prop::collection::vec((0..8usize, 0..6u8, 1..40u64), 1..25),
    ) {
        let mut rig = cluster(3);
        let mut states = vec![rig.state.clone()];
        for (number, kind, ticks) in events {
            let number = number % rig.workers.len();
            match kind {
                0 | 1 => rig.start("a"),
                2 if rig.state.check(&Command::Shrink(address(number))).is_ok() => {
                    rig.commit(&Command::Shrink(address(number)));
                }
                _ => rig.worker(number).silent ^= true,
            }
            for _ in 0..ticks {
                rig.run_ms(100);
                states.push(rig.state.clone());
                states = states.into_iter().dedup_by(|a, b| a.placement.version == b.placement.version).collect();
                for earlier in states.iter().filter(|_| can_make_news(&rig)) {
                    let version = earlier.placement.version;
                    let unaware = rig.workers.iter().filter(|(_, it)| it.silent && it.progress.placement <= version);
                    let answering = BTreeSet::from_iter(unaware.map(|(address, _)| address));
                    prop_assert_eq!(earlier.lifetime_of_roll(&answering), Duration::ZERO);
                }
            }
        }
    }
}
