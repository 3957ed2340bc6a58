# `weir migrate` ran an `UPDATE` twice

**Status:** fixed

**Found by** an independent test of the operator's tools. It did so for files of one name, after a timeout was edited, and when two runs of a large update overlapped.

**Cause.** A name's history was deleted if its first row did not match. A change that could not share a transaction was recorded only afterwards, and nothing kept runs apart.

**Fix.** No history is deleted, such a change is recorded first, and runs take turns. See [the decision](../running-a-file-once.md).

**Cost.** Three more columns in the history, which its owner's first run adds. Doubtful files are refused.

**Test.** The tests named `migrate_` in `crates/weir/tests/files.rs`.
