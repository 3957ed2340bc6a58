# A leader that is slow

**The problem.** Raft replaces a leader that is silent for 400 ms. One that runs a tenth of the time, or loses 30% of its packets, is never silent for so long. It kept leading, and writes fell to a tenth. The goal was that another leads within 5 s.

## Options

Only the last was built.

| | Why not |
|---|---|
| A shorter election timeout | A leader that runs 2 ms in every 20 misses no timeout that a healthy one would always meet |
| The leader times its commits | Slow disks, large entries and a stream that holds writers back all look the same, and another leader would mend none of them |
| The leader times its calls from when it sends them | A throttled process sends only while it runs, and has its answer before it is stopped again. So it seems quick |
| Followers depose a leader that they find slow | One follower with a bad link would start elections, and each voter would call every other all the time |
| **The leader times its calls from when they were due, and compares that with another voter's** | Chosen |

## The design

A voter's *delay* is the mean time to an answer from the last voter that a majority would need, over twelve calls in 0.64 s (`log/src/voter/slowness.rs`). After two slow measurements the leader has the others make one too.
It hands over if three of its own last four were above three times the other's, plus 3 ms. So nothing changes where all voters are slow, and a follower's bad link does not count.
A leader that has used a third of its thread is late by its own work, as its heir would be, so it stays. The hand-over is Raft's transfer, on which no promise rests.

It costs the leader 19 more small calls a second to each follower. The request is new, so it waits for format 4.

## Figures

In the simulator's scene `slow-leaders`, a leader that runs a tenth of each 20 or 100 ms, or loses 30% of its packets, gave way after 1.6 to 3.2 s, with a median of 2.1, in 200 seeds. None did while all voters were slow.
A real leader that was stopped for 18 ms of each 20, or 90 of each 100, gave way after 1.5 to 2.0 s in four runs of four. Release 0.3 still led after 10 s in all four. Loss was tried only in the simulator.

## What went wrong

The first version took any delay over 3 ms for slow, and compared only its last measurement with the other voter's. Between zones every measurement is over 3 ms, so the count stood at two, and one pause was enough.
The scene showed it by a hand-over after 500 ms, which is sooner than three measurements can be made. Now the other voter's last delay stands for what is usual, and all are compared.

In one seed of 70 a lossy leader then stayed past 5 s. We guessed that one of its measurements had been lucky, and took three of the last four in place of three in a row. That made it four seeds of 100, so the guess was wrong, and we had not read the log.
The leader had given up in time. But its heir lacked its last entries, so the transfer became an election, and the longest log won: its own. Now it does not stand for 2 s after such a hand-over.
