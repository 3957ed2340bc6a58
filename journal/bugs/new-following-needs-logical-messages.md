# A role that could not call `pg_logical_emit_message` followed nothing

**Status:** fixed

**Found by** an independent test of following. It came with the fix of 13.13.

**How it showed.** `CREATE SUBSCRIPTION` waited for ever, and did not say why.

**Cause.** Weir emits a message after it has read the schema, to prove later that the upstream has not been put back. It tried again after each `42501`.

**Fix.** Such a role does without the messages. Its slot's history then includes the time at which the server started (`upstream/src/slot.rs`), so a server that is started from an old disk has all tables copied again.
Refusing the role would have stopped subscriptions that worked in 0.2, and merely leaving the messages out would have brought 13.13 back.

**Cost.** For such a role, all tables are emptied and copied after each restart of the upstream, at the upgrade from 0.2, and once that right has been granted or revoked.
A read may wait for the upstream's `wal_writer_delay`.

**Since then.** That missed DDL which is lost without a new start of the server, as when a virtual machine is put back with its memory. So the right is now [demanded](../one-history-of-an-upstream.md), with an error that has the `GRANT`. A subscription without it stops following until then.

**Test.** `crates/weir/tests/upstream/failures.rs`: `a_role_must_be_able_to_emit_logical_messages_and_then_keeps_no_lost_migration`.
