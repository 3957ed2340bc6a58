//! A migration at `READ COMMITTED` validates no reads, and so rests on its locks.

use anyhow::Result;

use crate::locks::blocked;
use crate::transactions::{codes, rows};
use crate::{cluster, connect};

const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
const SCHEMA: &str = "DROP TABLE IF EXISTS users, stories, events;
    CREATE TABLE users (id int PRIMARY KEY, name text); INSERT INTO users VALUES (1, 'ann');
    CREATE TABLE stories (id int PRIMARY KEY, author int); CREATE TABLE events (id int)";
const NEW_USER: &str = "INSERT INTO users (id, name) VALUES (2, 'bob')";
/// Migrations, each with a write that it would lose or be false beside, and the users if only that write commits.
const MIGRATIONS: [(&str, &str, &str); 4] = [
    (
        "ALTER TABLE users RENAME TO old; CREATE TABLE users (id bigint PRIMARY KEY, name text);
         INSERT INTO users TABLE old; DROP TABLE old",
        NEW_USER,
        "1,ann 2,bob",
    ),
    (
        "ALTER TABLE users RENAME name TO old; ALTER TABLE users ADD name text;
         UPDATE users SET name = old; ALTER TABLE users DROP old",
        NEW_USER,
        "1,ann 2,bob",
    ),
    (
        "ALTER TABLE users ADD UNIQUE (name); INSERT INTO users VALUES (3, 'bob')",
        NEW_USER,
        "1,ann 2,bob",
    ),
    (
        "ALTER TABLE stories ADD FOREIGN KEY (author) REFERENCES users; DELETE FROM users WHERE id = 1",
        "INSERT INTO stories VALUES (1, 1)",
        "1,ann",
    ),
];

#[test]
fn it_fails_in_a_deadlock_rather_than_let_a_writer_through() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 0)?;
    for (migration, write, users) in MIGRATIONS {
        admin.batch_execute(SCHEMA)?;
        admin.batch_execute(&format!("{BEGIN}; {migration}"))?;
        let both = format!("{BEGIN}; INSERT INTO events VALUES (1); {write}; COMMIT");
        let writer = blocked(&cluster, connect(&cluster, 1)?, &both)?;
        assert_eq!(codes(&mut admin, "ALTER TABLE events ADD kind int; COMMIT"), "40P01 ok");
        assert_eq!(writer.join().unwrap(), "ok ok ok ok");
        assert_eq!(rows(&mut admin, "SELECT * FROM users ORDER BY id")?, users, "{migration}");
    }
    Ok(())
}

#[test]
fn it_cannot_commit_once_its_locks_have_lapsed() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, (migration, write, users)) = (connect(&cluster, 2)?, MIGRATIONS[0]);
    admin.batch_execute(SCHEMA)?;
    admin.batch_execute(&format!("{BEGIN}; {migration}"))?;
    let writer = blocked(&cluster, connect(&cluster, 1)?, write)?;
    cluster.workers[2].pause()?;
    assert_eq!(writer.join().unwrap(), "ok");
    cluster.workers[2].resume()?;
    cluster.wait_healthy()?;
    assert_eq!(codes(&mut admin, "COMMIT"), "40001");
    assert_eq!(rows(&mut admin, "SELECT * FROM users ORDER BY id")?, users);
    Ok(())
}

#[test]
fn a_reference_to_a_key_that_only_it_knows_keeps_writers_out() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut writer) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(SCHEMA)?;
    admin.batch_execute(&format!(
        "{BEGIN}; ALTER TABLE users ADD UNIQUE (name);
         CREATE TABLE moderators (name text PRIMARY KEY REFERENCES users (name));
         INSERT INTO moderators VALUES ('ann')"
    ))?;
    let rename = "UPDATE users SET name = 'anna'";
    assert_eq!(codes(&mut writer, &format!("SET lock_timeout = 100; {rename}")), "ok 55P03");
    admin.batch_execute("COMMIT")?;
    assert_eq!(codes(&mut writer, &format!("RESET lock_timeout; {rename}")), "ok 23503");
    Ok(())
}

#[test]
fn a_constraint_that_is_gone_need_not_go_on_holding() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let check = "ALTER TABLE stories ADD CONSTRAINT own CHECK (author = 1)";
    let key = "ALTER TABLE events ADD UNIQUE (id); ALTER TABLE stories ADD FOREIGN KEY (author) REFERENCES events (id)";
    let drop = "ALTER TABLE stories DROP CONSTRAINT own";
    for (before, after, expected) in [
        (format!("SAVEPOINT s; {check}; ROLLBACK TO s"), "TABLE users; COMMIT", "ok ok"),
        (format!("{NEW_USER}; SAVEPOINT s; {check}; ROLLBACK TO s"), "COMMIT", "ok"),
        (format!("{check}; {drop}"), "TABLE users; COMMIT", "ok ok"),
        (format!("SAVEPOINT s; {key}; ROLLBACK TO s"), "TABLE users; COMMIT", "ok ok"),
        (
            format!("INSERT INTO stories VALUES (1, 1); SAVEPOINT s; {check}; ROLLBACK TO s"),
            "COMMIT",
            "ok",
        ),
        // These are not gone.
        (
            format!("{check}; SAVEPOINT s; {drop}"),
            "TABLE users; ROLLBACK TO s; TABLE users; COMMIT",
            "ok ok 40001 ok",
        ),
        (
            format!("{check}; SAVEPOINT s; {drop}"),
            "TABLE users; ROLLBACK TO s; COMMIT",
            "ok ok 23514",
        ),
        (format!("{key}; SAVEPOINT s; {check}; ROLLBACK TO s"), "TABLE users; COMMIT", "40001 ok"),
    ] {
        admin.batch_execute(SCHEMA)?;
        admin.batch_execute(&format!("{BEGIN}; {before}"))?;
        other.batch_execute("INSERT INTO stories VALUES (2, 2)")?;
        assert_eq!(codes(&mut admin, after), expected, "{before}");
    }
    Ok(())
}
