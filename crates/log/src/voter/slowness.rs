//! A leader that is slow to reach a majority gives way to a voter that is much quicker. See `journal/a-slow-leader.md`.
//!
//! It may get little of its processor, or lose packets, and still send enough heartbeats. A voter's *delay* shows both. It
//! is the mean time to an answer from the last voter that a majority would need, counted from when each call was due. Only
//! the leader measures it all the time. The others do when asked, so nothing changes hands where all are slow.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};
use weir_format::Version;
use weir_net::{Address, Request};

use super::fitness::QUICK_DISK;
use super::peers::TellTime;
use super::{Member, Shared};

/// A measurement calls each other voter so often, at this interval. It is no divisor of a usual period of throttling.
const CALLS: u32 = 12;
const CALL_INTERVAL: Duration = Duration::from_millis(53);
/// A call that fails counts as this long.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// How long another voter has to measure its delay, and to get that through.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// The leader gives way if so many of its last few measurements are slow. One pause can spoil two, and a lossy link can
/// be lucky in one.
const SLOW_MEASUREMENTS: usize = 3;
const MEASUREMENTS: usize = 4;

/// The leader's last delays, oldest first.
type Recent = [Option<Duration>; MEASUREMENTS];

/// How many of the leader's `delays` are slow beside an `other`. A timer alone may be a millisecond late.
fn count_slow(delays: &[Option<Duration>], other: Duration) -> usize {
    delays.iter().flatten().filter(|&&own| own > 3 * other + Duration::from_millis(3)).count()
}

/// Asks a voter for its delay. There is none if it is unfit to lead.
#[derive(Serialize, Deserialize)]
struct MeasureDelay;

impl Request for MeasureDelay {
    const METHOD: &'static str = "log.measure_delay";
    const CONTROL: bool = true;
    type Reply = Option<Duration>;
}

impl Shared {
    pub(super) fn serve_timings(self: &Arc<Self>) {
        self.serve(|voter, MeasureDelay| async move {
            let delay = voter.measure_delay().await?;
            let has_quick_disk = !voter.storage.is_full() && voter.storage.stall() <= QUICK_DISK;
            (has_quick_disk && voter.term().is_some()).then_some(delay)
        });
    }

    /// Runs for as long as this voter leads.
    pub(super) async fn watch_delay(&self, member: &Member) {
        // Voters that are far apart are all slow by the clock, so the least delay of late stands for what is usual.
        let (mut usual, mut recent) = (Duration::ZERO, Recent::default());
        loop {
            let may_ask = member.ledger.applied().state.format >= Version(4);
            recent.rotate_left(1);
            let heir = async {
                let slow = count_slow(&recent[..MEASUREMENTS - 1], usual);
                (slow + 1 >= SLOW_MEASUREMENTS && may_ask).then_some(())?;
                self.first_to_measure().await
            };
            let (own, heir) = tokio::join!(biased; self.measure_delay(), heir);
            recent[MEASUREMENTS - 1] = own;
            usual = heir.map_or(usual, |(_, delay)| delay).min(own.unwrap_or(Duration::MAX));
            if let Some((heir, delay)) = heir
                && count_slow(&recent, delay) >= SLOW_MEASUREMENTS
            {
                // If the heir lacks its last entries there is an election, which the longest log would win.
                self.storage.stand_back();
                member.give_up(heir, "another reaches a majority much sooner").await;
                recent = Recent::default();
            }
        }
    }

    /// The seat and the delay of the first other voter that is fit to lead.
    async fn first_to_measure(&self) -> Option<(u64, Duration)> {
        let ask = async |(seat, voter): (u64, Address)| {
            Some((seat, self.endpoint.call(&voter, MeasureDelay, ANSWER_TIMEOUT).await.ok()??))
        };
        let answers = FuturesUnordered::from_iter(self.other_voters().into_iter().map(ask));
        answers.filter_map(std::future::ready).next().await
    }

    fn other_voters(&self) -> Vec<(u64, Address)> {
        let voters = self.voters();
        let other = |seat| Some((seat as u64, voters.holder(seat)?.clone()));
        let all = (0..voters.seats().len()).filter_map(other);
        all.filter(|(_, voter)| voter != self.endpoint.address()).collect()
    }

    /// There is none if this voter is alone, or has been late by its own work, as any other would be in its place.
    async fn measure_delay(&self) -> Option<Duration> {
        let (began, worked_before) = (Instant::now(), self.host.thread_time());
        let mean_of = async |(_, voter): (u64, Address)| {
            let call = async |nth| {
                let due = began + CALL_INTERVAL * nth;
                sleep_until(due).await;
                let answer = self.endpoint.call(&voter, TellTime, MAX_DELAY).await;
                answer.map_or(MAX_DELAY, |_| due.elapsed().min(MAX_DELAY))
            };
            join_all((1..=CALLS).map(call)).await.into_iter().sum::<Duration>() / CALLS
        };
        let means = join_all(self.other_voters().into_iter().map(mean_of));
        let (mut means, ()) = tokio::join!(biased; means, sleep(CALL_INTERVAL * CALLS));
        means.sort_unstable();
        let is_busy = self.host.thread_time().saturating_sub(worked_before) > began.elapsed() / 3;
        let needed = (self.voters().seats().len() / 2).checked_sub(1)?;
        means.get(needed).copied().filter(|_| !is_busy)
    }
}
