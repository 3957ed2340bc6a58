# Which views share state

Views that differ only in a filter, an order or a projection should hold their state once. Equal operators
do, and a later view is built on an earlier one that has all its rows and columns. That left out siblings,
of which neither contains the other, and a wide view made after a narrow one. All of this was argued; none
of it was measured.

- **Make the last join's test afterwards.** Taken. A test of both sides never reached the store anyway, so
  siblings get an equal join for nothing. Only where the join looks up a primary key: otherwise it could
  yield many more rows than the test lets through.
- **Keep leaves unfiltered and with every column.** Any two views would share, but every miss would fetch
  and hold rows and columns that no view wants, even with no second view.
- **Move the older view onto the newer.** Creating a view would then refill another's keys under live
  traffic, and leave its misses dearer for good. Making the wider view first gets the same sharing by choice.
