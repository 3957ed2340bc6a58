//! The exchange: lines up the feeds of a view at one position.
//!
//! Law: after [`Exchange::pay`], the lines that it has ever paid add up to every shard's partitions at
//! the position that [`Exchange::advance`] last gave.
//!
//! A shard has several feeds, and any that is exact there will do. For each we keep what it is
//! *owed*: its lines less those that have been merged for its shards. Copies agree, so that stays near
//! empty and changing feeds costs nothing; and it stays right when they differ in something that SQL
//! leaves open, such as whether `1.0` or `1.00` names a group.

use std::collections::{BTreeMap, VecDeque};

use weir_store::{Bag, Counted, EngineError, Scratch};
use weir_types::{Position, ShardId};

use super::report::{Event, FeedId, Marks, Reporter, Span, after, shard_of};

/// How many of a feed's spans are remembered while another feed lags.
const MAX_SPANS: usize = 4096;
/// Pages grow from the one size to the other, since a walk may want only a few items.
const PAGE_BYTES: (usize, usize) = (4 << 10, 256 << 10);
/// About what a line takes in a bag.
const LINE_BYTES: usize = 100;

pub struct Exchange {
    scratch: Scratch,
    position: Position,
    steady_since: Position,
    merged: Bag,
    /// The places of each shard's feeds.
    shards: Vec<Vec<usize>>,
    /// The shard that last held the exchange back. It most likely still does.
    slowest: usize,
    feeds: Vec<Option<Feed>>,
    places: BTreeMap<FeedId, usize>,
}

struct Feed {
    reporter: Reporter,
    shards: Vec<ShardId>,
    owed: Bag,
    /// In order, and empty until it has started. The changes of the first are among those owed.
    spans: VecDeque<(Span, Vec<Counted>)>,
}

impl Feed {
    /// The greatest position, at most `limit`, at which the feed is known to be exact.
    fn exact_by(&self, limit: Position, marks: &Marks) -> Option<Position> {
        let started = self.spans.partition_point(|(span, _)| span.since <= limit);
        let (span, _) = self.spans.get(started.checked_sub(1)?)?;
        let upto = span.upto.or_else(|| marks.get(&self.reporter).copied());
        Some(upto.unwrap_or_default().clamp(span.since, limit))
    }

    fn owe(&mut self, lines: impl IntoIterator<Item = Counted>) {
        let kept = lines.into_iter().filter(|(line, _)| self.shards.contains(&shard_of(line)));
        kept.for_each(|(line, diff)| self.owed.add(line, diff));
    }

    fn leave_first_span(&mut self) {
        self.spans.pop_front();
        let changes = std::mem::take(&mut self.spans[0].1);
        self.owe(changes);
    }
}

impl Exchange {
    /// An exchange that will only move to positions after `position`.
    pub fn new(position: Position, shard_count: u16, scratch: Scratch) -> Self {
        Self {
            position,
            steady_since: Position(0),
            merged: scratch.bag(),
            shards: vec![Vec::new(); shard_count.into()],
            slowest: 0,
            feeds: Vec::new(),
            places: BTreeMap::new(),
            scratch,
        }
    }

    /// Makes room for a feed, of whose lines none is known yet.
    pub fn admit(&mut self, id: FeedId, shards: Vec<ShardId>) -> Result<(), EngineError> {
        self.forget(id);
        let place = self.feeds.iter().position(Option::is_none).unwrap_or_else(|| {
            self.feeds.push(None);
            self.feeds.len() - 1
        });
        let mut owed = self.scratch.bag();
        for shard in &shards {
            self.shards[usize::from(shard.0)].push(place);
            let mut pages = Pages::of(&shard.0.to_be_bytes());
            while let Some(page) = pages.next(&self.merged)? {
                page.into_iter().for_each(|(line, count)| owed.add(line, -count));
            }
        }
        self.feeds[place] = Some(Feed { reporter: id.0, shards, owed, spans: VecDeque::new() });
        self.places.insert(id, place);
        Ok(())
    }

    /// Adds to what is known of the lines of a feed that has not started.
    pub fn learn(&mut self, id: FeedId, lines: impl IntoIterator<Item = Counted>) {
        self.feed(id).owe(lines);
    }

    /// Starts to follow a feed, whose lines so far are exact over `span`.
    pub fn start(&mut self, id: FeedId, span: Span) {
        self.feed(id).spans.push_back((span, Vec::new()));
    }

    /// Takes the next event of a feed that has started.
    pub fn receive(&mut self, id: FeedId, event: Event) -> Result<(), EngineError> {
        let feed = self.feed(id);
        let (last, _) = feed.spans.back_mut().expect("the feed has started");
        match event {
            Event::Close(upto) => last.upto = Some(upto),
            Event::Open(since, changes)
                if changes.is_empty() && last.upto.map(Position::next) == Some(since) =>
            {
                last.upto = None
            }
            Event::Open(since, changes) => {
                feed.spans.push_back((Span { since, upto: None }, changes));
                if feed.spans.len() > MAX_SPANS {
                    feed.leave_first_span();
                }
            }
            Event::Retire(shard) => self.retire(id, shard)?,
            Event::End => self.forget(id),
        }
        Ok(())
    }

    pub fn retire(&mut self, id: FeedId, shard: ShardId) -> Result<(), EngineError> {
        let place = self.places[&id];
        self.shards[usize::from(shard.0)].retain(|&other| other != place);
        let (feed, mut pages) = (self.feed(id), Pages::of(&shard.0.to_be_bytes()));
        feed.shards.retain(|&other| other != shard);
        while let Some(page) = pages.next(&feed.owed)? {
            page.into_iter().for_each(|(line, count)| feed.owed.add(line, -count));
        }
        Ok(())
    }

    pub fn forget(&mut self, id: FeedId) {
        let Some(place) = self.places.remove(&id) else { return };
        for shard in self.feeds[place].take().into_iter().flat_map(|feed| feed.shards) {
            self.shards[usize::from(shard.0)].retain(|&other| other != place);
        }
    }

    /// Moves to the newest position at which every shard has an exact feed, if that is a new one.
    pub fn advance(&mut self, marks: &Marks) -> Option<Position> {
        let newest = |shard: usize| {
            let feeds = self.shards[shard].iter().flat_map(|&place| &self.feeds[place]);
            feeds.filter_map(|feed| feed.exact_by(Position(u64::MAX), marks)).max()
        };
        let mut candidate = newest(self.slowest).filter(|&newest| newest > self.position)?;
        let mut exact_by = Vec::new();
        loop {
            exact_by.clear();
            exact_by
                .extend(self.feeds.iter().map(|feed| feed.as_ref()?.exact_by(candidate, marks)));
            let each = self.shards.iter().map(|feeds| feeds.iter().map(|&f| exact_by[f]).max()?);
            let (least, slowest) = each.zip(0..).min()?;
            self.slowest = slowest;
            match least.filter(|&least| least > self.position)? {
                least if least == candidate => break,
                least => candidate = least,
            }
        }
        self.position = candidate;
        Some(candidate)
    }

    /// The position last advanced to.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether its calls may wait for the disk.
    pub fn may_wait(&self) -> bool {
        self.merged.may_wait() || self.feeds.iter().flatten().any(|feed| feed.owed.may_wait())
    }

    /// About how much the next payment handles.
    pub fn owed_bytes(&self) -> usize {
        let owed = |feed: &Feed| {
            let due = feed.spans.iter().take_while(|(span, _)| span.since <= self.position);
            feed.owed.volume() + due.map(|(_, lines)| lines.len() * LINE_BYTES).sum::<usize>()
        };
        self.feeds.iter().flatten().filter(|feed| !feed.spans.is_empty()).map(owed).sum()
    }

    /// Gives `take`, a page at a time, the lines that lead to the position last advanced to.
    pub fn pay(
        &mut self,
        marks: &Marks,
        mut take: impl FnMut(&[Counted]) -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        let position = self.position;
        let mut since = vec![None; self.feeds.len()];
        for (feed, since) in self.feeds.iter_mut().zip(&mut since) {
            let Some(feed) = feed else { continue };
            while feed.spans.get(1).is_some_and(|(next, _)| next.since <= position) {
                feed.leave_first_span();
            }
            *since =
                (feed.exact_by(position, marks) == Some(position)).then(|| feed.spans[0].0.since);
        }
        let chosen = |feeds: &[usize]| feeds.iter().copied().find(|&place| since[place].is_some());
        let steady = self.shards.iter().map(|feeds| chosen(feeds).and_then(|place| since[place]));
        self.steady_since =
            steady.map(|since| since.expect("some feed is exact")).max().unwrap_or_default();
        for payer in (0..self.feeds.len()).filter(|&place| since[place].is_some()) {
            if self.feeds[payer].as_ref().is_none_or(|feed| feed.owed.is_void()) {
                continue;
            }
            // One that pays for all its shards is then owed nothing, which is quicker said than summed.
            let shards = self.feeds[payer].iter().flat_map(|feed| &feed.shards);
            let pays_all = shards
                .map(|shard| &self.shards[usize::from(shard.0)])
                .all(|feeds| chosen(feeds) == Some(payer));
            let mut pages = Pages::of(&[]);
            while let Some(feed) = &self.feeds[payer]
                && let Some(mut page) = pages.next(&feed.owed)?
            {
                let feeds_of = |line: &[u8]| &self.shards[usize::from(shard_of(line).0)];
                page.retain(|(line, _)| chosen(feeds_of(line)) == Some(payer));
                take(&page)?;
                for (line, diff) in page {
                    for &place in feeds_of(&line).iter().filter(|&&f| f != payer || !pays_all) {
                        let feed = self.feeds[place].as_mut().expect("a shard's feed is known");
                        feed.owed.add(line.clone(), -diff);
                    }
                    self.merged.add(line, diff);
                }
            }
            self.feeds[payer].iter_mut().filter(|_| pays_all).for_each(|feed| feed.owed.clear());
        }
        Ok(())
    }

    /// Gives `take` again the sum of all that has been paid.
    pub fn repeat(
        &self,
        mut take: impl FnMut(&[Counted]) -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        let mut pages = Pages::of(&[]);
        while let Some(page) = pages.next(&self.merged)? {
            take(&page)?;
        }
        Ok(())
    }

    /// From here up to the last position paid for, every shard is known to have stayed the same.
    /// Before that, the lines say nothing of the positions that were passed over.
    pub fn steady_since(&self) -> Position {
        self.steady_since
    }

    /// The memory that its copies of the partitions take.
    pub fn bytes(&self) -> usize {
        self.merged.bytes() + self.feeds.iter().flatten().map(|f| f.owed.bytes()).sum::<usize>()
    }

    fn feed(&mut self, id: FeedId) -> &mut Feed {
        self.feeds[self.places[&id]].as_mut().expect("a place has its feed")
    }
}

/// Walks the items of a bag that start with a prefix. The bag may change between pages.
pub struct Pages {
    prefix: Vec<u8>,
    from: Vec<u8>,
    bytes: usize,
}

impl Pages {
    pub fn of(prefix: &[u8]) -> Pages {
        Pages { prefix: prefix.to_vec(), from: Vec::new(), bytes: PAGE_BYTES.0 }
    }

    pub fn skip_to(&mut self, from: Vec<u8>) {
        self.from = from;
    }

    pub fn next(&mut self, bag: &Bag) -> Result<Option<Vec<Counted>>, EngineError> {
        let page = bag.page(&self.prefix, &self.from, self.bytes)?;
        self.bytes = (self.bytes * 2).min(PAGE_BYTES.1);
        let Some((last, _)) = page.last() else { return Ok(None) };
        self.from = after(last);
        Ok(Some(page))
    }
}

#[cfg(test)]
mod tests;
