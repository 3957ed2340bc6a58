//! Shares a worker's processor among the views' fills, and between those and everything else.
//!
//! Work is let through in *rounds* of a fraction of a millisecond, in which views get equal shares of fuel. Between two rounds
//! the runtime reads its sockets and runs whatever is ready. So however many misses are waiting, a hit or the
//! stream waits for one round, and so does a miss of a quiet view.
//!
//! Whoever is let through holds nothing, so one who is slow to go on delays nobody. [`FairQueue`] decides, and
//! knows nothing of tasks or time. A [`Scheduler`] makes tasks wait on it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};
use weir_types::{HashMap, ReaderId};

use crate::crowd::{Crowd, Verdict};
use crate::limits::{
    MAX_FLIGHTS, MAX_FLIGHTS_PER_VIEW, MAX_OVERDRAWING_FUEL, MAX_QUEUE_AGE, MAX_SHORT_QUEUE_AGE,
    OVERDRAFT_FUEL, ROUND_FUEL, SHORT_QUEUE, SPARE_FLIGHTS,
};
use crate::overload::{Overload, Queues};
use crate::storm::Storm;

/// What a turn is for. Each has a queue of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    /// To start a fill of a view.
    Fill(ReaderId),
    /// To go on with a long computation, for a view or else for a one-off query.
    Slice(Option<ReaderId>),
}

/// One who waits for a turn.
trait Waiter {
    /// Whether it has given up, as a read does that is shed or cancelled.
    fn has_left(&self) -> bool;
}

/// A task that waits.
struct Task(oneshot::Sender<()>);

impl Waiter for Task {
    fn has_left(&self) -> bool {
        self.0.is_closed()
    }
}

/// Start-time fair queueing (Goyal, Vin and Cheng): the queue that has had the least fuel goes next.
struct FairQueue<W> {
    /// The fuel that is left of this round, and of what cheap fills may take beyond it.
    credit: u64,
    overdraft: u64,
    /// The queues that have waiters, or have had more than the others.
    queues: BTreeMap<Work, Queue<W>>,
    /// What the queue that was last served had had by then. A queue that was idle starts from here.
    virtual_time: u64,
    /// The fills that have started and not ended, for each view and in all.
    flights: HashMap<ReaderId, Flights>,
    all_flights: usize,
    /// How many have ever been served from the queues of fills.
    fills_served: u64,
    /// Whether the process is past its limit of memory, so that each view may have only one.
    is_overdrawn: bool,
}

/// The fills of one view that are under way.
#[derive(Default)]
struct Flights {
    count: usize,
    crowd: Crowd,
}

struct Queue<W> {
    /// The fuel that it has had.
    served: u64,
    /// Each with the fuel that it is expected to spend.
    waiters: VecDeque<(u64, W)>,
}

impl<W: Waiter> FairQueue<W> {
    fn new() -> Self {
        let (queues, virtual_time, flights, all_flights) = Default::default();
        FairQueue {
            credit: ROUND_FUEL,
            overdraft: OVERDRAFT_FUEL,
            queues,
            virtual_time,
            flights,
            all_flights,
            fills_served: 0,
            is_overdrawn: false,
        }
    }

    fn has_room_for(&self, work: Work) -> bool {
        let Work::Fill(view) = work else { return true };
        // A view with none may always start one, or a few slow views together would stop all others.
        let own = self.flights.get(&view).map_or(0, |flights| flights.count);
        own == 0
            || own < MAX_FLIGHTS_PER_VIEW && self.all_flights < MAX_FLIGHTS && !self.is_overdrawn
    }

    /// Lets `work` through, if it fits in what is left of this round and overtakes none of its kind.
    fn try_start(&mut self, work: Work, fuel: u64) -> bool {
        let overdraft = if fuel <= MAX_OVERDRAWING_FUEL { self.overdraft } else { 0 };
        let fits = fuel <= self.credit + overdraft
            && self.has_room_for(work)
            && !self.queues.contains_key(&work);
        if fits {
            self.overdraft -= fuel.saturating_sub(self.credit);
            self.credit = self.credit.saturating_sub(fuel);
        }
        fits
    }

    /// Gives the length of the queue that `waiter` has joined.
    fn wait(&mut self, work: Work, fuel: u64, waiter: W) -> usize {
        let queue =
            self.queues.entry(work).or_insert(Queue { served: 0, waiters: VecDeque::new() });
        queue.served = queue.served.max(self.virtual_time);
        // No round takes from a view that has no room, so its queue would grow with every read that is shed.
        while queue.waiters.pop_front_if(|(_, oldest)| oldest.has_left()).is_some() {}
        queue.waiters.push_back((fuel, waiter));
        queue.waiters.len()
    }

    /// Begins a round, and gives the waiters that it lets through.
    fn round(&mut self) -> Vec<W> {
        (self.credit, self.overdraft) = (ROUND_FUEL, OVERDRAFT_FUEL);
        let is_ready = |(work, queue): &(&Work, &Queue<W>)| {
            !queue.waiters.is_empty() && self.has_room_for(**work)
        };
        let ready = self.queues.iter().filter(is_ready);
        let mut ready = ready.map(|(&work, queue)| Reverse((queue.served, work))).collect();
        let waiters = Vec::from_iter(std::iter::from_fn(|| self.next(&mut ready)));
        // With fuel to spare, nobody has had more than their share.
        let least = if self.credit > 0 { u64::MAX } else { self.virtual_time };
        self.queues.retain(|_, queue| !queue.waiters.is_empty() || queue.served > least);
        waiters
    }

    /// Serves the one of the `ready` queues that has had least.
    fn next(&mut self, ready: &mut BinaryHeap<Reverse<(u64, Work)>>) -> Option<W> {
        let Reverse((_, work)) = ready.pop().filter(|_| self.credit > 0)?;
        let queue = self.queues.get_mut(&work).expect("it was found");
        let (fuel, waiter) = queue.waiters.pop_front().expect("it has a waiter");
        self.fills_served += u64::from(matches!(work, Work::Fill(_)));
        let fuel = if waiter.has_left() { 0 } else { fuel };
        self.virtual_time = self.virtual_time.max(queue.served);
        queue.served = self.virtual_time + fuel;
        self.credit = self.credit.saturating_sub(fuel);
        ready.extend((!queue.waiters.is_empty()).then_some(Reverse((queue.served, work))));
        Some(waiter)
    }

    /// The fills that wait only for a round, when writes have caused so many `holds`.
    fn ready_fills(&self, holds: u64) -> Queues {
        let is_ready = |work: Work| matches!(work, Work::Fill(_)) && self.has_room_for(work);
        let ready = self.queues.iter().filter(|(work, _)| is_ready(**work));
        let lengths = ready.map(|(_, queue)| queue.waiters.len()).filter(|&it| it > 0);
        let (waiters, views) = lengths.fold((0, 0), |(all, views), it| (all + it, views + 1));
        Queues { waiters, views, served: self.fills_served, holds }
    }

    /// Gives how many the view then has.
    fn begin_flight(&mut self, view: ReaderId) -> usize {
        let flights = self.flights.entry(view).or_default();
        (flights.count, self.all_flights) = (flights.count + 1, self.all_flights + 1);
        flights.count
    }

    fn end_flight(&mut self, view: ReaderId, has_answered: bool) {
        let Flights { count, crowd } = self.flights.get_mut(&view).expect("it had begun");
        (*count, self.all_flights) = (*count - 1, self.all_flights - 1);
        crowd.note_answers(has_answered.into());
        if *count == 0 && crowd.limit().is_none() {
            self.flights.remove(&view);
        }
    }
}

pub struct Scheduler {
    queue: Mutex<FairQueue<Task>>,
    /// The views whose queues have been long, and the count of holds by writes that those go with.
    storms: Mutex<(HashMap<ReaderId, Storm>, u64)>,
    overload: Mutex<Overload>,
    /// Is told when another round may be of use.
    wanted: Notify,
    /// Is told each time that the process is found past its limit of memory, or a view to have a crowd.
    must_shed: Notify,
    /// So many fills of one view keep all threads busy, though some wait for rows.
    least_flights: usize,
}

/// A place in a queue. It is ready when its turn has come.
pub struct Turn {
    pub signal: oneshot::Receiver<()>,
    place: usize,
}

/// Counts a fill against its view's share, until it is dropped.
pub struct InFlight {
    scheduler: Arc<Scheduler>,
    view: ReaderId,
    /// How many its view had, once it had begun.
    place: usize,
    has_answered: bool,
}

impl InFlight {
    /// Ends a fill that `has_answered` its readers, or has been given up.
    pub fn end(mut self, has_answered: bool) {
        self.has_answered = has_answered;
    }

    /// Waits until the fill must be given up, for lack of memory or because of a [crowd](Crowd). One of each view never is.
    pub async fn until_shed(&self) {
        if self.place == 1 {
            return std::future::pending().await;
        }
        loop {
            self.scheduler.must_shed.notified().await;
            let queue = self.scheduler.queue.lock();
            let limit = queue.flights[&self.view].crowd.limit();
            if queue.is_overdrawn || limit.is_some_and(|limit| self.place > limit) {
                return;
            }
        }
    }
}

/// How a read comes to ask for a fill.
#[derive(Clone, Copy, PartialEq)]
pub enum Claim {
    /// It is behind another of its connection. It may wait, unless there is a [storm](Storm) or an [overload](Overload).
    Weak,
    Wait,
    /// It has waited, and may start.
    Turn,
}

impl Scheduler {
    /// Starts one that gives out a round at a time for each of so many threads.
    pub fn start(threads: usize) -> Arc<Scheduler> {
        let (queue, (storms, overload, wanted, must_shed)) =
            (Mutex::new(FairQueue::new()), Default::default());
        let least_flights = threads + SPARE_FLIGHTS;
        let scheduler =
            Arc::new(Scheduler { queue, storms, overload, wanted, must_shed, least_flights });
        (0..threads).for_each(|_| _ = tokio::spawn(scheduler.clone().give_rounds()));
        scheduler
    }

    /// Asks for a turn at `work`, which will spend about so much `fuel`. Gives what to wait for, if anything.
    pub fn ask(&self, work: Work, fuel: u64) -> Option<Turn> {
        let mut queue = self.queue.lock();
        let had_plenty = queue.credit > ROUND_FUEL / 2;
        if queue.try_start(work, fuel) {
            // On a worker with time to spare the next round begins before this one runs out, and nobody waits.
            if had_plenty && queue.credit <= ROUND_FUEL / 2 {
                drop(queue);
                self.wanted.notify_one();
            }
            return None;
        }
        let (sender, signal) = oneshot::channel();
        let place = queue.wait(work, fuel, Task(sender));
        drop(queue);
        self.wanted.notify_one();
        Some(Turn { signal, place })
    }

    /// Whether one more fill of `view` would be the excess of a [crowd](Crowd), a [storm](Storm) or an [overload](Overload). None is while `held_by_writes` rises.
    pub fn is_excess(
        &self,
        view: ReaderId,
        claim: Claim,
        held_by_writes: impl Fn() -> u64,
    ) -> bool {
        let mut queues = self.queue.lock();
        let flights = queues.flights.get_mut(&view).filter(|it| it.count >= self.least_flights);
        if let Some(Flights { count, crowd }) = flights {
            if claim != Claim::Turn
                && crowd.arrive(Instant::now(), self.least_flights, held_by_writes())
                    == Verdict::Shed
            {
                self.must_shed.notify_waiters();
            }
            if crowd.refuses(*count) {
                return true;
            }
        }
        let queue = (claim == Claim::Weak).then(|| queues.queues.get(&Work::Fill(view))).flatten();
        let Some(Queue { waiters, .. }) = queue else { return false };
        let (waiters, now) = (waiters.len(), Instant::now());
        let holds = held_by_writes();
        if self.overload.lock().refuses(now, waiters, || queues.ready_fills(holds)) {
            return true;
        }
        drop(queues);
        let (storms, known_holds) = &mut *self.storms.lock();
        if std::mem::replace(known_holds, holds) != holds {
            storms.clear();
        }
        storms.retain(|_, storm| !storm.is_calm(now));
        storms.entry(view).or_default().refuses(now, waiters)
    }

    /// Notes that a fill of `view` has outlasted its turn.
    pub fn begin_flight(self: &Arc<Self>, view: ReaderId) -> InFlight {
        let place = self.queue.lock().begin_flight(view);
        InFlight { scheduler: self.clone(), view, place, has_answered: false }
    }

    /// Takes in whether the process is past its limit of memory.
    pub fn observe_memory(&self, is_overdrawn: bool) {
        let was_overdrawn = std::mem::replace(&mut self.queue.lock().is_overdrawn, is_overdrawn);
        if is_overdrawn {
            self.must_shed.notify_waiters();
        } else if was_overdrawn {
            self.wanted.notify_one();
        }
    }

    async fn give_rounds(self: Arc<Self>) {
        loop {
            // The runtime comes back to a task that yields only once it has looked at its sockets.
            tokio::task::yield_now().await;
            let waiters = self.queue.lock().round();
            if waiters.is_empty() {
                self.wanted.notified().await;
            }
            waiters.into_iter().for_each(|waiter| _ = waiter.0.send(()));
        }
    }
}

/// Waits for a turn, and gives up after a period in which `held_by_writes` has not risen.
/// A queue that stands still behind a large write is no sign of too many reads.
pub async fn comes_in_time(
    Turn { mut signal, place }: Turn,
    held_by_writes: impl Fn() -> u64,
) -> bool {
    // A pool of connections can only wait, and refusing it would not help. A storm makes a long queue.
    let patience = if place > SHORT_QUEUE { MAX_QUEUE_AGE } else { MAX_SHORT_QUEUE_AGE };
    loop {
        let before = held_by_writes();
        if timeout(patience, &mut signal).await.is_ok() {
            return true;
        }
        if held_by_writes() == before {
            return false;
        }
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        let mut queue = self.scheduler.queue.lock();
        queue.end_flight(self.view, self.has_answered);
        if !queue.queues.is_empty() {
            self.scheduler.wanted.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const BUSY: ReaderId = ReaderId(1);
    const QUIET: ReaderId = ReaderId(2);

    #[tokio::test(start_paused = true)]
    async fn past_the_limit_of_memory_each_view_keeps_one_fill() {
        use futures::FutureExt;
        let scheduler = Scheduler::start(1);
        let flights = [BUSY; 2].map(|view| scheduler.begin_flight(view));
        let mut ends = flights.each_ref().map(|it| Box::pin(it.until_shed()));
        let mut are_shed = || ends.each_mut().map(|it| it.now_or_never().is_some());
        assert_eq!(are_shed(), [false, false]);
        scheduler.observe_memory(true);
        assert_eq!(are_shed(), [false, true]);
        assert!(scheduler.ask(Work::Fill(QUIET), 1).is_none());
        let mut turn = scheduler.ask(Work::Fill(BUSY), 1).unwrap();
        assert!(timeout(Duration::from_secs(1), &mut turn.signal).await.is_err());
        scheduler.observe_memory(false);
        assert!(comes_in_time(turn, || 0).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_loses_its_youngest_fills_and_another_view_loses_none() {
        use futures::FutureExt;
        let (scheduler, mut flights) = (Scheduler::start(1), Vec::new());
        let quiet = [QUIET; 9].map(|view| scheduler.begin_flight(view));
        let mut last = Box::pin(quiet[8].until_shed());
        assert!((&mut last).now_or_never().is_none());
        while !scheduler.is_excess(BUSY, Claim::Wait, || 0) {
            let flight = scheduler.begin_flight(BUSY);
            flights.push(tokio::spawn(async move { flight.until_shed().await }));
            tokio::time::sleep(Duration::from_millis(50)).await;
            assert!(flights.len() < 100, "none is refused");
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
        let kept = Vec::from_iter((0..flights.len()).filter(|&nth| !flights[nth].is_finished()));
        assert_eq!(kept, [0, 1, 2]);
        assert!(last.now_or_never().is_none() && !scheduler.is_excess(QUIET, Claim::Wait, || 0));
    }

    #[tokio::test(start_paused = true)]
    async fn an_overload_that_is_spread_over_many_views_is_refused() {
        // With no thread, it has only the rounds that it is given here.
        let (scheduler, mut turns, mut views) = (Scheduler::start(0), Vec::new(), (2..66).cycle());
        let first_refusal = async {
            loop {
                for view in views.by_ref().take(2).map(|it| ReaderId(10 + it)) {
                    if scheduler.is_excess(view, Claim::Weak, || 0) {
                        return view;
                    }
                    turns.push(scheduler.ask(Work::Fill(view), ROUND_FUEL));
                }
                scheduler.queue.lock().round();
                tokio::time::advance(Duration::from_millis(1)).await;
            }
        };
        let view = timeout(Duration::from_secs(3), first_refusal).await.expect("none is refused");
        assert!(!scheduler.is_excess(view, Claim::Wait, || 0));
        assert!(!scheduler.is_excess(QUIET, Claim::Weak, || 0));
    }

    impl Waiter for i32 {
        fn has_left(&self) -> bool {
            false
        }
    }

    impl Waiter for char {
        fn has_left(&self) -> bool {
            false
        }
    }

    impl Waiter for &str {
        fn has_left(&self) -> bool {
            *self == "gone"
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_is_not_shed_until_a_large_write_has_been_applied() {
        let (began, second) = (tokio::time::Instant::now(), Duration::from_secs(1));
        let (_sender, signal) = oneshot::channel();
        let turn = Turn { signal, place: SHORT_QUEUE + 1 };
        assert!(!comes_in_time(turn, || began.elapsed().as_secs().min(5)).await);
        assert_eq!(began.elapsed(), 6 * second);
    }

    /// Which of so many `reads` of a view are shed, if its fills are all under way for the time of `stall`.
    async fn shed(reads: usize, stall: Duration) -> Vec<usize> {
        let scheduler = Scheduler::start(1);
        let flights =
            Vec::from_iter((0..MAX_FLIGHTS_PER_VIEW).map(|_| scheduler.begin_flight(BUSY)));
        let waits = Vec::from_iter((0..reads).map(|_| {
            let turn = scheduler.ask(Work::Fill(BUSY), 1).expect("the view has no room");
            tokio::spawn(comes_in_time(turn, || 0))
        }));
        assert!(scheduler.ask(Work::Fill(QUIET), 1).is_none(), "another view is held up");
        tokio::time::sleep(stall).await;
        drop(flights);
        let mut shed = Vec::new();
        for (read, wait) in waits.into_iter().enumerate() {
            shed.extend((!wait.await.unwrap()).then_some(read));
        }
        shed
    }

    #[tokio::test]
    async fn no_fill_waits_on_a_worker_that_rests_between_them() {
        let scheduler = Scheduler::start(1);
        for _ in 0..100 {
            assert!(scheduler.ask(Work::Fill(BUSY), ROUND_FUEL / 8).is_none());
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_burst_nor_a_few_slow_reads_are_shed() {
        assert_eq!(shed(10 * SHORT_QUEUE, MAX_QUEUE_AGE / 2).await, [0_usize; 0]);
        assert_eq!(shed(SHORT_QUEUE, MAX_SHORT_QUEUE_AGE / 2).await, [0_usize; 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_queue_sheds_its_tail_and_one_that_stands_still_sheds_all() {
        let reads = 2 * SHORT_QUEUE;
        assert_eq!(shed(reads, 2 * MAX_QUEUE_AGE).await, Vec::from_iter(SHORT_QUEUE..reads));
        assert_eq!(shed(reads, 2 * MAX_SHORT_QUEUE_AGE).await, Vec::from_iter(0..reads));
    }

    /// Law 12: however many reads of one view are waiting, a round is short and another view's is next.
    #[test]
    fn a_quiet_view_does_not_wait_for_the_queue_of_a_busy_one() {
        let (mut queue, half) = (FairQueue::new(), ROUND_FUEL / 2);
        assert_eq!(
            [half; 3].map(|fuel| queue.try_start(Work::Fill(BUSY), fuel)),
            [true, true, false]
        );
        (0..1000).for_each(|read| _ = queue.wait(Work::Fill(BUSY), half, read));
        assert_eq!(queue.round(), [0, 1]);
        queue.wait(Work::Fill(QUIET), 1, -1);
        assert_eq!(queue.round(), [-1, 2, 3]);
    }

    #[test]
    fn cheap_fills_overdraw_a_round_only_so_far() {
        let (mut queue, fuel) = (FairQueue::<i32>::new(), ROUND_FUEL / 8);
        let started = (0..).take_while(|_| queue.try_start(Work::Fill(BUSY), fuel)).count();
        assert_eq!(started as u64 * fuel, ROUND_FUEL + OVERDRAFT_FUEL);
    }

    #[test]
    fn a_long_computation_gets_no_more_fuel_than_a_view_of_cheap_fills() {
        let (mut queue, mut order) = (FairQueue::new(), String::new());
        (0..12).for_each(|_| _ = queue.wait(Work::Fill(QUIET), ROUND_FUEL / 2, 'f'));
        queue.wait(Work::Slice(None), 2 * ROUND_FUEL, 'S');
        for _ in 0..8 {
            order.extend(queue.round());
            if order.ends_with('S') {
                queue.wait(Work::Slice(None), 2 * ROUND_FUEL, 'S');
            }
            order.push(' ');
        }
        assert_eq!(order, "fS ff ff S ff ff S ff ");
    }

    #[test]
    fn a_view_with_its_share_in_flight_starts_no_more_but_finishes_those() {
        let mut queue = FairQueue::new();
        (0..MAX_FLIGHTS_PER_VIEW).for_each(|_| _ = queue.begin_flight(BUSY));
        assert!(!queue.try_start(Work::Fill(BUSY), 1));
        queue.wait(Work::Fill(BUSY), 1, "start");
        queue.wait(Work::Slice(Some(BUSY)), 1, "go on");
        assert!(queue.try_start(Work::Fill(QUIET), 1));
        assert_eq!(queue.round(), ["go on"]);
        queue.end_flight(BUSY, true);
        assert_eq!(queue.round(), ["start"]);
    }

    #[test]
    fn slow_views_together_leave_another_a_flight() {
        let mut queue = FairQueue::<i32>::new();
        (0..MAX_FLIGHTS as u32)
            .for_each(|flight| _ = queue.begin_flight(ReaderId(10 + flight % 8)));
        assert!(!queue.try_start(Work::Fill(ReaderId(10)), 1));
        assert!(queue.try_start(Work::Fill(QUIET), 1));
    }

    #[test]
    fn those_who_have_left_take_no_turn_and_do_not_pile_up() {
        let mut queue = FairQueue::new();
        for waiter in ["gone", "gone", "first", "gone", "second"] {
            queue.wait(Work::Fill(BUSY), ROUND_FUEL, waiter);
        }
        assert_eq!([queue.round(), queue.round()], [vec!["first"], vec!["gone", "second"]]);
    }
}
