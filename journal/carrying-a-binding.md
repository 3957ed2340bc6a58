# Carrying a binding to the next catalog

**Problem.** Every step of a migration makes a new catalog, and each worker then bound all its statements again. On the hard site that took 50 to 90 ms of each worker, all within one round of the connections.
At 75,000 reads a second, read p99 went from 4 to 8 ms to 22, 105 and 72 in the seconds of a migration. A profile by half seconds showed planning at 0.3 to 0.4 cores just then, against 0.05.
A learned index did the same later in the trial.

[The first look](what-a-migration-costs-readers.md) gave up on skipping the binder, because it reads the catalog in some twenty files, and a read that we failed to list would give a wrong answer.

- *Listing the kinds of change that no query can notice.* A new view can hide a table further down the search path, and a new function can be a better overload. The list would be the same guess, made backwards.
- *Binding in the background while the old binding serves.* A read must not be answered by a catalog that has been replaced.
- **The catalog notes what is read of it** (`plan/src/catalog/consulted.rs`). Its fields cannot be reached without that. A lookup of an id, a name, a table's indexes or a kind of object says so, and any other counts as a read of everything. So an accessor that is added later is safe unless its author says otherwise. Chosen.

Objects must be the very same in both catalogs. Equal ones would not do, since an enum's type equals itself under another name. Only cached queries are carried. A write reads every table, to find the foreign keys that refer to its own.

The planner's test of each plan also worked out again what lies beneath each changed table. That is now done once for each pair of catalogs.
