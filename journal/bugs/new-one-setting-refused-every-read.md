# One setting of the upstream had a follower refuse every read

**Status:** fixed

**Found by** an independent test of the fix of [22.10](22.10-follower-had-other-settings.md).

**How it showed.** Release 0.4 followed as a role with `ALTER ROLE app SET timezone = 'UTC'`, and `pg_hba.conf` had no line for physical replication. After the upgrade every read got `0A000`, even `SELECT id`, and the status said nothing. `DateStyle = 'ISO, DMY'` and `extra_float_digits = 0` did the same.

**Cause.** The session asked only whether it lacked some value, and not whether the statement went by it.

**Fix.** The binder lists what could give a statement another meaning (`expr/src/styles.rs`): from its literals, casts, calls, plain views and result columns. A parameter is judged by its text when it arrives. The status has a warning for each such setting, until a default has been chosen. A driver's `DateStyle=ISO` no longer counts as a choice of `MDY`, which was a wrong answer.

Judging by types alone was rejected, since nearly every table has a timestamp, and `ISO, DMY` is the default of most of Europe's servers. So was taking the role's own value for the server's, which is a guess.

**Cost.** A result column counts even if it is sent in binary. Under `DateStyle = 'SQL, DMY'`, a driver that asks for `ISO` must choose an order too. A hidden `search_path` is judged by the relations that Weir has, as a known one is.

**Test.** The last three of `crates/weir/tests/upstream/defaults.rs`.
