# The same `sin` on every host

**The problem.** `sin`, `exp` and the like came from the host's C library, so [unlike workers gave different answers](bugs/K12-hosts-compute-floats-differently.md).

| Option | Verdict |
|---|---|
| A fingerprint of the host, which a node must match to join | An update of the C library would then stop a cluster. Argued. |
| `libm` 0.2 | A tenth of its results of `exp` and `pow` differ from glibc's, and its next release may change them. |
| CORE-MATH | Correctly rounded, but written in C. |
| `pxfm` 0.2 | Chosen. It is correctly rounded, so its results are defined by mathematics and not by a release. |

On 1.5 million arguments for each of 14 functions, `pxfm` agreed with CORE-MATH in every bit. glibc 2.36 differed from both in under 0.25% for most, 4% for `log10`, and 8 to 11% for `sinh`, `cosh` and `tanh`.

**What 0.2 has stored.** To swap the functions in place would leave indexes whose keys no node computes any more, and a cluster in mid-upgrade would disagree with itself.
So the rounded functions have signatures of their own, and the binder uses them once the catalog has format 3. Views and defaults are then [bound again](mending-what-0.2-stored.md).
Checks, generated columns and indexes on expressions keep the host's functions, by which their rows were computed. A new query does not match such an index, and scans.
A write to a table with such a check [uses the host's too](bugs/new-old-check-refuses-new-rows.md).

A followed table's generated columns keep the host's too. They must equal the upstream's, and a C library is the likelier to do so.
