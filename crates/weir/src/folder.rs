//! A folder that only one process uses at a time.
//!
//! The lock is the kernel's, so it ends with its holder, however that ends, and a copy of the folder
//! is not locked. The file names the holder.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

const LOCK: &str = "lock";
/// A process that was killed a moment ago may still be letting go of its files.
const LOCK_WAIT: Duration = Duration::from_secs(2);

/// The bits of a mode that are for the group and for everybody else.
const OTHERS: u32 = 0o077;
const STICKY: u32 = 0o1000;

pub struct Folder {
    path: PathBuf,
    _lock: File,
}

impl Folder {
    /// Locks the folder, creating it if need be.
    pub fn lock(path: &Path) -> Result<Folder> {
        let open = || {
            let path = std::path::absolute(path)?;
            let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
            fs::create_dir_all(&path)?;
            // A new folder can be lost with all that is in it, until the one that names it is synced.
            let mut parents = path.ancestors().skip(1).take(missing);
            parents.try_for_each(|parent| File::open(parent)?.sync_all())?;
            File::options().create(true).append(true).open(path.join(LOCK))
        };
        let mut lock = open().with_context(|| format!("cannot use {}", path.display()))?;
        wait_for_lock(path, || lock.try_lock())?;
        // The name is a courtesy, and a full disk is no reason not to start.
        let _ = lock.set_len(0).and_then(|()| write!(lock, "{}", std::process::id()));
        Ok(Folder { path: path.canonicalize()?, _lock: lock })
    }

    /// Keeps nodes out of the folder until the result is dropped, and writes nothing. A copy may have no lock to take.
    pub fn lock_to_read(path: &Path) -> Result<Option<File>> {
        let lock = match File::open(path.join(LOCK)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            lock => lock?,
        };
        wait_for_lock(path, || lock.try_lock_shared())?;
        Ok(Some(lock))
    }

    /// Shuts other users out of the folder, whoever made it, and out of the `parts` that it has.
    pub fn keep_private(&self, parts: &[&str]) {
        let parts = parts.iter().map(|name| self.join(name));
        for path in parts.chain([self.path.clone()]) {
            let mode = fs::metadata(&path).map_or(0, |it| it.permissions().mode());
            // A sticky folder, such as /tmp, is everybody's. And a volume may belong to root, and be
            // open to this user only by its group. In both cases it is the parts that are private.
            if mode & OTHERS != 0
                && mode & STICKY == 0
                && let Err(error) =
                    fs::set_permissions(&path, Permissions::from_mode(mode & !OTHERS))
            {
                tracing::warn!(%error, path = %path.display(), "cannot shut other users out");
            }
        }
    }

    /// The process that has locked the folder at `path`, if one has.
    pub fn holder(path: &Path) -> Option<u32> {
        let path = path.join(LOCK);
        let held = matches!(File::open(&path).ok()?.try_lock(), Err(TryLockError::WouldBlock));
        fs::read_to_string(path).ok().filter(|_| held)?.parse().ok()
    }

    /// The absolute path of `name` in the folder.
    pub fn join(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// Writes a file of the folder, by [`write_whole`].
    pub fn write(&self, name: &str, contents: &[u8]) -> Result<()> {
        write_whole(&self.join(name), contents)
    }
}

fn wait_for_lock(path: &Path, try_lock: impl Fn() -> Result<(), TryLockError>) -> Result<()> {
    let deadline = Instant::now() + LOCK_WAIT;
    while let Err(error) = try_lock() {
        match error {
            TryLockError::Error(error) => bail!("cannot lock {}: {error}", path.display()),
            TryLockError::WouldBlock if Instant::now() > deadline => {
                let holder = fs::read_to_string(path.join(LOCK)).unwrap_or_default();
                bail!("{} is in use by process {holder}", path.display());
            }
            TryLockError::WouldBlock => std::thread::sleep(Duration::from_millis(20)),
        }
    }
    Ok(())
}

/// Writes a file durably, such that a reader finds all of it or none.
pub fn write_whole(path: &Path, contents: &[u8]) -> Result<()> {
    let draft = path.with_added_extension("new");
    let write = || {
        let mut file = File::create(&draft)?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.parent().expect("it is in a folder"))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
