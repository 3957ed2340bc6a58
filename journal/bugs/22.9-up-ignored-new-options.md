# A resumed `weir up --follow` ignored its options

**Status:** fixed

**Found by** an independent test of the cutover. Under `sslmode=verify-full`, rows went on arriving in plain text.

**Cause.** It compared only the user, the host and the database.

**Fix.** It runs `ALTER SUBSCRIPTION ... CONNECTION`, which does nothing for an equal string, and refuses another `--publication`.

**Cost.** A resumed command needs its password again. With other options, the upstream must be up.

**Left.** The nodes start before that statement, and may use the old options for a moment.

**Test.** `up_obeys_the_options_that_it_is_resumed_with` in `crates/weir/tests/upstream/setup.rs`.
