//! Keyed views: where a key is held, and how a read gets there.
//!
//! A gateway that has a key's shard fills and holds the key itself. Any other sends the read to the
//! key's home, so that the workers' memory is pooled, and holds the key too only if it is hot there. A
//! home is only a convenience: when it is silent or gone, the gateway fills the key itself.

mod door;
mod gate;
mod heat;
mod held;
mod homes;
mod inherit;
mod lane;
mod lines;
mod warm;

use std::sync::Arc;

use futures::future::try_join_all;
use weir_types::{Key, Position, ReaderId};

use self::homes::{Forward, Homes};
use self::{door::Door, gate::Gate, heat::Heat, lane::Lane};
use crate::{Answer, Portion, ReadError, combine, context::Context, whole::Whole};

/// With more keys than this, their homes are unlikely to agree on a position.
const MAX_SCATTERED_KEYS: usize = 128;

/// The gate holds back a change for each so many bytes of the stream's window: about a quarter of it.
const BULK_DIVISOR: usize = 2048;

pub struct Keyed {
    context: Context,
    door: Arc<Door>,
    gate: Arc<Gate>,
    lanes: Vec<Arc<Lane>>,
    homes: Homes,
    heat: Heat,
}

impl Keyed {
    pub fn start(context: Context, whole: Arc<Whole>) -> Arc<Self> {
        let gate =
            Gate::start(context.stream.clone(), whole, context.config.window_bytes / BULK_DIVISOR);
        let budget_bytes = context.config.view_memory / context.config.lanes;
        let start = |_| Lane::start(context.clone(), gate.clone(), budget_bytes);
        let (lanes, homes) =
            ((0..context.config.lanes).map(start).collect(), Homes::new(context.clone()));
        let door = Door::start(context.config.lanes);
        let keyed = Arc::new(Self { context, door, gate, lanes, homes, heat: Heat::default() });
        let home = keyed.clone();
        keyed.context.endpoint.serve(move |Forward { reader, key, portion, floor }| {
            let lane = home.lane(&key).clone();
            async move { portion.of(lane.read(reader, vec![key], floor).await?, 1) }
        });
        let warmed = keyed.clone();
        keyed.context.endpoint.serve(move |request| {
            let warmed = warmed.clone();
            async move { warmed.warm(request).await }
        });
        let elder = keyed.clone();
        keyed.context.endpoint.serve(move |request| std::future::ready(elder.bequeath(request)));
        tokio::spawn(keyed.clone().inherit(keyed.context.stream.warming()));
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

    /// Where the lanes are, or are about to be.
    pub fn position(&self) -> Position {
        self.gate.position()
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
        portion: Portion,
        floor: Position,
    ) -> Result<Answer, ReadError> {
        let passage = self.door.pass(reader, keys.len()).await;
        passage.inspect_err(|_| _ = self.context.metrics.shed.inc())?;
        if keys.len() == 1 {
            return self.read_one(reader, keys.remove(0), portion, floor).await;
        }
        // Most keys change rarely, so answers from wherever they are held usually share a position.
        if keys.len() <= MAX_SCATTERED_KEYS {
            let reads =
                keys.iter().map(|key| self.read_one(reader, key.clone(), portion.clone(), floor));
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
        portion: Portion,
        floor: Position,
    ) -> Result<Answer, ReadError> {
        let lane = self.lane(&key);
        // An answer that ended before this worker's position would be overtaken by its own.
        let forward = || {
            let floor = floor.max(self.gate.position());
            Forward { reader, key: key.clone(), portion: portion.clone(), floor }
        };
        let home = self
            .homes
            .of(&key, forward)
            .filter(|_| !lane.holds(reader, &key) && !self.heat.touch(reader, &key));
        let Some(home) = home else { return lane.read(reader, vec![key], floor).await };
        let forward = forward();
        let here = async { Box::pin(lane.read(reader, vec![key], floor)).await };
        self.homes.ask(home, forward, here).await
    }
}
