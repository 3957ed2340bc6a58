# A lock whose result nothing read was not taken

`SELECT count(*) FROM (SELECT pg_advisory_lock(1)) t` took no lock. Pruning kept only draws from sequences. It now keeps every call with an effect, in aggregates too.

The comparison with PostgreSQL showed the opposite fault as well: under `ORDER BY ... LIMIT 1`, every row's lock was taken. The limit now goes beneath the call.

Test: `a_call_is_made_even_if_nothing_reads_its_result`.
