//! Carries reports up the fan-out tree to the hosts of the mergers, and editions back down.
//!
//! Both travel in one call: a [`Visit`] brings a subtree's reports, and is answered when there are
//! newer editions. A worker waits a moment for all its children, so each edge of the tree carries
//! about one call for each beat, and a worker that has every edition calls nobody.
//!
//! Delivery is best effort: a host notices a lost report and asks for it. So a relay keeps nothing,
//! its queue may overflow, and a parent that fails is passed over for one of its peers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::Placement;
use weir_net::{Address, Request};
use weir_types::Position;

use super::report::{Report, Source};
use super::shelf::{News, Shelf, Wants};
use super::{Tempo, footprint::note_bytes, hosts, intake::Intake, mergers};
use crate::context::Context;

/// How long a visit is held when there is no news.
const HOLD: Duration = Duration::from_millis(100);
const VISIT_TIMEOUT: Duration = Duration::from_millis(250);
/// A child that has been silent for this long is not waited for.
const CHILD_MEMORY: Duration = Duration::from_millis(150);
/// A parent that has had none of the editions that are wanted, for this long, may be cut off.
const BARREN: Duration = Duration::from_millis(400);
/// How long a parent that has failed is passed over.
const DETOUR: Duration = Duration::from_secs(1);
/// A queue holds so many of the largest notes.
const QUEUED_NOTES: usize = 4;

#[derive(Serialize, Deserialize)]
struct Visit {
    from: Address,
    /// Whether the receiver is to merge the reports, or else to pass them on.
    is_for_host: bool,
    reports: Vec<Report>,
    /// The visitor's own mark. It has no use yet for editions beyond.
    mark: Position,
    wants: Wants,
}

impl Request for Visit {
    const METHOD: &'static str = "views.visit";
    type Reply = News;
}

/// Whether a call is to a host, and to whom it is.
type Route = (bool, Address);

pub struct Courier {
    context: Context,
    shelf: Arc<Shelf>,
    intake: Arc<Intake>,
    traffic: Mutex<Traffic>,
    posted: Notify,
}

#[derive(Default)]
struct Traffic {
    queue: Vec<Report>,
    queued_bytes: usize,
    mark: Position,
    children: BTreeMap<Address, (Position, Instant)>,
    /// Dropping one of these ends the visit that is being held for that route.
    held: BTreeMap<Route, oneshot::Sender<()>>,
    /// How many of this worker's own visits are out.
    out: BTreeMap<Route, usize>,
    /// Which of its parent's peers to call instead, and until when.
    detour: Option<(usize, Instant)>,
    wanting_since: Option<Instant>,
}

impl Courier {
    pub fn start(context: Context, shelf: Arc<Shelf>, intake: Arc<Intake>) -> Arc<Self> {
        let (traffic, posted) = (Mutex::default(), Notify::new());
        let courier = Arc::new(Self { context, shelf, intake, traffic, posted });
        let host = courier.clone();
        courier.context.endpoint.serve(move |visit| host.clone().receive(visit));
        tokio::spawn(courier.clone().run());
        courier
    }

    /// Sends one of this worker's own reports on its way, if there are whole views at all.
    pub fn post(&self, report: Report) {
        self.traffic.lock().mark = report.mark;
        if !self.shelf.is_bare() {
            self.enqueue(vec![report]);
        }
    }

    fn enqueue(&self, reports: Vec<Report>) {
        let mut traffic = self.traffic.lock();
        if traffic.queued_bytes < QUEUED_NOTES * note_bytes(&self.context) {
            traffic.queued_bytes += reports.iter().map(Report::bytes).sum::<usize>();
            traffic.queue.extend(reports);
        }
        self.posted.notify_one();
    }

    fn receive(self: Arc<Self>, visit: Visit) -> impl Future<Output = News> {
        let Visit { from, is_for_host, reports, mark, wants } = visit;
        if is_for_host {
            self.intake.receive(reports);
        } else {
            self.traffic.lock().children.insert(from.clone(), (mark, Instant::now()));
            self.enqueue(reports);
        }
        self.shelf.take_orders(&wants);
        let (held, superseded) = oneshot::channel();
        let earlier = self.traffic.lock().held.insert((is_for_host, from), held);
        // A visitor that has come again before it was answered has waited enough.
        let patience = match earlier.is_some_and(|earlier| !earlier.is_closed()) {
            true => Duration::ZERO,
            false => Tempo::of(&self.context.placement()).patience,
        };
        async move {
            tokio::select! {
                biased;
                _ = superseded => News::default(),
                news = self.shelf.news(&wants, mark, patience) => news,
                () = sleep(HOLD) => News::default(),
            }
        }
    }

    async fn run(self: Arc<Self>) {
        loop {
            while self.traffic.lock().queue.is_empty() {
                self.posted.notified().await;
            }
            let placement = self.context.placement();
            let _ = timeout(Tempo::of(&placement).patience, self.until_level()).await;
            let reports = self.traffic.lock().dequeue();
            if let Some(parent) = self.parent(&placement) {
                self.visit((false, parent), reports);
                continue;
            }
            for host in hosts(&placement) {
                if host != self.context.endpoint.address() {
                    self.visit((true, host.clone()), abridged(&reports, host, &placement));
                }
            }
            self.intake.receive(reports);
        }
    }

    /// Waits until this worker and all its children have reported the same beat.
    async fn until_level(&self) {
        while !self.traffic.lock().is_level() {
            self.posted.notified().await;
        }
    }

    /// Who is above this worker in the tree, or stands in for that one.
    fn parent(&self, placement: &Placement) -> Option<Address> {
        let mut parent = placement.parent(placement.worker_at(self.context.endpoint.address())?)?;
        let detour = self.traffic.lock().detour;
        if let Some((turn, _)) = detour.filter(|(_, until)| Instant::now() < *until) {
            let above = placement.parent(parent);
            let all = placement.up_workers().iter().copied();
            let peers =
                Vec::from_iter(all.filter(|&w| w != parent && placement.parent(w) == above));
            parent = turn.checked_rem(peers.len()).map_or(parent, |turn| peers[turn]);
        }
        Some(placement.address(parent).clone())
    }

    /// Brings `reports`, and goes on calling for as long as editions are due and no other visit is out.
    fn visit(self: &Arc<Self>, route: Route, mut reports: Vec<Report>) {
        *self.traffic.lock().out.entry(route.clone()).or_default() += 1;
        let courier = self.clone();
        tokio::spawn(async move {
            let mut wants = courier.wants(&route);
            while courier.call(&route, std::mem::take(&mut reports), wants).await
                && courier.traffic.lock().out[&route] == 1
            {
                wants = courier.wants(&route);
                if wants.reach(courier.traffic.lock().mark) {
                    break;
                }
            }
            let mut traffic = courier.traffic.lock();
            traffic.out.entry(route).and_modify(|count| *count -= 1);
            traffic.out.retain(|_, count| *count > 0);
        });
    }

    /// What this worker has of the editions that may come by `route`.
    fn wants(&self, route @ (is_for_host, peer): &Route) -> Wants {
        let placement = self.context.placement();
        let is_current = match self.parent(&placement) {
            Some(parent) => *route == (false, parent),
            None => *is_for_host,
        };
        let comes = |source| !is_for_host || mergers(&placement, source).any(|host| host == peer);
        self.shelf.wants(|source| is_current && comes(source))
    }

    /// Says whether the peer answered.
    async fn call(&self, (is_for_host, peer): &Route, reports: Vec<Report>, wants: Wants) -> bool {
        let (from, mark) = (self.context.endpoint.address().clone(), self.traffic.lock().mark);
        let (called, is_content) = (Instant::now(), wants.reach(mark));
        let visit = Visit { from, is_for_host: *is_for_host, reports, mark, wants };
        self.context.metrics.visits.inc();
        let reply = self.context.endpoint.call(peer, visit, VISIT_TIMEOUT).await;
        let (is_answered, mut traffic) = (reply.is_ok(), self.traffic.lock());
        if is_content || reply.as_ref().is_ok_and(|news| !news.is_empty()) {
            traffic.wanting_since = None;
        } else {
            traffic.wanting_since.get_or_insert(called);
        }
        let is_barren = traffic.wanting_since.take_if(|since| since.elapsed() > BARREN).is_some();
        if !is_for_host && (is_barren || !is_answered) {
            // Calls that failed together make one detour.
            if traffic.detour.is_none_or(|(_, until)| until <= called + DETOUR) {
                let turn = self.context.host.random() as usize;
                traffic.detour = Some((turn, Instant::now() + DETOUR));
            }
        }
        drop(traffic);
        self.shelf.stock(reply.unwrap_or_default());
        is_answered
    }
}

impl Traffic {
    fn is_level(&mut self) -> bool {
        self.children.retain(|_, (_, heard)| heard.elapsed() < CHILD_MEMORY);
        self.children.values().all(|&(mark, _)| mark == self.mark)
    }

    fn dequeue(&mut self) -> Vec<Report> {
        self.held.retain(|_, held| !held.is_closed());
        self.queued_bytes = 0;
        std::mem::take(&mut self.queue)
    }
}

/// `reports` without the events that `host` does not merge.
fn abridged(reports: &[Report], host: &Address, placement: &Placement) -> Vec<Report> {
    let is_elsewhere = |source: Source| mergers(placement, source).all(|merger| merger != host);
    let mut reports = reports.to_vec();
    for note in reports.iter_mut().flat_map(|report| &mut report.notes) {
        note.events.take_if(|_| is_elsewhere(note.source));
    }
    reports
}
