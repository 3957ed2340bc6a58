# `weir migrate --encoding` garbled a `COPY` that named its encoding

**Status:** fixed

**Found by** an independent test of the operator's tools. `Müller` was stored as `MÃ¼ller`, and the command exited with 0.

**Cause.** The whole file was converted to UTF-8, and the server converted the lines again by the statement's `ENCODING`.

**Fix.** The lines of such a `COPY` are sent in the file's own encoding, as `psql` sends them. Rows that were stored garbled stay so: the file is recorded as run.

**Cost.** Those lines are encoded twice: once as a check before anything runs, and once to send them.

**Test.** `migrate_gives_a_copy_the_bytes_of_the_file_if_it_names_their_encoding` in `crates/weir/tests/files.rs`.
