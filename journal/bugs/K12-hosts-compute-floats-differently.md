# K12 `sin`, `exp` and the like depend on the node

**Status:** open

**Found by** reading the documented differences.

**How it shows.** Two workers give different last digits for a few arguments, if their C libraries differ. So they do with one glibc, if only one processor has fused multiply-add. A view or a computed index that such nodes share can then be wrong.

**Cause.** The functions come from the host, as PostgreSQL's do.

**What was tried.** Two libraries in Rust would be the same on every node. Each was compared with glibc 2.36 on 200,000 arguments. These are the shares of results that differ:

| | `exp` | `ln` | `log` | `pow` | `sin` | `tan` | `sinh` | `tanh` |
|---|---|---|---|---|---|---|---|---|
| `libm` 0.2 | 9.9% | 2.0% | 3.8% | 10% | 3.0% | 3.7% | 0.12% | 9.6% |
| `pxfm` 0.1, correctly rounded | 0.07% | 0.009% | 3.9% | 0.07% | 0.14% | 0.24% | 26% | 14% |

So either would make every cluster differ from the PostgreSQL beside it, where today only clusters of unlike hosts go wrong. It would also differ from the values that 0.2 has put in indexes, and from the 0.2 nodes of an upgrade. Neither was adopted.

**What would fix it.** Correctly rounded functions under new signatures, used only by clusters that begin in format 3, at the price of those last digits. Or a fingerprint of the host's results, which a node must match to join.

**Expected failure.** `tests/known-bugs/unlike_hosts_compute_differently.py`.
