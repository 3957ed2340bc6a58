//! A worker that starts copies the cells of a warm one, and those stay exact.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, ensure};
use weir_harness::{Cluster, Node, Options, text_rows, wait_for};

const STORIES: u32 = 600;
const SCORES: &str = "SELECT s.id, s.title, count(v.id) AS votes
    FROM stories s LEFT JOIN votes v ON v.story = s.id GROUP BY s.id";

/// Reads each story's score by itself, and then the front page.
fn read_all(worker: &Node) -> Result<Vec<Vec<Option<String>>>> {
    wait_for("all the reads", || {
        let mut client = worker.connect()?;
        client.batch_execute("SELECT FROM votes WHERE id = 0")?;
        let scores = (0..STORIES).map(|id| format!("SELECT * FROM scores WHERE id = {id}"));
        let reads = scores.chain(["SELECT * FROM front ORDER BY votes DESC, id".to_owned()]);
        Ok(reads.map(|sql| text_rows(&mut client, &sql)).collect::<Result<Vec<_>>>()?.concat())
    })
}

/// What that should give, from the rows of the votes.
fn expected(worker: &Node) -> Result<Vec<Vec<Option<String>>>> {
    let votes = wait_for("the votes", || Ok(worker.connect()?.query("TABLE votes", &[])?))?;
    let mut scores = Vec::from_iter((0..STORIES).map(|id| (id, 0)));
    votes.iter().for_each(|vote| scores[vote.get::<_, i32>(1) as usize].1 += 1);
    let mut front = scores.clone();
    front.sort_by_key(|&(id, votes)| (-votes, id));
    let row =
        |(id, votes): &(u32, i32)| [format!("{id}"), format!("story {id}"), format!("{votes}")];
    Ok(scores.iter().chain(&front[..5]).map(|score| row(score).map(Some).into()).collect())
}

#[test]
fn a_worker_that_restarts_under_writes_computes_few_of_the_keys_that_its_peer_has() -> Result<()> {
    [Some("filed"), None].into_iter().try_for_each(restart_under_writes)
}

/// By default an index comes into memory by the clock, and keys that are read after that leave no cell to copy.
/// So the work is counted in files, and the answers are checked both ways.
fn restart_under_writes(keeping: Option<&str>) -> Result<()> {
    let options = Options { voters: 1, workers: 2, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let mut cluster = Cluster::start(Options { keeping: keeping.map(Into::into), ..options })?;
    cluster.workers[0].connect()?.batch_execute(&format!(
        "CREATE TABLE stories (id int PRIMARY KEY, title text);
         CREATE TABLE votes (id int PRIMARY KEY, story int);
         INSERT INTO stories SELECT n, 'story ' || n FROM generate_series(0, {STORIES} - 1) n;
         INSERT INTO votes SELECT -n, n * n % {STORIES} FROM generate_series(1, 3000) n;
         CREATE MATERIALIZED VIEW scores WITH (key = 'id') AS {SCORES};
         CREATE MATERIALIZED VIEW front AS {SCORES} ORDER BY votes DESC, id LIMIT 5"
    ))?;
    let ([donor, newcomer], mut ids) =
        (cluster.workers.as_mut_array().expect("there are two"), 1..);
    // A donor that stalls is given up, so on a crowded machine this may take another restart.
    wait_for("a restart that leaves the worker warm", || {
        read_all(donor)?;
        let is_over = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut client = donor.connect()?;
                ids.by_ref().take_while(|_| !is_over.load(Relaxed)).try_for_each(|id: u32| {
                    let story = id % 20;
                    client.batch_execute(&format!("INSERT INTO votes VALUES ({id}, {story})"))?;
                    let read = format!("TABLE front; SELECT * FROM scores WHERE id = {story}");
                    anyhow::Ok(client.batch_execute(&read)?)
                })
            });
            let restarted = restart(newcomer);
            is_over.store(true, Relaxed);
            restarted
        })?;
        assert_eq!(read_all(newcomer)?, expected(newcomer)?);
        let metrics = newcomer.metrics()?;
        let copied = metrics.get("weir_view_cells_copied_total")? as u32;
        let computed = metrics.get("weir_view_keys_computed_total")? as u32;
        let is_warm = copied > STORIES && computed < STORIES / 4;
        ensure!(is_warm || keeping.is_none(), "{copied} copied, {computed} computed");
        Ok(())
    })
}

/// Returns once it has ended its warming.
fn restart(worker: &mut Node) -> Result<()> {
    let warmings = |worker: &Node| worker.log().matches("warming has ended").count();
    worker.kill()?;
    let before = warmings(worker);
    worker.start()?;
    wait_for("the end of its warming", || {
        ensure!(warmings(worker) > before, "its log does not say so");
        Ok(())
    })
}

#[test]
fn segments_are_loaded_before_any_read_by_a_newcomer_and_after_a_restart_of_all() -> Result<()> {
    let options = Options { voters: 1, workers: 2, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let mut cluster = Cluster::start(options)?;
    cluster.await_newest_format()?;
    cluster.workers[0].connect()?.batch_execute(
        "CREATE TABLE stories (id int PRIMARY KEY, title text);
         INSERT INTO stories SELECT n, 'story ' || n FROM generate_series(1, 20000) n;
         CREATE MATERIALIZED VIEW pages WITH (key = 'id') AS
             SELECT a.id, b.title FROM stories a JOIN stories b ON b.id = a.id + 10000",
    )?;
    let await_segments = |worker: &Node, cause: &str| {
        wait_for(&format!("the segments of {} after {cause}", worker.name()), || {
            ensure!(worker.metrics()?.get("weir_store_segments")? as u32 > 1, "it has too few");
            Ok(())
        })
    };
    for worker in &cluster.workers {
        let mut client = worker.connect()?;
        let read = client.prepare("SELECT * FROM pages WHERE id = $1")?;
        // Lookups count only once a review has seen that their index is read. All of these may fit between two reviews.
        client.query(&read, &[&0])?;
        wait_for("a review of the index", || {
            ensure!(worker.metrics()?.get("weir_store_changes_bytes")? > 0.0, "none has seen it");
            Ok(())
        })?;
        (1..3000).try_for_each(|id: i32| client.query(&read, &[&id]).map(drop))?;
        await_segments(worker, "its reads")?;
    }
    await_segments(cluster.add_worker()?, "it has joined")?;

    cluster.workers.iter_mut().try_for_each(|worker| worker.stop().map(drop))?;
    cluster.workers.iter_mut().try_for_each(Node::start)?;
    cluster.workers.iter().try_for_each(|worker| await_segments(worker, "a restart of all"))
}
