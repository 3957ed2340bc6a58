# A followed array of a domain over `citext` becomes text

**Status:** open

**Found by** an independent test of following. Lookups miss. An array of text also loses `COLLATE "C"`.

**Cause.** `catalog/shapes.sql` does not look through an array's element for its base type and collation.

**To try.** Have it do so, or stop the table. Not attempted.

**Expected failure.** `tests/known-bugs/array_of_a_domain_becomes_text.py`.
