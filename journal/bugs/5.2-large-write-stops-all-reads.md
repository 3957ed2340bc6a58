# 5.2 One large write made every worker refuse reads of unrelated views

**Status:** fixed

**How it showed.** During an `INSERT` of 300,000 rows into a table with 13 indexes, misses of any view got `57P03` for some seconds.

**Cause.** A read gave up after 3 s on replicas that had not reached its position, though they were only busy. Admission counted an entry's bytes, so it let in many such entries at once.

**Fix.** An entry's *work* is its rows times its indexes (`Entry::work`), and admission counts that. A replica that is applying entries says so, for as long as their work
could take at 2 MB/s, and a read's patience does not run while a live replica does (`store/src/fetch/`). One whose disk has hung stops saying so. Replicas that are all
busy with one entry are not marked down (5.1). Nor is a miss shed while its worker's reads wait so (`views/src/scheduler.rs`): an independent audit saw 514 shed, with 900 readers of one view.

**Test.** `store/tests/cluster/main.rs`, `a_read_waits_for_replicas_that_are_applying_a_large_entry`; `views/src/scheduler.rs`, `a_read_is_not_shed_until_a_large_write_has_been_applied`.

**Cost.** Misses wait for as long as the entry takes to apply, and meanwhile a storm of them is queued rather than shed. Stores have a new reply, `Applying`.
