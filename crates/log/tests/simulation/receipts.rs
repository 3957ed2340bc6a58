//! Voters whose processes restart, among reboots and moves from one machine to another.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use weir_log::ReceiptFile;

use crate::cluster::Cluster;
use crate::seeds;

/// Some voter is mostly out of touch, so that receipts are needed. One that returns to a machine finds its old disk and its receipt there.
#[test]
fn receipts_survive_random_faults() {
    for seed in seeds(0..6) {
        let count = if seed % 3 == 2 { 5 } else { 3 };
        let (mut cluster, mut random) =
            (Cluster::running(seed, count, 3), StdRng::seed_from_u64(seed));
        let (voters, nodes, mut former) = (cluster.voters(), cluster.nodes(), BTreeMap::new());
        for _ in 0..60 {
            // Only a minority ever goes back.
            let mover = voters[..count / 2].choose(&mut random).unwrap();
            let voter = voters.choose(&mut random).unwrap();
            match random.random_range(0..14) {
                0..2 => cluster.restart_process(voter),
                2 => voters.iter().for_each(|voter| cluster.restart_process(voter)),
                3 => cluster.restart(nodes.choose(&mut random).unwrap()),
                4 => {
                    cluster.terminate(voter);
                    cluster.restart_process(voter);
                }
                5..10 => {
                    if random.random_ratio(1, 4) {
                        cluster.terminate(mover);
                    }
                    cluster.kill(mover);
                    let disk = cluster.disk(mover).copy();
                    let memory = match former.remove(mover).filter(|_| random.random()) {
                        Some((disk, memory)) => {
                            cluster.disk(mover).restore(&disk);
                            memory
                        }
                        None => ReceiptFile::default(),
                    };
                    former.insert(mover, (disk, cluster.move_to(mover, memory)));
                    cluster.restart_process(mover);
                }
                10 => cluster.mend(),
                _ => {
                    cluster.mend();
                    for away in voters.choose_multiple(&mut random, count / 2) {
                        voters.iter().for_each(|other| cluster.cut(away, other, false));
                    }
                }
            }
            cluster.run_for(Duration::from_millis(random.random_range(0..2000)));
        }
        cluster.converge();
        println!("seed {seed}: {:?}", cluster.record());
    }
}
