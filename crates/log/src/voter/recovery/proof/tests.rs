//! Every combination of what can have happened to up to five voters and three workers.

use itertools::{Itertools, iproduct};
use weir_types::Position;

use super::*;

const END: u64 = 100;
const JOINS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Running,
    Stopped,
    Crashed,
    /// It has crashed, and its copy of the log is damaged.
    Damaged,
    /// Its folder is empty or a copy, or it is gone for good.
    Emptied,
    /// It has stopped cleanly, and its last flush has failed.
    Unsaved,
    AcknowledgedMore,
    /// It has crashed after it had noted a later write.
    NotedMore,
    SawMoreJoins,
}
use Fate::*;

fn at(position: u64) -> Stamp {
    Stamp { position: Position(position), ..Stamp::default() }
}

fn commit(position: u64) -> Commit {
    Commit { epoch: 0, position: Position(position) }
}

fn account(&fate: &Fate) -> Account {
    let head = at(END + u64::from(fate == Unsaved));
    let acknowledged = commit(END + u64::from(fate == AcknowledgedMore));
    let joins = JOINS + u32::from(fate == SawMoreJoins);
    Account {
        worker: "w:1".into(),
        provenance: Provenance { is_original: fate != Emptied, joins },
        contact: (!matches!(fate, Crashed | Damaged | NotedMore | Emptied))
            .then_some(LastContact { head, time: 0, acknowledged }),
        // An old copy of a folder has a note too.
        held: Held { last: at(END + u64::from(fate == NotedMore)), is_unbroken: fate != Damaged },
        ran_at_last_write: matches!(fate, Running | AcknowledgedMore | SawMoreJoins),
    }
}

fn every_case() -> impl Iterator<Item = (Vec<Fate>, Evidence)> {
    let fates = [
        Running,
        Stopped,
        Crashed,
        Damaged,
        Emptied,
        Unsaved,
        AcknowledgedMore,
        NotedMore,
        SawMoreJoins,
    ];
    let workers = (1..=3).flat_map(move |it| vec![fates; it].into_iter().multi_cartesian_product());
    // Each with how many voters have no receipt, or an old one.
    let (kept, lost) = (Some(commit(END)), Some(commit(END + 1)));
    let writes = [(None, 5), (kept, 0), (kept, 1), (lost, 0), (lost, 1)];
    iproduct!(workers, 1..=5, 0..5, [false, true], writes, [None, Some(END + 1)], [false, true])
        .filter(|(_, voters, others, ..)| others < voters)
        .map(
            |(
                fates,
                voters,
                others,
                has_own_folder,
                (last_write, rebooted),
                lost_watermark,
                are_writes_held,
            )| {
                let evidence = Evidence {
                    end: at(END),
                    joins: JOINS,
                    lost_watermark,
                    last_write,
                    current_receipts: usize::saturating_sub(voters, rebooted),
                    has_own_folder,
                    own_folders: others + usize::from(has_own_folder),
                    voters,
                    members: fates.iter().map(account).collect(),
                    are_writes_held,
                };
                (fates, evidence)
            },
        )
}

#[test]
fn the_log_goes_on_exactly_when_no_write_and_no_worker_can_be_hidden() {
    let mut cases = 0;
    for (fates, evidence) in every_case() {
        let count = |wanted: &[Fate]| fates.iter().filter(|it| wanted.contains(it)).count();
        let is_loss_known = evidence.lost_watermark.is_some()
            || count(&[AcknowledgedMore, NotedMore, SawMoreJoins]) > 0;
        let may_hide_workers = !evidence.has_own_folder && count(&[Emptied]) * 2 > fates.len();
        // A hidden write was synced by a majority that has lost it, and went through a worker that has forgotten it.
        let has_gone_back = evidence.last_write > Some(commit(END));
        let may_voters_hide =
            has_gone_back || evidence.voters - evidence.own_folders > evidence.voters / 2;
        let may_workers_hide = count(&[Crashed, Damaged, Emptied, Unsaved]) > 0
            || (has_gone_back && count(&[Stopped]) > 0);
        // Nor has the receipt of its leader seen it.
        let may_receipts_miss =
            has_gone_back || evidence.current_receipts < evidence.voters || count(&[Running]) == 0;
        // And it waited for no copy, or for one that is gone.
        let may_copies_lack =
            has_gone_back || !evidence.are_writes_held || count(&[Damaged, Emptied]) > 0;
        let may_hide_a_write =
            may_voters_hide && may_workers_hide && may_receipts_miss && may_copies_lack;
        let must_wait = is_loss_known || may_hide_workers || may_hide_a_write;

        let verdict = judge(&evidence);
        let voters = (evidence.own_folders, evidence.voters, evidence.last_write);
        match verdict {
            Verdict::Complete(_) => assert!(!must_wait, "{fates:?} {voters:?}: {verdict:?}"),
            Verdict::WaitForForce(obstacle) => {
                assert!(
                    must_wait && obstacle.remedy().is_some(),
                    "{fates:?} {voters:?}: {obstacle}"
                )
            }
        }
        cases += 1;
    }
    assert_eq!(cases, 819 * 15 * 2 * 5 * 2 * 2);
}

#[test]
fn a_loss_of_power_needs_no_operator() {
    let is_plain = |(fates, it): &(Vec<Fate>, Evidence)| {
        fates.iter().all(|fate| [Running, Stopped, Crashed, Damaged, Unsaved].contains(fate))
            && it.own_folders == it.voters
            && (it.last_write, it.lost_watermark) == (None, None)
    };
    for (fates, evidence) in every_case().filter(is_plain) {
        let has_copies = evidence.are_writes_held && !fates.contains(&Damaged);
        let basis = if has_copies { Basis::Copies } else { Basis::Folders };
        assert_eq!(judge(&evidence), Verdict::Complete(basis), "{fates:?}");
    }
}
