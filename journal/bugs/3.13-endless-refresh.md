# 3.13 Scanning, planning and refreshes in the background could not be cancelled

**Status:** fixed

**How it showed.** A few statements of nested comments held all of a worker's spare threads for good, so that it ran no DDL. A chain of wide `NATURAL JOIN`s, a `lag()` over
22,000 keys or 19,000 tests of a view ran for up to minutes after their cancel. A cached answer whose cost depends on a row was refreshed for ever, long after its reader had left.

**Cause.** Scanning, binding and planning cannot pause, and had steps that are quadratic in the statement, on no budget. The task that asked for a refresh waited for it without limit, and no cancel reaches that task.

**Fix.** Work that cannot pause is bounded, and beyond its bound the statement gets `54001`.
- One linear pass counts what the scanner would read again, outside quotes (`sql/src/rescan.rs`).
- Looking up a name, copying a table's names and matching those of a join are charged to the statement's budget.
- A window has at most 1,664 keys, as in PostgreSQL, and the planner finds the unique start of its order by bisection. A tree of joins may have 4,096 separate tests, since each is compared with the others.
- The task that asks for a refresh waits three seconds. A fill ends when nobody waits for it, and each reader that finds the answer aging waits anew. So a refresh lasts only while its answer is read.

**Test.** `sql/tests/sql/limits.rs`: `a_long_run_of_operator_characters_is_refused_unless_it_is_quoted` and `what_a_short_statement_stands_for_is_charged_to_it`.
`weir/tests/memory.rs`: `a_statement_that_would_take_long_to_plan_is_refused`. `weir/tests/sessions/harm.rs`: `a_refresh_in_the_background_ends_when_its_answer_is_no_longer_read`.

**Cost.** Some statements that PostgreSQL runs, slowly, are refused: a run of about 8,000 operator characters, or over 4,096 equalities in one tree of joins.
