//! Who is on the roll, and who may acknowledge a change of the schema.

use std::collections::BTreeMap;

use proptest::prelude::*;
use weir_cluster::{Command, EXCUSE_LIFETIME, Placement, Setting};
use weir_net::Address;

use crate::rig::{Rig, address};

fn roll(placement: &Placement) -> Vec<Address> {
    placement.roll().map(|member| member.address.clone()).collect()
}

fn introduced(rig: &Rig) -> Vec<Address> {
    let members = rig.placement().workers.values().filter(|member| member.is_introduced());
    members.map(|member| member.address.clone()).collect()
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
    rig.run_ms(EXCUSE_LIFETIME.as_millis() as u64 - 1000);
    assert_eq!(introduced(&rig), [1, 2].map(address));
    let problems = rig.status().problems;
    assert!(problems.iter().any(|it| it.contains("such as w1: start it")), "{problems:?}");
    rig.settle();
    assert_eq!(introduced(&rig), [0, 3, 4].map(address));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn whoever_is_introduced_is_on_every_roll_that_can_still_be_called(
        workers in 1..7usize,
        events in prop::collection::vec((0..8u8, 0..100usize, 0..40u32), 0..30),
    ) {
        let mut rig = Rig::new(&vec!["a"; workers]);
        rig.commit(&Command::Set(Setting::GiveUpAfter(std::time::Duration::from_secs(2))));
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
