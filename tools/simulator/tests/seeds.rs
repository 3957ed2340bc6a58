//! A sample of seeds passes, as does every seed that ever failed, and a seed replays exactly.

use std::process::Command;

fn simulate(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_simulate")).args(arguments).output().unwrap();
    let (said, complaint) = (String::from_utf8(output.stdout).unwrap(), output.stderr);
    assert!(
        output.status.success(),
        "{arguments:?}: {said}{}",
        String::from_utf8_lossy(&complaint)
    );
    said
}

#[test]
fn a_sample_passes() {
    let summary = simulate(&["0..12"]);
    let has_followed = |line: &&str| line.contains(" cells") && !line.contains(" 0 cells");
    assert!(summary.lines().filter(has_followed).count() >= 6, "too few cells:\n{summary}");
}

#[test]
fn with_no_fault_nothing_is_refused_beside_migrations() {
    simulate(&["0..3", "--faults", "build-an-index"]);
}

#[test]
fn shards_split_with_nothing_refused_and_among_faults() {
    let calm = simulate(&["0..3", "--faults", "double-the-shards"]);
    let faults =
        "double-the-shards,crash,lose-all-power,swap-a-workers-disk,corrupt-a-store,add-a-worker";
    let stormy = simulate(&["0..4", "--faults", faults]);
    let has_split =
        |summary: &str| summary.contains(" 64 shards") || summary.contains(" 128 shards");
    assert!(has_split(&calm) || has_split(&stormy), "{calm}{stormy}");
}

#[test]
fn a_sample_passes_with_each_way_of_keeping_keys_forced() {
    std::thread::scope(|scope| {
        for (way, _) in &weir_worker::Keeping::ALL[1..] {
            scope.spawn(|| simulate(&["0..2", "--keeping", way]));
        }
    });
}

/// The scene itself goes by use, or churns. These keep every count in a segment, and every count in a cell.
#[test]
fn operators_follow_with_all_rows_resident_and_with_none() {
    for way in ["mirrored", "filed"] {
        simulate(&["0..2", "--scene", "following", "--keeping", way]);
    }
}

#[test]
fn a_sample_passes_with_nodes_that_are_half_alive() {
    simulate(&["0..6", "--half-alive"]);
}

#[test]
fn a_folder_is_one_replica_wherever_it_is_started() {
    for scene in [
        "workers-move-and-return",
        "workers-swap-addresses",
        "workers-move-without-the-log",
        "copy-beside-original",
        "change-through-copy",
        "change-through-copies-of-all",
        "writer-loses-its-place",
    ] {
        simulate(&["0..2", "--scene", scene]);
    }
    let faults = "move-workers,run-a-copy,crash,lose-all-power,isolate,swap-a-workers-disk,\
                  add-a-worker,drain-a-worker,build-an-index";
    simulate(&["0..4", "--faults", faults]);
}

#[test]
fn a_voter_goes_on_by_its_receipt_only_if_it_has_lost_nothing() {
    for scene in [
        "crash-with-one-away",
        "restart-with-a-worker-away",
        "old-disk-with-a-receipt",
        "back-on-a-former-machine",
        "all-back-on-former-machines",
        "witness-that-has-rebooted",
        "back-after-a-farewell",
        "back-after-force",
    ] {
        simulate(&["0..2", "--scene", scene]);
    }
    simulate(&["0..4", "--faults", "move-a-voter,crash,terminate,isolate,outrun-and-roll-back"]);
}

#[test]
fn a_sample_loses_no_write_with_the_voters_log() {
    simulate(&["0..4", "--lose-the-log"]);
}

#[test]
fn no_write_is_lost_that_a_client_has_been_told_of_when_the_voters_go_back() {
    for scene in [
        "last-write-is-held",
        "holder-loses-its-copy",
        "no-room-for-copies",
        "failing-holders",
        "copies-beyond-the-stores",
    ] {
        simulate(&["0..2", "--scene", scene]);
    }
    simulate(&["0..4", "--faults", "lose-power-and-roll-back,crash,isolate,slow-a-disk"]);
}

#[test]
fn a_sample_of_the_migration_drills_passes() {
    simulate(&["--drill", "0..55"]);
    // In these, a backfill once stayed at its least share.
    simulate(&["--drill", "280", "397", "465", "518"]);
}

#[test]
fn every_scene_passes() {
    for scene in [
        "long-transaction",
        "slow-scan",
        "setval-while-cut-off",
        "broken-link",
        "change-while-down",
        "change-while-cut-off",
        "change-through-new-worker",
        "writer-on-down-worker",
        "raised-bound",
        "every-way-to-answer",
        "mostly-null",
        "following",
        "far-keys",
        "workers-apart",
        "rolled-back-log",
        "uneven-workers",
        "voters-on-other-folders",
        "lone-worker-ahead",
        "old-workers-meet-a-load",
        "staged-rows-outlast-the-log",
        "last-rows-return",
        "diverged-worker",
        "rewrite-beside-loads",
        "deaf-leader",
        "slow-leaders",
        "leader-dies-with-a-worker",
    ] {
        simulate(&["0..2", "--scene", scene]);
    }
    // About half of its seeds line the events up.
    simulate(&["0..10", "--scene", "change-while-returning"]);
}

#[test]
fn a_lost_log_comes_back_from_the_workers_copies() {
    for scene in [
        "workers-far-apart",
        "failed-copiers",
        "stuck-copies",
        "given-up-copy",
        "last-write-in-a-copy",
        "gap-in-copies",
        "mended-gap",
    ] {
        simulate(&["0..2", "--scene", scene]);
    }
}

#[test]
fn a_raised_bound_serves_with_a_worker_away_and_misses_no_migration() {
    for scene in [
        "outage-with-one-away",
        "outage-takes-a-worker",
        "change-through-half",
        "change-in-doubt",
        "change-through-most-being-new",
        "change-through-returning-worker",
        "completion-at-returning-worker",
        "change-after-lost-excuse",
        "change-after-lost-removal",
        "change-after-lost-joins",
        "change-through-last-worker",
        "changes-across-partitions",
    ] {
        simulate(&["0..2", "--scene", scene]);
    }
}

#[test]
fn what_a_client_is_told_of_its_commit_is_true() {
    for scene in [
        "cut-off-at-commit",
        "timeout-while-cut-off",
        "failure-among-many",
        "setval-while-behind",
        "check-while-an-index-goes",
    ] {
        simulate(&["0..2", "--scene", scene]);
    }
}

#[test]
fn the_copy_of_a_column_waits_for_a_writer_whose_worker_is_marked_down() {
    simulate(&["0..2", "--scene", "copy-beside-down-worker"]);
}

#[test]
fn a_small_migration_ends_soon_on_a_slow_log_that_many_others_use() {
    simulate(&["0..2", "--scene", "migrations-on-a-slow-log"]);
}

#[test]
fn a_transaction_keeps_its_locks_under_a_new_leader() {
    simulate(&["0..2", "--scene", "locks-across-leaders"]);
}

#[test]
fn a_worker_whose_clocks_have_stood_still_gets_no_revoked_lock_back() {
    simulate(&["0..2", "--scene", "claim-after-suspension"]);
}

#[test]
fn a_session_that_has_lost_its_advisory_lock_truncates_nothing_and_alters_no_setting() {
    simulate(&["0..2", "--scene", "change-under-lost-lock"]);
}

#[test]
fn a_transactions_migration_outlives_a_short_pause_of_its_worker() {
    simulate(&["0..2", "--scene", "migration-outlives-a-pause"]);
}

/// Otherwise a planted bug could seem caught by what a real one does.
#[test]
fn the_faults_that_show_the_planted_bugs_of_locks_show_nothing_without_them() {
    for faults in ["delay-commits", "outlast-a-lease"] {
        simulate(&["0..3", "--faults", faults, "--only-contests"]);
    }
}

#[test]
fn a_writer_with_no_rival_outlives_its_snapshot() {
    simulate(&["0..2", "--scene", "snapshot-lost"]);
}

#[test]
fn a_slow_import_commits_though_its_role_may_not_write_the_parents() {
    simulate(&["0..2", "--scene", "import-beside-writes"]);
}

#[test]
fn precedence_stops_no_other_client() {
    for scene in [
        "greedy-precedence",
        "losing-on-purpose",
        "precedence-by-a-foreign-key",
        "timeout-while-held-back",
        "timeout-in-a-line",
    ] {
        simulate(&["0..2", "--scene", scene]);
    }
}

#[test]
fn whatever_keeps_losing_comes_to_an_end() {
    for scene in [
        "hopeless-write",
        "slow-write-by-keys",
        "migrations-beside-writes",
        "migrations-at-the-first-try",
        "beside-changes-of-the-catalog",
        "write-beside-busy-partner",
    ] {
        simulate(&["0..2", "--scene", scene]);
    }
}

#[test]
fn every_scene_of_clocks_passes() {
    for scene in [
        "time-floor",
        "windows-beside-cut-off-worker",
        "log-stands-still",
        "clock-jumps",
        "suspended-worker",
        "busy-ranking",
        "write-beside-moves",
    ] {
        simulate(&["0..4", "--scene", scene]);
    }
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let entries = include_str!("../failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let seeds: Vec<_> = entries.filter_map(|line| line.split_whitespace().next()).collect();
    let summary = simulate(&seeds);
    assert!(summary.contains(&format!("{0} of {0} seeds passed", seeds.len())), "{summary}");
}

/// The last line of a run has the digest of every byte that clients got, and when they got it.
#[test]
fn a_seed_replays_exactly_in_a_fresh_process() {
    let digest = |log: &str| log.rsplit_once("digest ").unwrap().1.to_owned();
    let (first, again) = (simulate(&["7"]), simulate(&["7"]));
    assert_eq!(first, again);
    assert_eq!(digest(&first), digest(&simulate(&["7", "--log", "off"])));
    assert_ne!(digest(&first), digest(&simulate(&["8"])));
}

#[test]
fn a_table_lock_keeps_out_the_writers_of_a_worker_that_rejoins() {
    // About one seed in six lines the events up.
    simulate(&["0..6", "--scene", "lock-beside-rejoins"]);
}
