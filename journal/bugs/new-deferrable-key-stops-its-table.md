# A table stopped if its key was replaced by a deferrable one of that name

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** Now and then the table stopped with "cannot drop index t_pkey because its table requires it".

**Cause.** A deferrable key is a plain index in Weir. If it was recorded before the applier saw the change, the copy tried to drop it by its name, which was still that of the primary key.

**Fix.** An index that enforces a constraint is never dropped as one of the upstream's plain ones.

**Test.** `a_key_can_be_replaced_by_a_deferrable_one_of_its_name` in `crates/weir/tests/upstream/schema.rs`.
