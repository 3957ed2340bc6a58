# 12.19 Discarded temporary objects still blocked a `DROP`

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** It got `2BP01` just after `DISCARD TEMP` or `DISCARD ALL`.

**Cause.** They were left for the sweeper.

**Fix.** `DISCARD` drops them itself, as part of its transaction. Only a read-only one still leaves them.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `discarded_relations_are_gone_at_once_unless_that_is_rolled_back`.

**Cost.** A session that has temporary relations waits for a change of the schema.
