# 12.4 The owner of a database moved a superuser to another one

**Status:** fixed

**Found by** an independent test of the guards.

**How it showed.** After `ALTER DATABASE shop SET weir_backup.all_databases = on`, a superuser's `GRANT` and `TRUNCATE` in `shop` acted on `weir`.

**Cause.** Any setting could be stored, and any role could set those of backups and restores.

**Fix.** Only a superuser can set those three, and nobody can store them. Values that 0.2 has stored are ignored.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `the_settings_of_backups_are_for_a_superusers_own_session`.
