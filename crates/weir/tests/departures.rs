//! Clients that leave without waiting for an answer.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::BytesMut;
use postgres_protocol::message::frontend;
use weir_harness::{Cluster, Node, Options, wait_for};

/// Longer than a client may have been gone when its write is sent to the log.
const ABSENCE: Duration = Duration::from_secs(4);

fn cluster() -> Result<(Cluster, postgres::Client)> {
    let cluster = Cluster::start(Options::new(env!("CARGO_BIN_EXE_weir")))?;
    let mut other = cluster.workers[1].connect()?;
    other.batch_execute(
        "CREATE TABLE t (id int PRIMARY KEY, v text);
         INSERT INTO t SELECT n, 'first' FROM generate_series(1, 4) n",
    )?;
    Ok((cluster, other))
}

struct Leaver(TcpStream);

impl Leaver {
    fn after(sql: &str, worker: &Node) -> Result<Leaver> {
        let (mut client, mut startup) =
            (Leaver(TcpStream::connect(worker.sql())?), BytesMut::new());
        frontend::startup_message(
            [("user", "weir"), ("application_name", "leaver")],
            &mut startup,
        )?;
        client.0.write_all(&startup)?;
        client.await_reply()?;
        client.send(sql)?;
        client.await_reply()?;
        Ok(client)
    }

    fn send(&mut self, sql: &str) -> Result<()> {
        let mut query = BytesMut::new();
        frontend::query(sql, &mut query)?;
        Ok(self.0.write_all(&query)?)
    }

    fn await_reply(&mut self) -> Result<()> {
        let mut header = [0; 5];
        while header[0] != b'Z' {
            self.0.read_exact(&mut header)?;
            let mut body = vec![0; u32::from_be_bytes(header[1..].try_into()?) as usize - 4];
            self.0.read_exact(&mut body)?;
            ensure!(header[0] != b'E', "{}", String::from_utf8_lossy(&body));
        }
        Ok(())
    }
}

fn await_sessions(other: &mut postgres::Client, condition: &str, count: usize) -> Result<()> {
    let sql = format!("SELECT FROM pg_stat_activity WHERE application_name = 'leaver' {condition}");
    wait_for(&sql, || {
        ensure!(other.query(&sql, &[])?.len() == count);
        Ok(())
    })
}

fn values(other: &mut postgres::Client) -> Result<String> {
    Ok(other.query_one("SELECT string_agg(v, ' ' ORDER BY id) FROM t", &[])?.try_get(0)?)
}

#[test]
fn a_paused_worker_commits_nothing_for_clients_that_left_long_ago() -> Result<()> {
    let (cluster, mut other) = cluster()?;
    let worker = &cluster.workers[0];
    let update = |id| format!("UPDATE t SET v = 'abandoned' WHERE id = {id}");
    let unread = [
        ("SELECT * FROM t".to_owned(), update(1)),
        (format!("BEGIN; {}", update(2)), "COMMIT".to_owned()),
        ("SELECT 1".to_owned(), "TRUNCATE t".to_owned()),
    ];
    let mut leavers =
        Result::<Vec<_>>::from_iter(unread.iter().map(|it| Leaver::after(&it.0, worker)))?;
    // This one has been read, and waits for a lock.
    other.batch_execute("BEGIN; UPDATE t SET v = 'newest' WHERE id = 3")?;
    leavers.push_mut(Leaver::after("SELECT 1", worker)?).send(&update(3))?;
    await_sessions(&mut worker.connect()?, "AND wait_event_type = 'Lock'", 1)?;

    worker.pause()?;
    leavers.iter_mut().zip(&unread).try_for_each(|(leaver, (_, last))| leaver.send(last))?;
    leavers.iter().try_for_each(|leaver| leaver.0.shutdown(Shutdown::Write))?;
    other.batch_execute("UPDATE t SET v = 'newest' WHERE id = 1; COMMIT")?;
    std::thread::sleep(ABSENCE);
    worker.resume()?;
    leavers.iter_mut().for_each(|leaver| _ = leaver.0.read_to_end(&mut Vec::new()));
    assert_eq!(values(&mut other)?, "newest first newest first");
    Ok(())
}

#[test]
fn a_write_that_is_sent_on_the_way_out_takes_effect() -> Result<()> {
    let (cluster, mut other) = cluster()?;
    let mut leaver = Leaver::after("SELECT * FROM t", &cluster.workers[0])?;
    std::thread::sleep(ABSENCE);
    leaver.send("UPDATE t SET v = 'last' WHERE id = 4")?;
    leaver.0.shutdown(Shutdown::Write)?;
    leaver.await_reply()?;
    assert_eq!(values(&mut other)?, "first first first last");
    Ok(())
}

#[test]
fn a_staged_load_that_has_waited_is_not_committed_for_a_client_that_left_long_ago() -> Result<()> {
    let (cluster, mut other) = cluster()?;
    cluster.await_newest_format()?;
    other.batch_execute("BEGIN; UPDATE t SET v = 'newest' WHERE id = 1")?;
    let mut leaver = Leaver::after("SET weir.copy = staged", &cluster.workers[0])?;
    leaver.send("COPY t FROM STDIN")?;
    let mut rows = BytesMut::new();
    frontend::CopyData::new(&b"5\tabandoned\n"[..])?.write(&mut rows);
    frontend::copy_done(&mut rows);
    leaver.0.write_all(&rows)?;
    await_sessions(&mut cluster.workers[0].connect()?, "AND wait_event_type = 'Lock'", 1)?;
    leaver.0.shutdown(Shutdown::Write)?;
    std::thread::sleep(ABSENCE);
    other.batch_execute("COMMIT")?;
    _ = leaver.0.read_to_end(&mut Vec::new());
    assert_eq!(values(&mut other)?, "newest first first first");
    Ok(())
}

#[test]
fn a_truncation_or_a_lock_that_waits_is_given_up_when_its_client_leaves() -> Result<()> {
    let (cluster, mut other) = cluster()?;
    for sql in ["TRUNCATE t", "BEGIN; LOCK t; DELETE FROM t; COMMIT"] {
        other.batch_execute("BEGIN; LOCK t IN ACCESS SHARE MODE")?;
        let (mut leaver, watcher) =
            (Leaver::after("SELECT", &cluster.workers[0])?, &mut cluster.workers[0].connect()?);
        leaver.send(sql)?;
        await_sessions(watcher, "AND state = 'active'", 1)?;
        drop(leaver);
        await_sessions(watcher, "", 0)?;
        other.batch_execute("COMMIT")?;
        assert_eq!(values(&mut other)?, "first first first first");
    }
    Ok(())
}
