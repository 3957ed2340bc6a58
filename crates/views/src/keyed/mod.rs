//! Keyed views: where a key is held, and how a read gets there.
//!
//! A key is held at its home, so that the workers' memory is pooled, and also at any gateway where
//! it is hot. A home is only a convenience: when it is slow or gone, the gateway fills the key itself.

mod heat;
mod held;
mod lane;
mod warm;

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use weir_net::{Address, Request};
use weir_types::{Key, Position, ReaderId};

use self::{heat::Heat, lane::Lane};
use crate::paging::{Paging, trim};
use crate::{Answer, ReadError, combine, context::Context};

/// How long to wait for a key's home before filling the key here as well.
const HOME_PATIENCE: Duration = Duration::from_millis(25);
const FORWARD_TIMEOUT: Duration = Duration::from_secs(5);
/// With more keys than this, their homes are unlikely to agree on a position.
const MAX_SCATTERED_KEYS: usize = 128;

/// Asks a key's home for it.
#[derive(Serialize, Deserialize)]
struct Forward {
    reader: ReaderId,
    key: Key,
    paging: Option<Paging>,
    floor: Position,
}

impl Request for Forward {
    const METHOD: &'static str = "views.forward";
    type Reply = Result<Answer, ReadError>;
}

pub struct Keyed {
    context: Context,
    lanes: Vec<Arc<Lane>>,
    heat: Heat,
}

impl Keyed {
    pub fn start(context: Context) -> Arc<Self> {
        let config = &context.config;
        let start = |_| Lane::start(context.clone(), config.view_memory / config.lanes);
        let lanes = (0..config.lanes).map(start).collect();
        let keyed = Arc::new(Self { context, lanes, heat: Heat::default() });
        let home = keyed.clone();
        keyed.context.endpoint.serve(move |Forward { reader, key, paging, floor }| {
            let lane = home.lane(&key).clone();
            async move { Ok(trim(lane.read(reader, vec![key], floor).await?, 1, paging)) }
        });
        let warmed = keyed.clone();
        keyed.context.endpoint.serve(move |request| {
            let warmed = warmed.clone();
            async move { warmed.warm(request).await }
        });
        keyed
    }

    /// Keys that start alike share a lane, so that views of the same thing share their state.
    fn lane(&self, key: &Key) -> &Arc<Lane> {
        match &self.lanes[..] {
            [only] => only,
            lanes => {
                &lanes
                    [heat::hash(0, key.columns().next().unwrap_or_default()) as usize % lanes.len()]
            }
        }
    }

    pub fn lanes(&self) -> &[Arc<Lane>] {
        &self.lanes
    }

    pub fn try_read(&self, reader: ReaderId, key: &Key, floor: Position) -> Option<Answer> {
        self.lane(key).try_read(reader, key, floor)
    }

    pub async fn read(
        &self,
        reader: ReaderId,
        mut keys: Vec<Key>,
        paging: Option<Paging>,
        floor: Position,
    ) -> Result<Answer, ReadError> {
        if keys.len() == 1 {
            return self.read_one(reader, keys.remove(0), paging, floor).await;
        }
        // Most keys change rarely, so answers from wherever they are held usually share a position.
        if keys.len() <= MAX_SCATTERED_KEYS {
            let reads =
                keys.iter().map(|key| self.read_one(reader, key.clone(), paging.clone(), floor));
            if let Some(answer) = combine(try_join_all(reads).await?) {
                return Ok(answer);
            }
        }
        // Keys in one graph always do.
        self.lanes[reader.0 as usize % self.lanes.len()].read(reader, keys, floor).await
    }

    async fn read_one(
        &self,
        reader: ReaderId,
        key: Key,
        paging: Option<Paging>,
        floor: Position,
    ) -> Result<Answer, ReadError> {
        let lane = self.lane(&key);
        let home = self
            .other_home(&key)
            .filter(|_| !lane.holds(reader, &key) && !self.heat.touch(reader, &key));
        let Some(home) = home else { return lane.read(reader, vec![key], floor).await };

        self.context.metrics.forwards.inc();
        let forward = Forward { reader, key: key.clone(), paging, floor };
        let mut there = std::pin::pin!(self.context.endpoint.call(&home, forward, FORWARD_TIMEOUT));
        let here = lane.read(reader, vec![key], floor);
        match tokio::time::timeout(HOME_PATIENCE, &mut there).await {
            Ok(Ok(Ok(answer))) => Ok(answer),
            Ok(_) => here.await,
            Err(_) => tokio::select! {
                biased;
                Ok(Ok(answer)) = there => Ok(answer),
                outcome = here => outcome,
            },
        }
    }

    /// The home of `key`, unless that is this worker.
    fn other_home(&self, key: &Key) -> Option<Address> {
        let placement = self.context.placement();
        let home = placement.home(key).filter(|&home| !self.context.is_me(&placement, home))?;
        Some(placement.address(home).clone())
    }
}
