//! A backup in a folder of this machine. Rows and verifiers are for its owner alone.

use std::fmt;
use std::fs::{self, DirBuilder, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::PathBuf;

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};

use super::{CHUNK_BYTES, Chunks, Place, Upload};

pub struct Folder(pub PathBuf);

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.display().fmt(f)
    }
}

impl Folder {
    /// `None` if it exists.
    fn new_file(&self, name: &str) -> Result<Option<File>> {
        let path = self.0.join(name);
        match File::options().write(true).create_new(true).mode(0o600).open(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(None),
            file => file.map(Some).with_context(|| format!("cannot make {}", path.display())),
        }
    }
}

#[async_trait]
impl Place for Folder {
    async fn is_empty(&self, except: Option<&str>) -> Result<bool> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        made.with_context(|| format!("cannot make {self}"))?;
        Ok(fs::read_dir(&self.0)?
            .all(|it| it.is_ok_and(|it| except.is_some_and(|name| it.file_name() == name))))
    }

    fn overwrites(&self) -> bool {
        false
    }

    fn create(&self, name: &str) -> Result<Box<dyn Upload>> {
        Ok(Box::new(self.new_file(name)?.context("another backup is being made there")?))
    }

    async fn publish(&self, name: &str, bytes: Vec<u8>) -> Result<bool> {
        let (draft, folder) = (format!("{name}.new"), self.0.canonicalize()?);
        // Only whoever has made the draft can give a file that name.
        let Some(mut file) = self.new_file(&draft)? else { return Ok(false) };
        if folder.join(name).try_exists()? {
            fs::remove_file(folder.join(draft))?;
            return Ok(false);
        }
        file.write_all(&bytes)?;
        file.sync_all()?;
        File::open(&folder)?.sync_all()?;
        fs::rename(folder.join(draft), folder.join(name))?;
        // Any of the folders above may be new, and one that cannot be opened is not.
        let mut folders = folder.ancestors().map_while(|dir| File::open(dir).ok());
        folders.try_for_each(|dir| dir.sync_all())?;
        Ok(true)
    }

    async fn open(&self, name: &str) -> Result<Option<Chunks>> {
        let mut file = match File::open(self.0.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let chunks = std::iter::from_fn(move || {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            match (&mut file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk) {
                Ok(0) => None,
                read => Some(read.map(|_| chunk.into()).map_err(Into::into)),
            }
        });
        Ok(Some(stream::iter(chunks).boxed()))
    }

    async fn remove(&self, names: Vec<String>) -> Result<()> {
        let paths = names.into_iter().map(|name| self.0.join(name));
        Ok(paths.filter(|path| path.exists()).try_for_each(fs::remove_file)?)
    }
}

#[async_trait]
impl Upload for File {
    async fn push(&mut self, bytes: Bytes) -> Result<()> {
        Ok(self.write_all(&bytes)?)
    }

    async fn finish(&mut self) -> Result<()> {
        Ok(self.sync_all()?)
    }
}
