//! A host's intake: puts each worker's reports back in order, and sorts their notes for the mergers.
//!
//! A merger gets a worker's mark only together with all the notes that came before it. Where that
//! cannot be, because a report is lost for good, it is told to forget that worker's feeds instead.

use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use weir_net::Address;
use weir_types::ReaderId;

use super::footprint::note_bytes;
use super::report::{FeedId, Marks, Note, Report, Reporter, Resend, Source};
use crate::context::Context;

/// Reports kept for one worker while an earlier one is awaited.
const MAX_EARLY: usize = 1024;
const RESEND_TIMEOUT: Duration = Duration::from_secs(1);
/// A worker that is silent for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(10);
/// A mailbox holds so many of the largest notes.
const QUEUED_NOTES: usize = 8;

pub enum Mail {
    /// A feed's encoded events, after so many others.
    Events { feed: FeedId, from: Address, after: u64, events: Bytes },
    /// Nothing is known any more of this worker's feeds.
    Lost(Reporter),
    /// Or of any.
    AllLost,
}

impl Mail {
    pub fn bytes(&self) -> usize {
        size_of::<Mail>() + if let Mail::Events { events, .. } = self { events.len() } else { 0 }
    }
}

pub struct Intake {
    context: Context,
    sorting: Mutex<Sorting>,
}

#[derive(Default)]
struct Sorting {
    senders: BTreeMap<Reporter, Sender>,
    marks: Arc<Marks>,
    boxes: BTreeMap<(Source, ReaderId), Pigeonhole>,
    swept: Option<Instant>,
}

struct Sender {
    next: u64,
    early: BTreeMap<u64, Report>,
    is_asked: bool,
    heard: Instant,
}

#[derive(Default)]
struct Pigeonhole {
    mail: Vec<Mail>,
    bytes: usize,
    wake: Arc<Notify>,
}

/// A merger's mail, from when this is made until it is dropped.
pub struct Mailbox {
    intake: Arc<Intake>,
    name: (Source, ReaderId),
    wake: Arc<Notify>,
}

impl Intake {
    pub fn new(context: Context) -> Arc<Self> {
        Arc::new(Self { context, sorting: Mutex::default() })
    }

    pub fn subscribe(self: &Arc<Self>, source: Source, reader: ReaderId) -> Mailbox {
        let (name, hole) = ((source, reader), Pigeonhole::default());
        let mailbox = Mailbox { intake: self.clone(), name, wake: hole.wake.clone() };
        self.sorting.lock().boxes.insert(name, hole);
        mailbox
    }

    pub fn receive(self: &Arc<Self>, reports: Vec<Report>) {
        let sorting = &mut *self.sorting.lock();
        if sorting.boxes.is_empty() {
            return *sorting = Sorting::default();
        }
        for report in reports {
            let (reporter, from) = (report.reporter, report.from.clone());
            if let Some(first) = sorting.accept(report) {
                tokio::spawn(self.clone().repair(reporter, from, first));
            }
        }
        sorting.finish(QUEUED_NOTES * note_bytes(&self.context));
    }

    async fn repair(self: Arc<Self>, reporter: Reporter, from: Address, first: u64) {
        let reply =
            self.context.endpoint.call(&from, Resend(reporter, first), RESEND_TIMEOUT).await;
        let sorting = &mut *self.sorting.lock();
        let Some(sender) = sorting.senders.get_mut(&reporter) else { return };
        sender.is_asked = false;
        // The next report that comes out of order will ask again.
        let Ok(reports) = reply else { return };
        if sender.next == first && reports.first().is_none_or(|oldest| oldest.number > first) {
            sorting.lose(reporter);
        }
        for report in reports {
            if sorting.accept(report).is_some() {
                sorting.senders.entry(reporter).and_modify(|sender| sender.is_asked = false);
            }
        }
        sorting.finish(QUEUED_NOTES * note_bytes(&self.context));
    }
}

impl Sorting {
    /// Gives the number of a report that is missing, unless that is being asked for.
    fn accept(&mut self, report: Report) -> Option<u64> {
        let (reporter, number, heard) = (report.reporter, report.number, Instant::now());
        let new = || Sender { next: number, early: BTreeMap::new(), is_asked: false, heard };
        let sender = self.senders.entry(reporter).or_insert_with(new);
        sender.heard = heard;
        if number >= sender.next && !sender.early.get(&number).is_some_and(is_whole) {
            sender.early.insert(number, report);
        }
        if sender.early.len() > MAX_EARLY {
            sender.early.pop_last();
        }
        // Who merges what may have changed since the report was abridged.
        let is_usable = |boxes: &mut _, note: &Note| {
            note.events.is_some() || readers(boxes, note.source).next().is_none()
        };
        while let Some(first) = sender.early.first_entry()
            && *first.key() == sender.next
            && first.get().notes.iter().all(|note| is_usable(&mut self.boxes, note))
        {
            let Report { from, mark, notes, .. } = first.remove();
            for Note { source, feed, after, events } in notes {
                let (feed, events) = (FeedId(reporter, feed), events.unwrap_or_default());
                for hole in readers(&mut self.boxes, source) {
                    let mail =
                        Mail::Events { feed, from: from.clone(), after, events: events.clone() };
                    hole.bytes += mail.bytes();
                    hole.mail.push(mail);
                }
            }
            Arc::make_mut(&mut self.marks).insert(reporter, mark);
            sender.next += 1;
        }
        let must_ask = !sender.early.is_empty() && !sender.is_asked;
        sender.is_asked |= must_ask;
        must_ask.then_some(sender.next)
    }

    fn lose(&mut self, reporter: Reporter) {
        self.senders.remove(&reporter);
        Arc::make_mut(&mut self.marks).remove(&reporter);
        self.boxes.values_mut().for_each(|hole| hole.mail.push(Mail::Lost(reporter)));
    }

    /// Forgets the silent, empties the mailboxes that have more than `max_bytes`, and wakes the mergers.
    fn finish(&mut self, max_bytes: usize) {
        if self.swept.is_none_or(|swept| swept.elapsed() > FORGET_AFTER / 4) {
            self.swept = Some(Instant::now());
            let silent = self.senders.iter().filter(|(_, s)| s.heard.elapsed() > FORGET_AFTER);
            Vec::from_iter(silent.map(|(&id, _)| id)).into_iter().for_each(|id| self.lose(id));
        }
        for hole in self.boxes.values_mut() {
            if hole.bytes > max_bytes {
                (hole.mail, hole.bytes) = (vec![Mail::AllLost], 0);
            }
            hole.wake.notify_one();
        }
    }
}

fn is_whole(report: &Report) -> bool {
    report.notes.iter().all(|note| note.events.is_some())
}

fn readers(
    boxes: &mut BTreeMap<(Source, ReaderId), Pigeonhole>,
    source: Source,
) -> impl Iterator<Item = &mut Pigeonhole> {
    boxes.range_mut((source, ReaderId(0))..=(source, ReaderId(u32::MAX))).map(|(_, hole)| hole)
}

impl Mailbox {
    /// Waits until some report has come. Safe to cancel.
    pub async fn ring(&self) {
        self.wake.notified().await;
    }

    /// The mail so far, and the marks that hold once it has been read.
    pub fn collect(&self) -> (Vec<Mail>, Arc<Marks>) {
        let mut sorting = self.intake.sorting.lock();
        let marks = sorting.marks.clone();
        match sorting.boxes.get_mut(&self.name).filter(|hole| self.is(hole)) {
            Some(hole) => {
                hole.bytes = 0;
                (std::mem::take(&mut hole.mail), marks)
            }
            None => (vec![Mail::AllLost], marks),
        }
    }

    /// A merger that is being replaced may outlive the start of the next.
    fn is(&self, hole: &Pigeonhole) -> bool {
        Arc::ptr_eq(&hole.wake, &self.wake)
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        let mut sorting = self.intake.sorting.lock();
        if sorting.boxes.get(&self.name).is_some_and(|hole| self.is(hole)) {
            sorting.boxes.remove(&self.name);
        }
    }
}
