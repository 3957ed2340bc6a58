# 3.17 Prepared statements kept old catalogs, uncounted

**Status:** fixed

**How it showed.** A statement prepared after each of many large changes of the catalog took a worker to three times `--memory`.

**Cause.** A binding holds its catalog, and with it all that has been dropped or replaced since. Any role could add megabytes to a
version by its salt.

**Fix.** The salt is bounded (3.3). Named and cached statements let go of a catalog that is 8 to 16 versions old, and each thread
keeps its ready reads for one version.

**Test.** `crates/weir/tests/sessions/harm.rs`, `idle_statements_do_not_keep_the_catalogs_that_they_were_prepared_for`

**Cost.** A read of a view that has been idle for that many versions is planned again, where its plan could be carried over.
