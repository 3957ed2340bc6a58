# A crash during the cutover dropped every followed table

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** The nodes were killed during `DROP SUBSCRIPTION`, once the slot had gone. In about one restart of five, the cutover then dropped all its tables and their views.

**Cause.** A restarted worker chose its task by a state from before the cutover, and so began to follow. It found the slot lost, and listed every table as being copied. A cutover drops the tables that are listed, since only `CASCADE` lets it begin with any.

**Fix.** A term is claimed either for following or for the cutover, and only if the latest state agrees. The log also refuses a new slot for a subscription that is ending.

**Test.** `no_term_lists_more_tables_for_a_cutover_to_drop` in `crates/cluster/src/subscription.rs`.
