# The limit on long numbers did not bind the build of an index

**Status:** fixed

**How it showed.** An index could be built over one row whose array has 600 numbers of 10,000 digits,
and a delete of the row then got `54000`. A view grouped by an array of 50 numbers of 131,072 digits held a worker for seconds while it was built.

**Cause.** A key spelled a number in decimal, which takes time with the square of its length. The fix of [3.2](3.2-long-keys.md) bounded that for each transaction, over all indexes, and not for a backfill.

**Fix.** A key has a whole part of over 512 bits (154 digits) in binary, as the number does, after a mark that sorts it above all smaller numbers. Only its fraction is spelled.
So the limit now counts only numbers with over 1,000 digits after the point. It cannot go: without it, 16 MB of those in three indexes held up all writes for 19 s.
(With 16,384 bits, 9,000 numbers of 4,800 digits still held up other writes for 4 s, and as much text for under one.)
It leaves out the largest row that a transaction deletes, so every row can be deleted.

**Test.** `crates/types/tests/properties.rs`: `the_keys_of_long_numbers_are_not_spelled_and_still_compare_as_sql_does`. `crates/weir/tests/memory.rs`:
`long_numbers_can_be_indexed_at_any_time_and_then_deleted`, and `a_transaction_may_index_only_so_many_long_fractions_but_can_delete_any_one_row`.

**Cost.** The store's format changed. A row with over 2 MiB of long fractions that is indexed later cannot be updated, and its delete holds up other writes for about as long as its indexes took to build.
