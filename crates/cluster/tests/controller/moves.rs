//! Workers that report from other addresses than their members have.

use weir_cluster::{Command, ROLL_LIFETIME, WorkerId};
use weir_format::Version;
use weir_net::Address;

use crate::NOTHING;
use crate::rig::{Rig, address};

fn cluster(workers: usize, format: u32) -> Rig {
    let mut rig = Rig::new(&vec!["a"; workers]);
    rig.commit(&Command::RaiseFormat { base: rig.placement().version, to: Version(format) });
    rig
}

/// The address of the folder of worker `number`, at `location`.
fn at(location: &str, number: usize) -> Address {
    Address::from(location).with_id(address(number).id())
}

/// Starts the folder of worker `number` at another address, and leaves that worker running.
fn copy(rig: &mut Rig, number: usize, to: Address) {
    let copy = rig.worker(number).clone();
    rig.workers.insert(to, copy);
}

/// Stops worker `number`, and starts its folder at another port of its machine.
fn relocate(rig: &mut Rig, number: usize) {
    rig.worker(number).vacated = Some(address(number));
    copy(rig, number, at(&format!("new{number}"), number));
    rig.worker(number).silent = true;
}

fn members(rig: &Rig) -> Vec<String> {
    rig.placement().workers.values().map(|it| format!("{:?}", it.address)).collect()
}

#[test]
fn a_member_moves_once_it_has_been_down_for_a_second_and_keeps_all_that_it_had() {
    let mut rig = cluster(4, 4);
    let shards = Vec::from_iter(rig.placement().shards_of(WorkerId(0)));
    (0..4).for_each(|number| relocate(&mut rig, number));
    rig.run_ms(2500);
    assert_eq!(rig.transcript(), ["w0 is down", "w1 is down", "w2 is down", "w3 is down"]);
    rig.settle();
    assert_eq!(members(&rig), ["w0@new0", "w1@new1", "w2@new2", "w3@new3"]);
    assert!(rig.placement().shards_of(WorkerId(0)).eq(shards));
    let moved = rig.placement().workers.values().map(|it| &it.address).collect();
    assert_eq!((rig.copies_made, rig.state.lifetime_of_roll(&moved)), (0, ROLL_LIFETIME));
}

#[test]
fn an_epoch_does_not_wait_for_the_addresses_that_members_have_left() {
    for moving in [2, 4] {
        let mut rig = cluster(4, 4);
        rig.settle();
        (0..moving).for_each(|number| relocate(&mut rig, number));
        rig.begin_epoch();
        rig.run_ms(5000);
        assert!(rig.state.may_make_news(&at("new0", 0)), "{:?}", rig.status().problems);
    }
}

#[test]
fn copies_of_most_workers_make_no_news_until_their_originals_are_forgotten_or_an_hour_has_passed() {
    for (moving, begins_epoch, is_forgotten) in
        [(3, false, true), (4, false, true), (2, true, true), (4, false, false)]
    {
        let mut rig = cluster(4, 4);
        rig.settle();
        for number in 0..moving {
            copy(&mut rig, number, at(&format!("new{number}"), number));
            rig.worker(number).silent = true;
        }
        if begins_epoch {
            rig.begin_epoch();
        }
        rig.run_ms(if is_forgotten { 60_000 } else { ROLL_LIFETIME.as_millis() as u64 });
        assert!(!rig.state.may_make_news(&at("new0", 0)));
        assert!(rig.status().problems.concat().contains("`weir forget --moved`"));
        if is_forgotten {
            assert_eq!(rig.controller.forget_former_addresses(&rig.state).len(), moving);
        }
        rig.run_ms(5000);
        assert!(rig.state.may_make_news(&at("new0", 0)), "{:?}", rig.status().problems);
    }
}

#[test]
fn workers_that_take_each_others_locations_show_that_nothing_else_runs_there() {
    let mut rig = cluster(4, 4);
    rig.settle();
    let taken = |number: usize| at(address((number + 1) % 4).as_str(), number);
    for number in 0..4 {
        copy(&mut rig, number, taken(number));
        rig.worker(number).silent = true;
    }
    rig.run_ms(5000);
    assert!(rig.state.may_make_news(&taken(0)), "{:?}", rig.status().problems);
}

#[test]
fn copies_wait_while_their_original_runs_and_then_the_furthest_is_let_in() {
    let mut rig = cluster(3, 4);
    ["behind", "level"].into_iter().for_each(|location| copy(&mut rig, 0, at(location, 0)));
    rig.workers.get_mut(&at("behind", 0)).unwrap().stuck = true;
    rig.run_ms(120_000);
    assert_eq!(rig.transcript(), NOTHING);
    assert_eq!((rig.status().healthy, rig.status().warnings.len()), (true, 2));

    rig.worker(0).silent = true;
    rig.settle();
    rig.worker(0).silent = false;
    rig.run_ms(120_000);
    assert_eq!(members(&rig), ["w0@level", "w1", "w2"]);
}

#[test]
fn no_two_members_have_one_location_and_an_empty_folder_takes_no_id_from_elsewhere() {
    let mut rig = cluster(3, 4);
    copy(&mut rig, 0, at("w1", 0));
    rig.worker(0).silent = true;
    rig.run_ms(10_000);
    assert_eq!(members(&rig), ["w0", "w1", "w2"], "w1 still reports");
    rig.worker(1).silent = true;
    rig.run_ms(3000);
    assert_eq!(members(&rig), ["w0@w1", "w1@formerly w1", "w2"]);

    let for_empty = |number| rig.state.address_for_empty_folder(&address(number), 0xabc);
    let addresses = [0, 1, 2, 3].map(|number| format!("{:?}", for_empty(number)));
    assert_eq!(addresses, ["0000000000000abc@w0", "w0@w1", "w2", "w3"]);
}

#[test]
fn a_worker_of_release_0_3_does_not_join_with_a_members_shards() {
    let mut rig = cluster(3, 3);
    copy(&mut rig, 0, address(3));
    rig.worker(3).stuck = true;
    rig.run_ms(10_000);
    assert_eq!(rig.transcript(), NOTHING);
    assert!(rig.status().warnings[0].contains("start it at its former address"));

    rig.restart_empty(3);
    rig.settle();
    assert_eq!(rig.loads(), [24; 4]);
}

#[test]
fn an_empty_folder_at_the_address_of_a_drained_worker_is_a_new_member() {
    let mut rig = Rig::new(&["a"; 4]);
    rig.commit(&Command::RaiseFormat { base: rig.placement().version, to: Version::NEWEST });
    rig.commit(&Command::Drain(address(3)));
    assert_eq!(rig.state.address_for_empty_folder(&address(3), 7), address(3));
    rig.settle();
    let newcomer = rig.state.address_for_empty_folder(&address(3), 7);
    rig.restart_empty(3);
    let worker = rig.workers.remove(&address(3)).unwrap();
    rig.workers.insert(newcomer, worker);
    rig.settle();
    assert_eq!(rig.loads(), [24; 4]);
}
