//! Workers that an operator has said are gone for good.

use weir_cluster::Command;
use weir_format::Version;

use crate::rig::{Rig, address};

fn raised(zones: &[&str]) -> Rig {
    let mut rig = Rig::new(zones);
    rig.commit(&Command::RaiseFormat { base: rig.placement().version, to: Version::NEWEST });
    rig.settle();
    rig
}

/// Each is forgotten under another leader.
fn lose_and_forget(rig: &mut Rig, workers: std::ops::Range<usize>) {
    workers.clone().for_each(|number| rig.worker(number).silent = true);
    rig.run_ms(2000);
    for number in workers {
        rig.controller.forget(address(number));
        rig.run_ms(2000);
        rig.elect();
    }
}

#[test]
fn the_shards_of_most_workers_are_copied_once_those_are_forgotten() {
    let mut rig = raised(&["a", "a", "b", "b", "c", "c"]);
    lose_and_forget(&mut rig, 2..6);
    assert_eq!(rig.placement().awaited().count(), 2);
    rig.start("b");
    rig.run_ms(30_000);
    assert_eq!((rig.loads(), rig.status().problems), (vec![32; 3], vec![]));
}

#[test]
fn one_worker_of_two_leaves_when_another_has_its_shards() {
    for is_forgotten in [true, false] {
        let mut rig = raised(&["a"; 2]);
        rig.worker(1).silent = true;
        rig.run_ms(2000);
        rig.start("a");
        rig.run_ms(10_000);
        if is_forgotten {
            lose_and_forget(&mut rig, 1..2);
        }
        rig.run_ms(if is_forgotten { 10_000 } else { 70_000 });
        assert_eq!((rig.loads(), rig.status().problems), (vec![32; 2], vec![]));
    }
}

#[test]
fn a_forgotten_worker_that_returns_has_its_shards_and_counts_again() {
    let mut rig = raised(&["a"; 3]);
    lose_and_forget(&mut rig, 2..3);
    rig.worker(2).silent = false;
    rig.settle();
    assert_eq!((rig.copies_made, rig.placement().awaited().count()), (0, 3));
    rig.worker(2).silent = true;
    rig.run_ms(10_000);
    assert_eq!(rig.placement().awaited().count(), 3);
}
