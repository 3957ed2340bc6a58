//! Finds the damage to RocksDB's manifest that RocksDB itself would not return from.
//!
//! Its reader looks at a record's type before its checksum. If a flipped bit has made that one of
//! the types of recycled logs, it reads the same record again for ever.

use std::{fs, path::Path};

use weir_store::EngineError;

const BLOCK_BYTES: usize = 32 << 10;
/// A manifest has whole records and the three kinds of fragment, after zero for padding.
const LAST_TYPE: u8 = 4;

/// Whatever keeps the manifest from being read at all is left for RocksDB to report.
pub fn check(directory: &Path) -> Result<(), EngineError> {
    let name = fs::read_to_string(directory.join("CURRENT"));
    let bytes = name.and_then(|name| fs::read(directory.join(name.trim_end()))).unwrap_or_default();
    for mut block in bytes.chunks(BLOCK_BYTES) {
        while let [_, _, _, _, low, high, kind, rest @ ..] = block {
            if *kind > LAST_TYPE {
                return Err(EngineError::Corrupt("the manifest has a damaged record".into()));
            }
            block = rest.get(u16::from_le_bytes([*low, *high]).into()..).unwrap_or_default();
        }
    }
    Ok(())
}
