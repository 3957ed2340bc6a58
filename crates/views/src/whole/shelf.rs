//! The shelf: the newest edition of each whole view that this worker has seen.
//!
//! An edition says over which positions it is true, so it can come from anyone in any order, and the
//! one that reaches furthest wins. Rows stay encoded until they are first read.
//!
//! Reading an edition raises a session's floor to where it starts. So that a quick view does not send
//! sessions ahead of the slower ones, a few earlier editions are kept, and reads keep to the lanes' pace.
//!
//! Of a large view only the position comes by itself. But most reads of one want its first rows in some
//! order, so a gateway can *order* that page, and then gets editions of it for as long as it is read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, futures::Notified};
use tokio::time::timeout;
use weir_expr::SortKey;
use weir_net::Request;
use weir_types::{HashMap, Position, ReaderId, Result, Row};

use super::mergers;
use super::report::{Source, encode};
use crate::{Answer, context::Context};

/// A larger result is not sent to every worker on every change, but read at a merger.
pub const MAX_ROWS: usize = 1000;
const MAX_BYTES: usize = 64 << 10;
const MAX_EARLIER_EDITIONS: usize = 8;
const MAX_PAGES_OF_A_VIEW: usize = 8;
/// How long a page keeps coming after it was last read.
const ORDER_MICROS: i64 = 120_000_000;
/// How long an oversized view is left alone.
const SUSPENSION_MICROS: i64 = 60_000_000;
const GIVE_UP_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Shelf {
    context: Context,
    views: RwLock<HashMap<ReaderId, Stack>>,
    /// The position that the lanes have come to.
    pace: AtomicU64,
    changed: Notify,
}

/// The first rows of a view that has no key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Page {
    /// Ties break by the whole row.
    pub order: Vec<SortKey>,
    pub rows: usize,
}

/// A view, or a page of one.
pub type Title<'a> = (ReaderId, Option<&'a Page>);

/// All that the shelf has of one view.
struct Stack {
    source: Source,
    whole: Series,
    pages: Vec<(Order, Series)>,
}

/// The editions of one title.
#[derive(Default)]
struct Series {
    newest: Option<Edition>,
    /// Oldest first. They all have rows.
    earlier: Vec<Edition>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Order {
    page: Page,
    /// On the log's clock.
    until: i64,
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

/// The editions that a worker has, and would have newer ones of.
#[derive(Serialize, Deserialize)]
pub struct Wants(Vec<Want>);

#[derive(Serialize, Deserialize)]
struct Want {
    reader: ReaderId,
    order: Option<Order>,
    has: Position,
    has_rows: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct News(Vec<(ReaderId, Option<Page>, Edition)>);

/// Tells a merger that a view is oversized, for the news to come down the tree from there.
#[derive(Serialize, Deserialize)]
struct GiveUp(ReaderId, Edition);

impl Request for GiveUp {
    const METHOD: &'static str = "views.give_up";
    type Reply = ();
}

impl Shelf {
    pub fn start(context: Context) -> Arc<Self> {
        let (views, pace, changed) = Default::default();
        let shelf = Arc::new(Self { context, views, pace, changed });
        let server = shelf.clone();
        shelf.context.endpoint.serve(move |GiveUp(reader, edition)| {
            server.offer((reader, None), edition);
            std::future::ready(())
        });
        shelf
    }

    /// Makes room for exactly these views, and drops the pages that are no longer read.
    pub fn arrange(&self, readers: impl Iterator<Item = (ReaderId, Source)>) {
        let (mut views, head) = (self.views.write(), self.context.stream.head());
        let keep = |(reader, source)| {
            let new = || Stack { source, whole: Series::default(), pages: Vec::new() };
            let mut stack = views.remove(&reader).unwrap_or_else(new);
            stack.pages.retain(|(order, _)| head.entry.time < order.until);
            // A suspension must be news even to those whose last edition was later than its start.
            if let Some(edition) =
                stack.whole.newest.as_mut().filter(|e| e.is_suspension(head.entry.time))
            {
                edition.upto = edition.upto.max(head.position);
            }
            (reader, stack)
        };
        *views = readers.map(keep).collect();
        self.changed.notify_waiters();
    }

    pub fn is_bare(&self) -> bool {
        self.views.read().is_empty()
    }

    pub fn source(&self, reader: ReaderId) -> Option<Source> {
        Some(self.views.read().get(&reader)?.source)
    }

    pub fn readers_of(&self, source: Source) -> Vec<ReaderId> {
        let views = self.views.read();
        views.iter().filter(|(_, stack)| stack.source == source).map(|(&id, _)| id).collect()
    }

    fn with<T>(&self, (reader, page): Title, look: impl FnOnce(&Edition) -> T) -> Option<T> {
        self.views.read().get(&reader)?.edition(page).map(look)
    }

    pub fn keep_pace(&self, position: Position) {
        self.pace.store(position.0, Relaxed);
    }

    fn pace(&self) -> Position {
        Position(self.pace.load(Relaxed))
    }

    pub fn read(&self, (reader, page): Title, floor: Position) -> Option<Answer> {
        let views = self.views.read();
        let edition = views.get(&reader)?.series(page)?.at(floor, self.pace())?;
        let Rows::Printed(printed) = &edition.rows else { return None };
        let decode = || postcard::from_bytes(&printed.encoded).expect("a merger encoded it");
        let rows = printed.decoded.get_or_init(decode).clone();
        Some(Answer { rows, since: edition.since, upto: edition.upto })
    }

    /// The position of the view's newest edition.
    pub fn reached(&self, reader: ReaderId) -> Option<Position> {
        self.with((reader, None), |edition| edition.upto)
    }

    /// The least position that a view has reached, of those that are kept and have reached `from`.
    pub fn level(&self, from: Position) -> Option<Position> {
        let views = self.views.read();
        let editions =
            views.values().flat_map(|stack| &stack.whole.newest).filter(|e| !e.is_oversized());
        editions.map(|edition| edition.upto).filter(|&upto| upto >= from).min()
    }

    /// Whether the title's rows come here by themselves.
    pub fn is_stocked(&self, title: Title) -> bool {
        self.with(title, Edition::has_rows) == Some(true)
    }

    /// Whether the view was too large when it was last tried.
    pub fn is_oversized(&self, reader: ReaderId) -> bool {
        self.with((reader, None), Edition::is_oversized) == Some(true)
    }

    /// Whether it is too soon to try it again.
    pub fn is_suspended(&self, reader: ReaderId) -> bool {
        let now = self.context.stream.head().entry.time;
        self.with((reader, None), |edition| edition.is_suspension(now)) == Some(true)
    }

    /// Has every worker stop keeping a view for a while.
    pub fn give_up(&self, reader: ReaderId) {
        let Some(source) = self.source(reader) else { return };
        tracing::warn!(%reader, "a whole view does not fit in memory; each read will compute it");
        let head = self.context.stream.head();
        let rows = Rows::Oversized { until: head.entry.time + SUSPENSION_MICROS };
        let edition = Edition { since: head.position, upto: head.position, rows };
        for merger in mergers(&head.state.placement, source) {
            let merger = merger.clone();
            let (endpoint, request) =
                (self.context.endpoint.clone(), GiveUp(reader, edition.clone()));
            tokio::spawn(async move { endpoint.call(&merger, request, GIVE_UP_TIMEOUT).await });
        }
        self.offer((reader, None), edition);
    }

    pub fn changed(&self) -> Notified<'_> {
        self.changed.notified()
    }

    /// Waits until something is `found`, which is tried whenever an edition comes.
    pub async fn until<T>(&self, mut found: impl FnMut() -> Option<T>) -> T {
        loop {
            let changed = self.changed();
            match found() {
                Some(found) => return found,
                None => changed.await,
            }
        }
    }

    /// Has editions of a page come for a while, if its view is large. Says whether they will.
    pub fn order(&self, reader: ReaderId, page: &Page) -> bool {
        let now = self.context.stream.head().entry.time;
        let is_fresh = |stack: &Stack| {
            let mut orders = stack.pages.iter().map(|(order, _)| order);
            orders.any(|order| order.page == *page && order.until > now + ORDER_MICROS / 2)
        };
        if self.views.read().get(&reader).is_some_and(is_fresh) {
            return true;
        }
        let order = Order { page: page.clone(), until: now + ORDER_MICROS };
        let is_large =
            |stack: &&mut Stack| stack.whole.newest.as_ref().is_some_and(|e| !e.has_rows());
        self.views.write().get_mut(&reader).filter(is_large).is_some_and(|stack| stack.order(order))
    }

    /// Orders the pages that another worker wants.
    pub fn take_orders(&self, Wants(wants): &Wants) {
        for Want { reader, order, .. } in wants {
            if let Some(order) = order
                && let Some(stack) = self.views.write().get_mut(reader)
            {
                stack.order(order.clone());
            }
        }
    }

    /// The pages of a view that are on order.
    pub fn pages(&self, reader: ReaderId) -> Vec<Page> {
        let views = self.views.read();
        let pages = views.get(&reader).into_iter().flat_map(|stack| &stack.pages);
        pages.map(|(order, _)| order.page.clone()).collect()
    }

    /// Puts out a merger's result. If it is too large, says so, and only announces it.
    pub fn publish(&self, title: Title, answer: Answer) -> bool {
        let Answer { since, upto, rows } = answer;
        if self.with(title, |ours| ours.has_rows() && ours.upto >= since) == Some(true) {
            self.offer(title, Edition { since, upto, rows: Rows::Unchanged });
            return true;
        }
        let encoded = (rows.as_ref().map_or(0, |rows| rows.len()) <= MAX_ROWS)
            .then(|| encode(&rows))
            .filter(|encoded| encoded.len() <= MAX_BYTES);
        let Some(encoded) = encoded else {
            self.announce(title, upto);
            return false;
        };
        let printed = Printed { encoded: encoded.into(), decoded: rows.into() };
        self.offer(title, Edition { since, upto, rows: Rows::Printed(Arc::new(printed)) });
        true
    }

    /// Says that a merger can answer for the title at `position`.
    pub fn announce(&self, title: Title, position: Position) {
        self.offer(title, Edition { since: position, upto: position, rows: Rows::AtMerger });
    }

    fn offer(&self, (reader, page): Title, offered: Edition) {
        let now = self.context.stream.head().entry.time;
        if self
            .views
            .write()
            .get_mut(&reader)
            .is_some_and(|stack| stack.offer(page, offered, now, self.pace()))
        {
            self.changed.notify_waiters();
        }
    }

    pub fn stock(&self, News(news): News) {
        let (mut views, now) = (self.views.write(), self.context.stream.head().entry.time);
        let mut is_changed = false;
        for (reader, page, edition) in news {
            is_changed |= views
                .get_mut(&reader)
                .is_some_and(|s| s.offer(page.as_ref(), edition, now, self.pace()));
        }
        drop(views);
        if is_changed {
            self.changed.notify_waiters();
        }
    }

    /// What it has of the views whose source is `wanted`.
    pub fn wants(&self, wanted: impl Fn(Source) -> bool) -> Wants {
        let mut wants = Vec::new();
        for (&reader, stack) in self.views.read().iter().filter(|(_, stack)| wanted(stack.source)) {
            let pages =
                stack.pages.iter().map(|(order, series)| (Some(order.clone()), &series.newest));
            wants.extend(pages.chain([(None, &stack.whole.newest)]).map(|(order, edition)| Want {
                reader,
                order,
                has: edition.as_ref().map_or(Position(0), |edition| edition.upto),
                has_rows: edition.as_ref().is_some_and(Edition::has_rows),
            }));
        }
        Wants(wants)
    }

    /// Waits for editions that are newer than another worker's. Then it waits, for at most `patience`,
    /// until all that it wants are as new as those, or as its `mark`.
    pub async fn news(&self, Wants(wants): &Wants, mark: Position, patience: Duration) -> News {
        let survey = || {
            let views = self.views.read();
            let (mut has_news, mut least, mut most) = (false, mark, Position(0));
            for want in wants {
                let Some(ours) = views.get(&want.reader).and_then(|s| s.edition(want.page()))
                else {
                    continue;
                };
                has_news |= ours.upto > want.has;
                if !ours.is_oversized() {
                    (least, most) = (least.min(ours.upto), most.max(ours.upto));
                }
            }
            has_news.then_some(least >= most.min(mark))
        };
        if !self.until(survey).await && !patience.is_zero() {
            let _ = timeout(patience, self.until(|| survey().filter(|&is_level| is_level))).await;
        }
        let views = self.views.read();
        let newer = |want: &Want| {
            let ours = views.get(&want.reader)?.edition(want.page())?;
            let mut edition = (ours.upto > want.has).then(|| ours.clone())?;
            if want.has_rows && edition.has_rows() && edition.since <= want.has {
                edition.rows = Rows::Unchanged;
            }
            Some((want.reader, want.page().cloned(), edition))
        };
        News(wants.iter().filter_map(newer).collect())
    }
}

impl Stack {
    fn series(&self, page: Option<&Page>) -> Option<&Series> {
        let Some(page) = page else { return Some(&self.whole) };
        self.pages.iter().find(|(order, _)| order.page == *page).map(|(_, series)| series)
    }

    fn edition(&self, page: Option<&Page>) -> Option<&Edition> {
        self.series(page)?.newest.as_ref()
    }

    fn order(&mut self, new: Order) -> bool {
        let has_room = self.pages.len() < MAX_PAGES_OF_A_VIEW;
        match self.pages.iter_mut().find(|(order, _)| order.page == new.page) {
            Some((order, _)) => order.until = order.until.max(new.until),
            None if has_room => self.pages.push((new, Series::default())),
            None => return false,
        }
        true
    }

    /// Says whether the edition was news.
    fn offer(&mut self, page: Option<&Page>, offered: Edition, now: i64, pace: Position) -> bool {
        match self.pages.iter_mut().find(|(order, _)| Some(&order.page) == page) {
            Some((_, series)) => series.offer(offered, now, pace),
            None => page.is_none() && self.whole.offer(offered, now, pace),
        }
    }
}

impl Series {
    /// The first edition that reaches both `floor` and `pace`, or else one that reaches `floor`.
    fn at(&self, floor: Position, pace: Position) -> Option<&Edition> {
        let earlier = self.earlier.iter().find(|edition| edition.upto >= floor.max(pace));
        earlier.or(self.newest.as_ref().filter(|edition| edition.upto >= floor))
    }

    fn offer(&mut self, offered: Edition, now: i64, pace: Position) -> bool {
        self.earlier.retain(|edition| edition.upto >= pace);
        match (self.newest.as_mut(), &offered.rows) {
            (Some(ours), _) if offered.is_suspension(now) => {
                *ours = Edition { upto: ours.upto.max(offered.upto), ..offered }
            }
            (Some(ours), _) if ours.upto >= offered.upto => return false,
            // The position is taken, or the same edition would be sent again at once.
            (Some(ours), _) if ours.is_suspension(now) => ours.upto = offered.upto,
            // Our rows are true at a position of the offered interval, and so throughout it.
            (Some(ours), Rows::Unchanged) if ours.has_rows() && ours.upto >= offered.since => {
                ours.upto = offered.upto
            }
            (_, Rows::Unchanged) => return false,
            _ => {
                let has_room = self.earlier.len() < MAX_EARLIER_EDITIONS;
                let is_kept = |old: &Edition| has_room && old.has_rows() && old.upto >= pace;
                self.earlier.extend(self.newest.replace(offered).filter(is_kept));
            }
        }
        true
    }
}

impl Wants {
    /// Whether every edition has reached `position`.
    pub fn reach(&self, position: Position) -> bool {
        self.0.iter().all(|want| want.has >= position)
    }
}

impl Want {
    fn page(&self) -> Option<&Page> {
        self.order.as_ref().map(|order| &order.page)
    }
}

impl News {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Edition {
    fn is_suspension(&self, now: i64) -> bool {
        matches!(self.rows, Rows::Oversized { until } if now < until)
    }

    fn is_oversized(&self) -> bool {
        matches!(self.rows, Rows::Oversized { .. })
    }

    fn has_rows(&self) -> bool {
        matches!(self.rows, Rows::Printed(_))
    }
}

#[test]
fn a_read_gets_the_edition_at_the_lanes_pace_unless_its_floor_is_later() {
    let mut series = Series::default();
    for since in [10, 20, 30] {
        let rows =
            Rows::Printed(Arc::new(Printed { encoded: Bytes::new(), decoded: OnceLock::new() }));
        let edition = Edition { since: Position(since), upto: Position(since + 9), rows };
        assert!(series.offer(edition, 0, Position(12)));
    }
    let since = |floor, pace| series.at(Position(floor), Position(pace)).map(|e| e.since.0);
    assert_eq!([since(0, 12), since(0, 25), since(21, 12)], [Some(10), Some(20), Some(20)]);
    assert_eq!([since(0, 50), since(40, 12)], [Some(30), None]);
}
