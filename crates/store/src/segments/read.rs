//! Lends the heads of resident lists, with no future and no allocation.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use weir_plan::{Heads, Prefix};
use weir_planted::Bug;
use weir_types::{Digest, Key, Packer, Position};

use super::held::{Held, Piece, Seek};
use super::lists::{Lists, Name};
use super::{Index, KeyHash, Segment, Segments, State, is_use};
use crate::chunks;
use crate::keys::KEPT_BYTES;
use crate::ordered::MAX_PREFIX_BYTES;

/// So many lookups wait for memory together.
pub const BATCH: usize = 16;

/// The first rows of a key, from a segment.
#[derive(Clone, Copy)]
pub struct Resident<'a> {
    /// Packed rows, each after its length, as [`PackedRows`](weir_types::PackedRows) has them.
    pub rows: &'a [u8],
    /// How many those are. If they are large they may be fewer than were wanted, but there is one.
    pub len: usize,
    /// Whether they are all that the key has.
    pub is_complete: bool,
    /// How many it has. That is known for a key of one column, and if they are all here.
    pub total: Option<usize>,
    /// For asking later whether they have [changed](Segments::unchanged_upto).
    pub key: KeyHash,
}

impl<'a> Resident<'a> {
    /// Each row.
    pub fn iter(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut rest = self.rows;
        std::iter::from_fn(move || {
            chunks::take_length(&mut rest).and_then(|it| rest.split_off(..it))
        })
    }

    /// A copy to keep.
    pub fn to_prefix(&self) -> Prefix {
        let rows = weir_types::PackedRows::from_bytes(self.rows, self.len);
        Prefix { rows, is_complete: self.is_complete }
    }
}

/// What a thread reads lists with.
#[derive(Default)]
pub struct Buffers {
    pub walk: Walk,
    pub key: Vec<u8>,
    row: Vec<u8>,
    rows: Packer,
}

#[derive(Default)]
pub struct Walk {
    piece: Piece,
    bound: Vec<u8>,
    /// Where the entries of a piece start, to go through them backwards.
    offsets: Vec<usize>,
    decoded: Vec<u8>,
}

thread_local! {
    static BUFFERS: Cell<Option<Box<Buffers>>> = const { Cell::new(None) };
}

impl Buffers {
    #[inline]
    pub fn with<T>(work: impl FnOnce(&mut Buffers) -> T) -> T {
        let mut buffers = BUFFERS.take().unwrap_or_default();
        let result = work(&mut buffers);
        buffers.walk.piece.release();
        if buffers.row.capacity().max(buffers.rows.size().1) < MAX_PREFIX_BYTES {
            BUFFERS.set(Some(buffers));
        }
        result
    }
}

/// One list of a segment, at a position that the segments have reached.
#[derive(Clone, Copy)]
pub struct ListAt<'a> {
    pub segments: &'a Segments,
    pub segment: &'a Segment,
    pub name: Name<'a>,
    pub at: Position,
}

/// The keys of a list from one on and below another, after their first column. There may be no end.
pub type Span<'a> = (&'a [u8], Option<&'a [u8]>);

impl ListAt<'_> {
    /// Its hash, and a position at which it was the same and that `held` may be able to show. A segment keeps only its last edits,
    /// but the table of changes knows for far longer that a list has had none. A reader that lags must not be sent to the disk.
    #[inline]
    fn within(self, held: &Held) -> (KeyHash, Position) {
        let hash = KeyHash::of(held.number, self.name.digest);
        let is_as_now = self.at < held.floor()
            && (self.segments.unchanged_upto(&[hash], self.at).is_some()
                || Bug::TakeChangedListAsUnchanged.is_planted());
        (hash, if is_as_now { held.floor() } else { self.at })
    }

    /// How many entries it has, and its hash, unless it is not resident at that position.
    #[inline]
    pub fn len(self) -> Option<(usize, KeyHash)> {
        let State::Resident(held) = &*self.segment.state.read() else { return None };
        let (hash, at) = self.within(held);
        Some((held.len_at(self.name, at)?, hash))
    }

    /// Likewise, and it visits the entries in `span`. It may have visited some before it finds that it is resident no longer.
    #[inline]
    pub fn walk(
        self,
        ((start, end), reverse): (Span, bool),
        Walk { piece, bound, offsets, decoded }: &mut Walk,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Option<(usize, KeyHash)> {
        let mut seek = match end {
            _ if !reverse && start.is_empty() => Seek::Start,
            _ if !reverse => Seek::From(start),
            Some(end) => Seek::Below(end),
            None => Seek::End,
        };
        loop {
            let found = {
                let State::Resident(held) = &*self.segment.state.read() else { return None };
                let (hash, at) = self.within(held);
                (held.read(self.name, at, seek, piece)?, hash)
            };
            // Blocks may have been split or removed since the last piece.
            let (from, below) = match seek {
                Seek::From(from) => (from, end),
                Seek::Below(below) => (start, Some(below)),
                Seek::Start | Seek::End => (start, end),
            };
            let (chunk, mut has_ended) = (piece.chunk(), !piece.has_more);
            let mut visit = |key: &[u8], value: &[u8]| {
                visit(key, piece.symbols.as_ref().map_or(value, |it| it.decode(value, decoded)))
            };
            let mut rest = chunk;
            offsets.clear();
            while let (left, Some((key, value))) = (rest.len(), chunks::take(&mut rest)) {
                if !from.is_empty() && key < from {
                    has_ended |= reverse;
                } else if below.is_some_and(|below| key >= below) {
                    has_ended |= !reverse;
                    break;
                } else if reverse {
                    offsets.push(chunk.len() - left);
                } else if visit(key, value).is_break() {
                    return Some(found);
                }
            }
            for &offset in offsets.iter().rev() {
                let (key, value) = chunks::take(&mut &chunk[offset..]).expect("it was there");
                if visit(key, value).is_break() {
                    return Some(found);
                }
            }
            if has_ended {
                return Some(found);
            }
            std::mem::swap(bound, &mut piece.next);
            seek = if reverse { Seek::Below(bound) } else { Seek::From(bound) };
        }
    }
}

impl Segment {
    #[inline]
    pub(super) fn if_resident(&self, look: impl FnOnce(&Lists)) {
        if self.is_followed.load(Relaxed)
            && let Some(State::Resident(held)) = self.state.try_read().as_deref()
        {
            look(&held.lists);
        }
    }
}

/// Has the pages of some keys loaded together. Each stage starts the loads that the next one waits for.
#[inline]
pub fn prefetch_pages(keys: &[(&Segment, Digest)]) {
    keys.iter().for_each(|(segment, _)| {
        weir_types::prefetch_to_write(std::ptr::from_ref(*segment).addr())
    });
    keys.iter().for_each(|&(segment, digest)| segment.if_resident(|it| it.prefetch_place(digest)));
    keys.iter().for_each(|&(segment, digest)| segment.if_resident(|it| it.prefetch_page(digest)));
}

impl Index {
    #[inline]
    fn locate(&self, keys: &[Key]) -> SmallVec<[(&Segment, Digest); BATCH]> {
        keys.iter().map(Key::digest).map(|digest| (self.segment(digest), digest)).collect()
    }
}

impl Segments {
    /// Starts to load the first of `heads`, for a [`lend`](Self::lend) that is to come soon.
    pub fn prefetch(&self, heads: Heads) {
        if let Some(index) = self.directory.load().get(&heads.index) {
            prefetch_pages(&index.locate(&heads.keys[..heads.keys.len().min(BATCH)]));
        }
    }

    /// Shows `take` each of `heads` that is resident at exactly `at`, with its number. It never waits for long, and holds no lock
    /// while it does so. If no rows are wanted it only counts them, and decodes nothing.
    pub fn lend(&self, heads: Heads, at: Position, mut take: impl FnMut(usize, Resident<'_>)) {
        if !self.catch_up(at) {
            return;
        }
        let directory = self.directory.load();
        let Some(index) = directory.get(&heads.index).filter(|index| index.since <= at) else {
            return;
        };
        let (mut lent, mut rows) = (0, 0);
        Buffers::with(|buffers| {
            for (first, keys) in (0..).step_by(BATCH).zip(heads.keys.chunks(BATCH)) {
                let located = index.locate(keys);
                if keys.len() > 1 {
                    prefetch_pages(&located);
                }
                for (nth, (key, (segment, digest))) in keys.iter().zip(located).enumerate() {
                    if segment.is_followed.load(Relaxed)
                        && let Some(resident) =
                            self.head(index, (segment, digest, key), (heads, at), buffers)
                    {
                        if is_use(first + nth, heads.keys.len()) {
                            segment.uses.fetch_add(1, Relaxed);
                        }
                        (lent, rows) = (lent + 1, rows + resident.len as u64);
                        take(first + nth, resident);
                    }
                }
            }
        });
        if lent > 0 {
            self.lookups.inc_by(lent);
            self.rows_scanned.inc_by(rows);
        }
    }

    #[inline]
    fn head<'b>(
        &self,
        index: &Index,
        (segment, digest, key): (&Segment, Digest, &Key),
        (heads, at): (Heads, Position),
        Buffers { walk, key: whole, row, rows }: &'b mut Buffers,
    ) -> Option<Resident<'b>> {
        // Long values are not stored in their order, and are left to the reader of pages.
        let key = Some(key.as_bytes()).filter(|key| key.len() <= KEPT_BYTES)?;
        let (column, start) = key.split_at(Key::column_length(key)?);
        let list = ListAt { segments: self, segment, name: Name { column, digest }, at };
        if heads.rows == 0 && start.is_empty() {
            let (len, key) = list.len()?;
            return Some(Resident {
                rows: &[],
                len: 0,
                is_complete: len == 0,
                total: Some(len),
                key,
            });
        }
        let mut end = SmallVec::<[u8; 32]>::new();
        if !start.is_empty() {
            end.extend_from_slice(start);
            // No column starts with this byte.
            end.push(u8::MAX);
        }
        let span = (start, (!start.is_empty()).then_some(&end[..]));
        let (most, mut is_complete, mut is_long) =
            (heads.rows.min(self.rows_per_page), true, false);
        let mut is_unknown = false;
        rows.clear();
        whole.clear();
        whole.extend_from_slice(column);
        let (len, key) = list.walk((span, heads.reverse), walk, |rest, value| {
            is_long = rest.len() > KEPT_BYTES;
            is_complete = rows.size().0 < most && rows.size().1 < MAX_PREFIX_BYTES;
            if is_long || !is_complete {
                return ControlFlow::Break(());
            }
            whole.truncate(column.len());
            whole.extend_from_slice(rest);
            match index.row(whole, value, row) {
                Some(row) => rows.push(row),
                None => is_unknown = !Bug::TakeUnknownGroupAsAbsent.is_planted(),
            }
            ControlFlow::Continue(())
        })?;
        let total = if start.is_empty() { Some(len) } else { is_complete.then_some(rows.size().0) };
        (!is_long && !is_unknown).then(|| Resident {
            rows: rows.as_bytes(),
            len: rows.size().0,
            is_complete,
            total,
            key,
        })
    }
}
