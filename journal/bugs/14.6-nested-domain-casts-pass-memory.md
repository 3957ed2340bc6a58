# 14.6 Nested casts to a domain took a worker past its memory

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** Twelve nested casts to a domain whose check names `VALUE` 50 times took a worker of 256 MiB to about 1 GiB.

**Cause.** Each cast copies its operand for each `VALUE`. The statement's budget was charged after the copies were made, so the last level was 50 times the budget. Nested `nullif` of a date and a timestamp doubled its operand with no charge at all.

**Fix.** The copies are paid for before any is made. Whatever a built-in call adds to its operands is charged too. Past the budget the statement gets `54001`.

**Test.** `crates/exec/tests/exec/memory.rs`, `an_operand_that_each_level_repeats_is_paid_for_before_it_outgrows_the_memory`.

**Cost.** Binding a call counts its nodes.
