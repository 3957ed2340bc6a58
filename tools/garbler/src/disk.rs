//! The disk formats: real files are damaged, and must be refused or give data that was written.
//!
//! What is lost from the end of a log cannot be told from what a crash loses, so an earlier state is
//! accepted too. Bytes that come with a right checksum must only be decoded without harm.

use std::{collections::BTreeMap, fs, ops::ControlFlow, path::Path, sync::Arc, time::Duration};

use rand::{RngCore, SeedableRng, rngs::StdRng};
use tempfile::TempDir;
use weir_log::{LogDisk, SimulatedDisk};
use weir_store::engine::{Batch, Write};
use weir_store::{Engine, EngineError, MemoryEngine, Store};
use weir_store_rocks::RocksEngine;

use crate::backup::Backup;
use crate::cluster::{Cluster, Image, Machines};
use crate::{MAX_BYTES_PER_INPUT, SEPARATOR, Target, pieces, within_memory};

/// What the input is, by its first byte.
#[derive(Clone, Copy)]
enum Form {
    /// Damage to the segments of a voter that has no peer to copy from.
    Log,
    /// A segment's header and records, without their lengths and checksums.
    Segment,
    /// Damage to the files of a store that is closed.
    Store,
    /// A number and a value for one of the store's records.
    Record,
    /// Damage to the files of a backup.
    Backup,
    /// A backup's manifest.
    Manifest,
}

const FORMS: [Form; 6] =
    [Form::Log, Form::Segment, Form::Store, Form::Record, Form::Backup, Form::Manifest];
const DAMAGE_BYTES: usize = 7;
const ROWS: usize = 24;
const ENGINE_BYTES: u64 = 8 << 20;
/// Long enough for an election, and for a worker to join.
const START: Duration = Duration::from_secs(3);

pub type Files<Name> = Vec<(Name, Vec<u8>)>;
type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

pub struct Disk {
    segments: Files<u64>,
    store: MemoryEngine,
    /// What the store's files held after each flush, and before the first.
    states: Vec<Contents>,
    files: Files<String>,
    backup: Backup,
}

impl Disk {
    pub fn new() -> Self {
        let schema = [
            "CREATE TABLE t (id int PRIMARY KEY, body text CHECK (body <> ''), n numeric DEFAULT 1.5)",
            "CREATE MATERIALIZED VIEW v WITH (key = 'n') AS SELECT n, max(body) FROM t GROUP BY n",
        ];
        let rows = (0..ROWS).map(|id| format!("INSERT INTO t VALUES ({id}, '{}')", body(id)));
        let statements: Vec<_> = schema.map(String::from).into_iter().chain(rows).collect();
        let Image { mut logs, mut stores } = Image::after(&statements);
        let (log, store) = (logs.remove(0), stores.remove(0));
        let segments = Machines::new().run(async {
            let mut segments = Vec::new();
            for (number, length) in log.list().await.expect("it is in memory") {
                segments.push((number, log.read(number, 0..length).await.expect("it is listed")));
            }
            segments
        });
        let (states, files) = write_files(&contents(&store).expect("it is in memory"));
        Self { segments, store, states, files, backup: Backup::new() }
    }

    fn damage_log(&self, input: &[u8]) {
        let mut segments = self.segments.clone();
        damage(&mut segments, input);
        let Some(cluster) = start_on(segments, vec![MemoryEngine::default()]) else { return };
        let rows = cluster.machines.run(async {
            tokio::time::timeout(START, cluster.ready()).await.ok()?;
            cluster.session(0).await.query(b"SELECT id, body FROM t ORDER BY id").await
        });
        assert!(!input.is_empty() || rows.as_ref().map(Vec::len) == Some(ROWS), "rows were lost");
        for (id, row) in rows.into_iter().flatten().enumerate() {
            assert_eq!(row, [id.to_string(), body(id)], "damage to the log was taken for data");
        }
    }

    fn damage_store(&self, input: &[u8]) {
        let (folder, mut files) = (new_folder(), self.files.clone());
        damage(&mut files, input);
        fs::create_dir(folder.path().join("1")).expect("the folder is new");
        put_files(folder.path(), &files);
        let Ok(engine) = RocksEngine::open(folder.path(), ENGINE_BYTES) else { return };
        let Ok(found) = contents(&engine) else { return };
        assert!(!input.is_empty() || Some(&found) == self.states.last(), "rows were lost");
        assert!(self.states.contains(&found), "damage to the store was taken for data");
        let snapshot = engine.snapshot();
        for (key, value) in found {
            let is_right = snapshot.get(&key).map_or(true, |got| got == Some(value));
            assert!(is_right, "damage to the store hid a row");
        }
    }

    /// The keys and values of the store's records, which are all that opening it reads.
    fn records(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        let all = contents(&self.store).expect("it is in memory");
        all.into_iter().filter(|(key, _)| weir_store::is_record(key)).collect()
    }

    fn forge_record(&self, input: &[u8]) {
        let Some((nth, value)) = input.split_first() else { return };
        let (records, engine) = (self.records(), self.store.copy_of_disk());
        let (key, _) = &records[usize::from(*nth) % records.len()];
        engine.write(&Batch::from_iter([Write::Put(key, value)])).expect("it is in memory");
        _ = Store::open(Arc::new(engine)).map(|store| store.recovered());
    }
}

impl Target for Disk {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let (mut seeds, mut random) = (Vec::new(), StdRng::seed_from_u64(0));
        for form in [Form::Log, Form::Store, Form::Backup] {
            for count in (0..20).map(|nth: usize| nth.div_ceil(8)) {
                let mut input = vec![form as u8; 1 + count * DAMAGE_BYTES];
                random.fill_bytes(&mut input[1..]);
                seeds.push(input);
            }
        }
        for (_, segment) in &self.segments {
            let (header, mut rest) = segment.split_at(8);
            let mut parts = vec![header];
            while let Some(length) = rest.first_chunk().copied().map(u32::from_le_bytes) {
                parts.push(&rest.split_off(..8 + length as usize).expect("a whole record")[8..]);
            }
            for count in [4, 12, 24] {
                let parts = &parts[..parts.len().min(count)];
                seeds.push([vec![Form::Segment as u8], parts.join(SEPARATOR)].concat());
            }
        }
        for (nth, (_, value)) in (0..).zip(self.records()) {
            seeds.push([vec![Form::Record as u8, nth], value].concat());
        }
        seeds.push([&[Form::Manifest as u8], self.backup.manifest()].concat());
        seeds
    }

    fn feed(&mut self, input: &[u8]) {
        let Some((first, input)) = input.split_first() else { return };
        within_memory(MAX_BYTES_PER_INPUT, || match FORMS[usize::from(*first) % FORMS.len()] {
            Form::Log => self.damage_log(input),
            Form::Segment => forge_segment(input),
            Form::Store => self.damage_store(input),
            Form::Record => self.forge_record(input),
            Form::Backup => self.backup.check(|files| damage(files, input)),
            Form::Manifest => self.backup.check(|files| files[0].1 = input.to_vec()),
        });
    }
}

fn body(id: usize) -> String {
    format!("{id:03} ").repeat(60)
}

/// Does to `files` what each few bytes of `input` say.
fn damage<Name>(files: &mut Files<Name>, input: &[u8]) {
    for &[kind, file, a, b, c, d, amount] in input.as_chunks::<DAMAGE_BYTES>().0.iter().take(8) {
        let Some(file) = usize::from(file).checked_rem(files.len()) else { return };
        let bytes = &mut files[file].1;
        let place = |pair| usize::from(u16::from_le_bytes(pair)).checked_rem(bytes.len());
        let (Some(at), Some(from)) = (place([a, b]), place([c, d])) else { continue };
        let length = (usize::from(amount) + 1).min(bytes.len() - at.max(from));
        match kind % 8 {
            0 | 1 => bytes[at] ^= 1 << (amount % 8),
            2 => bytes[at..][..length].fill(0),
            3 => bytes[at..][..length].fill(c),
            // A write that went to the wrong place, within the file or beyond its end.
            4 => bytes.copy_within(from..from + length, at),
            5 => bytes.extend_from_within(from..),
            6 => bytes.truncate(at),
            _ => drop(files.remove(file)),
        }
    }
}

/// `None` if the voter refuses its disk.
fn start_on(segments: Files<u64>, stores: Vec<MemoryEngine>) -> Option<Cluster> {
    let (machines, log) = (Machines::new(), SimulatedDisk::new(0));
    for (number, bytes) in segments {
        machines.run(log.append(number, 0, vec![bytes.into()])).expect("it is in memory");
    }
    Cluster::start(Image { logs: vec![log], stores }, machines).ok()
}

fn forge_segment(input: &[u8]) {
    let mut pieces = pieces(input);
    let mut segment = pieces.next().unwrap_or_default().to_vec();
    for body in pieces {
        segment.extend([body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes).concat());
        segment.extend(body);
    }
    start_on(vec![(0, segment)], Vec::new());
}

/// The records, and the rows of every index that a small cluster has.
fn contents(engine: &dyn Engine) -> Result<Contents, EngineError> {
    let mut all = Contents::new();
    engine.snapshot().scan_between((&[0], &[u8::MAX]), false, &mut |key, value| {
        all.insert(key.into(), value.into());
        ControlFlow::Continue(())
    })?;
    Ok(all)
}

/// Writes `all` to a real engine in two flushes, the second of which also deletes.
fn write_files(all: &Contents) -> (Vec<Contents>, Files<String>) {
    let folder = new_folder();
    let engine = RocksEngine::open(folder.path(), ENGINE_BYTES).expect("it is new");
    let puts = || all.iter().map(|(key, value)| Write::Put(key, value));
    let deletes = all.keys().step_by(5).map(|key| Write::Delete(key));
    let mut states = vec![Contents::new()];
    for batch in [puts().step_by(2).collect(), puts().skip(1).step_by(2).chain(deletes).collect()] {
        engine.write(&batch).and_then(|()| engine.flush()).expect("the disk is sound so far");
        states.push(contents(&engine).expect("the disk is sound so far"));
    }
    drop(engine);
    (states, get_files(folder.path()))
}

/// In memory where there is such a place, since opening an engine syncs several times.
pub fn new_folder() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).expect("a temporary folder")
}

/// The files that an engine reads.
fn get_files(root: &Path) -> Files<String> {
    let entries = fs::read_dir(root.join("1")).expect("the engine has a first generation");
    let read = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok().filter(|name| !name.starts_with("LO"))?;
        Some((name, fs::read(entry.path()).ok()?))
    };
    let mut files: Vec<_> = entries.flatten().filter_map(read).collect();
    files.sort();
    files
}

fn put_files(root: &Path, files: &Files<String>) {
    for (name, bytes) in files {
        fs::write(root.join("1").join(name), bytes).expect("the folder has room");
    }
}
