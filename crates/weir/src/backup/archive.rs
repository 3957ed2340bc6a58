//! A backup's folder: the rows of each table in COPY's text format, and a manifest.
//!
//! The manifest appears last, by a rename, once all that it names is durable. So a folder is a whole
//! backup exactly if it has one, and every byte of it is under a checksum.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const FORMAT: u32 = 1;
const MANIFEST: &str = "manifest.json";
const CHUNK_BYTES: usize = 64 << 10;

/// What a backup holds.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The position in the source's log that all of it is true at.
    pub position: i64,
    /// The version of the `weir` that made it.
    pub made_by: String,
    /// The name of each table, as SQL.
    pub tables: Vec<String>,
    pub parts: Vec<Part>,
    /// What sets the sequences and the cluster's settings.
    pub statements: Vec<String>,
    /// The schema and the roles, as only a worker can read them.
    pub image: String,
}

/// A file with some whole rows of one table.
#[derive(Serialize, Deserialize)]
pub struct Part {
    pub table: String,
    pub file: String,
    pub rows: u64,
    pub bytes: u64,
    sha256: String,
}

#[derive(Serialize, Deserialize)]
struct Sealed {
    format: u32,
    /// Of `backup`, as compact JSON.
    sha256: String,
    backup: Manifest,
}

/// What every format begins with.
#[derive(Deserialize)]
struct Header {
    format: u32,
}

impl Manifest {
    pub fn rows(&self) -> u64 {
        self.parts.iter().map(|part| part.rows).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).sum()
    }

    fn checksum(&self) -> Result<String> {
        Ok(format!("{:x}", Sha256::digest(serde_json::to_vec(self)?)))
    }
}

/// The folder of one backup.
#[derive(Clone)]
pub struct Archive(PathBuf);

impl Archive {
    /// Takes a folder that is empty or does not exist.
    pub fn create(dir: &Path) -> Result<Archive> {
        let name = dir.display();
        let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
        made.with_context(|| format!("cannot make {name}"))?;
        ensure!(fs::read_dir(dir)?.next().is_none(), "{name} is not empty");
        Ok(Archive(dir.canonicalize()?))
    }

    /// Reads the manifest of a whole backup.
    pub fn open(dir: &Path) -> Result<(Archive, Manifest)> {
        let name = dir.display();
        let json = match fs::read(dir.join(MANIFEST)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!("{name} is not a complete backup: it has no {MANIFEST}")
            }
            json => json.with_context(|| format!("cannot read {name}/{MANIFEST}"))?,
        };
        let damaged = || format!("{MANIFEST} is damaged");
        let Header { format } = serde_json::from_slice(&json).with_context(damaged)?;
        ensure!(format == FORMAT, "{name} is in format {format}, and this version reads {FORMAT}");
        let sealed: Sealed = serde_json::from_slice(&json).with_context(damaged)?;
        ensure!(sealed.sha256 == sealed.backup.checksum()?, damaged());
        Ok((Archive(dir.to_owned()), sealed.backup))
    }

    /// Begins the `number`-th part.
    pub fn write(&self, number: usize, table: &str) -> Result<PartWriter> {
        let (table, file) = (table.to_owned(), file_of(number));
        let output = BufWriter::with_capacity(CHUNK_BYTES, self.new_file(&file)?);
        let part = Part { table, file, rows: 0, bytes: 0, sha256: String::new() };
        Ok(PartWriter { part, output, digest: Sha256::new() })
    }

    /// Removes those of the first `count` parts that have been begun, and are not to be `kept`.
    pub fn discard(&self, count: usize, kept: &[Part]) -> Result<()> {
        let kept = BTreeSet::from_iter(kept.iter().map(|part| &part.file));
        let paths =
            (0..count).map(file_of).filter(|it| !kept.contains(it)).map(|it| self.0.join(it));
        Ok(paths.filter(|path| path.exists()).try_for_each(fs::remove_file)?)
    }

    /// Makes the folder a backup, for good.
    pub fn seal(&self, backup: Manifest) -> Result<()> {
        let sealed = Sealed { format: FORMAT, sha256: backup.checksum()?, backup };
        let draft = format!("{MANIFEST}.new");
        let mut file = self.new_file(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(&sealed)?)?;
        file.sync_all()?;
        File::open(&self.0)?.sync_all()?;
        fs::rename(self.0.join(draft), self.0.join(MANIFEST))?;
        // Any of the folders above may be new, and one that cannot be opened is not.
        let mut folders = self.0.ancestors().map_while(|dir| File::open(dir).ok());
        Ok(folders.try_for_each(|dir| dir.sync_all())?)
    }

    /// Passes on all of `part`, and only then fails if it is not what was written.
    pub async fn read(
        &self,
        part: &Part,
        mut take: impl AsyncFnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        let unreadable = || format!("cannot read {}, of {}", part.file, part.table);
        let mut file = File::open(self.0.join(&part.file)).with_context(unreadable)?;
        let (mut buffer, mut digest) = (vec![0; CHUNK_BYTES], Sha256::new());
        while let length @ 1.. = file.read(&mut buffer).with_context(unreadable)? {
            digest.update(&buffer[..length]);
            take(Bytes::copy_from_slice(&buffer[..length])).await?;
        }
        let is_intact = format!("{:x}", digest.finalize()) == part.sha256;
        ensure!(is_intact, "{}, of {}, is damaged", part.file, part.table);
        Ok(())
    }

    /// Rows and verifiers are for the owner alone.
    fn new_file(&self, name: &str) -> Result<File> {
        let path = self.0.join(name);
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
        file.with_context(|| format!("cannot make {}", path.display()))
    }
}

fn file_of(part: usize) -> String {
    format!("{part:06}.copy")
}

/// A part that is being written.
pub struct PartWriter {
    part: Part,
    output: BufWriter<File>,
    digest: Sha256,
}

impl PartWriter {
    /// Appends a row, and gives the part's length.
    pub fn push(&mut self, row: &[u8]) -> Result<u64> {
        self.output.write_all(row)?;
        self.digest.update(row);
        self.part.rows += 1;
        self.part.bytes += row.len() as u64;
        Ok(self.part.bytes)
    }

    /// Returns once the part is durable.
    pub fn finish(mut self) -> Result<Part> {
        self.output.flush()?;
        self.output.get_ref().sync_all()?;
        Ok(Part { sha256: format!("{:x}", self.digest.finalize()), ..self.part })
    }
}
