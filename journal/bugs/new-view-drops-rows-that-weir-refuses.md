# A view with a computed key left out a row for which Weir refuses that expression

**Status:** fixed

**Found by** an independent test of views.

**How it showed.** A view was keyed by `at::timestamptz::date`, and one row had `2024-03-01 12:00 MSK`. That day's count was short, with no error. PostgreSQL counts the row, and a query of the table gives `0A000`. JSON that is nested too deep did the same.

**Cause.** A computed index took every error to mean that the row has no key, so that no read of a key wants it (`crates/store/src/computed.rs`). That is true only of errors about values.

**Fix.** Any error outside classes 22 and 23 now means that the key is unknown. Every read then computes from the table, and gives that query's error. Removing a row takes away a record of either kind, since 0.2 wrote the other.

**Cost.** One such row fails every read of the view until it is changed, as it fails the query.

**Test.** `a_row_whose_key_weir_refuses_to_compute_is_not_left_out` in `crates/weir/tests/partial_state.rs`.
