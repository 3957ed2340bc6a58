# One default that could not be converted to UTF-8 stopped all followed tables

**Status:** fixed

**Found by** an independent test of following. Release 0.2 has it too.

**How it showed.** After `ADD note text DEFAULT E'\x81'` in a `WIN1252` database, no table could be read again.

**Cause.** One query reads the definitions of all tables, and the server failed it for that character. Names and labels of enums are in the same query.
A `SQL_ASCII` server sends such a byte as it is, and Weir then took U+FFFD for the default.

**Fix.** The server first lists the characters of its catalog that it cannot convert (`upstream/src/catalog/unconvertible.sql`), and sends U+FFFF for them.
A name or a label with that stops its own table. A default with either stand-in has its table copied, which stops it only if a row has that value.

**Cost.** Unless the database is in `UTF8` or `SQL_ASCII`, each reading of its schema scans the catalog once more.

**Tests.** `crates/weir/tests/upstream/failures.rs`: `a_definition_that_is_not_utf8_stops_only_its_own_table` and `a_byte_that_is_not_utf8_stops_only_its_own_table`.
