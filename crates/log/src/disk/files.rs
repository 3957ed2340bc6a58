//! A [`LogDisk`] on a directory of real files.
//!
//! An fsync that must save a new length takes a second write, or a commit of the file system's journal. So small appends
//! mostly go over zeros that an earlier one has left. Those end at [`SEGMENT_BYTES`], so a closed segment has none.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{io, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use weir_net::Host;
use weir_types::Position;

use super::LogDisk;
use crate::{FolderMark, MarkFiles};

const SEGMENT_BYTES: u64 = 16 << 20;
/// A small append that passes a multiple of this leaves zeros up to the next.
const STRIDE_BYTES: u64 = 128 << 10;
const _: () = assert!(SEGMENT_BYTES.is_multiple_of(STRIDE_BYTES));
/// Zeros are written a page at a time. The kernel would keep more as one unit, and go through all of it at each fsync.
const PAGE_BYTES: u64 = 4 << 10;
/// How the folders are named in which a worker keeps entries that the log has lost.
pub const PARTED_PREFIX: &str = "parted-at-";
const SUFFIX: &str = ".log";
/// The file that has a page for each slot.
const WATERMARK: &str = "watermark";
/// The machine, or the process, has too many open files. These have no `io::ErrorKind`.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;
const DESCRIPTOR_RETRY: Duration = Duration::from_millis(100);

/// A directory of segment files.
pub struct FileDisk {
    host: Host,
    directory: Arc<Path>,
    mark: FolderMark,
}

impl FileDisk {
    /// Uses `directory`, creating it if need be.
    pub fn open(host: Host, directory: impl Into<PathBuf>) -> io::Result<Self> {
        let directory = std::path::absolute(directory.into())?;
        create_durable_directory(&directory)?;
        let mark = FolderMark::open(&directory, !segments_in(&directory)?.is_empty())?;
        Ok(Self { host, directory: directory.into(), mark })
    }

    /// Uses `directory` for a worker's copy of the log. It is created when it is first written to, and has no mark on the disk.
    pub fn for_copy(host: Host, directory: &Path) -> Self {
        let mark = FolderMark::open_in(MarkFiles::simulated(), false).expect("it is in memory");
        Self { host, directory: directory.into(), mark }
    }

    async fn with_file<T: Send + 'static>(
        &self,
        segment: u64,
        work: impl FnOnce(&Path, &Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let directory = self.directory.clone();
        let path = segment_path(&directory, segment);
        self.host.blocking(move || work(&path, &directory)).await
    }
}

#[async_trait]
impl LogDisk for FileDisk {
    fn segment_bytes(&self) -> u64 {
        SEGMENT_BYTES
    }

    fn mark(&self) -> FolderMark {
        self.mark.clone()
    }

    async fn list(&self) -> io::Result<Vec<(u64, u64)>> {
        let directory = self.directory.clone();
        let list =
            move || if directory.try_exists()? { segments_in(&directory) } else { Ok(Vec::new()) };
        self.host.blocking(list).await
    }

    async fn read(&self, segment: u64, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.with_file(segment, move |path, _| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            patiently(|| File::open(path))?.read_exact_at(&mut bytes, range.start)?;
            Ok(bytes)
        })
        .await
    }

    async fn append(&self, segment: u64, end: u64, pieces: Vec<Bytes>) -> io::Result<()> {
        self.with_file(segment, move |path, directory| {
            if (segment, end) == (0, 0) {
                create_durable_directory(directory)?;
            }
            let file = patiently(|| {
                File::options().write(true).create(end == 0).truncate(false).open(path)
            })?;
            let mut offset = end;
            for piece in pieces {
                file.write_all_at(&piece, offset)?;
                offset += piece.len() as u64;
            }
            if is_due_for_zeros(end..offset) {
                // They only save time. If the disk has failed, the fsync says so.
                let _ = write_zeros(&file, offset..offset.next_multiple_of(STRIDE_BYTES));
            }
            file.sync_data().map_err(failed_sync)?;
            if end == 0 { sync_directory(directory) } else { Ok(()) }
        })
        .await
    }

    async fn space(&self) -> Option<(u64, u64)> {
        let directory = self.directory.clone();
        let found = self.host.blocking(move || rustix::fs::statvfs(&*directory)).await.ok()?;
        let bytes = |blocks: u64| blocks.saturating_mul(found.f_frsize);
        (found.f_blocks > 0).then(|| (bytes(found.f_bavail), bytes(found.f_blocks)))
    }

    async fn rewrite(&self, segment: u64, offset: u64, bytes: Bytes) -> io::Result<()> {
        self.append(segment, offset, vec![bytes]).await
    }

    async fn cut(&self, segment: u64, length: u64) -> io::Result<()> {
        self.with_file(segment, move |path, _| {
            let file = patiently(|| File::options().write(true).open(path))?;
            file.set_len(length)?;
            file.sync_all().map_err(failed_sync)
        })
        .await
    }

    async fn remove(&self, segment: u64) -> io::Result<()> {
        self.with_file(segment, |path, directory| {
            fs::remove_file(path)?;
            sync_directory(directory)
        })
        .await
    }

    async fn set_aside(&self, end: Position) -> io::Result<()> {
        let directory = self.directory.clone();
        let rename = move || {
            let parts = directory.parent().zip(directory.file_name());
            let (folder, name) = parts.ok_or(io::ErrorKind::InvalidInput)?;
            let aside = folder.join(parted_name(folder, end));
            create_durable_directory(&aside)?;
            fs::rename(&directory, aside.join(name)).inspect_err(|_| _ = fs::remove_dir(&aside))?;
            sync_directory(&aside).and_then(|()| sync_directory(folder))
        };
        self.host.blocking(rename).await
    }

    async fn watermarks(&self) -> io::Result<[Vec<u8>; 2]> {
        let path = self.directory.join(WATERMARK);
        let mut first = match self.host.blocking(move || patiently(|| fs::read(&path))).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let second = first.split_off(first.len().min(PAGE_BYTES as usize));
        Ok([first, second])
    }

    async fn set_watermark(&self, slot: usize, bytes: Vec<u8>) -> io::Result<()> {
        let directory = self.directory.clone();
        let write = move || {
            let path = directory.join(WATERMARK);
            if !path.try_exists()? {
                create_durable_directory(&directory)?;
            }
            let file =
                patiently(|| File::options().write(true).create(true).truncate(false).open(&path))?;
            if file.metadata()?.len() == 0 {
                sync_directory(&directory)?;
            }
            file.write_all_at(&bytes, slot as u64 * PAGE_BYTES)?;
            file.sync_data().map_err(failed_sync)
        };
        self.host.blocking(write).await
    }
}

/// A name that is free in a worker's `folder`, for its entries up to `end`.
pub fn parted_name(folder: &Path, end: Position) -> String {
    let mut names = (0..).map(|n| format!("{PARTED_PREFIX}{}-{n}", end.0));
    names.find(|name| !folder.join(name).exists()).expect("there is no end of names")
}

pub(crate) fn segment_path(directory: &Path, segment: u64) -> PathBuf {
    directory.join(format!("{segment:012}{SUFFIX}"))
}

/// The number and the length of each segment, in order. Other entries, such as `lost+found`, are not the log's.
pub(crate) fn segments_in(directory: &Path) -> io::Result<Vec<(u64, u64)>> {
    let mut segments = Vec::new();
    for file in patiently(|| fs::read_dir(directory))? {
        let file = file?;
        let name = file.file_name();
        let number = name.to_str().and_then(|name| name.strip_suffix(SUFFIX)?.parse().ok());
        if let Some(number) = number {
            segments.push((number, file.metadata()?.len()));
        }
    }
    segments.sort_unstable();
    Ok(segments)
}

fn is_due_for_zeros(Range { start, end }: Range<u64>) -> bool {
    end - start <= STRIDE_BYTES / 4
        && start / STRIDE_BYTES < end / STRIDE_BYTES
        && end < SEGMENT_BYTES
}

fn write_zeros(file: &File, Range { mut start, end }: Range<u64>) -> io::Result<()> {
    while start < end {
        let length = PAGE_BYTES - start % PAGE_BYTES;
        file.write_all_at(&[0; PAGE_BYTES as usize][..length as usize], start)?;
        start += length;
    }
    Ok(())
}

/// Creates `directory` if need be, and makes the names in it and the path to it durable.
///
/// A directory can be lost with all that is in it, until the one that names it is synced. That it exists already
/// proves nothing: an operator may have just made it, or a process that was killed before its sync.
pub fn create_durable_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let device = fs::metadata(directory)?.dev();
    for ancestor in directory.canonicalize()?.ancestors() {
        if fs::metadata(ancestor)?.dev() != device {
            break;
        }
        match sync_directory(ancestor) {
            // One that this user may not read was set up by another.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            synced => synced?,
        }
    }
    Ok(())
}

/// Opens something once there is a descriptor for it. Having none says nothing about the disk.
fn patiently<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error) if matches!(error.raw_os_error(), Some(ENFILE | EMFILE)) => {
                tracing::warn!(%error, "the log is waiting for a file descriptor");
                std::thread::sleep(DESCRIPTOR_RETRY);
            }
            opened => return opened,
        }
    }
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    patiently(|| File::open(directory))?.sync_all().map_err(failed_sync)
}

/// Hides the error's kind: the kernel may have dropped the pages, so it must never be retried.
fn failed_sync(error: io::Error) -> io::Error {
    io::Error::other(format!("fsync failed: {error}"))
}

#[test]
fn a_new_volume_is_not_taken_for_the_original_folder() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("lost+found")).unwrap();
    let disk = FileDisk::open(Host::real(), directory.path()).unwrap();
    assert!(!disk.mark().provenance().is_original);
}

#[tokio::test]
async fn small_appends_seldom_lengthen_a_segment_and_a_closed_one_has_no_zeros() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(Host::real(), directory.path()).unwrap();
    let mut written = vec![1; (SEGMENT_BYTES - 2 * STRIDE_BYTES - 1) as usize];
    disk.append(0, 0, vec![written.clone().into()]).await.unwrap();
    let mut lengths = std::collections::BTreeSet::new();
    while written.len() < SEGMENT_BYTES as usize {
        let piece = vec![2 + lengths.len() as u8; 9_000];
        disk.append(0, written.len() as u64, vec![piece.clone().into()]).await.unwrap();
        written.extend(piece);
        lengths.insert(disk.list().await.unwrap()[0].1);
    }
    assert_eq!(lengths.len(), 3);
    assert!(disk.read(0, 0..*lengths.last().unwrap()).await.unwrap() == written);
}
