# `weir migrate` refused a file that it had run to its end

**Status:** fixed

**Found by** an independent test of [the fix for hidden changes](new-migrate-skips-a-hidden-change.md).

**How it showed.** A read was added, and a statement at the end renamed its table. That run succeeded, and each later one was refused.

**Cause.** The read was tried again in every run.

**Fix.** A query that has passed its trial is added to its row's fingerprints.

**Test.** `migrate_tries_an_added_read_only_once` in `crates/weir/tests/files.rs`.
