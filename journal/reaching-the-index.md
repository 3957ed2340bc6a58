# Having tests, bounds and limits reach the index

## The problem

Shapes from three open-source applications, and statements that every ORM sends, read whole tables where PostgreSQL reads a few rows. All their answers were right.
Each rule below was tried on its own reproduction, so each figure is that rule's own gain. They are counts from single runs with one worker.

| The form | It cost | The rule now |
|---|---|---|
| An aggregate over a filtered join | 739 lookups for a cold key, where 21 would do | The part that is read first gets the tests that read only it. Between rounds of partners, rows that fail a test or a pin are dropped, and a computed partner waits for a selective one on disk (`plan/src/route/early.rs`) |
| `$1 IS NULL OR id = $1` | the table | Constants prune `OR`, `CASE` and `coalesce`. A run whose parameters turn such a filter on is planned for its values (`switches.rs`) |
| A narrow range under `ORDER BY id LIMIT n` | the table | Ranges race as keys do. One with two edges goes first |
| A page's bound on the other side of a join | the whole list | A source that leads gets the bounds of the columns that equal its own |
| `(a, b) IN (...)` | 2,451 lookups for 50 pairs | One list of rows |
| `a IN (...) AND b IN (...)` | all the rows of each `a` | The pairs race against the first list alone |
| `EXISTS` outside `WHERE` | every match | A count that is only compared with zero reads one row |
| `NOT IN` 10,000 constants | every item for each row | A search by halves, spelled as nested `CASE`s (`long_lists.rs`) |
| An `OR` of subqueries within a subquery | 5,060,003 rows of 23,000 | See below |
| `id IN (SELECT max(id) ... GROUP BY job)` | the table, for each row | The join also gets the group's key (`own_groups.rs`) |
| A view's filter with an operator | the key's list, for good | A learned ranking applies tests that can fail too. If one does, the read does without it |
| `DISTINCT ON` a computed value | the key's list, for each partition | A computed column in a ranking's key is guessed to narrow it |
| A count beside an unread `string_agg` | failed for a large group | A read leaves out the aggregates that nothing can be built for |

## What was tried and left

- **A plan for each pattern of NULL parameters** would spare the planning. But a program's name must cover every index that it may read, before any pattern is known. Planning for the values is what scans do already, and their answers are still cached.
  A read of a view has no such path. It becomes a one-off query, and so only if its general plan has no key.
- **Pruning within `fold`** would have changed the plans that views store, and what they are compared with. It is done when a statement is planned.
- **A hash set for a long list** needs state in the evaluator, in replicas too, and a new kind of expression that 0.3 cannot read. Nested `CASE`s need neither.
- **A smaller guess for a second key column** would have made the pairs of two lists always win. With 500 items in each, that is 250,000 lookups, and it would have moved many other plans.
- **Guessing that few rows pass a computed equality** did not get `DISTINCT ON` its ranking. A block's variants share the least guess of their rows, so both became as dear.
- The uncorrelated subqueries were not run for each row by choice. The planner had used up its tries, and then took lookups for any subquery, however costly. Now up to 32 of those that scan are planned whole as well.
  An uncorrelated part of a subquery that is rightly looked up is still computed for each row.

## Still open

[Declared indexes](declared-indexes.md), [scouts](scouting-before-a-race.md) and [other applications](other-applications.md) take up what was left here.
