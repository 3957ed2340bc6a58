# A new child table got 40P01 during its parent's rewrite

**Status:** fixed

**Found by** an independent test of migrations. `BEGIN; CREATE TABLE ... REFERENCES votes; COMMIT` failed at the end of the copy.

**Cause.** The commit waited for the rewrite with a reader's lock that only its DDL had taken, and a transaction with any lock could not step back.

**Fix.** A transaction that steps back gives up the weak locks of its DDL, and takes them again when it is staged anew.

**Test.** `a_rewrite_lets_a_new_child_table_pass`, in `crates/weir/tests/migrations/kept_work.rs`.

**Cost.** None.
