//! Damage to RocksDB's manifest must cost no table, and a crash must not be taken for damage.

use std::fs;
use std::path::{Path, PathBuf};

use weir_store::engine::{Batch, Engine, Write};
use weir_store_rocks::RocksEngine;

const MEMORY: u64 = 8 << 20;
/// Too few for a compaction.
const TABLES: u8 = 3;
/// The manifest and its copy.
const BOTH: &[&str] = &["MANIFEST", "SEALED"];

fn files(directory: &Path, part: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(directory).unwrap().map(Result::unwrap);
    all.filter(|it| it.file_name().to_str().unwrap().contains(part)).map(|it| it.path()).collect()
}

/// Flushes some tables, has `alter` change some files, and opens the store again. Says whether that set it aside.
/// `alter` is also given the manifest's length before each flush.
fn is_set_aside(key_bytes: usize, names: &[&str], alter: impl Fn(&mut Vec<u8>, &[usize])) -> bool {
    let root = tempfile::tempdir().unwrap();
    let open = || RocksEngine::open(root.path(), MEMORY).unwrap();
    let (engine, store, mut starts) = (open(), root.path().join("1"), Vec::new());
    let keys = Vec::from_iter((1..=TABLES).map(|table| vec![table; key_bytes]));
    for key in &keys {
        starts.push(fs::read(&files(&store, "MANIFEST")[0]).unwrap().len());
        engine.write(&Batch::from_iter([Write::Put(key, b"")])).unwrap();
        engine.flush().unwrap();
    }
    drop(engine);
    for path in names.iter().filter_map(|name| files(&store, name).into_iter().min()) {
        let mut bytes = fs::read(&path).unwrap();
        alter(&mut bytes, &starts);
        fs::write(path, bytes).unwrap();
    }

    let (rows, aside) = (open().snapshot(), root.path().join("corrupt-1"));
    let kept = match aside.exists() {
        true => files(&aside, ".sst").len(),
        false => keys.iter().filter_map(|key| rows.get(key).unwrap()).count(),
    };
    assert_eq!(kept, usize::from(TABLES), "tables were deleted");
    aside.exists()
}

#[test]
fn a_record_that_seems_too_long_is_no_torn_tail() {
    for flush in 0..usize::from(TABLES) {
        assert!(is_set_aside(1, BOTH, |bytes, starts| bytes[starts[flush] + 5] ^= 0x40));
    }
}

#[test]
fn nor_is_a_flush_that_has_been_zeroed_or_cut_off() {
    // With long keys, records span the manifest's blocks.
    for key_bytes in [1, 10_000] {
        assert!(is_set_aside(key_bytes, BOTH, |bytes, starts| bytes[starts[2]..].fill(0)));
        assert!(is_set_aside(key_bytes, BOTH, |bytes, starts| bytes.truncate(starts[2])));
    }
}

#[test]
fn what_a_crash_can_leave_is_no_damage() {
    for key_bytes in [1, 10_000] {
        assert!(!is_set_aside(key_bytes, &["MANIFEST"], |bytes, _| bytes.extend_from_within(..9)));
        assert!(!is_set_aside(key_bytes, &["MANIFEST"], |bytes, _| bytes.extend([0; 100])));
    }
    assert!(!is_set_aside(1, &["SEAL"], |bytes, _| bytes.clear()));
    assert!(!is_set_aside(1, &["SEAL"], |bytes, _| bytes[8] ^= 1));
}

#[test]
fn a_damaged_manifest_is_repaired_from_its_copy() {
    for (key_bytes, name) in [(1, "MANIFEST"), (10_000, "MANIFEST"), (1, "SEALED")] {
        assert!(!is_set_aside(key_bytes, &[name], |bytes, starts| bytes[starts[1] + 5] ^= 0x40));
        assert!(!is_set_aside(key_bytes, &[name], |bytes, starts| bytes[starts[2]..].fill(0)));
        assert!(!is_set_aside(key_bytes, &[name], |bytes, _| bytes.clear()));
    }
}

#[test]
fn so_is_the_file_that_names_it() {
    for at in [0, 10, 15] {
        assert!(!is_set_aside(1, &["CURRENT"], |bytes, _| bytes[at] ^= 1));
    }
}
