//! Which heavy keys an owner computes at once.
//!
//! Each kind of key has a few places, which are taken in order and held to the end, so that of many cold keys the first are soon
//! ready. Costly keys may hold them for hours. So a key that has a reader also gets *trials* while it waits: it is computed for a
//! limited time, in a place beside those. There is one such place for each length of trial. A key that outlasts its trial moves on to
//! the next length, and begins again if it has to wait for that.
//!
//! A reader therefore waits in proportion to its own key's cost, and to the number of keys ahead of it, but not to their cost.

use std::pin::pin;

use tokio::time::sleep;

use super::limits::{FIRST_TRIAL, TRIAL_GROWTH};
use crate::tasks::Semaphores;

/// The places for keys of each kind `K`.
pub struct Turns<K>(Semaphores<(K, Place)>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Lasting,
    /// For a key that has outlasted so many trials.
    Trial(u32),
}

impl<K> Default for Turns<K> {
    fn default() -> Self {
        Turns(Semaphores::default())
    }
}

impl<K: Ord + Copy> Turns<K> {
    /// Does some `work`, whose `kind` has so many `places`. It may drop the work and begin it again. Each trial waits until the
    /// work `has_reader`.
    pub async fn run<R: Future<Output = ()>, W: Future>(
        &self,
        (kind, places): (K, usize),
        has_reader: impl Fn() -> R,
        work: impl Fn() -> W,
    ) -> W::Output {
        let (mut lasting, mut trials) = (pin!(self.0.acquire((kind, Place::Lasting), places)), 0);
        loop {
            let trial = async {
                has_reader().await;
                self.0.acquire((kind, Place::Trial(trials)), 1).await
            };
            let mut trial = tokio::select! {
                biased;
                _place = &mut lasting => return Box::pin(work()).await,
                trial = trial => Some(trial),
            };
            let mut attempt = Box::pin(work());
            while trial.is_some() {
                tokio::select! {
                    biased;
                    outcome = &mut attempt => return outcome,
                    _place = &mut lasting => {
                        drop(trial);
                        return attempt.await;
                    }
                    () = sleep(FIRST_TRIAL * TRIAL_GROWTH.saturating_pow(trials)) => trials += 1,
                }
                trial = self.0.try_acquire((kind, Place::Trial(trials)), 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::future::{Either, join_all, pending, ready};
    use tokio::time::Instant;

    use super::*;

    /// Computes keys that take so many seconds, of which those from `first_read` on have readers. Gives when each was done, and
    /// how many were begun in all.
    async fn play(seconds: &[u64], first_read: usize) -> (Vec<u64>, usize) {
        let (turns, began, begun) = (Turns::default(), Instant::now(), Cell::new(0));
        let compute = async |(nth, &seconds)| {
            let has_reader = || {
                if nth >= first_read { Either::Left(ready(())) } else { Either::Right(pending()) }
            };
            let work = || (begun.update(|it| it + 1), sleep(Duration::from_secs(seconds))).1;
            turns.run(((), 2), has_reader, work).await;
            began.elapsed().as_secs()
        };
        (join_all(seconds.iter().enumerate().map(compute)).await, begun.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_with_a_reader_does_not_wait_for_costly_keys_to_end() {
        assert_eq!(play(&[9000, 9000, 9000, 20], 3).await, (vec![9000, 9000, 18_000, 20], 4));
        let (ends, _) = play(&[9000, 9000, 9000, 9000, 9000, 1], 0).await;
        assert_eq!(ends[5], 4);
    }

    #[tokio::test(start_paused = true)]
    async fn keys_without_readers_are_computed_in_order_and_once() {
        assert_eq!(play(&[5; 6], 6).await, (vec![5, 5, 10, 10, 15, 15], 6));
    }
}
