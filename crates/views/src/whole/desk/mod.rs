//! The desk: hands each change to the feeds that it may touch, and writes this worker's reports.
//!
//! A feed that is not touched does not run, and is not mentioned. That is safe because one lock covers
//! both halves: the desk *closes* a feed's span as it hands it a change, before the mark moves past.
//!
//! In a large cluster it goes by *beats* of a few entries, since each report costs a packet on every
//! edge of the tree. Beats end at round positions, so all workers keep the same ones.

mod routes;
mod seat;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use weir_dataflow::Interest;
use weir_log::Step;
use weir_types::{Position, ShardId};

use self::routes::Routes;
use self::seat::Tray;
pub use self::seat::{Evicted, Run, Seat};
use super::report::{Event, FeedId, Note, Report, Reporter, Resend, Source};
use super::{Tempo, courier::Courier, footprint::note_bytes};
use crate::context::Context;

/// A beat ends early when no entry has come for this long.
const LULL: Duration = Duration::from_millis(15);
/// Every feed is named now and then, for mergers that have yet to hear of it. The interval starts
/// again from the shortest whenever there may be new ones.
const ROLL_CALLS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(2));
const MAX_REPORTS_KEPT: usize = 1024;

pub struct Desk {
    context: Context,
    reporter: Reporter,
    papers: Mutex<Papers>,
    /// A feed has something to report.
    spoke: Notify,
}

struct Papers {
    /// Every change up to here has been handed out.
    routed: Arc<Step>,
    trays: BTreeMap<u32, Tray>,
    next_feed: u32,
    /// `None` when the trays have changed.
    routes: Option<Routes>,
    /// The last words of feeds that have gone.
    farewells: Vec<Note>,
    /// The latest reports, for whoever has missed some.
    sent: VecDeque<Report>,
    sent_bytes: usize,
    next_report: u64,
    roll_called: Instant,
    roll_call_interval: Duration,
}

impl Desk {
    pub fn start(context: Context, courier: Arc<Courier>) -> Arc<Self> {
        let papers = Mutex::new(Papers {
            routed: context.stream.head(),
            trays: BTreeMap::new(),
            next_feed: 0,
            routes: None,
            farewells: Vec::new(),
            sent: VecDeque::new(),
            sent_bytes: 0,
            next_report: 0,
            roll_called: Instant::now(),
            roll_call_interval: ROLL_CALLS.0,
        });
        let reporter = Reporter(context.host.random());
        let desk = Arc::new(Self { context, reporter, papers, spoke: Notify::new() });
        let server = desk.clone();
        desk.context.endpoint.serve(move |Resend(reporter, first)| {
            let papers = server.papers.lock();
            let wanted = |report: &&Report| report.reporter == reporter && report.number >= first;
            std::future::ready(papers.sent.iter().filter(wanted).cloned().collect())
        });
        tokio::spawn(desk.clone().run(courier));
        desk
    }

    /// Makes room for a feed, which starts at the step that is returned.
    pub fn seat(
        self: &Arc<Self>,
        source: Source,
        interest: Interest,
        shards: BTreeSet<ShardId>,
    ) -> (Seat, Arc<Step>) {
        let mut papers = self.papers.lock();
        let (feed, head) = (papers.next_feed, self.context.stream.head());
        let tray = Tray::new(source, interest, shards, head.position);
        let seat = Seat::new(self.clone(), FeedId(self.reporter, feed), &tray);
        papers.trays.extend(tray.interest.holds_in(&head.state.catalog).then_some((feed, tray)));
        (papers.next_feed, papers.routes) = (feed + 1, None);
        (seat, head)
    }

    /// Has every feed named in the next few reports.
    pub fn call_roll(&self) {
        self.papers.lock().roll_call_interval = ROLL_CALLS.0;
    }

    async fn run(self: Arc<Self>, courier: Arc<Courier>) {
        loop {
            let routed = self.papers.lock().routed.clone();
            let tempo = Tempo::of(&routed.state.placement);
            tokio::select! {
                biased;
                end = self.next_beat(routed.position, tempo.stride) => {
                    self.route(routed.position, end).await;
                    let _ = timeout(tempo.patience, self.until_prompt_feeds_are_done()).await;
                }
                () = self.until_there_is_news() => match tempo.stride {
                    1 => tokio::task::yield_now().await,
                    _ => sleep(tempo.patience).await,
                },
            }
            courier.post(self.report());
        }
    }

    /// Waits for the end of the beat after `routed`, and gives that or the end of a later one.
    async fn next_beat(&self, routed: Position, stride: u64) -> Position {
        let stream = &self.context.stream;
        let mut head = stream.wait_for(routed.next()).await.position;
        while head.0 / stride == routed.0 / stride {
            match timeout(LULL, stream.wait_for(head.next())).await {
                Ok(step) => head = step.position,
                Err(_) => return head,
            }
        }
        Position(head.0 / stride * stride)
    }

    async fn route(&self, mut routed: Position, end: Position) {
        while routed < end {
            let steps = self.context.stream.after(routed).await;
            let mut papers = self.papers.lock();
            match steps {
                Ok(steps) => {
                    let beat = steps.into_iter().take_while(|step| step.position <= end);
                    beat.for_each(|step| papers.route(step));
                }
                Err(gap) => {
                    papers.evict_where(|_| true);
                    papers.routed = gap.restart;
                }
            }
            routed = papers.routed.position;
        }
        self.papers.lock().wake();
    }

    /// A feed that was still busy with the last beat is not waited for.
    async fn until_prompt_feeds_are_done(&self) {
        while self.papers.lock().trays.values().any(Tray::is_awaited) {
            self.spoke.notified().await;
        }
    }

    async fn until_there_is_news(&self) {
        while !self.papers.lock().trays.values().any(Tray::has_opened) {
            self.spoke.notified().await;
        }
    }

    fn report(&self) -> Report {
        let papers = &mut *self.papers.lock();
        let is_roll_call = papers.roll_called.elapsed() >= papers.roll_call_interval;
        if is_roll_call {
            papers.roll_called = Instant::now();
            papers.roll_call_interval = (papers.roll_call_interval * 2).min(ROLL_CALLS.1);
        }
        let mut notes = std::mem::take(&mut papers.farewells);
        notes.extend(papers.trays.iter_mut().filter_map(|(&id, tray)| tray.note(id, is_roll_call)));
        let report = Report {
            reporter: self.reporter,
            from: self.context.endpoint.address().clone(),
            number: papers.next_report,
            mark: papers.routed.position,
            notes,
        };
        papers.next_report += 1;
        papers.sent_bytes += report.bytes();
        papers.sent.push_back(report.clone());
        while papers.sent.len() > MAX_REPORTS_KEPT || papers.sent_bytes > note_bytes(&self.context)
        {
            papers.sent_bytes -= papers.sent.pop_front().map_or(0, |oldest| oldest.bytes());
        }
        report
    }
}

impl Papers {
    fn route(&mut self, step: Arc<Step>) {
        if !Arc::ptr_eq(&step.state.catalog, &self.routed.state.catalog) {
            self.evict_where(|tray| tray.is_outdated_by(&step));
        }
        let routes = self.routes.get_or_insert_with(|| Routes::to(&self.trays));
        routes.each_touch(&step, |feed, changes| {
            self.trays.get_mut(&feed).expect("a route leads to a tray").touch(&step, changes);
        });
        self.routed = step;
    }

    fn wake(&mut self) {
        self.evict_where(Tray::is_left_behind);
        self.trays.values().for_each(Tray::wake_if_closed);
    }

    fn evict_where(&mut self, is_doomed: impl Fn(&Tray) -> bool) {
        let doomed = self.trays.iter().filter(|(_, tray)| is_doomed(tray));
        Vec::from_iter(doomed.map(|(&feed, _)| feed)).into_iter().for_each(|feed| self.evict(feed));
    }

    fn evict(&mut self, feed: u32) {
        if let Some(mut tray) = self.trays.remove(&feed) {
            tray.record(Event::End);
            self.farewells.extend(tray.note(feed, false));
            self.routes = None;
            tray.wake();
        }
    }
}
