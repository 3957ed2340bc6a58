//! Reads the copy of a worker that is not running, and changes nothing.

use std::path::Path;
use std::{fs, io};

use bytes::Bytes;
use weir_cluster::{Entry, Stamp};

use crate::disk::{segment_path, segments_in};
use crate::voter::ledger::proposal_of;
use crate::voter::record::{HEADER, Record, check_header};
use crate::voter::types::stamp;

/// Visits the entries in `directory` that can be read, in order. All were committed, but there may be gaps between them.
pub fn read_stopped_copy(directory: &Path, mut visit: impl FnMut(Stamp, Entry)) -> io::Result<()> {
    let segments = if directory.try_exists()? { segments_in(directory)? } else { Vec::new() };
    for (segment, _) in segments {
        let bytes = Bytes::from(fs::read(segment_path(directory, segment))?);
        if !check_header(&bytes)? {
            continue;
        }
        let mut offset = HEADER.len();
        while let Some((record, length)) = Record::decode(&bytes.slice(offset..))? {
            offset += length;
            let Record::Entry(entry) = record else { continue };
            let at = stamp(entry.log_id);
            if let Some(entry) =
                proposal_of(entry).map_or(Some(Entry::default()), |it| it.entry.decode())
            {
                visit(at, entry);
            }
        }
    }
    Ok(())
}
