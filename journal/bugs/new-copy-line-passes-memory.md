# A very long line of a `COPY` takes a small worker past `--memory` before it is refused

**Status:** open

**How it showed.** In an independent audit, a `COPY` of one row of 18 MiB got `53200` from a busy worker of 128 MiB, which peaked at 134 meanwhile. With a line of 30 MiB and warm caches, it takes 153 to 159. The `COPY` has no effect.

**Cause.** The line is leased as it arrives. Then a field is unescaped into a second copy, which is never counted, and made into a value, which is counted only once it is there (`Decoder::line` in `postgres/src/copy/decode.rs`).

**Fix.** None yet. To lease both copies before a long line is decoded, each at the line's length, held the peak at 102 MiB. It was undone because it refused rows that load today: escapes can make a line seven times as long as its value,
and a document of 1.7 MB in a line of 12 MB got `53200`. A dump with such a row could not have been loaded again.

**What is left to try.** To unescape a field where it lies, and to ask each type how large a value it would make of that.

**Test.** `tests/known-bugs/copy_line_passes_memory.py`, which is expected to fail.
