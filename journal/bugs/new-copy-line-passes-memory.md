# A very long line of a `COPY` takes a small worker past `--memory` before it is refused

**Status:** fixed

**How it showed.** In an independent audit, a `COPY` of one row of 18 MiB got `53200` from a busy worker of 128 MiB, which peaked at 134 meanwhile. With a line of 30 MiB and warm caches, it takes 153 to 159. The `COPY` has no effect.

**Cause.** The line is leased as it arrives. Then a field is unescaped into a second copy, which is never counted, and made into a value, which is counted only once it is there (`Decoder::line` in `postgres/src/copy/decode.rs`).

**First attempt.** To lease both copies before a long line is decoded, each at the line's length, held the peak at 102 MiB. It was undone because it refused rows that load today: escapes can make a line seven times as long as its value,
and a document of 1.7 MB in a line of 12 MB got `53200`. A dump with such a row could not have been loaded again.

**Fix.** A field with no escapes is not copied. A long one with escapes is measured first, and leased at its true length. A text, a `json` or a `bytea` is leased before it is made. Other types are still counted once they are there.

**Test.** `a_line_that_is_far_too_long_is_refused_within_memory`, in `crates/weir/tests/memory.rs`.
