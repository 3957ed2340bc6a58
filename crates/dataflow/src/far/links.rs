//! Where the hops lead throughout one flow: its entries' notes, widened.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use smallvec::SmallVec;
use weir_log::Step;
use weir_planted::Bug;
use weir_types::{Digest, HashMap, Key};

use super::notes::{Note, links_in, notes_in};
use super::path::Hop;
use super::recent::Recent;
use crate::limits::{MAX_FAR_KEYS, MAX_FLOW_LINKS};
use crate::planted;

/// About what the note of one hop takes.
const NOTE_BYTES: usize = 16;

/// The digests of the values at the end of a path.
pub type Ends = SmallVec<[Digest; 8]>;

/// By default it knows nothing.
#[derive(Default)]
pub struct Links {
    /// Whether the catalog stays the same throughout. A path rests on what that says of NULL.
    is_steady: bool,
    /// For each hop and value, where in `bytes` that value starts, where those that it leads to do, and where they end.
    places: HashMap<(Hop, u64), [usize; 3]>,
    bytes: Vec<u8>,
}

impl Links {
    /// Those of some `hops`, which are in order, for a flow of all `steps` but the first.
    pub(super) fn of(steps: &[Arc<Step>], hops: &[Hop], recent: &Recent) -> Links {
        let (start, end) = (steps[0].position, steps[steps.len() - 1].position);
        if !recent.covers(start, end) {
            return Links::default();
        }
        let size = steps[1..].iter().map(|step| step.entry.hints.len()).sum::<usize>();
        let mut links = Links { is_steady: true, ..Links::default() };
        let expected = (size / NOTE_BYTES).min(MAX_FLOW_LINKS) * hops.len().min(8) / 8;
        links.places.reserve(expected);
        links.bytes.reserve(expected * NOTE_BYTES);
        for step in &steps[1..] {
            for note in notes_in(step) {
                let Note::Links(at, records) = note else { continue };
                if at >= step.position {
                    continue;
                }
                let after = if planted::has(Bug::WidenOnlyFromNote) { at } else { at.min(start) };
                for (hop, key, values) in links_in(records, |it| hops.binary_search(it).is_ok()) {
                    if links.places.len() == MAX_FLOW_LINKS {
                        return links;
                    }
                    let digest = Digest::of(key);
                    let Links { places, bytes, .. } = &mut links;
                    let Entry::Vacant(place) = places.entry((hop, digest.0)) else {
                        continue;
                    };
                    let first = bytes.len();
                    bytes.extend_from_slice(key);
                    bytes.extend_from_slice(values);
                    let add = |changed, value: &Key| {
                        let is_skipped = planted::has(Bug::SkipWidening)
                            || changed > step.position && planted::has(Bug::WidenOnlyToChange);
                        bytes.extend_from_slice(if is_skipped { &[] } else { value.as_bytes() });
                    };
                    match recent.widen(hop, digest, after, add) {
                        Some(()) => _ = place.insert([first, first + key.len(), bytes.len()]),
                        None => bytes.truncate(first),
                    }
                }
            }
        }
        links
    }

    /// About the memory that it takes.
    pub fn size(&self) -> usize {
        self.bytes.capacity() + self.places.capacity() * size_of::<(Hop, Digest, [usize; 3])>()
    }

    /// The values that some `hops` may lead to from the encoded `value`, unless they are unknown.
    #[inline]
    pub fn follow(&self, hops: &[Hop], value: &[u8]) -> Option<Ends> {
        let (mut ends, mut room) = (Ends::new(), MAX_FAR_KEYS);
        (self.is_steady || hops.is_empty()).then_some(())?;
        if !Key::is_null(value) {
            self.walk(hops, value, &mut ends, &mut room)?;
        }
        Some(ends)
    }

    fn walk(&self, hops: &[Hop], value: &[u8], ends: &mut Ends, room: &mut usize) -> Option<()> {
        let digest = Digest::of(value);
        *room = room.checked_sub(1)?;
        let Some((&hop, rest)) = hops.split_first() else {
            ends.push(digest);
            return Some(());
        };
        let place = self.places.get(&(hop, digest.0));
        let Some(&[_, first, end]) = place.filter(|it| self.bytes[it[0]..it[1]] == *value) else {
            return planted::has(Bug::TakeMissingNoteAsEmpty).then_some(());
        };
        let mut values = &self.bytes[first..end];
        while !values.is_empty() {
            let next;
            (next, values) = values.split_at(Key::column_length(values)?);
            if self.walk(rest, next, ends, room).is_none() {
                (planted::has(Bug::WidenByOneHop) && *room > 0).then_some(())?;
            }
        }
        Some(())
    }
}
