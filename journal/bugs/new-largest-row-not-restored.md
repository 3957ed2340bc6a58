# The largest row that small nodes accepted could not be restored into nodes of that size

**Status:** fixed

**How it showed.** On nodes of 256 MiB a row of 35 to 38 MiB was inserted and backed up, and its restore failed with `53200`. Nothing was lost: the backup was whole, and needed workers with more `--memory`.

**Cause.** Only the gateway's leases limited a row, and `COPY` needs more of them than `INSERT`: for the line, which escapes can make twice as long as the row, for the row, and for a load's flights.

**Fix.** Writes and loads now have [one limit on a row](new-large-row-passes-small-worker.md), at which a load has room for all of those. A backup of larger nodes that has a larger row gets `54000`, with the limit.

**Test.** `weir/tests/memory.rs`, `the_largest_row_key_and_transaction_survive_a_restart_a_lost_disk_and_a_restore`.

**Cost.** That of the limit.
