# One role can take the memory that all statements share

**Status:** open

**Found by** reading the manual against the promise that a statement which fits alone waits its turn.

**How it showed.** A role with no grants leaves cursors open over sorted rows. Another role's query, which fits alone, waits for 20 s and gets `57P03`.

**Cause.** A role has [a reserve for starting statements](new-crowd-stops-other-roles.md), but no quota of the memory for rows.

**Fix.** None has been tried. A quota would lower the size of the largest statement for everyone, and to take memory back would fail the cursor that has it. `idle_in_transaction_session_timeout` bounds how long an idle session keeps it.

**Test.** `tests/known-bugs/one_role_crowds_a_worker.py`, which is expected to fail.
