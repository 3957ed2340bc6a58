//! A follower is healthy only while its tables can be read, and its nodes can be run all the same.

use std::process::Command;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use weir_harness::{http_get, wait_for};

use crate::{Pair, WEIR, small};

impl Pair {
    /// Whether an operator's command succeeds.
    fn command(&self, words: &[&str]) -> bool {
        let voter = self.cluster.voters[0].listen().to_string();
        Command::new(WEIR).args(words).args(["--log", &voter]).output().unwrap().status.success()
    }

    /// Waits until every verdict is that the cluster is not healthy, for a reason that has these `words`.
    #[track_caller]
    fn await_problem(&mut self, words: &str) {
        wait_for(words, || {
            let problems = self.problems();
            ensure!(problems.contains(words), "{problems}");
            Ok(())
        })
        .unwrap();
        assert_eq!(self.here("SELECT healthy FROM weir_health"), "f");
        assert_eq!(self.cluster.status().unwrap()["healthy"], false);
        assert!(!self.command(&["status"]));
        let metrics = http_get(self.cluster.workers[0].http(), "/metrics/cluster").unwrap();
        assert!(metrics.contains("weir_cluster_healthy 0"), "{metrics}");
    }

    /// A restart must come to an end whatever is wrong with the subscription.
    fn restart_and_await_the_nodes(&mut self) {
        self.while_away(|_| {});
        self.cluster.workers[0].wait_ready().unwrap();
        assert!(self.command(&["init", "--workers", "1"]));
        wait_for("the nodes", || {
            self.command(&["status", "--nodes"]).then_some(()).context("not healthy")
        })
        .unwrap();
    }
}

#[test]
fn a_follower_is_not_healthy_while_a_table_cannot_be_read() {
    let mut pair = Pair::following(small(), "CREATE TABLE t (id int PRIMARY KEY, items int[])");
    pair.cluster.wait_healthy().unwrap();

    pair.there("INSERT INTO t VALUES (1, '[2:2]={1}')");
    pair.await_problem("subscription site: table public.t has stopped");
    pair.restart_and_await_the_nodes();
    pair.there("DELETE FROM t");
    pair.cluster.wait_healthy().unwrap();
    pair.assert_same(&["t"]);

    pair.postgres.crash();
    pair.await_problem("could not connect to the upstream");
    pair.restart_and_await_the_nodes();
    pair.here("SET weir.cutover_without = 'upstream'");
    pair.here("DROP SUBSCRIPTION site");
    pair.cluster.wait_healthy().unwrap();
}

#[test]
fn nor_while_it_falls_behind_with_no_error() {
    let mut pair = Pair::following(small(), "CREATE TABLE t (id int PRIMARY KEY)");
    let sender = pair.there("SELECT active_pid FROM pg_replication_slots").parse().unwrap();
    let signal = |signal| kill_process(Pid::from_raw(sender).unwrap(), signal).unwrap();
    signal(Signal::STOP);
    pair.there("INSERT INTO t VALUES (1)");
    pair.await_problem("behind its upstream");
    signal(Signal::CONT);
    pair.cluster.wait_healthy().unwrap();
}
