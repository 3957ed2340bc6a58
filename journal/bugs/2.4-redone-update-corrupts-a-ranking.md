# 2.4 A stored ranking was wrong for good after the leader redid an update

**Status:** fixed

**How it showed.** One transaction added work to a ticket and bumped a counter in its row, while another reassigned it. Both committed, and the
ranking kept a wrong sum.

**Cause.** The leader drops every read of a row that it redoes. The amendments were chosen from the reads of the statements, and the upkeep of stored
tables and the check of a pending constraint added theirs afterwards.

**Fix.** As its last step, `Committing::prepare` withdraws the amendment of any row that was read after the statements.

**Test.** `crates/weir/tests/migrations/commits.rs`: `an_update_is_not_redone_on_a_row_that_the_upkeep_of_a_ranking_has_read` and
`an_update_is_not_redone_on_a_row_that_the_check_of_a_new_key_has_read`.

**Cost.** Such a transaction now conflicts with a rival's write of that row.
