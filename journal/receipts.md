# Receipts: a crashed process counts as a paused one

**Problem.** Weir stopped in two cases that plain Raft rides out. With one voter of three away, another crashed and restarted: nothing was written until the first was back.
The voters' processes restarted while one worker was down: nothing was served until that was back. On 200 workers one nearly always is.

Both waits were there because [a disk cannot show that it is the latest](bugs/5.18-restart-with-one-away.md), and we had written that no fix existed. That argument went through the folder, the other voters and the workers.
It left out the machine's memory, which a snapshot of a disk does not restore.

## The design

A voter keeps a *receipt* on tmpfs: its vote, its last entry and any farewell, as of the last fsync. It costs one `pwrite` of about 200 bytes for each fsync, and no message.
That shows that the disk has all that was promised *on this machine*. The rest of the design rules out a *stranger*: a later life of that voter on another machine. The rules and the proof are at the top of `log/src/voter/recovery/witnesses.rs`.

| Question | Options, all argued | Chosen, and why |
|---|---|---|
| What the receipt holds | The life's id and a count of records, with the id in the log too. Or the promises themselves | The promises. A stamp names an entry and all before it, so the log needs no new record, and release 0.3 can still read it |
| How a stranger is known | Number the lives, and have every survey pass on the latest numbers so that no witness forgets. Or compare times | Times. A number comes from a disk that may be old, and a late message must not take it back. A stranger must have called since this line stopped, which was under 15 s ago, so a witness need only remember that long, and say how far back it can |
| No witnesses at all | Every life without a receipt waits 16 s | No: each reboot and each new voter would pay |
| Which receipts count | Those of lives that have taken part | Otherwise a voter could start on an old folder, restart at once, and vouch for it |

## What checking the first design found

- **A voter that has yet to be admitted answers surveys too.** So a witness that has restarted, even with a good receipt, may not be the life that a stranger asked. Only a process that has been running throughout is sure to be. Hence rule 3.
- **A farewell counts for every member of the majority,** and not only for the voter that decides. Its witness alone has seen the life that used the token.
- **A line's memory has a hole** if it is admitted in the ordinary way after a stranger. It then forgets all before its own start.
- **Passing over a worker needs the same wait as passing over a voter,** since that worker may be the only witness. So does a worker that speaks from a new address: it may be a copy, and its original the witness. A forgotten worker needs none.
- **A leader can send entries that it has not synced.** If it led on in the same term, it could write other entries under the same ids. We read openraft's `startup`: it always stands for a new term.
- **A life of release 0.3 keeps no receipt,** and calls no worker. So receipts count only from format 4.

**What is not covered.** A stranger that went on from snapshots so old that it did not know the one worker that is asked. It has then already lost writes [unseen](bugs/7.7-old-log-hears-only-its-old-workers.md). Any other worker that answers still objects.

## Gains and costs

In the simulator (`simulate 0..2 --scene NAME`), from the restart to the next acknowledged write:

| Scene | Before | Now |
|---|---|--:|
| `crash-with-one-away` | until the other is back | 330 ms |
| `restart-with-a-worker-away` | until the worker is back | 310 ms |

A restart of all voters with no node away took 1.5 s of listening and an epoch, and now takes neither. The cost is that voters which are forced past a worker, or reboot while one has moved, go on only 16 s after their start.

Each rule has a planted bug, and a scene in which a voter would go on without an acknowledged write (`trusting_a_receipt_wrongly`, in `tools/simulator/tests/planted.rs`).

## On real processes

Three voters and four workers ran under `faults check --rate 1`, which found no violation in any run. These are single runs at `60cab9a3`, on a machine with five times as many busy threads as cores.

| Fault | Until | Seconds |
|---|---|--:|
| One voter away, and another killed and restarted | the next write | 0.2, 0.3, 0.4, 0.7 |
| All voters killed and restarted, with a worker down | the next write | 0.4, 1.0, 1.9 |
| All workers return at other ports | the next write; then DDL | 1.5; 1.2 more |
| The voters and one worker down | a watch ends with `57P03`. None of 60 reads under a raised bound was refused | 1.9 |
| The leader runs a tenth of the time | another leads | 1.8 |
| The leader loses 30% of its packets | another leads | 3.4, 4.9, and once not within 30 |
| The leader and a worker die together | a transaction on a table which that had locked 3 s before | 0.6 |

The run with no handover dropped packets at the sender, as did the one of 4.9 s. It was not explained. The other voters were starved too, so perhaps none was three times as fast.
Two more runs with losses saw another leader within 0.3 s, which is too soon to be the handover, and had not checked who led just before. They are left out.

[Several races](bugs/new-good-receipt-was-not-taken.md) used to spoil a good receipt.

## `weir forget`

After a reboot the log still waits for every worker. `weir force-recovery` ended that, but it also overrides every other check. `weir forget` takes one worker off the list and nothing else: a forgotten worker vouches for nothing, and if it was heard to be ahead, the voters still wait.
It is kept in the voters' memory, since there is no log to write it in. So it must be said again to a voter that restarts, or to a new leader.

## The state machine

Recovery was two async functions over a locked `Heads`, whose errors were sentences, and `weir status` searched those for phrases. Each `await` is now a `State`, each sentence an `Obstacle`, and the decisions are methods with no I/O.
The order of the checks is the same. The members' marks and last contacts are now asked for together, and a forced voter waits before it begins its epoch instead of after.
