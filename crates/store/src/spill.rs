//! Blocks that wait on the disk, outside the engine's tree. They go with the process.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::engine::{Engine, EngineError, Scratch};

/// Where a block is.
#[derive(Clone, Copy)]
pub struct Block {
    offset: u64,
    length: u32,
    checksum: u32,
}

impl Block {
    pub fn bytes(&self) -> u64 {
        self.length.into()
    }
}

pub struct Spill {
    engine: Arc<dyn Engine>,
    /// There is none until a block has been written.
    file: Option<Box<dyn Scratch>>,
    length: u64,
}

impl Spill {
    pub fn new(engine: Arc<dyn Engine>) -> Spill {
        Spill { engine, file: None, length: 0 }
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<Block, EngineError> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(self.engine.scratch()?),
        };
        let length = u32::try_from(bytes.len()).expect("a row fits in a message");
        let block = Block { offset: self.length, length, checksum: xxh3_64(bytes) as u32 };
        file.write_at(bytes, block.offset)?;
        self.length += u64::from(length);
        Ok(block)
    }

    /// Makes `bytes` those of `block`.
    pub fn read(&self, block: Block, bytes: &mut Vec<u8>) -> Result<(), EngineError> {
        bytes.resize(block.length as usize, 0);
        self.file.as_ref().expect("it has been written").read_at(bytes, block.offset)?;
        // The store's own files may be sound, so this is no damage.
        let garbled = || EngineError::Failed("a temporary file has been garbled".into());
        if xxh3_64(bytes) as u32 == block.checksum { Ok(()) } else { Err(garbled()) }
    }
}
