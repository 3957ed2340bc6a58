# Long queues for locks

**The problem.** The locks were built and tested with a few waiters. [900 for a row](bugs/21.1-queue-for-a-row-stops-the-leader.md) stopped the leader, and [450 for a table](bugs/21.2-queue-for-a-table-freezes-the-workers.md) froze the workers. Both kept or derived an edge for each pair of waiters, and both did all that an event entailed in one step.

The options below were argued. Only the chosen ones were built.

## Granting

Holders and waiters are kept by resource, strength and purpose. A key's lock is also counted among the keys of its table, so a lock on the table need not look at each. Whoever stops the first of a group of waiters stops them all, except for itself. So a release looks at the first of each group, and at one holder.

## Deadlocks

| | Why not |
|---|---|
| Only a search after a delay, as in PostgreSQL | Transfers between two hot rows deadlock one after another, and each would cost the delay |
| One victim for each search | 10,000 sharers who all want to update would need 10,000 searches |
| **A bounded look at once, and a linear search that finds all victims** | Chosen |

The graph has a node for each group, and a chain of nodes for each queue. Its strongly connected parts with two or more waiters are the deadlocks. Their waiters are let back in, oldest first, and one that would close a cycle is a victim. That is quadratic on a long ring, so it has a budget, after which it looks only at the youngest. Relations use the same code, with their own ranks.

## Keeping Raft's thread

| | Why not |
|---|---|
| Work on locks in another thread | It needs the history, so entries would wait for it all the same |
| Release at once, and clean up lazily | Every lookup would have to step over dead locks |
| **One order of work, done in turns** | Chosen. An operation begins when all before it have had their full effect, so the rules are those of the old table. Only commits come between the steps, and at worst they find a lock still held |

## Relations

A strong lock's request is in the log, which every node copies. Making that cheap for 10,000 requests would still cost an entry for each, and a race of all of them at each release. So a worker gives only four of its waiters for one lock a seat in the log. The others are in the graph, and one whose seats are waiting for it goes on without one.
