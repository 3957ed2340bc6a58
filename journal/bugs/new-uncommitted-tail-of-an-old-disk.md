# Two workers of one epoch could exchange rows of two histories

**Status:** fixed

**How it showed.** By reading the code. An old disk may end in entries that a later leader overwrote. When the log goes on from that disk they are committed after all,
under their old epoch. A worker that was passing through them, and a parted one, then answered each other's reads and copies, with other rows at the same positions.

**Cause.** Calls between workers compared epochs, but an epoch that has ended can hold two histories. Only a term cannot.

**Fix.** Neither worker can have a recent proof of its epoch. So one that has had none for a second also names its term in each call, and workers in any other refuse.

**Test.** `crates/log/tests/simulation/rollback.rs`, `workers_of_one_epoch_and_two_histories_exchange_nothing`.

**Cost.** The protocol has changed, and a request is a byte longer. While the log is out of reach, two workers that stopped on either side of an election deal with each other
only once they have come level, which they do by themselves if the entries are still in a worker's window.
