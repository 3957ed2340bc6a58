# The limit on long numbers did not bind the build of an index

**Status:** fixed

**How it showed.** An index could be built over one row whose array has 600 numbers of 10,000 digits,
and a delete of the row then got `54000`. A view grouped by an array of 50 numbers of 131,072 digits held a worker for seconds while it was built.

**Cause.** A key spelled a number in decimal, which takes time with the square of its length. The fix of [3.2](3.2-long-keys.md) bounded that for each transaction, over all indexes, and not for a backfill.

**Fix.** A key has a whole part of over 512 bits (154 digits) in binary, as the number does, after a mark that sorts it above all smaller numbers. Only its fraction is spelled.
The limit then counted only numbers with over 1,000 digits after the point, and went with [the fix for those](new-long-fractions-hold-up-writes.md).
(With 16,384 bits, 9,000 numbers of 4,800 digits still held up other writes for 4 s, and as much text for under one.)

**Test.** `crates/types/tests/properties.rs`: `the_keys_of_long_numbers_are_not_spelled_and_still_compare_as_sql_does`. `crates/weir/tests/memory.rs`:
`long_numbers_can_be_indexed_at_any_time_and_then_deleted`.

**Cost.** The store's format changed.
