//! Says when each piece of bulk work may begin.
//!
//! There is one common account, and one for the floor of each kind. A piece takes the next place in whichever has the
//! earlier one. The common account pays for what floors let through too, so the total is the greater of the two, and not
//! their sum. A piece is booked at the usual cost of its kind, so that waiting pieces begin one by one, and then corrected.

use std::time::{Duration, Instant};

use super::Work;

/// The most that one piece delays the next. Callers have timeouts, and a delivery must keep up with the stream.
const MAX_DELAY: Duration = Duration::from_millis(250);
/// An account that was not used keeps the time of this long, so that a short job does not wait at all.
const CREDIT: Duration = Duration::from_millis(100);

/// Hands out processor time at a rate.
#[derive(Clone, Copy)]
struct Account {
    cores: f32,
    /// When all that has been booked will have been paid for.
    paid_at: Instant,
}

impl Account {
    /// How long it takes to pay `cost`.
    fn time_for(self, cost: Duration) -> Duration {
        let time = Duration::try_from_secs_f32(cost.as_secs_f32() / self.cores);
        time.map_or(MAX_DELAY, |time| time.min(MAX_DELAY))
    }

    fn charge(&mut self, time: Duration, now: Instant) {
        self.paid_at = self.paid_at.max(now.checked_sub(CREDIT).unwrap_or(now)) + time;
    }
}

pub struct Ledger {
    threads: f32,
    common: Account,
    floors: [Account; Work::ALL.len()],
    usual_costs: [Duration; Work::ALL.len()],
}

/// A piece's place.
pub struct Booking {
    pub wait: Duration,
    work: Work,
    is_guessed: bool,
    is_by_floor: bool,
    /// What it added to its account.
    time: Duration,
}

impl Ledger {
    pub fn new(threads: usize, now: Instant) -> Ledger {
        let threads = threads as f32;
        let account = |share| Account { cores: share * threads, paid_at: now };
        let floors = Work::ALL.map(|work| account(work.floor()));
        Ledger { threads, common: account(1.0), floors, usual_costs: Default::default() }
    }

    pub fn set_share(&mut self, share: f32) {
        self.common.cores = share * self.threads;
    }

    pub fn set_floor(&mut self, work: Work, share: f32, now: Instant) {
        let floor = &mut self.floors[work as usize];
        let before = std::mem::replace(&mut floor.cores, share.max(work.floor()) * self.threads);
        if floor.cores > before && floor.paid_at > now {
            floor.paid_at = now + (floor.paid_at - now).mul_f32(before / floor.cores);
        }
    }

    fn account(&mut self, work: Work, is_floor: bool) -> &mut Account {
        if is_floor { &mut self.floors[work as usize] } else { &mut self.common }
    }

    pub fn book(&mut self, work: Work, cost: Option<Duration>, now: Instant) -> Booking {
        let is_guessed = cost.is_none();
        let cost = cost.unwrap_or(self.usual_costs[work as usize]);
        let floor = self.floors[work as usize];
        let is_by_floor =
            self.common.cores <= floor.cores || floor.paid_at.max(now) < self.common.paid_at;
        let account = self.account(work, is_by_floor);
        let (wait, time) = (account.paid_at.saturating_duration_since(now), account.time_for(cost));
        account.charge(time, now);
        Booking { wait, work, is_guessed, is_by_floor, time }
    }

    pub fn settle(&mut self, booking: Booking, cost: Duration, now: Instant) {
        if booking.is_guessed {
            let usual = &mut self.usual_costs[booking.work as usize];
            *usual = (*usual * 3 + cost) / 4;
        }
        let account = self.account(booking.work, booking.is_by_floor);
        account.paid_at = account.paid_at + account.time_for(cost) - booking.time;
        // Floors may take more than it has for as long as they like, and that must leave no lasting debt.
        if booking.is_by_floor && self.common.paid_at < now + MAX_DELAY {
            self.common.charge(self.common.time_for(cost), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPAN: Duration = Duration::from_secs(100);

    /// Runs a thread for each of `threads` for `SPAN`, with pieces of so many microseconds. Gives the percent of a core
    /// that each has had.
    fn percents<const N: usize>(ledger: &mut Ledger, threads: [(Work, u64); N]) -> [u32; N] {
        let start = ledger.common.paid_at;
        let mut states = threads.map(|_| (start, None::<Booking>, Duration::ZERO));
        loop {
            let next = (0..N).min_by_key(|&n| states[n].0).unwrap();
            let ((now, booking, spent), (work, micros)) = (&mut states[next], threads[next]);
            if *now >= start + SPAN {
                return states.map(|it| (it.2.div_duration_f32(SPAN) * 100.0).round() as u32);
            }
            let cost = Duration::from_micros(micros);
            if let Some(done) = booking.take() {
                ledger.settle(done, cost, *now);
                *spent += cost;
            }
            *now += booking.insert(ledger.book(work, None, *now)).wait + cost;
        }
    }

    fn ledger(share: f32) -> Ledger {
        let mut ledger = Ledger::new(4, Instant::now());
        ledger.set_share(share);
        ledger
    }

    #[test]
    fn all_kinds_together_keep_to_the_share_however_many_threads_they_have() {
        let (scan, copy, compaction) =
            ((Work::Scan, 3000), (Work::Copy, 8000), (Work::Compaction, 500));
        let threads = [scan, scan, copy, copy, copy, compaction, compaction];
        let total: u32 = percents(&mut ledger(0.4), threads).iter().sum();
        assert!((155..=165).contains(&total), "{total}");
    }

    #[test]
    fn each_kind_gets_its_floor_and_no_more_where_clients_leave_nothing() {
        let threads = [(Work::Scan, 3000), (Work::Copy, 8000), (Work::Compaction, 500)];
        assert_eq!(percents(&mut ledger(0.0), threads), [13, 50, 25]);
    }

    #[test]
    fn many_long_pieces_do_not_starve_a_kind_with_short_ones() {
        let packing = (Work::Packing, 20_000);
        let threads = [(Work::Compaction, 500), packing, packing, packing, packing];
        assert!(percents(&mut ledger(0.2), threads)[0] >= 25);
    }

    #[test]
    fn a_raised_floor_holds_at_once_and_leaves_others_little_debt() {
        let (mut ledger, cost) = (ledger(0.1), Some(Duration::from_millis(10)));
        let now = ledger.common.paid_at;
        (0..100).for_each(|_| _ = ledger.book(Work::Compaction, cost, now));
        ledger.set_floor(Work::Compaction, f32::INFINITY, now);
        assert_eq!(ledger.book(Work::Compaction, cost, now).wait, Duration::ZERO);

        let start = ledger.common.paid_at;
        assert_eq!(percents(&mut ledger, [(Work::Compaction, 500); 2]), [100; 2]);
        assert!(ledger.common.paid_at <= start + SPAN + 2 * MAX_DELAY);
    }
}
