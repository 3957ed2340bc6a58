//! Where reads wait: a histogram for each [`Stage`], which `/metrics` shows as `weir_wait_seconds`.
//!
//! One wait in 16 is timed, so the others cost only a thread's own counter. Nothing is decided by these times.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

const WAITS_PER_SAMPLE: u8 = 16;

/// Something that a read may wait for. Some stages contain others.
#[derive(Clone, Copy)]
pub enum Stage {
    /// A connection has been woken, and waits for a thread.
    Thread,
    /// The first frame of a batch waits for its link's next send.
    Gap,
    /// The time by which a link's timer rings late.
    Timer,
    /// The round trip of a ping, which waits for no gap. All are timed.
    Ping,
    /// A forwarded read, from its sending to its reply.
    Forward,
    /// A forwarded read waits for its home to reach its floor.
    HomeStream,
    /// It waits at its home for a turn or a fill.
    HomeFill,
    /// A read waits for its view's turn.
    Turn,
    /// It waits for a fill that could not end at once.
    Fill,
    /// A request for lookups, from its sending to its reply.
    Lookup,
    /// A lookup waits for its replica to reach its position.
    ReplicaStream,
    /// It waits for a blocking thread, and is read there.
    ReplicaThread,
    /// A connection waits for the first of its reads.
    Next,
    /// A read that was answered at once waits behind the earlier ones of its pipeline.
    Behind,
    /// A finished reply is held, to share a packet with later ones.
    Held,
}

/// In the order of the stages.
const LABELS: [&str; Stage::Held as usize + 1] = [
    "thread",
    "gap",
    "timer",
    "ping",
    "forward",
    "home_stream",
    "home_fill",
    "turn",
    "fill",
    "lookup",
    "replica_stream",
    "replica_thread",
    "next",
    "behind",
    "held",
];

/// One node's histograms. Clones share them.
#[derive(Clone)]
pub struct Waits(Arc<[Histogram; LABELS.len()]>);

/// A wait that is under way. It ends when this is dropped.
#[derive(Default)]
#[must_use]
pub struct Timing(Option<Box<(Histogram, Instant)>>);

/// From a quarter of a millisecond to two seconds.
fn histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.00025, 2.0, 14))
}

impl Default for Waits {
    fn default() -> Self {
        Waits(Arc::new(LABELS.map(|_| histogram())))
    }
}

impl Waits {
    pub(crate) fn register(registry: &mut Registry) -> Waits {
        let family = Family::<_, _>::new_with_constructor(histogram);
        let stages = LABELS.map(|label| family.get_or_create(&[("stage", label)]).clone());
        registry.register("wait_seconds", "One in 16 of the waits at each stage of a read", family);
        Waits(Arc::new(stages))
    }

    /// Begins a wait.
    #[inline]
    pub fn begin(&self, stage: Stage) -> Timing {
        Timing(
            is_sampled(stage).then(|| Box::new((self.0[stage as usize].clone(), Instant::now()))),
        )
    }

    /// Notes one that has ended.
    #[inline]
    pub fn note(&self, stage: Stage, took: impl FnOnce() -> Duration) {
        if is_sampled(stage) {
            self.0[stage as usize].observe(took().as_secs_f64());
        }
    }
}

#[inline]
fn is_sampled(stage: Stage) -> bool {
    thread_local!(static SKIPPED: [Cell<u8>; LABELS.len()] = const { [const { Cell::new(0) }; _] });
    let count = |skipped: &Cell<u8>| skipped.replace((skipped.get() + 1) % WAITS_PER_SAMPLE);
    matches!(stage, Stage::Ping) || SKIPPED.with(|all| count(&all[stage as usize])) == 0
}

impl Drop for Timing {
    #[inline]
    fn drop(&mut self) {
        if let Some((histogram, began)) = self.0.as_deref() {
            histogram.observe(began.elapsed().as_secs_f64());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_stage_times_its_own_share_of_waits() {
    let host = crate::Host::real();
    for _ in 0..10 * WAITS_PER_SAMPLE {
        let _held = host.waits().begin(Stage::Held);
        host.waits().note(Stage::Thread, || Duration::from_secs(3));
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let text = host.metrics_text();
    for line in ["sum{stage=\"held\"} 10.0", "sum{stage=\"thread\"} 30.0", "count{stage=\"gap\"} 0"]
    {
        assert!(text.contains(&format!("weir_wait_seconds_{line}\n")), "{text}");
    }
}
