# 12.20 A rename ended a watch

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** Its last payload had `42P01` or `42703`.

**Cause.** Its text was bound again by today's names alone.

**Fix.** If that fails, it is bound to a copy of the catalog in which what has been renamed has its former name. We first thought to bind it by ids, as a view is. But then `*` would not gain columns, and a watch would stay behind when two tables are swapped, unlike the same read.

**Test.** `crates/weir/tests/sessions/watches.rs`, `a_watch_outlives_the_renaming_of_what_it_names`.
