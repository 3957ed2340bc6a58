# Which checks to merge

**The problem.** Five programs check histories, four inject faults, and three started clusters. We compared what each would miss if another took its place. This was argued from their code, and not measured.

| Checks histories | What only it does |
|---|---|
| `tools/checker` | Needs no other database, so it runs inside the simulator. `tools/faults` and the simulator already share it |
| `tools/audit` | Shares no code with the rest, on purpose |
| The fuzzer's histories | Random schemas and DDL, judged by PostgreSQL. It reads everything after each step, so it is slow |
| `sessions/serializability.rs` | Racing pieces of transactions on one schema whose views stop early in long lists, which is where a read set is most easily too small. |
| `tools/lanternpost` | Keeps up with the full rate, by bounds on counts and not by a search |

Of the four that inject faults, the simulator harms a simulated machine, and the audit stays apart. `tools/faults` and `lanternpost faults` both harm nodes through `tools/harness`; one draws faults at random and the other times fixed scenes.

**Merged:** the reproductions of known bugs and the measuring scripts had their own copy of the audit's cluster, and now import that. So there is one way to start a cluster in Rust and one in Python.
**Not merged:** anything else, since each would lose a check.
