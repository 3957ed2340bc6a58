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

/// Runs each of `cases` on Weir and on PostgreSQL. Each has the most rows to ask for, and whether it may be refused.
fn compare(cases: impl IntoIterator<Item = (String, i32, bool)>) {
    let servers = (crate::cluster(), Postgres::start().unwrap());
    let mut clients = [servers.0.workers[0].connect().unwrap(), servers.1.connect().unwrap()];
    let schema = "CREATE SEQUENCE s; CREATE TABLE taken (id int, v bigint);
        CREATE TABLE jobs (id int PRIMARY KEY, queue int, rank int); CREATE INDEX ON jobs (queue, rank);
        INSERT INTO jobs SELECT n, n % 2, n FROM generate_series(1, 8) n";
    clients.iter_mut().for_each(|client| client.batch_execute(schema).unwrap());
    let mut differences = Vec::new();
    for (sql, max_rows, may_be_refused) in cases {
        let wanted = observe(&mut clients[1], &sql, max_rows).unwrap();
        match observe(&mut clients[0], &sql, max_rows) {
            Ok(found) if found == wanted => {}
            Err(error) if may_be_refused && error.code().is_some_and(|it| it.code() == "0A000") => {
            }
            found => {
                let found = found.map_err(|it| it.code().cloned());
                differences.push(format!("{sql} ({max_rows}): {found:?} for {wanted:?}"));
            }
        }
    }
    assert!(differences.is_empty(), "{} differ:\n{}", differences.len(), differences.join("\n"));
}

#[test]
fn rows_that_are_not_read_draw_nothing_and_lock_nothing() {
    let mut cases = Vec::new();
    for (reader, max_rows) in READERS {
        for (layer, may_be_refused) in LAYERS {
            for source in SOURCES {
                let sql = reader.replace('@', layer).replace('@', source);
                cases.push((sql, max_rows, may_be_refused));
            }
        }
    }
    compare(cases);
}

#[test]
fn a_shared_query_has_its_effects_only_if_some_row_comes_to_it() {
    let sources = [
        "SELECT id, 0 * nextval('s') v FROM jobs",
        "SELECT id, 0::bigint v FROM jobs WHERE pg_try_advisory_lock(id)",
    ];
    // The rows that may come to `m` stand for the `@`.
    let readers = [
        ("SELECT (SELECT v FROM m WHERE m.id = j.rank) v FROM @", false),
        ("SELECT (SELECT count(*) FROM m WHERE m.id < j.rank) v FROM @", false),
        (
            "SELECT a.v + b.v v FROM @ LEFT JOIN m a ON a.id = j.id LEFT JOIN m b ON b.id = j.rank",
            false,
        ),
        ("SELECT (SELECT min(v) FROM m) + (SELECT max(v) FROM m) v FROM @", false),
        ("SELECT (SELECT count(*) FROM (TABLE m UNION ALL TABLE m) twice) v FROM @", false),
        ("SELECT (j.rank IN (SELECT v FROM m))::int::bigint v FROM @", false),
        ("SELECT ((j.id, j.rank) IN (TABLE m))::int::bigint v FROM @", false),
        (
            "UPDATE jobs SET rank = rank + (SELECT v FROM m WHERE m.id = jobs.rank) WHERE id IN (SELECT id FROM @) RETURNING rank::bigint v",
            false,
        ),
        (
            "SELECT count(v) v FROM (SELECT (SELECT min(v) FROM m) v FROM @ UNION ALL SELECT (SELECT max(v) FROM m) FROM taken) u",
            false,
        ),
        ("SELECT (SELECT v FROM m WHERE m.id = j.queue + 1 LIMIT 1) v FROM @", true),
        (
            "SELECT CASE WHEN j.id > 100 THEN (SELECT v FROM m WHERE m.id = j.rank) END v FROM @",
            true,
        ),
    ];
    let mut cases = Vec::new();
    for rows in ["(SELECT * FROM jobs WHERE rank < 5) j", "(SELECT * FROM jobs WHERE rank < 0) j"] {
        for (reader, may_be_refused) in readers {
            let sql = |source| format!("WITH m AS ({source}) {}", reader.replace('@', rows));
            cases.extend(sources.map(|source| (sql(source), 0, may_be_refused)));
        }
    }
    compare(cases);
}

#[test]
fn a_query_that_locks_rows_takes_advisory_locks_only_for_those_that_are_read() {
    let rows = "SELECT id, pg_try_advisory_lock(id)::int::bigint v FROM jobs ORDER BY id";
    let cases = [
        ("@ FOR UPDATE", 0, false),
        ("@ FOR UPDATE", 2, true),
        ("@ LIMIT 2 FOR UPDATE SKIP LOCKED", 2, false),
        ("SELECT * FROM (@ FOR UPDATE) x LIMIT 2", 0, false),
        (
            "SELECT 1::bigint v FROM jobs WHERE id IN (SELECT id FROM (@ LIMIT 3 FOR UPDATE) x) ORDER BY id LIMIT 3",
            0,
            false,
        ),
        (
            "WITH l AS (SELECT pg_try_advisory_lock(1)) SELECT 1::bigint v FROM jobs, l FOR UPDATE",
            2,
            false,
        ),
        ("SELECT * FROM (@ FOR UPDATE) x WHERE v = 1 LIMIT 1", 0, true),
        ("SELECT * FROM (SELECT * FROM (@ FOR UPDATE) x LIMIT 5) y LIMIT 1", 0, true),
        ("SELECT EXISTS (@ FOR UPDATE)::int::bigint v", 0, false),
        ("SELECT (SELECT max(v) FROM (@ LIMIT 1 FOR UPDATE) x) v FROM taken", 0, false),
        ("DECLARE c CURSOR FOR @ FOR UPDATE SKIP LOCKED; FETCH 1 c", 0, true),
        ("DECLARE c CURSOR FOR @ LIMIT 1 FOR UPDATE; FETCH 1 c", 0, false),
        (
            "UPDATE jobs SET rank = 0 WHERE id IN (SELECT id FROM (@ LIMIT 2 FOR UPDATE SKIP LOCKED) x) RETURNING 0::bigint v",
            1,
            false,
        ),
    ];
    compare(
        cases.map(|(sql, max_rows, may_be_refused)| {
            (sql.replace('@', rows), max_rows, may_be_refused)
        }),
    );
}

#[test]
fn a_sort_has_the_effects_beneath_it_and_spares_those_above() {
    let cases = [
        "SELECT EXISTS (SELECT FROM (SELECT FROM jobs WHERE pg_try_advisory_lock(id) ORDER BY -rank) z)::int::bigint v",
        "SELECT EXISTS (SELECT FROM (SELECT nextval('s') n FROM jobs ORDER BY n) z)::int::bigint v",
        "SELECT EXISTS (SELECT FROM jobs WHERE pg_try_advisory_lock(id) ORDER BY -rank OFFSET 0)::int::bigint v",
        "SELECT EXISTS (SELECT FROM jobs WHERE pg_try_advisory_lock(id) ORDER BY -rank)::int::bigint v",
        "SELECT DISTINCT ON (queue) nextval('s') v FROM jobs ORDER BY queue, rank",
        "SELECT DISTINCT ON (queue) pg_try_advisory_lock(id)::int::bigint v FROM jobs ORDER BY queue, rank LIMIT 1",
    ];
    compare(cases.map(|sql| (sql.to_owned(), 0, false)));
}

#[test]
fn set_config_changes_no_literal_or_name_of_its_own_statement() {
    let cases = [
        (
            "SELECT 1::bigint v, set_config(name, '9000', true) FROM pg_settings WHERE name IN ('lock_timeout', 'idle_in_transaction_session_timeout')",
            false,
        ),
        (
            "SELECT set_config('timezone', 'Asia/Tokyo', true), set_config('a.b', extract(epoch FROM timestamptz '2020-01-01')::bigint::text, true); SELECT current_setting('a.b')::bigint v",
            false,
        ),
        (
            "SELECT set_config('search_path', 'pg_catalog', true), set_config('a.b', length(current_schema)::text, true); SELECT current_setting('a.b')::bigint v",
            false,
        ),
        ("CREATE SCHEMA other;CREATE SEQUENCE other.s START 50; SELECT 0::bigint v", false),
        (
            "SELECT set_config('search_path', 'other', true), set_config('a.b', nextval('s')::text, true); SELECT current_setting('a.b')::bigint v",
            true,
        ),
    ];
    compare(cases.map(|(sql, may_be_refused)| (sql.to_owned(), 0, may_be_refused)));
}

#[test]
fn a_claim_whose_rows_fit_in_one_fetch_is_not_refused() {
    let cluster = crate::cluster();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("CREATE TABLE jobs (id int PRIMARY KEY, code bigint UNIQUE); INSERT INTO jobs VALUES (1, 1), (2, 2)").unwrap();
    for sql in [
        "SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id) ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED",
        "SELECT pg_try_advisory_xact_lock(id) FROM jobs WHERE code = $1 FOR UPDATE",
    ] {
        let mut transaction = client.transaction().unwrap();
        let portal = transaction.bind(sql, &[&1_i64]).unwrap();
        assert_eq!(transaction.query_portal(&portal, 1).unwrap().len(), 1, "{sql}");
    }
}

#[test]
fn no_gate_waits_for_its_own_step_and_one_new_id_is_not_refused() {
    let cases = [
        ("WITH n AS (SELECT id FROM jobs WHERE pg_try_advisory_lock(id)), m AS (SELECT id, 0 * nextval('s') v FROM n)
          SELECT count((SELECT v FROM m WHERE m.id = j.rank)) v FROM jobs j WHERE NOT EXISTS (SELECT FROM n WHERE n.id = j.rank + 4)", true),
        ("WITH n AS (SELECT id FROM jobs WHERE pg_try_advisory_lock(id)), m AS (SELECT id, 0 * nextval('s') v FROM n)
          SELECT count((SELECT v FROM m WHERE m.id = n.id)) v FROM n", true),
        ("WITH n AS (SELECT nextval('s') v), a AS (UPDATE jobs SET rank = (SELECT v FROM n) WHERE id = 1 RETURNING id)
          INSERT INTO taken SELECT id, (SELECT v FROM n) FROM a RETURNING v", false),
    ];
    compare(cases.map(|(sql, may_be_refused)| (sql.to_owned(), 0, may_be_refused)));
}
