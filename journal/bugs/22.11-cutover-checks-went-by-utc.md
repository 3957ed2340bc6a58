# A cutover bound checks in UTC, and dropped the server's own settings

**Status:** fixed

**Found by** an independent test of following. Weir refused rows that the upstream took, and a default of `current_setting` gave NULL.

**Cause.** Checks were made in the default zone. Custom settings came only from `pg_db_role_setting`.

**Fix.** Checks and defaults are made in the upstream's zone, and one that depends on it is a loss if a role has another. Custom settings are also sought in `pg_file_settings`, and under each name that a default, a check or a function has.

**Cost.** Two more queries whenever the defaults are read.

**Left.** PostgreSQL lists no custom setting of its command line, and its files only to a superuser. One that only the application names is then not found.

**Test.** `checks_go_by_the_upstreams_time_zone`, `custom_settings_come_from_the_servers_files_too` in `crates/weir/tests/upstream/defaults.rs`.
