//! What a new worker answers while the cluster has a voter of release 0.2, so that nothing has been verified.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::process::Command;

use anyhow::Result;
use weir_harness::{connect, text_rows, wait_for};

use crate::folders::PORT;
use crate::releases::RELEASE_0_1;
use crate::{Running, WEIR, build, run};

/// The values of each of `statements`, or its error's code, on the folder that is recorded in `archive`.
fn answers(archive: &str, statements: &[&str]) -> Result<Vec<String>> {
    let at = |offset| SocketAddr::from((Ipv4Addr::LOCALHOST, PORT + offset));
    let (dir, released) = (tempfile::tempdir()?, build("7dcebcae")?);
    let _claim = wait_for("another run to leave the ports", || Ok(UdpSocket::bind(at(0))?))?;
    run(Command::new("tar")
        .args(["-xzf", &format!("{RELEASE_0_1}/../{archive}")])
        .current_dir(&dir))?;
    let start = |binary, name, first| {
        let mut node = Command::new(binary);
        node.args(["node", "--threads=1", "--memory=1GiB", "--dir"]).arg(dir.path().join(name));
        let addresses = [("sql", first), ("listen", first + 1), ("http", first + 2), ("log", 4)];
        Running::start(
            node.args(addresses.map(|(flag, offset)| format!("--{flag}={}", at(offset)))),
        )
    };
    let _nodes = [start(released, "log-0", 3)?, start(WEIR.into(), "worker-0", 0)?];
    let answer = |sql: &str| match text_rows(&mut connect(at(0))?, sql) {
        Ok(rows) => Ok(Vec::from_iter(rows.into_iter().flatten().flatten()).join(" ")),
        Err(error) => match error.downcast_ref().and_then(postgres::Error::code) {
            Some(code) if code.code().starts_with('2') => Ok(code.code().to_owned()),
            _ => Err(error),
        },
    };
    statements.iter().map(|sql| wait_for(sql, || answer(sql))).collect()
}

#[test]
fn no_statement_relies_on_a_constraint_that_has_yet_to_be_verified() -> Result<()> {
    let statements = [
        "SELECT count(*) FROM badges JOIN users ON name = holder",
        "SELECT id FROM users WHERE name = 'admin' ORDER BY id DESC",
        "BEGIN; DELETE FROM events WHERE who::int IS NULL RETURNING id",
        "BEGIN; DELETE FROM users WHERE id = 3 RETURNING id",
    ];
    assert_eq!(answers("0.2-faults/folder.tar.gz", &statements)?, ["2", "3 2", "22P02", "3"]);
    Ok(())
}

#[test]
fn no_statement_goes_by_a_plan_that_has_yet_to_be_replaced() -> Result<()> {
    let statements = [
        "SELECT count(*) FROM totals WHERE site IS NULL",
        "SELECT count(DISTINCT token) FROM tokens",
    ];
    assert_eq!(answers("0.2-faults/folder.tar.gz", &statements)?, ["1", "5"]);
    Ok(())
}

/// See `journal/bugs/new-unverified-rows-mislead-a-query.md`.
#[test]
#[should_panic(expected = "the plan misleads")]
fn nor_does_a_read_of_a_materialized_view() {
    let statements = [
        "SELECT count FROM kept_labels WHERE label = 'all'",
        "SELECT count(*) FROM scores WHERE score IS NULL",
        "SELECT * FROM analyst.kept_peek WHERE id = 2",
    ];
    let answers = answers("0.2-faults/folder.tar.gz", &statements).unwrap();
    assert_eq!(answers, ["2", "3", ""], "the plan misleads");
}

/// See `journal/bugs/new-unverified-rows-mislead-a-query.md`.
#[test]
#[should_panic(expected = "the index misleads")]
fn no_query_finds_a_row_that_only_a_wrong_index_has() {
    let found =
        answers("wrong-indexes-0.2.tar.gz", &["SELECT id FROM accounts WHERE balance = 100"]);
    assert_eq!(found.unwrap(), [""], "the index misleads");
}
