//! Voters that come back on old disks, or under each other's names.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_cluster::{ClusterState, Command, Entry, Stamp, Term};
use weir_log::{SimulatedDisk, Stream, StreamConfig, VoterRole};
use weir_net::{Endpoint, Request, sim};
use weir_types::Position;

use crate::SECOND;
use crate::cluster::{Cluster, address};
use crate::last_writes::force_past_last_writes;
use crate::record::Record;

pub fn force(cluster: &mut Cluster, voters: &[&str]) {
    for voter in voters.iter().map(|voter| address(voter)) {
        let force = async move |endpoint, _| weir_log::force_recovery(&endpoint, &voter).await;
        cluster.operate(force).unwrap();
    }
}

/// The record checks that no position gets a second entry, so nothing that a worker had is lost.
#[test]
fn a_log_that_has_gone_back_goes_on_from_the_workers() {
    for (voters, old) in [(1, &["v0"][..]), (3, &["v0", "v1", "v2"]), (3, &["v0", "v1"])] {
        let mut cluster = Cluster::running(20, voters, 10);
        let disks = Vec::from_iter(old.iter().map(|voter| cluster.disk(voter).copy()));
        cluster.crash("w9");
        cluster.run_for(3 * SECOND);
        cluster.crash_voters_with_nothing_to_tell();
        for (voter, disk) in old.iter().zip(&disks) {
            cluster.disk(voter).restore(disk);
            cluster.restart(voter);
        }
        cluster.restart("w9");
        if old.len() < voters {
            cluster.run_for(SECOND);
            force(&mut cluster, old);
        }
        cluster.wait_for_writes();
        cluster.converge();
    }
}

/// The old worker is behind the old log, or ahead of it, or the log is gone.
#[test]
fn a_log_that_has_gone_back_hears_workers_that_it_does_not_know() {
    for log in 0..3 {
        let mut cluster = Cluster::running(34, 1, 1);
        let earlier = cluster.disk("v0").copy();
        cluster.run_for(SECOND);
        let store = cluster.record().saved["w0"].clone();
        cluster.run_for(SECOND);
        let disks = [cluster.disk("v0").copy(), earlier, SimulatedDisk::new(0)];
        (0..2).for_each(|_| cluster.add_worker());
        cluster.converge();
        cluster.run_for(10 * SECOND);

        cluster.crash_voters_with_nothing_to_tell();
        cluster.crash("w0");
        cluster.disk("v0").restore(&disks[log]);
        cluster.record().saved.insert("w0".into(), store);
        ["v0", "w0"].iter().for_each(|node| cluster.restart(node));
        if log == 2 {
            force_past_last_writes(&mut cluster);
        }
        cluster.converge();
    }
}

#[test]
fn a_log_that_has_heard_a_later_worker_waits_for_it_when_it_falls_silent() {
    let mut cluster = Cluster::running(39, 1, 1);
    let store = cluster.record().saved["w0"].clone();
    cluster.run_for(SECOND);
    let old = cluster.disk("v0").copy();
    cluster.add_worker();
    cluster.converge();
    cluster.crash_voters_with_nothing_to_tell();
    cluster.crash("w0");
    cluster.disk("v0").restore(&old);
    cluster.record().saved.insert("w0".into(), store);
    cluster.restart("v0");
    cluster.run_for(SECOND);
    cluster.crash("w1");
    cluster.restart("w0");
    cluster.run_for(10 * SECOND);
    let status = cluster.status();
    assert!(status.problems.concat().contains("1 silent: w1"), "{status:?}");
    cluster.converge();
}

#[test]
fn a_log_that_may_have_gone_back_waits_for_a_replica_of_every_shard() {
    let mut cluster = Cluster::running(21, 1, 2);
    let old = cluster.disk("v0").copy();
    cluster.run_for(2 * SECOND);
    cluster.crash_voters_with_nothing_to_tell();
    cluster.nodes().iter().for_each(|node| cluster.crash(node));
    cluster.disk("v0").restore(&old);
    cluster.restart("v0");
    cluster.run_for(20 * SECOND);
    let status = cluster.status();
    assert!(
        status.leader.is_none() && status.advice[0].starts_with("Start the workers"),
        "{status:?}"
    );
    cluster.converge();
}

#[test]
fn a_running_voter_with_entries_that_the_log_has_lost_takes_no_part() {
    let mut cluster = Cluster::running(22, 3, 1);
    let old = ["v0", "v1"].map(|voter| (voter, cluster.disk(voter).copy()));
    cluster.run_for(3 * SECOND);
    cluster.crash("w0");
    for (voter, disk) in old {
        cluster.cut(voter, "v2", false);
        cluster.crash(voter);
        cluster.disk(voter).restore(&disk);
        cluster.restart(voter);
    }
    // Once past the voter that is missing, and once past the worker.
    for _ in 0..2 {
        cluster.run_for(4 * SECOND);
        force(&mut cluster, &["v0", "v1"]);
    }
    cluster.run_for(10 * SECOND);
    cluster.heal();
    cluster.run_for(5 * SECOND);
    let status = cluster.status();
    assert!(
        status.leader.is_some() && status.voters[2].role == VoterRole::Recovering,
        "{status:?}"
    );
    assert!(status.problems[0].contains("entries that the log has lost"), "{status:?}");
    cluster.restart("v2");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.status().voters[2].role, VoterRole::Follower);
}

#[test]
fn recovery_copies_nothing_from_a_log_that_has_gone_back_since_the_survey() {
    let mut cluster = Cluster::running(23, 3, 1);
    let source = cluster.leader();
    let others = Vec::from_iter(cluster.voters().into_iter().filter(|voter| *voter != source));
    let (victim, laggard) = (&others[0], &others[1]);
    // Its old disk ends in entries that were never committed.
    cluster.freeze(&source);
    cluster.run_for(2 * SECOND);
    let old = cluster.disk(&source).copy();
    cluster.converge();
    // It leads again, since the only other candidate lags.
    let leader = cluster.leader();
    let third = if leader == *victim { laggard } else { victim };
    cluster.hold(third, &leader, true);
    cluster.run_for(SECOND / 4);
    cluster.freeze(&leader);
    cluster.run_for(2 * SECOND);
    cluster.converge();
    assert_eq!(cluster.leader(), source);
    cluster.crash(laggard);
    cluster.run_for(2 * SECOND);
    cluster.crash("w0");
    cluster.crash(victim);
    cluster.run_for(SECOND / 4);

    // The victim's survey has the source's answer at once, and waits for the other.
    [&source, victim].iter().for_each(|voter| cluster.hold(voter, laggard, true));
    [laggard, victim].iter().for_each(|voter| cluster.restart(voter));
    cluster.run_for(SECOND / 4);
    cluster.crash(&source);
    cluster.disk(&source).restore(&old);
    cluster.restart(&source);
    cluster.run_for(SECOND / 4);
    cluster.hold(victim, laggard, false);
    cluster.run_for(SECOND / 4);
    // The worker starts empty, so it has nothing to give back, and compares the whole log with the record.
    cluster.record().saved.clear();
    cluster.converge();
}

#[test]
fn a_voter_cannot_be_seated_again_under_another_name() {
    let mut cluster = Cluster::running(24, 3, 1);
    cluster.crash("v0");
    let replace = async |endpoint, voters: Vec<_>| {
        let alias = format!("{}:1", turmoil::lookup("v1")).into();
        weir_log::replace_voter(&endpoint, &voters, address("v0"), alias).await
    };
    assert!(cluster.operate(replace).unwrap_err().to_string().contains("leads to voter v1:1"));
}

#[test]
fn a_disk_from_before_two_replacements_recovers_by_the_list() {
    let mut cluster = Cluster::running(25, 3, 1);
    let old = cluster.disk("v2").copy();
    for (gone, heir) in [("v0", "v3"), ("v1", "v4")] {
        cluster.replace(gone, heir);
        cluster.converge();
    }
    cluster.restart_on("v2", Some(&old));
    cluster.converge();
}

#[test]
fn disks_from_before_a_replacement_learn_of_the_heir_from_the_workers() {
    let mut cluster = Cluster::running(37, 3, 3);
    let old = ["v0", "v1"].map(|voter| (voter, cluster.disk(voter).copy()));
    cluster.replace("v2", "v3");
    cluster.converge();
    cluster.lose_log();
    old.iter().for_each(|(voter, disk)| cluster.disk(voter).restore(disk));
    cluster.converge();
}

#[test]
fn forcing_tells_how_far_the_writes_are_kept_and_who_may_have_more() {
    let mut cluster = Cluster::running(38, 3, 3);
    cluster.lose_log();
    cluster.crash("w2");
    ["v0", "v1"].iter().for_each(|voter| cluster.restart(voter));
    cluster.run_for(5 * SECOND);
    let kept = format!("up to position {},", cluster.record().saved["w0"].0);
    let force = async |endpoint, _| weir_log::force_recovery(&endpoint, &address("v0")).await;
    let stakes = cluster.operate(force).unwrap();
    for part in ["was empty", &kept, "later writes: voter v2:1, worker w2:1."] {
        assert!(stakes.contains(part), "{stakes}");
    }
}

#[test]
fn voters_that_have_all_lost_their_disks_go_on_from_the_workers() {
    for voters in [1, 3] {
        let mut cluster = Cluster::running(26, voters, 3);
        cluster.lose_log();
        cluster.converge();
    }
}

#[test]
fn if_a_worker_has_lost_its_disk_too_the_log_goes_on_whole_once_it_is_forced() {
    let mut cluster = Cluster::running(32, 1, 3);
    cluster.lose_log();
    cluster.crash("w2");
    cluster.record().saved.remove("w2");
    force_past_last_writes(&mut cluster);
    cluster.converge();
}

/// Has the log go on twice from one point, first with clocks that are `lead` ahead. Every node is then down, and the
/// record is of the second history. Gives that of the first, and what `v0` had of it.
fn fork(cluster: &mut Cluster, lead: Duration) -> (Record, SimulatedDisk) {
    let stop = |cluster: &mut Cluster| cluster.nodes().iter().for_each(|node| cluster.crash(node));
    stop(cluster);
    let disks = cluster.voters().into_iter().map(|voter| cluster.disk(&voter));
    let disks = Vec::from_iter(disks.map(|disk| (disk.copy(), disk)));
    cluster.set_clocks_ahead(lead);
    cluster.converge();
    stop(cluster);
    let ended = (std::mem::take(&mut *cluster.record()), cluster.disk("v0").copy());
    disks.iter().for_each(|(old, disk)| disk.restore(old));
    cluster.set_clocks_ahead(Duration::ZERO);
    cluster.converge();
    stop(cluster);
    ended
}

/// Has `v0`, which has just restarted, go on without the worker that it waits for.
fn pass_the_silent_worker(cluster: &mut Cluster) {
    cluster.run_for(2 * SECOND);
    assert!(cluster.status().problems.concat().contains("1 silent: w1"));
    let forget =
        async |endpoint, voters: Vec<_>| weir_log::forget(&endpoint, &voters, address("w1")).await;
    cluster.operate(forget).unwrap();
}

/// Begins more terms than a state remembers.
fn outlast_the_lineage(cluster: &mut Cluster) {
    for _ in 0..130 {
        let term = cluster.record().state().lineage.term();
        cluster.restart("v0");
        if !cluster.record().state().placement.has_forgotten(&address("w1")) {
            pass_the_silent_worker(cluster);
        }
        cluster.run_until("a new term", |cluster| cluster.record().state().lineage.term() > term);
    }
}

#[test]
fn a_worker_that_recovering_voters_have_forgotten_is_not_awaited_again() {
    let mut cluster = Cluster::running(41, 3, 3);
    let reboot = |cluster: &mut Cluster| cluster.voters().iter().for_each(|it| cluster.restart(it));
    cluster.crash("w1");
    reboot(&mut cluster);
    pass_the_silent_worker(&mut cluster);
    cluster.run_for(5 * SECOND);
    reboot(&mut cluster);
    cluster.wait_for_writes();
    cluster.converge();
}

/// With one worker of two away, the log is never cut.
#[test]
fn a_worker_replays_more_terms_than_a_state_remembers() {
    let mut cluster = Cluster::running(35, 1, 2);
    cluster.crash("w1");
    let old = cluster.disk("v0").copy();
    outlast_the_lineage(&mut cluster);
    cluster.converge();
    assert_eq!(cluster.record().gaps, 0);

    // Nor is a log from before all those terms taken for another history.
    cluster.lose_log();
    cluster.disk("v0").restore(&old);
    cluster.converge();
}

#[test]
fn a_worker_of_an_ended_history_is_not_taken_back_after_many_terms() {
    let mut cluster = Cluster::running(36, 1, 2);
    let (mut ended, _) = fork(&mut cluster, Duration::ZERO);
    let store = ended.saved.remove("w1").unwrap();
    ["v0", "w0"].iter().for_each(|node| cluster.restart(node));
    pass_the_silent_worker(&mut cluster);
    cluster.run_until("the log pass it", |cluster| cluster.record().received() > store.0);
    outlast_the_lineage(&mut cluster);
    cluster.record().saved.insert("w1".into(), store.clone());
    cluster.restart("w1");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.record().saved["w1"].0, store.0, "it was given entries");
    let problems = cluster.status().problems;
    assert!(problems.iter().any(|it| it.contains("the log has lost")), "{problems:?}");
}

fn expect_two_histories(cluster: &mut Cluster) {
    cluster.mend();
    cluster.run_for(40 * SECOND);
    let status = cluster.status();
    assert!(status.leader.is_none(), "{status:?}");
    assert!(status.advice.iter().any(|advice| advice.contains("two histories")), "{status:?}");
}

#[test]
fn a_worker_of_an_ended_history_does_not_prevail_by_the_clock() {
    let mut cluster = Cluster::running(27, 1, 2);
    let (mut ended, _) = fork(&mut cluster, 3600 * SECOND);
    cluster.record().saved.insert("w1".into(), ended.saved.remove("w1").unwrap());
    expect_two_histories(&mut cluster);
    cluster.crash("w1");
    cluster.record().saved.remove("w1");
    cluster.converge();
}

#[test]
fn a_voter_of_an_ended_history_does_not_prevail_by_the_clock() {
    let mut cluster = Cluster::running(28, 3, 1);
    let (_, ended) = fork(&mut cluster, 3600 * SECOND);
    cluster.disk("v0").restore(&ended);
    expect_two_histories(&mut cluster);
    cluster.restart_on("v0", None);
    cluster.converge();
}

/// Whichever voter founds the new cluster, the workers have the old one still.
#[test]
fn a_cluster_that_is_created_over_lost_disks_takes_nothing_from_the_old_workers() {
    let mut cluster = Cluster::running(29, 3, 3);
    let init = async |endpoint, voters: Vec<_>| {
        drop(tokio::time::timeout(3 * SECOND, weir_log::init(&endpoint, &voters, 3)).await);
    };
    for delay_ms in (0..400).step_by(80) {
        cluster.lose_log();
        cluster.mend();
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.operate(init);
        cluster.lose_log();
        cluster.converge();
    }
    // It is sure to be created only while the workers cannot be heard.
    cluster.lose_log();
    cluster.mend();
    for (voter, worker) in cluster.voters().iter().flat_map(|v| ["w0", "w1", "w2"].map(|w| (v, w)))
    {
        cluster.cut(voter, worker, false);
    }
    cluster.operate(init);
    cluster.heal();
    cluster.run_for(3 * SECOND);
    assert!(cluster.status().cluster.unwrap().workers.is_empty());
    cluster.lose_log();
    cluster.converge();
}

/// As a script would that starts the nodes and runs `weir init`, whatever has become of them.
#[test]
fn init_creates_no_cluster_while_the_workers_have_one() {
    for voters in [1, 3] {
        let mut cluster = Cluster::running(30, voters, 3);
        let id = |cluster: &mut Cluster| cluster.status().cluster.unwrap().cluster;
        let before = id(&mut cluster);
        cluster.lose_log();
        cluster.mend();
        let init = async |endpoint, voters: Vec<_>| weir_log::init(&endpoint, &voters, 3).await;
        cluster.operate(init).unwrap();
        assert_eq!(id(&mut cluster), before);
        cluster.converge();
    }
}

#[test]
fn init_waits_for_a_worker_that_is_missing_from_a_cluster_with_no_log() {
    let mut cluster = Cluster::running(31, 1, 3);
    cluster.lose_log();
    cluster.crash("w2");
    cluster.restart("v0");
    cluster.operate(async |endpoint, voters: Vec<_>| {
        drop(tokio::time::timeout(5 * SECOND, weir_log::init(&endpoint, &voters, 3)).await);
    });
    let advice = cluster.status().advice;
    assert!(advice.len() == 1 && advice[0].starts_with("Start every worker"), "{advice:?}");
    force_past_last_writes(&mut cluster);
    cluster.converge();
}

#[test]
fn init_creates_no_cluster_beside_the_only_worker_that_has_kept_its_folder() {
    let mut cluster = Cluster::running(40, 3, 3);
    cluster.lose_log();
    for worker in ["w0", "w1"] {
        cluster.crash(worker);
        cluster.record().saved.remove(worker);
    }
    cluster.mend();
    cluster.run_for(5 * SECOND);
    init_for(&mut cluster, 5 * SECOND);
    for _ in 0..2 {
        let advice = cluster.status().advice.concat();
        assert!(advice.contains("force-recovery") && !advice.contains("weir init"), "{advice}");
        force(&mut cluster, &["v0", "v1", "v2"]);
        cluster.run_for(5 * SECOND);
    }
    cluster.converge();
}

fn init_for(cluster: &mut Cluster, time: std::time::Duration) {
    cluster.operate(async move |endpoint, voters: Vec<_>| {
        drop(tokio::time::timeout(time, weir_log::init(&endpoint, &voters, 3)).await);
    });
}

#[test]
fn init_creates_no_cluster_while_the_workers_reach_only_the_other_voters() {
    let mut cluster = Cluster::running(32, 3, 3);
    cluster.lose_log();
    cluster.mend();
    cluster.crash("w2");
    ["w0", "w1"].iter().for_each(|worker| cluster.cut(worker, "v0", false));
    init_for(&mut cluster, 5 * SECOND);
    force_past_last_writes(&mut cluster);
    cluster.converge();
}

#[test]
fn a_cluster_that_init_creates_over_silent_workers_says_so_and_can_be_undone() {
    let mut cluster = Cluster::running(33, 3, 3);
    let id = |cluster: &mut Cluster| cluster.status().cluster.unwrap().cluster;
    let before = id(&mut cluster);
    cluster.lose_log();
    cluster.mend();
    ["w0", "w1", "w2"].iter().for_each(|worker| cluster.freeze(worker));
    init_for(&mut cluster, 5 * SECOND);
    cluster.heal();
    cluster.run_for(5 * SECOND);
    let advice = cluster.status().advice;
    assert!(advice.len() == 1 && advice[0].starts_with("If those are your workers"), "{advice:?}");
    cluster.lose_log();
    cluster.converge();
    assert_eq!(id(&mut cluster), before);
}

#[derive(Serialize, Deserialize)]
struct AskForRows;

impl Request for AskForRows {
    const METHOD: &'static str = "test.rows";
    type Reply = bool;
}

/// An old disk ended in entries of term 1 that term 2 had overwritten. One worker has been given them since, and has yet
/// to come to the new epoch. The others were away, with the entries of term 2.
#[test]
fn workers_of_one_epoch_and_two_histories_exchange_nothing() {
    async fn worker(name: &str, terms: &[(u64, u64)]) -> Endpoint {
        let (host, mut state) = (sim::host(terms.len() as u64), ClusterState::default());
        for &(number, start) in terms {
            let start = Stamp { term: Term { number, seat: 0 }, position: Position(start) };
            state.apply(&Entry { commands: vec![Command::Lead(start)], ..Entry::default() });
        }
        let endpoint = Endpoint::bind(host.clone(), &address(name), address(name)).await.unwrap();
        endpoint.serve(async |AskForRows| true);
        let config = StreamConfig {
            memory_bytes: 64 << 20,
            voters: vec![address("v0")],
            zone: String::new(),
            window_bytes: 1 << 10,
            log_copy: None,
        };
        Stream::start(host, endpoint.clone(), config, Some((Position(105), 0, state)));
        endpoint
    }

    let mut simulation = turmoil::Builder::new().build();
    simulation.host("v0", std::future::pending);
    simulation.host("w0", async || {
        let _endpoint = worker("w0", &[(1, 1), (2, 101)]).await;
        std::future::pending().await
    });
    for (name, terms) in [("w1", &[(1, 1), (2, 101)][..]), ("w2", &[(1, 1)])] {
        simulation.client(name, async move {
            let reply = worker(name, terms).await.call(&address("w0"), AskForRows, SECOND).await;
            assert_eq!(reply.is_ok(), name == "w1", "{name} got {reply:?}");
            Ok(())
        });
    }
    simulation.run().unwrap();
}

#[test]
fn a_log_that_may_have_gone_back_waits_for_every_worker_that_it_knows() {
    for is_forced in [false, true] {
        let mut cluster = Cluster::running(35, 1, 3);
        cluster.run_for(2 * SECOND);
        let stores = ["w0", "w1"].map(|it| (it.to_owned(), cluster.record().saved[it].clone()));
        let old = cluster.disk("v0").copy();
        cluster.run_for(10 * SECOND);
        cluster.crash_voters_with_nothing_to_tell();
        cluster.nodes().iter().for_each(|node| cluster.crash(node));
        if !is_forced {
            cluster.disk("v0").restore(&old);
            cluster.record().saved.extend(stores);
        }
        ["v0", "w0", "w1"].iter().for_each(|node| cluster.restart(node));
        cluster.run_for(20 * SECOND);
        let status = cluster.status();
        assert!(
            status.leader.is_none() && status.problems.concat().contains("1 silent: w2"),
            "{status:?}"
        );
        if is_forced {
            force(&mut cluster, &["v0"]);
            cluster.run_for(10 * SECOND);
            assert!(cluster.status().leader.is_some());
        }
        cluster.converge();
    }
}
