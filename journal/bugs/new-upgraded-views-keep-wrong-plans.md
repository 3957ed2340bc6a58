# Views of 0.2 kept their wrong plans after the upgrade

**Status:** fixed

**Found by** a review of the fixes of 10.6, 10.8 and 12.5.

**How it showed.** After an upgrade or a restore, an old view still mislabelled its subtotals, gave all its rows one random token, or showed its maker the rows that a granted view hides.

**Cause.** The catalog stores bound plans, and those fixes are in the binder.

**Fix.** [Every view and default is bound again](../mending-what-0.2-stored.md#plans), after the raise of the format and at the end of a restore.

**Test.** `crates/weir/tests/releases/0.2-faults` has a folder and a backup in which the binary of 0.2 met those bugs. `crates/weir/tests/upgrades/folders.rs` opens the one, and `crates/weir/tests/backups.rs` restores the other. A test in `upgrades/stopped.rs` shows that `healthy` waits for the raise too: in six upgrades of six it had come just before that, and the view was still wrong.

**Cost.** The cluster is not healthy until that has ended. A view whose query is now refused cannot be read until it is replaced. A field and a command in format 3.
