//! A staged `COPY` cannot run beside a migration of its table, and neither fails for that.

use std::io::Write;
use std::thread;

use anyhow::{Result, ensure};
use weir_harness::wait_for;

use crate::locks::until_blocked;
use crate::transactions::{codes, rows};
use crate::{cluster, code, connect, load, number, stalled};

#[test]
fn a_load_queues_behind_a_running_migration_unless_that_must_wait_for_it() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    load(&mut admin, 20_000)?;
    let narrower = "ALTER TABLE u DROP n; ALTER TABLE u ADD n smallint; CREATE INDEX i ON t (a)";
    let added = "ALTER TABLE u ADD c int DEFAULT 7; CREATE INDEX i ON t (a)";
    let checked = "ALTER TABLE u ADD CHECK (n > 2); CREATE INDEX i ON t (a)";
    let loosely_checked = "ALTER TABLE u ADD CHECK (n > 1); CREATE INDEX i ON t (a)";
    let rival = "SELECT count(*) FROM u; CREATE OR REPLACE VIEW v AS SELECT 2 AS n; DROP INDEX old;
        CREATE INDEX i ON t (a)";
    let block = "BEGIN; ALTER TABLE u ADD c int DEFAULT 7; CREATE INDEX i ON t (a); COMMIT";
    let writing_block = "BEGIN; ALTER TABLE u ADD c int DEFAULT 7; CREATE INDEX i ON t (a);
        INSERT INTO versions VALUES (1); COMMIT";
    admin.batch_execute("CREATE TABLE versions (id int PRIMARY KEY)")?;
    for (begin, change, outcome, expected) in [
        ("", narrower, "ok", "1,2"),
        ("", added, "ok", "1,2,7"),
        ("", checked, "23514", ""),
        ("BEGIN; TABLE v", checked, "23514", ""),
        // These have used what the migration changes, which therefore steps back and is run again.
        ("BEGIN; TABLE u", added, "ok", "1,2,7"),
        ("BEGIN; TABLE v", rival, "ok", "1,2"),
        ("BEGIN; UPDATE u SET n = 0", loosely_checked, "ok", "1,2"),
        ("BEGIN; TABLE u", block, "ok", "1,2,7"),
        ("BEGIN; TABLE u", writing_block, "ok", "1,2,7"),
    ] {
        let case = format!("{begin}, behind {change}");
        admin.batch_execute(
            "DROP INDEX IF EXISTS i; DROP TABLE IF EXISTS u; CREATE TABLE u (id int PRIMARY KEY, n int);
             CREATE INDEX old ON u (n); CREATE OR REPLACE VIEW v AS SELECT 1 AS n",
        )?;
        let (_, _, migration) = stalled(&cluster, change)?;
        let mut loader = connect(&cluster, 2)?;
        loader.batch_execute(&format!("SET weir.copy = 'staged'; {begin}"))?;
        let loading = until_blocked(&cluster, move || {
            let loaded = loader.copy_in("COPY u (id, n) FROM STDIN").and_then(|mut copy| {
                writeln!(copy, "1\t2").unwrap();
                copy.finish()
            });
            format!("{} {}", code(loaded), codes(&mut loader, "COMMIT"))
        })?;
        admin.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?;
        let outcomes = [migration, loading].map(|it| it.join().unwrap());
        assert_eq!(outcomes, ["ok", &format!("{outcome} ok")], "{case}");
        assert_eq!(rows(&mut admin, "TABLE u")?, expected, "{case}");
    }
    assert_eq!(rows(&mut admin, "TABLE versions")?, "1");
    Ok(())
}

#[test]
fn blocks_of_ddl_and_loads_of_one_table_all_succeed() -> Result<()> {
    let cluster = &cluster()?;
    let mut loader = connect(cluster, 2)?;
    loader.batch_execute("CREATE TABLE u (id int PRIMARY KEY, n int); SET weir.copy = 'staged'")?;
    let migrate = |worker: usize| {
        let (mut client, x) = (connect(cluster, worker)?, format!("x{worker}"));
        for _ in 0..2 {
            client.batch_execute(&format!(
                "BEGIN; ALTER TABLE u ADD {x} text DEFAULT 'new'; CREATE INDEX ON u ({x}, n);
                 CREATE MATERIALIZED VIEW {x} WITH (key = '{x}') AS SELECT {x}, count(*) FROM u GROUP BY {x}; COMMIT"
            ))?;
            client.batch_execute(&format!("ALTER TABLE u DROP {x} CASCADE"))?;
        }
        anyhow::Ok(())
    };
    let loaded = thread::scope(|scope| {
        let mut first = loader.copy_in("COPY u (id) FROM STDIN")?;
        let migrators = [0, 1].map(|worker| scope.spawn(move || migrate(worker)));
        // It has been told its columns, and begins to stage rows only once a change of them is under way.
        let mut observer = connect(cluster, 2)?;
        wait_for("a migration", || {
            ensure!(rows(&mut observer, "SELECT count(*) FROM weir_migrations")? != "0");
            Ok(())
        })?;
        writeln!(first, "0")?;
        let mut loaded = first.finish()?;
        while !migrators.iter().all(|it| it.is_finished()) {
            let mut copy = loader.copy_in("COPY u (id) FROM STDIN")?;
            writeln!(copy, "{loaded}")?;
            loaded += copy.finish()?;
        }
        migrators.into_iter().try_for_each(|it| it.join().unwrap()).map(|()| loaded)
    })?;
    assert_eq!(rows(&mut loader, "SELECT count(*) FROM u")?, loaded.to_string());
    Ok(())
}

#[test]
fn a_staged_load_leaves_its_last_draw_as_currval() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute("CREATE TABLE t (id serial PRIMARY KEY, n int)")?;
    client.batch_execute("INSERT INTO t (n) VALUES (0); SET weir.copy = 'staged'")?;
    let mut copy = client.copy_in("COPY t (n) FROM STDIN")?;
    (0..100).try_for_each(|n| writeln!(copy, "{n}"))?;
    copy.finish()?;
    let check = "SELECT currval('t_id_seq') = max(id), lastval() = max(id) FROM t";
    assert_eq!(rows(&mut client, check)?, "t,t");
    Ok(())
}

#[test]
fn a_load_waits_for_the_writers_of_its_table_and_not_for_another_copy() -> Result<()> {
    let cluster = cluster()?;
    cluster.await_newest_format()?;
    let (mut writer, mut copier) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for level in ["SERIALIZABLE", "READ COMMITTED"] {
        for (write, loaded, expected) in [
            ("INSERT INTO u VALUES (2)", "ok", "1 2 3 4"),
            ("INSERT INTO u VALUES (3)", "23505", "1 3 4"),
            ("DELETE FROM u WHERE id = 1", "ok", "3 4"),
            ("INSERT INTO child VALUES (1)", "ok", "1 3 4"),
            ("SELECT FROM parent WHERE id = 3 FOR UPDATE", "ok", "1 3 4"),
        ] {
            writer.batch_execute(
                "DROP TABLE IF EXISTS child, u, parent; CREATE TABLE parent (id int PRIMARY KEY);
                 INSERT INTO parent SELECT generate_series(1, 4);
                 CREATE TABLE u (id int PRIMARY KEY REFERENCES parent);
                 CREATE TABLE child (id int PRIMARY KEY REFERENCES u); INSERT INTO u VALUES (1)",
            )?;
            writer.batch_execute(&format!("BEGIN ISOLATION LEVEL {level}; {write}"))?;
            let mut open = copier.copy_in("COPY u FROM STDIN")?;
            let mut loader = connect(&cluster, 2)?;
            loader.batch_execute("SET weir.copy = 'staged'")?;
            let loading = until_blocked(&cluster, move || {
                code(loader.copy_in("COPY u FROM STDIN").and_then(|mut copy| {
                    writeln!(copy, "3").unwrap();
                    copy.finish()
                }))
            })?;
            let outcomes = [codes(&mut writer, "COMMIT"), loading.join().unwrap()];
            assert_eq!(outcomes, ["ok", loaded], "{level}: {write}");
            writeln!(open, "4")?;
            open.finish()?;
            assert_eq!(rows(&mut writer, "TABLE u ORDER BY id")?, expected, "{level}: {write}");
        }
    }
    Ok(())
}

#[test]
fn a_load_of_a_parent_fails_no_change_of_its_child() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut loader) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    loader.batch_execute("SET weir.copy = 'staged'")?;
    let changes = [
        ("ALTER TABLE c ADD x int", "c"),
        ("ALTER TABLE c RENAME TO d; ALTER TABLE d ADD CHECK (p > 0)", "d"),
        ("ALTER TABLE c ADD x int; ALTER TABLE c ADD IF NOT EXISTS x int", "c"),
        ("CREATE TABLE d (id int PRIMARY KEY, p int REFERENCES p)", "d"),
    ];
    for level in ["READ COMMITTED", "SERIALIZABLE"] {
        for (change, child) in changes {
            admin.batch_execute(
                "DROP TABLE IF EXISTS c, d, p; CREATE TABLE p (id int PRIMARY KEY);
                 CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p)",
            )?;
            admin.batch_execute(&format!("BEGIN ISOLATION LEVEL {level}; {change}"))?;
            for (id, next) in [(1, "SELECT FROM pg_class"), (2, "COMMIT")] {
                let mut writer = loader.copy_in("COPY p FROM STDIN")?;
                writeln!(writer, "{id}")?;
                writer.finish()?;
                assert_eq!(codes(&mut admin, next), "ok", "{level}: {change}");
            }
            let writes = format!(
                "INSERT INTO {child} VALUES (1, 2); INSERT INTO {child} VALUES (2, 3); DELETE FROM p"
            );
            assert_eq!(codes(&mut loader, &writes), "ok 23503 23503", "{level}: {change}");
        }
    }
    Ok(())
}

#[test]
fn a_load_fails_no_new_view_of_its_table() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut loader) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    loader.batch_execute("SET weir.copy = 'staged'")?;
    let counts = "SELECT a, count(*) n FROM t GROUP BY a";
    let views = [
        format!("VIEW v AS {counts}"),
        format!("MATERIALIZED VIEW v WITH (key = 'a') AS {counts}"),
        format!("MATERIALIZED VIEW v AS {counts} ORDER BY n DESC, a LIMIT 5"),
        "MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, n FROM older".to_owned(),
    ];
    for (view, level) in views.iter().flat_map(|it| [(it, "READ COMMITTED"), (it, "SERIALIZABLE")])
    {
        admin.batch_execute(
            "DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (id int PRIMARY KEY, a int)",
        )?;
        admin.batch_execute("INSERT INTO t VALUES (0, 7)")?;
        if view.contains("older") {
            admin.batch_execute(&format!(
                "CREATE MATERIALIZED VIEW older WITH (key = 'a') AS {counts}"
            ))?;
        }
        admin.batch_execute(&format!("BEGIN ISOLATION LEVEL {level}; CREATE {view}"))?;
        let count = "SELECT n FROM v WHERE a = 7";
        for (id, next) in [(1, "SELECT FROM pg_class"), (2, "COMMIT")] {
            let mut writer = loader.copy_in("COPY t FROM STDIN")?;
            writeln!(writer, "{id}\t7")?;
            writer.finish()?;
            assert_eq!(codes(&mut admin, next), "ok", "{level}: {view}");
        }
        assert_eq!(number(&mut loader, count)?, 3, "{level}: {view}");
        admin.batch_execute("INSERT INTO t VALUES (3, 7)")?;
        assert_eq!(number(&mut loader, count)?, 4, "{level}: {view}");
    }
    Ok(())
}
