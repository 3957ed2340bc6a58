//! The indexes that Weir makes: narrow ones, and computed ones.

use super::*;

const TABLE: &str = "
    CREATE TABLE t (id bigint PRIMARY KEY, a bigint, b bigint, n bigint, body text);
    INSERT INTO t SELECT g, g % 50, g, 1 + g % 7, repeat(md5(g::text), 4) FROM generate_series(1, 2000) g";

/// The rows that `sql` gives, and how many the store read for them.
fn read(cluster: &Cluster, client: &mut Client, sql: &str) -> Result<(Vec<String>, u64)> {
    let scanned = || anyhow::Ok(cluster.metrics()?.get("weir_store_rows_scanned_total")? as u64);
    let before = scanned()?;
    let rows = text_rows(client, sql)?.iter().map(|row| format!("{row:?}")).collect();
    Ok((rows, scanned()? - before))
}

/// Asserts that `sql` gives what `scan` does, and says how many rows it read.
fn agree(cluster: &Cluster, client: &mut Client, sql: &str, scan: &str) -> Result<u64> {
    let (rows, scanned) = read(cluster, client, sql)?;
    assert!(!rows.is_empty() && rows == read(cluster, client, scan)?.0, "{sql}");
    Ok(scanned)
}

#[test]
fn a_narrow_index_serves_other_statements_and_is_widened_for_a_new_view() -> Result<()> {
    let cluster = cluster()?;
    let client = &mut connect(&cluster, 0)?;
    client.batch_execute(TABLE)?;
    client
        .batch_execute("CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, id, b FROM t")?;
    let [by_index, by_scan] = ["a", "a + 0"].map(|a| {
        move |key| format!("SELECT * FROM t WHERE {a} = {key} AND n > 1 AND body > '4' ORDER BY id")
    });
    // It lacks two of the columns, so each row that it finds is looked up.
    assert!((41..400).contains(&agree(&cluster, client, &by_index(1), &by_scan(1))?));

    client.batch_execute(
        "BEGIN; UPDATE t SET a = 2, body = 'x' WHERE a = 3; DELETE FROM t WHERE a = 2 AND n = 4",
    )?;
    agree(&cluster, client, &by_index(2), &by_scan(2))?;
    client.batch_execute(
        "COMMIT; UPDATE t SET b = -b WHERE a = 2; UPDATE t SET n = 9 WHERE id < 99",
    )?;
    let of_v = |key| format!("SELECT id, b FROM v WHERE a = {key} ORDER BY id");
    let of_t = |key| format!("SELECT id, b FROM t WHERE a + 0 = {key} ORDER BY id");
    agree(&cluster, client, &of_v(2), &of_t(2))?;

    client.batch_execute(
        "CREATE MATERIALIZED VIEW w WITH (key = 'a') AS SELECT a, id, body FROM t",
    )?;
    let of_w = "SELECT id, body FROM w WHERE a = 5 ORDER BY id";
    assert!(
        agree(&cluster, client, of_w, "SELECT id, body FROM t WHERE a + 0 = 5 ORDER BY id")? < 120
    );
    // The wider index has taken over, and stays for the first view.
    client.batch_execute("DROP MATERIALIZED VIEW w; TRUNCATE t")?;
    client.batch_execute(TABLE.split_once(';').unwrap().1)?;
    assert!(agree(&cluster, client, &of_v(6), &of_t(6))? < 120);
    Ok(())
}

#[test]
fn a_row_that_cannot_be_computed_fails_only_the_reads_that_want_it() -> Result<()> {
    let cluster = cluster()?;
    let client = &mut connect(&cluster, 0)?;
    client.batch_execute(TABLE)?;
    client.batch_execute(
        "UPDATE t SET n = 0 WHERE id = 51;
         CREATE MATERIALIZED VIEW best WITH (key = 'a') AS SELECT a, id, b / n AS score FROM t ORDER BY score DESC, id",
    )?;
    let page =
        |a| format!("SELECT id, score FROM best WHERE a = {a} ORDER BY score DESC, id LIMIT 3");
    let plain =
        |a| format!("SELECT id, b / n FROM t WHERE a + 0 = {a} ORDER BY 2 DESC, id LIMIT 3");
    assert_eq!(code(client.batch_execute(&page(1))), "22012");
    assert!(agree(&cluster, client, &page(2), &plain(2))? < 40);

    client.batch_execute(
        "UPDATE t SET n = 0 WHERE id = 52; UPDATE t SET n = 1, b = 9999 WHERE id = 51",
    )?;
    assert_eq!(code(client.batch_execute(&page(2))), "22012");
    agree(&cluster, client, &page(1), &plain(1))?;

    // A load and a rewrite fill it too.
    client.batch_execute("SET weir.copy = 'staged'")?;
    let mut copy = client.copy_in("COPY t FROM STDIN")?;
    copy.write_all(b"3001\t3\t99999\t1\tx\n3002\t4\t1\t0\tx\n")?;
    copy.finish()?;
    for change in ["DELETE FROM t WHERE id = 52", "ALTER TABLE t ADD serial serial"] {
        client.batch_execute(change)?;
        assert_eq!(code(client.batch_execute(&page(4))), "22012");
        for a in [2, 3] {
            assert!(agree(&cluster, client, &page(a), &plain(a))? < 40);
        }
    }
    Ok(())
}

#[test]
fn a_key_that_is_too_costly_for_the_replicas_is_still_found() -> Result<()> {
    let cluster = cluster()?;
    let client = &mut connect(&cluster, 0)?;
    client.batch_execute(TABLE)?;
    let key = "length(repeat(body, n::int))";
    client.batch_execute(&format!(
        "CREATE MATERIALIZED VIEW v WITH (key = 'k') AS SELECT {key} AS k, id FROM t"
    ))?;
    let of_v = |k| format!("SELECT id FROM v WHERE k = {k} ORDER BY id");
    let of_t = |k| format!("SELECT id FROM t WHERE {key} = {k} ORDER BY id");
    client.batch_execute("UPDATE t SET n = 30000 WHERE id = 1")?;
    agree(&cluster, client, &of_v(128 * 30000), &of_t(128 * 30000))?;
    client.batch_execute("UPDATE t SET n = 8 WHERE id = 1")?;
    assert!(agree(&cluster, client, &of_v(128 * 8), &of_t(128 * 8))? < 10);
    Ok(())
}
