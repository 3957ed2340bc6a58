# 10.14 `ON CONFLICT ... WHERE` missed its partial index after a move or an upgrade

**Status:** fixed

**Found by** independent tests of moving from PostgreSQL and of upgrades.

**How it showed.** An upsert that repeated its index's condition word for word got `42P10`, if the index had come from PostgreSQL or from release 0.1.

**Cause.** The two bound conditions had to be equal. PostgreSQL prints a list with a cast of its whole array, and the upgrade binds `lower` to its ASCII form.

**Fix.** The index's text is bound afresh, and both conditions are folded and put in one form. It is enough that the statement's implies the index's by its `AND`s, `OR`s and lists (`sql/src/bind/arbiter.rs`).

**Test.** The end of `tests/sql/unique.slt`.

**Cost.** None.
