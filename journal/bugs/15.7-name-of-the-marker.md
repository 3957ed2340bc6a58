# Any role could stop backups, and lift the limit on the schema

**Status:** fixed

**Found by** an independent test of the guards. It took a relation named `weir_unfinished_restore`.

**Cause.** The marker of a restore was known by its name alone.

**Fix.** It must be a sequence that `weir` owns, beside a fence that `weir` owns. If the backup has an object of that name, the marker's gets an underscore. Reserving the name would have left such clusters with no backup.

**Cost.** None.

**Test.** `a_role_gains_nothing_by_the_name_of_the_marker` in `crates/weir/tests/backups.rs`.
