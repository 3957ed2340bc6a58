//! A read that its view cannot answer is computed from the tables, which can take far more memory.
//!
//! Its client is told `53200` only if the read is to blame. If the view is merely behind, or other
//! statements have the memory, the client is told to retry.

use futures::{StreamExt, stream};
use weir_exec::RowStream;
use weir_types::{Budget, Error, SqlState};
use weir_views::ReadError;

/// Other statements are to blame when they hold more than one part in this many of their budget.
const CROWDED_SHARE: usize = 16;

/// The `rows` computed, within `budget`, because a view failed with `why`.
pub(super) fn excused(rows: RowStream, why: &ReadError, budget: Budget) -> RowStream {
    let is_lagging = *why == ReadError::Lagging;
    let next = move |(mut rows, budget): (RowStream, Budget)| async move {
        match rows.next().await {
            Some(Err(error)) if error.code == SqlState::OUT_OF_MEMORY => {
                // What is still leased after this belongs to others.
                drop(rows);
                let is_crowded = budget.leased() > budget.limit() / CROWDED_SHARE;
                Err(if is_lagging || is_crowded { refusal() } else { error })
            }
            batch => Ok(batch.transpose()?.map(|batch| (batch, (rows, budget)))),
        }
    };
    stream::try_unfold((rows, budget), next).boxed()
}

fn refusal() -> Error {
    let message = "cannot read the view now: there is no memory free to compute it from its tables";
    Error::new(SqlState::CANNOT_CONNECT_NOW, message)
        .with_hint("Retry. If weir_views shows it as oversized, give it a key or raise --memory.")
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, TryStreamExt};

    use super::*;

    const MIB: usize = 1 << 20;

    /// How a computation ends that needs `needs` MiB of 16, while others hold `taken`.
    fn outcome(why: ReadError, needs: usize, taken: usize) -> Result<usize, SqlState> {
        let budget = Budget::new(16 * MIB);
        let (mut others, mut own) = (budget.lease(), budget.lease());
        others.grow(taken * MIB).unwrap();
        let rows = stream::iter(0..needs).map(move |_| own.grow(MIB).map(|()| Vec::new()));
        let batches = excused(rows.boxed(), &why, budget).try_collect::<Vec<_>>();
        batches.now_or_never().unwrap().map(|all| all.len()).map_err(|error| error.code)
    }

    #[test]
    fn only_a_read_that_could_never_fit_is_told_that_memory_ran_out() {
        assert_eq!(outcome(ReadError::TooLarge, 10, 0), Ok(10));
        assert_eq!(outcome(ReadError::TooLarge, 10, 10), Err(SqlState::CANNOT_CONNECT_NOW));
        assert_eq!(outcome(ReadError::TooLarge, 20, 0), Err(SqlState::OUT_OF_MEMORY));
        assert_eq!(outcome(ReadError::Lagging, 20, 0), Err(SqlState::CANNOT_CONNECT_NOW));
    }
}
