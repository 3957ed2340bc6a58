# A `COPY` ignored `statement_timeout` while it decoded, and counted a row only when it was whole

**Status:** fixed

**How it showed.** With a timeout of a second, a `COPY` of long numbers had not ended after six. A line with many arrays or documents took a worker past `--memory` before it was refused.

**Cause.** Only a cancel was looked for, and only between messages. A value may be 64 MiB however short its field is, and a row was leased after its last value.
A parsed document also kept spare room in each of its arrays and objects, up to three times what was counted.

**Fix.** The timeout is checked at each message, as in PostgreSQL, and decoding pauses for that check after a few milliseconds of work. A large value is leased as soon as it is made. Documents keep no spare room.
One line is still decoded without a pause, until the statements' memory is used up.

**Test.** `crates/weir/tests/sessions/harm.rs`: `a_copy_times_out_while_its_rows_arrive`, `a_line_of_a_copy_is_counted_as_its_values_are_made` and `a_copy_of_rows_that_are_slow_to_decode_loses_none`.

**Cost.** A small `COPY` whose client is slower than `statement_timeout` now fails, as a staged one did already.
