# A write in the line for a hot row outlasted its `statement_timeout`

**Status:** fixed

**How it showed.** An independent audit ran quick updates of a row, with timeouts of under a second, beside one of 1.5 s. Some were answered only after 8 s. This broke [promise 63](../../tools/audit/promises.md).

**Cause.** A write could leave a line only until the line had gathered it for a turn. It then stayed through every run of a slow write ahead of it.
And a submission that several sessions shared was never withdrawn, however long a rival's precedence held it back.

**Fix.** In `crates/worker/src/writes.rs`:

- A write that has taken over 0.5 s goes through the line alone, so those behind it are not gathered.
- A line's submission that is held back is withdrawn when any of its writes is stopped. That write leaves, and the others are run again.

**Test.** The simulator's scene `timeout-in-a-line`. With a timeout of 1 s, the longest write took 8.7 s without the fix, and takes 1.05 s with it.

**Cost.** Writes of over 0.5 s are not combined with others. While a line is held back, each timeout in it has the rest run once more.
