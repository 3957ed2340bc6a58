//! A read whose view is behind is computed from the tables, which can take far more memory. The
//! client is not to blame for that, so if there is too little it is told to retry.

use futures::{StreamExt, TryStreamExt};
use weir_exec::RowStream;
use weir_types::{Error, SqlState};

/// The `rows` that are computed in place of a lagging view's.
pub(super) fn excused(rows: RowStream) -> RowStream {
    rows.map_err(|error| if error.code == SqlState::OUT_OF_MEMORY { refusal() } else { error })
        .boxed()
}

fn refusal() -> Error {
    let message =
        "cannot read the view now: it is behind, and too large to compute from its tables";
    Error::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint("Retry.")
}

#[test]
fn only_a_lack_of_memory_is_excused() {
    use futures::{FutureExt, stream};

    let outcome = |code| {
        let mut rows = excused(stream::iter([Err(Error::new(code, ""))]).boxed());
        rows.try_next().now_or_never().unwrap().unwrap_err().code
    };
    assert_eq!(outcome(SqlState::OUT_OF_MEMORY), SqlState::CANNOT_CONNECT_NOW);
    assert_eq!(outcome(SqlState::DIVISION_BY_ZERO), SqlState::DIVISION_BY_ZERO);
}
