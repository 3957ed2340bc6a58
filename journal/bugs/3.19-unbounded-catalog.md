# 3.19 Nothing bounded the catalog

**Status:** fixed

**How it showed.** With a schema of over 6 MiB no backup could be taken. With one of over 256 MiB no voter could recover, and no worker could join.

**Cause.** A restore sends the schema in one statement, and the cluster sends the catalog in one frame.

**Fix.** A change gets `54000` before it is declared if the schema, with that of running migrations, would no longer fit a statement that this worker can parse. What Weir makes
for views may take as much again. A change that makes neither larger is always allowed.

**Test.** `crates/weir/tests/backups.rs`: `the_largest_schema_is_restored_on_the_smallest_nodes`.

**Cost.** A schema is at most 6 MiB, or 3 MiB on workers of 128 MiB. Each change measures the catalog.
