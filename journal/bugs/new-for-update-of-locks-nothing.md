# `FOR UPDATE OF` locked nothing beside a lateral join

**Status:** fixed

**Found by** an independent test of the locks.

**How it showed.** `FOR UPDATE OF j` took no lock beside a lateral item, a subquery in `ON` or an alias of `USING`. Two consumers took one job, and an update was lost at `READ COMMITTED`. A clause around a subquery that had its own was ignored, and `SKIP LOCKED` around a `LIMIT` gave too few rows.

**Cause.** The tables were found in the plan of the whole `FROM`, and given to its items by the numbers of their columns. A projection lost those.

**Fix.** Each item notes its tables before it is joined, and the scope carries them under its name.

**Test.** `crates/weir/tests/sessions/locks/targets.rs`.

**Cost.** The two forms around a subquery get `0A000`.
