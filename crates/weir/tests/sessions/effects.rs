//! However its rows are read, a query draws from sequences and takes locks as in PostgreSQL, or is refused.

use weir_harness::Postgres;

/// Queries of an `id` and a `v`, whose rows have effects.
const SOURCES: [&str; 9] = [
    "SELECT id, 0::bigint v FROM jobs WHERE pg_try_advisory_lock(id)",
    "SELECT id, 0::bigint v FROM jobs WHERE queue = 1 AND pg_try_advisory_lock(id)",
    "SELECT id, 0::bigint v FROM jobs WHERE id IN (1, 2, 3, 4) AND pg_try_advisory_lock(id)",
    "SELECT id, pg_try_advisory_lock(id)::int::bigint v FROM jobs WHERE queue = 1",
    "SELECT id, nextval('s') v FROM generate_series(1, 5) id",
    "SELECT id, 0::bigint v FROM generate_series(1, 5) id WHERE nextval('s') > 0",
    "SELECT id, nextval('s') v FROM jobs ORDER BY -rank",
    "SELECT * FROM (VALUES (1, nextval('s')), (2, nextval('s')), (3, nextval('s'))) v (id, v)",
    "WITH RECURSIVE r (id, v) AS (SELECT 1, nextval('s') UNION ALL SELECT id + 1, nextval('s') FROM r WHERE id < 5) TABLE r",
];

/// What may lie above a source, which stands for the `@`, and whether that may be refused.
const LAYERS: [(&str, bool); 10] = [
    ("@", false),
    ("SELECT * FROM (@) a WHERE id > 1", false),
    ("WITH w AS (@) TABLE w", false),
    ("WITH w AS (@) SELECT * FROM w WHERE id > 100", false),
    ("(SELECT * FROM (@) a LIMIT 2) UNION ALL (SELECT * FROM (@) a LIMIT 2)", false),
    ("SELECT id, 100 * v + nextval('s') v FROM (@) a", true),
    ("SELECT id, lag(id::bigint) OVER () v FROM (@) a", true),
    ("SELECT id, row_number() OVER () v FROM (@) a", true),
    ("SELECT a.* FROM (@) a, generate_series(0, a.id)", true),
    ("WITH w AS (@) TABLE w UNION ALL TABLE w", true),
];

/// Ways to read those, each with the most rows that its portal is asked for. Zero is all.
const READERS: [(&str, i32); 7] = [
    ("@", 0),
    ("@", 2),
    ("SELECT * FROM (@) z LIMIT 1", 0),
    ("SELECT * FROM (@) z LIMIT 2 OFFSET 1", 0),
    ("SELECT EXISTS (SELECT FROM (@) z)::int::bigint v", 0),
    ("DECLARE c CURSOR FOR @; FETCH 2 c", 0),
    ("INSERT INTO taken SELECT * FROM (@) z LIMIT 2 RETURNING v", 0),
];

/// The values that `sql` gives, how many it draws, and how many locks it leaves.
fn observe(
    client: &mut postgres::Client,
    sql: &str,
    max_rows: i32,
) -> Result<(Vec<Option<i64>>, i64, i64), postgres::Error> {
    client.batch_execute("SELECT pg_advisory_unlock_all(); SELECT setval('s', 1, false)")?;
    let mut transaction = client.transaction()?;
    let (first, last) = sql.split_once("; ").unwrap_or(("", sql));
    transaction.batch_execute(first)?;
    let portal = transaction.bind(last, &[])?;
    let mut values =
        Vec::from_iter(transaction.query_portal(&portal, max_rows)?.iter().map(|it| it.get("v")));
    values.sort_unstable();
    transaction.commit()?;
    let after = client.query_one(
        "SELECT nextval('s') - 1, count(*) FROM pg_locks WHERE locktype = 'advisory'",
        &[],
    )?;
    Ok((values, after.get(0), after.get(1)))
}

#[test]
fn rows_that_are_not_read_draw_nothing_and_lock_nothing() {
    let servers = (crate::cluster(), Postgres::start().unwrap());
    let mut clients = [servers.0.workers[0].connect().unwrap(), servers.1.connect().unwrap()];
    let schema = "CREATE SEQUENCE s; CREATE TABLE taken (id int, v bigint);
        CREATE TABLE jobs (id int PRIMARY KEY, queue int, rank int); CREATE INDEX ON jobs (queue, rank);
        INSERT INTO jobs SELECT n, n % 2, n FROM generate_series(1, 8) n";
    clients.iter_mut().for_each(|client| client.batch_execute(schema).unwrap());
    let mut differences = Vec::new();
    for (reader, max_rows) in READERS {
        for (layer, may_be_refused) in LAYERS {
            for source in SOURCES {
                let sql = reader.replace('@', layer).replace('@', source);
                let wanted = observe(&mut clients[1], &sql, max_rows).unwrap();
                match observe(&mut clients[0], &sql, max_rows) {
                    Ok(found) if found == wanted => {}
                    Err(error)
                        if may_be_refused
                            && error.code().is_some_and(|it| it.code() == "0A000") => {}
                    found => {
                        let found = found.map_err(|it| it.code().cloned());
                        differences.push(format!("{sql} ({max_rows}): {found:?} for {wanted:?}"));
                    }
                }
            }
        }
    }
    assert!(differences.is_empty(), "{} differ:\n{}", differences.len(), differences.join("\n"));
}
