# Sessions that read the catalog at once took a worker to six times `--memory`

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** 150 sessions each asked `information_schema.columns` for one of 300 tables, as an ORM's pool does when it starts. A worker of 256 MiB reached 1,570.

**Cause.** Each statement builds all the rows of a system table, and holds them across its pauses. Nothing charged it for them.

**Fix.** They are charged like any page of rows (`crates/exec/src/cursor/system.rs`), so such statements wait for each other.

**Cost.** A statement whose system tables do not fit in its memory together gets `53200`: psql's `\d` did with 16,000 columns on a worker of 128 MiB, and passed with 32,000 at 256. On a busy machine 15% of that crowd's reads got `57P03`.

**Test.** `a_crowd_that_reads_the_catalog_stays_within_memory` in `crates/weir/tests/memory.rs`.
