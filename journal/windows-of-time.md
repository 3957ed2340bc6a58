# Windows of time are stored, and entries in the log move their edge

**Partly superseded** by [partial state](partial-state.md). Each worker now moves the windows that it holds, by the entries' own time, and a read has [a floor in time](bugs/2.17-window-ignores-consistency.md).

**The problem.** A count of the last day's votes read the time, so it was [not stored](stored-tables.md). Each miss read the day's votes, and its answer was true at
one position only. "Trending" is among the first views that a site asks for, and it broke law 9.

| | Not stored | Stored |
|---|---|---|
| Rows read by a miss of one story's count, and with four times the data | 10; 40 | 1; 1 |
| The same, of a topic's five trending stories | 700; 2,800 | 60; 60 |
| Reads a second of one story's count | 4,400 | 29,800 |
| Reads a second of a topic's ten trending stories | 22 | 24,100 |
| Inserts a second beneath both views, from 32 clients | 6,300 | 6,000 |

The rows are counted by `exec/tests/exec/windows.rs`. The rates are from one run each, on a shared machine that was overloaded, so only their orders of magnitude mean
much: 500,000 votes in the day, 2,000 stories, 10 topics, three workers, four readers and 500 writes a second. The views that are not stored have a second test of the time that every row passes.

## The options

Only the last was built, so the others are argued and not measured.

| | Why not |
|---|---|
| Store a count for each hour, and add them up on a read | It is exact only if the edge is on the hour, and no index can rank by the sum |
| Store the count at some time, and subtract on a read the rows that have left since | A ranking would have to look at every story that has lost a vote |
| Keep a second stored table of the rows, keyed by the moment at which they leave | A move would ask one shard. But each write would carry one more row through the log, and all writes of one moment would go to the same shard |
| **One window time in the cluster's state, moved by entries that carry the changes** | |

It won because a window is then a stored table like any other. It is exact at every position, for the window time there. Cells, rankings, builds and suspension
needed nothing new: a move changes a group by a difference, as a write does, so the error that a build has measured stays the same.

The price is a third clock. A statement that reads a window goes by the window time in all its views, and so sees rows leave late, unless it [must wait](bugs/2.17-window-ignores-consistency.md). With a window of three seconds
and 12,000 rows a second entering and leaving it, 60 reads found that time 17 to 422 ms behind the wall clock.

## Moves and writes

A move lists the rows that leave as its snapshot has them, and a write may change one before the move arrives. The first plan was to refuse the move. But the more
often rows near the edge are written, the less often a move would succeed. To know that it must refuse, the leader has to remember the latest changes beneath windows,
and then it can as well add them to the move's list and derive it again, as it does for a hot count. So neither refuses the other, unless that takes a stored row which the leader has not seen.
The exception is a ranking in which several rows refer to one count. Finding those is a read, so a new one makes the move start again.

A write that a move has overtaken is derived again only if one of its rows has crossed an edge in between, or a stored row that it went by has changed.

## A window for each aggregate, and upper bounds

`count(*) FILTER (WHERE at > now() - interval '1 day')` beside an all-time count needs two windows in one group. Stored groups could have had a window for each aggregate, but
a move and the leader would then have had to know that. Instead each window has stored groups of its own, and a stored join puts them beside the groups of all rows. A group is
then still one row of a table, so it can be ranked or summed again. The price is one more stored row for each write.

A window has a list of edges, each of which a move treats alone. The week before last could also have been one window less another. But a difference of `numeric` sums
can have more digits after the point than the true sum has, and it cannot tell a sum of zero from a sum of no rows without two more counts.

## Wrong guesses

- **That `now() - interval` only rises.** A month before 31 March at 11:00 is 28 February at 11:00, which is before a month before the 30th at 13:00. A day
  in a zone with summer time can do the same. So nothing asks whether an edge is monotone: a move reads the rows between the old edge and the new, and each leaves or enters.
  That is less code than a list of monotone functions would have been.
- **That too many rows in one move should suspend the table.** After an outage that would be every busy window. A move is halved instead, and the table is suspended only if 20 ms
  are still too much.
- Our test of every order of a move and a write passed with the leader's check of overtaken writes taken out. Each of its groups lost a row in the move, so the write was derived again
  for that reason. One group now loses none.

## What it does not do

- A move asks every shard, in one request to each of the workers that it needs, for each distinct window whose edge has moved. That has not been measured at 200 workers.
  There is one window time, so a shard that cannot be read stops all windows.
- While the window time lags, a read of a window waits for it, for up to 5 s. Only then is it a one-off query, with no cache. At first it did not wait, so a busy
  cluster that lagged would have set every reader scanning.
- `min` and `max` are not stored over a window: the next one is a read, and would conflict with the group's writers. Nor is an upper bound near the present, such as `at <= now()`,
  which would hide a new row from its own writer until the next move.
