//! Where a receipt is kept: in memory that outlasts a process, and that no snapshot of a disk has.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

const SHARED_MEMORY: &str = "/dev/shm";
const TMPFS_MAGIC: u64 = 0x0102_1994;
/// Uptimes can be compared only within one boot.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The files of voters that have been gone for this long are removed. One that runs, or is paused, has a lock on its own.
const LITTER_AGE: Duration = Duration::from_secs(600);

/// A voter's file in memory, real or simulated. Clones are the same file. The default is that of a machine which has just booted.
#[derive(Clone)]
pub struct ReceiptFile(Place);

#[derive(Clone)]
enum Place {
    Tmpfs(Arc<File>),
    Process(Arc<Mutex<Vec<u8>>>),
}

impl Default for ReceiptFile {
    fn default() -> Self {
        Self(Place::Process(Arc::default()))
    }
}

impl ReceiptFile {
    /// That of the voter which has locked `folder`.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let path = Self::path(folder)?;
        let directory = path.parent().expect("it is in a directory");
        match DirBuilder::new().mode(0o700).create(directory) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        // Every user may make names in shared memory.
        let found = fs::symlink_metadata(directory)?;
        if !found.is_dir() || found.uid() != user() || found.mode() & 0o077 != 0 {
            return Err(io::Error::other(format!("{} is not private", directory.display())));
        } else if u64::try_from(rustix::fs::statfs(directory)?.f_type).ok() != Some(TMPFS_MAGIC) {
            return Err(io::Error::other(format!("{SHARED_MEMORY} is not a tmpfs")));
        }
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.lock_shared()?;
        for other in fs::read_dir(directory)?.flatten() {
            let age = other.metadata().ok().and_then(|it| it.modified().ok()?.elapsed().ok());
            if age > Some(LITTER_AGE)
                && File::open(other.path()).is_ok_and(|it| it.try_lock().is_ok())
            {
                let _ = fs::remove_file(other.path());
            }
        }
        Ok(Self(Place::Tmpfs(file.into())))
    }

    /// Where that file is, until the machine boots again. To remove it is always safe.
    fn path(folder: &Path) -> io::Result<PathBuf> {
        let mut name = fs::read(BOOT_ID)?;
        name.extend(folder.canonicalize()?.as_os_str().as_encoded_bytes());
        let name = xxhash_rust::xxh3::xxh3_128(&name);
        Ok(format!("{SHARED_MEMORY}/weir-{}/{name:032x}", user()).into())
    }

    /// Another file, with what this one has now.
    #[cfg(test)]
    pub(crate) fn copy(&self) -> Self {
        Self(Place::Process(Arc::new(self.read().unwrap().into())))
    }

    pub(super) fn read(&self) -> io::Result<Vec<u8>> {
        match &self.0 {
            Place::Tmpfs(file) => {
                let mut bytes = vec![0; file.metadata()?.len() as usize];
                file.read_exact_at(&mut bytes, 0).map(|()| bytes)
            }
            Place::Process(bytes) => Ok(bytes.lock().clone()),
        }
    }

    /// Has it begin with `bytes`, or else be empty.
    ///
    /// # Panics
    /// If it can do neither, since the next life would believe what it says.
    pub(super) fn write(&self, bytes: Vec<u8>) {
        match &self.0 {
            Place::Tmpfs(file) => {
                let written = file.write_all_at(&bytes, 0).or_else(|_| file.set_len(0));
                written.unwrap_or_else(|error| panic!("the receipt cannot be changed: {error}"));
            }
            Place::Process(held) => *held.lock() = bytes,
        }
    }
}

fn user() -> u32 {
    rustix::process::geteuid().as_raw()
}

#[cfg(target_os = "linux")]
#[test]
fn an_old_file_is_removed_only_once_its_voter_has_ended() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (paused, path) = (ReceiptFile::open(old.path()).unwrap(), ReceiptFile::path(old.path()));
    let path = path.unwrap();
    File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    ReceiptFile::open(new.path()).unwrap();
    assert!(path.exists());
    drop(paused);
    ReceiptFile::open(new.path()).unwrap();
    assert!(!path.exists());
}
