//! Adds up a segment of a [`Grouping`] from the rows on this worker's disk.
//!
//! Those may be far too many to send to every worker, or to scan for each. So only a home adds them up, and the others [copy](super::copies) its segment.

use std::sync::Arc;

use weir_plan::{Group, Lookup, Target};
use weir_types::fuel;

use super::grouping::Grouping;
use super::groups::stored_key;
use super::load::Copy;
use super::pace::Pace;
use super::rule::{Outcome, Wanted};
use crate::history::Version;
use crate::keys;
use crate::read::Budget;

/// So much is added up between two rests.
const SLICE: Budget = Budget::new(4096, 256 << 10, fuel::PAGE);

pub(super) struct Scan {
    grouping: Arc<Grouping>,
    /// The partial groups with the latest first column, which may have more rows to come, each after its stored key.
    open: Vec<(Vec<u8>, Group)>,
    open_bytes: usize,
    rows: usize,
}

impl Scan {
    pub fn new(grouping: Arc<Grouping>) -> Scan {
        Scan { grouping, open: Vec::new(), open_bytes: 0, rows: 0 }
    }

    /// Takes as many more rows into `copy` as a `budget` allows.
    pub fn read(
        &mut self,
        copy: &mut Copy,
        disk: &Version,
        mut budget: Budget,
    ) -> Result<(), Outcome> {
        let (index, selection) = (self.grouping.source, self.grouping.selection.clone());
        let lookup = Lookup { index, target: Target::Shard(copy.load.shard), selection };
        let page = disk.page(&lookup, copy.next.as_deref(), &mut budget).ok();
        self.rows += budget.scanned as usize;
        // It does not say for which group an expression has failed.
        let page = page.filter(|page| page.found.errors.is_empty()).ok_or(Outcome::Failed)?;
        copy.next = page.resume;
        for group in page.found.groups {
            let mut key = Vec::new();
            stored_key(&group.key(), &mut key);
            if self
                .open
                .last()
                .is_some_and(|(last, _)| keys::first_column(last) != keys::first_column(&key))
            {
                self.close(copy);
            }
            self.open_bytes += size_of::<(Vec<u8>, Group)>() + key.len() + group.heap_size();
            self.open.push((key, group));
        }
        if copy.next.is_none() {
            self.close(copy);
        }
        Ok(())
    }

    fn close(&mut self, copy: &mut Copy) {
        self.open.sort_by(|(a, _), (b, _)| a.cmp(b));
        let mut parts = self.open.drain(..).peekable();
        while let Some((key, mut group)) = parts.next() {
            while let Some((_, part)) = parts.next_if(|(other, _)| *other == key) {
                group.merge(part);
            }
            copy.push(&key, &self.grouping.value_of(&key[1..], group));
        }
        self.open_bytes = 0;
    }

    /// Takes all the rows, unless they or their groups turn out to be more than were `wanted`. It blocks.
    pub fn run(
        mut self,
        copy: &mut Copy,
        disk: impl Fn() -> Arc<Version>,
        wanted: Wanted,
        pace: &Pace,
    ) -> Result<(), Outcome> {
        let mut outcome = Ok(());
        while outcome.is_ok() && copy.next.is_some() {
            let is_too_long = self.rows > wanted.max_rows || self.open_bytes > wanted.max_bytes;
            outcome = match is_too_long {
                true => Err(Outcome::LargerThan(copy.builder.bytes() + self.open_bytes)),
                false => {
                    pace.work(|| self.read(copy, &disk(), SLICE)).and_then(|()| copy.account())
                }
            };
        }
        copy.load.segment().tally.lock().note_scan(self.rows, outcome.is_ok());
        outcome
    }
}
