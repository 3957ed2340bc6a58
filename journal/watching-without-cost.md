# Watching 300 views on 200 workers

**Partly superseded** by [charging a view](charging-a-view.md). Lanes are gone.

**The problem.** An operator wants each view's rate, hit ratio, lag, memory and hottest keys. A hit is a hash lookup, so
anything shared that it must touch is a large part of its cost; and 200 workers times 300 views is too much to send
anywhere all the time. The options below were argued. None was timed against another.

## Counting reads

1. *A counter for each view.* Every thread would write the hottest view's cache line on every hit.
2. *Counts inside a lane,* under the lock that a hit takes anyway. Free, but blind to whole views, and a pipelined read may
   be looked up twice. And hot keys would still need a table.
3. *Counts in the session,* handed in when it rests. A client that does not pipeline rests after every read, and 10,000 sessions
   would each keep a table of views.
4. *One read in 64.* The cost still grows with the load, and somebody trying Weir in `psql` would see nothing.
5. *A stride that follows the load,* aiming at a thousand samples a second on each worker. This won. A quiet worker counts
   exactly; on a busy one a hit decrements an integer of its session's own.

The gaps between samples are geometric, and a session draws one before its first read. With a fixed gap, a client that reads two views by turns
would be seen to read only one, and a connection that lives for four reads would be counted always or never. A unit test has both.

Misses are slow already, so they are counted exactly, at the lane. The hit ratio is thus an exact number over an estimate, and is
rough for a view with few samples. Rates are kept in two periods that roll over when touched, so a first query gets a rate and no timer runs.

## Gathering

Workers could add their figures to the reports that they send the leader, but that would load the one node that cannot be scaled, whether
or not anyone is looking. Instead a question goes down the stream's tree and sums come up it, eight at a time. Each level keeps only a view's
eight hottest keys, so a key that is ninth everywhere is missed. A silent worker hides its subtree until it is marked down.

Lag is the age of the oldest entry that a view has not applied, by the leader's clock alone. The age of the *last applied* entry would make an
idle cluster look as late as its heartbeat is long.

## Memory

Operators are shared, and so are their cells, so a view's memory has no exact meaning. Walking every held key to find what it holds would
stop a lane for as long. A view is charged for its own answers, and for the operators in proportion to its live keys. The parts add up to the
whole, but a view with few, heavy keys is undercharged.

## The page

It is plain JavaScript that builds elements and never parses markup, so no value can be left unescaped; a content security policy backs that up. The
test names a table, a view and a key `<img src=x onerror=alert(1)>`. A graph has tens of operators and is nearly a tree, so a layout of twenty lines does in
place of a library. History lives in the open page, since keeping it is Prometheus's job.
