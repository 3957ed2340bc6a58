//! A backup's files: the rows of each table in COPY's text format, as a rule under zstd, and a manifest.
//!
//! The manifest appears last and at once, when all that it names is durable. So a [`Place`] has a whole
//! backup exactly if it has one, and every byte of it is under a checksum.
//!
//! A run *claims* its place before it writes, by a file that only one can make, and removes only files that it has made.

mod folder;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io::Write;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use weir_net::Host;
use zstd::stream::raw::{Decoder, Operation};
use zstd::stream::write::Encoder;

pub use self::folder::Folder;

/// That of a backup with no compressed part, which release 0.3 can read.
const PLAIN_FORMAT: u32 = 1;
const FORMAT: u32 = 2;
const MANIFEST: &str = "manifest.json";
const CLAIM: &str = "unfinished";
const COMPRESSED: &str = ".zst";
/// Quick enough that a session's worker stays its limit.
const ZSTD_LEVEL: i32 = 1;
const CHUNK_BYTES: usize = 64 << 10;

/// The bytes of a file, in order.
pub type Chunks = BoxStream<'static, Result<Bytes>>;

/// Where the files of one backup are.
#[async_trait]
pub trait Place: Display + Send + Sync {
    /// Whether it has no files, other than one called `except`.
    async fn is_empty(&self, except: Option<&str>) -> Result<bool>;
    /// Whether [`create`](Self::create) would replace a file that exists. Otherwise it fails.
    fn overwrites(&self) -> bool;
    fn create(&self, name: &str) -> Result<Box<dyn Upload>>;
    /// Makes a whole file appear at once, and for good. Says false if another has that name.
    async fn publish(&self, name: &str, bytes: Vec<u8>) -> Result<bool>;
    /// `None` if there is no such file.
    async fn open(&self, name: &str) -> Result<Option<Chunks>>;
    /// Removes those of the files that exist.
    async fn remove(&self, names: Vec<String>) -> Result<()>;
}

impl dyn Place {
    /// The whole of a file, if it exists.
    pub async fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let Some(chunks) = self.open(name).await? else { return Ok(None) };
        chunks.map_ok(Vec::from).try_concat().await.map(Some)
    }
}

/// A file that is being written.
#[async_trait]
pub trait Upload: Send {
    async fn push(&mut self, bytes: Bytes) -> Result<()>;
    /// Returns once the file is durable.
    async fn finish(&mut self) -> Result<()>;
}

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
    /// Of the rows, before they were compressed.
    pub bytes: u64,
    /// Of the file.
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

    /// The oldest that can hold it.
    fn format(&self) -> u32 {
        if self.parts.iter().any(Part::is_compressed) { FORMAT } else { PLAIN_FORMAT }
    }
}

impl Part {
    fn is_compressed(&self) -> bool {
        self.file.ends_with(COMPRESSED)
    }
}

/// The files of one backup.
#[derive(Clone)]
pub struct Archive {
    place: Arc<dyn Place>,
    /// Empty if the backup is only read.
    run: Arc<Run>,
}

/// One run of `weir backup`.
#[derive(Default)]
struct Run {
    /// What its claim holds.
    id: String,
    suffix: &'static str,
    /// The files of all the parts that it has begun. No name is used twice, since a removal may take effect late.
    begun: Mutex<Vec<String>>,
}

impl Archive {
    /// Claims a place that is empty or does not exist.
    pub async fn create(place: Arc<dyn Place>, compresses: bool) -> Result<Archive> {
        let suffix = if compresses { COMPRESSED } else { "" };
        let id = format!("{:08x}", Host::real().random() as u32);
        let is_claimed =
            place.is_empty(None).await? && place.publish(CLAIM, id.clone().into()).await?;
        ensure!(is_claimed, "{place} is not empty");
        // A whole backup may have been made since the first look.
        if !place.is_empty(Some(CLAIM)).await? {
            place.remove(vec![CLAIM.to_owned()]).await?;
            bail!("{place} is not empty");
        }
        Ok(Archive { place, run: Arc::new(Run { id, suffix, ..Run::default() }) })
    }

    /// Reads the manifest of a whole backup.
    pub async fn open(place: Arc<dyn Place>) -> Result<(Archive, Manifest)> {
        let unreadable = || format!("cannot read {place}/{MANIFEST}");
        let Some(json) = place.read(MANIFEST).await.with_context(unreadable)? else {
            bail!("{place} is not a complete backup: it has no {MANIFEST}")
        };
        let damaged = || format!("{MANIFEST} is damaged");
        let Header { format } = serde_json::from_slice(&json).with_context(damaged)?;
        ensure!(
            (PLAIN_FORMAT..=FORMAT).contains(&format),
            "{place} is in format {format}, and this version reads up to {FORMAT}"
        );
        let Sealed { sha256, backup, .. } = serde_json::from_slice(&json).with_context(damaged)?;
        ensure!(sha256 == backup.checksum()? && format == backup.format(), damaged());
        Ok((Archive { place, run: Arc::default() }, backup))
    }

    /// Begins the next part.
    pub fn write(&self, table: &str) -> Result<PartWriter> {
        let Run { id, suffix, begun } = &*self.run;
        let mut begun = begun.lock().expect("nothing panics with it");
        let prefix = if self.place.overwrites() { format!("{id}-") } else { String::new() };
        let (table, file) = (table.to_owned(), format!("{prefix}{:06}.copy{suffix}", begun.len()));
        let upload = self.place.create(&file)?;
        begun.push(file.clone());
        let part = Part { table, file, rows: 0, bytes: 0, sha256: String::new() };
        let encoder = part.is_compressed().then(|| Encoder::new(Vec::new(), ZSTD_LEVEL));
        Ok(PartWriter {
            upload,
            part,
            rows: Vec::new(),
            encoder: encoder.transpose()?,
            digest: Sha256::new(),
        })
    }

    /// Removes the parts that have been begun, and are not to be `kept`.
    pub async fn discard(&self, kept: &[Part]) -> Result<()> {
        if !self.place.overwrites() {
            self.ensure_claimed().await?;
        }
        let kept = BTreeSet::from_iter(kept.iter().map(|part| &part.file));
        let mut files = self.run.begun.lock().expect("nothing panics with it").clone();
        files.retain(|it| !kept.contains(it));
        self.place.remove(files).await
    }

    /// Fails if the place has been emptied, after which another run may have made files with the names of this one's.
    async fn ensure_claimed(&self) -> Result<()> {
        let is_claimed =
            self.place.read(CLAIM).await?.is_some_and(|it| it == self.run.id.as_bytes());
        ensure!(is_claimed, "{} was emptied while this backup was being made", self.place);
        Ok(())
    }

    /// Makes it a backup, for good.
    pub async fn seal(&self, backup: Manifest) -> Result<()> {
        let sealed = Sealed { format: backup.format(), sha256: backup.checksum()?, backup };
        self.ensure_claimed().await?;
        let is_first = self.place.publish(MANIFEST, serde_json::to_vec_pretty(&sealed)?).await?;
        ensure!(is_first, "another backup has been made there meanwhile");
        // The backup is whole with or without that file.
        let _ = self.place.remove(vec![CLAIM.to_owned()]).await;
        Ok(())
    }

    /// Passes on the rows of `part`. It may pass on all before it fails because they are not what was written.
    pub async fn read(
        &self,
        part: &Part,
        mut take: impl AsyncFnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        let unreadable = || format!("cannot read {}, of {}", part.file, part.table);
        let damaged = || format!("{}, of {}, is damaged", part.file, part.table);
        let chunks = self.place.open(&part.file).await.with_context(unreadable)?;
        let mut chunks = chunks.context("there is no such file").with_context(unreadable)?;
        let mut decoder = part.is_compressed().then(Decoder::new).transpose()?;
        let (mut digest, mut buffer, mut length) = (Sha256::new(), vec![0; CHUNK_BYTES], 0);
        while let Some(mut chunk) = chunks.try_next().await.with_context(unreadable)? {
            digest.update(&chunk);
            loop {
                let rows = match &mut decoder {
                    None => chunk.split_to(chunk.len().min(CHUNK_BYTES)),
                    Some(decoder) => {
                        let step = decoder.run_on_buffers(&chunk, &mut buffer);
                        let step = step.with_context(damaged)?;
                        chunk = chunk.slice(step.bytes_read..);
                        Bytes::copy_from_slice(&buffer[..step.bytes_written])
                    }
                };
                length += rows.len() as u64;
                ensure!(length <= part.bytes, damaged());
                match (rows.is_empty(), chunk.is_empty()) {
                    (true, true) => break,
                    (true, false) => {}
                    (false, _) => take(rows).await?,
                }
            }
        }
        let is_intact = format!("{:x}", digest.finalize()) == part.sha256;
        ensure!(is_intact && length == part.bytes, damaged());
        Ok(())
    }
}

/// A part that is being written.
pub struct PartWriter {
    part: Part,
    /// Those that have yet to be passed on.
    rows: Vec<u8>,
    encoder: Option<Encoder<'static, Vec<u8>>>,
    digest: Sha256,
    upload: Box<dyn Upload>,
}

impl PartWriter {
    /// Appends a row, and gives the length of the part's rows.
    pub async fn push(&mut self, row: &[u8]) -> Result<u64> {
        self.rows.extend(row);
        self.part.rows += 1;
        self.part.bytes += row.len() as u64;
        if self.rows.len() >= CHUNK_BYTES {
            self.pass_on(false).await?;
        }
        Ok(self.part.bytes)
    }

    /// Returns once the part is durable.
    pub async fn finish(mut self) -> Result<Part> {
        self.pass_on(true).await?;
        self.upload.finish().await.with_context(|| format!("cannot write {}", self.part.file))?;
        Ok(Part { sha256: format!("{:x}", self.digest.finalize()), ..self.part })
    }

    async fn pass_on(&mut self, is_last: bool) -> Result<()> {
        let mut bytes = std::mem::take(&mut self.rows);
        if let Some(encoder) = &mut self.encoder {
            encoder.write_all(&bytes)?;
            if is_last {
                encoder.do_finish()?;
            }
            bytes = std::mem::take(encoder.get_mut());
        }
        self.digest.update(&bytes);
        let pushed = self.upload.push(bytes.into()).await;
        pushed.with_context(|| format!("cannot write {}", self.part.file))
    }
}
