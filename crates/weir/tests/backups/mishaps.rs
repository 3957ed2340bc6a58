//! A backup or the restore of a table that succeeds has all its rows, whatever else has happened to its place or its table.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Command;

use anyhow::{Context, Result};

use super::{
    BANK, WEIR, add_ballast, addresses, cluster, fails, held_midway, run_all, succeeds, value, weir,
};

#[test]
fn a_run_whose_folder_is_emptied_and_used_again_leaves_the_new_backup_alone() -> Result<()> {
    let (source, dir) = (cluster(1)?, tempfile::tempdir()?);
    let client = &mut source.workers[0].connect()?;
    run_all(client, BANK);
    add_ballast(client)?;
    run_all(client, &["CREATE TABLE last AS SELECT 1"]);
    let (early, hold) = held_midway("backup", dir.path(), source.workers[0].sql())?;
    let backup = || weir("backup", dir.path(), &addresses(&source)).output();
    fails(backup(), "is not empty");
    fs::remove_dir_all(&dir)?;
    succeeds(backup());
    drop(hold);
    fails(early.wait_with_output(), "is not a backup");
    succeeds(weir("restore", dir.path(), &[]).arg("--check").output());
    Ok(())
}

#[test]
fn a_backup_waits_for_the_log_though_reads_may_be_stale() -> Result<()> {
    let (mut source, dir) = (cluster(1)?, tempfile::tempdir()?);
    let client = &mut source.workers[0].connect()?;
    run_all(client, &["CREATE TABLE t AS SELECT 1", "ALTER SYSTEM SET weir.max_staleness = '1h'"]);
    source.voters[0].kill()?;
    let mut backup = weir("backup", dir.path(), &addresses(&source)).spawn()?;
    let mut said = BufReader::new(backup.stdout.take().context("no output")?).lines();
    let first = said.next().context("it has ended")??;
    source.voters[0].start()?;
    succeeds(backup.wait_with_output());
    assert!(first.starts_with("Waiting for the cluster"), "{first}");
    Ok(())
}

#[test]
fn a_table_is_restored_in_the_database_of_the_url() -> Result<()> {
    let (source, dir) = (cluster(1)?, tempfile::tempdir()?);
    let url = |database| format!("postgresql://weir@{}/{database}", source.workers[0].sql());
    let weirs = &mut source.workers[0].connect()?;
    run_all(weirs, &["CREATE DATABASE shop"]);
    let shops = &mut postgres::Client::connect(&url("shop"), postgres::NoTls)?;
    let make = "CREATE TABLE orders AS SELECT current_database()::text AS item; CREATE TABLE other (LIKE orders)";
    run_all(weirs, &[make]);
    run_all(shops, &[make]);
    succeeds(weir("backup", dir.path(), &addresses(&source)).output());
    let restore = |database, arguments: &str| {
        let mut command = Command::new(WEIR);
        command.args(["restore", "--url", &url(database)]).arg(dir.path());
        command.args(arguments.split(' ')).output()
    };
    let found = "SELECT concat((TABLE orders), '/', (TABLE other))";
    for (database, arguments, expected) in [
        ("shop", "--table orders", ["/", "shop/"]),
        ("shop", "--table public.orders --into other", ["/", "/shop"]),
        ("shop", "--table weir.public.orders", ["weir/", "/"]),
        ("shop", "--table orders --into weir.public.other", ["/shop", "/"]),
        ("weir", "--table shop.public.orders --into other", ["/shop", "/"]),
    ] {
        for client in [&mut *weirs, shops] {
            run_all(client, &["SET weir.consistency = strict", "TRUNCATE orders, other"]);
        }
        succeeds(restore(database, arguments));
        assert_eq!([value(weirs, found), value(shops, found)], expected, "{arguments}");
    }
    fails(restore("later", "--table orders"), "the backup has no database later");
    Ok(())
}

#[test]
fn a_table_that_no_longer_generates_a_column_is_not_restored_without_it() -> Result<()> {
    let (source, dir) = (cluster(1)?, tempfile::tempdir()?);
    let (client, workers) = (&mut source.workers[0].connect()?, &addresses(&source));
    let lines = "CREATE TABLE lines (n int, twice int GENERATED ALWAYS AS (2 * n) STORED)";
    run_all(client, &[lines, "INSERT INTO lines VALUES (4)"]);
    succeeds(weir("backup", dir.path(), workers).output());
    let restore = || weir("restore", dir.path(), workers).args(["--table", "lines"]).output();
    run_all(client, &["ALTER TABLE lines ALTER twice DROP EXPRESSION", "DELETE FROM lines"]);
    fails(restore(), "no values of column twice");
    run_all(client, &["ALTER TABLE lines DROP twice", "SET weir.consistency = strict"]);
    succeeds(restore());
    assert_eq!(value(client, "TABLE lines"), "4");
    Ok(())
}

#[test]
fn the_recipe_for_one_table_brings_a_deleted_row_back_whole() -> Result<()> {
    let (source, dir) = (cluster(1)?, tempfile::tempdir()?);
    let (client, workers) = (&mut source.workers[0].connect()?, &addresses(&source));
    let stories = "CREATE TABLE stories (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        size int GENERATED ALWAYS AS (2 * id) STORED); INSERT INTO stories VALUES (DEFAULT), (DEFAULT)";
    run_all(client, &[stories]);
    succeeds(weir("backup", dir.path(), workers).output());
    run_all(
        client,
        &["ALTER TABLE stories ADD title text DEFAULT 'new'", "DELETE FROM stories WHERE id = 1"],
    );
    let manual = include_str!("../../../../docs/operations.md");
    let recipe = manual.split_once("### Restoring one table").context("there is no recipe")?.1;
    let mut statements = recipe.split("psql -c '").skip(1).filter_map(|it| it.split('\'').next());
    client.batch_execute(statements.next().context("it makes no table")?)?;
    let into = ["--table", "stories", "--into", "stories_monday"];
    succeeds(weir("restore", dir.path(), workers).args(into).output());
    client.batch_execute(statements.next().context("it inserts nothing")?)?;
    let rows = "SELECT string_agg(stories::text, '' ORDER BY id) FROM stories";
    assert_eq!(value(client, rows), "(1,2,new)(2,4,new)");
    Ok(())
}
