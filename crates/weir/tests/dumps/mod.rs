//! What `pg_dump` writes loads, and answers as its source does.

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use weir_harness::text_rows;

const START: &str = "CREATE TYPE state AS ENUM ('open', 'shut');
    CREATE TABLE t (id int PRIMARY KEY, s state, at timestamptz, day date);
    INSERT INTO t VALUES (1, 'open', '2024-12-31 20:00+0', '2025-01-01'), (2, 'shut', '2025-01-31 20:00+0', '2025-02-01')";
const RELABEL: &str = "ALTER TYPE state RENAME VALUE 'open' TO 'old one'; ALTER TYPE state RENAME VALUE 'shut' TO 'open'";
const TOKYO: &str = "SET timezone = 'Asia/Tokyo'";

/// Each scene has its statements, and a query that tells whether their meaning was kept.
fn assert_survive(scenes: &[(&[&str], &str)]) -> Result<()> {
    let cluster = super::cluster(1)?;
    let play = |nth: usize, (statements, query): (&[&str], &str)| {
        let [old, new] = ["old", "new"].map(|side| {
            cluster.workers[0]
                .connect()
                .unwrap()
                .batch_execute(&format!("CREATE DATABASE {side}{nth}"))
                .unwrap();
            format!("postgresql://weir@{}/{side}{nth}", cluster.workers[0].sql())
        });
        let connect = |url| postgres::Client::connect(url, postgres::NoTls);
        super::run_all(&mut connect(&old)?, &[&[START], statements].concat());
        let mut dump = Command::new("pg_dump").arg(&old).stdout(Stdio::piped()).spawn()?;
        let load = Command::new("psql")
            .args(["-Xq", "-vON_ERROR_STOP=1", &new])
            .stdin(dump.stdout.take().unwrap())
            .output()?;
        ensure!(
            dump.wait()?.success() && load.status.success(),
            "{}",
            String::from_utf8_lossy(&load.stderr)
        );
        let (before, after) =
            (text_rows(&mut connect(&old)?, query)?, text_rows(&mut connect(&new)?, query)?);
        ensure!(before == after, "{before:?} became {after:?}");
        Ok(())
    };
    let failure = |(nth, &scene): (usize, &(&[&str], &str))| {
        Some(format!("{scene:?}: {:#}", play(nth, scene).err()?))
    };
    let failures = Vec::from_iter(scenes.iter().enumerate().filter_map(failure));
    assert!(failures.is_empty(), "{failures:#?}");
    Ok(())
}

#[test]
fn a_dump_has_the_labels_of_today() -> Result<()> {
    assert_survive(&[
        (
            &[
                "CREATE VIEW v AS SELECT id, '{open}' AS plain FROM t WHERE s = ANY ('{open}')",
                RELABEL,
            ],
            "TABLE v",
        ),
        (
            &["CREATE FUNCTION f(a state DEFAULT 'open') RETURNS text RETURN a::text", RELABEL],
            "SELECT f()",
        ),
        (
            &[
                "CREATE FUNCTION f(a state[] DEFAULT '{open}') RETURNS text LANGUAGE sql AS 'SELECT a::text'",
                RELABEL,
            ],
            "SELECT f()",
        ),
    ])
}

#[test]
fn a_dump_keeps_the_times_that_were_written_in_another_zone() -> Result<()> {
    let insert = "INSERT INTO t (id) VALUES (3) RETURNING at";
    assert_survive(&[
        (
            &[
                TOKYO,
                "CREATE VIEW v AS SELECT id FROM t WHERE at <@ '[2025-01-01,2025-02-01)'::tstzrange",
            ],
            "TABLE v",
        ),
        (
            &[TOKYO, "CREATE VIEW v AS SELECT id FROM t WHERE at = ANY ('{2025-01-01 05:00}')"],
            "TABLE v",
        ),
        (
            &[
                TOKYO,
                "CREATE FUNCTION f(a timestamptz DEFAULT '2025-01-01') RETURNS timestamptz RETURN a",
            ],
            "SELECT f()",
        ),
        (&[TOKYO, "ALTER TABLE t ALTER at SET DEFAULT DATE '2025-01-01'"], insert),
        (&[TOKYO, "ALTER TABLE t ALTER at SET DEFAULT current_date"], insert),
        (&[TOKYO, "ALTER TABLE t ALTER at SET DEFAULT '2025-01-01'"], insert),
        (
            &[
                TOKYO,
                "ALTER TABLE t ADD CHECK (at::date = day), ADD CONSTRAINT \"A b\" CHECK (extract(hour FROM at) = 5)",
                "RESET timezone",
                "ALTER TABLE t ADD CHECK (at::date < day)",
            ],
            "SELECT count(*) FROM t",
        ),
        (
            &[
                TOKYO,
                "CREATE DOMAIN early AS timestamptz CHECK (VALUE::time < '06:00')",
                "CREATE TABLE u (at early); INSERT INTO u SELECT at FROM t",
            ],
            "SELECT count(*) FROM u",
        ),
    ])
}

#[test]
fn a_dump_of_functions_loads() -> Result<()> {
    assert_survive(&[
        (
            &[
                "CREATE FUNCTION f() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM public.t'",
                "CREATE VIEW a AS SELECT f()",
            ],
            "TABLE a",
        ),
        (
            &[
                "CREATE FUNCTION add_one(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n + 1'",
                "CREATE FUNCTION bump(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT add_one(n)'",
                "CREATE FUNCTION initial() RETURNS int IMMUTABLE RETURN bump(0)",
                "ALTER TABLE t ADD n int DEFAULT initial()",
            ],
            "INSERT INTO t VALUES (3) RETURNING n",
        ),
        (
            &["CREATE FUNCTION f(a state DEFAULT 'shut'::state) RETURNS text RETURN a::text"],
            "SELECT f()",
        ),
        (
            &[
                "CREATE FUNCTION f() RETURNS SETOF date BEGIN ATOMIC SELECT day FROM t GROUP BY id; END",
            ],
            "SELECT * FROM f() ORDER BY 1",
        ),
        (
            &[
                "CREATE FUNCTION f(n bigint, m int[]) RETURNS text RETURN 'old'",
                "CREATE VIEW v AS SELECT f(id + 1, m => ARRAY[1, 2]) FROM t",
                "CREATE FUNCTION f(n int, m int[]) RETURNS text RETURN 'new'",
            ],
            "TABLE v",
        ),
        (
            &[
                "CREATE MATERIALIZED VIEW v AS SELECT id FROM t",
                "CREATE FUNCTION f() RETURNS int RETURN (SELECT max(id) FROM v)",
            ],
            "SELECT f()",
        ),
    ])
}
