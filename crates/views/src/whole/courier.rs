//! Carries bulletins up the fan-out tree to the mergers, those of all views together.
//!
//! Delivery is best effort: a merger notices a lost bulletin and repairs the loss. So a relay keeps
//! nothing, every queue may overflow, and a parent that fails is simply bypassed for a while.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::mpsc, time::Instant};
use weir_net::{Address, Request};
use weir_types::ReaderId;

use super::{bulletin::Bulletin, mergers, parent};
use crate::context::Context;

const MAX_QUEUED: usize = 8192;
const RELAY_TIMEOUT: Duration = Duration::from_millis(100);
const MERGE_TIMEOUT: Duration = Duration::from_secs(2);
const BYPASS: Duration = Duration::from_secs(1);

/// What the receiver is to do with a parcel.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Errand {
    Relay,
    Merge,
}

#[derive(Serialize, Deserialize)]
struct Parcel(Errand, Vec<Bulletin>);

impl Request for Parcel {
    const METHOD: &'static str = "views.parcel";
    type Reply = ();
}

type Route = (Errand, Address);

pub struct Courier {
    context: Context,
    /// A route is here for as long as a task is sending on it. One parcel is in flight on each, so
    /// parcels grow with the load.
    queues: Mutex<BTreeMap<Route, Vec<Bulletin>>>,
    bypass_until: Mutex<Instant>,
    /// The views that this worker merges.
    inboxes: Mutex<BTreeMap<ReaderId, mpsc::Sender<Bulletin>>>,
}

impl Courier {
    pub fn start(context: Context) -> Arc<Self> {
        let bypass_until = Mutex::new(Instant::now());
        let courier = Arc::new(Self {
            context,
            queues: Mutex::default(),
            bypass_until,
            inboxes: Mutex::default(),
        });
        let receiver = courier.clone();
        courier.context.endpoint.serve(move |Parcel(errand, bulletins)| {
            match errand {
                Errand::Relay => receiver.post(bulletins),
                Errand::Merge => receiver.deliver(bulletins),
            }
            std::future::ready(())
        });
        courier
    }

    /// The bulletins of `reader` that reach this worker from now on.
    pub fn subscribe(&self, reader: ReaderId) -> mpsc::Receiver<Bulletin> {
        let (sender, inbox) = mpsc::channel(MAX_QUEUED);
        let mut inboxes = self.inboxes.lock();
        inboxes.retain(|_, sender| !sender.is_closed());
        inboxes.insert(reader, sender);
        inbox
    }

    /// Sends bulletins on their way to every merger.
    pub fn post(self: &Arc<Self>, bulletins: Vec<Bulletin>) {
        let placement = self.context.placement();
        let parent = parent(&self.context, &placement)
            .filter(|_| *self.bypass_until.lock() <= Instant::now());
        if let Some(parent) = parent {
            return self.enqueue((Errand::Relay, parent), bulletins);
        }
        for merger in mergers(&placement) {
            if merger == self.context.endpoint.address() {
                self.deliver(bulletins.clone());
            } else {
                self.enqueue((Errand::Merge, merger.clone()), bulletins.clone());
            }
        }
    }

    fn deliver(&self, bulletins: Vec<Bulletin>) {
        let inboxes = self.inboxes.lock();
        for bulletin in bulletins {
            if let Some(inbox) = inboxes.get(&bulletin.reader) {
                let _ = inbox.try_send(bulletin);
            }
        }
    }

    fn enqueue(self: &Arc<Self>, route: Route, bulletins: Vec<Bulletin>) {
        let mut queues = self.queues.lock();
        let queue = queues.entry(route.clone()).or_insert_with(|| {
            tokio::spawn(self.clone().send(route));
            Vec::new()
        });
        if queue.len() < MAX_QUEUED {
            queue.extend(bulletins);
        }
    }

    async fn send(self: Arc<Self>, route: Route) {
        let (errand, peer) = &route;
        let endpoint = &self.context.endpoint;
        while let Some(bulletins) = self.dequeue(&route) {
            if *errand == Errand::Merge {
                let _ = endpoint.call(peer, Parcel(*errand, bulletins), MERGE_TIMEOUT).await;
            } else if endpoint
                .call(peer, Parcel(*errand, bulletins.clone()), RELAY_TIMEOUT)
                .await
                .is_err()
            {
                *self.bypass_until.lock() = Instant::now() + BYPASS;
                self.post(bulletins);
                let stranded = self.queues.lock().remove(&route);
                return self.post(stranded.unwrap_or_default());
            }
        }
    }

    /// What is waiting for `route`. If nothing is, the route's task must end.
    fn dequeue(&self, route: &Route) -> Option<Vec<Bulletin>> {
        let mut queues = self.queues.lock();
        let bulletins = std::mem::take(queues.get_mut(route)?);
        if bulletins.is_empty() {
            queues.remove(route);
            return None;
        }
        Some(bulletins)
    }
}
