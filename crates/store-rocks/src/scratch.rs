//! Temporary files, in the folder for parcels.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use weir_store::engine::Scratch;

use super::Generation;

pub struct ScratchFile(File);

impl ScratchFile {
    /// It loses its name at once, so its room comes back when it is dropped or the process ends.
    pub(super) fn create(generation: &Generation) -> io::Result<ScratchFile> {
        let path = generation.next_temporary_path()?;
        let file = File::options().read(true).write(true).create_new(true).open(&path)?;
        fs::remove_file(path).map(|()| ScratchFile(file))
    }

    pub(super) fn fill_durably(mut self, bytes: u64) -> io::Result<()> {
        io::copy(&mut io::repeat(1).take(bytes), &mut self.0)?;
        self.0.sync_data()
    }
}

impl Scratch for ScratchFile {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset)
    }
}
