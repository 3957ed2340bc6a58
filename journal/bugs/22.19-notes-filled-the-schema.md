# Weir's own notes filled the schema at 640 followed tables

**Status:** fixed

**Found by** an independent test of the cutover. The rest stopped with "the schema may take at most 6096 KiB".

**Cause.** Each column's note spelled out every field, and counted toward a limit that exists for backups, which have no notes.

**Fix.** Notes leave out what is usual, and have a limit of their own, four times the schema's.

**Cost.** A follower's catalog can be that much larger.

**Test.** `notes_on_followed_tables_leave_the_schema_to_its_user` in `crates/weir/tests/upstream/sizes.rs`.
