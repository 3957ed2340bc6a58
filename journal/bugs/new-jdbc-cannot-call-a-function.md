# JDBC's `{? = call f(?)}` got `42883`

**Status:** fixed

**Found by** an independent test of clients.

**How it showed.** `function f(void, integer) does not exist`.

**Cause.** The driver sends a parameter of type `void` for the result, which PostgreSQL leaves out of the call.

**Fix.** `sql/src/bind/arguments.rs` does likewise, for built-in functions too.

**Test.** `a_void_parameter_is_no_argument`, in `crates/weir/tests/sessions/transcripts.rs`.
