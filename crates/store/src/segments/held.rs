//! A segment that is resident: its lists as they are now, and its latest edits, with which a reader goes back a little.
//!
//! A reader takes one *piece* of a list at a time, and then lets go of the lock. So neither side ever waits for long.

use std::collections::VecDeque;
use std::sync::Arc;

use weir_planted::Bug;
use weir_types::{Digest, Position, prefetch_to_write};

use super::lists::{Block, Entries, Lists, Name, block_with, edited, first_key};
use super::symbols::Symbols;

/// A reader looks through all the edits since its position, so only this many are kept, and this much.
const MAX_UNDOS: usize = 4096;
const MAX_UNDO_BYTES: usize = 256 << 10;

pub struct Held {
    pub lists: Lists,
    /// Its name in the [table of changes](super::changes).
    pub number: u32,
    /// The earliest position that it can show, and that of its last edit.
    floor: Position,
    edited: Position,
    undos: VecDeque<Undo>,
    undo_bytes: usize,
}

/// What an entry was before an edit.
struct Undo {
    position: Position,
    digest: Digest,
    /// The first column and the rest of the key, and where that starts.
    key: Box<[u8]>,
    rest_at: usize,
    value: Option<Vec<u8>>,
    /// By how many entries the edit made its list longer.
    growth: i8,
}

impl Undo {
    fn bytes(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, Vec::len)
    }
}

/// Where a reader is in a list.
#[derive(Clone, Copy)]
pub enum Seek<'a> {
    Start,
    End,
    /// At this key, going forwards.
    From(&'a [u8]),
    /// Below this one, going backwards.
    Below(&'a [u8]),
}

/// All the entries of a list between two keys, at one position. Its buffers serve for one piece after another.
#[derive(Default)]
pub struct Piece {
    /// They are in this, if there is one, and otherwise have been `copied`.
    block: Option<Block>,
    copied: Vec<u8>,
    spare: Vec<u8>,
    /// Present if their values are compressed.
    pub symbols: Option<Arc<Symbols>>,
    /// Whether the list goes on, and the key with which to seek the next piece.
    pub has_more: bool,
    pub next: Vec<u8>,
}

impl Piece {
    #[inline]
    pub fn chunk(&self) -> &[u8] {
        self.block.as_deref().unwrap_or(&self.copied)
    }

    /// Lets go of whatever is large.
    pub fn release(&mut self) {
        (self.block, self.symbols) = (None, None);
        if self.copied.capacity().max(self.spare.capacity()) > MAX_UNDO_BYTES {
            *self = Piece::default();
        }
    }
}

impl Held {
    /// `lists` must be true at `position`.
    pub fn new(lists: Lists, number: u32, position: Position) -> Held {
        let (floor, edited) = (position, position);
        Held { lists, number, floor, edited, undos: VecDeque::new(), undo_bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Held>()
            + self.lists.bytes()
            + self.undos.capacity() * size_of::<Undo>()
            + self.undo_bytes
    }

    /// Starts to load the place where the next edit will be noted.
    #[inline]
    pub fn prefetch_undos(&self) {
        if let Some(last) = self.undos.back() {
            prefetch_to_write(std::ptr::from_ref(last).addr() + 2 * size_of::<Undo>() - 1);
        }
    }

    /// Puts or deletes an entry, for the entry of the log at `position`.
    pub fn edit(&mut self, position: Position, name: Name, key: &[u8], value: Option<&[u8]>) {
        let old = self.lists.edit(name, key, value);
        let undo = Undo {
            position,
            digest: name.digest,
            key: [name.column, key].concat().into(),
            rest_at: name.column.len(),
            growth: i8::from(value.is_some()) - i8::from(old.is_some()),
            value: old,
        };
        (self.edited, self.undo_bytes) = (position, self.undo_bytes + undo.bytes());
        self.undos.push_back(undo);
        while self.undos.len() >= MAX_UNDOS || self.undo_bytes > MAX_UNDO_BYTES {
            self.forget_one();
        }
    }

    /// Stops showing the positions before `oldest`.
    pub fn forget_before(&mut self, oldest: Position) {
        while self.undos.front().is_some_and(|undo| undo.position <= oldest) {
            self.forget_one();
        }
        if self.undos.is_empty() {
            self.undos = VecDeque::new();
        }
    }

    pub fn has_undos(&self) -> bool {
        !self.undos.is_empty()
    }

    fn forget_one(&mut self) {
        let undo = self.undos.pop_front().expect("the caller has seen one");
        self.undo_bytes -= undo.bytes();
        if !Bug::ReadSegmentBeforeItsFloor.is_planted() {
            self.floor = undo.position;
        }
    }

    /// The edits of a list since `at`, the latest first, unless some may have been forgotten.
    #[inline]
    fn undos_of(&self, name: Name, at: Position) -> Option<impl Iterator<Item = &Undo> + Clone> {
        let is_edited = at < self.edited && !Bug::ReadSegmentAsItIsNow.is_planted();
        let later = self.undos.iter().rev().take_while(move |it| is_edited && it.position > at);
        let is_its =
            move |it: &&Undo| it.digest == name.digest && it.key[..it.rest_at] == *name.column;
        (at >= self.floor).then(|| later.filter(is_its))
    }

    /// The position of its last edit.
    pub fn edited(&self) -> Position {
        self.edited
    }

    /// The earliest position that it can show any list at.
    #[inline]
    pub fn floor(&self) -> Position {
        self.floor
    }

    /// How many entries a list had at `at`, if that is known. The segment must have been followed that far.
    #[inline]
    pub fn len_at(&self, name: Name, at: Position) -> Option<usize> {
        Some(len_before(self.lists.get(name).len, self.undos_of(name, at)?))
    }

    /// Likewise, and it makes `piece` the one that is sought.
    #[inline]
    pub fn read(&self, name: Name, at: Position, seek: Seek, piece: &mut Piece) -> Option<usize> {
        let (undos, list) = (self.undos_of(name, at)?, self.lists.get(name));
        let (mut start, mut end) = (None, None);
        piece.copied.clear();
        piece.symbols = self.lists.symbols.clone().filter(|_| list.len > 0 || at < self.edited);
        piece.block = match list.entries {
            Entries::Short(chunk) => {
                piece.copied.extend_from_slice(chunk);
                None
            }
            Entries::Long(blocks) => {
                let nth = match seek {
                    Seek::Start => 0,
                    Seek::End => blocks.len() - 1,
                    Seek::From(key) => block_with(blocks, key, false),
                    Seek::Below(key) => block_with(blocks, key, true),
                };
                start = (nth > 0).then(|| first_key(&blocks[nth]));
                end = blocks.get(nth + 1).map(|block| first_key(block));
                Some(blocks[nth].clone())
            }
        };
        let next = if matches!(seek, Seek::Start | Seek::From(_)) { end } else { start };
        piece.has_more = next.is_some();
        next.inspect(|key| (*key).clone_into(&mut piece.next));
        for undo in undos.clone() {
            let key = &undo.key[undo.rest_at..];
            if start.is_none_or(|start| start <= key) && end.is_none_or(|end| key < end) {
                let mut earlier = std::mem::take(&mut piece.spare);
                earlier.clear();
                edited(piece.chunk(), key, undo.value.as_deref(), &mut earlier);
                (piece.block, piece.spare) = (None, std::mem::replace(&mut piece.copied, earlier));
            }
        }
        Some(len_before(list.len, undos))
    }
}

#[inline]
fn len_before<'a>(len: usize, undos: impl Iterator<Item = &'a Undo>) -> usize {
    undos.fold(len, |len, undo| len.wrapping_add_signed(-isize::from(undo.growth)))
}
