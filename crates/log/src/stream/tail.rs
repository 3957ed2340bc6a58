//! A worker's *tail*: its latest entries, which it writes to a file after each flush of its store.
//!
//! Workers stop and flush at different positions. If the voters then lose the entries in between, no position may have every
//! shard. So a worker that starts gives its peers what is in its tail, as if that were still in its window, until it has heard
//! from the log. They fetch it as they do in any outage, and all come to the furthest position.
//!
//! Nothing else rests on the file. An entry of it counts only if its checksum holds and its stamp is in the worker's history.

use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::sleep;
use weir_cluster::{Adjustment, Command, Entry, Stamp};

use super::{Shared, Step, Stream};
use crate::encoded::Encoded;
use crate::protocol::{BATCH_BYTES, Fetched};

const FILE: &str = "tail";
/// A tail is written whole each time, so these bound what it costs.
const MAX_BYTES: usize = 8 << 20;
const MAX_AGE_MICROS: i64 = 300_000_000;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Entries with their stamps, oldest first.
pub(super) type StampedEntries = Vec<(Stamp, Encoded)>;

/// Keeps the tail of a stream in a file. Clones share it.
#[derive(Clone)]
pub struct Tail {
    stream: Arc<Shared>,
    /// It is locked while the file is written.
    path: Arc<Mutex<PathBuf>>,
}

impl Tail {
    /// Offers peers the tail that is in `directory`, and keeps that up to date for the life of the node.
    pub fn start(Stream(stream): &Stream, directory: &Path) -> Self {
        let path = directory.join(FILE);
        *stream.old_tail.lock() = read(&path);
        let tail = Self { stream: stream.clone(), path: Arc::new(path.into()) };
        tokio::spawn(tail.clone().follow_flushes());
        tail
    }

    async fn follow_flushes(self) {
        let durable = || self.stream.news.lock().own.progress.durable;
        loop {
            let saved = durable();
            self.save().await;
            while durable() == saved {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Writes the file. Until the worker has heard from the log it keeps the old one, which peers may yet need.
    pub async fn save(&self) {
        let (stream, path) = (&self.stream, self.path.clone().lock_owned().await);
        if stream.first_proof.lock().is_some() {
            stream.old_tail.lock().clear();
            let entries = stream.tail();
            if let Err(error) = stream.host.blocking(move || write(&path, &entries)).await {
                tracing::warn!(%error, "cannot save the latest entries");
            }
        }
    }
}

impl Shared {
    fn tail(&self) -> StampedEntries {
        let head = self.window.head();
        // Any worker that has every shard can restart the log alone.
        if head.state.placement.workers.len() <= head.state.placement.replication() {
            return Vec::new();
        }
        let mut room = self.news.lock().own.room.for_rows.min(MAX_BYTES as u64) as i64;
        self.window.latest_while(|Step { entry, .. }, bytes| {
            room -= bytes as i64;
            room > 0 && head.entry.time - entry.time <= MAX_AGE_MICROS && !moves_shards(entry)
        })
    }

    /// Like [`Window::relay`](super::Window::relay), from the tail that the worker started with.
    pub(super) fn relay_old_tail(&self, after: Stamp) -> (Fetched, Stamp) {
        relay(&self.old_tail.lock(), &self.window.head(), after)
    }
}

/// A worker that applied such an entry could drop the last copy of a shard, if that had moved to disks which are lost.
fn moves_shards(entry: &Entry) -> bool {
    entry.commands.iter().any(|command| {
        matches!(command, Command::Adjust { adjustments, .. }
            if adjustments.iter().any(|it| matches!(it, Adjustment::Assign(..))))
    })
}

fn relay(tail: &StampedEntries, head: &Step, after: Stamp) -> (Fetched, Stamp) {
    let is_ours = |stamp: Stamp| stamp.position <= head.position && head.state.lineage.has(stamp);
    let (mut entries, mut last, mut bytes) = (Vec::new(), after, 0);
    for (stamp, entry) in tail.iter().skip_while(|(it, _)| it.position <= after.position) {
        if stamp.position != last.position.next() || !is_ours(*stamp) || bytes >= BATCH_BYTES {
            break;
        }
        entries.push(entry.clone());
        (last, bytes) = (*stamp, bytes + entry.size());
    }
    if entries.is_empty() || !is_ours(after) {
        return (Fetched::Forgotten, after);
    }
    (Fetched::Entries { after, entries, head: head.position }, last)
}

/// The entries before the first that cannot be read.
fn read(path: &Path) -> StampedEntries {
    let bytes = fs::read(path).unwrap_or_default();
    let mut rest = &bytes[..];
    let next = || {
        let record: Encoded;
        (record, rest) = postcard::take_from_bytes(rest).ok()?;
        record.decode()
    };
    std::iter::from_fn(next).collect()
}

fn write(path: &Path, entries: &StampedEntries) -> io::Result<()> {
    if entries.is_empty() {
        return if path.exists() { fs::remove_file(path) } else { Ok(()) };
    }
    let draft = path.with_extension("new");
    let fill = |mut file: BufWriter<File>| {
        for entry in entries {
            postcard::to_io(&Encoded::of(entry), &mut file).map_err(io::Error::other)?;
        }
        file.into_inner()?.sync_all()
    };
    // The disk may be full.
    fill(BufWriter::new(File::create(&draft)?)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    fs::rename(draft, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use weir_cluster::Term;
    use weir_types::Position;

    use super::*;

    fn stamp(number: u64, position: u64) -> Stamp {
        Stamp { term: Term { number, seat: 0 }, position: Position(position) }
    }

    fn entries(stamps: impl IntoIterator<Item = Stamp>) -> StampedEntries {
        stamps.into_iter().map(|it| (it, Encoded::of(&it.position))).collect()
    }

    /// The positions that a worker at position 8 of term 0 gives.
    fn given(tail: &StampedEntries, after: Stamp) -> Vec<u64> {
        let head = Step { position: Position(8), entry: Entry::default(), state: Arc::default() };
        let Fetched::Entries { entries, .. } = relay(tail, &head, after).0 else { return vec![] };
        entries.iter().map(|it| it.decode::<Position>().unwrap().0).collect()
    }

    #[test]
    fn a_worker_gives_only_entries_of_its_own_history_that_follow_the_askers() {
        let tail = entries((5..=10).map(|position| stamp(0, position)));
        assert_eq!(given(&tail, stamp(0, 4)), [5, 6, 7, 8]);
        assert_eq!(given(&tail, stamp(0, 6)), [7, 8]);
        assert!(
            [stamp(0, 3), stamp(1, 6), stamp(0, 8)].iter().all(|&it| given(&tail, it).is_empty())
        );
        assert_eq!(given(&entries([stamp(0, 5), stamp(1, 6)]), stamp(0, 4)), [5]);
    }

    #[test]
    fn a_damaged_file_gives_no_wrong_entry() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        write(&path, &entries((5..=8).map(|position| stamp(0, position)))).unwrap();
        assert_eq!(given(&read(&path), stamp(0, 5)), [6, 7, 8]);
        let sound = fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, bytes).unwrap();
            assert!([6, 7, 8].starts_with(&given(&read(&path), stamp(0, 5))));
        }
    }
}
