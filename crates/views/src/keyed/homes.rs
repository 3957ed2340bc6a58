//! Reads sent on to the homes of their keys.
//!
//! Giving up on a home means filling the key here as well. That is right when the home is dead or
//! frozen, but under overload it would double the work just when there is least room for it. So a
//! home is given up when it falls *silent*, not when it is slow, and is then left alone for a while.
//! One that is far slower than its peers is passed over, for the replica that would succeed it.

use std::{collections::BTreeMap, pin::pin, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use weir_cluster::WorkerId;
use weir_net::{Address, Promptness, Request};
use weir_types::{Key, Position, ReaderId};

use super::held::Outcome;
use crate::{ReadError, context::Context, paging::Paging};

/// A home that owes an answer, and has given none to any read for this long, is silent.
const SILENCE: Duration = Duration::from_millis(25);
/// How long one read waits for a home that is answering others.
const PATIENCE: Duration = Duration::from_millis(250);
/// How long a home that failed or was silent is left alone, unless it answers meanwhile.
const AVOIDANCE: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(5);

/// Asks a key's home for it.
#[derive(Serialize, Deserialize)]
pub struct Forward {
    pub reader: ReaderId,
    pub key: Key,
    pub paging: Option<Paging>,
    pub floor: Position,
}

impl Request for Forward {
    const METHOD: &'static str = "views.forward";
    type Reply = Outcome;
}

/// The latest news of a home.
#[derive(Clone, Copy)]
enum Contact {
    Answered(Instant),
    Failed(Instant),
}

pub struct Homes {
    context: Context,
    contacts: Mutex<BTreeMap<WorkerId, Contact>>,
    promptness: Promptness<WorkerId>,
}

pub struct Home {
    worker: WorkerId,
    address: Address,
}

impl Homes {
    pub fn new(context: Context) -> Self {
        Self { context, contacts: Mutex::default(), promptness: Promptness::default() }
    }

    /// The home of `key`, unless this worker has the key's shard too, or is avoiding that one.
    pub fn of(&self, key: &Key) -> Option<Home> {
        let placement = self.context.placement();
        if self.context.has(&placement, key.shard(placement.shard_count())) {
            return None;
        }
        let worker = placement.home_among(key, |worker| !self.promptness.shuns(&worker))?;
        match self.contacts.lock().get(&worker) {
            Some(Contact::Failed(at)) if at.elapsed() < AVOIDANCE => None,
            _ => Some(Home { worker, address: placement.address(worker).clone() }),
        }
    }

    /// The answer of `home`, or that of `here` if the home has none or takes too long.
    pub async fn ask(
        &self,
        home: Home,
        forward: Forward,
        here: impl Future<Output = Outcome>,
    ) -> Outcome {
        self.context.metrics.forwards.inc();
        let sent = Instant::now();
        let mut there = pin!(self.call(&home, forward));
        loop {
            match timeout(SILENCE, &mut there).await {
                Ok(Some(outcome)) => return outcome,
                Ok(None) => return here.await,
                Err(_) if self.is_silent(&home) || sent.elapsed() > PATIENCE => break,
                Err(_) => {}
            }
        }
        tokio::select! {
            biased;
            Some(Ok(answer)) = there => Ok(answer),
            outcome = here => outcome,
        }
    }

    /// The home's answer, or its refusal if trying here would only add to a storm.
    async fn call(&self, home: &Home, forward: Forward) -> Option<Outcome> {
        let _stopwatch = self.promptness.time(home.worker);
        let reply = self.context.endpoint.call(&home.address, forward, TIMEOUT).await;
        let contact = if reply.is_ok() { Contact::Answered } else { Contact::Failed };
        self.contacts.lock().insert(home.worker, contact(Instant::now()));
        reply.ok().filter(|outcome| matches!(outcome, Ok(_) | Err(ReadError::Shed)))
    }

    fn is_silent(&self, home: &Home) -> bool {
        let mut contacts = self.contacts.lock();
        if matches!(contacts.get(&home.worker), Some(Contact::Answered(at)) if at.elapsed() < SILENCE)
        {
            return false;
        }
        contacts.insert(home.worker, Contact::Failed(Instant::now()));
        true
    }
}
