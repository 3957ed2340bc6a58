//! Staged writes of which a chunk is damaged on every replica, before any has applied it.

use std::collections::BTreeMap;

use super::*;

#[path = "lost_chunks/salvage.rs"]
mod salvage;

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
    copy_marked_items(client, marked_n, "\\N");
}

fn copy_marked_items(client: &mut postgres::Client, marked_n: u64, marked_tag: &str) {
    let mut copy = client.copy_in("COPY items FROM STDIN").unwrap();
    for id in 1..=ROWS {
        let noise = String::from_iter((0..25).map(|_| format!("{:032x}", rand::random::<u128>())));
        let (n, tag) = if id == MARKED { (marked_n, marked_tag) } else { (id.into(), "\\N") };
        writeln!(copy, "{id}\t{n}\t{tag}\t\\t\\\\\\n{noise}").unwrap();
    }
    copy.finish().unwrap();
}

/// Commits what `client` has staged. Every running worker then goes back to before that, with damage where its store has the mark.
/// Any other is started after that.
fn commit_and_damage(cluster: &mut Cluster, client: &mut postgres::Client) {
    run_and_damage(cluster, client, &["COMMIT"]);
}

/// The same, for `statements` of which the first commits it.
fn run_and_damage(cluster: &mut Cluster, client: &mut postgres::Client, statements: &[&str]) {
    let (mut workers, stopped): (Vec<_>, Vec<_>) =
        cluster.workers.iter_mut().partition(|it| it.pid().is_some());
    let stores = Vec::from_iter(workers.iter().map(|it| copy_folder(it)));
    statements.iter().for_each(|sql| client.batch_execute(sql).unwrap());
    workers.iter_mut().for_each(|worker| worker.kill().unwrap());
    for (worker, store) in workers.iter_mut().zip(stores) {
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
    stopped.into_iter().for_each(|worker| worker.start().unwrap());
    cluster.workers.iter().for_each(|worker| wait_for_log(worker, "missed some of a load"));
}

fn checkpoints(worker: &Node) -> Vec<String> {
    let names = fs::read_dir(worker.dir().join("store")).unwrap().map(|it| it.unwrap().file_name());
    names.filter_map(|it| Some(it.to_str()?.strip_prefix("checkpoint-")?.to_owned())).collect()
}

fn salvage(dirs: &[impl AsRef<Path>], flags: &[&str]) -> Salvaged {
    let mut salvage = Command::new(WEIR);
    salvage.args(["salvage", "public.items"]).args(flags);
    dirs.iter().for_each(|dir| _ = salvage.arg("--dir").arg(dir.as_ref()));
    let output = salvage.output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    Salvaged { status: output.status.code().unwrap(), rows: output.stdout, said }
}

struct Salvaged {
    status: i32,
    rows: Vec<u8>,
    said: String,
}

impl Salvaged {
    /// The rows, if it has exited with `status` and said these `words`.
    #[track_caller]
    fn expect(self, status: i32, words: &str) -> Vec<u8> {
        assert!(
            self.status == status && self.said.contains(words),
            "{}: {}",
            self.status,
            self.said
        );
        self.rows
    }
}

/// Step 2 of "Salvaging a table". A worker that is refused is started and stopped again, as the command says.
fn copy_each_folder(cluster: &mut Cluster) -> Vec<PathBuf> {
    let copy_of = |worker: &mut Node| {
        let copy = worker.dir().with_extension("copy");
        wait_for("a copy of a worker that has caught up", || {
            worker.wait_ready()?;
            worker.stop()?;
            _ = fs::remove_dir_all(&copy);
            ensure!(Command::new("cp").arg("-a").args([worker.dir(), &copy]).status()?.success());
            worker.start()?;
            let said = salvage(&[&copy], &["--shards", "0"]).said;
            ensure!(!said.contains("--crashed"), "{said}");
            Ok(())
        })
        .map(|()| copy)
    };
    cluster.workers.iter_mut().map(copy_of).collect::<Result<_, _>>().unwrap()
}

/// Step 4. It gives what the table then has.
fn replace_items(cluster: &Cluster, rows: &[u8]) -> Vec<u8> {
    run_when_served(cluster, "TRUNCATE items");
    cluster.wait_healthy().unwrap();
    let mut client = wait_for("a connection", || cluster.workers[0].connect()).unwrap();
    let mut copy = client.copy_in("COPY items FROM STDIN").unwrap();
    copy.write_all(rows).unwrap();
    copy.finish().unwrap();
    copy_out(&mut client)
}

fn run_when_served(cluster: &Cluster, statement: &str) {
    wait_for(statement, || Ok(cluster.workers[0].connect()?.batch_execute(statement)?)).unwrap();
}

fn wait_until_all_lack_rows(cluster: &Cluster) {
    wait_for("every worker to serve what is left", || {
        let status = cluster.status()?;
        ensure!(status["problems"].to_string().matches("lacks an index").count() == 3, "{status}");
        Ok(())
    })
    .unwrap();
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

    wait_until_all_lack_rows(&cluster);
    let mut client = wait_for("a connection", || cluster.workers[0].connect()).unwrap();
    client.batch_execute("SET weir.consistency = 'strict'").unwrap();
    for query in [format!("SELECT tag FROM items WHERE id = {MARKED}"), "TABLE items".to_owned()] {
        let error = client.query(&query, &[]).unwrap_err();
        assert_eq!(error.code().map(|it| it.code()), Some("57P03"), "{query}: {error:?}");
    }

    let worker = &mut cluster.workers[2];
    salvage(&[worker.dir()], &[]).expect(1, "is in use");
    worker.kill().unwrap();
    let dirs = [worker.dir()];
    assert!(salvage(&dirs, &[]).expect(1, "not stop cleanly").is_empty());
    salvage(&dirs, &["--crashed"]).expect(1, "may lack its last writes");
    let [position] = &checkpoints(worker)[..] else { panic!("it has kept no old rows") };
    let old = salvage(&dirs, &["--checkpoint", position]).expect(1, "old rows");
    let edited = salvage(&dirs, &["--checkpoint", position, "--edited"]).expect(1, "old rows");
    assert!(by_id(&old) == by_id(&before));
    let is_edited = |line: &&str| line.contains("\tnew\t");
    let lost = Vec::from_iter(by_id(&edited).into_iter().filter(|(_, line)| !is_edited(line)));
    assert!(lost.iter().any(|(id, _)| *id == MARKED) && lost.len() < 200, "{}", lost.len());
    worker.start().unwrap();

    let rows = salvage(&copy_each_folder(&mut cluster), &[]).expect(3, "may have been changed");
    let after = replace_items(&cluster, &rows);
    assert!(by_id(&after) == by_id(&edited) && by_id(&after).len() == ROWS as usize);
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
    assert!(by_id(&salvage(&[worker.dir()], &[]).expect(0, "complete")) == by_id(&rows));
}
