# After a rewrite, a plain role was told that the table did not exist

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** A read-only transaction, a held cursor and a `COPY` got `42P01`. And `TRUNCATE ... RESTART IDENTITY` gave a table its default privileges again, which undid a `REVOKE`.

**Cause.** Either gives the table a new id, to which its grants move. Nothing linked the two ids.

**Fix.** A table records its first id, in format 3, and an old id is checked by its successor's grants. Default privileges skip a successor, and are those of a new relation's owner.

**Cost.** A field of the catalog.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `a_table_keeps_just_its_grants_through_a_rewrite`.
