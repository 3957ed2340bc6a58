//! Reads sent on to the homes of their keys.
//!
//! Giving up on a home means filling the key here as well. That is right when the home is dead or
//! frozen, but under overload it would double the work just when there is least room for it. So a
//! home is given up when it falls *silent*, not when it is slow, and the reads that follow go to the
//! replica that would succeed it. So do those of a home that is far slower than its peers.

use std::{pin::pin, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use weir_cluster::WorkerId;
use weir_net::{Address, Promptness, Request};
use weir_types::{Key, Position, ReaderId};

use super::held::Outcome;
use crate::{Portion, ReadError, context::Context};

/// A home that owes an answer, and has given none to any read for this long, is silent.
const SILENCE: Duration = Duration::from_millis(25);
/// Or for this many times as long as homes usually take. Among many homes each is seldom asked, and on
/// a slow network one ordinary answer would otherwise count as silence.
const SILENCE_FACTOR: u32 = 6;
/// How long one read waits for a home that is answering others.
const PATIENCE: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(5);

/// Asks a key's home for it.
#[derive(Serialize, Deserialize)]
pub struct Forward {
    pub reader: ReaderId,
    pub key: Key,
    pub portion: Portion,
    pub floor: Position,
}

impl Request for Forward {
    const METHOD: &'static str = "views.forward";
    type Reply = Outcome;
}

pub struct Homes {
    context: Context,
    promptness: Promptness<WorkerId>,
}

pub struct Home {
    worker: WorkerId,
    address: Address,
}

impl Homes {
    pub fn new(context: Context) -> Self {
        Self { context, promptness: Promptness::default() }
    }

    /// The home of `key`, unless this worker has the key's shard too, or shuns all who do.
    /// One that is passed over may be sent the `probe`.
    pub fn of(&self, key: &Key, probe: impl Fn() -> Forward) -> Option<Home> {
        let placement = self.context.placement();
        if self.context.has(&placement, key.shard(placement.shard_count())) {
            return None;
        }
        let home = |worker| Home { worker, address: placement.address(worker).clone() };
        let is_eligible = |worker| {
            let is_shunned = self.promptness.shuns(&worker);
            if is_shunned && self.promptness.is_due(&worker) {
                tokio::spawn(self.call(&home(worker), probe()));
            }
            !is_shunned
        };
        placement.home_among(key, is_eligible).map(home)
    }

    /// The answer of `home`, or that of `here` if the home has none or takes too long.
    pub async fn ask(
        &self,
        home: Home,
        forward: Forward,
        here: impl Future<Output = Outcome>,
    ) -> Outcome {
        self.context.metrics.forwards.inc();
        let (sent, silence) =
            (Instant::now(), SILENCE.max(self.promptness.usual() * SILENCE_FACTOR));
        let mut there = pin!(self.call(&home, forward));
        loop {
            match timeout(silence, &mut there).await {
                Ok(Some(outcome)) => return outcome,
                Ok(None) => return here.await,
                Err(_) if self.promptness.is_silent(&home.worker, silence) => break,
                Err(_) if sent.elapsed() > PATIENCE => break,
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
    fn call(&self, home: &Home, forward: Forward) -> impl Future<Output = Option<Outcome>> + use<> {
        let stopwatch = self.promptness.time(home.worker);
        let (endpoint, address) = (self.context.endpoint.clone(), home.address.clone());
        async move {
            let reply = endpoint.call(&address, forward, TIMEOUT).await;
            stopwatch.stop(reply.is_ok());
            reply.ok().filter(|outcome| {
                matches!(outcome, Ok(_) | Err(ReadError::Shed | ReadError::Bulky))
            })
        }
    }
}
