# An answer is true over an interval

**Partly superseded** by [pulling answers](pulling-answers.md). The intervals remain, and the graphs are gone.

## The problem

A connection must never go back in time, yet its reads are answered by different graphs: its gateway's,
a key's home, a whole view's merger. These follow the stream a millisecond or two apart. If a
connection remembered the position of each answer, a read from the graph that happens to be ahead
would make its next read, from one that is behind, wait for no reason: the first key had most likely
not changed for minutes.

This was seen on paper, before there was anything to measure.

## Options

1. **Remember the answer's position.** Simple, and waits whenever a connection moves to a graph that is
   behind. Whole views are always behind, by the time that their exchange takes.
2. **Read a little behind the stream, and keep a short history of every held key.** Nothing waits, but
   every change to a held key costs a second version, and someone has to work out how far behind is far
   enough.
3. **Give each answer the interval `[since, upto]` over which it is known to be true.** The connection
   needs `upto` to reach its floor, and its floor then rises only to `since`. It costs one position per
   held key.

## Why the third

It removes the wait in the common case at almost no cost, and the same two numbers settle other things:

- Answers for several keys, from several homes, make one statement if their intervals meet. Only when
  they do not are all the keys filled in one graph.
- An edition of a whole view can come from any merger or relay in any order. The one that reaches
  furthest wins, and "unchanged" needs no version protocol.
- A home needs no proof of freshness. The gateway turns its own proof into a floor, and sends that.

It is safe because a position can be chosen for each read after the fact: the greatest of the floor,
`since`, and what freshness required. That is at most `upto`, and never decreases along a connection.

## What it does not solve

A key that has just changed or just been filled has a recent `since`, so a read of a whole view right
after it would wait for the exchange. That was later met without any history, by
[running the keyed views just behind the whole ones](raising-the-held-rate.md).

## A wrong guess

`since` looked like a harmless hint, and it is a promise. A merger that stepped from one position to a
later one, and saw no difference, kept its old `since`. But a row had changed in between and changed back,
so a session whose floor lay there was given an answer from its future, and then another from its past.
Seed 138 of [the simulator](the-simulator.md) found it. An answer now claims no position that its graph
passed over.
