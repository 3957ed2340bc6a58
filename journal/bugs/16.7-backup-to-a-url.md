# `weir backup s3://bucket/x` succeeded, into a local folder named `s3:`

**Status:** fixed

**Found by** an independent test of release 0.3.

**How it showed.** An operator would believe that the backup had left the machine.

**Cause.** Any word is a valid path.

**Fix.** A path whose first part ends in a colon is refused. The check is put on every argument of the type `PathBuf` when the command line is built, so a new one has it too. The error shows only the scheme, since the rest may hold a password.

**Test.** `a_url_is_refused_wherever_a_path_is_wanted` in `crates/weir/tests/command_line.rs`.
