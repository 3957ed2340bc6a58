//! A step that is guarded by a look at the schema runs once.

use anyhow::Result;

use crate::transactions::{codes, rows};
use crate::{cluster, connect};

const PRICES: &str = "DROP TABLE IF EXISTS t, done; CREATE TABLE t (id int PRIMARY KEY, price int);
    INSERT INTO t VALUES (1, 7), (2, 7)";
const LOOKS: [&str; 2] = [
    "SELECT count(*) = 0 FROM pg_tables WHERE tablename = 'done'",
    "SELECT to_regclass('done') IS NULL",
];

#[test]
fn a_serializable_writer_has_no_rows_that_are_newer_than_the_schema_that_it_saw() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for look in LOOKS {
        for more in ["", "ALTER TABLE t ADD note text"] {
            for (id, outcome, prices) in [(1, "ok 40001", "700 7"), (2, "ok ok", "700 700")] {
                first.batch_execute(PRICES)?;
                second.batch_execute("BEGIN")?;
                assert_eq!(rows(&mut second, look)?, "t");
                first.batch_execute(&format!(
                    "UPDATE t SET price = 700 WHERE id = 1; CREATE TABLE done (); {more}"
                ))?;
                let step = format!("UPDATE t SET price = price * 100 WHERE id = {id}; COMMIT");
                assert_eq!(codes(&mut second, &step), outcome, "{look}; {more}");
                assert_eq!(rows(&mut second, "SELECT price FROM t ORDER BY id")?, prices);
            }
        }
    }
    Ok(())
}

#[test]
fn at_read_committed_a_query_of_no_table_sees_the_latest_schema() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut reader) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!("{PRICES}; CREATE SEQUENCE s; CREATE DOMAIN d AS int"))?;
    reader.batch_execute("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE t")?;
    admin.batch_execute("CREATE TABLE done ()")?;
    assert_eq!(rows(&mut reader, LOOKS[1])?, "f");
    admin.batch_execute("ALTER SEQUENCE s RENAME TO old; CREATE SEQUENCE s")?;
    reader.batch_execute("SELECT setval('s', 500)")?;
    assert_eq!(rows(&mut admin, "SELECT nextval('s')")?, "501");
    admin.batch_execute("ALTER DOMAIN d ADD CHECK (VALUE > 0)")?;
    assert_eq!(codes(&mut reader, "SELECT (-1)::d"), "23514");
    Ok(())
}
