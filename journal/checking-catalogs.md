# Checking catalogs, and containing panics

Each DDL statement kept the catalog sound by checks of its own. Two that lacked one let a plain role [kill every worker](bugs/12.1-circular-view-kills-every-worker.md), for good.

## One check of the whole

`sql/src/ddl/integrity.rs` looks for circles, references to nothing, reads of dropped columns, shared names, and missing schemas and owners. It runs after each statement, and again on what is about to be logged, where two changes may have met.
With it, 45,000 random statements found [three more faults](bugs/new-faults-of-random-ddl.md). The next 375,000 found none.

To refuse every faulty catalog would freeze a cluster that 0.2 has damaged, since no one statement need mend all. So only a fault that a change adds counts, and a restore is not checked.

## Missing owners

0.2 left the owner missing in two cases: on purpose for a dropped superuser, and [by a race](bugs/12.8-dropped-roles-view-passes-to-superuser.md) for a plain role. The catalog does not say which.

| Option | |
|---|---|
| Give all to `weir` | Keeps the leak |
| Close all such views | An upgrade would stop any site whose first administrator has left |
| **Go by the schema** | If only superusers may create there, a superuser made the view. Otherwise it passes to `weir` without its grants, and a worker logs that |

This errs toward the leak if `CREATE` was revoked between the race and the upgrade.

## Panics

We first meant to catch every panic of a connection's task. But that task also fills shared caches and takes shared locks, and our mutexes are not poisoned, so others could be served a half-made change.
So there are two rules. Work that only computes a value fails with `XX000`: binding, planning, [running](bugs/new-executor-panic-stops-its-node.md), DDL, system tables, functions and casts. A panic elsewhere in the crates `postgres`, `session`, `sql` and `exec` closes its connection. Any other still stops the node.
A test's cluster fails the test if a node has contained a panic. A stack overflow cannot be caught, so searches of the catalog do not recurse.
