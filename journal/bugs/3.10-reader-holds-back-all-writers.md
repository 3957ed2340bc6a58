# 3.10 A role that could only read a table held back its writers for as long as it liked

**Status:** fixed

**How it showed.** A batch read a table, slept, and lost once. It was run again with precedence for twice its time, and the writers' timeouts did
nothing meanwhile.

**Cause.** Precedence had no bound for what Weir runs again itself, whoever asked and however the time had been spent. A submission that was held back
could not be taken back.

**Fix.** Sleeps and waits for the client add a second at most to a run. A transaction that names a table which its role may not write gets the 2 s of
a block, and no more. A write that is held back is withdrawn at a timeout or a cancel. That it was deferred proves nothing, since an earlier copy may
be on its way, so the leader records the withdrawal as its verdict, or gives the one that it has. A commit that several sessions share is not
withdrawn for one of them.

**Test.** `tools/simulator/src/scene/precedence.rs`: the scenes `greedy-precedence` and `timeout-while-held-back`, and
`crates/log/src/conflict/tests.rs`: `a_withdrawal_is_a_verdict_unless_it_comes_too_late`.

**Cost.** A write of over 2 s that reads a busy table which its role may not write, and a batch that sleeps for long, are run again until they meet no
rival. After eight runs that have outlasted their precedence they get `57P03`, with no effect (the scene `hopeless-write`). An envelope has one more field.
