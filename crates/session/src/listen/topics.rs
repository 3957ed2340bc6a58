//! The answers that this worker's sessions watch. All watchers of one answer share a *topic*, and its computation.
//!
//! A topic is either *armed* or has a task. An armed one costs nothing: it has flagged the versions of the cells that
//! its answer came from. When one of those ends, or its plan changes, it gets a task, which computes the answer
//! at one position, marks the watchers' mailboxes if that differs, and arms it again. One that cannot be kept
//! [fresh](freshness) ends.

mod freshness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Once, Weak};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use weir_log::Step;
use weir_txn::Gateway;
use weir_types::{Error, HashMap, Position, Result, SqlState};
use weir_upstream::Upstreams;
use weir_views::{Dependency, ReadError};

use super::delta::JsonRows;
use super::limits::{CATALOG_POLL, LEAST_INTERVAL, LONGEST_REST, SETTLING};
use super::mailbox::Mailbox;
use super::shapes::Shape;
use crate::configure::VisibleSettings;

/// What a dependency takes, in its topic and among the armed.
const DEPENDENCY_BYTES: usize = 32;

pub struct Topics {
    gateway: Gateway,
    upstreams: Upstreams,
    tables: Mutex<Tables>,
    started: Once,
}

#[derive(Default)]
struct Tables {
    /// By their texts.
    shapes: HashMap<String, Vec<Weak<Shape>>>,
    /// How many of those there were when the dead were last removed.
    shapes_kept: usize,
    /// By the address of their shape, and the text with its keys.
    ids: HashMap<(usize, Arc<str>), u64>,
    topics: BTreeMap<u64, Box<Topic>>,
    armed: BTreeSet<(Dependency, u64)>,
    /// Numbers topics and watchers.
    count: u64,
}

struct Topic {
    shape: Arc<Shape>,
    text: Arc<str>,
    /// In the order of their numbers. Those that have left are removed once they are half.
    watchers: Vec<Watcher>,
    left: usize,
    /// Watchers with a higher number have yet to be given an answer that meets their floors.
    served: u64,
    /// The least position of the next answer.
    floor: Position,
    latest: Option<Latest>,
    arming: Option<Arming>,
    not_before: Instant,
    /// Whether its last plan reads followed tables.
    follows: bool,
    /// Unless it is armed, since when its last answer may have been out of date.
    woken: Instant,
    /// When the first of its computations failed, if all have since.
    refused_since: Option<Instant>,
}

impl Topic {
    /// Whether all its watchers have been given an error.
    fn has_ended(&self) -> bool {
        self.latest.as_ref().is_some_and(|latest| latest.rows.is_err())
            && self.watchers.last().is_none_or(|newest| newest.number <= self.served)
    }
}

struct Watcher {
    number: u64,
    /// With the id that its session knows it by.
    mailbox: Option<(Arc<Mailbox>, i64)>,
}

/// What the last answer of an armed topic depends on.
struct Arming {
    plan: u32,
    dependencies: Box<[Dependency]>,
    _lease: weir_types::Lease,
}

/// What has come of a topic's computation, short of an error of its query.
enum Computed {
    Rows(JsonRows, Option<Arming>),
    /// With the error that a read would have had, unless that would have waited or been planned again.
    NotYet(Option<Error>),
}

/// To a watcher, a lost snapshot or a want of memory means what any refusal does: watch again.
fn as_refusal(mut error: Error) -> Error {
    error.code = SqlState::CANNOT_CONNECT_NOW;
    error
}

/// A topic's last answer. An error is final.
#[derive(Clone)]
pub struct Latest {
    pub position: Position,
    pub rows: Result<Arc<JsonRows>>,
    /// The answer before it, and the change from that, if several watchers may want it.
    pub change: Option<(Weak<JsonRows>, Arc<str>)>,
}

/// One watcher's hold on a topic.
pub struct Subscription {
    topics: Arc<Topics>,
    topic: u64,
    number: u64,
}

impl Subscription {
    pub fn latest(&self) -> Option<Latest> {
        let tables = self.topics.tables.lock();
        tables.topics.get(&self.topic).filter(|it| it.served >= self.number)?.latest.clone()
    }

    /// A hold on a topic of the same text, from `floor` on, which only a session with these `settings` has.
    pub fn for_one(&self, settings: VisibleSettings, floor: Position) -> Result<Subscription> {
        let tables = self.topics.tables.lock();
        let Topic { shape, text, watchers, .. } = &*tables.topics[&self.topic];
        let own = &watchers[watchers.partition_point(|it| it.number < self.number)];
        let mailbox = own.mailbox.clone().expect("it has not left");
        let shape = shape.for_one(settings, self.topics.gateway.session_budget())?;
        let query = (Arc::new(shape), text.clone());
        drop(tables);
        Ok(self.topics.subscribe(query, mailbox, floor))
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut tables = self.topics.tables.lock();
        let topic = tables.topics.get_mut(&self.topic).expect("it outlasts its watchers");
        let place = topic.watchers.partition_point(|it| it.number < self.number);
        (topic.watchers[place].mailbox, topic.left) = (None, topic.left + 1);
        if 2 * topic.left >= topic.watchers.len() {
            topic.watchers.retain(|watcher| watcher.mailbox.is_some());
            topic.watchers.shrink_to_fit();
            topic.left = 0;
        }
        if topic.watchers.is_empty() {
            tables.disarm(self.topic);
            tables.close(self.topic);
            tables.topics.remove(&self.topic);
        }
    }
}

impl Tables {
    /// A topic, unless it has ended.
    fn live(&self, id: u64) -> Option<&Topic> {
        self.topics.get(&id).map(|topic| &**topic).filter(|topic| !topic.has_ended())
    }

    /// Says whether it was armed.
    fn disarm(&mut self, id: u64) -> bool {
        let Some(topic) = self.topics.get_mut(&id) else { return false };
        let Some(arming) = topic.arming.take() else { return false };
        topic.woken = Instant::now();
        arming.dependencies.iter().for_each(|&it| _ = self.armed.remove(&(it, id)));
        true
    }

    /// Gives all watchers of a topic an `error`, unless they have been given one.
    fn end(&mut self, id: u64, position: Position, error: &Error) {
        let Some(topic) = self.topics.get_mut(&id).filter(|it| !it.has_ended()) else { return };
        topic.latest = Some(Latest { position, rows: Err(error.clone()), change: None });
        topic.served = self.count;
        let mailboxes = topic.watchers.iter().filter_map(|it| it.mailbox.as_ref());
        mailboxes.for_each(|(mailbox, watch)| mailbox.mark(*watch));
        self.disarm(id);
        self.close(id);
    }

    /// Lets no further watcher join a topic.
    fn close(&mut self, id: u64) {
        let Topic { shape, text, .. } = &*self.topics[&id];
        let name = (Arc::as_ptr(shape).addr(), text.clone());
        if self.ids.get(&name) == Some(&id) {
            self.ids.remove(&name);
        }
    }
}

/// When a topic may be computed again, if its last computation `began` and `ended` then.
fn next_start(began: Instant, ended: Instant) -> Instant {
    (ended + (ended - began).min(LONGEST_REST)).max(began + LEAST_INTERVAL)
}

/// Changes whenever the catalog does, or which of its followed tables are readable.
fn schema_at(step: &Step) -> (u64, u64) {
    let subscriptions = step.state.subscriptions.iter();
    (step.state.catalog.version(), subscriptions.map(|(_, it)| it.unreadable_version).sum())
}

impl Topics {
    pub fn new(gateway: Gateway, upstreams: Upstreams) -> Topics {
        Topics { gateway, upstreams, tables: Mutex::default(), started: Once::new() }
    }

    /// A shape with this `text` that is in use, and `suits` the caller.
    pub fn find_shape(&self, text: &str, suits: impl Fn(&Shape) -> bool) -> Option<Arc<Shape>> {
        let tables = self.tables.lock();
        tables.shapes.get(text)?.iter().filter_map(Weak::upgrade).find(|shape| suits(shape))
    }

    pub fn add_shape(&self, shape: &Arc<Shape>) {
        let Tables { shapes, shapes_kept, .. } = &mut *self.tables.lock();
        let prune = |alike: &mut Vec<Weak<Shape>>| {
            alike.retain(|shape| shape.strong_count() > 0);
            !alike.is_empty()
        };
        if shapes.len() > 2 * *shapes_kept {
            shapes.retain(|_, alike| prune(alike));
            *shapes_kept = shapes.len();
        }
        let alike = shapes.entry(shape.text().to_owned()).or_default();
        prune(alike);
        alike.push(Arc::downgrade(shape));
    }

    /// Has `mailbox` marked once there is an answer to `text` at or after `floor`, and whenever that changes.
    pub fn subscribe(
        self: &Arc<Self>,
        (shape, text): (Arc<Shape>, Arc<str>),
        mailbox: (Arc<Mailbox>, i64),
        floor: Position,
    ) -> Subscription {
        self.started.call_once(|| {
            tokio::spawn(self.clone().wake_topics());
            tokio::spawn(self.clone().check_freshness());
        });
        let tables = &mut *self.tables.lock();
        tables.count += 1;
        let number = tables.count;
        let id = *tables.ids.entry((Arc::as_ptr(&shape).addr(), text.clone())).or_insert(number);
        let topic = tables.topics.entry(id).or_insert_with(|| {
            Box::new(Topic {
                follows: shape.followed().is_some(),
                shape,
                text,
                watchers: Vec::with_capacity(1),
                left: 0,
                served: 0,
                floor,
                latest: None,
                arming: None,
                not_before: Instant::now(),
                woken: Instant::now(),
                refused_since: None,
            })
        });
        topic.watchers.push(Watcher { number, mailbox: Some(mailbox) });
        topic.floor = topic.floor.max(floor);
        if id == number || tables.disarm(id) {
            tokio::spawn(self.clone().refresh(id));
        }
        Subscription { topics: self.clone(), topic: id, number }
    }

    /// Gives a task to each armed topic whose answer may have changed.
    async fn wake_topics(self: Arc<Self>) {
        let (views, mut schema) = (self.gateway.views(), (0, 0));
        loop {
            let _ = timeout(CATALOG_POLL, views.versions().until_flagged_end()).await;
            sleep(SETTLING).await;
            let (ended, has_operator_ended) = views.versions().take_flagged_ends();
            for dependency in ended {
                let armed = (dependency, 0)..=(dependency, u64::MAX);
                let ids = Vec::from_iter(self.tables.lock().armed.range(armed).map(|it| it.1));
                self.wake(ids).await;
            }
            if has_operator_ended {
                let has_ended = |_: &Topic, arming: &Arming| {
                    views.versions().true_upto(&arming.dependencies, Position(0)).is_none()
                };
                self.wake(self.armed_where(has_ended)).await;
            }
            let step = views.reach(Position(0)).await.outline();
            if std::mem::replace(&mut schema, schema_at(&step)) != schema {
                self.follow_catalog(&step).await;
            }
        }
    }

    async fn follow_catalog(self: &Arc<Self>, step: &Step) {
        let address = |shape: &Arc<Shape>| Arc::as_ptr(shape).addr();
        let mut plans = HashMap::<usize, Option<u32>>::default();
        let is_new = |shape: &&Arc<Shape>| plans.insert(address(shape), None).is_none();
        let shapes = Vec::from_iter(
            self.tables.lock().topics.values().map(|it| &it.shape).filter(is_new).cloned(),
        );
        for shape in &shapes {
            plans.insert(
                address(shape),
                shape
                    .at(step)
                    .await
                    .ok()
                    .filter(|it| it.check_readable(step).is_ok())
                    .map(|planned| planned.number),
            );
            tokio::task::yield_now().await;
        }
        for topic in self.tables.lock().topics.values_mut() {
            topic.follows = topic.shape.followed().is_some();
        }
        let is_outdated = |topic: &Topic, arming: &Arming| {
            plans.get(&address(&topic.shape)) != Some(&Some(arming.plan))
        };
        self.wake(self.armed_where(is_outdated)).await;
    }

    fn armed_where(&self, test: impl Fn(&Topic, &Arming) -> bool) -> Vec<u64> {
        let passes = |topic: &Topic| topic.arming.as_ref().is_some_and(|it| test(topic, it));
        self.tables.lock().topics.iter().filter(|(_, it)| passes(it)).map(|(&id, _)| id).collect()
    }

    async fn wake(self: &Arc<Self>, ids: Vec<u64>) {
        for id in ids {
            if self.tables.lock().disarm(id) {
                tokio::spawn(self.clone().refresh(id));
            }
            tokio::task::consume_budget().await;
        }
    }

    /// A topic's task. It ends when the topic is armed, has failed, or has no watcher left.
    async fn refresh(self: Arc<Self>, id: u64) -> Option<()> {
        loop {
            let (shape, not_before) =
                self.tables.lock().live(id).map(|it| (it.shape.clone(), it.not_before))?;
            if Instant::now() < not_before {
                Box::pin(sleep_until(not_before)).await;
            }
            let _turn = shape.fills.acquire().await.ok()?;
            let (text, floor, served) = {
                let tables = self.tables.lock();
                tables.live(id).map(|it| (it.text.clone(), it.floor, tables.count))?
            };
            if Box::pin(self.compute_and_arm(id, (&shape, &text), floor, served)).await? {
                return Some(());
            }
        }
    }

    /// One turn of that task, for the watchers up to the number `served`. Says whether it was the last.
    async fn compute_and_arm(
        &self,
        id: u64,
        (shape, text): (&Shape, &str),
        floor: Position,
        served: u64,
    ) -> Option<bool> {
        let views = self.gateway.views();
        let step = views.reach(floor).await;
        let began = Instant::now();
        let outcome = self.compute(shape, text, &step).await;
        self.tables.lock().topics.get_mut(&id)?.follows = shape.followed().is_some();
        let (mut rows, arming) = match outcome {
            Ok(Computed::Rows(rows, arming)) => (Ok(Arc::new(rows)), arming),
            Ok(Computed::NotYet(refusal)) => {
                return self.note_failure(id, refusal).await.map(|()| false);
            }
            Err(error) => (Err(error), None),
        };
        // Nothing else replaces it, but to end the topic.
        let before = self.tables.lock().topics.get(&id)?.latest.clone();
        let (mut change, mut has_changed) = (None, true);
        if let (Ok(new), Some(Latest { rows: Ok(old), change: last, .. })) = (&mut rows, before) {
            match new.since(Some(&old)) {
                Some(text) => change = Some((Arc::downgrade(&old), text.into())),
                None => (*new, change, has_changed) = (old, last, false),
            }
        }

        let tables = &mut *self.tables.lock();
        let (topic, has_failed) =
            (tables.topics.get_mut(&id).filter(|it| !it.has_ended())?, rows.is_err());
        let change = change.filter(|_| topic.watchers.len() > 1);
        topic.latest = Some(Latest { position: step.position, rows, change });
        let first = topic.watchers.partition_point(|it| !has_changed && it.number <= topic.served);
        for (mailbox, watch) in topic.watchers[first..].iter().filter_map(|it| it.mailbox.as_ref())
        {
            mailbox.mark(*watch);
        }
        topic.served = served;
        topic.not_before = next_start(began, Instant::now());
        (topic.woken, topic.refused_since) = (Instant::now(), None);
        if topic.watchers.last().is_some_and(|newest| newest.number > served) {
            return Some(false);
        } else if has_failed {
            tables.close(id);
            return Some(true);
        }
        // The topics that were armed when a catalog came have been looked at, and this one was not.
        let is_planned = views
            .reach(Position(0))
            .now_or_never()
            .is_some_and(|it| schema_at(&it) == schema_at(&step));
        let arming = arming.filter(|it| is_planned && views.versions().flag(&it.dependencies));
        match &arming {
            Some(arming) => tables.armed.extend(arming.dependencies.iter().map(|&it| (it, id))),
            None => topic.floor = topic.floor.max(step.position.next()),
        }
        topic.arming = arming;
        Some(topic.arming.is_some())
    }

    async fn compute(&self, shape: &Shape, text: &str, step: &Arc<Step>) -> Result<Computed> {
        let (planned, budget) = (shape.at(step).await?, self.gateway.session_budget());
        match planned.check_readable(step) {
            // The check of its freshness waits for that, as a read does.
            Err(error) if error.code == SqlState::CANNOT_CONNECT_NOW => {
                return Ok(Computed::NotYet(None));
            }
            checked => checked?,
        }
        let keys = shape.keys(text, &planned)?;
        let (rows, dependencies) =
            match self.gateway.views().trace(&planned.query, &keys, step).await {
                Ok(traced) => traced,
                Err(ReadError::TooLarge) => {
                    let message = "the answer is too large to watch";
                    return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                        .with_hint("Watch one key, or add a LIMIT."));
                }
                Err(error) => return Ok(Computed::NotYet(error.refusal().map(as_refusal))),
            };
        let arm = |dependencies: Box<[Dependency]>| {
            let lease = budget.charge(DEPENDENCY_BYTES * dependencies.len())?;
            Ok::<_, Error>(Arming { plan: planned.number, dependencies, _lease: lease })
        };
        let rows = planned.encoder.encode(&rows?, budget).await?;
        Ok(Computed::Rows(rows, dependencies.map(arm).transpose()?))
    }
}

#[test]
fn a_topic_rests_for_less_than_the_usual_bound_however_long_it_has_taken() {
    let began = Instant::now();
    let rest_ms = |taken_ms| {
        let ended = began + std::time::Duration::from_millis(taken_ms);
        (next_start(began, ended) - ended).as_millis()
    };
    assert_eq!([1, 100, 15_000].map(rest_ms), [9, 100, 500]);
}
