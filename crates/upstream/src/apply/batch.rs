//! Turns the first events of a feed into the changes of one commit.
//!
//! A batch ends between two transactions if it can. One that ends within a transaction, for its size or for a
//! `TRUNCATE`, hides the tables which that has changed until its end.

use std::sync::Arc;

use weir_cluster::{Lsn, UpstreamPosition};
use weir_log::{CommitRequestSize, Step};
use weir_store::Priority;
use weir_txn::size::check_changed_rows;
use weir_txn::{Gateway, pace};
use weir_types::{Change, Error, HashSet, Result, SqlState};

use super::feed::{Event, Published};
use super::overlay::{Edit, Overlay};
use super::tables::{Mirrored, Tables};
use super::{DIVERGED, diverged, generated};
use crate::is_passing;
use crate::limits::{BYTE_FUEL, LOOKAHEAD_ROWS, batch_bytes};
use crate::wire::Connection;

pub struct Batch<'a> {
    gateway: &'a Gateway,
    /// Where the rows are read.
    step: &'a Step,
    tables: &'a mut Tables,
    /// How many rows to look up together. It is kept from one batch to the next, and is less while rows are large.
    lookahead: &'a mut usize,
    /// Each with the commit of the last transaction that changed it.
    overlays: Vec<(Overlay, Option<Lsn>)>,
    bytes: usize,
    max_bytes: usize,
}

/// How far a batch has come.
pub struct Progress {
    /// How many events it has taken.
    pub events: usize,
    pub position: UpstreamPosition,
    /// Whether the next event is a `TRUNCATE`.
    pub meets_truncate: bool,
}

/// An edit, with the number of its overlay. A change that no table takes has none.
type Routed = Option<(usize, Edit)>;

impl<'a> Batch<'a> {
    pub fn new(
        gateway: &'a Gateway,
        step: &'a Step,
        tables: &'a mut Tables,
        lookahead: &'a mut usize,
    ) -> Batch<'a> {
        Batch {
            gateway,
            step,
            tables,
            lookahead,
            overlays: Vec::new(),
            bytes: 0,
            max_bytes: batch_bytes(gateway),
        }
    }

    /// Takes as many of `events`, which come after `position`, as fit in one commit.
    pub async fn fill(
        mut self,
        events: &[Event],
        position: UpstreamPosition,
        upstream: &mut Connection,
    ) -> Result<(Vec<Change>, Progress)> {
        let mut progress = Progress { events: 0, position, meets_truncate: false };
        while progress.events < events.len() && self.take_some(events, &mut progress).await? {}
        let (state, mut all, mut bytes) = (&self.step.state, Vec::new(), 0);
        self.overlays.sort_by_key(|(overlay, _)| overlay.bytes);
        for (mut overlay, changed_at) in std::mem::take(&mut self.overlays) {
            let name = overlay.mirrored.name.clone();
            if !self.tables.is_followed(&name) {
                continue;
            } else if let Some(Lsn(commit)) =
                changed_at.filter(|&commit| commit >= progress.position.lsn)
            {
                self.tables.hide_until(&name, Lsn(commit + 1), None);
            }
            bytes += overlay.bytes;
            let (mut changes, size) =
                (overlay.take_changes(), CommitRequestSize { bytes, rows: 0, reads: 0 });
            let table = (&overlay.mirrored.shape, &overlay.maker);
            if let Err(error) = generated::confirm(upstream, table, &changes).await {
                self.give_up(&name, error)?;
                continue;
            }
            match check_changed_rows(&changes, &state.catalog, &state.placement) {
                // An update has its row twice.
                Ok(()) if size.check(&state.placement).is_err() => {
                    self.tables.copy_again(&name, "a change is too large for the log")
                }
                Ok(()) => all.append(&mut changes),
                Err(error) => self.tables.stop(&name, &error),
            }
        }
        Ok((all, progress))
    }

    /// Reads a few more events, whose values may take far more room than their text, and applies them. Says whether there is room for more.
    async fn take_some(&mut self, events: &[Event], progress: &mut Progress) -> Result<bool> {
        let (events, mut edits, mut bytes) = (&events[progress.events..], Vec::new(), 0);
        while let Some(event) = events.get(edits.len()).filter(|_| bytes < self.max_bytes / 8) {
            bytes += event.bytes();
            pace(event.bytes() as u64 * BYTE_FUEL).await;
            edits.push(if let Event::Change(change) = event { self.read(change)? } else { None });
        }
        for (nth, event) in events[..edits.len()].iter().enumerate() {
            match event {
                &Event::Reached(lsn) => {
                    progress.position = UpstreamPosition { lsn, changes: 0 };
                    progress.events += 1;
                    if self.bytes > self.max_bytes / 2 {
                        return Ok(false);
                    }
                }
                Event::Change(Published { at, relation, .. }) => {
                    (progress.position, progress.meets_truncate) = (*at, relation.is_none());
                    if progress.meets_truncate || !self.apply(&mut edits[nth..], at.lsn).await? {
                        return Ok(false);
                    }
                    (progress.events, progress.position.changes) =
                        (progress.events + 1, at.changes + 1);
                }
            }
        }
        Ok(true)
    }

    fn read(&mut self, change: &Published) -> Result<Routed> {
        let Some(relation) = &change.relation else { return Ok(None) };
        let Some(mirrored) = self.tables.taking(relation.oid, change.at.lsn).cloned() else {
            return Ok(None);
        };
        let is_unknown = |oid| mirrored.shape.parts.iter().all(|part| part.oid != oid);
        // It was found empty after this change. So the change was undone in silence, or made before it was attached.
        let is_later = |oid| mirrored.former_at(change.at.lsn).any(|it| !it.publishes(oid));
        let routed = if change.described.is_some_and(is_unknown) {
            Err(diverged("it has had a partition that is gone again"))
        } else if is_later(change.described.unwrap_or(relation.oid)) {
            Err(diverged("a new partition has had rows"))
        } else {
            self.overlay_of(&mirrored)
        };
        match routed.and_then(|nth| Ok((nth, self.overlays[nth].0.read(change, relation)?))) {
            Ok(routed) => Ok(Some(routed)),
            Err(error) => self.give_up(&mirrored.name, error).map(|()| None),
        }
    }

    fn overlay_of(&mut self, mirrored: &Arc<Mirrored>) -> Result<usize> {
        if let Some(nth) =
            self.overlays.iter().position(|(it, _)| Arc::ptr_eq(&it.mirrored, mirrored))
        {
            return Ok(nth);
        }
        self.overlays.push((Overlay::new(mirrored, self.step, self.gateway)?, None));
        Ok(self.overlays.len() - 1)
    }

    /// Has a table copied again for `error`. The row at fault may be gone by now. If not, the copy stops the table.
    fn give_up(&mut self, name: &Arc<str>, error: Error) -> Result<()> {
        match error.code {
            _ if is_passing(&error) => return Err(error),
            DIVERGED => self.tables.copy_again(name, &error.message),
            // Its message may quote the row.
            _ => self.tables.copy_again(name, "a row cannot be stored"),
        }
        Ok(())
    }

    /// Applies the first of `edits`, which commits at `lsn`, unless the batch is full. Says whether it has.
    async fn apply(&mut self, edits: &mut [Routed], lsn: Lsn) -> Result<bool> {
        if self.bytes > self.max_bytes {
            return Ok(false);
        }
        while let Some((nth, edit)) = &mut edits[0] {
            let (overlay, changed_at) = &mut self.overlays[*nth];
            if !self.tables.is_followed(&overlay.mirrored.name) {
                break;
            }
            let (before, applied) = (overlay.bytes, overlay.apply(edit));
            (self.bytes, *changed_at) = (self.bytes + overlay.bytes - before, Some(lsn));
            match applied {
                Ok(true) => break,
                Ok(false) => self.fetch(edits).await?,
                Err(error) => {
                    let name = overlay.mirrored.name.clone();
                    self.give_up(&name, error)?;
                }
            }
        }
        Ok(true)
    }

    /// Looks up the rows that the first of `edits` need.
    async fn fetch(&mut self, edits: &[Routed]) -> Result<()> {
        let (mut owners, mut ranges, mut seen) = (Vec::new(), Vec::new(), HashSet::default());
        let keys =
            edits.iter().flatten().flat_map(|(nth, it)| it.keys().map(move |key| (nth, key)));
        for (nth, key) in keys {
            if let Some(range) = self.overlays[*nth].0.unread(key)
                && (ranges.is_empty() || range.bounds.is_none())
                && seen.insert((*nth, key))
            {
                owners.push(*nth);
                ranges.push(range);
                if ranges.len() >= *self.lookahead {
                    break;
                }
            }
        }
        let at = (self.step.position, &*self.step.state);
        let prefixes = match self.gateway.shards().ranges(at, &ranges, Priority::Write).await {
            // They may be far longer than the last ones were.
            Err(error) if error.code == SqlState::OUT_OF_MEMORY => {
                *self.lookahead = ranges.len().div_ceil(8);
                let name = self.overlays[owners[0]].0.mirrored.name.clone();
                return if ranges.len() > 1 { Ok(()) } else { self.give_up(&name, error) };
            }
            prefixes => prefixes?,
        };
        let (count, mut bytes) = (ranges.len(), 0);
        for ((nth, range), prefix) in owners.into_iter().zip(ranges).zip(prefixes) {
            let overlay = &mut self.overlays[nth].0;
            let before = overlay.bytes;
            overlay.learn(range.key, &prefix);
            bytes += overlay.bytes - before;
        }
        self.bytes += bytes;
        let fitting = count * (self.max_bytes / 4) / bytes.max(1);
        *self.lookahead = fitting
            .min(2 * count.max(*self.lookahead / 2))
            .clamp(LOOKAHEAD_ROWS.0, LOOKAHEAD_ROWS.1);
        Ok(())
    }
}
