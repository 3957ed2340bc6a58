# Two texts still took far more memory to parse than was counted

**Status:** fixed

**How it showed.** An independent audit of [that fix](new-parser-takes-gigabytes.md). `UPDATE t SET (set, b, b, ...) = (...)`, of 4 KB, took a worker of 256 MiB to 1 GiB. It needs no grant.
A prepared `INSERT` of 8,000 short rows took 25 MiB, and counted for 2.

**Cause.** `set` can be a name, and the guess took it for the start of another list, which then swallowed the columns that followed. And rows were counted as batched in a text that was too short to be batched.

**Fix.** The columns are counted for the enclosing list too. Rows are batched whenever the guess has counted on that.

**Test.** `crates/sql/src/footprint.rs`: `a_source_is_counted_for_each_column_that_is_assigned_from_it` and `the_rows_that_are_counted_as_cheap_stay_out_of_the_tree`.

**Cost.** An `INSERT` whose rows have over 512 words is scanned once more.
