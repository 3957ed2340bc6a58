# Keeping plans across changes of the schema

**The problem.** The hard site peaked at 56,000 reads/s on eight cores, and held 8,000. Its p99 in each 100 ms was about 4 ms, with spikes of 40 to 100 whenever anything was being built.
We blamed the builds. Then we made an *empty table* every two seconds, at 25,000 reads/s, and got the same spikes.

A binding is good for exactly one catalog, which is what makes it easy to trust. So each new catalog had every worker bind and plan all its 315 statements again, in about 80 ms, on the threads that serve reads.
One learned read makes four catalogs: it is declared, begun, built and published.

| Option | |
|---|---|
| Plan in the background, before the catalog is used | The same work, and reads would have to wait for it or use an old catalog. |
| Keep the whole binding if the objects that it names are unchanged | Binding also looks at names that are *absent*, at roles, and at the catalog as data. Most of the defects that reading the code had found were of that kind. |
| **Bind again, and keep the plan** | Chosen. Binding is under a third of the cost and stays exact. The planner sees little: views, tables, their ready indexes, and whether a stored table is exact. |

A plan is kept if the bound query is equal, its views are the same objects, and no table that it could use looks different (`exec/src/basis.rs`). A stored table could be used only if the query names
every table beneath it. So a new ranking of tags' stories plans the few reads of tags again, and only when it is published.

We first meant to keep any plan that was still *right*, and to plan again only those that proved wasteful. But two views can need the same ranking. The second one's lesson would find nothing to build, and it would keep its old plan for ever.

| An empty table every 2 s, at 25,000 reads/s; one run each | p99 | p99.9 | Worst p99 of 100 ms | Writes' p99 |
|---|--:|--:|--:|--:|
| Before | 10.0 ms | 38 | 66 | 37 |
| After | 4.8 | 14 | 24 | 18 |

Comparing two catalogs at first cost as much as binding, because it read the id inside each of a thousand objects. It now compares their addresses first.
