//! The durable log through crashes and damage, and the rule for ending recovery.

use std::{io, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt};
use openraft::EntryPayload;
use openraft::storage::{RaftLogReader, RaftStateMachine};
use weir_cluster::Roster;
use weir_commit::Proposal;
use weir_net::{Address, Host};
use weir_types::Position;

use super::farewell::Farewell;
use super::ledger::{Ledger, proposal_of};
use super::receipt::{FORMAT, ReceiptFile, Receipts};
use super::record::Record;
use super::recovery::survey::suffices;
use super::standing::Standing;
use super::storage::Storage;
use super::types::{Checkpoint, LeaderId, LogId, RaftEntry, Vote};
use crate::encoded::Encoded;
use crate::protocol::BATCH_BYTES;
use crate::{FileDisk, LogDisk, SimulatedDisk};

fn id(term: u64, index: u64) -> LogId {
    LogId::new(LeaderId { term, node_id: 0 }, index)
}

fn base(id: LogId) -> Checkpoint {
    Checkpoint { id, ..Checkpoint::founding(1, Arc::default()) }
}

fn append(storage: &Storage, term: u64, indexes: std::ops::RangeInclusive<u64>) {
    for index in indexes {
        let (position, entry) = (Position(index), Encoded::of(&vec![index; 300]));
        let proposal = Proposal::bare(position, entry);
        storage.write(Record::Entry(RaftEntry {
            log_id: id(term, index),
            payload: EntryPayload::Normal(proposal),
        }));
    }
}

async fn founded(disk: impl LogDisk) -> Storage {
    let storage = Storage::open(Box::new(disk)).await.unwrap();
    storage.start_from(&base(id(0, 0)));
    storage
}

async fn ids(storage: &Storage) -> Vec<LogId> {
    let mut ids: Vec<LogId> = Vec::new();
    loop {
        let next = ids.last().map_or(0, |last| last.index + 1);
        let entries = storage.read(next..u64::MAX).await.unwrap();
        if entries.is_empty() {
            return ids;
        }
        ids.extend(entries.iter().map(|entry| entry.log_id));
    }
}

#[tokio::test(start_paused = true)]
async fn a_crash_keeps_what_was_flushed_and_a_prefix_of_the_rest() {
    let mut torn = 0;
    for seed in 0..100 {
        let disk = SimulatedDisk::new(seed);
        let storage = founded(disk.clone()).await;
        append(&storage, 1, 1..=30);
        storage.flush().await;
        append(&storage, 1, 31..=100);
        tokio::time::sleep(Duration::from_millis(seed % 10)).await;

        let after_crash = disk.copy();
        let reopened = Storage::open(Box::new(after_crash.clone())).await.unwrap();
        let kept = ids(&reopened).await.len() as u64;
        assert!(kept >= 30);
        torn += usize::from(kept < 100);
        append(&reopened, 2, kept + 1..=kept + 1);
        reopened.flush().await;
        let expected: Vec<_> =
            (1..=kept).map(|index| id(1, index)).chain([id(2, kept + 1)]).collect();
        assert_eq!(ids(&Storage::open(Box::new(after_crash)).await.unwrap()).await, expected);
    }
    assert!(torn > 10);
}

/// The process is killed at each millisecond of a write that takes a promise back.
#[tokio::test(start_paused = true)]
async fn a_receipt_stays_good_while_the_disk_takes_a_promise_back() {
    let retractions: [fn(&Storage); 4] = [
        |storage| {
            storage.write(Record::Truncate(20));
            append(storage, 2, 20..=60);
        },
        |storage| storage.start_from(&base(id(2, 25))),
        |storage| storage.start_from(&base(id(2, 90))),
        |storage| storage.write(Record::Farewell(None)),
    ];
    let (host, me) = (Host::real(), Address::from("v:1"));
    let is_good = async |disk: SimulatedDisk, file: &ReceiptFile| {
        let storage = Storage::open(Box::new(disk)).await.unwrap();
        Receipts::open(host.clone(), file.copy(), &me, &storage.contents()).is_good()
    };
    for (seed, retract) in (0..100).zip(retractions.iter().cycle()) {
        let (disk, file) = (SimulatedDisk::new(seed), ReceiptFile::default());
        let storage = founded(disk.clone()).await;
        let receipts = Receipts::open(host.clone(), file.clone(), &me, &storage.contents());
        receipts.note_format(FORMAT);
        receipts.admit(false);
        storage.report_to(receipts.into());
        append(&storage, 1, 1..=10);
        storage.flush().await;
        let old = disk.copy();
        append(&storage, 1, 11..=30);
        storage.write(Record::Farewell(Some(Farewell { witness: me.clone(), token: 1 })));
        storage.flush().await;

        retract(&storage);
        let mut flush = Box::pin(storage.flush());
        while (&mut flush).now_or_never().is_none() {
            tokio::time::sleep(Duration::from_millis(1)).await;
            assert!(is_good(disk.copy(), &file).await, "seed {seed}");
            assert!(!is_good(old.copy(), &file).await, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn real_files_replay_truncation_from_both_ends() {
    let directory = tempfile::tempdir().unwrap();
    let disk = || FileDisk::open(Host::real(), directory.path().join("a/log")).unwrap();
    let storage = founded(disk()).await;
    append(&storage, 1, 1..=5);
    storage.write(Record::Truncate(4));
    append(&storage, 2, 4..=4);
    storage.start_from(&base(id(1, 2)));
    storage.flush().await;
    assert_eq!(ids(&Storage::open(Box::new(disk())).await.unwrap()).await, [id(1, 3), id(2, 4)]);
}

#[tokio::test(start_paused = true)]
async fn the_vote_outlives_the_segment_that_it_was_written_in() {
    let disk = SimulatedDisk::new(0);
    let storage = founded(disk.clone()).await;
    storage.write(Record::Vote(Vote::new(7, 1)));
    append(&storage, 1, 1..=100);
    storage.start_from(&base(id(1, 99)));
    storage.flush().await;
    assert!(disk.list().await.unwrap()[0].0 > 0);
    let reopened = Storage::open(Box::new(disk)).await.unwrap();
    assert_eq!(reopened.contents().vote, Some(Vote::new(7, 1)));
    assert_eq!(ids(&reopened).await, [id(1, 100)]);
}

#[tokio::test(start_paused = true)]
async fn a_base_from_another_history_discards_the_log() {
    let disk = SimulatedDisk::new(0);
    let storage = founded(disk.clone()).await;
    append(&storage, 1, 1..=9);
    storage.save_base(&base(id(2, 5)));
    storage.flush().await;
    let reopened = Storage::open(Box::new(disk)).await.unwrap();
    assert_eq!(ids(&reopened).await, []);
    assert_eq!(reopened.contents().last(), Some(id(2, 5)));
}

/// A log that has just been opened, with three large entries that are only on its disk.
async fn with_large_entries() -> Storage {
    let disk = SimulatedDisk::new(0);
    let storage = founded(disk.clone()).await;
    for index in 1..=3 {
        let (position, entry) = (Position(index), Encoded::of(&"x".repeat(2 * BATCH_BYTES)));
        let proposal = Proposal::bare(position, entry);
        let payload = EntryPayload::Normal(proposal);
        storage.write(Record::Entry(RaftEntry { log_id: id(1, index), payload }));
    }
    storage.flush().await;
    Storage::open(Box::new(disk)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn raft_is_given_no_contents_to_hold_while_the_log_is_replayed() {
    let mut storage = with_large_entries().await;
    let entries: Vec<_> = storage.entries_stream(..).await.map(Result::unwrap).collect().await;
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.log_id)), ids(&storage).await);
    assert!(entries.into_iter().all(|entry| proposal_of(entry).is_none()));
}

#[tokio::test(start_paused = true)]
async fn those_who_are_sent_a_large_entry_share_it_and_the_next_waits_for_the_last_of_them() {
    let storage = with_large_entries().await;
    storage.limit_sending(3 * BATCH_BYTES as u64);
    let message = async |index| {
        let entries = storage.read_to_send(index..u64::MAX).await.unwrap();
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.log_id)), [id(1, index)]);
        weir_types::shared::Pieces::encode(Vec::new(), &entries)
    };
    let (first, second) = (message(1).await, message(1).await);
    let mut next = message(2).boxed_local();
    drop(first);
    assert!((&mut next).now_or_never().is_none());
    assert_eq!(storage.read(3..4).await.unwrap().len(), 1, "applying does not wait");
    let mut latecomer = message(1).boxed_local();
    assert!((&mut latecomer).now_or_never().is_none(), "it would prolong the turn");
    drop(second);
    assert!(next.now_or_never().is_some());
    assert!(latecomer.now_or_never().is_some());
}

async fn refusal(disk: SimulatedDisk) -> String {
    Storage::open(Box::new(disk)).await.err().expect("it is refused").to_string()
}

#[tokio::test(start_paused = true)]
async fn a_log_with_a_hole_among_its_entries_is_refused() {
    let blank =
        |index| Record::Entry(RaftEntry { log_id: id(1, index), payload: EntryPayload::Blank });
    for (last, is_whole) in [(2, true), (3, false)] {
        let records =
            [Record::Base(base(id(0, 0))), Record::Purge(id(0, 0)), blank(1), blank(last)];
        let segment =
            [&super::record::HEADER[..], &records.map(|it| it.encode().to_vec()).concat()].concat();
        let disk = SimulatedDisk::new(0);
        disk.append(0, 0, vec![segment.into()]).await.unwrap();
        assert_eq!(Storage::open(Box::new(disk)).await.is_ok(), is_whole);
    }
}

#[tokio::test(start_paused = true)]
async fn damage_before_the_tail_and_unknown_formats_are_refused() {
    let disk = SimulatedDisk::new(0);
    let storage = founded(disk.clone()).await;
    append(&storage, 1, 1..=100);
    storage.flush().await;

    let (cut, holed, headless) = (disk.copy(), disk.copy(), disk.copy());
    cut.cut(1, 1000).await.unwrap();
    assert!(refusal(cut).await.contains("segment 1 of the log is damaged"));
    holed.remove(2).await.unwrap();
    assert!(refusal(holed).await.contains("segment 2 of the log is damaged"));
    headless.remove(0).await.unwrap();
    assert!(refusal(headless).await.contains("segment 0 of the log is damaged"));

    disk.wipe();
    disk.append(0, 0, vec!["weirlog0".into()]).await.unwrap();
    assert!(refusal(disk).await.contains("format"));
}

/// Its entries would decode, but the first of each epoch would now change the placement.
#[tokio::test(start_paused = true)]
async fn a_log_from_before_members_were_put_in_doubt_is_refused() {
    let disk = SimulatedDisk::new(0);
    disk.append(0, 0, vec!["weirlogB".into()]).await.unwrap();
    let refusal = Storage::open(Box::new(disk)).await.err().expect("it is refused");
    assert!(refusal.to_string().contains("format"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_lone_voter_does_not_take_damage_for_a_torn_tail() {
    for voters in [1, 3] {
        let disk = SimulatedDisk::new(0);
        let storage = Storage::open(Box::new(disk.clone())).await.unwrap();
        let addresses = (1..=voters).map(|n| format!("voter{n}:1").parse().unwrap());
        storage.start_from(&Checkpoint::founding(
            1,
            Roster::founding(&Vec::from_iter(addresses)).into(),
        ));
        let mut ends = Vec::new();
        for indexes in [1..=2, 3..=4, 5..=8] {
            append(&storage, 1, indexes);
            storage.flush().await;
            ends.push(disk.bytes());
        }
        let kept_after_damage_at = async |offset: usize, length: usize| {
            let mut bytes = disk.read(0, 0..length as u64).await.unwrap();
            bytes[offset] ^= 1;
            let damaged = SimulatedDisk::new(0);
            damaged.append(0, 0, vec![bytes.into()]).await.unwrap();
            Some(ids(&Storage::open(Box::new(damaged)).await.ok()?).await.len())
        };
        assert_eq!(kept_after_damage_at(ends[0] + 100, ends[2]).await, (voters > 1).then_some(2));
        assert_eq!(kept_after_damage_at(ends[1] + 100, ends[2]).await, (voters > 1).then_some(4));
        // Before the last append was acknowledged, its pages may have reached the disk in any order.
        assert_eq!(kept_after_damage_at(ends[1] + 100, ends[2] - 1).await, Some(4));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the log's disk has failed")]
async fn nothing_is_called_durable_after_a_failed_sync() {
    let disk = SimulatedDisk::new(0);
    disk.set_fault(Some(io::ErrorKind::Other));
    founded(disk).await.flush().await;
}

#[tokio::test(start_paused = true)]
async fn what_a_restart_finds_after_a_failed_sync_outlasts_a_power_loss() {
    // The append that fails is in the middle of a segment, or begins one.
    for last in 1..40 {
        let disk = SimulatedDisk::new(0);
        let storage = founded(disk.clone()).await;
        append(&storage, 1, 1..=last);
        storage.flush().await;
        disk.fail_next_sync();
        append(&storage, 1, last + 1..=last + 1);
        tokio::time::sleep(Duration::from_secs(1)).await;

        let restarted = Storage::open(Box::new(disk.clone())).await.unwrap();
        append(&restarted, 1, last + 2..=last + 2);
        restarted.flush().await;
        let after_power_loss = Storage::open(Box::new(disk.copy())).await.unwrap();
        assert_eq!(ids(&after_power_loss).await.len() as u64, last + 2);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the log's disk has failed")]
async fn a_log_that_cannot_be_read_is_not_passed_off_as_empty() {
    let disk = SimulatedDisk::new(0);
    let (storage, blank) = (founded(disk.clone()).await, || RaftEntry {
        log_id: id(1, 1),
        payload: EntryPayload::Blank,
    });
    storage.write(Record::Entry(blank()));
    storage.flush().await;
    let reopened = Storage::open(Box::new(disk.clone())).await.unwrap();
    let mut ledger = Ledger::new(Host::real(), reopened, 1 << 20);
    ledger.apply(futures::stream::iter([Ok((blank(), None))])).await.unwrap();
    disk.cut(0, 8).await.unwrap();
    ledger.fetch(Default::default(), tokio::time::Instant::now()).await;
}

#[test]
fn a_majority_ends_recovery_only_with_its_leader_and_after_the_quarantine() {
    let seats = Vec::from_iter((0..5).map(|id| Address::from(format!("v{id}"))));
    let suffices = |answers: &[Standing], voters: usize, quarantined| {
        suffices(answers, &seats[..voters], quarantined)
    };
    let answer = |id: u64, vote, caught_up: bool| Standing {
        address: seats[id as usize].clone(),
        voters: Arc::default(),
        cluster: Some(1),
        vote: Some(vote),
        last: None,
        applied: caught_up.then_some(Position(1)),
        obstacle: String::new(),
        disk_full: false,
        has_strangers: false,
        disk_stall: Duration::ZERO,
        disk_room: None,
        cannot_relay: false,
        follows: None,
    };
    let led = Vote::new_committed(3, 1);
    let followers = |ids: &[u64]| ids.iter().map(|&id| answer(id, led, true)).collect::<Vec<_>>();
    let with = |ids: &[u64], last| [followers(ids), vec![last]].concat();
    assert!(suffices(&followers(&[1, 2, 3]), 5, true));
    assert!(!suffices(&followers(&[1, 2, 3]), 5, false));
    assert!(!suffices(&followers(&[2, 3, 4]), 5, true));
    assert!(!suffices(&followers(&[1, 2]), 5, true));
    assert!(!suffices(&with(&[1, 2], answer(3, led, false)), 5, true));
    assert!(!suffices(&with(&[1, 2], answer(3, Vote::new(4, 3), true)), 5, true));
    assert!(suffices(&with(&[1, 2, 4], answer(3, led, false)), 5, false));
    assert!(!suffices(&followers(&[1]), 3, true));
    assert!(!suffices(&followers(&[1, 3]), 3, true), "one without a seat does not count");
}
