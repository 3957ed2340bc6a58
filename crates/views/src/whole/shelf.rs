//! The shelf: the newest edition of each whole view that this worker has seen.
//!
//! An edition says over which positions it is true, so it can come from anyone in any order, and the
//! one that reaches furthest wins. A worker asks its parent for newer ones, or the mergers if it has no
//! parent or that one has fallen silent. Rows stay encoded until they are first read.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, futures::Notified};
use tokio::time::{Instant, sleep, timeout};
use weir_net::{Address, Request};
use weir_types::{HashMap, Position, ReaderId, Result, Row};

use super::{COPIES, mergers, parent};
use crate::{Answer, context::Context};

/// A larger result is not sent to every worker on every change, but read at a merger.
const MAX_ROWS: usize = 1000;
const MAX_BYTES: usize = 64 << 10;
/// How long a request for news is held when there is none, and a parent may go without any.
const HOLD: Duration = Duration::from_millis(250);
const IDLE_INTERVAL: Duration = Duration::from_millis(50);
/// How long an oversized view is left alone.
const SUSPENSION_MICROS: i64 = 60_000_000;

pub struct Shelf {
    context: Context,
    /// The whole views of the catalog, each with its edition once there is one.
    editions: RwLock<HashMap<ReaderId, Option<Edition>>>,
    changed: Notify,
    parent_heard: Mutex<Instant>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Edition {
    since: Position,
    upto: Position,
    rows: Rows,
}

#[derive(Clone, Serialize, Deserialize)]
enum Rows {
    Printed(Arc<Printed>),
    /// Only on the wire: the asker's rows are still true.
    Unchanged,
    AtMerger,
    /// The view is too large to keep. Until this time on the log's clock, nobody is to try.
    Oversized {
        until: i64,
    },
}

#[derive(Serialize, Deserialize)]
struct Printed {
    encoded: Bytes,
    #[serde(skip)]
    decoded: OnceLock<Result<Arc<[Row]>>>,
}

/// Asks for editions newer than the asker's: for each view, how far it has one, and whether with rows.
#[derive(Serialize, Deserialize)]
struct News(Vec<(ReaderId, Position, bool)>);

impl Request for News {
    const METHOD: &'static str = "views.news";
    type Reply = Vec<(ReaderId, Edition)>;
}

/// Tells a merger that a view is oversized, for the news to come down the tree from there.
#[derive(Serialize, Deserialize)]
struct GiveUp(ReaderId, Edition);

impl Request for GiveUp {
    const METHOD: &'static str = "views.give_up";
    type Reply = ();
}

#[derive(Clone, Copy)]
enum Source {
    Parent,
    Merger(usize),
}

impl Shelf {
    pub fn start(context: Context) -> Arc<Self> {
        let parent_heard = Mutex::new(Instant::now());
        let shelf = Arc::new(Self {
            context,
            editions: RwLock::default(),
            changed: Notify::new(),
            parent_heard,
        });
        let server = shelf.clone();
        shelf.context.endpoint.serve(move |asked: News| {
            let shelf = server.clone();
            async move { timeout(HOLD, shelf.until(|| shelf.news(&asked))).await.unwrap_or_default() }
        });
        let server = shelf.clone();
        shelf.context.endpoint.serve(move |GiveUp(reader, edition)| {
            server.offer(reader, edition);
            std::future::ready(())
        });
        for source in (0..COPIES).map(Source::Merger).chain([Source::Parent]) {
            tokio::spawn(shelf.clone().follow(source));
        }
        shelf
    }

    /// Makes room for exactly these views.
    pub fn arrange(&self, readers: impl Iterator<Item = ReaderId>) {
        let mut editions = self.editions.write();
        *editions = readers.map(|reader| (reader, editions.remove(&reader).flatten())).collect();
        // A suspension must be news even to those whose last edition was later than its start.
        let head = self.context.stream.head();
        for edition in editions.values_mut().flatten().filter(|e| e.is_suspension(head.entry.time))
        {
            edition.upto = edition.upto.max(head.position);
        }
    }

    pub fn read(&self, reader: ReaderId, floor: Position) -> Option<Answer> {
        let editions = self.editions.read();
        let edition = editions.get(&reader)?.as_ref().filter(|edition| edition.upto >= floor)?;
        let Rows::Printed(printed) = &edition.rows else { return None };
        let decode = || postcard::from_bytes(&printed.encoded).expect("a merger encoded it");
        Some(Answer {
            rows: printed.decoded.get_or_init(decode).clone(),
            since: edition.since,
            upto: edition.upto,
        })
    }

    pub async fn wait(&self, reader: ReaderId, floor: Position) -> Answer {
        self.until(|| self.read(reader, floor)).await
    }

    /// The position of the view's newest edition.
    pub fn reached(&self, reader: ReaderId) -> Option<Position> {
        Some(self.editions.read().get(&reader)?.as_ref()?.upto)
    }

    /// Waits until every view that is being kept has an edition that reaches `position`.
    pub async fn reach(&self, position: Position) {
        let reaches =
            |ours: &Edition| ours.upto >= position || matches!(ours.rows, Rows::Oversized { .. });
        let all = || self.editions.read().values().flatten().all(reaches);
        self.until(|| all().then_some(())).await
    }

    /// Whether the view has had any edition.
    pub fn knows(&self, reader: ReaderId) -> bool {
        matches!(self.editions.read().get(&reader), Some(Some(_)))
    }

    /// Whether the view's rows come here by themselves.
    pub fn is_stocked(&self, reader: ReaderId) -> bool {
        matches!(self.editions.read().get(&reader), Some(Some(edition)) if edition.has_rows())
    }

    /// Whether the view was too large when it was last tried.
    pub fn is_oversized(&self, reader: ReaderId) -> bool {
        matches!(
            self.editions.read().get(&reader),
            Some(Some(Edition { rows: Rows::Oversized { .. }, .. }))
        )
    }

    /// Whether it is too soon to try it again.
    pub fn is_suspended(&self, reader: ReaderId) -> bool {
        let now = self.context.stream.head().entry.time;
        matches!(self.editions.read().get(&reader), Some(Some(edition)) if edition.is_suspension(now))
    }

    /// Has every worker stop keeping a view for a while.
    pub fn give_up(&self, reader: ReaderId) {
        tracing::warn!(%reader, "a whole view does not fit in memory; each read will compute it");
        let head = self.context.stream.head();
        let rows = Rows::Oversized { until: head.entry.time + SUSPENSION_MICROS };
        let edition = Edition { since: head.position, upto: head.position, rows };
        for merger in mergers(&head.state.placement) {
            let merger = merger.clone();
            let (endpoint, request) =
                (self.context.endpoint.clone(), GiveUp(reader, edition.clone()));
            tokio::spawn(async move { endpoint.call(&merger, request, HOLD * 8).await });
        }
        self.offer(reader, edition);
    }

    pub fn changed(&self) -> Notified<'_> {
        self.changed.notified()
    }

    async fn until<T>(&self, mut found: impl FnMut() -> Option<T>) -> T {
        loop {
            let changed = self.changed();
            match found() {
                Some(found) => return found,
                None => changed.await,
            }
        }
    }

    /// Puts out a merger's result. If it is too large, says so, and only announces it.
    pub fn publish(&self, reader: ReaderId, answer: Answer) -> bool {
        let Answer { since, upto, rows } = answer;
        let is_unchanged = self.read(reader, since).is_some();
        if is_unchanged {
            self.offer(reader, Edition { since, upto, rows: Rows::Unchanged });
            return true;
        }
        let encoded = (rows.as_ref().map_or(0, |rows| rows.len()) <= MAX_ROWS)
            .then(|| postcard::to_stdvec(&rows).expect("rows can be encoded"))
            .filter(|encoded| encoded.len() <= MAX_BYTES);
        let Some(encoded) = encoded else {
            self.announce(reader, upto);
            return false;
        };
        let printed = Printed { encoded: encoded.into(), decoded: rows.into() };
        self.offer(reader, Edition { since, upto, rows: Rows::Printed(Arc::new(printed)) });
        true
    }

    /// Says that a merger can answer for the view at `position`.
    pub fn announce(&self, reader: ReaderId, position: Position) {
        self.offer(reader, Edition { since: position, upto: position, rows: Rows::AtMerger });
    }

    fn offer(&self, reader: ReaderId, offered: Edition) {
        let now = self.context.stream.head().entry.time;
        let mut editions = self.editions.write();
        let Some(slot) = editions.get_mut(&reader) else { return };
        match (slot.as_mut(), &offered.rows) {
            (Some(ours), _) if offered.is_suspension(now) => {
                *ours = Edition { upto: ours.upto.max(offered.upto), ..offered }
            }
            (Some(ours), _) if ours.upto >= offered.upto => return,
            // The position is taken, or the same edition would be sent again at once.
            (Some(ours), _) if ours.is_suspension(now) => ours.upto = offered.upto,
            // Our rows are true at a position of the offered interval, and so throughout it.
            (Some(ours), Rows::Unchanged) if ours.has_rows() && ours.upto >= offered.since => {
                ours.upto = offered.upto
            }
            (_, Rows::Unchanged) => return,
            _ => *slot = Some(offered),
        }
        self.changed.notify_waiters();
    }

    fn news(&self, News(asked): &News) -> Option<Vec<(ReaderId, Edition)>> {
        let editions = self.editions.read();
        let newer = |&(reader, has, has_rows): &(ReaderId, Position, bool)| {
            let mut edition =
                editions.get(&reader)?.as_ref().filter(|edition| edition.upto > has)?.clone();
            if has_rows && edition.has_rows() && edition.since <= has {
                edition.rows = Rows::Unchanged;
            }
            Some((reader, edition))
        };
        Some(asked.iter().filter_map(newer).collect::<Vec<_>>()).filter(|news| !news.is_empty())
    }

    async fn follow(self: Arc<Self>, source: Source) {
        loop {
            let have = |(&reader, edition): (&ReaderId, &Option<Edition>)| match edition {
                Some(edition) => (reader, edition.upto, edition.has_rows()),
                None => (reader, Position(0), false),
            };
            let asked: Vec<_> = self.editions.read().iter().map(have).collect();
            let reply = match self.address_of(source).filter(|_| !asked.is_empty()) {
                Some(peer) => self.context.endpoint.call(&peer, News(asked), HOLD * 2).await.ok(),
                None => None,
            };
            let Some(news) = reply else {
                sleep(IDLE_INTERVAL).await;
                continue;
            };
            if matches!(source, Source::Parent) && !news.is_empty() {
                *self.parent_heard.lock() = Instant::now();
            }
            news.into_iter().for_each(|(reader, edition)| self.offer(reader, edition));
        }
    }

    /// Who `source` is, if it is worth asking now.
    fn address_of(&self, source: Source) -> Option<Address> {
        let placement = self.context.placement();
        let parent = parent(&self.context, &placement);
        match source {
            Source::Parent => parent,
            Source::Merger(_) if parent.is_some() && self.parent_heard.lock().elapsed() < HOLD => {
                None
            }
            Source::Merger(n) => mergers(&placement)
                .nth(n)
                .filter(|&peer| peer != self.context.endpoint.address())
                .cloned(),
        }
    }
}

impl Edition {
    fn is_suspension(&self, now: i64) -> bool {
        matches!(self.rows, Rows::Oversized { until } if now < until)
    }

    fn has_rows(&self) -> bool {
        matches!(self.rows, Rows::Printed(_))
    }
}
