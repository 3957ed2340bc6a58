//! Staged writes of which a chunk is damaged on every replica, before any has applied it.

use std::collections::BTreeMap;

use super::*;

const ROWS: u32 = 15_000;
const MARKED: u32 = ROWS / 2;
/// Nothing else has these letters, so no compression hides them.
const MARK: &str = "YXWVUTS";
const ITEMS: &str = "CREATE TABLE items (id int PRIMARY KEY, n bigint, tag text, body text)";

/// Its workers have so little memory that an `UPDATE` of all the items is staged.
fn with_items() -> (Cluster, postgres::Client) {
    let options = Options { memory: "128MiB".to_owned(), ..Options::new(WEIR) };
    let cluster = Cluster::start(options).unwrap();
    cluster.await_newest_format().unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(ITEMS).unwrap();
    client.batch_execute("SET weir.copy = 'staged'").unwrap();
    (cluster, client)
}

/// The marked row has `marked_n`.
fn copy_items(client: &mut postgres::Client, marked_n: u64) {
    let mut copy = client.copy_in("COPY items FROM STDIN").unwrap();
    for id in 1..=ROWS {
        let noise = String::from_iter((0..25).map(|_| format!("{:032x}", rand::random::<u128>())));
        let n = if id == MARKED { marked_n } else { id.into() };
        writeln!(copy, "{id}\t{n}\t\\N\t\\t\\\\\\n{noise}").unwrap();
    }
    copy.finish().unwrap();
}

/// Commits what `client` has staged. Every worker then goes back to before that, with damage where its store has the mark.
fn commit_and_damage(cluster: &mut Cluster, client: &mut postgres::Client) {
    let stores = Vec::from_iter(cluster.workers.iter().map(copy_folder));
    client.batch_execute("COMMIT").unwrap();
    cluster.workers.iter_mut().for_each(|worker| worker.kill().unwrap());
    for (worker, store) in cluster.workers.iter_mut().zip(stores) {
        restore_folder(worker, &store);
        let mut damaged = 0;
        for path in fs::read_dir(worker.dir().join("store/1")).unwrap().map(|it| it.unwrap().path())
        {
            let mut bytes = fs::read(&path).unwrap_or_default();
            if let Some(at) = bytes.windows(MARK.len()).position(|it| it == MARK.as_bytes()) {
                bytes[at] ^= 4;
                fs::write(path, bytes).unwrap();
                damaged += 1;
            }
        }
        assert!(damaged > 0, "{} has not stored the chunk", worker.name());
        worker.start().unwrap();
    }
    cluster.workers.iter().for_each(|worker| wait_for_log(worker, "missed some of a load"));
}

fn checkpoints(worker: &Node) -> Vec<String> {
    let names = fs::read_dir(worker.dir().join("store")).unwrap().map(|it| it.unwrap().file_name());
    names.filter_map(|it| Some(it.to_str()?.strip_prefix("checkpoint-")?.to_owned())).collect()
}

fn salvage(worker: &Node, flags: &[&str]) -> std::process::Output {
    let mut salvage = Command::new(WEIR);
    salvage.args(["salvage", "public.items", "--dir"]).arg(worker.dir()).args(flags);
    salvage.output().unwrap()
}

fn by_id(rows: &[u8]) -> BTreeMap<u32, &str> {
    let lines = str::from_utf8(rows).unwrap().lines();
    lines.map(|line| (line.split('\t').next().unwrap().parse().unwrap(), line)).collect()
}

fn copy_out(client: &mut postgres::Client) -> Vec<u8> {
    let mut rows = Vec::new();
    std::io::copy(&mut client.copy_out("COPY items TO STDOUT").unwrap(), &mut rows).unwrap();
    rows
}

#[test]
fn a_lost_chunk_of_an_update_destroys_no_other_row_and_none_is_served_as_it_was() {
    let (mut cluster, mut client) = with_items();
    copy_items(&mut client, 0);
    let before = copy_out(&mut client);
    let tag = format!("CASE id WHEN {MARKED} THEN '{MARK}' ELSE 'new' END");
    client.batch_execute(&format!("BEGIN; UPDATE items SET tag = {tag}")).unwrap();
    commit_and_damage(&mut cluster, &mut client);

    wait_for("every worker to serve what is left", || {
        let problems = cluster.status()?["problems"].to_string();
        ensure!(problems.matches("lacks an index").count() == 3, "{problems}");
        Ok(())
    })
    .unwrap();
    let mut client = wait_for("a connection", || cluster.workers[0].connect()).unwrap();
    client.batch_execute("SET weir.consistency = 'strict'").unwrap();
    for query in [format!("SELECT tag FROM items WHERE id = {MARKED}"), "TABLE items".to_owned()] {
        let error = client.query(&query, &[]).unwrap_err();
        assert_eq!(error.code().map(|it| it.code()), Some("57P03"), "{query}: {error:?}");
    }

    let worker = &mut cluster.workers[2];
    assert!(String::from_utf8(salvage(worker, &[]).stderr).unwrap().contains("is in use"));
    worker.kill().unwrap();
    assert!(String::from_utf8(salvage(worker, &[]).stderr).unwrap().contains("not stop cleanly"));
    let [position] = &checkpoints(worker)[..] else { panic!("it has kept no old rows") };
    let [current, old, edited] =
        [&["--crashed"][..], &["--checkpoint", position], &["--checkpoint", position, "--edited"]]
            .map(|flags| salvage(worker, flags))
            .map(|it| Some(it.stdout).filter(|_| it.status.success()).expect("it can be read"));
    assert!(by_id(&old) == by_id(&before));
    let is_edited = |line: &&str| line.contains("\tnew\t");
    let lost = Vec::from_iter(by_id(&edited).into_iter().filter(|(_, line)| !is_edited(line)));
    assert!(lost.iter().any(|(id, _)| *id == MARKED) && lost.len() < 200, "{}", lost.len());
    assert!(by_id(&current).values().all(is_edited));
    assert!((ROWS / 2..ROWS - 200).contains(&(by_id(&current).len() as u32)));

    worker.start().unwrap();
    wait_for("the truncation", || {
        Ok(cluster.workers[0].connect()?.batch_execute("TRUNCATE items")?)
    })
    .unwrap();
    cluster.wait_healthy().unwrap();
    let mut copy = client.copy_in("COPY items FROM STDIN").unwrap();
    copy.write_all(&edited).unwrap();
    assert_eq!(copy.finish().unwrap(), u64::from(ROWS));
    wait_for_no_checkpoint(&cluster);
}

fn wait_for_no_checkpoint(cluster: &Cluster) {
    wait_for("the checkpoints to go", || {
        ensure!(cluster.workers.iter().all(|worker| checkpoints(worker).is_empty()));
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_lost_chunk_of_another_index_loses_no_row() {
    let (mut cluster, mut client) = with_items();
    client.batch_execute("CREATE INDEX ON items (n)").unwrap();
    client.batch_execute("BEGIN").unwrap();
    let n = MARK.bytes().fold(1, |n, byte| n << 8 | u64::from(byte));
    copy_items(&mut client, n);
    commit_and_damage(&mut cluster, &mut client);

    let by_n = format!("SELECT id FROM items WHERE n = {n}");
    for (query, answer) in [("SELECT count(body) FROM items", ROWS), (&by_n, MARKED)] {
        let rows = wait_for("an answer", || {
            let mut client = cluster.workers[0].connect()?;
            client.batch_execute("SET weir.consistency = 'strict'")?;
            text_rows(&mut client, query)
        });
        assert_eq!(rows.unwrap(), [[Some(answer.to_string())]]);
    }
    cluster.wait_healthy().unwrap();
}

#[test]
fn a_worker_that_has_missed_an_update_keeps_no_old_rows_once_its_peers_have_the_new() {
    let (mut cluster, mut client) = with_items();
    copy_items(&mut client, 0);
    cluster.workers[2].kill().unwrap();
    let update = "UPDATE items SET tag = 'new'";
    wait_for("the update", || Ok(client.batch_execute(update)?)).unwrap();
    cluster.workers[2].start().unwrap();
    wait_for_log(&cluster.workers[2], "keeping old rows");
    cluster.wait_healthy().unwrap();
    wait_for_no_checkpoint(&cluster);

    // A clean stop saves even the last write.
    let worker = &mut cluster.workers[2];
    let late = "UPDATE items SET tag = 'late' WHERE id = 1";
    let mut client = wait_for("a connection", || worker.connect()).unwrap();
    wait_for("the last write", || Ok(client.batch_execute(late)?)).unwrap();
    let rows = copy_out(&mut client);
    drop(client);
    worker.stop().unwrap();
    assert!(by_id(&salvage(worker, &[]).stdout) == by_id(&rows));
}
