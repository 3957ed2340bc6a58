//! The positions that statements and transactions are reading at, which the stores are told to keep.
//!
//! A store forgets a position half a minute after the next has replaced it, unless someone asks for
//! longer. Asking is a lease, so a gateway that dies pins nothing. Whatever is kept also keeps every
//! row that has since been replaced on disk, on every worker, which is why there is a limit. A backup has none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use weir_types::Position;

/// A position is asked for while its first pin is this old.
const AGES: std::ops::Range<Duration> = Duration::from_secs(5)..Duration::from_secs(3600);
const INTERVAL: Duration = Duration::from_secs(2);
/// Each costs a message to every worker every few seconds. The oldest come first.
const MAX_POSITIONS: usize = 64;

/// The positions that are pinned. Clones share everything.
#[derive(Clone, Default)]
pub struct Pins(Arc<Mutex<BTreeMap<Position, Pinned>>>);

/// Since when a position has been pinned, by how many, and whether one was a backup.
type Pinned = (Instant, usize, bool);

/// Keeps a position readable until it is dropped.
pub struct Pin(Pins, Position);

impl Pins {
    /// Keeps the snapshot at `position` until the pin is dropped.
    pub fn pin(&self, position: Position) -> Pin {
        self.0.lock().entry(position).or_insert_with(|| (Instant::now(), 0, false)).1 += 1;
        Pin(self.clone(), position)
    }

    /// Calls `keep`, for ever, with each position that needs it.
    pub async fn renew(self, keep: impl Fn(Position)) {
        loop {
            sleep(INTERVAL).await;
            let due: Vec<Position> = {
                let pins = self.0.lock();
                let due = pins.iter().filter(|(_, (since, _, is_backup))| {
                    *is_backup || AGES.contains(&since.elapsed())
                });
                due.map(|(position, _)| *position).take(MAX_POSITIONS).collect()
            };
            due.into_iter().for_each(&keep);
        }
    }
}

impl Pin {
    /// Lifts the limit on how long its position is kept.
    pub fn keep_for_backup(&self) {
        self.0.0.lock().get_mut(&self.1).expect("it was counted").2 = true;
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut pins = self.0.0.lock();
        let (_, count, _) = pins.get_mut(&self.1).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            pins.remove(&self.1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_position_is_asked_for_while_it_is_in_long_use_and_no_longer() {
    let (pins, asked) = (Pins::default(), Arc::new(Mutex::new(Vec::new())));
    let note = asked.clone();
    tokio::spawn(pins.clone().renew(move |position| note.lock().push(position.0)));
    let asked_within = async |seconds| {
        sleep(Duration::from_secs(seconds)).await;
        let mut asked = std::mem::take(&mut *asked.lock());
        asked.dedup();
        asked
    };
    let [short, twin, long] = [1, 2, 2].map(|position| pins.pin(Position(position)));
    assert_eq!(asked_within(3).await, [0; 0]);
    drop((short, twin));
    assert_eq!(asked_within(3600).await, [2]);
    assert_eq!(asked_within(60).await, [0; 0]);
    long.keep_for_backup();
    assert_eq!(asked_within(60).await, [2]);
    drop(long);
    assert_eq!(asked_within(60).await, [0; 0]);
}
