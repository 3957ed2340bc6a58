//! What an upgrade does to one node's folder. Each step is a rename, so it can be stopped anywhere.
//!
//! ```text
//! log or store        the node's data: the old until the last step, and only read until then
//! versioned           an empty file, which says that the data is not that of release 0.1
//! upgrade/source      the fingerprint of the old data that the rest of `upgrade` came from
//! upgrade/old         a copy of the old data, for the old binary
//! upgrade/attempt/N   the new binary's folder, in the coordinator's attempt N
//! upgrade/ready       that folder, once the attempt has succeeded
//! before-upgrade      the old data, afterwards
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};

use crate::folder::Folder;
use crate::node::{LOG_FOLDER, SET_ASIDE, STORE_FOLDER};

pub const KEPT: &str = "before-upgrade";
const MARK: &str = "versioned";
const WORK: &str = "upgrade";
const SOURCE: &str = "upgrade/source";
const COPY: &str = "upgrade/old";
const ATTEMPTS: &str = "upgrade/attempt";
const READY: &str = "upgrade/ready";
/// All that a node reads of its folder. It has one of the first two.
const PARTS: [&str; 3] = [LOG_FOLDER, STORE_FOLDER, SET_ASIDE];

/// Fails unless this build can start a node in `dir`.
pub fn ensure_current(dir: &Path) -> Result<()> {
    let name = dir.display();
    ensure!(!dir.join(READY).exists(), "{name} is partly converted: run `weir upgrade` again");
    ensure!(
        !has_old_data(dir),
        "{name} was written by Weir 0.1. Stop every node, keep the old binary, and convert the \
         folders with `weir upgrade --old-binary PATH`: see `weir upgrade --help`"
    );
    Ok(())
}

/// Like [`ensure_current`], and marks a folder that has no data yet as this build's.
pub fn adopt(folder: &Folder) -> Result<()> {
    let dir = folder.join("");
    ensure_current(&dir)?;
    if !dir.join(MARK).exists() {
        mark(&dir).with_context(|| format!("cannot write in {}", dir.display()))?;
    }
    Ok(())
}

/// A node's folder, locked for an upgrade.
pub struct Files {
    pub folder: Folder,
    /// The old data's fingerprint. It changes if the old binary is ever run on the folder itself.
    pub source: String,
}

impl Files {
    /// Locks the folder and copies its old data, unless an earlier run has copied just that.
    pub fn prepare(dir: &Path) -> Result<Files> {
        let folder = Folder::lock(dir)?;
        let source = fs::read_to_string(folder.join(SOURCE)).unwrap_or_default();
        let mut files = Files { folder, source };
        if !has_old_data(dir) && files.is_decided() {
            return Ok(files);
        }
        let kept = dir.join(KEPT);
        ensure!(!has_data(&kept), "{} is in the way: move it elsewhere", kept.display());
        let mut digest = Sha256::new();
        for part in parts_of(dir) {
            let (path, device) = (dir.join(part), fs::metadata(dir)?.dev());
            ensure!(
                !path.is_symlink() && fs::metadata(&path)?.dev() == device,
                "{} is a link or a mount, which cannot be replaced: give the folder that really holds it",
                path.display()
            );
            fingerprint(&path, &mut digest)?;
        }
        let source = format!("{:x}", digest.finalize());
        if source != files.source {
            files.source = source;
            files.copy().with_context(|| format!("cannot copy {}", dir.display()))?;
        }
        Ok(files)
    }

    fn copy(&self) -> Result<()> {
        let (dir, copy) = (self.folder.join(""), self.old());
        remove(&dir.join(WORK))?;
        fs::create_dir_all(&copy)?;
        parts_of(&dir).try_for_each(|part| duplicate(&dir.join(part), &copy.join(part)))?;
        copy.ancestors().take(3).try_for_each(sync)?;
        self.folder.write(SOURCE, self.source.as_bytes())
    }

    /// The folder for the old binary.
    pub fn old(&self) -> PathBuf {
        self.folder.join(COPY)
    }

    /// The folder for the new binary. Those of other attempts are removed.
    pub fn attempt(&self, attempt: u64) -> io::Result<PathBuf> {
        let (all, name) = (self.folder.join(ATTEMPTS), attempt.to_string());
        if !all.join(&name).exists() {
            remove(&all)?;
        }
        Ok(all.join(name))
    }

    /// A place for something that goes when the upgrade ends.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.folder.join(WORK).join(name)
    }

    /// Whether the folder is converted, or needs no other node to become so.
    pub fn is_decided(&self) -> bool {
        [MARK, READY].iter().any(|name| self.folder.join(name).exists())
    }

    /// Records that `attempt` has succeeded. Its node must have stopped.
    pub fn decide(&self, attempt: u64) -> io::Result<()> {
        rename(&self.attempt(attempt)?, &self.folder.join(READY))
    }

    /// Puts the new data in the place of the old.
    pub fn switch(&self) -> io::Result<()> {
        assert!(self.is_decided());
        let dir = self.folder.join("");
        let move_parts = |from: &Path, to: &Path| {
            parts_of(from).try_for_each(|part| rename(&from.join(part), &to.join(part)))
        };
        if !dir.join(MARK).exists() {
            fs::create_dir_all(dir.join(KEPT))?;
            move_parts(&dir, &dir.join(KEPT))?;
            mark(&dir)?;
        }
        move_parts(&dir.join(READY), &dir)?;
        remove(&dir.join(WORK))?;
        sync(&dir)
    }
}

fn parts_of(dir: &Path) -> impl Iterator<Item = &'static str> {
    PARTS.into_iter().filter(|part| dir.join(part).exists())
}

fn has_data(dir: &Path) -> bool {
    // A new volume that is mounted there has `lost+found`, or hidden entries such as `.snapshot`.
    let is_data = |name: &std::ffi::OsString| {
        name != "lost+found" && !name.as_encoded_bytes().starts_with(b".")
    };
    parts_of(dir).any(|part| names_in(&dir.join(part)).is_ok_and(|all| all.iter().any(is_data)))
}

fn has_old_data(dir: &Path) -> bool {
    has_data(dir) && !dir.join(MARK).exists()
}

fn mark(dir: &Path) -> io::Result<()> {
    File::create(dir.join(MARK))?.sync_all()?;
    sync(dir)
}

/// Adds the name, length and time of each file under `path`.
fn fingerprint(path: &Path, digest: &mut Sha256) -> io::Result<()> {
    let about = fs::metadata(path)?;
    if about.is_dir() {
        return names_in(path)?.iter().try_for_each(|name| fingerprint(&path.join(name), digest));
    }
    let (length, seconds, nanos) = (about.len(), about.mtime(), about.mtime_nsec());
    digest.update(path.file_name().unwrap_or_default().as_encoded_bytes());
    digest.update(format!(" {length} {seconds} {nanos}\n"));
    Ok(())
}

/// Copies `from` durably. RocksDB never changes a file of rows, so those are shared, and take no room.
fn duplicate(from: &Path, to: &Path) -> io::Result<()> {
    let is_immutable = from.extension().is_some_and(|it| it == "sst" || it == "blob");
    if from.is_dir() {
        fs::create_dir(to)?;
        names_in(from)?.iter().try_for_each(|name| duplicate(&from.join(name), &to.join(name)))?;
    } else if !is_immutable || fs::hard_link(from, to).is_err() {
        fs::copy(from, to)?;
    }
    sync(to)
}

fn names_in(dir: &Path) -> io::Result<std::collections::BTreeSet<std::ffi::OsString>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name())).collect()
}

fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    [to, from].iter().filter_map(|path| path.parent()).try_for_each(sync)
}

/// Removes a folder, if it is there.
pub fn remove(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
