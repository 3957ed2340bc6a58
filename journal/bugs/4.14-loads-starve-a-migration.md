# 4.14 Overlapping loads starved a migration

**Status:** fixed

**How it showed.** With one large `COPY` always running, `ADD COLUMN` never began.

**Cause.** A change that waited for loads was recorded nowhere, so new ones did not queue behind it.

**Fix.** It declares that it is waiting (`Waiting`, in `cluster/migration.rs`), and new loads of its tables wait for it.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_load_queues_behind_a_change_that_waits_for_another`.

**Cost.** A load that is left open now delays later loads of its table, while a change waits for it. Other writes go on.
