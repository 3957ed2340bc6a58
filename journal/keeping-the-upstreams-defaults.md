# Keeping the upstream's defaults

A cutover [changed the isolation level](bugs/16.9-cutover-changed-the-isolation-level.md) from `READ COMMITTED` to `SERIALIZABLE`. Going through the settings found worse: another time zone moves the bounds of a day, another search path finds other tables, and another `DateStyle` swaps day and month.

## Reading them

Weir's connections override most of these at login, so that values arrive in one form. That also replaces `reset_val`.

| Source | Shows | Used |
|---|---|---|
| `pg_db_role_setting` | What databases and roles have stored | Yes |
| `pg_file_settings` | The files, but not the command line, and only to a superuser | No |
| A connection without the overrides | The server's value, unless Weir's role has its own | Yes |
| `SHOW` on a connection for physical replication | The server's value, since no role's or database's setting applies there. `pg_hba.conf` may forbid it | Only for a value that is hidden otherwise |

A value that is still unknown is a loss, and is never guessed. The applier reads them again after a reload or a change of the stored rows, and the log keeps them, because a cutover may follow the upstream's death.

## Giving them

| Option | Verdict |
|---|---|
| `ALTER SYSTEM` | It would change other databases, and is not part of the catalog, so it could not share the cutover's entry |
| **The database's settings, and those of roles with the same names** | Chosen. They are staged in the edit that makes the tables writable, and a backup has them |
| Give the settings of the subscription's role to everyone | Right if that is the application's role. For a role that only replicates, it could make the database read-only, or weaken its level |
| Create the missing roles | The user's own `CREATE ROLE` would then fail. So a missing role is a refusal, if it has a right to any table. Whether it may log in is not asked, since `NOLOGIN` is one way to stop the writers |
| Replace what was set in Weir | A second cutover into one database would silently undo the first's. So a difference is a refusal, and the waiver keeps Weir's value |

A worker of 0.3 would make the cutover without any of this, and the statement cannot choose the worker. So it waits for format 4.

## Left as it is

Sessions that are open keep their settings, as after `ALTER DATABASE`. Timeouts change no result. Later, [a follower's sessions](bugs/22.10-follower-had-other-settings.md) took the defaults too, and [the server's own files](bugs/22.11-cutover-checks-went-by-utc.md) were read.
