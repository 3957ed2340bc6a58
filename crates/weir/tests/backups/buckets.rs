//! Backups in a real S3 server, and the restore of one table.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, ensure};
use postgres::Client;
use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_harness::{S3, text_rows, wait_for};

use super::{
    SITE, addresses, assert_holds, cluster, contents, fails, held_command, run_all, succeeds,
    value, weir,
};

const PLACE: &str = "s3://bucket/backups/monday";

const NOISE_ROWS: usize = 40_000;

/// Adds rows that compress only to half, so that their file takes several requests.
fn add_noise(client: &mut Client) -> Result<()> {
    run_all(client, &["CREATE TABLE ballast (id int PRIMARY KEY, filler text)"]);
    let (mut copy, mut random) =
        (client.copy_in("COPY ballast FROM STDIN")?, StdRng::seed_from_u64(1));
    for id in 0..NOISE_ROWS {
        let filler =
            String::from_iter((0..32).map(|_| format!("{:032x}", random.random::<u128>())));
        writeln!(copy, "{id}\t{filler}")?;
    }
    Ok(copy.finish().map(drop)?)
}

fn in_bucket(s3: &S3, verb: &str, place: &str, workers: &[SocketAddr]) -> Command {
    let mut command = weir(verb, Path::new(place), workers);
    s3.serve(&mut command);
    command
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let inside = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    inside.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn a_backup_in_a_bucket_is_compressed_and_restored_whole_or_not_at_all() -> Result<()> {
    let (s3, source, local) = (S3::start()?, cluster(2)?, tempfile::tempdir()?);
    let (client, from) = (&mut source.workers[0].connect()?, &addresses(&source));
    run_all(client, SITE);
    add_noise(client)?;
    let expected = contents(client)?;
    let mut backup = in_bucket(&s3, "backup", PLACE, from);
    succeeds(backup.current_dir(&local).env("TMPDIR", local.path()).output());
    assert_eq!(fs::read_dir(&local)?.count(), 0);
    let files = files_under(&s3.bucket_folder());
    let stored: u64 = files.iter().map(|it| it.metadata().unwrap().len()).sum();
    assert!(stored < NOISE_ROWS as u64 * 700, "{stored} bytes");
    fails(backup.output(), "s3://bucket/backups/monday is not empty");

    let target = cluster(1)?;
    let to = &addresses(&target);
    fails(
        in_bucket(&s3, "restore", "s3://bucket/backups/mon", to).output(),
        "not a complete backup",
    );
    let largest = files.iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    let object = largest.ancestors().find(|it| it.extension().is_some_and(|it| it == "zst"));
    let (object, aside) = (object.unwrap(), s3.bucket_folder().join("aside"));
    fs::rename(object, &aside)?;
    fails(
        in_bucket(&s3, "restore", PLACE, to).output(),
        "of public.ballast: there is no such file",
    );
    fs::rename(aside, object)?;
    succeeds(in_bucket(&s3, "restore", &format!("{PLACE}/"), to).output());
    assert_holds(&mut target.workers[0].connect()?, &expected)
}

#[test]
fn a_backup_outlasts_a_restart_of_the_s3_server_and_fails_without_it() -> Result<()> {
    let (mut s3, source) = (S3::start()?, cluster(1)?);
    let client = &mut source.workers[0].connect()?;
    add_noise(client)?;
    let expected = contents(client)?;
    // By then it has sent a piece of the file, and has more to send.
    let hold = |s3: &S3, place| {
        let command = |workers: &[SocketAddr]| in_bucket(s3, "backup", place, workers);
        held_command(command, &[], source.workers[0].sql(), 24_000_000)
    };

    let (backup, resume) = hold(&s3, PLACE)?;
    let uploads = s3.bucket_folder().with_file_name(".minio.sys/multipart");
    wait_for("a piece to arrive", || {
        ensure!(files_under(&uploads).iter().any(|it| it.ends_with("part.1")));
        Ok(())
    })?;
    s3.kill();
    drop(resume);
    // The backup's next request finds a server that hangs up on it.
    TcpListener::bind(s3.address())?.accept()?;
    s3.restart()?;
    succeeds(backup.wait_with_output());
    let target = cluster(1)?;
    succeeds(in_bucket(&s3, "restore", PLACE, &addresses(&target)).output());
    assert_holds(&mut target.workers[0].connect()?, &expected)?;

    let (backup, resume) = hold(&s3, "s3://bucket/lost")?;
    s3.kill();
    drop(resume);
    fails(backup.wait_with_output(), "s3://bucket/lost is not a backup");
    s3.restart()?;
    let mut check = in_bucket(&s3, "restore", "s3://bucket/lost", &[]);
    fails(check.arg("--check").output(), "not a complete backup");
    Ok(())
}

/// Relays to `server`. It refuses the first piece as S3 does after a silence, and hangs up in place of the first completion's reply.
fn unreliable_way_to(server: SocketAddr, faults: Arc<[AtomicBool; 2]>) -> Result<SocketAddr> {
    const REFUSAL: &[u8] =
        b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: 42\r\n\r\n\
        <Error><Code>RequestTimeout</Code></Error>";
    let relay = move |mut client: TcpStream, faults: &[AtomicBool; 2]| -> std::io::Result<()> {
        let (mut to, loses_reply) = (TcpStream::connect(server)?, AtomicBool::new(false));
        let (mut from, mut back) = (to.try_clone()?, client.try_clone()?);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut buffer = [0; 1 << 16];
                while let Ok(count @ 1..) = from.read(&mut buffer)
                    && !loses_reply.load(SeqCst)
                    && back.write_all(&buffer[..count]).is_ok()
                {}
                back.shutdown(Shutdown::Both)
            });
            let mut buffer = [0; 1 << 16];
            while let Ok(count @ 1..) = client.read(&mut buffer) {
                let line = String::from_utf8_lossy(&buffer[..count.min(300)]);
                let is_first = |method: &str, fault: &AtomicBool| {
                    line.starts_with(method)
                        && line.contains("uploadId=")
                        && !fault.swap(true, SeqCst)
                };
                if is_first("PUT ", &faults[0]) {
                    client.write_all(REFUSAL)?;
                    let _ = std::io::copy(&mut client, &mut std::io::sink());
                    break;
                }
                loses_reply.fetch_or(is_first("POST ", &faults[1]), SeqCst);
                if to.write_all(&buffer[..count]).is_err() {
                    break;
                }
            }
            to.shutdown(Shutdown::Both)
        })
    };
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let faults = faults.clone();
            std::thread::spawn(move || relay(client, &faults));
        }
    });
    Ok(address)
}

#[test]
fn a_backup_outlasts_a_refused_piece_and_a_lost_reply() -> Result<()> {
    let (s3, source, faults) = (S3::start()?, cluster(1)?, Arc::<[AtomicBool; 2]>::default());
    add_noise(&mut source.workers[0].connect()?)?;
    let way = unreliable_way_to(s3.address(), faults.clone())?;
    let mut backup = in_bucket(&s3, "backup", PLACE, &addresses(&source));
    succeeds(backup.env("AWS_ENDPOINT_URL", format!("http://{way}")).output());
    assert!(faults.iter().all(|fault| fault.load(SeqCst)));
    succeeds(in_bucket(&s3, "restore", PLACE, &[]).arg("--check").output());
    Ok(())
}

#[test]
fn a_run_has_claimed_its_prefix_before_any_of_its_rows_are_there() -> Result<()> {
    let (s3, source) = (S3::start()?, cluster(1)?);
    add_noise(&mut source.workers[0].connect()?)?;
    let backup = |workers: &[SocketAddr]| in_bucket(&s3, "backup", PLACE, workers);
    let (first, hold) = held_command(backup, &[], source.workers[0].sql(), 1_000_000)?;
    fails(backup(&addresses(&source)).output(), "is not empty");
    drop(hold);
    succeeds(first.wait_with_output());
    Ok(())
}

#[test]
fn a_wrong_bucket_key_or_endpoint_is_explained() -> Result<()> {
    let mut s3 = S3::start()?;
    let check = |s3: &S3, place| {
        let mut command = in_bucket(s3, "restore", place, &[]);
        command.arg("--check");
        command
    };
    fails(check(&s3, "s3://other/x").output(), "NoSuchBucket");
    let output = check(&s3, PLACE).env("AWS_SECRET_ACCESS_KEY", "hunter2").output()?;
    assert!(!String::from_utf8_lossy(&output.stderr).contains("hunter2"));
    fails(Ok(output), "SignatureDoesNotMatch");
    fails(check(&s3, PLACE).env_remove("AWS_ALLOW_HTTP").output(), "set AWS_ALLOW_HTTP=true");
    fails(
        check(&s3, PLACE).env("AWS_ENDPOINT_URL", s3.address().to_string()).output(),
        "must be a URL",
    );
    for place in ["s3://", "s3:///x", "s3://me:hunter2@bucket/x", "s3://bucket/a/../b"] {
        fails(check(&s3, place).output(), "not of the form s3://BUCKET/PREFIX");
    }
    s3.kill();
    fails(check(&s3, PLACE).output(), "cannot list s3://bucket/backups/monday");
    Ok(())
}

#[test]
fn one_table_is_restored_into_an_empty_table_of_a_cluster_that_is_in_use() -> Result<()> {
    let (source, dir) = (cluster(2)?, tempfile::tempdir()?);
    let (client, workers) = (&mut source.workers[0].connect()?, &addresses(&source));
    let votes = "CREATE TABLE \"Votes\" (id serial PRIMARY KEY, gone int, story int, note text,
                   twice int GENERATED ALWAYS AS (story * 2) STORED)";
    let fill = "INSERT INTO \"Votes\" (story, note) SELECT g % 7, md5(g::text) FROM generate_series(1, 20000) g";
    let view =
        "CREATE MATERIALIZED VIEW totals AS SELECT story, count(*) FROM \"Votes\" GROUP BY 1";
    run_all(client, &[votes, fill, view, "ALTER TABLE \"Votes\" DROP gone"]);
    run_all(client, &["CREATE TABLE other (id int PRIMARY KEY)", "INSERT INTO other VALUES (1)"]);
    let rows = |client: &mut Client, table: &str| {
        text_rows(client, &format!("SELECT id, story, note, twice FROM {table} ORDER BY id"))
    };
    let expected = rows(client, "\"Votes\"")?;
    succeeds(weir("backup", dir.path(), workers).output());
    let restore =
        |arguments: &[&str]| weir("restore", dir.path(), workers).args(arguments).output();

    run_all(client, &["DELETE FROM \"Votes\" WHERE id > 10", "INSERT INTO other VALUES (2)"]);
    fails(restore(&["--table", "votes"]), "the backup has no table votes");
    fails(restore(&["--table", "totals"]), "the backup has no table totals");
    fails(restore(&["--table", "\"Votes\""]), "INCLUDING GENERATED), and say --into");
    let into = |target| restore(&["--table", "public.\"Votes\"", "--into", target]);
    fails(into("restored"), "there is no table restored");
    fails(into("other; DROP TABLE other; --"), "nothing was restored");
    run_all(client, &["CREATE TABLE restored (LIKE \"Votes\" INCLUDING GENERATED)"]);
    run_all(client, &["ALTER TABLE restored ADD CONSTRAINT early CHECK (id < 19000)"]);
    fails(into("restored"), "early");
    assert_eq!(value(client, "SELECT count(*) FROM restored"), "0");
    run_all(
        client,
        &["ALTER TABLE restored DROP CONSTRAINT early", "SET weir.consistency = 'strict'"],
    );
    succeeds(into("restored"));
    assert_eq!(rows(client, "restored")?, expected);

    run_all(client, &["DELETE FROM \"Votes\"", "ALTER TABLE \"Votes\" ADD later int DEFAULT 5"]);
    succeeds(restore(&["--table", "\"Votes\""]));
    assert_eq!(rows(client, "\"Votes\"")?, expected);
    let rest = "SELECT (SELECT sum(count) FROM totals), (SELECT count(*) FROM other), min(later) FROM \"Votes\"";
    assert_eq!(text_rows(client, rest)?[0], ["20000", "2", "5"].map(|it| Some(it.to_owned())));
    Ok(())
}
