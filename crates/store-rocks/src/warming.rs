//! Reads each of the store's files into the kernel's cache, once, while the machine has memory that nothing uses.
//!
//! RocksDB drops a parcel's files from that cache as it writes them, and a machine that has restarted has none there. Lookups
//! would bring them in by a wait for the disk at each block. See `journal/cold-reads.md`.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use weir_types::HashMap;

/// What one call reads.
const STEP_BYTES: u64 = 16 << 20;
/// One part in this many of the machine's memory is left free, so nothing is evicted for this.
const FREE_SHARE: u64 = 16;

/// How much of each file has been read, by its name.
#[derive(Default)]
pub struct Warming(HashMap<String, u64>);

impl Warming {
    /// Goes a little further through `files` of `folder`, each with its size, and says how many bytes it read.
    pub fn advance(&mut self, folder: &Path, files: impl Iterator<Item = (String, u64)>) -> u64 {
        let (known, mut left) = (std::mem::take(&mut self.0), STEP_BYTES);
        for (name, size) in files {
            let from = known.get(&name).map_or(0, |&done| done.min(size));
            let bytes = left.min(size - from);
            if bytes > 0 {
                // A compaction may have removed it, and damage is for the scrub to find.
                let _ = read(&folder.join(name.trim_start_matches('/')), from, bytes);
            }
            left -= bytes;
            self.0.insert(name, from + bytes);
        }
        STEP_BYTES - left
    }
}

fn read(path: &Path, from: u64, bytes: u64) -> io::Result<u64> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(from))?;
    // On Linux this copies nothing.
    io::copy(&mut file.take(bytes), &mut File::options().write(true).open("/dev/null")?)
}

pub fn has_idle_memory() -> bool {
    let account = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let kib = |name| {
        let line = account.lines().find_map(|line| line.strip_prefix(name))?;
        line.split_whitespace().next()?.parse::<u64>().ok()
    };
    kib("MemFree:").zip(kib("MemTotal:")).is_some_and(|(free, all)| free > all / FREE_SHARE)
}

#[test]
fn each_file_is_read_once_and_a_step_at_a_time() {
    let (folder, mut warming) = (tempfile::tempdir().unwrap(), Warming::default());
    fs::write(folder.path().join("a"), [0; 100]).unwrap();
    let files = [("/a".to_string(), 100), ("/removed".to_string(), STEP_BYTES)];
    let steps = [(); 3].map(|()| warming.advance(folder.path(), files.clone().into_iter()));
    assert_eq!(steps, [STEP_BYTES, 100, 0]);
}
