use std::time::Duration;

use openraft::EntryPayload;

use super::extent::tests::{extent, stamp as at};
use super::*;
use crate::SimulatedDisk;

fn base(position: u64) -> Checkpoint {
    Checkpoint { id: log_id(at(0, position)), ..Checkpoint::founding(1, Arc::default()) }
}

async fn opened(disk: &SimulatedDisk) -> (LogCopy, io::Result<()>) {
    let copy = LogCopy::new(Host::real(), Box::new(disk.clone()));
    let outcome = copy.open().await;
    (copy, outcome)
}

/// Appends up to `end`, a hundred entries at a time.
async fn fill(copy: &LogCopy, end: u64) {
    let blank =
        |position| RaftEntry { log_id: log_id(at(0, position)), payload: EntryPayload::Blank };
    let positions = Vec::from_iter(copy.extent().unwrap().end().position.0 + 1..=end);
    for batch in positions.chunks(100) {
        copy.append(batch.iter().copied().map(blank).collect()).await.unwrap();
    }
}

/// A copy of the entries after 10 and up to 3000, in several segments.
async fn filled(disk: &SimulatedDisk) -> LogCopy {
    let (copy, _) = opened(disk).await;
    copy.begin(base(10)).await.unwrap();
    fill(&copy, 3000).await;
    assert!(disk.list().await.unwrap().len() > 3);
    copy
}

async fn read_all(mut hold: Hold) -> Option<Vec<u64>> {
    let mut positions = Vec::new();
    while let entries = hold.next().await?
        && !entries.is_empty()
    {
        positions.extend(entries.iter().map(|entry| entry.log_id.index));
    }
    Some(positions)
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_at_any_moment_leaves_all_that_the_copy_showed() {
    for seed in 0..150 {
        let disk = SimulatedDisk::new(seed);
        let (copy, _) = opened(&disk).await;
        let work = async {
            copy.begin(base(10)).await.unwrap();
            for end in (1..).map(|round| round * 700) {
                fill(&copy, end).await;
                copy.cut(base(end - 500)).await.unwrap();
            }
        };
        tokio::time::timeout(Duration::from_millis(seed), work).await.unwrap_err();
        let (again, outcome) = opened(&disk).await;
        outcome.unwrap();
        assert!(again.extent().map(|it| it.end()) >= copy.extent().map(|it| it.end()));
        let Some(start) = again.extent().map(|it| it.start()) else { continue };
        fill(&again, 9000).await;
        let read = read_all(again.hold(start).unwrap()).await;
        assert_eq!(read, Some(Vec::from_iter(start.position.0 + 1..=9000)), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_a_segment_or_part_of_one_counts_as_none() {
    for is_whole_segment in [true, false] {
        let disk = SimulatedDisk::new(0);
        let running = filled(&disk).await;
        if is_whole_segment { disk.remove(1).await } else { disk.cut(1, 100).await }.unwrap();
        assert_eq!(read_all(running.hold(at(0, 10)).unwrap()).await, None);
        let (restarted, outcome) = opened(&disk).await;
        assert!(outcome.is_err() && running.extent().is_none() && restarted.extent().is_none());

        restarted.begin(base(5)).await.unwrap();
        assert_eq!(opened(&disk).await.0.extent(), Some(extent(5, 5, &[])));
    }
}

#[tokio::test(start_paused = true)]
async fn a_hold_keeps_what_it_has_yet_to_read_and_a_cut_frees_the_rest() {
    let disk = SimulatedDisk::new(0);
    let copy = filled(&disk).await;
    assert!([at(0, 9), at(1, 20), at(0, 3001)].iter().all(|&it| copy.hold(it).is_none()));
    let mut hold = copy.hold(at(0, 20)).unwrap();
    assert!(!copy.is_held(at(0, 20)) && copy.is_held(at(0, 21)));
    hold.next().await.unwrap();
    assert!(!copy.is_held(at(0, 21)) && copy.is_held(at(0, 3000)));
    drop(hold);
    assert!(!copy.is_held(at(0, 3000)));

    let before = copy.bytes();
    copy.cut(base(2990)).await.unwrap();
    assert!(copy.bytes() == disk.bytes() as u64 && copy.bytes() < before / 2);
}

#[tokio::test(start_paused = true)]
async fn a_note_outlasts_the_copy_but_not_the_loss_of_synced_entries() {
    let disk = SimulatedDisk::new(0);
    let copy = filled(&disk).await;
    for position in [3000, 20] {
        copy.note(at(0, position)).await.unwrap();
    }
    copy.discard().await.unwrap();
    assert_eq!(opened(&disk).await.0.noted(), Some(at(0, 3000)));

    // Damage in the log of a lone voter is an error, and is not cut off.
    let voters = Arc::new(weir_cluster::Roster::founding(&["a:1", "b:1", "c:1"].map(Into::into)));
    copy.begin(Checkpoint { voters, ..base(3000) }).await.unwrap();
    let intact = disk.bytes();
    for end in [3001, 3002] {
        fill(&copy, end).await;
    }
    let mut bytes = disk.read(0, 0..disk.bytes() as u64).await.unwrap();
    bytes[intact] ^= 1;
    disk.cut(0, 0).await.unwrap();
    disk.append(0, 0, vec![bytes.into()]).await.unwrap();
    // The first start cuts the damage off, and the second must still know of it.
    for _ in 0..2 {
        let (again, _) = opened(&disk).await;
        assert_eq!((again.extent(), again.noted()), (Some(extent(3000, 3000, &[])), None));
    }
}
