//! What a node's folder says of itself: whether it is the one that the node last ran with, and how that run ended.
//!
//! The *mark* is a [file that shows a copy](files), and holds how many workers have joined the cluster. A node that has caught
//! up makes a new one at each join. After that no earlier copy matches, even if it is written over the folder's files in place.
//! A snapshot of the volume does match. So a mark is only ever a reason to [wait](crate::voter), and no wait is skipped for it.
//!
//! A worker also knows its [last contact](LastContact) with the log. It writes that down when it stops cleanly, and its next start
//! removes the file before it takes any entry. So a worker that has crashed since has none, however often it has been restarted.

mod files;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use weir_cluster::{Stamp, Term};
use weir_net::{Endpoint, Host, Request};
use weir_types::Position;

use self::files::Contents;
pub use self::files::MarkFiles;
use crate::Stream;
use crate::freshness::SPREAD;
use crate::voter::resignation::GoBetween;

const MARK: &str = "original";
const CLEAN_STOP: &str = "stopped";
/// Release 0.4 wrote this when it went on with a part of a proof.
const POSSIBLE_LOSS: &str = "possible-loss";
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

/// What a node's mark says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Provenance {
    /// Whether the node has caught up with the cluster in this very folder.
    pub is_original: bool,
    /// The cluster's [joins](weir_cluster::Placement::joins) when it last did.
    pub joins: u32,
}

/// Asks a node what its mark says.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskProvenance;

impl Request for AskProvenance {
    const METHOD: &'static str = "log.provenance";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Provenance;
}

/// A position that was committed in this epoch, or a later one. A verdict does not name the entry's term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub epoch: u64,
    pub position: Position,
}

impl Commit {
    /// Whether a log that ends at `end` lacks it. What an earlier epoch lost has been given up already.
    pub fn is_beyond(self, end: Stamp) -> bool {
        self > Self { epoch: end.term.epoch(), position: end.position }
    }
}

/// How far a worker has followed the log. Only one that has forgotten no entry since it last caught up can tell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LastContact {
    /// The last entry that it has received.
    pub head: Stamp,
    /// The log's clock when it was last known to have caught up.
    pub time: i64,
    /// The last commit that it has acknowledged to a client. A verdict can arrive before its entry.
    pub acknowledged: Commit,
}

impl LastContact {
    fn to_text(self) -> String {
        let Stamp { term, position } = self.head;
        let Commit { epoch, position: last } = self.acknowledged;
        format!("{} {} {} {epoch} {} {}", term.number, term.seat, position.0, last.0, self.time)
    }

    fn from_text(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let mut next = || words.next()?.parse().ok();
        let (term, position) = (Term { number: next()?, seat: next()? }, Position(next()?));
        let acknowledged = Commit { epoch: next()?, position: Position(next()?) };
        let time = words.next()?.parse().ok()?;
        Some(Self { head: Stamp { term, position }, time, acknowledged })
    }
}

/// Asks a worker for its last contact with the log. It has none if it has crashed since.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskLastContact;

impl Request for AskLastContact {
    const METHOD: &'static str = "log.last_contact";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Option<LastContact>;
}

/// A folder's mark, for one life of its node. Clones share it.
#[derive(Clone)]
pub struct FolderMark {
    files: MarkFiles,
    known: Arc<Mutex<Known>>,
}

struct Known {
    provenance: Provenance,
    last_contact: Option<LastContact>,
    possible_loss: Option<i64>,
    /// It has one once it is served.
    go_between: Option<Arc<GoBetween>>,
}

impl FolderMark {
    /// Reads the mark in `directory`, for a node that is starting. `has_data` says whether its log or its store is there.
    pub fn open(directory: &Path, has_data: bool) -> io::Result<Self> {
        Self::open_in(MarkFiles::within(directory), has_data)
    }

    /// Likewise in `files`. A folder with data and no mark is of release 0.2, and is taken for the original.
    pub fn open_in(files: MarkFiles, has_data: bool) -> io::Result<Self> {
        let mark = files.read(MARK)?;
        let text = mark.as_ref().map(|mark| mark.text.clone()).unwrap_or_default();
        let (joins, is_copy) = (text.parse().unwrap_or(0), mark.is_some_and(|mark| mark.is_copy));
        // The mark may have outlived the data, if that was on a volume of its own. The next start will find data again.
        if !has_data && !is_copy {
            files.write(MARK, Contents { is_copy: true, text })?;
        }
        let provenance = Provenance { is_original: has_data && !is_copy, joins };
        let stop = files.read(CLEAN_STOP)?.filter(|stop| provenance.is_original && !stop.is_copy);
        files.remove(CLEAN_STOP)?;
        let known = Known {
            provenance,
            last_contact: stop.and_then(|stop| LastContact::from_text(&stop.text)),
            possible_loss: files.read(POSSIBLE_LOSS)?.map(|it| it.text.parse().unwrap_or(0)),
            go_between: None,
        };
        Ok(Self { files, known: Arc::new(known.into()) })
    }

    /// Has the next node in `directory` take it for the original, unless it is empty.
    pub fn vouch_for(directory: &Path) -> io::Result<()> {
        MarkFiles::within(directory).remove(MARK)
    }

    /// Whether a node has caught up in this very `directory`.
    pub fn is_original(directory: &Path) -> bool {
        let mark = MarkFiles::within(directory).read(MARK);
        mark.is_ok_and(|mark| mark.is_none_or(|mark| !mark.is_copy))
    }

    /// Whether the last worker in `directory` saved all that it had received when it stopped.
    pub fn has_stopped_cleanly(directory: &Path) -> io::Result<bool> {
        Ok(MarkFiles::within(directory).read(CLEAN_STOP)?.is_some())
    }

    pub(crate) fn provenance(&self) -> Provenance {
        self.known.lock().provenance
    }

    /// Shows the mark to the voters, and notes their visits. Call it before a worker's stream starts.
    pub fn serve(&self, endpoint: &Endpoint) {
        self.known.lock().go_between = Some(GoBetween::serve(endpoint));
        let known = self.known.clone();
        endpoint.serve(move |AskProvenance| std::future::ready(known.lock().provenance));
        let known = self.known.clone();
        endpoint.serve(move |AskLastContact| std::future::ready(known.lock().last_contact));
    }

    /// Keeps a worker's mark up to date, for ever.
    pub async fn follow(self, host: Host, stream: Stream) {
        loop {
            if self.note_contact(&stream) {
                let joins = stream.head().state.placement.joins();
                self.renew(&host, joins).await;
            }
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// Tells whether the worker has caught up.
    fn note_contact(&self, stream: &Stream) -> bool {
        let (head, contact) = (stream.head(), &mut self.known.lock().last_contact);
        let has_caught_up = stream.proved(SPREAD).is_some_and(|proved| proved <= head.position);
        let time = if has_caught_up { Some(head.entry.time) } else { contact.map(|it| it.time) };
        // A store may have gone back while its node was stopped.
        let head = head.stamp().max(contact.map(|it| it.head).unwrap_or_default());
        let earlier = contact.map(|it| it.acknowledged).unwrap_or_default();
        let acknowledged = stream.last_verdict().max(earlier);
        *contact = time.map(|time| LastContact { head, time, acknowledged });
        has_caught_up
    }

    /// Stops a worker cleanly, once it has no clients left. `save` is to make all that its stream has received durable.
    pub async fn stop(&self, host: &Host, stream: &Stream, save: impl Future<Output = ()>) {
        let go_between = self.known.lock().go_between.clone();
        if let Some(go_between) = go_between {
            go_between.resign(&stream.head().state.clone()).await;
        }
        self.note_contact(stream);
        let contact = self.known.lock().last_contact;
        join(save, stream.await_own_copy()).await;
        if let Some(contact) = contact
            && let Err(error) = self.write(host, CLEAN_STOP, contact.to_text()).await
        {
            tracing::warn!(%error, "cannot record that this worker has stopped cleanly");
        }
    }

    /// Records that the node has caught up, with a cluster of so many `joins`. If the disk refuses, the next call tries again.
    pub(crate) async fn renew(&self, host: &Host, joins: u32) {
        let renewed = Provenance { is_original: true, joins };
        if self.provenance() != renewed {
            match self.write(host, MARK, joins.to_string()).await {
                Ok(()) => self.known.lock().provenance = renewed,
                Err(error) => tracing::debug!(%error, "cannot mark the folder"),
            }
        }
    }

    /// Records that the folder has gone back, whatever its mark says. That takes no room on the disk.
    pub(crate) async fn void(&self, host: &Host) -> io::Result<()> {
        self.write(host, MARK, String::new()).await?;
        self.known.lock().provenance.is_original = false;
        Ok(())
    }

    /// The time after which this voter may have lost writes, unless an operator has accepted that.
    pub(crate) fn possible_loss(&self) -> Option<i64> {
        self.known.lock().possible_loss
    }

    pub(crate) async fn accept_possible_loss(&self, host: &Host) -> io::Result<()> {
        let files = self.files.clone();
        host.blocking(move || files.remove(POSSIBLE_LOSS)).await?;
        self.known.lock().possible_loss = None;
        Ok(())
    }

    async fn write(&self, host: &Host, name: &'static str, text: String) -> io::Result<()> {
        let files = self.files.clone();
        host.blocking(move || files.write(name, Contents { is_copy: false, text })).await
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn copy_file(name: &str, from: &Path, to: &Path) {
        // A file system's clock may move in steps.
        std::thread::sleep(Duration::from_millis(20));
        fs::copy(from.join(name), to.join(name)).unwrap();
    }

    #[tokio::test]
    async fn only_the_folder_in_which_a_node_caught_up_is_original() {
        let [folder, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (folder, copy, host) = (folder.path(), copy.path(), Host::real());
        let mark = FolderMark::open(folder, false).unwrap();
        assert!(!FolderMark::is_original(folder), "it has data now, but has not caught up");
        mark.renew(&host, 1).await;
        copy_file(MARK, folder, copy);
        assert_eq!([folder, copy].map(FolderMark::is_original), [true, false]);

        mark.renew(&host, 2).await;
        copy_file(MARK, copy, folder);
        let restored = FolderMark::open(folder, true).unwrap().provenance();
        assert_eq!(restored, Provenance { is_original: false, joins: 1 });
    }

    #[test]
    fn a_commit_of_an_earlier_epoch_is_not_missed_again() {
        let first = Term::default().in_new_epoch(1_800_000_000_000_000, 0);
        let later = first.in_new_epoch(1_800_000_100_000_000, 0);
        let commit = Commit { epoch: first.epoch(), position: Position(90) };
        let ends = [(first, 89), (first, 90), (later, 89)];
        let is_lost =
            ends.map(|(term, at)| commit.is_beyond(Stamp { term, position: Position(at) }));
        assert_eq!(is_lost, [true, false, false]);
    }

    #[tokio::test]
    async fn a_mark_that_has_outlived_its_data_vouches_for_no_later_data() {
        let folder = tempfile::tempdir().unwrap();
        FolderMark::open(folder.path(), false).unwrap().renew(&Host::real(), 3).await;
        for has_data in [false, true] {
            let provenance = FolderMark::open(folder.path(), has_data).unwrap().provenance();
            assert_eq!(provenance, Provenance { is_original: false, joins: 3 });
        }
    }

    #[tokio::test]
    async fn a_clean_stop_counts_for_one_start_and_not_in_a_copy() {
        let [folder, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (folder, copy, host) = (folder.path(), copy.path(), Host::real());
        let head = Stamp { term: Term { number: 7, seat: 2 }, position: Position(90) };
        let acknowledged = Commit { epoch: 3, position: Position(91) };
        let contact = LastContact { head, time: 1_800_000_000_000_000, acknowledged };
        let mark = FolderMark::open(folder, false).unwrap();
        mark.renew(&host, 1).await;
        mark.write(&host, CLEAN_STOP, contact.to_text()).await.unwrap();
        copy_file(CLEAN_STOP, folder, copy);
        let start = || FolderMark::open(folder, true).unwrap().known.lock().last_contact;
        assert_eq!([start(), start()], [Some(contact), None]);
        copy_file(CLEAN_STOP, copy, folder);
        assert_eq!(start(), None);
    }
}
