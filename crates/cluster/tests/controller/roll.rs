//! Before format 4: who is on the roll, and who may acknowledge a change of the schema.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use itertools::{Itertools, iproduct};
use proptest::prelude::*;
use weir_cluster::{Command, Placement, ROLL_LIFETIME, SHORT_ROLL_LIFETIME, Setting};
use weir_net::Address;

use crate::rig::{Rig, address};

fn roll(placement: &Placement) -> Vec<Address> {
    placement.roll().map(|member| member.address.clone()).collect()
}

fn introduced(rig: &Rig) -> Vec<Address> {
    let members = rig.placement().workers.values().filter(|member| member.is_introduced());
    members.map(|member| member.address.clone()).collect()
}

fn raise_format(rig: &mut Rig) {
    let (base, to) = (rig.placement().version, weir_format::Version(3));
    rig.commit(&Command::RaiseFormat { base, to });
}

#[test]
fn silent_members_are_excused_only_while_most_remain() {
    let mut rig = Rig::new(&["a"; 5]);
    for number in 0..3 {
        rig.worker(number).silent = true;
        rig.run_ms(2000);
    }
    assert_eq!(roll(rig.placement()), [2, 3, 4].map(address));
    rig.worker(0).silent = false;
    rig.run_ms(300);
    assert_eq!(introduced(&rig), [0, 3, 4].map(address));
}

#[test]
fn the_cluster_is_not_healthy_until_a_member_that_returns_is_introduced() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.worker(0).silent = true;
    rig.run_ms(2000);
    rig.worker(0).silent = false;
    // They report, but their stores do not get to the entry that puts it back on the roll.
    (1..3).for_each(|number| rig.worker(number).stuck = true);
    rig.run_ms(500);
    let problems = rig.status().problems;
    assert!(problems.iter().any(|it| it.contains("w0 changes no schema")), "{problems:?}");
    (1..3).for_each(|number| rig.worker(number).stuck = false);
    rig.run_ms(500);
    assert_eq!(introduced(&rig), [0, 1, 2].map(address));
}

#[test]
fn of_members_that_fail_together_none_is_excused() {
    let mut rig = Rig::new(&["a"; 3]);
    for number in 0..3 {
        rig.worker(number).silent = true;
        rig.run_ms(300);
    }
    rig.run_ms(5000);
    assert_eq!(introduced(&rig), [0, 1, 2].map(address));
}

#[test]
fn a_member_that_returns_to_silent_ones_is_introduced_once_their_roll_calls_count_no_more() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.worker(0).silent = true;
    rig.run_ms(2000);
    (0..3).for_each(|number| rig.worker(number).silent = number > 0);
    // The others' shards go to new workers, but they stay members, since only they can shorten the wait.
    (0..2).for_each(|_| rig.start("a"));
    rig.run_ms(ROLL_LIFETIME.as_millis() as u64 - 1000);
    assert_eq!(introduced(&rig), [1, 2].map(address));
    let problems = rig.status().problems;
    assert!(problems.iter().any(|it| it.contains("such as w1: start it")), "{problems:?}");
    rig.settle();
    assert_eq!(introduced(&rig), [0, 3, 4].map(address));
}

#[test]
fn a_new_epoch_does_not_wait_for_workers_that_were_drained_and_stopped() {
    let mut rig = Rig::new(&["a"; 7]);
    (3..7).for_each(|number| rig.commit(&Command::Drain(address(number))));
    rig.settle();
    (3..7).for_each(|number| rig.worker(number).silent = true);
    rig.begin_epoch();
    rig.run_ms(3000);
    assert_eq!(introduced(&rig), [0, 1, 2].map(address));
    assert_eq!(rig.status().problems, [""; 0]);
}

#[test]
fn no_drain_begins_until_half_have_heard_of_a_new_epoch() {
    let mut rig = Rig::new(&["a"; 4]);
    rig.commit(&Command::Drain(address(0)));
    [0, 1, 2].into_iter().for_each(|number| rig.worker(number).silent = true);
    rig.begin_epoch();
    rig.run_ms(3000);
    let problems = rig.status().problems;
    assert!(problems.iter().any(|it| it.contains("such as w1: start it")), "{problems:?}");
    assert!(rig.state.check(&Command::Shrink(address(1))).is_err());
    assert!(rig.state.check(&Command::Drain(address(0))).is_ok());
    rig.worker(2).silent = false;
    rig.run_ms(300);
    assert_eq!(introduced(&rig), [], "the silent one may be on a roll with strangers");
    rig.run_ms(SHORT_ROLL_LIFETIME.as_millis() as u64 - 3000);
    assert!(rig.state.check(&Command::Shrink(address(1))).is_ok());
}

/// Every way for five workers to be drained before and after the log's backup, to be cut off in the history that
/// is then forgotten, and to reach the new epoch.
#[test]
fn an_epoch_introduces_nobody_that_a_forgotten_roll_could_miss() {
    const WORKERS: usize = 5;
    let among = |set: u32| (0..WORKERS).filter(move |number| set >> number & 1 == 1);
    let silence = |rig: &mut Rig, set| {
        (0..WORKERS).for_each(|number| rig.worker(number).silent = among(set).contains(&number));
    };
    let drain = |rig: &mut Rig, numbers: Range<usize>| {
        for command in numbers.map(|number| Command::Shrink(address(number))) {
            rig.state.check(&command).inspect(|()| rig.commit(&command)).ok();
        }
    };
    let sets = 0..1 << WORKERS;
    for (known, forgotten, cut_off) in iproduct!(0..WORKERS, 0..3, sets.clone()) {
        let mut rig = Rig::new(&["a"; WORKERS]);
        drain(&mut rig, 0..known);
        let backup = rig.state.clone();
        drain(&mut rig, known..WORKERS.min(known + forgotten));
        silence(&mut rig, cut_off);
        rig.run_ms(1600);
        let roll = roll(rig.placement());
        // With those on the roll out of reach, it can still be called.
        let on_roll = (0..WORKERS).filter(|&number| roll.contains(&address(number)));
        let on_roll: u32 = on_roll.map(|number| 1 << number).sum();
        for away in sets.clone().filter(|away| away & on_roll == on_roll) {
            rig.state = backup.clone();
            rig.begin_epoch();
            drain(&mut rig, 0..WORKERS);
            silence(&mut rig, away);
            rig.run_ms(500);
            let introduced = introduced(&rig);
            assert!(introduced.iter().all(|it| roll.contains(it)), "{introduced:?} and {roll:?}");
        }
    }
}

#[test]
fn a_roll_call_lasts_long_only_with_most_of_every_past_set_of_members() {
    let mut rig = Rig::new(&["a"; 3]);
    raise_format(&mut rig);
    for (replaced, lifetime) in [(0, ROLL_LIFETIME), (1, SHORT_ROLL_LIFETIME)] {
        rig.start("a");
        rig.settle();
        assert_eq!(rig.state.roll_lifetime(), ROLL_LIFETIME);
        rig.worker(replaced).silent = true;
        rig.run_ms(3000);
        assert_eq!(rig.state.roll_lifetime(), lifetime);
    }
    (0..2).for_each(|_| rig.start("a"));
    rig.settle();
    rig.worker(2).silent = true;
    rig.run_ms(3000);
    assert!(rig.state.roll_lifetime().is_zero(), "none of the first three is left");
}

#[test]
fn draining_each_worker_and_starting_another_at_its_address_shortens_no_roll_call() {
    let mut rig = Rig::new(&["a"; 4]);
    raise_format(&mut rig);
    for number in 0..4 {
        rig.commit(&Command::Drain(address(number)));
        for is_silent in [false, true, false] {
            rig.worker(number).silent = is_silent;
            rig.run_ms(3000);
            rig.settle();
        }
        assert_eq!(rig.state.roll_lifetime(), ROLL_LIFETIME);
    }
}

/// Has three new workers take the place of the first three, which are then stopped.
fn move_to_new_addresses(rig: &mut Rig) {
    (0..3).for_each(|_| rig.start("a"));
    rig.settle();
    (0..3).for_each(|number| rig.commit(&Command::Drain(address(number))));
    rig.settle();
    (0..3).for_each(|number| rig.worker(number).silent = true);
    rig.settle();
}

#[test]
fn no_roll_call_counts_without_the_members_that_left_before_format_3() {
    let mut rig = Rig::new(&["a"; 3]);
    move_to_new_addresses(&mut rig);
    assert!(rig.state.roll_lifetime().is_zero());
    raise_format(&mut rig);
    assert!(rig.state.roll_lifetime().is_zero());
}

/// Its voters wait for no more than half of the members, not even for a few seconds.
#[test]
fn a_roll_call_needs_most_of_the_members_that_release_0_2_had() {
    let mut rig = Rig::new(&["a"; 3]);
    let base = rig.state.catalog.version();
    rig.commit(&Command::Declare { base, edits: Vec::new(), migration: None });
    raise_format(&mut rig);
    (0..2).for_each(|_| rig.start("a"));
    rig.settle();
    for (number, lifetime) in [(0, ROLL_LIFETIME), (1, Duration::ZERO)] {
        rig.worker(number).silent = true;
        rig.run_ms(3000);
        assert_eq!(rig.state.roll_lifetime(), lifetime);
    }
}

/// A limit: to them it is a plain restart, while the copy's workers may serve. See `journal/what-no-node-can-tell.md`.
#[test]
fn voters_that_return_from_a_restored_copy_do_not_wait_for_its_workers() {
    let [mut moved, mut restored] = [(); 2].map(|()| Rig::new(&["a"; 3]));
    [&mut moved, &mut restored].into_iter().for_each(raise_format);
    move_to_new_addresses(&mut moved);
    restored.begin_epoch();
    restored.settle();
    moved.begin_epoch();
    moved.run_ms(restored.state.roll_lifetime().as_millis() as u64 / 60);
    assert!(!restored.state.roll_lifetime().is_zero() && !introduced(&moved).is_empty());
}

/// Runs `events`, and raises the format after so many of them.
fn check_lifetimes(workers: usize, events: Vec<(u8, usize, u32)>, raised_after: usize) {
    let mut rig = Rig::new(&vec!["a"; workers]);
    rig.commit(&Command::Set(Setting::GiveUpAfter(Duration::from_secs(2))));
    let mut past = BTreeMap::from([(0, rig.state.placement.clone())]);
    for (nth, (kind, number, ticks)) in events.into_iter().enumerate() {
        if nth == raised_after {
            raise_format(&mut rig);
        }
        let number = number % rig.workers.len();
        let shrink = Command::Shrink(address(number));
        match kind {
            0 => rig.start("a"),
            1 if rig.state.check(&shrink).is_ok() => rig.commit(&shrink),
            _ => rig.worker(number).silent ^= true,
        }
        for _ in 0..=ticks {
            past.insert(rig.placement().version, rig.state.placement.clone());
            let (roll, lifetime) = (roll(rig.placement()), rig.state.roll_lifetime());
            for members in past.values().map(|it| &it.workers) {
                let staying = members.values().filter(|it| !it.draining);
                let shared = staying.filter(|it| roll.contains(&it.address)).count();
                assert!(shared * 2 > members.len() || lifetime <= SHORT_ROLL_LIFETIME);
                assert!(shared > 0 || lifetime.is_zero());
            }
            rig.run_ms(100);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_roll_call_lasts_longer_than_some_past_set_of_members_would_wait(
        workers in 1..7usize,
        events in prop::collection::vec((0..5u8, 0..100usize, 0..60u32), 0..20),
    ) {
        check_lifetimes(workers, events, 0);
    }

    #[test]
    fn nor_than_a_set_from_before_format_3_would(
        workers in 1..7usize,
        events in prop::collection::vec((0..5u8, 0..100usize, 0..60u32), 0..20),
        raised_after in 1..20usize,
    ) {
        check_lifetimes(workers, events, raised_after);
    }

    #[test]
    fn whoever_is_introduced_is_on_every_roll_that_can_still_be_called(
        workers in 1..7usize,
        events in prop::collection::vec((0..8u8, 0..100usize, 0..40u32), 0..30),
    ) {
        let mut rig = Rig::new(&vec!["a"; workers]);
        rig.commit(&Command::Set(Setting::GiveUpAfter(Duration::from_secs(2))));
        let mut open = BTreeMap::new();
        for (kind, number, ticks) in events {
            let number = number % rig.workers.len();
            match kind {
                0 => rig.start("a"),
                1 => rig.elect(),
                2 => rig.worker(number).stuck ^= true,
                _ => rig.worker(number).silent ^= true,
            }
            for _ in 0..ticks {
                open.insert(rig.placement().version, roll(rig.placement()));
                rig.run_ms(100);
                let known = |member: &Address| rig.workers[member].progress.placement;
                open.retain(|&version, roll| roll.iter().all(|member| known(member) <= version));
                let introduced = introduced(&rig);
                assert!(!introduced.is_empty());
                assert!(open.values().all(|roll| introduced.iter().all(|it| roll.contains(it))));
            }
        }
    }
}
