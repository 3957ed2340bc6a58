# `restore --table` ignored the database in its URL

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** `--table orders` with a URL of the database `shop` restored the `orders` of the database `weir`, and reported success.

**Cause.** The name was bound with no database, and a session that crosses databases takes plain names to be of `weir`. The new test also found that `shop.public.orders`, the manual's way, never worked: the name was tested by a cast to `regclass`, which knows only one database.

**Fix.** `--table` and `--into` are of the URL's database, unless they name another. The command parses and quotes the name itself.

**Cost.** None.

**Test.** `a_table_is_restored_in_the_database_of_the_url` in `crates/weir/tests/backups/mishaps.rs`.
