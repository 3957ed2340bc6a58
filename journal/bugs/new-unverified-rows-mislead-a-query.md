# What 0.2 left wrong misleads queries until it has been verified

**Status:** partly fixed

**Found by** a reading of the manual against the promises.

**How it shows.** From the first new worker until [the verification](../mending-what-0.2-stored.md) ends, a query could go by a false constraint, or a view's old plan. It can still go by a wrong index or a wrongly followed row.

## Constraints

**Fix.** The catalog carries a doubt until every table has been verified (`crates/cluster/src/doubt.rs`). Each secondary unique key and each expression index then counts as possibly broken. A lookup reads all the rows of its key, a failed expression is not taken for NULL,
and to delete one of two duplicates leaves their referrers alone. Estimates stay as they were, so queries keep their indexes. No known bug of 0.2 breaks `NOT NULL`, which is still trusted.

**Cost.** A lookup by such a key reads a list, and may sort it. The doubt ends with the first change of the schema or restart after the verification.

**Test.** `no_statement_relies_on_a_constraint_that_has_yet_to_be_verified` in `crates/weir/tests/upgrades/unverified.rs`.

## Plans

**Fix.** While the doubt lasts, a statement binds each plain view and default again from its text. That makes it longer to bind.

**Open** for materialized views, until the last node has been upgraded and they are planned again. An attempt read one as a plain view if its plan would now differ, and gave `57P03` if it would then follow its reader's zone or path.
An independent test showed that one `ADD COLUMN` under 0.2 makes every plan of that table differ. Right views were then scanned for each read, or refused, and some stayed so after the upgrade. That is far more common than a wrong plan, so it was undone.

**Test.** `no_statement_goes_by_a_plan_that_has_yet_to_be_replaced`, and the expected failure `nor_does_a_read_of_a_materialized_view`, in the same file.

## Followed tables

**Fix.** An applier proves no read fresh while one of its tables is yet to be compared (`crates/upstream/src/apply/mod.rs`). A table that the role may no longer read stops, so that the others go on.

**Cost.** Reads of a subscription's tables wait, or get `57P03`, for as long as a copy of them all would take. That happens twice: when an upgraded worker first applies them, and after the raise. A table that the upstream has locked prolongs it.

**Open.** A read whose staleness bound reaches back before the upgrade still gets 0.2's rows, as does any read while a worker of 0.2 is the applier, or [once a comparison has failed](new-uncomparable-table-stops-all-reads.md). To list the tables as unreadable would end the first, but the cutover drops such tables, and with a dead upstream they are the only copy.

**Test.** `a_row_that_0_2_has_got_wrong_is_not_served_before_its_table_is_compared` in `crates/weir/tests/upstream/upgrade.rs`.

## Indexes

**Open.** An index may lack any row, and only a scan of its table can tell. So until one scan has ended, a right answer takes a scan or a refusal.
While a node of 0.2 can write, no scan proves anything for long.

| Option | Why not |
|---|---|
| Refuse statements until their tables are verified | Every cluster would stop for the whole rolling upgrade and the scans after it, though few have a wrong index |
| Plan without unverified indexes | Tried, by leaving them out of the planner's choice. The expected failure then passed. But on 500,000 rows a lookup took 119 ms for 1.7 (a development build, five lookups), and a transaction got `40001` from an unrelated insert, since it had read the whole table. The routes of materializations and the checks of constraints do not go through that choice, so they would need more. On a large table that is the same outage |

So a fix exists, at the price of the promise that an upgrade needs no pause. To have it now, keep clients away until `weir status` is healthy and no longer warns of unverified tables.

**Expected failures.** `no_query_finds_a_row_that_only_a_wrong_index_has` in `crates/weir/tests/upgrades/unverified.rs`, and `nor_is_it_served_to_a_read_that_accepts_rows_from_before_the_upgrade` in `crates/weir/tests/upstream/upgrade.rs`.
