# A table that was suspended every quarter of an hour came to be out of use for ten minutes of each

**Status:** fixed

**How it showed.** By reading the code.

**Cause.** The pause before a rebuild doubled at each suspension, and was forgotten only after twenty quiet minutes.

**Fix.** It also halves for each minute that the table has been of use.

**Test.** `crates/worker/src/migration/build/tests.rs`: `the_pause_before_a_rebuild_grows_only_while_the_table_does_not_last`.
