# A reader's test made a view fail on a hidden row, and quote it

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** A view left out the private kinds of a table, and had a subquery with `max(value::int)`. Reading all of it worked. `WHERE n = 42` failed, and the error quoted a private value to a role that could read only the view. So did `WHERE id IN (1, 2)` on the same query as a plain view, which the new test found.

**Cause.** The subquery is an outer join. The reader's test made that an inner join, which started from the subquery's groups. Or it made the groups seem few, and they were computed together and hashed.

**Fix.** If the right side of an outer join can fail on a row, no test from outside its view makes the join inner. If that side aggregates and can be looked up by key, it is, so only for the left rows that remain. Doing that for `IN` and `EXISTS` too made a join quadratic, as the fuzzer found, and PostgreSQL may compute those whole.

A first version kept the join outer for any call, even `lower`, and even if nothing was hidden. An independent test of the fix found lookups that had become scans.

**Cost.** If a view drops rows, and the right side of its outer join has a cast or a call that can fail, a read cannot start from that side. It may then read every row of the view. If no index leads to the subquery's rows they are still computed together, for every reader alike, and `docs/security.md` says that a view's own expression can fail on a hidden row.

**Test.** `no_test_of_a_reader_has_a_view_fail_on_a_row_that_it_hides` and the one after it in `crates/exec/tests/exec/views.rs`.
