# The leader redid an update with an enum's old labels

**Status:** fixed

**Found by** an independent test of the commit path. A row got a label that it had never had.

**Cause.** A redo has the labels written in, and a rename is no change of the table.

**Fix.** The leader redoes nothing across a change of a type, a function or a schema, and a refresh nothing across any change of the catalog. The statement is bound and run again instead.

**Cost.** One more run of an update that meets both a rival and such a change.

**Test.** `an_update_is_not_redone_by_a_schema_that_has_changed` in `crates/weir/tests/sessions/locks/validation.rs`.
