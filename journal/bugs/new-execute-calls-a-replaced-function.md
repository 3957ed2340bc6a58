# The arguments of `EXECUTE` called a function that had been replaced

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** At `READ COMMITTED`, `EXECUTE put(f())` stored what `f` gave before a `CREATE OR REPLACE` that had returned.

**Cause.** They were bound by the last statement's schema.

**Fix.** The schema is renewed first, unless all are bare constants or parameters.

**Cost.** Such an `EXECUTE` asks the leader once more at `READ COMMITTED`.

**Test.** `the_arguments_of_an_execute_call_a_function_as_it_is_now` in `crates/weir/tests/sessions/bindings.rs`.
