//! Workers that are down, and still report.

use weir_cluster::Connectivity;

use crate::rig::Rig;

#[test]
fn a_worker_that_is_stuck_or_cut_off_is_replaced_as_a_dead_one_is() {
    for is_stuck in [true, false] {
        let mut rig = Rig::new(&["a"; 4]);
        match is_stuck {
            true => rig.worker(3).stuck = true,
            false => rig.worker(3).connectivity = Connectivity::CutOff,
        }
        rig.run_ms(59_000);
        assert_eq!(rig.loads(), [24; 4]);
        rig.run_ms(20_000);
        assert_eq!(rig.loads(), [32, 32, 32, 0]);
        (rig.worker(3).stuck, rig.worker(3).connectivity) = (false, Connectivity::Good);
        rig.settle();
        assert_eq!(rig.loads(), [24; 4]);
    }
}

#[test]
fn such_workers_are_replaced_one_at_a_time() {
    let mut rig = Rig::new(&["a"; 8]);
    (6..8).for_each(|number| rig.worker(number).stuck = true);
    for _ in 0..1200 {
        rig.run_ms(100);
        let placement = rig.placement();
        let being_copied = placement.shards().filter(|(_, all)| all.iter().any(|it| !it.serving));
        let given_up = being_copied.map(|(_, all)| {
            let leaving = all.iter().filter(|it| it.leaving && !placement.is_up(it.worker));
            Vec::from_iter(leaving.map(|it| it.worker))
        });
        let given_up = Vec::from_iter(given_up.filter(|workers| !workers.is_empty()));
        assert!(
            placement.down_workers().any(|one| given_up.iter().all(|it| it.contains(&one)))
                || given_up.is_empty()
        );
    }
    assert_eq!(rig.loads()[6..], [0, 0]);
}

#[test]
fn a_worker_that_gains_on_the_log_keeps_its_shards() {
    let mut rig = Rig::new(&["a"; 4]);
    rig.worker(3).stuck = true;
    rig.run_ms(50_000);
    rig.worker(3).stuck = false;
    for lag in (0..500).rev() {
        rig.worker(3).lag = lag;
        rig.run_ms(500);
        assert_eq!(rig.copies_made, 0, "it is {lag} entries behind");
    }
}

#[test]
fn none_is_replaced_while_the_others_are_behind_too() {
    let mut rig = Rig::new(&["a"; 4]);
    rig.worker(3).stuck = true;
    rig.run_ms(10_000);
    (0..3).for_each(|number| rig.worker(number).lag = 20);
    rig.run_ms(120_000);
    assert_eq!(rig.copies_made, 0);
    (0..3).for_each(|number| rig.worker(number).lag = 0);
    rig.run_ms(30_000);
    assert_eq!(rig.loads(), [32, 32, 32, 0]);
}
