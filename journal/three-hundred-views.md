# Checking 300 views without modelling 300 views

The small site's answers are checked against a ledger: every count has a hand-written effect for each kind of write. That is
exact and costs no queries, but it is a second implementation of each view, and would not stretch to 300.

Options, all argued rather than measured:

- **A tally for every view.** Ruled out by its size, and because its bugs would look like Weir's.
- **Mirror the writes to PostgreSQL and compare live.** The mirror cannot keep up with the rates that we want to measure, and
  the two are never at the same position.
- **Compare a view with its query in one transaction.** It would need a transaction to read the held state, and if it ever
  computed the view afresh instead, the check would pass for ever and say nothing.
- **Read the view between two computations of its query,** on a connection that never goes back in time. This needs nothing but
  the promises. A write and its undoing can fall between the two, so a difference has to show five times running.

We took the last, at up to ten keys a second, and added what comes free: a column called `title` or `votes` means the same in
every view, so the ledger checks it wherever it appears. What remains unchecked under load is the freshness of the further tables.

The further tables' writes still had to commute and be repeatable, so that a write of unknown outcome can be sent again and the
history replayed on PostgreSQL. Updates carry a version, and deletes touch only initial rows. A tip inserts itself as pending,
moves money only while it is pending, and marks itself paid. The price is that these writes cannot show being applied twice, so
the leader's crash is measured with plain increments beside them.

One false alarm so far: the order check took a text column that held "10" and "9" for integers.
