//! The checker can fail: each planted bug makes it report the promise that the bug breaks.
//!
//! Any change to the system changes what a seed does, so each test tries seeds until one shows the
//! bug. The nodes' own assertions often notice first, but it is the checker that is on trial, so a
//! node that panics is only restarted.

use std::process::Command;

use weir_checker::Kind::{
    self, Consistency, Exclusion, FailedWrite, Stale, Unserializable, WrongAnswer,
};
use weir_planted::Bug;

const SEEDS: u64 = 40;
const LOST_WRITE: &[Kind] = &[Unserializable, WrongAnswer, Stale, Consistency];

/// What the checker says of each seed in turn. Each violation starts a line, with its kind.
/// Further flags may follow the `faults`.
fn complaints(bug: Bug, faults: &str) -> impl Iterator<Item = String> {
    let complaint = move |seed: u64| {
        let mut simulate = Command::new(env!("CARGO_BIN_EXE_simulate"));
        simulate
            .args([&seed.to_string(), "--log", "off", "--checker-only", "--faults"])
            .args(faults.split(' '));
        let output = simulate.env("WEIR_PLANTED_BUG", format!("{bug:?}")).output().unwrap();
        let complaint = String::from_utf8(output.stderr).unwrap();
        println!("{bug:?}, seed {seed}: {:.200}", complaint.lines().next().unwrap_or("passed"));
        complaint
    };
    (0..SEEDS).map(complaint)
}

/// In some seed, the first violation is of an `expected` kind.
fn is_caught(bug: Bug, faults: &str, expected: &[Kind]) {
    let is_expected =
        |text: String| expected.iter().any(|kind| text.starts_with(&format!("{kind:?}:")));
    assert!(complaints(bug, faults).any(is_expected));
}

#[test]
fn acknowledging_before_the_sync() {
    is_caught(Bug::AcknowledgeBeforeSync, "slow-the-log,lose-all-power", LOST_WRITE);
}

#[test]
fn letting_a_rolled_back_voter_vote() {
    is_caught(Bug::VoteAfterRollback, "outrun-and-roll-back,lose-all-power", LOST_WRITE);
}

#[test]
fn applying_a_change_twice_after_a_fill() {
    is_caught(Bug::RepeatChangeAfterFill, "step-a-clock", &[WrongAnswer]);
}

#[test]
fn skipping_a_change_after_a_fill() {
    is_caught(Bug::SkipChangeAfterFill, "step-a-clock", &[WrongAnswer]);
}

#[test]
fn showing_both_halves_of_a_shard_that_has_split() {
    is_caught(Bug::InheritBothHalves, "double-the-shards", LOST_WRITE);
}

#[test]
fn neglecting_a_shard_that_has_split() {
    is_caught(Bug::NeglectParentBucket, "double-the-shards", LOST_WRITE);
}

#[test]
fn reading_without_a_proof_of_freshness() {
    is_caught(Bug::ReadWithoutProof, "isolate", &[Stale]);
}

/// The races and the tickets notice this before any round has ended, but the search must too.
#[test]
fn skipping_the_conflict_check() {
    let by_search = format!("{Unserializable:?}: round ");
    let is_found = |text: String| text.lines().any(|line| line.starts_with(&by_search));
    assert!(complaints(Bug::SkipConflictCheck, "step-a-clock").any(is_found));
}

#[test]
fn ignoring_the_sessions_floor() {
    is_caught(Bug::IgnoreSessionFloor, "congest", &[Consistency]);
}

#[test]
fn taking_any_answer_of_a_home() {
    is_caught(Bug::TakeAnyAnswerOfHome, "congest --keeping forwarded", &[WrongAnswer, Consistency]);
}

#[test]
fn skipping_the_check_of_relations() {
    is_caught(Bug::SkipCheckOfRelations, "delay-commits --only-contests", &[FailedWrite]);
}

/// The worker must be paused, so that a commit can start before it finds its lease over, and the others must go on meanwhile.
#[test]
fn committing_after_the_loss_of_a_lock() {
    is_caught(Bug::CommitWithoutLocks, "delay-commits --only-contests", &[Exclusion]);
}

/// Here the holder's clocks stand still, so nothing but the leader's check is in the way, whatever the seed.
#[test]
fn committing_after_a_suspension() {
    let mut simulate = Command::new(env!("CARGO_BIN_EXE_simulate"));
    simulate.args(["0", "--log", "off", "--scene", "change-under-lost-lock"]);
    simulate.env("WEIR_PLANTED_BUG", format!("{:?}", Bug::CommitWithoutLocks));
    let complaint = String::from_utf8(simulate.output().unwrap().stderr).unwrap();
    assert!(complaint.contains("was acknowledged"), "{complaint}");
}

#[test]
fn reclaiming_a_lock_that_was_revoked() {
    is_caught(Bug::ReclaimAfterRevocation, "outlast-a-lease --only-contests", &[Exclusion]);
}

#[test]
fn skipping_the_check_of_ranges() {
    is_caught(Bug::SkipCheckOfRanges, "step-a-clock --only-contests", &[Unserializable]);
}

/// A folder that is a new member at each address comes to count as two replicas, and the rows are lost or out of reach.
#[test]
fn taking_the_location_for_the_id() {
    let mut simulate = Command::new(env!("CARGO_BIN_EXE_simulate"));
    simulate.args(["0", "--log", "off", "--scene", "workers-move-and-return"]);
    simulate.env("WEIR_PLANTED_BUG", format!("{:?}", Bug::TakeLocationForId));
    let complaint = String::from_utf8(simulate.output().unwrap().stderr).unwrap();
    assert!(complaint.contains("no replica of a shard"), "{complaint}");
}

/// Whether a `bug` makes some kept key of a `scene` differ from its query.
/// Further flags may follow the `scene`.
fn spoils_a_key(bug: Bug, scene: &str) -> bool {
    (0..SEEDS).any(|seed| {
        let mut simulate = Command::new(env!("CARGO_BIN_EXE_simulate"));
        simulate.args([&seed.to_string(), "--log", "off", "--scene"]).args(scene.split(' '));
        let output = simulate.env("WEIR_PLANTED_BUG", format!("{bug:?}")).output().unwrap();
        String::from_utf8(output.stderr).unwrap().contains("WrongAnswer: key")
    })
}

/// The operators' own tests catch the rarer traps. These show that real gateways and workers go by far keys.
#[test]
fn dropping_changes_wrongly() {
    for bug in [Bug::SkipWidening, Bug::TakeMissingNoteAsEmpty] {
        assert!(spoils_a_key(bug, "far-keys"), "{bug:?}");
    }
}

#[test]
fn an_answer_that_outlasts_its_resident_rows() {
    is_caught(Bug::OverlookResidentRows, "step-a-clock --keeping mirrored", LOST_WRITE);
}

#[test]
fn holding_groups_wrongly() {
    is_caught(Bug::CopyGroupsLate, "step-a-clock --keeping churned", LOST_WRITE);
    for bug in [Bug::KeepLostExtremeInMirror, Bug::TakeUnknownGroupAsAbsent, Bug::MirrorWindow] {
        assert!(spoils_a_key(bug, "following --keeping mirrored"), "{bug:?}");
    }
}

/// Each step of following the stream has a bug that makes some kept key differ from its query.
#[test]
fn following_wrongly() {
    let bugs = [
        Bug::KeepLostExtreme,
        Bug::KeepKeyThatFailed,
        Bug::KeepRowsThatLeaveWindow,
        Bug::KeepRowsWhosePartnerLeaves,
        Bug::MissNewReferrers,
        Bug::KeepKeysOverTruncate,
        Bug::ReadOperatorThatIsBehind,
        Bug::SkipBridge,
        Bug::OverlookChangeBeforeHole,
        Bug::OverlookTickBeforeHole,
        Bug::GatherNothing,
        Bug::OverlookTestOfPartner,
        Bug::GatePartnerByAnyKey,
        Bug::GateGroupsByOwnCells,
        Bug::IgnoreFallBelowFloor,
        Bug::OverlookListedGroup,
        Bug::ForgetDroppedChanges,
        Bug::TakeHeadAsItComes,
        Bug::LosePortion,
        Bug::OverlookEdgeOfPortion,
        Bug::TakePartOfHeavyRow,
        Bug::RecallAtAnyPosition,
    ];
    let check = |&bug: &Bug| assert!(spoils_a_key(bug, "following"), "{bug:?}");
    let cores = std::thread::available_parallelism().unwrap().get();
    std::thread::scope(|scope| {
        for share in bugs.chunks(bugs.len().div_ceil(cores)) {
            scope.spawn(|| share.iter().for_each(check));
        }
    });
}

/// These scenes judge for themselves, and pass with no bug. It must be the scene that notices, and not a node's assertion.
fn fails_its_scene(bug: Bug, scene: &str, seed: &str) {
    let mut simulate = Command::new(env!("CARGO_BIN_EXE_simulate"));
    simulate.args([seed, "--log", "off", "--scene", scene]);
    let output = simulate.env("WEIR_PLANTED_BUG", format!("{bug:?}")).output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && !complaint.contains("panicked"), "{bug:?}: {complaint}");
}

#[test]
fn restoring_the_log_wrongly() {
    for (bug, scene) in [
        (Bug::KeepShortCopy, "mended-gap"),
        (Bug::FlushPastEveryCopy, "failed-copiers"),
        (Bug::ChooseLongestCopy, "given-up-copy"),
        (Bug::OverlookGapInCopies, "gap-in-copies"),
    ] {
        fails_its_scene(bug, scene, "0");
    }
}

#[test]
fn not_waiting_for_a_holder() {
    for (bug, scene) in [
        (Bug::AcknowledgeUnheldWrite, "last-write-is-held"),
        (Bug::ShowUnheldWrite, "last-write-is-held"),
        (Bug::VouchWithBrokenCopy, "holder-loses-its-copy"),
        (Bug::OverlookNotedWrite, "no-room-for-copies"),
    ] {
        fails_its_scene(bug, scene, "0");
    }
    is_caught(Bug::AcknowledgeUnheldWrite, "lose-power-and-roll-back", LOST_WRITE);
}

/// Each rule of receipts has a scene in which a voter would otherwise go on without a write.
#[test]
fn trusting_a_receipt_wrongly() {
    for (bug, scene, seed) in [
        (Bug::TrustReceiptOfAnyDisk, "old-disk-with-a-receipt", "0"),
        (Bug::OverlookStranger, "back-on-a-former-machine", "0"),
        (Bug::OverlookStranger, "all-back-on-former-machines", "0"),
        (Bug::ResumeWithNoneRunning, "all-back-on-former-machines", "1"),
        (Bug::TrustForgetfulWitness, "witness-that-has-rebooted", "0"),
        (Bug::ResumeWithoutWitnessOfFarewell, "back-after-a-farewell", "0"),
        (Bug::TrustLapsedReceipt, "back-after-force", "0"),
        (Bug::ForceWithoutOutwaiting, "back-after-force", "0"),
    ] {
        fails_its_scene(bug, scene, seed);
    }
}

#[test]
fn taking_a_spread_null_to_be_in_one_shard() {
    for (bug, seed) in [
        (Bug::DivideNullsByFirstColumn, "1"),
        (Bug::WriteNullsToOneShard, "1"),
        (Bug::TrustSegmentWithNull, "0"),
        (Bug::KeepFailuresWithNull, "1"),
        (Bug::ScanNoSpreadNulls, "1"),
        (Bug::ScanSpreadNullsTwice, "1"),
        (Bug::CutPartOfNullsShort, "1"),
    ] {
        fails_its_scene(bug, "mostly-null", seed);
    }
}

#[test]
fn missing_a_change_of_the_schema() {
    for (bug, scene) in [
        (Bug::CompleteNewsUnheard, "change-while-cut-off"),
        (Bug::ServeWithHalfOfRoll, "change-through-half"),
        (Bug::TrustShrunkRoll, "change-after-lost-removal"),
        (Bug::ChangeQuorumUnheard, "change-through-most-being-new"),
        (Bug::CountCopyAsOriginal, "change-through-copy"),
        (Bug::CountCopyAsOriginal, "change-through-copies-of-all"),
    ] {
        fails_its_scene(bug, scene, "0");
    }
}

/// Here it is the comparison of the workers' cached answers that is on trial.
#[test]
fn a_wrong_answer_is_seen_in_the_cache() {
    let is_seen = |seed: u64| {
        let mut simulate = Command::new(env!("CARGO_BIN_EXE_simulate"));
        simulate.args([&seed.to_string(), "--log", "off", "--faults", "step-a-clock"]);
        simulate.env("WEIR_PLANTED_BUG", format!("{:?}", Bug::SkipChangeAfterFill));
        let complaint = String::from_utf8(simulate.output().unwrap().stderr).unwrap();
        complaint.contains("two answers to one statement disagree")
    };
    assert!((0..SEEDS).any(is_seen));
}
