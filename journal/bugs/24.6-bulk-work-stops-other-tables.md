# A long default or a costly predicate stopped other tables

**Status:** fixed

**Found by** an independent test of migrations. An index of a 4 MB default kept all workers busy long after it was cancelled. A costly `WHERE` beside an open load stopped every store.

**Cause.** A page of a backfill counted only stored bytes, and a long key is stored short. The writer ran a load's predicates for each change, with no limit.

**Fix.** Keys spend fuel by their length, and every page ends by fuel. The writer's check of a load has an allowance. If that runs out, the inspection is void and is made again in the background.

**Test.** `a_page_of_a_backfill_ends_by_the_length_of_its_keys` and `a_load_is_checked_against_writes_whose_predicate_is_too_costly_for_the_writer`, in `crates/weir/tests/migrations/bulk_work.rs`. The second shows only that a void inspection misses no duplicate.

**Cost.** A load beside writes with costly predicates is inspected once more.
