# A rewrite copied its table again with all writers locked out

**Status:** fixed

**Found by** an independent test of migrations. After one large `UPDATE` in a transaction, every `INSERT` waited for a whole second copy, at the backfill's rate.

**Cause.** The `UPDATE` waited with a reader's lock, so the rewrite let it pass. Its rows were in no entry, so the copy was void, and every void copy was answered by locking first.

**Fix.** The `UPDATE` waits with no lock, as in 24.3. If its transaction has really read the table, the second copy is made without locks too. Only a copy that writers have outrun locks them out, and that one is not paced.

**Test.** `a_rewrite_that_a_load_has_overtaken_copies_again_without_its_locks`, in `crates/weir/tests/migrations/kept_work.rs`.

**Cost.** A job that always reads the table and then loads it could void every copy. So after two, the rewrite keeps its locks in a deadlock, and that transaction gets `40P01`.
