//! Counts what each view holds on this worker, and how far behind it is. Only when asked.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_log::Stream;
use weir_plan::Flow;
use weir_types::{Position, ReaderId};

use crate::{Usage, Views};

impl Views {
    /// The use of every view here. Lag is reckoned up to `now` on the log's clock, or to this worker's
    /// newest entry if that is later.
    pub async fn usage(&self, now: i64) -> BTreeMap<ReaderId, Usage> {
        let (stream, mut all) = (&self.context.stream, self.meter().rates());
        let head = stream.head();
        let now = now.max(head.entry.time);
        for lane in self.keyed.lanes() {
            let (position, held) = lane.holdings();
            let lag = lag(stream, position, now).await;
            for (reader, holding) in held {
                let (keys, bytes) = (holding.keys as u64, holding.bytes as u64);
                all.entry(reader).or_default().add(Usage { keys, bytes, lag, ..Usage::default() });
            }
        }
        let readers = head.state.catalog.views().flat_map(|view| &view.readers);
        for reader in readers.filter(|reader| matches!(reader.flow, Flow::Whole { .. })) {
            let usage = all.entry(reader.id).or_default();
            usage.bytes = self.context.metrics.whole_bytes_of(reader.id);
            match self.whole.reached(reader.id) {
                Ok(position) => usage.lag = lag(stream, position, now).await,
                Err(condition) => usage.condition = condition,
            }
        }
        all
    }
}

/// The age at `now` of the entry after `position`, or as near as the stream can tell.
async fn lag(stream: &Stream, position: Position, now: i64) -> Duration {
    let head = stream.head();
    let time = match position < head.position {
        false => head.entry.time,
        true => match stream.after(position).await {
            Ok(steps) => steps[0].entry.time,
            Err(gap) => gap.restart.entry.time,
        },
    };
    Duration::from_micros(now.saturating_sub(time).max(0) as u64)
}
