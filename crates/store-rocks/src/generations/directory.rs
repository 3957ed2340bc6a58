//! The numbered directories of a store's folder, and which of them a start takes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::{fs, io};

use rust_rocksdb::Options;
use weir_store::engine::EngineError;

use super::Generation;

const UNFINISHED: &str = "unfinished-";
const CORRUPT: &str = "corrupt-";

pub struct Directory {
    pub path: PathBuf,
    /// The file that says, while it exists, that this is not the store.
    pub(super) marker: PathBuf,
    /// It has been replaced, or has yet to replace anything.
    pub(super) is_disposable: AtomicBool,
}

impl Drop for Directory {
    fn drop(&mut self) {
        if *self.is_disposable.get_mut()
            && let Err(error) = self.remove()
        {
            tracing::warn!(%error, path = %self.path.display(), "could not remove an old store");
        }
    }
}

impl Directory {
    pub(super) fn new(root: &Path, number: u64, is_disposable: bool) -> Self {
        let (path, marker) =
            (root.join(number.to_string()), root.join(format!("{UNFINISHED}{number}")));
        Self { path, marker, is_disposable: is_disposable.into() }
    }

    fn remove(&self) -> io::Result<()> {
        if self.path.exists() {
            fs::remove_dir_all(&self.path)?;
        }
        if self.marker.exists() {
            // No crash may leave the directory without its marker.
            self.sync_root()?;
            fs::remove_file(&self.marker)?;
        }
        Ok(())
    }

    pub(super) fn sync_root(&self) -> io::Result<()> {
        fs::File::open(self.path.parent().expect("it is in the store's folder"))?.sync_all()
    }
}

/// Whether `root` has a store for a start to take. Other entries, such as `lost+found`, do not count.
pub fn has_store(root: &Path) -> io::Result<bool> {
    Ok(newest_store(root)?.is_some())
}

/// The directory of that store.
pub fn newest_store(root: &Path) -> io::Result<Option<PathBuf>> {
    if !root.exists() {
        return Ok(None);
    }
    Ok(Listing::of(root)?.newest().map(|number| root.join(number.to_string())))
}

/// The numbers that are in use in a store's folder.
struct Listing {
    stores: Vec<u64>,
    unfinished: Vec<u64>,
    corrupt: Vec<u64>,
}

impl Listing {
    fn of(root: &Path) -> io::Result<Self> {
        let names = fs::read_dir(root)?.map(|entry| Ok(entry?.file_name()));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        let numbers = |prefix: &str| {
            let named = names.iter().filter_map(|name| name.to_str()?.strip_prefix(prefix));
            Vec::from_iter(named.filter_map(|number| number.parse().ok()))
        };
        Ok(Self { stores: numbers(""), unfinished: numbers(UNFINISHED), corrupt: numbers(CORRUPT) })
    }

    fn newest(&self) -> Option<&u64> {
        self.stores.iter().filter(|number| !self.unfinished.contains(number)).max()
    }
}

/// Gives the store, and a number that no directory has had. Others, which a crash has left, are
/// removed. If the store is too corrupt to open it may be renamed, but it may also be the last copy of
/// something, and is kept.
pub(super) fn open_newest(
    root: &Path,
    options: &Options,
    may_set_aside: bool,
) -> Result<(Arc<Generation>, u64), EngineError> {
    // Also so that no power loss brings back the marker of the newest, once the others have been removed.
    weir_log::create_durable_directory(root)?;
    let listing = Listing::of(root)?;
    let (Listing { stores, unfinished, corrupt }, newest) = (&listing, listing.newest());
    let unused = stores.iter().chain(unfinished).chain(corrupt).max().unwrap_or(&0) + 1;
    for &other in stores.iter().chain(unfinished).filter(|&other| Some(other) != newest) {
        Directory::new(root, other, false).remove()?;
    }
    let open = |number| Generation::open(Directory::new(root, number, false), options);
    let generation = match (newest, open(*newest.unwrap_or(&unused))) {
        (Some(number), Err(EngineError::Corrupt(reason))) if may_set_aside => {
            let aside = root.join(format!("{CORRUPT}{number}"));
            tracing::error!(reason, aside = %aside.display(), "starting with an empty store");
            fs::rename(root.join(number.to_string()), aside)?;
            open(unused)?
        }
        (None, Err(error)) => {
            // What there is of a new store would be taken for a damaged one.
            Directory::new(root, unused, false).remove()?;
            return Err(error);
        }
        (_, opened) => opened?,
    };
    if !unfinished.is_empty() {
        let reason = "it was being replaced when the node stopped".into();
        generation.note_damage(EngineError::Corrupt(reason));
    }
    Ok((generation, unused + 1))
}
