# A transaction that read a view over its own rows passed `--memory`

**Status:** fixed

**Found by** an independent test of views.

**How it showed.** 150 KB of uncommitted rows beneath `max(repeat(t, 20000))` took a worker of 256 MiB to 984, for a key of ten rows.

**Cause.** The upquery computed the index's entries for all of the transaction's rows, with no lease, and only then kept those of its key.

**Fix.** Each is tested as it is computed. Those that are kept, and what is selected from them, have a lease.

**Test.** `what_a_view_computes_from_uncommitted_rows_stays_within_memory`, in `crates/weir/tests/memory.rs`.
