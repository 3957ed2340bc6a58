//! Everyday migrations complete on busy tables, and neither they nor any client gets an error or tries again.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use weir_harness::wait_for;

use crate::{cluster, connect, number};

const SCHEMA: &str = "CREATE TABLE versions (id serial PRIMARY KEY);
    CREATE TABLE users (id int PRIMARY KEY, posts int); INSERT INTO users SELECT generate_series(0, 9), 0;
    CREATE TABLE posts (id bigserial PRIMARY KEY, author int, n int, flag int DEFAULT 0);
    INSERT INTO posts (author, n, flag) SELECT 9, g, NULL FROM generate_series(1, 1000) g;
    CREATE MATERIALIZED VIEW tally WITH (key = 'author') AS SELECT author, count(*) FROM posts GROUP BY author";

/// Each is sent as a tool does: a statement at a time, in a transaction that also records it.
const MIGRATIONS: &[&str] = &[
    "ALTER TABLE posts ADD a int DEFAULT 0; UPDATE posts SET a = n; ALTER TABLE posts ALTER a SET NOT NULL",
    "ALTER TABLE posts ADD b int; UPDATE posts SET b = n; CREATE INDEX ON posts (b)",
    "ALTER TABLE posts ADD CHECK (n > 0); CREATE UNIQUE INDEX ON posts (author, id)",
    "ALTER TABLE users ADD name text; ALTER TABLE posts ADD title text; ALTER TABLE posts RENAME b TO c",
    "ALTER TABLE posts ADD FOREIGN KEY (author) REFERENCES users",
    "CREATE TABLE topics (id int PRIMARY KEY); ALTER TABLE posts ADD topic int;
     ALTER TABLE posts ADD FOREIGN KEY (topic) REFERENCES topics",
    "CREATE TABLE bodies (id bigint PRIMARY KEY, n int); INSERT INTO bodies SELECT id, a FROM posts;
     ALTER TABLE posts DROP a",
    "ALTER TABLE posts ADD d int; ALTER TABLE users ADD d int; UPDATE posts SET d = n; UPDATE users SET d = id",
    "UPDATE posts SET flag = 0 WHERE flag IS NULL; ALTER TABLE posts ALTER flag SET NOT NULL",
    "LOCK posts; UPDATE posts SET flag = flag + 1; ALTER TABLE posts ADD CHECK (flag >= 0)",
    "CREATE OR REPLACE MATERIALIZED VIEW tally WITH (key = 'author') AS
     SELECT author, count(*), sum(n) FROM posts GROUP BY author",
];

#[test]
fn everyday_migrations_fail_nobody() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 0)?;
    admin.batch_execute(SCHEMA)?;
    let (is_over, posted) = (AtomicBool::new(false), AtomicI64::new(0));
    let serve = |user: i32| -> Result<()> {
        let mut client = connect(&cluster, user as usize % 3)?;
        let post = client.prepare("INSERT INTO posts (author, n) VALUES ($1, 1) RETURNING id")?;
        while !is_over.load(Relaxed) {
            let id: i64 = client.query_one(&post, &[&user])?.get(0);
            let mut transaction = client.transaction()?;
            transaction.query_one("SELECT * FROM users WHERE id = $1", &[&user])?;
            transaction.query_one("SELECT * FROM tally WHERE author = $1", &[&user])?;
            transaction.query_one("SELECT * FROM posts WHERE id = $1", &[&id])?;
            transaction.execute("UPDATE users SET posts = posts + 2 WHERE id = $1", &[&user])?;
            transaction.execute(&post, &[&user])?;
            transaction.commit()?;
            posted.fetch_add(2, Relaxed);
        }
        Ok(())
    };
    thread::scope(|scope| {
        let clients = Vec::from_iter((0..6).map(|user| scope.spawn(move || serve(user))));
        let migrated = MIGRATIONS.iter().try_for_each(|migration| {
            let before = posted.load(Relaxed);
            wait_for("traffic", || {
                ensure!(posted.load(Relaxed) > before + 12, "too little");
                Ok(())
            })?;
            let script = format!("BEGIN; {migration}; INSERT INTO versions DEFAULT VALUES; COMMIT");
            script.split(';').try_for_each(|sql| {
                admin.batch_execute(sql).context(format!("{sql} of {migration}"))
            })
        });
        is_over.store(true, Relaxed);
        clients.into_iter().try_for_each(|client| client.join().unwrap()).and(migrated)
    })?;
    for total in [
        "count(*) - 1000 FROM posts",
        "sum(posts) FROM users",
        "sum(count)::int8 - 1000 FROM tally",
    ] {
        assert_eq!(
            number(&mut admin, &format!("SELECT {total}"))?,
            posted.load(Relaxed),
            "{total}"
        );
    }
    Ok(())
}
