# `TRUNCATE ... RESTART IDENTITY CASCADE` emptied others' tables

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** The owner of one table emptied every table that referred to it, with no privilege on those.

**Cause.** This form is a change of the schema, and asked only who owned the tables that it named.

**Fix.** As in PostgreSQL, it needs `TRUNCATE` on every table that it reaches, and must own each sequence that it restarts.

**Test.** `a_truncate_that_restarts_sequences_needs_its_rights_on_all_that_it_reaches` in `crates/weir/tests/sessions/privileges.rs`.

**Cost.** None.
