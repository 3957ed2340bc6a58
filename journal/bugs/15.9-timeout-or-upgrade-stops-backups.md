# A stored timeout, or an upgrade, stopped backups

**Status:** fixed

**Found by** an independent test of the operator's tools. `ALTER DATABASE ... SET statement_timeout` bound the backup too. A schema at the limit of 0.1 could not be backed up after the upgrade.

**Cause.** The tools' sessions kept the stored settings. The catalog's types had grown, so the same schema no longer fitted in the restore's statement.

**Fix.** Those sessions set each setting that they depend on. An image that would not fit is compressed.

**Cost.** Release 0.2 cannot read such an image, but nor could it write one.

**Test.** `the_settings_that_are_stored_for_applications_do_not_bind_a_backup` in `crates/weir/tests/backups.rs`, and the test in `crates/sql/src/ddl/restore/image.rs`.
