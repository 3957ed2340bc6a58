//! Answers many lookups of one shard in one scan, if they come in the index's order and lie close together.
//!
//! A seek costs as much as stepping over dozens of rows. So a join whose two sides are in one order is a merge, and
//! one whose keys are far apart seeks each of them. Either way a lookup gets the page that it would have had alone.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use weir_plan::Target;

use crate::engine::EngineError;
use crate::history::Version;
use crate::keys;
use crate::layout::Layout;
use crate::messages::Question;
use crate::range::Range;
use crate::read::{Budget, Page, ReadError, Selector};

/// A sweep is tried for so many lookups of one shard, and has paid if it answers so many.
const LEAST_TRIED: usize = 4;
const LEAST_ANSWERED: usize = 3;
/// It ends at a gap of more rows than this.
const MAX_GAP_ROWS: usize = 40;

impl Version {
    /// A page for each of the first `questions`, until the budget is spent. One that is `resident` is not read here.
    pub fn pages(
        &self,
        questions: &[Question],
        budget: &mut Budget,
        resident: impl Fn(&Question, &mut Budget) -> Option<Page>,
    ) -> Vec<Result<Page, ReadError>> {
        let mut answers = Vec::with_capacity(questions.len());
        // After each sweep that has not paid, twice as many lookups go alone.
        let (mut next_sweep, mut rest) = (0, 1);
        while let [question @ (lookup, resume), later @ ..] = &questions[answers.len()..]
            && !budget.is_spent()
        {
            if let Some(page) = resident(question, budget) {
                answers.push(Ok(page));
                continue;
            }
            let page = self.page(lookup, resume.as_deref(), budget);
            let shard = || lookup.target.shard(self.shard_count);
            // That page has shown that this shard of the index can be read.
            let is_alike = |(other, _): &Question| {
                other.index == lookup.index && other.target.shard(self.shard_count) == shard()
            };
            let may_sweep = page.is_ok()
                && answers.len() >= next_sweep
                && later.get(..LEAST_TRIED).is_some_and(|next| next.iter().rev().all(is_alike));
            answers.push(page);
            if may_sweep {
                match self.sweep(later, budget) {
                    Ok(pages) => {
                        rest = if pages.len() < LEAST_ANSWERED { 2 * rest } else { 1 };
                        answers.extend(pages.into_iter().map(Ok));
                        next_sweep = answers.len() + rest - 1;
                    }
                    Err(error) => answers.push(Err(error.into())),
                }
            }
        }
        answers
    }

    /// The engine's prefixes of the first `questions`, for as long as each is of a whole list after the one before.
    fn lists<'a>(
        &'a self,
        questions: &'a [Question],
        layout: &'a Layout,
    ) -> impl Iterator<Item = Vec<u8>> + 'a {
        let (first, mut last) = (&questions[0].0, (Vec::new(), 0));
        questions.iter().map_while(move |(lookup, resume)| {
            let (Target::Key(key), None) = (&lookup.target, resume) else { return None };
            (lookup.index == first.index && Arc::ptr_eq(&lookup.selection, &first.selection))
                .then_some(())?;
            let (bucket, columns) =
                (self.bucket(key.shard(self.shard_count)), key.columns().count());
            let prefix = keys::key_prefix(layout.index, bucket, key);
            let follows = match last.0.get(..keys::HEADER) {
                Some(header) => prefix.starts_with(header) && prefix > last.0 && columns == last.1,
                None if columns == layout.columns.len() => true,
                None => Range::of(lookup, layout, bucket).is_whole(),
            };
            prefix.clone_into(&mut last.0);
            last.1 = columns;
            follows.then_some(prefix)
        })
    }

    /// The pages of as many of the first `questions` as one scan comes by. There may be none.
    fn sweep(&self, questions: &[Question], budget: &mut Budget) -> Result<Vec<Page>, EngineError> {
        let (lookup, mut pages) = (&questions[0].0, Vec::new());
        let layout = self.schema.index(lookup.index).expect("it has just been read");
        // Each of its keys may have a record of a failure, which is elsewhere, or have been lost.
        if layout.can_fail()
            || self.falls_short(layout.index, lookup.target.shard(self.shard_count))
        {
            return Ok(pages);
        }
        let mut lists = self.lists(questions, layout);
        let (Some(start), Target::Key(first)) = (lists.next(), &lookup.target) else {
            return Ok(pages);
        };
        let mut selector = Selector::new(&lookup.selection, layout, first.columns().count());
        let (mut list, mut scanned, mut gap, mut stop) = (Some(start.clone()), 0, 0, None);
        let room = self.rows.rows_per_page() as u64;
        let (header, mut skip_bytes) = (&start[..keys::HEADER], budget.skip_bytes);
        let among_deleted =
            self.rows.scan_page(header, &start, &mut skip_bytes, &mut |key, value| {
                loop {
                    let Some(prefix) = &list else { return ControlFlow::Break(()) };
                    match key[..prefix.len().min(key.len())].cmp(prefix) {
                        std::cmp::Ordering::Equal if !budget.is_spent() && scanned < room => break,
                        std::cmp::Ordering::Less if gap < MAX_GAP_ROWS => {
                            gap += 1;
                            return ControlFlow::Continue(());
                        }
                        std::cmp::Ordering::Greater => {
                            pages.push(Page { found: selector.take(), scanned, ..Page::default() });
                            (list, scanned, gap) = (lists.next(), 0, 0);
                        }
                        _ => {
                            stop = Some(Bytes::copy_from_slice(key));
                            return ControlFlow::Break(());
                        }
                    }
                }
                scanned += 1;
                selector.push((key, value), budget);
                ControlFlow::Continue(())
            })?;
        budget.skip_bytes = skip_bytes;
        budget.charge_seek();
        let stop = stop.or(among_deleted.map(Bytes::from));
        if list.is_some() && stop.is_none() {
            // The shard has no more rows.
            pages.push(Page { found: selector.take(), scanned, ..Page::default() });
            pages.extend(lists.map(|_| Page::default()));
        } else if scanned > 0 {
            let resume = stop.filter(|key| list.is_some_and(|prefix| key.starts_with(&prefix)));
            pages.push(Page { found: selector.take(), scanned, resume, ..Page::default() });
        }
        Ok(pages)
    }
}
