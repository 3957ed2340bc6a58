# A restore or a backup of the longest arrays gave up when memory was short for a moment

**Status:** fixed

**How it showed.** An independent audit put three of the [longest arrays](new-long-array-not-restored.md) that were then accepted among 12,000 short rows, on workers of 128 and 256 MiB. About one restore in five got `53200`, at the line of an array. Less often, a backup did.

**Cause.** Just after a long line has been decoded, or a large row unpacked, the process is larger than it should be, and leases are refused until it has shrunk. A write waits for that, and so did a load when it made its rows.
But the decoder of a `COPY` gave up at the first refusal, and so did the sender of a large row.

**Fix.** The decoder keeps a line until its row is leased. If that is refused, a load stages the rows that it has, waits its turn for the lease, and decodes the line again (`crates/postgres/src/copy`).
A `COPY` with `weir_compact` waits its turn for room to send a row.

**Test.** `crates/weir/tests/memory.rs`: `a_load_waits_for_room_to_decode_a_line`. `crates/postgres/src/copy/decode.rs`: `no_row_is_lost_or_doubled_when_memory_is_refused`.

**Cost.** A staged `COPY` with a line that almost fits is refused only after its wait, of up to about 20 s.
