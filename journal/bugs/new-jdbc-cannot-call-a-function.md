# JDBC's `{? = call f(?)}` gets `42883`

**Status:** open

**Found by** an independent test of clients.

**Cause.** The driver sends a parameter of type `void` for the result, which PostgreSQL leaves out of the call.

**To try.** Do likewise in `sql/src/bind/routine/choose.rs`. Not attempted.

**Expected failure.** `tests/known-bugs/jdbc_cannot_call_a_function.py`.
