# A cutover read a server that Weir did not follow

**Status:** fixed

**Found by** an independent test of following. After a failover it succeeded without keys, or with 1 row of 101.

**Cause.** Only an applier's first connection compared histories. The cutover connected to the first primary that answered.

**Fix.** Every connection proves which server it has reached. The cutover also demands that its slot is being streamed there, and that no other host has been promoted. An applier dials its host again every 2 s. See [one history](../one-history-of-an-upstream.md).

**Cost.** A query for each connection, and a login at the upstream every 2 s.

**Left.** If an address moves while the old primary keeps running, reads come from the old one for up to those 2 s.

**Test.** `neither_a_restart_nor_a_cutover_goes_back_to_the_old_primary`, `an_address_that_leads_to_a_new_primary_is_followed_there`, `a_cutover_is_refused_while_another_host_has_been_promoted` in `crates/weir/tests/upstream/history.rs`.
