//! Small files that show whether they have been copied.
//!
//! A copy has the same bytes, but was created at another time. So each of these files begins with its own time of creation.
//! A snapshot of the volume keeps that time, and passes for the original.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;

/// What a file holds.
#[derive(Clone)]
pub(super) struct Contents {
    pub is_copy: bool,
    pub text: String,
}

/// The files of a [`FolderMark`](super::FolderMark), real or simulated. Clones are the same files.
#[derive(Clone)]
pub struct MarkFiles(Place);

#[derive(Clone)]
enum Place {
    Directory(Arc<Path>),
    Memory(Arc<Mutex<BTreeMap<&'static str, Contents>>>),
}

impl MarkFiles {
    pub(super) fn within(directory: &Path) -> Self {
        Self(Place::Directory(directory.into()))
    }

    /// Those of an empty folder that is only in memory.
    pub fn simulated() -> Self {
        Self(Place::Memory(Arc::default()))
    }

    /// Other simulated files, as a snapshot of these would have them.
    pub fn snapshot(&self) -> Self {
        self.duplicate(false)
    }

    /// Likewise, or else as a copy would.
    pub(crate) fn duplicate(&self, is_copy: bool) -> Self {
        let Place::Memory(files) = &self.0 else { unreachable!("only a simulated disk is copied") };
        let mut files = files.lock().clone();
        files.values_mut().for_each(|file| file.is_copy |= is_copy);
        Self(Place::Memory(Arc::new(files.into())))
    }

    pub(super) fn read(&self, name: &'static str) -> io::Result<Option<Contents>> {
        let path = match &self.0 {
            Place::Directory(directory) => directory.join(name),
            Place::Memory(files) => return Ok(files.lock().get(name).cloned()),
        };
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        let whole = String::from_utf8_lossy(&bytes);
        let (created, text) = whole.split_once(' ').unwrap_or_default();
        Ok(Some(Contents {
            is_copy: created != identity(&fs::metadata(&path)?),
            text: text.into(),
        }))
    }

    /// Replaces a file, durably and all at once. An empty one takes no room on the disk, and reads as a copy.
    pub(super) fn write(&self, name: &'static str, contents: Contents) -> io::Result<()> {
        let directory = match &self.0 {
            Place::Directory(directory) => directory,
            Place::Memory(files) => {
                let is_copy = contents.is_copy || contents.text.is_empty();
                files.lock().insert(name, Contents { is_copy, ..contents });
                return Ok(());
            }
        };
        let draft = directory.join(name).with_extension("new");
        // One that a crash has left may be in a backup, with its time of creation.
        remove_file(&draft)?;
        let mut file = File::create(&draft)?;
        if !contents.text.is_empty() {
            let created = if contents.is_copy { "-".into() } else { identity(&file.metadata()?) };
            file.write_all(format!("{created} {}", contents.text).as_bytes())?;
        }
        file.sync_all()?;
        fs::rename(draft, directory.join(name))?;
        File::open(directory)?.sync_all()
    }

    /// Removes a file durably, if it is there.
    pub(super) fn remove(&self, name: &'static str) -> io::Result<()> {
        match &self.0 {
            Place::Directory(directory) if remove_file(&directory.join(name))? => {
                File::open(directory)?.sync_all()?
            }
            Place::Directory(_) => {}
            Place::Memory(files) => _ = files.lock().remove(name),
        }
        Ok(())
    }
}

/// Tells whether there was such a file.
fn remove_file(path: &Path) -> io::Result<bool> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true),
    }
}

/// What no copy of a file has. Only Linux lets no program set the time of creation, and not all its file systems keep one.
fn identity(file: &fs::Metadata) -> String {
    let created = file.created().ok().filter(|_| cfg!(target_os = "linux"));
    let created = created.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    created.map_or(file.ino().into(), |time| time.as_nanos()).to_string()
}
