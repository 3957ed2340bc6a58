//! The encoding of an entry's hints: the notes of its commit requests, one after another.
//!
//! A note is a zero, which no hint of format 3 begins with, and then a [`Note`]. Whatever cannot be read is left
//! out, which only makes far keys unknown.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_format::Version;
use weir_log::Step;
use weir_types::{Key, Position, TableId};

use super::path::{Hop, Path};

/// The cluster's format from which writes may carry notes.
pub const FORMAT: Version = Version(4);

#[derive(Serialize, Deserialize)]
pub enum Note<'a> {
    /// Some encoded paths, which a worker wants followed.
    Wants(&'a [u8]),
    /// Some [`Record`]s, which are true at a position.
    Links(Position, &'a [u8]),
}

/// The values that a hop leads to from a key. Both are encoded as in a [`Key`]. An empty key stands for that of the record before.
type Record<'a> = (TableId, u16, u16, &'a [u8], &'a [u8]);

fn each<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(item)
    })
}

fn append(bytes: &mut Vec<u8>, item: &impl Serialize) {
    *bytes = postcard::to_extend(item, std::mem::take(bytes)).expect("it can be encoded");
}

fn encode(note: Note) -> Bytes {
    let mut bytes = Vec::new();
    append(&mut bytes, &(0_u8, note));
    bytes.into()
}

pub fn notes_in(step: &Step) -> impl Iterator<Item = Note<'_>> {
    let hints = if step.state.format >= FORMAT { &step.entry.hints[..] } else { &[] };
    each::<(u8, Note)>(hints).map_while(|(zero, note)| (zero == 0).then_some(note))
}

/// The hints of a commit request that asks for some `paths`.
pub fn note_of_wants<'p>(paths: impl IntoIterator<Item = &'p Path>) -> Bytes {
    let mut bytes = Vec::new();
    paths.into_iter().for_each(|path| append(&mut bytes, path));
    encode(Note::Wants(&bytes))
}

pub fn paths_in(bytes: &[u8]) -> impl Iterator<Item = Path> {
    each(bytes)
}

/// The hop, the key and the values of each record of a [`Note::Links`], if that hop `is_wanted`.
pub fn links_in(
    bytes: &[u8],
    is_wanted: impl Fn(&Hop) -> bool,
) -> impl Iterator<Item = (Hop, &[u8], &[u8])> {
    let mut last = &bytes[..0];
    each::<Record>(bytes).filter_map(move |(table, from, to, key, values)| {
        last = if key.is_empty() { last } else { key };
        let (hop, mut rest) = (Some(Hop { table, from, to }).filter(&is_wanted)?, values);
        while !rest.is_empty() {
            rest = &rest[Key::column_length(rest)?..];
        }
        Some((hop, last, values))
    })
}

/// A [`Note::Links`] that is being made.
#[derive(Default)]
pub struct LinkNotes {
    bytes: Vec<u8>,
    last: Key,
}

impl LinkNotes {
    /// Notes all the `values` that a `hop` leads to from a `key`.
    pub fn add(&mut self, hop: Hop, key: &Key, values: &Key) {
        let bytes = if self.last == *key { &[] } else { key.as_bytes() };
        let record: Record = (hop.table, hop.from, hop.to, bytes, values.as_bytes());
        append(&mut self.bytes, &record);
        self.last.clone_from(key);
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The hints of a commit request, for which all were true `at` a position.
    pub fn finish(self, at: Position) -> Bytes {
        if self.bytes.is_empty() { Bytes::new() } else { encode(Note::Links(at, &self.bytes)) }
    }
}
