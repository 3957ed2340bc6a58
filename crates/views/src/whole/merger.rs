//! A merger: gathers the feeds of one whole view, computes the rest of it, and puts out editions.
//!
//! It starts from nothing, so any worker can become one. Whatever may take long is done away from the
//! threads that serve reads, and reads of the merger wait for it without holding one.

use std::sync::{Arc, OnceLock};
use std::{convert::Infallible, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use weir_dataflow::Interest;
use weir_log::Step;
use weir_net::Request;
use weir_plan::{Changes, Operator, Reader};
use weir_store::{EngineError, Priority};
use weir_types::{Key, Position, ReaderId, SqlState};

use super::feed::{End, HEAVY_ROWS, PATIENCE};
use super::footprint::{Footprint, Oversized, note_bytes};
use super::inlets::{Inlets, Question};
use super::intake::{Mail, Mailbox};
use super::report::{FeedId, Marks, Recital};
use super::shelf::{Page, Shelf};
use super::{exchange::Exchange, merged::Merged, stored::Unread};
use crate::upqueries::{Replies, Upqueries};
use crate::{Answer, Portion, ReadError, context::Context};

const RECITAL_TIMEOUT: Duration = Duration::from_secs(10);
/// How many pages of feeds it asks for at once.
const MAX_QUESTIONS_OUT: usize = 16;
/// How long a read waits here for its floor, before its gateway decides what to do.
const READ_PATIENCE: Duration = Duration::from_millis(500);
/// How often to see whether a result that was too large for the shelf has shrunk.
const REMEASURE_AFTER: Duration = Duration::from_secs(5);
/// Lines that are too large to handle on a thread that serves reads.
const HEAVY_BYTES: usize = 256 << 10;

/// Reads keys of a whole view at a merger. No answer means that it has none at the floor yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadMerged {
    pub reader: ReaderId,
    pub keys: Vec<Key>,
    pub portion: Portion,
    /// A page that has all the rows that `portion` has a use for.
    pub page: Option<Page>,
    pub floor: Position,
}

impl Request for ReadMerged {
    const METHOD: &'static str = "views.read_merged";
    type Reply = Option<Result<Answer, ReadError>>;
}

pub struct Merger {
    context: Context,
    shelf: Arc<Shelf>,
    reader: ReaderId,
    /// A position at which the view's indexes are complete. Feeds that it shares may be older.
    start: Position,
    is_keyed: bool,
    interest: Interest,
    merged: Arc<Mutex<Merged>>,
    /// How the disk failed a read.
    failed: Arc<OnceLock<EngineError>>,
    /// Where it has answers, if it has any now.
    position: watch::Sender<Option<Position>>,
}

impl Merger {
    pub fn new(
        reader: &Reader,
        merge: &Arc<Operator>,
        context: Context,
        shelf: Arc<Shelf>,
    ) -> Arc<Self> {
        Arc::new(Self {
            reader: reader.id,
            start: context.stream.head().position,
            is_keyed: !reader.key.is_empty(),
            interest: Interest::of_merge(merge),
            merged: Arc::new(Mutex::new(Merged::new(reader, merge, &context))),
            failed: Arc::default(),
            position: watch::Sender::new(None),
            context,
            shelf,
        })
    }

    pub async fn read(&self, request: ReadMerged) -> Option<Result<Answer, ReadError>> {
        let ReadMerged { keys, portion, page, floor, .. } = request;
        let mut position = self.position.subscribe();
        timeout(READ_PATIENCE, position.wait_for(|&at| at >= Some(floor))).await.ok()?.ok()?;
        let page = page.filter(|page| self.shelf.order(self.reader, page));
        let mut merged = self.merged.clone().lock_owned().await;
        merged.is_sound.then_some(())?;
        let is_at_hand = self.is_keyed || page.as_ref().is_some_and(|page| merged.has_page(page));
        let heavy = merged.is_stored() || !is_at_hand && merged.is_large();
        let failed = self.failed.clone();
        let read = move || {
            let answer = match &page {
                Some(page) => merged.read_page(page).map_err(Unread::Disk),
                None => merged.read(&keys, portion.paging.as_ref()),
            };
            drop(merged);
            match answer {
                Ok(answer) => Some(portion.of(answer?, keys.len())),
                Err(Unread::TooLarge) => Some(Err(ReadError::TooLarge)),
                Err(Unread::Disk(error)) => failed.set(error).ok().and(None),
            }
        };
        self.context.compute(heavy, read).await
    }

    /// Merges for as long as it can.
    pub async fn run(self: Arc<Self>, mailbox: Mailbox) -> End {
        let context = self.context.clone();
        let (before, scratch) = (self.start.0.saturating_sub(1), context.config.scratch.clone());
        let exchange = Exchange::new(Position(before), context.placement().shard_count(), scratch);
        let mut editor = Editor {
            inlets: Arc::new(Inlets::new(exchange, note_bytes(&context)).into()),
            footprint: Footprint::new(&context, self.reader),
            upqueries: Upqueries::new(context.clone()),
            recitals: JoinSet::new(),
            position: None,
            merged_bytes: 0,
            awaits_partners: false,
            measure_at: Instant::now(),
            merger: self,
            mailbox,
            context,
        };
        let Err(end) = editor.run().await;
        end
    }
}

/// A merger's task.
struct Editor {
    context: Context,
    merger: Arc<Merger>,
    mailbox: Mailbox,
    inlets: Arc<parking_lot::Mutex<Inlets>>,
    recitals: JoinSet<(FeedId, u64, Option<Recital>)>,
    upqueries: Upqueries,
    footprint: Footprint,
    position: Option<Position>,
    merged_bytes: usize,
    awaits_partners: bool,
    measure_at: Instant,
}

impl Editor {
    async fn run(&mut self) -> Result<Infallible, End> {
        let mut move_on = Instant::now();
        loop {
            let is_waiting = self.awaits_partners && Instant::now() < move_on;
            tokio::select! {
                biased;
                replies = self.upqueries.next() => self.deliver(replies).await?,
                Some(Ok((feed, attempt, recital))) = self.recitals.join_next() => {
                    let rows = recital.as_ref().map_or(0, |recital| recital.lines.len());
                    self.let_in(rows > HEAVY_ROWS / 4, move |inlets| inlets.recited(feed, attempt, recital))
                        .await?;
                    self.weigh()?;
                }
                () = self.mailbox.ring() => {}
                () = sleep_until(move_on), if is_waiting => {}
            }
            let marks = self.read_mail().await?;
            self.ask_feeds();
            if self.awaits_partners && Instant::now() < move_on {
                continue;
            }
            let Some(position) = self.inlets.lock().exchange.advance(&marks) else { continue };
            self.advance(position, marks).await?;
            move_on = Instant::now() + PATIENCE;
        }
    }

    async fn read_mail(&mut self) -> Result<Arc<Marks>, End> {
        let (mail, marks) = self.mailbox.collect();
        if !mail.is_empty() {
            let heavy = mail.iter().map(Mail::bytes).sum::<usize>() > HEAVY_BYTES;
            let read =
                |inlets: &mut Inlets| mail.into_iter().try_for_each(|mail| inlets.read(mail));
            self.let_in(heavy, read).await?;
        }
        Ok(marks)
    }

    async fn let_in(
        &mut self,
        heavy: bool,
        work: impl FnOnce(&mut Inlets) -> Result<(), EngineError> + Send + 'static,
    ) -> Result<(), End> {
        let (inlets, heavy) =
            (self.inlets.clone(), heavy || self.inlets.lock().exchange.may_wait());
        self.context.compute(heavy, move || work(&mut inlets.lock())).await.map_err(lost)
    }

    fn ask_feeds(&mut self) {
        while self.recitals.len() < MAX_QUESTIONS_OUT
            && let Some(Question { to, recite, attempt }) = self.inlets.lock().next_question()
        {
            let (endpoint, feed) = (self.context.endpoint.clone(), recite.0);
            self.recitals.spawn(async move {
                (feed, attempt, endpoint.call(&to, recite, RECITAL_TIMEOUT).await.ok().flatten())
            });
        }
    }

    async fn advance(&mut self, position: Position, marks: Arc<Marks>) -> Result<(), End> {
        let (step, changes, changed_at) = self.follow_tables(position).await?;
        self.position = Some(position);
        let (may_wait, owed) = {
            let exchange = &self.inlets.lock().exchange;
            (exchange.may_wait(), exchange.owed_bytes())
        };
        let heavy = changes.len() > HEAVY_ROWS
            || may_wait
            || owed > HEAVY_BYTES
            || self.merger.merged.lock().await.outgrows_graph(owed);
        let inlets = self.inlets.clone();
        let advance = move |merged: &mut Merged| {
            let exchange = &mut inlets.lock().exchange;
            merged.collect(exchange, &marks).map_err(lost)?;
            merged.advance(position, exchange.steady_since().max(changed_at), &step, &changes);
            Ok(())
        };
        self.work(heavy, advance).await
    }

    /// A step to take the time and the catalog from, the changes to partners up to `position`, and the
    /// last position at which they or the time changed.
    async fn follow_tables(
        &self,
        position: Position,
    ) -> Result<(Arc<Step>, Changes, Position), End> {
        let (stream, interest @ Interest { tables, clock, .. }) =
            (&self.context.stream, &self.merger.interest);
        let (mut last, mut changes, mut changed_at) = (stream.head(), Vec::new(), Position(0));
        if tables.is_empty() && !clock {
            return Ok((last, Changes::default(), changed_at));
        }
        let mut followed = self.position.unwrap_or(Position(position.0.saturating_sub(1)));
        while followed < position {
            let steps = stream.after(followed).await.map_err(|_| End::LeftBehind)?;
            for step in steps.into_iter().take_while(|step| step.position <= position) {
                if !interest.holds_in(&step.state.catalog) {
                    return Err(End::LeftBehind);
                }
                let (is_read, before) = (|table| tables.contains(&(table, None)), changes.len());
                for rows in step.entry.changes.by_table(&step.state.catalog, is_read) {
                    changes.extend(rows.changes(rows.numbers()));
                }
                if changes.len() > before || *clock || self.position.is_none() {
                    changed_at = step.position;
                }
                (followed, last) = (step.position, step);
            }
        }
        Ok((last, changes.into_iter().collect(), changed_at))
    }

    async fn deliver(&mut self, replies: Replies) -> Result<(), End> {
        let heavy = replies.size() > HEAVY_ROWS;
        let deliver = |merged: &mut Merged| match replies.deliver(&mut merged.graph) {
            Err(error) if error.code == SqlState::OUT_OF_MEMORY => Err(End::Oversized),
            _ => Ok(()),
        };
        self.work(heavy, deliver).await
    }

    /// Changes the result, and puts it out if that leaves it complete.
    async fn work(
        &mut self,
        heavy: bool,
        work: impl FnOnce(&mut Merged) -> Result<(), End> + Send + 'static,
    ) -> Result<(), End> {
        let (merger, pages) = (self.merger.clone(), self.merger.shelf.pages(self.merger.reader));
        let mut merged = merger.merged.clone().lock_owned().await;
        let measures = !merger.is_keyed && Instant::now() >= self.measure_at;
        let heavy = heavy
            || merged.is_stored()
            || merged.is_large() && (measures || !merged.has_pages(&pages));
        let work = move || {
            merger.failed.get().cloned().map_or(Ok(()), |error| Err(lost(error)))?;
            merged.is_sound = false;
            work(&mut merged)?;
            merged.is_sound = true;
            merged.retain_pages(&pages);
            let upqueries = merged.graph.take_upqueries();
            let is_complete = merged.graph.stats().upqueries_outstanding == 0;
            let fits = is_complete.then(|| merger.publish(&mut merged, measures, &pages));
            let fits = fits.transpose().map_err(lost)?;
            merger.position.send_replace(is_complete.then(|| merged.graph.position()));
            match merged.graph.has_overflowed() {
                true => Err(End::Oversized),
                false => Ok((upqueries, fits, merged.bytes())),
            }
        };
        let (upqueries, fits, bytes) = self.context.compute(heavy, work).await?;
        self.upqueries.send(upqueries, Priority::Miss);
        self.awaits_partners = fits.is_none();
        if measures && fits == Some(false) {
            self.measure_at = Instant::now() + REMEASURE_AFTER;
        }
        self.merged_bytes = bytes;
        self.weigh()
    }

    fn weigh(&mut self) -> Result<(), End> {
        let bytes = self.merged_bytes + self.inlets.lock().exchange.bytes();
        self.footprint.set(bytes).map_err(|Oversized| End::Oversized)
    }
}

impl Merger {
    /// Puts out editions of the view and of its `pages`. Says whether the view's own has its rows,
    /// which is only tried if it `measures`.
    fn publish(
        &self,
        merged: &mut Merged,
        measures: bool,
        pages: &[Page],
    ) -> Result<bool, EngineError> {
        for page in pages {
            if let Some(answer) = merged.read_page(page)? {
                self.shelf.publish((self.reader, Some(page)), answer);
            }
        }
        Ok(match measures.then(|| merged.edition()).flatten() {
            Some(answer) => self.shelf.publish((self.reader, None), answer),
            None if merged.graph.has_overflowed() => false,
            None => {
                self.shelf.announce((self.reader, None), merged.graph.position());
                false
            }
        })
    }
}

fn lost(error: EngineError) -> End {
    tracing::warn!(%error, "merging a whole view again");
    End::LeftBehind
}
