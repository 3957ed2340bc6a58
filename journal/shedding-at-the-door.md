# Shedding at the door

**Superseded** by [pulling answers](pulling-answers.md). `3a4b18c` has this design.

**Problem.** A storm beyond what could be filled took the other views' p99 to seconds, and its refusals were no quicker.
[Rationing the lanes' time](cheap-misses.md#storms-a-failure) had not helped.

## Where the queue stood

Four workers of one thread on six cores, 14 views. The machine was so busy that a worker's thread spent 30 to 60% of its time waiting
for a core, so only large differences mean anything. Each second, a probe read one worker's counters and timed lone statements on it.

- **Not in the sockets or the store.** No port had more than 31 KB unread, and the store refused nothing.
- **Partly in the runtime.** `SELECT 1` took up to 110 ms, and a lone miss of another view, which needs several turns, up to 660 ms.
- **Mostly in the clients,** whose p99 was 1.8 to 2.7 s, because the cluster had lost much of its capacity. In one step one worker
  refused 68,000 reads, while all clients together were told of 10,000. **Any error dropped all that its connection had started
  ahead.** So each refusal had up to 255 reads started, forwarded and refused again, and shedding multiplied the load.

Two more costs grew with the square of the window, as reading the code showed. Each read that was not a hit searched the input from its
start for more to begin, and each answer polled every read that was waiting.

## What was built

- **A refusal keeps the window,** and is sent by the path that hits take. The input is searched when half of the window has gone, and an
  answer wakes only its own read.
- **The door** (`door.rs`). Before any forward or fill, each view may start 16 reads a thread in one round of the runtime, or one for
  each 400 µs of a long round, and all views 256. The rest wait in their view's line. That moves the queue from the runtime, where everything waits in it, to where it has an owner
  and an age. Rounds are quick when the others are idle, so no share has to be chosen.
- **The signal is that age.** A view is refused only once its line is 50 ms old *and* over 768 reads wait, which three pipelines cannot
  bring about however slow the machine is. Its line is then kept to 5 ms until 200 ms pass with no refusal.

The lanes keep their own lines, for a storm that is bound by the disk or falls on one home.

## Measured

Side by side on that busy machine, at 15,000 reads/s. "After" is the door and the kept window, without the change to polling.

| At three times the peak | Before | After |
|---|---|---|
| fills, of their peak | 66% | 99% |
| the others' read p99, calm and in the storm (ms) | 39, 1,761 | 164, 250 |
| write p99, likewise | 48, 942 | 123, 129 |
| reads that could not even be sent, a second | 27,829 | 2,786 |

An earlier run of the door, not side by side, kept 63%, and was overloaded even in its calm. At twice the peak of the usual mix, one run
each: 43% of the peak was served before, and the cluster was never normal again; after, 114%, and normal in 1.9 s.

**At full size the isolation is still short of its goal** ([figures](figures-of-the-first-release.md#storms-and-overload)). The others' p99 goes from
about 5 ms to between 41 and 71, even in a step with no refusal. The likely reason, not confirmed, is that the ration grows with a long
round, so that a popular view is not starved: that grants any view 2,500 reads a second a thread, or 40,000 in that cluster, which is most
of what the storm got. The door cannot tell a forward that will hit from one that will fill. If it could, only fills would need a ration,
and a smaller one. Neither that nor other values of the ration were tried.

Under general overload the door refuses almost nothing. Most reads are hits, so the clients' own windows fill before the lines are long.

## Argued, not built

- **Shedding by the runtime's lag alone.** One client that warms a view makes a thread lag too, and so does a busy machine.
- **A bound on the reads in progress.** A local fill ends within its turn and never counts, while a frozen home would use up the bound.
- **Lower priority for busy connections.** It would miss a storm through many connections, and punish whatever shares one with it.

**Wrong guess.** The earlier one was that refusing costs much of what filling does. It cost far more, but only because of the window.
