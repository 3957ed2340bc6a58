# A block that had lost to a rival was told of a change of the schema

**Status:** fixed

**How it showed.** In an independent audit, a block's `40001` named a concurrent schema change, which promise 35 forbids. Another client had in fact written a row that the block had read, so only the message was wrong.

**Cause.** That write kept the block from moving on past a new default. The [refusal of such a block](new-old-query-after-its-replacement.md) blamed the migration, whatever had held it back.

**Fix.** It gives the conflict's error (`Data::conflict`).

**Test.** `crates/weir/tests/migrations/order.rs`: `a_writer_that_a_rival_holds_back_is_told_of_the_rival_and_not_of_the_new_default`.
