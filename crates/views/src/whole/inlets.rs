//! Brings each feed into a merger's exchange, and keeps its events in step.
//!
//! A merger starts from nothing, and learns of a feed from any note of it. It asks for the feed's
//! lines a page at a time, and keeps the events that come meanwhile. The feed does not stand still, and
//! keeps nothing for the merger: each page says after which event it is true, and is rolled forward
//! from there. A gap in the events starts all that again.

use std::collections::{BTreeMap, VecDeque};

use weir_net::Address;
use weir_store::EngineError;

use super::report::{Event, FeedId, Recital, Recite, Span, after};
use super::{exchange::Exchange, intake::Mail};

pub struct Inlets {
    pub exchange: Exchange,
    feeds: BTreeMap<FeedId, Inlet>,
    /// The most bytes of events to keep for one feed.
    max_bytes: usize,
    questions: VecDeque<Question>,
    attempts: u64,
}

/// A page to ask for.
pub struct Question {
    pub to: Address,
    pub recite: Recite,
    /// What to quote with the answer.
    pub attempt: u64,
}

struct Inlet {
    from: Address,
    /// How many of the feed's events have come, or were before the first that did.
    events: u64,
    /// `None` once the exchange follows it.
    copying: Option<Copying>,
}

#[derive(Default)]
struct Copying {
    attempt: u64,
    /// Those that have come, each with its number. The first of all is number one.
    events: Vec<(u64, Event)>,
    bytes: usize,
    /// For each page, the least bytes that are beyond it, and how many events it reflects.
    pages: Vec<(Vec<u8>, u64)>,
    /// The same for the last page, which has all the rest; and the feed's span then.
    last: Option<(u64, Span)>,
}

impl Inlets {
    pub fn new(exchange: Exchange, max_bytes: usize) -> Self {
        Self {
            exchange,
            feeds: BTreeMap::new(),
            max_bytes,
            questions: VecDeque::new(),
            attempts: 0,
        }
    }

    pub fn next_question(&mut self) -> Option<Question> {
        self.questions.pop_front()
    }

    pub fn read(&mut self, mail: Mail) -> Result<(), EngineError> {
        let is_lost = |feed: &FeedId| !matches!(mail, Mail::Lost(reporter) if reporter != feed.0);
        let Mail::Events { feed, from, after, events } = mail else {
            let lost = Vec::from_iter(self.feeds.keys().copied().filter(is_lost));
            lost.into_iter().for_each(|feed| self.forget(feed));
            return Ok(());
        };
        let bytes = events.len();
        let events: Vec<Event> = postcard::from_bytes(&events).expect("a feed encoded them");
        if events.last() == Some(&Event::End) {
            self.forget(feed);
            return Ok(());
        }
        let is_in_step = |inlet: &Inlet| {
            inlet.events == after
                && inlet.copying.as_ref().is_none_or(|c| c.bytes <= self.max_bytes)
        };
        if !self.feeds.get(&feed).is_some_and(is_in_step) {
            self.forget(feed);
            self.attempts += 1;
            let (attempt, recite) = (self.attempts, Recite(feed, Vec::new()));
            self.questions.push_back(Question { to: from.clone(), recite, attempt });
            let copying = Some(Copying { attempt, ..Copying::default() });
            self.feeds.insert(feed, Inlet { from, events: after, copying });
        }
        let inlet = self.feeds.get_mut(&feed).expect("the feed is known now");
        inlet.events += events.len() as u64;
        let Some(copying) = &mut inlet.copying else {
            return events.into_iter().try_for_each(|event| self.exchange.receive(feed, event));
        };
        copying.bytes += bytes;
        copying.events.extend((after + 1..).zip(events));
        self.finish_copying(feed)
    }

    /// Takes the answer to a question. With none, the feed's next note starts again.
    pub fn recited(
        &mut self,
        feed: FeedId,
        attempt: u64,
        recital: Option<Recital>,
    ) -> Result<(), EngineError> {
        let Some(Inlet { from, copying: Some(copying), .. }) = self.feeds.get_mut(&feed) else {
            return Ok(());
        };
        if copying.attempt != attempt {
            return Ok(());
        }
        let Some(Recital { events, span, shards, lines, is_last }) = recital else {
            self.forget(feed);
            return Ok(());
        };
        if copying.pages.is_empty() {
            self.exchange.admit(feed, shards)?;
        }
        match lines.last().filter(|_| !is_last) {
            None => copying.last = Some((events, span)),
            Some((last, _)) => {
                copying.pages.push((after(last), events));
                let recite = Recite(feed, after(last));
                // Few copies at a time are under way, since each keeps events.
                self.questions.push_front(Question { to: from.clone(), recite, attempt });
            }
        }
        self.exchange.learn(feed, lines);
        self.finish_copying(feed)
    }

    /// Has the exchange follow `feed`, once it has all its pages and the events up to the last.
    fn finish_copying(&mut self, feed: FeedId) -> Result<(), EngineError> {
        let inlet = self.feeds.get_mut(&feed).expect("the feed is known");
        let is_done = |c: &mut Copying| c.last.is_some_and(|(events, _)| events <= inlet.events);
        let Some(Copying { events, pages, last: Some((last, span)), .. }) =
            inlet.copying.take_if(is_done)
        else {
            return Ok(());
        };
        let reflected = |line: &[u8]| {
            let page = pages.partition_point(|(beyond, _)| **beyond <= *line);
            pages.get(page).map_or(last, |&(_, events)| events)
        };
        self.exchange.start(feed, span);
        for (number, event) in events {
            match event {
                event if number > last => self.exchange.receive(feed, event)?,
                Event::Open(_, changes) => {
                    let missed = changes.into_iter().filter(|(line, _)| number > reflected(line));
                    self.exchange.learn(feed, missed);
                }
                Event::Retire(shard) => self.exchange.retire(feed, shard)?,
                Event::Close(_) | Event::End => {}
            }
        }
        Ok(())
    }

    fn forget(&mut self, feed: FeedId) {
        self.feeds.remove(&feed);
        self.questions.retain(|question| question.recite.0 != feed);
        self.exchange.forget(feed);
    }
}
