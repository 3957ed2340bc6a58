//! No node's resident size ever exceeds `--memory`, at the least that may be given.

use std::io::Write;
use std::process::Command;
use std::thread::scope;

use anyhow::Context;
use postgres::error::SqlState;
use postgres::fallible_iterator::FallibleIterator;
use postgres::{Client, SimpleQueryMessage};
use weir_harness::{Cluster, Options};

const MEMORY_MIB: u64 = 128;
const TITLE_BYTES: usize = 1000;
const TABLES: &str = "
    CREATE TABLE stories (id bigint PRIMARY KEY, author_id bigint NOT NULL, title text NOT NULL);
    CREATE TABLE votes (account_id bigint, story_id bigint, PRIMARY KEY (account_id, story_id))";
const STORY_VOTES: &str = "
    CREATE MATERIALIZED VIEW story_votes WITH (key = 'id') AS
    SELECT s.id, s.title, count(v.account_id) AS votes
    FROM stories s LEFT JOIN votes v ON v.story_id = s.id GROUP BY s.id, s.title";

struct Site {
    cluster: Cluster,
    client: Client,
}

impl Site {
    /// One worker holds every shard and every key, so no node could have more to hold.
    fn start() -> Site {
        Site::start_keeping(None)
    }

    fn start_keeping(keeping: Option<&str>) -> Site {
        let options = Options {
            keeping: keeping.map(Into::into),
            memory: format!("{MEMORY_MIB}MiB"),
            view_memory: Some("1GiB".to_owned()),
            voters: 1,
            workers: 1,
            threads: 4,
            ..Options::new(env!("CARGO_BIN_EXE_weir"))
        };
        let cluster = Cluster::start(options).unwrap();
        let mut client = cluster.workers[0].connect().unwrap();
        client.batch_execute(TABLES).unwrap();
        Site { cluster, client }
    }

    fn run(&mut self, sql: &str) {
        self.client.batch_execute(sql).unwrap();
    }

    /// Adds stories with long titles, of which story `n` has `n % 2` votes.
    fn add_stories(&mut self, count: i64) {
        for first in (0..count).step_by(2000) {
            let ids = format!("generate_series({first}, {first} + 1999) n");
            let title = format!("lpad(':' || n, {TITLE_BYTES}, md5(n::text))");
            self.run(&format!("INSERT INTO stories SELECT n, n % 100, {title} FROM {ids}"));
            self.run(&format!("INSERT INTO votes SELECT 0, n FROM {ids} WHERE n % 2 = 1"));
        }
    }

    fn in_parallel(&self, clients: usize, work: impl Fn(usize, &mut Client) + Sync) {
        scope(|scope| {
            for index in 0..clients {
                let (work, mut client) = (&work, self.cluster.workers[0].connect().unwrap());
                scope.spawn(move || work(index, &mut client));
            }
        });
    }

    fn metric(&self, name: &str) -> u64 {
        self.cluster.metrics().unwrap().get(name).unwrap() as u64
    }

    fn assert_within_memory(&self, doing: &str) {
        for node in self.cluster.voters.iter().chain(&self.cluster.workers) {
            let peak_mib = node.peak_resident_bytes().unwrap() >> 20;
            println!("{doing}: {} peaked at {peak_mib} MiB", node.name());
            assert!(peak_mib < MEMORY_MIB, "{} took {peak_mib} MiB while {doing}", node.name());
        }
    }
}

fn read_stories(client: &mut Client, ids: impl Iterator<Item = i64>) {
    let read = client.prepare("SELECT title, votes FROM story_votes WHERE id = $1").unwrap();
    for id in ids {
        let row = client.query_one(&read, &[&id]).unwrap();
        assert!(row.get::<_, &str>(0).ends_with(&id.to_string()));
        assert_eq!(row.get::<_, i64>(1), id % 2);
    }
}

fn text_rows(client: &mut Client, sql: &str) -> Vec<String> {
    let text = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|at| row.get(at).unwrap()).collect::<Vec<_>>().join(" "))
        }
        _ => None,
    };
    client.simple_query(sql).unwrap().into_iter().filter_map(text).collect()
}

#[test]
fn reading_every_key_and_scanning_every_row_stay_within_memory_and_spare_the_hot_set() {
    let (lost, on_segments) = hot_answers_lost(Site::start());
    assert!(lost <= on_segments, "{lost} hot answers are lost, and {on_segments} had segments");
}

#[test]
fn with_rows_in_files_the_whole_hot_set_is_spared() {
    assert_eq!(hot_answers_lost(Site::start_keeping(Some("filed"))), (0, 0));
}

/// Reads every key and scans every row. Also gives the lookups that segments had served for the hot answers.
fn hot_answers_lost(mut site: Site) -> (u64, u64) {
    const STORIES: i64 = 150_000;
    const HOT: std::ops::Range<i64> = 0..500;
    site.run(STORY_VOTES);
    site.add_stories(STORIES);
    site.assert_within_memory("loading");

    (0..3).for_each(|_| read_stories(&mut site.client, HOT));
    // An answer lasts no longer than a segment that it was read from. Mostly none has been loaded yet.
    let on_segments = site.metric("weir_store_lookups_resident_total");
    site.in_parallel(8, |index, client| read_stories(client, (index as i64..STORIES).step_by(8)));
    assert!(site.metric("weir_view_evictions_total") > 0);
    site.assert_within_memory("reading every key");

    site.in_parallel(4, |_, client| {
        let rows = client.query_raw("SELECT * FROM stories", [0; 0]).unwrap();
        assert_eq!(rows.count().unwrap(), STORIES as usize);
    });
    site.assert_within_memory("scanning");
    site.in_parallel(4, |_, client| {
        for too_large in [
            "SELECT * FROM stories ORDER BY title",
            "SELECT title, count(*) FROM stories GROUP BY title",
        ] {
            let error = client.batch_execute(too_large).unwrap_err();
            assert_eq!(error.code(), Some(&SqlState::OUT_OF_MEMORY), "{too_large}");
        }
    });
    site.assert_within_memory("sorting and grouping");

    let misses = site.metric("weir_view_misses_total");
    read_stories(&mut site.client, HOT);
    (site.metric("weir_view_misses_total") - misses, on_segments)
}

#[test]
fn bulk_inserts_from_many_clients_stay_within_memory() {
    const CLIENTS: usize = 6;
    const STATEMENTS: usize = 5;
    const ROWS: usize = 10_000;
    let mut site = Site::start();
    site.run(STORY_VOTES);
    site.in_parallel(CLIENTS, |index, client| {
        for first in (0..STATEMENTS).map(|n| (index * STATEMENTS + n) * ROWS) {
            let rows = (first..first + ROWS).map(|id| format!("({id}, 7, 'A story about {id}')"));
            let rows = rows.collect::<Vec<_>>().join(", ");
            client.batch_execute(&format!("INSERT INTO stories VALUES {rows}")).unwrap();
        }
    });
    // Other sessions wrote the rows, and only a strict read is promised their last second.
    site.run("SET weir.consistency = 'strict'");
    let count = text_rows(&mut site.client, "SELECT count(*) FROM stories");
    assert_eq!(count, [(CLIENTS * STATEMENTS * ROWS).to_string()]);
    site.assert_within_memory("inserting");
}

/// Each row is costly, so a batch ends before it has used up what the join has fetched ahead.
#[test]
fn backfills_of_many_tables_at_once_stay_within_memory() {
    const TABLES: std::ops::Range<usize> = 0..70;
    let mut site = Site::start();
    for table in TABLES {
        site.run(&format!("CREATE TABLE t{table} (id int PRIMARY KEY, a int, body text)"));
        let row = format!("n, -n, lpad('', {TITLE_BYTES}, md5(n::text))");
        site.run(&format!("INSERT INTO t{table} SELECT {row} FROM generate_series(1, 6000) n"));
    }
    let indexes = String::from_iter(TABLES.map(|table| format!("CREATE INDEX ON t{table} (a);")));
    site.run(&format!("BEGIN; {indexes} COMMIT"));
    site.assert_within_memory("building many indexes");
}

#[test]
fn a_crowd_that_reads_the_catalog_stays_within_memory() {
    let mut site = Site::start();
    let columns = Vec::from_iter((0..40).map(|n| format!("column_{n} text"))).join(", ");
    site.run(&String::from_iter((0..100).map(|n| format!("CREATE TABLE t{n} ({columns});"))));
    site.in_parallel(100, |index, client| {
        let sql = format!(
            "SELECT count(*) FROM information_schema.columns WHERE table_name = 't{index}'"
        );
        let counted = loop {
            match client.query_one(&sql, &[]) {
                Err(error) if error.code() == Some(&SqlState::CANNOT_CONNECT_NOW) => {}
                row => break row.unwrap().get::<_, i64>(0),
            }
        };
        assert_eq!(counted, 40);
    });
    site.assert_within_memory("reading the catalog");
}

#[test]
fn open_cursors_over_a_join_stay_within_memory() {
    const KEYS: usize = 15;
    const CLIENTS: usize = 400;
    let mut site = Site::start();
    for first in (0..2000).step_by(100) {
        let ids = format!("generate_series({first}, {first} + 99) n");
        site.run(&format!("INSERT INTO stories SELECT n, 0, repeat('x', 15000) FROM {ids}"));
    }
    let open = |nth: usize| {
        let declare = |number: usize| {
            let first = (4 * nth + number) * KEYS % (2000 - KEYS);
            format!(
                "DECLARE c{number} CURSOR FOR SELECT length(repeat(title, 40))
                 FROM generate_series({first}, {first} + {KEYS} - 1) k JOIN stories ON id = k; FETCH 1 FROM c{number};"
            )
        };
        let mut client = site.cluster.workers[0].connect().unwrap();
        let sql = format!("BEGIN; {}", String::from_iter((0..4).map(declare)));
        // A full worker refuses a statement, at once or after it has waited for room.
        let Some(code) = code_of(&mut client, &sql) else { return Some(client) };
        assert!(["53200", "57P03"].contains(&code.code()), "{code:?}");
        None
    };
    let mut clients = Vec::from_iter((0..CLIENTS).map_while(open));
    assert!(clients.len() >= 10, "{}", clients.len());
    // The rest press the full worker together, since each may wait long for its refusal.
    std::thread::scope(|scope| {
        let rest =
            Vec::from_iter((clients.len()..CLIENTS).map(|nth| scope.spawn(move || open(nth))));
        clients.extend(rest.into_iter().filter_map(|it| it.join().unwrap()));
    });
    site.assert_within_memory("holding cursors open");
}

#[test]
fn writes_that_fit_one_at_a_time_wait_for_each_other() {
    let site = Site::start();
    site.in_parallel(12, |index, client| {
        let sql = format!("INSERT INTO votes SELECT {index}, n FROM generate_series(1, 12000) n");
        client.batch_execute(&sql).unwrap();
    });
    site.assert_within_memory("taking turns");
}

#[test]
fn statements_too_large_for_the_node_are_refused_within_memory() {
    let mut site = Site::start();
    let long_text = format!("INSERT INTO stories VALUES (1, 1, '{}')", "x".repeat(7 << 20));
    let many_rows = format!("INSERT INTO votes VALUES (0, 0){}", ", (0, 0)".repeat(150_000));
    let generated = "INSERT INTO votes SELECT n, n FROM generate_series(1, 5000000) n".to_owned();
    for sql in [long_text, many_rows, generated] {
        site.in_parallel(3, |_, client| {
            let error = client.batch_execute(&sql).unwrap_err();
            assert_eq!(error.code(), Some(&SqlState::OUT_OF_MEMORY), "{error:?}");
            assert_eq!(text_rows(client, "SELECT count(*) FROM votes"), ["0"]);
        });
        site.assert_within_memory(&format!("refusing {}", &sql[..36]));
    }
    site.add_stories(2000);
}

const FRONT_PAGE: &str = "
    SELECT s.id, a.name, count(v.account_id) AS votes, s.title
    FROM stories s JOIN authors a ON a.id = s.author_id LEFT JOIN votes v ON v.story_id = s.id
    GROUP BY s.id, a.name, s.title ORDER BY votes DESC, s.id LIMIT 10";

#[test]
fn whole_views_over_several_times_the_memory_are_right_under_writes() {
    const STORIES: i64 = 300_000;
    let mut site = Site::start();
    site.run("CREATE TABLE authors (id bigint PRIMARY KEY, name text NOT NULL)");
    site.run("INSERT INTO authors SELECT n, 'author ' || n FROM generate_series(0, 99) n");
    site.run(STORY_VOTES);
    site.add_stories(STORIES);
    site.run(&format!("CREATE MATERIALIZED VIEW front_page AS {FRONT_PAGE}"));
    site.assert_within_memory("building the front page");

    let top = |site: &mut Site| {
        text_rows(&mut site.client, "SELECT id, name, votes FROM front_page LIMIT 2")
    };
    assert_eq!(top(&mut site), ["1 author 1 1", "3 author 3 1"]);
    let one_off_reads = site.metric("weir_one_off_reads_total");
    for round in 1..=20 {
        let (story, author) = (round * 14_002, round * 2);
        site.run(&format!(
            "INSERT INTO votes SELECT n, {story} FROM generate_series(0, {round}) n"
        ));
        assert_eq!(top(&mut site)[0], format!("{story} author {author} {}", round + 1));
        site.run(&format!("UPDATE authors SET name = 'renamed' WHERE id = {author}"));
        assert_eq!(top(&mut site)[0], format!("{story} renamed {}", round + 1));
    }
    site.run("DELETE FROM stories WHERE id = 280040");
    assert_eq!(top(&mut site), ["266038 renamed 20", "252036 renamed 19"]);
    assert_eq!(site.metric("weir_one_off_reads_total"), one_off_reads, "the view was not kept");
    site.assert_within_memory("keeping the front page");

    // This one's result is as large as the table, so it is kept on the disk.
    site.run("CREATE MATERIALIZED VIEW by_end WITH (key = 'tail') AS SELECT split_part(title, ':', 2) AS tail, id, title FROM stories");
    for id in [123_456, 234_567] {
        let read = format!("SELECT id FROM by_end WHERE tail = '{id}'");
        assert_eq!(text_rows(&mut site.client, &read), [id.to_string()]);
        site.run(&format!("DELETE FROM stories WHERE id = {id}"));
        assert_eq!(text_rows(&mut site.client, &read), [""; 0]);
    }
    assert_eq!(site.metric("weir_one_off_reads_total"), one_off_reads, "the view was not kept");
    site.assert_within_memory("reading a view that does not fit");
}

#[test]
fn more_groups_than_fit_in_memory_are_kept_up_to_date() {
    const GROUPS: i64 = 100_000;
    const NAME: &str = "repeat(md5((story_id % 100000)::text), 8)";
    let mut site = Site::start();
    for first in (0..2 * GROUPS).step_by(5000) {
        site.run(&format!(
            "INSERT INTO votes SELECT n, n FROM generate_series({first}, {first} + 4999) n"
        ));
    }
    let groups =
        format!("SELECT min(story_id) AS id, count(*) AS votes, {NAME} FROM votes GROUP BY 3");
    site.assert_within_memory("loading votes");
    site.run(&format!("CREATE MATERIALIZED VIEW tally WITH (key = 'id') AS {groups}"));
    site.assert_within_memory("building many groups");
    site.run(&format!("CREATE MATERIALIZED VIEW top AS {groups} ORDER BY 2 DESC, 1 LIMIT 2"));
    site.run(
        "CREATE MATERIALIZED VIEW last AS
         SELECT -story_id AS n FROM votes UNION ALL SELECT -account_id FROM votes ORDER BY 1 LIMIT 1",
    );
    let one_off_reads = site.metric("weir_one_off_reads_total");
    for round in 1..=10 {
        let story = round * 9001;
        site.run(&format!(
            "INSERT INTO votes SELECT -n, {story} FROM generate_series(1, {round}) n"
        ));
        site.run(&format!("DELETE FROM votes WHERE account_id = {}", 2 * GROUPS - round));
        let mut read = |sql: &str| text_rows(&mut site.client, sql);
        let tally = |id| format!("SELECT votes FROM tally WHERE id = {id}");
        assert_eq!(read(&tally(story)), [(2 + round).to_string()]);
        assert_eq!(read(&tally(GROUPS - round)), ["1"]);
        assert_eq!(read("SELECT id FROM top ORDER BY votes DESC LIMIT 1"), [story.to_string()]);
        assert_eq!(read("SELECT n FROM last"), [(round + 1 - 2 * GROUPS).to_string()]);
    }
    assert_eq!(site.metric("weir_one_off_reads_total"), one_off_reads, "a view was not kept");
    site.assert_within_memory("keeping many groups");
}

#[test]
fn a_write_into_many_indexes_is_applied_within_memory_and_survives_a_restart() {
    let mut site = Site::start();
    let columns = Vec::from_iter((0..24).map(|n| format!("c{n}")));
    let definitions = columns.join(" int DEFAULT 1, ");
    site.run(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, body text, {definitions} int DEFAULT 1)"
    ));
    columns.iter().for_each(|column| site.run(&format!("CREATE INDEX ON t ({column})")));
    site.run(
        "INSERT INTO t (id, body) SELECT n, repeat('x', 4000) FROM generate_series(1, 1000) n",
    );
    // The keys of one index change, those of the others stay, and some rows leave all.
    site.run(
        "BEGIN; DELETE FROM t WHERE id % 10 = 0; UPDATE t SET c3 = 2 WHERE id <= 400;
         UPDATE t SET id = -id WHERE id BETWEEN 401 AND 500; COMMIT",
    );
    let counts = "SELECT (SELECT count(*) FROM t WHERE c3 = 1), (SELECT count(*) FROM t WHERE c3 = 2),
                         (SELECT sum(c3) FROM t WHERE c9 = 1), (SELECT count(*) FROM t WHERE id < 0)";
    assert_eq!(text_rows(&mut site.client, counts), ["540 360 1260 90"]);
    site.assert_within_memory("applying");

    site.cluster.workers[0].kill().unwrap();
    site.cluster.workers[0].start().unwrap();
    let read = || Ok(site.cluster.workers[0].connect()?.query_one(counts, &[])?.get(2));
    assert_eq!(weir_harness::wait_for::<i64>("the restart", read).unwrap(), 1260);
    site.assert_within_memory("restarting");
}

#[test]
fn the_largest_writes_keep_voters_within_memory_through_catching_up_and_restarts() {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let options = Options { memory: "1GiB".to_owned(), voters: 3, workers: 3, ..options };
    let mut cluster = Cluster::start(options).unwrap();
    let small = format!("{MEMORY_MIB}MiB");
    cluster.voters.iter_mut().for_each(|voter| voter.restart_with_memory(&small).unwrap());
    let run = |cluster: &Cluster, worker: usize, sql: &str| {
        let run = || Ok(cluster.workers[worker].connect()?.batch_execute(sql)?);
        weir_harness::wait_for(sql, run).unwrap();
    };
    let write_at_once = |cluster: &Cluster, round: usize| {
        scope(|scope| {
            for worker in 0..3 {
                let first = (3 * round + worker) * 1000;
                let rows = format!(
                    "SELECT n, repeat('x', 100000) FROM generate_series({first}, {first} + 179) n"
                );
                let sql = format!("INSERT INTO t {rows} ON CONFLICT DO NOTHING");
                scope.spawn(move || run(cluster, worker, &sql));
            }
        });
    };
    let assert_within_memory = |cluster: &Cluster| {
        cluster.wait_healthy().unwrap();
        for voter in &cluster.voters {
            let peak_mib = voter.peak_resident_bytes().unwrap() >> 20;
            assert!(peak_mib < MEMORY_MIB, "{} took {peak_mib} MiB", voter.name());
        }
    };
    run(&cluster, 0, "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, body text)");
    write_at_once(&cluster, 0);
    assert_within_memory(&cluster);

    cluster.voters[2].kill().unwrap();
    write_at_once(&cluster, 1);
    cluster.voters[2].start().unwrap();
    write_at_once(&cluster, 2);
    assert_within_memory(&cluster);
}

/// One voter and two workers, with plenty of memory.
fn roomy_cluster() -> Cluster {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    Cluster::start(Options { memory: "1GiB".to_owned(), voters: 1, workers: 2, ..options }).unwrap()
}

fn code_of(client: &mut Client, sql: &str) -> Option<SqlState> {
    client.batch_execute(sql).err().map(|error| error.code().expect("the server's").clone())
}

#[test]
fn the_smallest_node_sets_the_limit_on_a_transaction() {
    let notes =
        |rows| format!("SELECT n, repeat(md5(n::text), 300) FROM generate_series(1, {rows}) n");
    let large = format!("INSERT INTO notes {}", notes(2500));
    let mut cluster = roomy_cluster();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("CREATE TABLE notes (id int PRIMARY KEY, body text)").unwrap();
    let is_refused = |client: &mut Client| {
        // The log has the limit by the time that this has been through it.
        weir_harness::wait_for("a write", || Ok(client.batch_execute("TRUNCATE notes")?)).unwrap();
        let code = code_of(client, &large);
        assert!(code.iter().all(|code| *code == SqlState::PROGRAM_LIMIT_EXCEEDED), "{code:?}");
        code.is_some()
    };
    let comes_to_be = |client: &mut Client, wanted: bool| {
        let holds = || (is_refused(client) == wanted).then_some(()).context("not yet");
        weir_harness::wait_for("the limit to change", holds).unwrap();
    };
    assert!(!is_refused(&mut client));

    cluster.voters[0].restart_with_memory("128MiB").unwrap();
    comes_to_be(&mut client, true);
    cluster.voters[0].restart_with_memory("1GiB").unwrap();
    comes_to_be(&mut client, false);
    cluster.workers[1].restart_with_memory("128MiB").unwrap();
    comes_to_be(&mut client, true);

    // A write that fits is not failed by its views, and a COPY is staged instead.
    let view = "CREATE MATERIALIZED VIEW bodies AS SELECT body, count(*) FROM notes GROUP BY body";
    client.batch_execute(view).unwrap();
    client.batch_execute(&format!("INSERT INTO notes {}", notes(1000))).unwrap();
    client.batch_execute("DROP MATERIALIZED VIEW bodies; TRUNCATE notes").unwrap();
    let mut copy = client.copy_in("COPY notes FROM STDIN").unwrap();
    (0..2500).for_each(|id| writeln!(copy, "{id}\t{}", "x".repeat(9600)).unwrap());
    assert_eq!(copy.finish().unwrap(), 2500);

    // A new leader knows of a small worker that it has never heard from.
    cluster.wait_healthy().unwrap();
    cluster.workers[1].kill().unwrap();
    cluster.voters[0].restart_with_memory("1GiB").unwrap();
    cluster.force_past(&cluster.workers[1]).unwrap();
    assert!(is_refused(&mut client));
}

#[test]
fn a_staged_row_is_no_larger_than_a_transaction_could_delete() {
    let mut cluster = roomy_cluster();
    cluster.voters[0].restart_with_memory("128MiB").unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    let table = "CREATE TABLE IF NOT EXISTS notes (id int PRIMARY KEY, body text)";
    weir_harness::wait_for("a write", || Ok(client.batch_execute(table)?)).unwrap();
    let large = "INSERT INTO notes VALUES (0, repeat('x', 20 << 20))";
    let refusal = || {
        client.batch_execute("TRUNCATE notes")?;
        code_of(&mut client, large).filter(is_over_limit).context("not yet")
    };
    weir_harness::wait_for("the limit to change", refusal).unwrap();
    client.batch_execute("SET weir.copy = 'staged'").unwrap();
    let load = |client: &mut Client, line: String| {
        let mut copy = client.copy_in("COPY notes FROM STDIN").unwrap();
        writeln!(copy, "{line}").unwrap();
        copy.finish().map_err(|error| error.code().expect("the server's").clone())
    };
    let [large, fitting, added] = [40, 38, 1].map(|halves| "x".repeat(halves << 19));
    assert_eq!(load(&mut client, format!("1\t{large}")), Err(SqlState::PROGRAM_LIMIT_EXCEEDED));
    assert_eq!(load(&mut client, format!("1\t{fitting}")), Ok(1));
    assert_eq!(client.execute("DELETE FROM notes WHERE id = 1", &[]).unwrap(), 1);

    // A row that has grown by an added column can still be restored.
    client.batch_execute(&format!("ALTER TABLE notes ADD more text DEFAULT '{added}'")).unwrap();
    assert_eq!(load(&mut client, format!("2\t{fitting}\t{added}")), Ok(1));
}

/// A twentieth of what a worker of 128 MiB has beyond 32, less a little for the other columns.
const LARGEST_VALUE_BYTES: usize = (96 << 20) / 20 - 32;

fn copy_line(client: &mut Client, table: &str, line: &str) -> Result<u64, SqlState> {
    let mut copy = client.copy_in(&format!("COPY {table} FROM STDIN")).unwrap();
    line.as_bytes().chunks(64 << 10).for_each(|chunk| copy.write_all(chunk).unwrap());
    copy.finish().map_err(|error| error.code().expect("the server's").clone())
}

#[test]
fn the_smallest_worker_sets_the_limit_on_a_row_but_strands_none() {
    let mut cluster = roomy_cluster();
    let mut client = cluster.workers[0].connect().unwrap();
    let insert = |id, bytes| format!("INSERT INTO notes VALUES ({id}, 0, repeat('x', {bytes}))");
    client.batch_execute("CREATE TABLE notes (id int PRIMARY KEY, n int, body text)").unwrap();
    client.batch_execute(&insert(0, 8 << 20)).unwrap();
    cluster.workers[1].restart_with_memory("128MiB").unwrap();
    let refusal = || {
        client.batch_execute("DELETE FROM notes WHERE id = 1")?;
        code_of(&mut client, &insert(1, LARGEST_VALUE_BYTES + 64))
            .filter(is_over_limit)
            .context("not yet")
    };
    weir_harness::wait_for("the limit to change", refusal).unwrap();
    client.batch_execute(&insert(1, LARGEST_VALUE_BYTES)).unwrap();
    let line = format!("2\t0\t{}", "x".repeat(LARGEST_VALUE_BYTES + 64));
    for way in ["RESET weir.copy", "SET weir.copy = 'staged'"] {
        client.batch_execute(way).unwrap();
        assert_eq!(copy_line(&mut client, "notes", &line), Err(SqlState::PROGRAM_LIMIT_EXCEEDED));
    }

    // A row from before may stay as large, and a default does not count.
    assert_eq!(text_rows(&mut client, "SELECT length(body) FROM notes WHERE id = 0"), ["8388608"]);
    let grown = code_of(&mut client, "UPDATE notes SET body = body || 'x' WHERE id = 0");
    assert_eq!(grown, Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
    client.batch_execute(&format!("ALTER TABLE notes ADD more text DEFAULT '{:99}'", "")).unwrap();
    for id in 0..2 {
        assert_eq!(client.execute("UPDATE notes SET n = 1 WHERE id = $1", &[&id]).unwrap(), 1);
    }
    assert_eq!(client.execute("DELETE FROM notes", &[]).unwrap(), 2);
}

#[test]
fn a_materialization_may_have_a_row_that_no_table_could() {
    let mut site = Site::start();
    let create = |name: &str, times| {
        format!(
            "CREATE MATERIALIZED VIEW {name} AS SELECT repeat(title, {times}) AS long, count(*) AS n
             FROM stories GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
        )
    };
    site.run(&create("followed", 5100));
    site.run("INSERT INTO stories VALUES (1, 1, repeat('x', 1000))");
    site.run(&create("built", 5101));
    for (view, expected) in [("followed", "5100000 1"), ("built", "5101000 1")] {
        let read = format!("SELECT length(long), n FROM {view}");
        assert_eq!(text_rows(&mut site.client, &read), [expected]);
    }
}

#[test]
fn large_pages_wait_for_room_and_give_the_same_answers() {
    const ROWS: usize = 48;
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let options = Options { memory: format!("{MEMORY_MIB}MiB"), voters: 1, workers: 4, ..options };
    let cluster = Cluster::start(options).unwrap();
    let client = cluster.workers[0].connect().unwrap();
    let mut site = Site { cluster, client };
    site.run("CREATE TABLE t (id int PRIMARY KEY, body text)");
    // Every third row is small, so that some pages come at once.
    let length = |id: usize| if id.is_multiple_of(3) { 1 } else { 1_500_000 + id };
    (0..ROWS).for_each(|id| {
        site.run(&format!("INSERT INTO t VALUES ({id}, repeat('x', {}))", length(id)))
    });
    let expected = Vec::from_iter((0..ROWS).map(|id| format!("{id} {}", length(id))));

    let first = text_rows(&mut site.client, "SELECT id, length(body) FROM t ORDER BY id LIMIT 5");
    assert_eq!(first, expected[..5]);
    let mut all = text_rows(&mut site.client, "SELECT id, body FROM t");
    all.sort_by_key(|row| row.split_once(' ').unwrap().0.parse::<usize>().unwrap());
    let measure =
        |row: &String| row.split_once(' ').map(|(id, body)| format!("{id} {}", body.len()));
    assert_eq!(Vec::from_iter(all.iter().filter_map(measure)), expected);
    site.in_parallel(2 * ROWS, |index, client| {
        let read = format!(
            "SET weir.consistency = 'strict'; SELECT id, length(body) FROM t WHERE id = {}",
            index % ROWS
        );
        assert_eq!(text_rows(client, &read), [expected[index % ROWS].clone()]);
    });
    assert!(site.metric("weir_store_pages_withheld_total") > 0);
}

#[test]
fn the_largest_row_key_and_transaction_survive_a_restart_a_lost_disk_and_a_restore() {
    const WEIR: &str = env!("CARGO_BIN_EXE_weir");
    const TOTALS: &str = "SET weir.consistency = 'strict';
        SELECT md5(body) FROM wide UNION ALL SELECT md5(name) FROM named UNION ALL SELECT count(*)::text FROM many ORDER BY 1";
    let start = || {
        let memory = format!("{MEMORY_MIB}MiB");
        let options = Options { memory, voters: 1, workers: 3, threads: 2, ..Options::new(WEIR) };
        let cluster = Cluster::start(options).unwrap();
        Site { client: cluster.workers[0].connect().unwrap(), cluster }
    };
    let mut site = start();
    site.run(
        "CREATE TABLE wide (id int PRIMARY KEY, n int, body text); CREATE INDEX ON wide (n);
         CREATE TABLE named (name text PRIMARY KEY); CREATE TABLE many (id int PRIMARY KEY, body text)",
    );
    // Each goes down from a size that is refused to the first that is not.
    let mut largest = |mut size: usize, sql: &str| {
        let mut refusals = 0;
        while let Some(code) = code_of(&mut site.client, &sql.replace('#', &size.to_string())) {
            assert!(is_over_limit(&code) || code == SqlState::OUT_OF_MEMORY, "{code:?}");
            (size, refusals) = (size - size / 16, refusals + 1);
        }
        assert!(refusals > 0, "{sql}");
    };
    largest(LARGEST_VALUE_BYTES + 64, "INSERT INTO wide VALUES (1, 1, repeat('x', #))");
    largest(LARGEST_VALUE_BYTES + 64, "INSERT INTO named VALUES (repeat('x', #))");
    largest(
        205,
        "INSERT INTO many SELECT n, repeat('x', 100000) || n FROM generate_series(1, #) n",
    );
    let expected = text_rows(&mut site.client, TOTALS);
    let check = |site: &mut Site, doing| {
        site.cluster.wait_healthy().unwrap();
        site.client = site.cluster.workers[1].connect().unwrap();
        assert_eq!(text_rows(&mut site.client, TOTALS), expected, "{doing}");
        site.assert_within_memory(doing);
    };
    check(&mut site, "writing");

    let Cluster { voters, workers, .. } = &mut site.cluster;
    voters.iter_mut().chain(&mut *workers).for_each(|node| node.kill().unwrap());
    voters.iter_mut().chain(&mut *workers).for_each(|node| node.start().unwrap());
    check(&mut site, "restarting");

    let worker = &mut site.cluster.workers[1];
    worker.kill().unwrap();
    std::fs::remove_dir_all(worker.dir()).unwrap();
    worker.start().unwrap();
    worker.wait_ready().unwrap();
    check(&mut site, "replacing a disk");

    let folder = tempfile::tempdir().unwrap();
    for (verb, site) in [("backup", &mut site), ("restore", &mut start())] {
        let url = format!("--url=postgresql://weir@{}/weir", site.cluster.workers[0].sql());
        let output = Command::new(WEIR).arg(verb).arg(folder.path()).arg(url).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        check(site, verb);
    }
}

#[test]
fn rows_whose_text_is_many_times_their_size_are_backed_up_and_restored() {
    const WEIR: &str = env!("CARGO_BIN_EXE_weir");
    let start = || {
        let memory = format!("{MEMORY_MIB}MiB");
        let options = Options { memory, voters: 1, workers: 1, threads: 2, ..Options::new(WEIR) };
        let cluster = Cluster::start(options).unwrap();
        Site { client: cluster.workers[0].connect().unwrap(), cluster }
    };
    let length = LARGEST_VALUE_BYTES - 64;
    let many = |value| format!("(SELECT array_agg({value}) FROM generate_series(1, 5000))");
    let values = [
        ("text", format!("repeat(chr(10), {length})")),
        ("bytea", format!("repeat(chr(1), {length})::bytea")),
        ("bytea[]", format!("ARRAY[repeat(chr(1), {length})::bytea]")),
        ("text[]", format!("ARRAY[repeat('\\', {length}), NULL]")),
        ("jsonb", format!("jsonb_build_array(jsonb_build_array(repeat(chr(1), {length})))")),
        ("jsonb[]", format!("ARRAY[to_jsonb(repeat('\\', {length} / 2))]")),
        ("numeric[]", many("1e-16000")),
        ("char(20000)[]", many("'x'::text")),
    ];
    let mut site = start();
    for (number, (ty, value)) in values.iter().enumerate() {
        site.run(&format!("CREATE TABLE t{number} (id int PRIMARY KEY, body {ty}, n int UNIQUE)"));
        site.run(&format!("INSERT INTO t{number} VALUES (1, {value}, 1), (2, NULL, 2)"));
    }
    let (folder, mut fresh) = (tempfile::tempdir().unwrap(), start());
    for (verb, site) in [("backup", &mut site), ("restore", &mut fresh)] {
        let url = format!("--url=postgresql://weir@{}/weir", site.cluster.workers[0].sql());
        let output = Command::new(WEIR).arg(verb).arg(folder.path()).arg(url).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        site.assert_within_memory(verb);
    }
    for (number, (ty, value)) in values.iter().enumerate() {
        let same = format!("SELECT n FROM t{number} WHERE body = ({value})::{ty}");
        assert_eq!(text_rows(&mut fresh.client, &same), ["1"], "{ty}");
    }
    fresh.run("CREATE ROLE loader LOGIN; GRANT ALL ON t0 TO loader");
    let url = format!("postgresql://loader@{}/weir", fresh.cluster.workers[0].sql());
    let mut loader = Client::connect(&url, postgres::NoTls).unwrap();
    let copy = "COPY t0 FROM STDIN (weir_compact)";
    assert_eq!(code_of(&mut loader, copy), Some(SqlState::INSUFFICIENT_PRIVILEGE));
}

/// An element takes many times more to hold than to store, so it is memory that limits such a row.
#[test]
fn the_longest_arrays_that_a_worker_accepts_are_backed_up_and_restored() {
    const WEIR: &str = env!("CARGO_BIN_EXE_weir");
    let start = || {
        let memory = format!("{MEMORY_MIB}MiB");
        let options = Options { memory, voters: 1, workers: 1, threads: 2, ..Options::new(WEIR) };
        let cluster = Cluster::start(options).unwrap();
        Site { client: cluster.workers[0].connect().unwrap(), cluster }
    };
    let elements = [("bool", "t"), ("char(32)", "x"), ("interval", "P-1Y-1M-1DT-1S")];
    let (mut site, mut lengths) = (start(), Vec::new());
    for (number, (ty, element)) in elements.iter().enumerate() {
        site.run(&format!("CREATE TABLE t{number} (id int PRIMARY KEY, body {ty}[])"));
        let is_accepted = |&length: &usize| {
            let mut copy = site.client.copy_in(&format!("COPY t{number} FROM STDIN")).unwrap();
            let sent = writeln!(copy, "1\t{{{}}}", vec![*element; length].join(","));
            sent.is_ok() && copy.finish().is_ok()
        };
        let shorter = |length: &usize| Some(length / 20 * 19).filter(|&it| it > 100_000);
        lengths.push(std::iter::successors(Some(700_000), shorter).find(is_accepted).unwrap());
        // Others share its batch.
        let short = format!("'{{{}}}'", [*element; 10_000].join(","));
        (2..60).for_each(|id| site.run(&format!("INSERT INTO t{number} VALUES ({id}, {short})")));
    }
    let (folder, mut fresh) = (tempfile::tempdir().unwrap(), start());
    for (verb, site) in [("backup", &mut site), ("restore", &mut fresh)] {
        let url = format!("--url=postgresql://weir@{}/weir", site.cluster.workers[0].sql());
        let output = Command::new(WEIR).arg(verb).arg(folder.path()).arg(url).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    fresh.assert_within_memory("restore");
    for (number, length) in lengths.iter().enumerate() {
        let summary = format!(
            "SELECT cardinality(body) || ' ' || body[{length}] FROM t{number} WHERE id = 1"
        );
        assert_eq!(text_rows(&mut fresh.client, &summary), text_rows(&mut site.client, &summary));
    }
}

/// Were it limited by the memory that happens to be free, a restore could have less.
#[test]
fn a_row_has_a_fixed_limit_in_memory_which_binds_every_write_but_a_restore() {
    // The statements run on a worker that has room for them, since an update holds a row several times over.
    let mut cluster = roomy_cluster();
    cluster.workers[1].restart_with_memory("128MiB").unwrap();
    let mut site = Site { client: cluster.workers[0].connect().unwrap(), cluster };
    site.run("CREATE TABLE t (id int PRIMARY KEY, flags bool[], document jsonb)");
    // An element takes 24 bytes, and the array 16 more.
    let longest = ((((MEMORY_MIB as usize - 32) << 20) / 15) - 16) / 24;
    let flags = |length| format!("{{{}}}", vec!["t"; length].join(","));
    let (fitting, longer) = (flags(longest), flags(longest + 1));
    let insert = format!("INSERT INTO t VALUES (3, '{longer}')");
    let refusal = || {
        site.client.batch_execute("DELETE FROM t")?;
        code_of(&mut site.client, &insert).filter(is_over_limit).context("not yet")
    };
    weir_harness::wait_for("the limit to change", refusal).unwrap();
    for (id, way) in [(1, "auto"), (11, "staged")] {
        site.run(&format!("SET weir.copy = '{way}'"));
        let mut copy = |id, flags: &str, options| {
            let sql = format!("COPY t (id, flags) FROM STDIN {options}");
            let mut copy = site.client.copy_in(&sql).unwrap();
            writeln!(copy, "{id}\t{flags}").unwrap();
            copy.finish().err().map(|error| error.code().unwrap().clone())
        };
        assert_eq!(copy(id, &longer, ""), Some(SqlState::PROGRAM_LIMIT_EXCEEDED), "{way}");
        assert_eq!(copy(id, &fitting, ""), None, "{way}");
        assert_eq!(copy(id + 1, &longer, "(weir_compact)"), None, "{way}");
    }
    for sql in [&insert, "UPDATE t SET document = '[]' WHERE id = 1"] {
        assert_eq!(code_of(&mut site.client, sql), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
    }
    site.run("UPDATE t SET document = NULL WHERE id = 2");
    site.run("DELETE FROM t WHERE id = 12");
}

#[test]
fn the_limits_on_a_row_bind_a_block_that_makes_its_table_or_its_column() {
    let mut cluster = roomy_cluster();
    cluster.workers[1].restart_with_memory("128MiB").unwrap();
    let mut site = Site { client: cluster.workers[0].connect().unwrap(), cluster };
    let flags = format!("'{{{}}}'", vec!["t"; 300_000].join(","));
    // The first is too large in memory, and the second as it is stored.
    for (ty, large, small) in
        [("bool[]", &*flags, "'{t}'"), ("text", "repeat('x', 5500000)", "'x'")]
    {
        site.run(&format!(
            "DROP TABLE IF EXISTS t, u; CREATE TABLE t (id int PRIMARY KEY, a {ty})"
        ));
        let refusal = || {
            site.client.batch_execute("DELETE FROM t")?;
            let insert = format!("INSERT INTO t VALUES (1, {large})");
            code_of(&mut site.client, &insert).filter(is_over_limit).context("not yet")
        };
        weir_harness::wait_for("the limit to change", refusal).unwrap();
        site.run("INSERT INTO t VALUES (1)");
        for change in [
            format!("CREATE TABLE u (id int PRIMARY KEY, a {ty}); INSERT INTO u VALUES (1, $)"),
            format!("ALTER TABLE t ADD b {ty}; UPDATE t SET b = $"),
            format!("ALTER TABLE t ADD c {ty} CHECK (id > 0); UPDATE t SET c = $"),
        ] {
            let block = |value| format!("BEGIN; {}; COMMIT", change.replace('$', value));
            let code = code_of(&mut site.client, &block(large));
            assert_eq!(code, Some(SqlState::PROGRAM_LIMIT_EXCEEDED), "{change}");
            site.run(&block(small));
        }
    }
}

/// As a restore's must, since the process is often too large for a moment just after a long line has been read.
#[test]
fn a_load_waits_for_room_to_decode_a_line() {
    let mut site = Site::start();
    site.run("CREATE TABLE lists (id int PRIMARY KEY, body bool[]); SET weir.copy = 'staged'");
    let mut hog = site.cluster.workers[0].connect().unwrap();
    let sort = "SELECT lpad(n::text, 1000) FROM generate_series(1, 26000) n ORDER BY 1";
    hog.batch_execute(&format!("BEGIN; DECLARE sorted CURSOR FOR {sort}; FETCH sorted")).unwrap();
    scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(std::time::Duration::from_secs(3));
            hog.batch_execute("ROLLBACK").unwrap();
        });
        let mut copy = site.client.copy_in("COPY lists FROM STDIN").unwrap();
        for id in 0..3000 {
            let length = if id == 1500 { 270_000 } else { 1 };
            writeln!(copy, "{id}\t{{{}}}", vec!["t"; length].join(",")).unwrap();
        }
        assert_eq!(copy.finish().unwrap(), 3000);
    });
    let summary = "SELECT count(*), sum(cardinality(body)) FROM lists";
    assert_eq!(text_rows(&mut site.client, summary), ["3000 272999"]);
}

fn is_over_limit(code: &SqlState) -> bool {
    *code == SqlState::PROGRAM_LIMIT_EXCEEDED
}

#[test]
fn long_numbers_can_be_indexed_at_any_time_and_then_deleted() {
    let mut site = Site::start();
    site.run("CREATE TABLE bids (id int PRIMARY KEY, amount numeric, note numeric, doc jsonb)");
    site.run("CREATE INDEX ON bids (amount); CREATE INDEX ON bids (doc)");
    let insert = |column, value, rows| {
        format!("INSERT INTO bids (id, {column}) SELECT n, {value} FROM generate_series({rows}) n")
    };
    for (column, value) in [("amount", "1e9999 + n"), ("doc", "jsonb_build_array(1e9999 + n)")] {
        site.run(&insert(column, value, "1, 600"));
        let last = format!(
            "SELECT id FROM bids WHERE {column} IS NOT NULL ORDER BY {column} DESC LIMIT 2"
        );
        assert_eq!(text_rows(&mut site.client, &last), ["600", "599"], "{column}");
        site.run("DELETE FROM bids");
    }
    site.run(&insert("note", "1e9999 + n", "1, 600"));
    site.run(&insert("amount", "1e131071 + n", "601, 603"));
    site.run("CREATE INDEX ON bids (note)");
    let found = "SELECT id FROM bids WHERE note = 1e9999 + 7.00";
    assert_eq!(text_rows(&mut site.client, found), ["7"]);
    site.run("DELETE FROM bids");
}

#[test]
fn long_fractions_can_be_indexed_found_and_deleted_like_other_values() {
    let mut site = Site::start();
    site.run("CREATE TABLE bids (id int PRIMARY KEY, amount numeric, notes numeric[], doc jsonb)");
    site.run("CREATE INDEX ON bids (amount); CREATE INDEX ON bids (doc)");
    let (value, rows) = ("1e-9999 + n", "FROM generate_series(1, 600) n");
    for (column, value) in [("amount", value), ("doc", &format!("jsonb_build_array({value})"))] {
        site.run(&format!("INSERT INTO bids (id, {column}) SELECT n, {value} {rows}"));
        let seventh = value.replace("+ n", "+ 7");
        let delete = format!("DELETE FROM bids WHERE {column} = {seventh} RETURNING id");
        assert_eq!(text_rows(&mut site.client, &delete), ["7"]);
        site.run("DELETE FROM bids");
    }
    site.run(&format!("INSERT INTO bids (id, notes) SELECT 0, array_agg({value}) {rows}"));
    site.run("CREATE INDEX ON bids (notes)");
    site.run("DELETE FROM bids");
}

#[test]
fn a_view_whose_groups_do_not_fit_is_computed_a_part_at_a_time() {
    let mut site = Site::start();
    site.add_stories(20_000);
    site.run("CREATE MATERIALIZED VIEW titled AS SELECT title, array_agg(id) AS ids FROM stories GROUP BY title");
    let totals = "SELECT count(*), sum(ids[1]), max(cardinality(ids)) FROM titled";
    assert_eq!(text_rows(&mut site.client, totals), [format!("20000 {} 1", 19_999 * 10_000)]);
}

#[test]
fn a_read_too_large_to_compute_is_not_told_to_retry() {
    let mut site = Site::start();
    site.add_stories(40_000);
    site.run("CREATE MATERIALIZED VIEW shares AS SELECT author_id, sum(100 / (id + 1)) FROM stories GROUP BY 1");
    let read = "SELECT title FROM stories, shares WHERE shares.author_id = 1 ORDER BY title";
    assert_eq!(code_of(&mut site.client, read), Some(SqlState::OUT_OF_MEMORY));
    // The sum of another author cannot be computed, which is nothing to this read.
    site.run("INSERT INTO stories VALUES (-1, 0, '')");
    assert_eq!(code_of(&mut site.client, read), Some(SqlState::OUT_OF_MEMORY));
}

#[test]
fn a_statement_that_would_take_long_to_plan_is_refused() {
    let cluster = roomy_cluster();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(&format!("{TABLES}; {STORY_VOTES}")).unwrap();
    let read = |tests: usize| {
        let tests = Vec::from_iter((0..tests).map(|n| format!("a.id + {n} = b.id")));
        format!("SELECT count(*) FROM story_votes a, story_votes b WHERE {}", tests.join(" AND "))
    };
    assert_eq!(code_of(&mut client, &read(200)), None);
    assert_eq!(code_of(&mut client, &read(5000)), Some(SqlState::STATEMENT_TOO_COMPLEX));
}

#[test]
fn a_line_that_is_far_too_long_is_refused_within_memory() {
    let mut site = Site::start();
    site.add_stories(60_000);
    for mib in [30, 28, 26, 24] {
        site.run("SELECT max(title) FROM stories");
        let line = format!("-1\t0\t{}\n", "x".repeat(mib << 20));
        assert!(copy_line(&mut site.client, "stories", &line).is_err());
    }
    site.assert_within_memory("refusing long lines");
}

#[test]
fn small_rows_with_wide_entries_in_a_computed_index_stay_within_memory() {
    let mut site = Site::start();
    site.run(
        "CREATE MATERIALIZED VIEW last WITH (key = 'author_id') AS
         SELECT author_id, max(repeat(title, 20000)) FROM stories GROUP BY author_id",
    );
    site.run(
        "BEGIN; INSERT INTO stories SELECT n, n % 100, 't' || n FROM generate_series(1000, 2999) n",
    );
    let read = "SELECT left(max, 5) FROM last WHERE author_id = 7";
    assert_eq!(text_rows(&mut site.client, read), ["t2907"]);
    site.assert_within_memory("reading its own rows");
    site.run("COMMIT");
    assert_eq!(text_rows(&mut site.client, read), ["t2907"]);
    site.assert_within_memory("storing wide entries");
}

#[test]
fn an_upquery_of_rows_that_share_a_wide_partner_stays_within_memory() {
    let mut site = Site::start();
    site.run("INSERT INTO stories SELECT n, 0, repeat('x', 500000) FROM generate_series(0, 2) n");
    site.run(
        "CREATE TABLE comments (id bigint PRIMARY KEY, story bigint, topic int);
         CREATE TABLE notes (title text, id bigint, PRIMARY KEY (title, id));
         INSERT INTO comments SELECT n, n % 3, 1 FROM generate_series(100, 999) n",
    );
    let joined = "FROM comments c JOIN stories s ON s.id = c.story";
    for query in [
        format!("SELECT topic, max(c.id || title) AS text {joined} GROUP BY topic"),
        format!(
            "SELECT topic, max(c.id) + count(n.id) || 'x' AS text {joined}
             LEFT JOIN notes n ON n.title = s.title AND n.id = c.id GROUP BY topic"
        ),
        format!(
            "SELECT topic, max(c.id) || title AS text {joined} GROUP BY topic, title, c.id / 100"
        ),
    ] {
        site.run(&format!("CREATE MATERIALIZED VIEW wide WITH (key = 'topic') AS {query}"));
        let read = "SELECT max(left(text, 4)) FROM wide WHERE topic = 1";
        assert_eq!(text_rows(&mut site.client, read), ["999x"]);
        site.assert_within_memory(&query);
        site.run("DROP MATERIALIZED VIEW wide");
    }
}
