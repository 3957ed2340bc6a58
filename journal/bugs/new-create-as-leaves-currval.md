# `CREATE TABLE AS` left `currval` behind

**Status:** fixed

**Found by** an independent test of the answers.

**How it showed.** After an autocommit `CREATE TABLE AS SELECT nextval('s')`, `currval` gave an older value.

**Cause.** The query ran in a blank transaction, which belonged to no session.

**Fix.** A blank transaction draws for the session of the one that it is made from.

**Test.** The end of `tests/sql/subplans.slt`.

**Cost.** None.
