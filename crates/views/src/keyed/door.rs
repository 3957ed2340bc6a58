//! Storm control at the gateway: a read that is not a hit passes the door before any forward or fill.
//!
//! A runtime serves its tasks in turn, so all that it has started stands in one queue, ahead of every
//! hit, write and entry of the stream. The door keeps that queue short. In each *round* of the runtime
//! a view may start only a ration of reads, and the rest wait in its line, holding nothing. An idle
//! thread's rounds are quick, so a storm gets whatever time the others leave.
//!
//! The wait in a line is thus the delay that overload causes, and it alone decides what is refused. No
//! read is, until the lines are both long and slow. From then on a view is *swamped*, and its line is
//! kept to a few milliseconds, since a refusal in a pipeline is no quicker than the read ahead of it.

use std::collections::VecDeque;
use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::Instant;
use weir_types::{HashMap, ReaderId};

use crate::ReadError;

/// How many keys one view may start in a round, for each thread.
const RATION: usize = 16;
/// Or one for each so much of the last round, lest some long task starve a view that is merely popular.
const LEAST_PACE: Duration = Duration::from_micros(400);
/// The same for all views together.
const TOTAL_RATION: usize = 256;
/// The lines are long beyond what three connections can have read ahead.
const LONG: usize = 768;
const SLOW: Duration = Duration::from_millis(50);
/// The wait beyond which a swamped view's reads are refused.
const BRIEF: Duration = Duration::from_millis(5);
/// A view is swamped until this long after its last refusal.
const AFTERMATH: Duration = Duration::from_millis(200);
const MAX_WAITING: usize = 32_768;

pub struct Door {
    rations: Mutex<Rations<oneshot::Sender<()>>>,
    round_wanted: Notify,
}

impl Door {
    pub fn start(threads: usize) -> Arc<Self> {
        let rations = Mutex::new(Rations::new(threads));
        let door = Arc::new(Self { rations, round_wanted: Notify::new() });
        tokio::spawn(door.clone().make_rounds());
        door
    }

    /// Waits until a read of so many keys may start.
    pub async fn pass(&self, reader: ReaderId, keys: usize) -> Result<(), ReadError> {
        let turn = {
            let mut rations = self.rations.lock();
            if rations.take(reader, keys) {
                if rations.runs_low(reader) {
                    self.round_wanted.notify_one();
                }
                return Ok(());
            }
            let now = Instant::now();
            if rations.refuses(reader, now) {
                return Err(ReadError::Shed);
            }
            let (call, turn) = oneshot::channel();
            rations.join(reader, keys, call, now);
            turn
        };
        self.round_wanted.notify_one();
        turn.await.map_err(|_| ReadError::Shed)
    }

    /// Sleeps while rations last, so that a calm worker pays for few rounds.
    async fn make_rounds(self: Arc<Self>) {
        loop {
            if self.rations.lock().waiting == 0 {
                self.round_wanted.notified().await;
            }
            let began = Instant::now();
            // This returns once the tasks that are ready have run, and the sockets have been polled.
            yield_now().await;
            let calls = self.rations.lock().next_round(began..Instant::now());
            calls.into_iter().for_each(|call| _ = call.send(()));
        }
    }
}

/// What each view has started in this round, and its reads `T` that wait for another.
struct Rations<T> {
    threads: usize,
    ration: usize,
    spent: usize,
    waiting: usize,
    lines: HashMap<ReaderId, Line<T>>,
    /// The views that have reads waiting, in the order of their turns.
    turns: VecDeque<ReaderId>,
}

struct Line<T> {
    spent: usize,
    waiting: VecDeque<Waiting<T>>,
    swamped_until: Option<Instant>,
}

struct Waiting<T> {
    since: Instant,
    keys: usize,
    read: T,
}

impl<T> Line<T> {
    fn new() -> Self {
        Self { spent: 0, waiting: VecDeque::new(), swamped_until: None }
    }

    fn is_swamped(&self, now: Instant) -> bool {
        self.swamped_until.is_some_and(|until| now < until)
    }
}

impl<T> Rations<T> {
    fn new(threads: usize) -> Self {
        let (lines, turns) = Default::default();
        Self { threads, ration: RATION * threads, spent: 0, waiting: 0, lines, turns }
    }

    /// Whether a read may start at once. If so, it is counted.
    fn take(&mut self, view: ReaderId, keys: usize) -> bool {
        let line = self.lines.entry(view).or_insert_with(Line::new);
        let has_room = line.spent < self.ration && self.spent < TOTAL_RATION * self.threads;
        let may_start = has_room && line.waiting.is_empty();
        if may_start {
            line.spent += keys;
            self.spent += keys;
        }
        may_start
    }

    fn runs_low(&self, view: ReaderId) -> bool {
        2 * self.lines[&view].spent >= self.ration || 2 * self.spent >= TOTAL_RATION * self.threads
    }

    /// Whether a read that may not start is not to wait either.
    fn refuses(&mut self, view: ReaderId, now: Instant) -> bool {
        let Some(line) = self.lines.get_mut(&view) else { return false };
        let Some(first) = line.waiting.front() else { return false };
        let wait = now - first.since;
        let refuses = match line.is_swamped(now) {
            _ if self.waiting >= MAX_WAITING => true,
            true => wait > BRIEF,
            false => wait > SLOW && self.waiting > LONG,
        };
        if refuses {
            line.swamped_until = Some(now + AFTERMATH);
        }
        refuses
    }

    fn join(&mut self, view: ReaderId, keys: usize, read: T, now: Instant) {
        let line = self.lines.entry(view).or_insert_with(Line::new);
        if line.waiting.is_empty() {
            self.turns.push_back(view);
        }
        line.waiting.push_back(Waiting { since: now, keys, read });
        self.waiting += 1;
    }

    /// Renews the rations after a round that took the time `last`, and gives the reads that may start.
    fn next_round(&mut self, last: std::ops::Range<Instant>) -> Vec<T> {
        let paced = (last.end - last.start).div_duration_f32(LEAST_PACE) as usize;
        self.ration = RATION.max(paced) * self.threads;
        self.spent = 0;
        self.lines.retain(|_, line| {
            line.spent = 0;
            !line.waiting.is_empty() || line.is_swamped(last.end)
        });
        let (mut reads, mut sated) = (Vec::new(), Vec::new());
        while self.spent < TOTAL_RATION * self.threads
            && let Some(view) = self.turns.pop_front()
        {
            let line = self.lines.get_mut(&view).expect("a view with a turn has a line");
            let Waiting { keys, read, .. } = line.waiting.pop_front().expect("and a read in it");
            reads.push(read);
            line.spent += keys;
            self.spent += keys;
            match line.waiting.is_empty() {
                true => {}
                false if line.spent < self.ration => self.turns.push_back(view),
                false => sated.push(view),
            }
        }
        self.turns.extend(sated);
        self.waiting -= reads.len();
        reads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STORM: ReaderId = ReaderId(1);
    const CALM: ReaderId = ReaderId(2);

    /// Offers `count` reads of one key each, numbered from zero. Gives how many started and were refused.
    fn offer(
        rations: &mut Rations<usize>,
        view: ReaderId,
        count: usize,
        now: Instant,
    ) -> [usize; 2] {
        let [mut started, mut refused] = [0, 0];
        for read in 0..count {
            if rations.take(view, 1) {
                started += 1;
            } else if rations.refuses(view, now) {
                refused += 1;
            } else {
                rations.join(view, 1, read, now);
            }
        }
        [started, refused]
    }

    #[test]
    fn a_storm_starts_a_ration_a_round_in_order_and_another_view_passes_it() {
        let (mut rations, now) = (Rations::new(1), Instant::now());
        assert_eq!(offer(&mut rations, STORM, 10 * RATION, now), [RATION, 0]);
        assert_eq!(offer(&mut rations, CALM, 1, now), [1, 0]);
        assert_eq!(rations.next_round(now..now), Vec::from_iter(RATION..2 * RATION));
        assert_eq!(offer(&mut rations, CALM, 1, now), [1, 0]);
        let long_round = now..now + LEAST_PACE * (4 * RATION as u32 + 1);
        assert!(rations.next_round(long_round).len() >= 4 * RATION);
    }

    #[test]
    fn when_every_view_is_busy_they_share_the_rounds_evenly() {
        let (mut rations, now) = (Rations::new(1), Instant::now());
        assert!(rations.take(CALM, TOTAL_RATION));
        let views = 2 * TOTAL_RATION;
        for view in (0..views).chain(0..views) {
            assert!(!rations.take(ReaderId(view as _), 1));
            rations.join(ReaderId(view as _), 1, view, now);
        }
        let two_rounds = [rations.next_round(now..now), rations.next_round(now..now)];
        assert_eq!(two_rounds.concat(), Vec::from_iter(0..views));
    }

    #[test]
    fn neither_a_burst_nor_a_few_slow_pipelines_are_refused() {
        let (mut rations, now) = (Rations::new(1), Instant::now());
        assert_eq!(offer(&mut rations, STORM, 10_000, now)[1], 0);
        let mut rations = Rations::new(1);
        offer(&mut rations, STORM, LONG / 2, now);
        assert_eq!(offer(&mut rations, STORM, LONG / 2, now + 100 * SLOW)[1], 0);
    }

    #[test]
    fn a_swamped_view_has_a_brief_line_until_the_storm_is_over() {
        let (mut rations, mut now) = (Rations::new(1), Instant::now());
        offer(&mut rations, STORM, 2 * LONG, now);
        now += 2 * SLOW;
        assert_eq!(offer(&mut rations, STORM, 1, now), [0, 1]);
        assert_eq!(offer(&mut rations, CALM, 2 * RATION, now), [RATION, 0]);
        for (calm, refused) in [(Duration::ZERO, 1), (AFTERMATH, 0)] {
            while !rations.next_round(now..now).is_empty() {}
            now += calm;
            assert_eq!(offer(&mut rations, STORM, 2 * RATION, now), [RATION, 0]);
            now += 2 * BRIEF;
            assert_eq!(offer(&mut rations, STORM, 1, now), [0, refused]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_task_behind_a_storm_waits_for_one_ration_of_it() {
        let (door, started) = (Door::start(1), Arc::new(Mutex::new(0)));
        for _ in 0..LONG {
            let (door, started) = (door.clone(), started.clone());
            tokio::spawn(async move {
                door.pass(STORM, 1).await.unwrap();
                *started.lock() += 1;
            });
        }
        let mut seen = 0;
        while seen < LONG {
            yield_now().await;
            let now = *started.lock();
            assert!(now - seen <= 2 * RATION, "{} started in one round", now - seen);
            seen = now;
        }
    }
}
