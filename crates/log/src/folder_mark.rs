//! How a node tells the folder that it last ran with from a copy, or from an empty one.
//!
//! A copy has the same bytes, but its files were created at another time. So the *mark* is a file that holds its own time
//! of creation, and how many workers have joined the cluster. A node that has caught up makes a new one at each join.
//! After that no earlier copy matches, even if it is written over the folder's files in place.
//!
//! A snapshot of the volume does match. So a mark is only ever a reason to [wait](crate::voter), and no wait is skipped for it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use weir_net::{Endpoint, Host, Request};

use crate::Stream;
use crate::freshness::SPREAD;

const FILE: &str = "original";
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

/// What a node's mark says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Provenance {
    /// Whether the node has caught up with the cluster in this very folder.
    pub is_original: bool,
    /// The cluster's [joins](weir_cluster::Placement::joins) when it last did.
    pub joins: u32,
}

/// Asks a worker what its mark says.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskProvenance;

impl Request for AskProvenance {
    const METHOD: &'static str = "log.provenance";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Provenance;
}

/// A folder's mark. Clones share it.
#[derive(Clone)]
pub struct FolderMark {
    directory: Option<Arc<Path>>,
    provenance: Arc<Mutex<Provenance>>,
}

impl FolderMark {
    /// Reads the mark in `directory`. One that `has_data` and no mark is of release 0.2, and is taken for the original.
    pub fn open(directory: &Path, has_data: bool) -> io::Result<Self> {
        let path = directory.join(FILE);
        let provenance = match fs::read(&path) {
            Ok(bytes) => {
                let text = String::from_utf8_lossy(&bytes);
                let (created, joins) = text.split_once(' ').unwrap_or_default();
                let is_original = created == identity(&fs::metadata(&path)?);
                Provenance { is_original, joins: joins.parse().unwrap_or(0) }
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            Err(_) if has_data => Provenance { is_original: true, joins: 0 },
            Err(_) => File::create(&path).map(|_| Provenance::default())?,
        };
        Ok(Self { directory: Some(directory.into()), provenance: Arc::new(provenance.into()) })
    }

    /// A mark that lasts only as long as its node runs.
    pub(crate) fn in_memory(is_original: bool) -> Self {
        Self { directory: None, provenance: Arc::new(Provenance { is_original, joins: 0 }.into()) }
    }

    /// Has the next node in `directory` take it for the original, unless it is empty.
    pub fn vouch_for(directory: &Path) -> io::Result<()> {
        match fs::remove_file(directory.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// Whether a node has caught up in this very `directory`.
    pub fn is_original(directory: &Path) -> bool {
        Self::open(directory, true).is_ok_and(|mark| mark.provenance().is_original)
    }

    pub(crate) fn provenance(&self) -> Provenance {
        *self.provenance.lock()
    }

    /// Shows a worker's mark to the voters. Call it before the worker's stream starts.
    pub fn serve(&self, endpoint: &Endpoint) {
        let mark = self.clone();
        endpoint.serve(move |AskProvenance| std::future::ready(mark.provenance()));
    }

    /// Keeps a worker's mark up to date, for ever.
    pub async fn follow(self, host: Host, stream: Stream) {
        loop {
            let head = stream.head();
            if stream.proved(SPREAD).is_some_and(|proved| proved <= head.position) {
                self.renew(&host, head.state.placement.joins()).await;
            }
            drop(head);
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// Records that the node has caught up, with a cluster of so many `joins`. If the disk refuses, the next call tries again.
    pub(crate) async fn renew(&self, host: &Host, joins: u32) {
        let renewed = Provenance { is_original: true, joins };
        if let Some(directory) = self.directory.clone().filter(|_| self.provenance() != renewed)
            && let Err(error) = host.blocking(move || write(&directory, joins)).await
        {
            return tracing::debug!(%error, "cannot mark the folder");
        }
        *self.provenance.lock() = renewed;
    }
}

/// What no copy of a file has. Only Linux lets no program set the time of creation, and not all its file systems keep one.
fn identity(file: &fs::Metadata) -> String {
    let created = file.created().ok().filter(|_| cfg!(target_os = "linux"));
    let created = created.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    created.map_or(file.ino().into(), |time| time.as_nanos()).to_string()
}

fn write(directory: &Path, joins: u32) -> io::Result<()> {
    let draft = directory.join(FILE).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(format!("{} {joins}", identity(&file.metadata()?)).as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, directory.join(FILE))?;
    File::open(directory)?.sync_all()
}

#[tokio::test]
async fn only_the_folder_in_which_a_node_caught_up_is_original() {
    let [folder, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (folder, copy, host) = (folder.path(), copy.path(), Host::real());
    let mark = FolderMark::open(folder, false).unwrap();
    assert!(!FolderMark::is_original(folder), "it has data now, but has not caught up");
    mark.renew(&host, 1).await;
    // A file system's clock may move in steps.
    std::thread::sleep(Duration::from_millis(20));
    fs::copy(folder.join(FILE), copy.join(FILE)).unwrap();
    assert_eq!([folder, copy].map(FolderMark::is_original), [true, false]);

    mark.renew(&host, 2).await;
    fs::copy(copy.join(FILE), folder.join(FILE)).unwrap();
    let restored = FolderMark::open(folder, true).unwrap().provenance();
    assert_eq!(restored, Provenance { is_original: false, joins: 1 });
}
