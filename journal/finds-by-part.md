# What independent tests have found since 0.2

The question is whether new bugs become fewer. Each test was made by a model that had not written the code, for 30 to 60 minutes, on real processes. The counts are model-labelled, and one find may stand for several small cases.

| Part | Before the first fixes | Before the second | Before the third | Before the fourth |
|---|--:|--:|--:|--:|
| A record of requests under faults | | 8 | 5 | 5 |
| Partial state, plans and caches | | 0 | | 3 |
| Locks, the commit path and plans | | | 10 | |
| Following and the cutover | | | 22 | |
| Disks, old folders and backups | | | 8 | |
| Overload and memory | | 7 | | 7 |
| Clients, privileges and bad input | | 19 | | 14 |
| The fixes of locks and recovery | | 12 | 14 | 15 |
| The fixes of SQL, privileges and memory | | 15 | 3 | 12 |
| The operator's tools, and the fixes of following | | 11 | 5 | 12 |
| All | 53 | 72 | 67 | 68 |

The first 53 were not counted by part.

They have not fallen. Views gave one wrong answer, and no load under random faults lost an acknowledged row. But the same few mechanisms kept giving finds, and were replaced or extended:

- The rights of a transaction with DDL are now [one catalog](bugs/new-old-catalog-keeps-memberships.md), where they were a list of rechecked cases.
- A weak lock that is passed [lapses in the log](bugs/new-table-lock-lapses-unnoticed.md), where it had been only a hint.
- A subquery with effects is a [subplan](subplans.md), where it had been a join.

In the second column, about half of the 38 finds in the last three rows came from the fixes themselves. In the third, loads under random faults again found nothing: every find came from reading the code.
In the fourth, 25 of the 39 finds in the last three rows came from the fixes. Four changes were undone for that: reading 0.2's materialized views as plain ones, a restore's own rate of backfill, sparing open holes every lookup, and keeping volatile statements from a costly index.
