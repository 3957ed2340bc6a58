//! The leader, which makes entries of submissions, and derives again what a rival has outrun.

use std::collections::hash_map::Entry;

use super::rows::{Change, Row, Submission, Tables};
use crate::cluster::{Map, decode, encode, map_bytes};

const ROWS_PER_GENERATION: usize = 16 << 10;

#[derive(Default)]
pub struct Leader {
    pub position: u64,
    /// The stored rows that changed last, and where: a young generation and an old one.
    latest: [Map<(u8, u32), (u64, Row)>; 2],
    /// The stored changes of the entry that is being made, and the place of each row's.
    stored: Vec<Change<'static>>,
    places: Map<(u8, u32), usize>,
    pub redone: u64,
}

impl Leader {
    /// The next entry. What the counting shards have `reported` rides along with it.
    pub fn sequence(&mut self, tables: Tables, submissions: &[u8], reported: &[u8]) -> Vec<u8> {
        self.position += 1;
        if self.latest[0].len() >= ROWS_PER_GENERATION {
            self.latest.swap(0, 1);
            self.latest[0].clear();
        }
        let mut entry = reported.to_vec();
        for Submission { snapshot, change, mut facts, mut derived } in decode(submissions) {
            encode(&change, &mut entry);
            let mut is_outrun = false;
            for (table, fact) in (0..).zip(&mut facts) {
                let latest = self.latest.iter().find_map(|rows| rows.get(&(table, change.video())));
                if let Some(&(_, row)) = latest.filter(|(position, _)| *position > snapshot) {
                    (*fact, is_outrun) = (Some(row), true);
                }
            }
            if is_outrun {
                self.redone += 1;
                derived = tables.derive(&change, &facts);
            }
            derived.into_iter().for_each(|change| self.add(change));
        }
        self.places.clear();
        self.stored.drain(..).for_each(|change| encode(&change, &mut entry));
        entry
    }

    /// The changes of one entry to one row become one.
    fn add(&mut self, change: Change) {
        let Change::Stored { table, before, after } = change else { unreachable!("it is derived") };
        self.latest[0].insert((table, after.video), (self.position, after));
        match self.places.entry((table, after.video)) {
            Entry::Vacant(place) => {
                place.insert(self.stored.len());
                self.stored.push(Change::Stored { table, before, after });
            }
            Entry::Occupied(place) => {
                if let Change::Stored { after: last, .. } = &mut self.stored[*place.get()] {
                    *last = after;
                }
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.latest.iter().map(map_bytes).sum()
    }
}
