//! The same messages go to Weir and to a real PostgreSQL, and the same must come back.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use weir_harness::{Cluster, Postgres};

use crate::client::*;

struct Pair {
    weir: Client,
    oracle: Client,
    differences: Vec<String>,
    _servers: (Cluster, Postgres),
}

impl Pair {
    /// Both servers, with a table `t` of six rows and a view `v` of it, keyed by `grp`.
    fn start() -> Pair {
        let servers = (crate::cluster(), Postgres::start().unwrap());
        let (weir, oracle) =
            (Client::connect(servers.0.workers[0].sql()), Client::connect(servers.1.sql()));
        let mut pair = Pair { weir, oracle, differences: Vec::new(), _servers: servers };
        pair.script(
            "CREATE TABLE t (id bigint PRIMARY KEY, grp int, name text NOT NULL)
             INSERT INTO t VALUES (1, 1, 'a'), (2, 1, 'c'), (3, 1, 'b'), (4, 2, 'd'), (5, 2, 'e'), (6, NULL, 'f')",
        );
        let definition = "AS SELECT grp, id, name FROM t ORDER BY name DESC";
        pair.weir.must(&format!("CREATE MATERIALIZED VIEW v WITH (key = 'grp') {definition}"));
        pair.oracle.must(&format!("CREATE VIEW v {definition}"));
        pair
    }

    fn both(&mut self, frames: &[Frame], readies: usize) {
        let (ours, theirs) =
            (self.weir.exchange(frames, readies), self.oracle.exchange(frames, readies));
        if ours != theirs {
            let sent = frames.concat();
            self.differences
                .push(format!("{}\n  weir: {ours}\n  pg:   {theirs}", sent.escape_ascii()));
        }
    }

    /// One simple query for each line.
    fn script(&mut self, lines: &str) {
        lines.lines().for_each(|line| self.both(&[query(line.trim())], 1));
    }

    fn finish(mut self) {
        self.script("SELECT * FROM t ORDER BY id");
        assert!(self.differences.is_empty(), "{}", self.differences.join("\n"));
    }
}

#[test]
fn the_last_tag_of_a_writing_query_counts_its_last_part() {
    let mut pair = Pair::start();
    let writing = parse(
        "",
        "WITH moved AS (UPDATE t SET grp = 9 RETURNING id) SELECT id FROM moved ORDER BY id",
    );
    pair.both(&[writing, bind("p", "", &[], 0), execute("p", 4), execute("p", 4), sync()], 1);
    pair.finish();
}

#[test]
fn a_locking_portal_skips_the_rows_that_its_transaction_has_changed() {
    let mut pair = Pair::start();
    let locking = "SELECT id, name FROM t ORDER BY id FOR UPDATE";
    pair.script(&format!("PREPARE stored AS {locking}"));
    for text in [locking, "EXECUTE stored"] {
        for first in
            [Some(execute("p", 1)), None].into_iter().take(1 + usize::from(text == locking))
        {
            pair.script("BEGIN");
            let opening = [parse("", text), bind("p", "", &[], 0)].into_iter().chain(first);
            pair.both(&Vec::from_iter(opening.chain([sync()])), 1);
            pair.script("DELETE FROM t WHERE id = 2; UPDATE t SET name = 'new' WHERE id = 3; INSERT INTO t VALUES (7, 1, 'g')");
            pair.both(&[execute("p", 2), sync()], 1);
            pair.script("DELETE FROM t WHERE id = 6");
            pair.both(&[execute("p", 0), sync()], 1);
            pair.script("ROLLBACK");
        }
    }
    pair.finish();
}

#[test]
fn notifications_are_sent_at_commit_once_each_and_in_order() {
    let mut pair = Pair::start();
    pair.script(
        "NOTIFY a, 'too early'
         LISTEN a
         LISTEN a
         NOTIFY A
         NOTIFY \"A\", 'another channel'
         SELECT pg_notify('a', name) FROM t WHERE id = 1
         SELECT pg_notify('a', (n % 2)::text) FROM generate_series(1, 5) n
         SELECT pg_notify('a', NULL)
         SELECT pg_notify(NULL, 'x')
         SELECT pg_notify(repeat('a', 64), 'x')
         SELECT pg_notify('a', repeat('x', 7999))
         SELECT pg_notify('a', repeat('x', 8000))
         NOTIFY a, 'lost'; SELECT 1 / 0
         BEGIN
         NOTIFY a, 'it''s kept'; UPDATE t SET grp = 3 WHERE id = 1
         SAVEPOINT s; NOTIFY a, 'undone'; UNLISTEN a; ROLLBACK TO s
         NOTIFY b, 'before its LISTEN'; LISTEN b
         COMMIT
         BEGIN; LISTEN c; UNLISTEN *; NOTIFY a, 'undone'; ROLLBACK
         NOTIFY c; NOTIFY b; NOTIFY a
         BEGIN READ ONLY; NOTIFY a, 'read only'; COMMIT
         BEGIN; NOTIFY a, 'with a table'; CREATE TABLE u (id int PRIMARY KEY); COMMIT
         BEGIN; NOTIFY a, 'with an index'; CREATE INDEX ON t (name); COMMIT
         NOTIFY a, 'with nothing'; DROP TABLE IF EXISTS nowhere
         WITH new AS (INSERT INTO u VALUES (1) RETURNING id) SELECT pg_notify('a', id::text) FROM new
         NOTIFY a, 'too late'; UNLISTEN a
         NOTIFY b, 'still'
         DISCARD ALL
         NOTIFY b",
    );
    pair.both(&[run("LISTEN a"), run("NOTIFY a, 'in a batch'"), sync()], 1);
    pair.both(&[parse("", "SELECT pg_notify($1, $2)"), call("", &["a", "bound"]), sync()], 1);
    pair.finish();
}

#[test]
fn errors_have_postgresqls_codes_and_change_nothing() {
    let mut pair = Pair::start();
    pair.script(
        "SELEC 1
         SELECT * FROM nowhere
         SELECT nothing FROM t
         SELECT $1
         INSERT INTO t VALUES (7, 1, 'x'), ('seven', 1, 'y')
         INSERT INTO t VALUES (7, true, 'x')
         INSERT INTO t VALUES (7, 1, 'x'), (1, 1, 'y')
         INSERT INTO t VALUES (7, 1, NULL)
         UPDATE t SET grp = 6 / (id - 4)
         INSERT INTO t VALUES (7, 1, 'x'); SELECT 1 / 0; INSERT INTO t VALUES (8, 1, 'y')
         INSERT INTO t VALUES (7, 1, 'x'); SELEC
         DELETE FROM t WHERE id = 99
         ;
         UPDATE t SET name = name || '!' WHERE id = 1 RETURNING name, id",
    );
    pair.script("SELECT pg_backend_pid() > 0\nSELECT corrupt_agg(1)\nSET work_memory = 1");
    for lacking in ["SET geqo = off", "SHOW geqo", "RESET geqo"] {
        assert_eq!(pair.weir.ask(lacking), "ERROR 0A000; ready I");
    }
    pair.finish();
}

#[test]
fn reads_of_a_view_by_its_key() {
    let mut pair = Pair::start();
    let reads = "SELECT * FROM v WHERE grp = 1 ORDER BY name DESC
         SELECT name, id FROM v WHERE 1 = grp ORDER BY name DESC LIMIT 1 OFFSET 1
         SELECT name FROM v WHERE grp = 1 ORDER BY id DESC LIMIT 2
         SELECT id + 1, upper(name) FROM v WHERE grp = 1 AND id > 1 ORDER BY name
         SELECT id FROM v WHERE grp = 1 ORDER BY -id
         SELECT id FROM v WHERE grp IN (2, 1, 2, NULL) ORDER BY name DESC LIMIT 4
         SELECT id FROM v WHERE grp = ANY ('{2,3}') AND grp = 2 ORDER BY id
         SELECT id, name = 'b' FROM v WHERE grp = '1' AND name <= 'b' ORDER BY 1
         SELECT id = 1, count(*) FROM v WHERE grp = 1 GROUP BY id = 1 ORDER BY 1
         SELECT id FROM v WHERE grp = 'one'
         SELECT id FROM v WHERE grp = 10000000000
         SELECT id FROM v WHERE grp = NULL
         SELECT id FROM v WHERE grp IS NULL
         SELECT id FROM v WHERE grp = 2.0 ORDER BY id
         SELECT id FROM v WHERE grp = 1.5 OR grp = 10000000000
         SELECT grp, count(*), max(name) FROM v WHERE grp IN (1, 2, 3) GROUP BY grp ORDER BY 1
         SELECT count(*) FROM v WHERE grp = 3
         SELECT count(*) FROM v
         SELECT id FROM v WHERE grp = 1 LIMIT -1";
    pair.script(reads);
    pair.script("UPDATE t SET grp = 3 - grp WHERE id IN (1, 4)");
    pair.script(reads);
    pair.finish();
}

#[test]
fn transactions_and_savepoints() {
    let mut pair = Pair::start();
    pair.script(
        "COMMIT
         SAVEPOINT a
         BEGIN
         BEGIN
         SELECT id FROM v WHERE grp = 2 ORDER BY id
         SAVEPOINT a
         INSERT INTO t VALUES (7, 2, 'g')
         SELECT id FROM v WHERE grp = 2 ORDER BY id
         WITH once AS (SELECT id, random() AS r FROM t) SELECT count(*) FROM once, once other WHERE once.r = other.r
         SAVEPOINT b
         INSERT INTO t VALUES (8, 2, 'h'), (7, 2, 'again')
         SELECT 1
         ROLLBACK TO b
         SELECT id FROM v WHERE grp = 2 ORDER BY id
         ROLLBACK TO a
         RELEASE b
         ROLLBACK TO a
         DELETE FROM t WHERE id = 4
         COMMIT AND CHAIN
         DELETE FROM t
         SELECT 1 / 0
         COMMIT
         START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY
         SHOW transaction_read_only
         DELETE FROM t
         ROLLBACK
         BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE
         ROLLBACK
         BEGIN READ ONLY; SET TRANSACTION READ WRITE; SET TRANSACTION READ ONLY; SELECT count(*) FROM t
         SET TRANSACTION READ WRITE
         ROLLBACK
         BEGIN READ ONLY; SAVEPOINT a; SET transaction_read_only = off
         ROLLBACK
         BEGIN; SELECT count(*) FROM t; SAVEPOINT a; SET TRANSACTION READ ONLY; ROLLBACK TO a; SET TRANSACTION READ WRITE
         ROLLBACK
         INSERT INTO t VALUES (9, 9, 'i'); BEGIN; INSERT INTO t VALUES (10, 9, 'j')
         ROLLBACK
         INSERT INTO t VALUES (11, 9, 'k'); COMMIT; INSERT INTO t VALUES (12, 9, 'l'); SELECT 1 / 0
         BEGIN; CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1); SELECT * FROM u; ROLLBACK
         SELECT * FROM u
         CREATE TABLE u (id serial PRIMARY KEY, n int); INSERT INTO u (n) VALUES (1), (2)
         INSERT INTO u (n) VALUES (3) RETURNING id
         SELECT * FROM u ORDER BY id",
    );
    pair.finish();
}

#[test]
fn settings_and_sql_level_statements() {
    let mut pair = Pair::start();
    pair.script(
        "SET application_name = 'one'
         BEGIN; SET application_name = 'two'; SET LOCAL statement_timeout = '90s'; SHOW statement_timeout
         ROLLBACK
         SHOW statement_timeout
         SET LOCAL statement_timeout = 5
         SET statement_timeout = 'soon'
         SET no_such_thing = 1
         SET datestyle = 'ISO'; SHOW datestyle
         SET app.user_id = '7'; SELECT current_setting('app.user_id')
         RESET ALL
         PREPARE p (int) AS SELECT id FROM v WHERE grp = $1 ORDER BY id
         PREPARE p AS SELECT 1
         EXECUTE p (1 + 1)
         DEALLOCATE p
         EXECUTE p (1)
         DISCARD ALL",
    );
    pair.finish();
}

#[test]
fn the_extended_protocol() {
    let mut pair = Pair::start();
    let read = parse("read", "SELECT id, name FROM v WHERE grp = $1 ORDER BY id");
    let write = parse("write", "INSERT INTO t VALUES ($1, 3, $2)");
    pair.both(&[read.clone(), write, describe(b'S', "read"), describe(b'S', "write"), sync()], 1);
    pair.both(&[read, sync()], 1);
    pair.both(
        &[bind("", "read", &["1"], 1), describe(b'P', ""), execute("", 0), execute("", 0), sync()],
        1,
    );
    pair.both(
        &[
            bind("p", "read", &["1"], 0),
            execute("p", 2),
            call("read", &["2"]),
            execute("p", 2),
            sync(),
        ],
        1,
    );
    pair.both(&[execute("p", 0), sync(), call("nothing", &[]), sync()], 2);
    pair.both(
        &[call("read", &[]), sync(), call("read", &["one"]), call("read", &["1"]), sync()],
        2,
    );
    pair.both(&[run(""), sync(), run("SELECT 1; SELECT 2"), sync()], 2);
    // The writes before a Sync stand or fall together, and reads among them see them.
    let (seven, eight) = (call("write", &["7", "g"]), call("write", &["8", "h"]));
    pair.both(&[seven.clone(), call("read", &["3"]), seven.clone(), eight.clone(), sync()], 1);
    pair.both(
        &[
            call("read", &["3"]),
            seven,
            frame(b'H', &[]),
            eight,
            sync(),
            call("read", &["3"]),
            sync(),
        ],
        2,
    );
    let pipeline: Vec<Frame> =
        (0..300).flat_map(|key| [call("read", &[&(key % 40).to_string()]), sync()]).collect();
    pair.both(&pipeline, 300);
    // Writes with a Sync each stand or fall alone, in order.
    let ids = ["20", "21", "20", "bad", "22", "23", "1", "24"];
    let pipeline = ids.map(|id| [call("write", &[id, "lone"]), sync()].concat());
    pair.both(&[pipeline.concat(), call("read", &["3"]), sync()], ids.len() + 1);
    // A portal outlives a Sync inside a block.
    pair.both(
        &[
            run("BEGIN"),
            parse("", "SELECT * FROM t ORDER BY id"),
            bind("p", "", &[], 0),
            execute("p", 3),
            sync(),
        ],
        1,
    );
    pair.both(
        &[
            execute("p", 3),
            sync(),
            frame(b'C', &[b"Pp\0"]),
            execute("p", 3),
            sync(),
            run("END"),
            sync(),
        ],
        3,
    );
    // Prepared statements follow the catalog for as long as their description holds.
    pair.both(&[parse("all", "SELECT * FROM t WHERE id = 1"), sync()], 1);
    pair.script("ALTER TABLE t ADD COLUMN extra int");
    pair.both(&[call("write", &["9", "i"]), sync(), call("read", &["3"]), sync()], 2);
    assert!(pair.weir.exchange(&[call("all", &[]), sync()], 1).contains("ERROR 0A000"));
    pair.finish();
}

#[test]
fn a_failed_transaction_describes_only_what_returns_no_rows() {
    let mut pair = Pair::start();
    pair.both(&[parse("read", IDS), parse("write", "DELETE FROM t WHERE id = $1"), sync()], 1);
    let portals = [bind("read", "read", &[], 0), bind("write", "write", &["1"], 0)].concat();
    pair.both(&[run("BEGIN"), portals, sync(), run("SELECT nothing"), sync()], 2);
    for kind in *b"SP" {
        for name in ["read", "write", "missing"] {
            pair.both(&[describe(kind, name), sync()], 1);
        }
    }
    let describes = [describe(b'S', ""), bind("", "", &[], 0), describe(b'P', "")].concat();
    pair.both(&[parse("", "ROLLBACK"), describes, execute("", 0), sync()], 1);
    pair.finish();
}

#[test]
fn an_empty_portal_runs_again_and_a_suspended_write_counts_its_last_part() {
    let mut pair = Pair::start();
    for portal in ["", "p"] {
        pair.both(&[open(portal, " "), execute(portal, 0), execute(portal, 1), sync()], 1);
    }
    for (write, first) in [
        ("INSERT INTO t SELECT id + 10, 7, name FROM t RETURNING grp", 4),
        ("UPDATE t SET name = 'x' WHERE grp = 7 RETURNING grp", 6),
        ("WITH u AS (UPDATE t SET name = 'y' WHERE grp = 7 RETURNING grp) TABLE u", 5),
        ("DELETE FROM t WHERE grp = 7 RETURNING grp", 1),
    ] {
        let parts = [execute("p", first), execute("p", 0), execute("p", 0)].concat();
        pair.both(&[open("p", write), parts, sync()], 1);
    }
    pair.finish();
}

#[test]
fn copy_in_and_out() {
    let mut pair = Pair::start();
    let (data, done) = (|text: &str| frame(b'd', &[text.as_bytes()]), frame(b'c', &[]));
    let copy = query("COPY t FROM STDIN");
    pair.both(&[copy.clone(), data("7\t\\N\ta\\tb\n8\t"), data("3\tx\\\\\n"), done.clone()], 1);
    pair.both(&[copy.clone(), data("9\t1\tfine\n1\t1\tduplicate\n"), done.clone()], 1);
    pair.both(&[copy.clone(), data("9\t1\n"), data("10\t1\tlate\n"), done.clone()], 1);
    pair.both(&[copy, data("9\t1\tfine\n"), frame(b'f', &[b"changed my mind\0"])], 1);
    let csv = run("COPY t (name, id) FROM STDIN (FORMAT csv, HEADER)");
    pair.both(&[csv, sync(), data("name,id\n\"a,\"\"b\"\"\nc\",11\n\"\",12\n"), done, sync()], 1);
    pair.script(
        "COPY (SELECT * FROM t ORDER BY id) TO STDOUT
         COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT csv, HEADER)
         COPY (SELECT * FROM v WHERE grp = 2 ORDER BY id) TO STDOUT (FORMAT binary)",
    );
    pair.finish();
}

/// Opens a portal, and leaves it unstarted.
fn open(portal: &str, text: &str) -> Frame {
    [parse("", text), bind(portal, "", &[], 0)].concat()
}

const IDS: &str = "SELECT id FROM t ORDER BY id";

#[test]
fn a_portal_reads_as_of_its_bind() {
    let mut pair = Pair::start();
    pair.both(&[run("BEGIN"), open("p", IDS), sync()], 1);
    pair.script("DELETE FROM t WHERE id < 3");
    pair.both(&[execute("p", 0), sync(), run("ROLLBACK"), sync()], 2);
    // So it does in an implicit transaction, with a name or without.
    let (update, read) =
        ("UPDATE t SET id = id + 10 WHERE grp = 1", "SELECT max(id) FROM v WHERE grp = 1");
    pair.both(&[open("p", read), run(update), execute("p", 0), sync()], 1);
    pair.both(&[open("", read), open("w", update), execute("w", 0), execute("", 0), sync()], 1);
    pair.finish();
}

#[test]
fn portals_follow_savepoints_and_end_with_their_transaction() {
    let mut pair = Pair::start();
    for undo in ["ROLLBACK TO s", "RELEASE s", "ROLLBACK AND CHAIN", "COMMIT AND CHAIN"] {
        pair.script("BEGIN; SAVEPOINT s; UPDATE t SET id = id + 10 WHERE grp = 2");
        pair.both(
            &[open("p", IDS), execute("p", 1), sync(), query(undo), execute("p", 0), sync()],
            3,
        );
        pair.script("ROLLBACK");
    }
    let write = open("w", "DELETE FROM t");
    pair.both(&[run("BEGIN"), write, run("ROLLBACK"), run("BEGIN"), execute("w", 0), sync()], 1);
    pair.script("COMMIT");
    // An error within a later savepoint leaves one alone, though it cannot be read meanwhile.
    pair.both(&[run("BEGIN"), open("p", IDS), execute("p", 1), sync()], 1);
    pair.script("SAVEPOINT s; SELECT 1 / 0");
    pair.both(&[execute("p", 1), sync(), query("ROLLBACK TO s"), execute("p", 1), sync()], 3);
    pair.script("COMMIT");
    pair.finish();
}

#[test]
fn portals_and_cursors_share_their_names() {
    let mut pair = Pair::start();
    pair.both(&[run("BEGIN"), open("p", IDS), sync()], 1);
    pair.script("MOVE 2 IN p\nFETCH 1 FROM p\nDECLARE c CURSOR FOR SELECT name FROM t ORDER BY id");
    pair.both(&[execute("p", 1), describe(b'P', "c"), execute("c", 2), sync()], 1);
    pair.script("FETCH 1 FROM c\nCLOSE p\nSAVEPOINT s");
    pair.both(
        &[open("c", IDS), sync(), query("ROLLBACK TO s"), frame(b'C', &[b"Pc\0"]), sync()],
        3,
    );
    pair.script("FETCH 1 FROM c\nROLLBACK");
    pair.finish();
}

#[test]
fn a_portal_that_has_given_all_its_rows_gives_no_more() {
    let mut pair = Pair::start();
    pair.script("PREPARE one AS UPDATE t SET grp = 2 WHERE id = 1 RETURNING id");
    for text in [
        IDS,
        "INSERT INTO t VALUES (7, 2, 'g') RETURNING id",
        "WITH gone AS (DELETE FROM t WHERE id = 1 RETURNING id) SELECT * FROM gone",
        "DELETE FROM t WHERE id = 1",
        "EXECUTE one",
        "FETCH 2 FROM c",
        "SHOW transaction_read_only",
        "SELECT set_config('app.tenant', '7', true)",
    ] {
        pair.script(&format!("BEGIN; DECLARE c CURSOR FOR {IDS}"));
        pair.both(&[open("p", text), execute("p", 0), execute("p", 0), sync()], 1);
        pair.script("ROLLBACK");
    }
    pair.finish();
}

#[test]
fn a_copy_commits_with_the_sync_after_its_rows() {
    let mut pair = Pair::start();
    for mode in ["auto", "staged"] {
        pair.weir.must(&format!("SET weir.copy = {mode}"));
        let rows = [frame(b'd', &[b"7\t1\tg\n"]), frame(b'c', &[])].concat();
        pair.both(&[run("COPY t FROM STDIN"), sync(), rows, run("SELEC"), sync()], 1);
        pair.script(IDS);
    }
    pair.finish();
}

#[test]
fn a_prepared_statement_goes_by_the_schema_and_the_zone_that_it_runs_in() {
    let mut pair = Pair::start();
    let create = "CREATE TABLE zoned (id int PRIMARY KEY, at timestamptz DEFAULT '2020-01-01')";
    pair.script("CREATE SEQUENCE tickets; CREATE VIEW ticket AS SELECT 0::bigint AS n");
    pair.both(&[parse("create", create), parse("draw", "SELECT n FROM ticket"), sync()], 1);
    pair.script(
        "SET TIME ZONE 'Asia/Tokyo'
         CREATE OR REPLACE VIEW ticket AS SELECT nextval('tickets') AS n
         CREATE TABLE again (id int PRIMARY KEY)
         PREPARE find(regclass) AS SELECT count(*) FROM pg_class WHERE oid = $1
         DROP TABLE again; CREATE TABLE again (id int PRIMARY KEY)
         EXECUTE find('again')",
    );
    pair.both(&[call("create", &[]), sync(), run("BEGIN READ ONLY"), call("draw", &[]), sync()], 2);
    pair.script("ROLLBACK\nINSERT INTO zoned VALUES (1) RETURNING at");
    pair.finish();
}

#[test]
fn small_things_that_drivers_rely_on() {
    let mut pair = Pair::start();
    pair.script(
        "SELECT set_config('app.tenant', '7', true)
         SET TIME ZONE 'GMT'
         SELECT to_char(now(), 'TZ')",
    );
    pair.script(&format!("COPY (VALUES ({})) TO STDOUT", ["1"; 15_000].join(",")));
    let binary = |value: &[u8]| {
        frame(
            b'B',
            &[b"\0\0\0\x01\0\x01\0\x01", &(value.len() as u32).to_be_bytes(), value, b"\0\0"],
        )
    };
    pair.both(&[parse("", "SELECT $1::\"char\""), binary(b"\0"), execute("", 0), sync()], 1);
    pair.finish();
}

const QUERIES: [&str; 3] = [
    "SELECT * FROM t ORDER BY id",
    "SELECT sum(id) FROM t",
    "SELECT id FROM v WHERE grp = 1 ORDER BY id",
];
const CHANGES: [&str; 2] = [
    "UPDATE t SET grp = 3 - grp",
    "INSERT INTO t (id, grp, name) SELECT max(id) + 1, 1, 'n' FROM t",
];
const CONTROLS: [&str; 12] = [
    "BEGIN",
    "BEGIN",
    "SAVEPOINT s",
    "SAVEPOINT s",
    "ROLLBACK TO s",
    "ROLLBACK TO s",
    "RELEASE s",
    "COMMIT AND CHAIN",
    "SELECT 1 / (id - id) FROM t",
    "MOVE 1 IN a",
    "CLOSE a",
    "DECLARE b CURSOR FOR SELECT * FROM t ORDER BY id",
];
const PREPARED: [&str; 3] = [
    "COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT csv, HEADER)",
    "COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT binary)",
    "SELECT id, name FROM t ORDER BY id",
];

/// Portals, cursors, savepoints and writes in any order, and statements that were prepared some migrations ago.
#[test]
fn random_conversations() {
    let (mut pair, mut random) = (Pair::start(), StdRng::seed_from_u64(1));
    let prepare = |(n, text): (usize, &&str)| parse(&format!("s{n}"), text);
    pair.both(&Vec::from_iter(PREPARED.iter().enumerate().map(prepare).chain([sync()])), 1);
    let migrations = ["ADD extra int DEFAULT 7", "ALTER extra TYPE bigint", "DROP extra"];
    for round in 0..120 {
        if round % 10 == 9 {
            pair.script(&format!("ALTER TABLE t {}", migrations[round / 10 % 3]));
        }
        for _ in 0..12 {
            let count = random.random_range(1..4);
            let mut pick = |options: &[&'static str]| *options.choose(&mut random).unwrap();
            let mut message =
                |_| match pick(&["open", "fetch", "fetch", "call", "change", "control", "control"])
                {
                    "open" => open(pick(&["a", "b"]), pick(&QUERIES)),
                    "fetch" => execute(pick(&["a", "b"]), pick(&["0", "1", "2"]).parse().unwrap()),
                    "call" => call(pick(&["s0", "s1", "s2"]), &[]),
                    "change" => run(pick(&CHANGES)),
                    _ => run(pick(&CONTROLS)),
                };
            let frames = Vec::from_iter((0..count).map(&mut message).chain([sync()]));
            // Which message of a statement finds its error may differ.
            let [ours, theirs] = [&mut pair.weir, &mut pair.oracle].map(|client| {
                let reply = client.exchange(&frames, 1);
                Vec::from_iter(reply.split("; ").filter(|line| line.len() > 1)).join("; ")
            });
            assert_eq!(ours, theirs, "round {round}: {}", frames.concat().escape_ascii());
        }
        pair.script(["COMMIT", "ROLLBACK"][round % 2]);
    }
    pair.finish();
}

/// Each shape is sent three times, so that it is both a miss and a hit.
#[test]
fn a_hit_is_answered_like_any_other_read() {
    const READ: &str = "SELECT id, name FROM v WHERE grp = $1 AND id = 2";
    let mut pair = Pair::start();
    pair.both(&[parse("read", READ), sync()], 1);
    let (all, one) = (|| execute("", 0), |name| bind("", name, &["1"], 0));
    let shapes = [
        vec![one("read"), all(), sync()],
        vec![bind("", "read", &["1"], 1), describe(b'P', ""), all(), sync()],
        vec![one("read"), all(), one("read"), all(), parse("", READ), one(""), all(), sync()],
        vec![one("read"), all(), all(), sync()],
        vec![one("read"), all(), describe(b'P', ""), sync()],
        vec![one("read"), all(), bind("", "read", &["x"], 0), all(), one("read"), all(), sync()],
        vec![bind("named", "read", &["1"], 0), all(), sync()],
        vec![parse("", READ), one(""), describe(b'S', ""), all(), sync()],
        vec![parse("", READ), one(""), describe(b'P', ""), all(), sync()],
        vec![bind("", "", &["2"], 0), all(), sync()],
        vec![query("SELECT id, name FROM v WHERE grp = 1 AND id = 2")],
        vec![one(""), all(), sync()],
        vec![query(READ)],
    ];
    for shape in shapes.iter().flat_map(|shape| [shape; 3]) {
        pair.both(shape, 1);
    }
    pair.finish();
}

/// From its second run on, a statement on tables has one plan for all its parameters.
#[test]
fn a_statement_that_keeps_its_plan_does_what_one_that_is_planned_afresh_does() {
    let mut pair = Pair::start();
    pair.script("CREATE INDEX ON t (grp, id)");
    let statements = [
        "INSERT INTO t SELECT id + 100 * $1::int, 10 / ($1::int + 1), name || $2 FROM t WHERE id = 1",
        "UPDATE t SET name = CASE WHEN id < 0 THEN (1 / ($1::int + id - id))::text ELSE $2 END WHERE id = $1::text::int + 1",
        "SELECT id, upper($2) || name FROM t WHERE grp = $1::int ORDER BY id LIMIT $1::int + 1",
        "SELECT count(*), max(name) FROM t WHERE grp = $1::int AND name <> $2",
        "DELETE FROM t WHERE id = ANY (ARRAY[100 * $1::int + 1, 2]) AND name <> $2 RETURNING id",
        "WITH new AS (INSERT INTO t VALUES (50 + $1::int, $1::int, $2) ON CONFLICT DO NOTHING RETURNING grp)
         SELECT t.id FROM new JOIN t USING (grp) ORDER BY 1",
    ];
    for (number, text) in statements.iter().enumerate() {
        pair.both(&[parse(&format!("s{number}"), text), sync()], 1);
    }
    // In a transaction, the later runs meet the rows that the earlier ones have written.
    for (round, value) in ["1", "2", "0", "1", "5", "2", "1"].into_iter().enumerate() {
        let runs = (0..statements.len()).map(|n| call(&format!("s{n}"), &[value, "b"]));
        match round < 4 {
            true => runs.for_each(|run| pair.both(&[run, sync()], 1)),
            false => {
                pair.both(&[runs.rev().cycle().take(11).collect::<Vec<_>>().concat(), sync()], 1)
            }
        }
        pair.script("SELECT * FROM t ORDER BY id");
    }
    pair.finish();
}

#[test]
fn settings_outlast_only_what_succeeds_and_calls_see_those_before_them() {
    let mut pair = Pair::start();
    pair.script(
        "SET app.a = '1'; CREATE ROLE r
         SELECT set_config('app.a', '2', false), set_config('TimeZone', 'Nowhere', false)
         SELECT set_config('role', 'r', false), set_config('TimeZone', 'Nowhere', false)
         SELECT current_setting('app.a'), current_user = 'r'
         BEGIN; SET LOCAL app.local = '7'; COMMIT
         BEGIN; SET app.undone = '7'; ROLLBACK
         SET app.reset = '7'; RESET app.reset; SELECT set_config('app.none', NULL, false)
         DISCARD ALL
         SELECT current_setting('app.local'), current_setting('app.undone'), current_setting('app.reset'), current_setting('app.a')
         SELECT current_setting('app.never', true)
         SELECT current_setting('app.a'), set_config('app.a', '2', false), set_config('app.b', current_setting('app.a'), false)
         SELECT set_config('app.c', current_setting('app.a') || name, false) FROM t WHERE id < 2
         LISTEN c
         SELECT n, pg_notify('c', n::text) FROM generate_series(1, 4) n OFFSET 1
         SELECT n, pg_notify('c', n::text) FROM generate_series(1, 4) n OFFSET 1 LIMIT 2
         SELECT n, pg_notify('c', n::text) FROM generate_series(1, 4) n OFFSET 9 LIMIT ALL
         SELECT n, pg_notify('c', n::text) FROM generate_series(1, 4) n OFFSET 1 LIMIT 0
         SELECT n, pg_notify('c', n::text) FROM generate_series(1, 4) n OFFSET -1",
    );
    pair.script(
        "CREATE SEQUENCE s; CREATE SEQUENCE u
         SELECT setval('s', 500), setval('u', currval('s')), setval('s', nextval('u') + 1)
         SELECT setval('u', nextval('s')) FROM generate_series(1, 3)
         SELECT set_config('app.new', '5', false), set_config('app.a', current_setting('app.new'), false)
         SELECT set_config('app.a', '2', false), set_config('app.b', a, false) FROM (SELECT current_setting('app.a') a OFFSET 0) old
         SELECT set_config('TimeZone', 'Asia/Tokyo', true), set_config('app.a', to_timestamp(0)::text, false)
         SELECT set_config('search_path', 'pg_catalog', true), set_config('app.a', current_schema(), false)",
    );
    for sees_an_earlier_call in [
        "SELECT set_config('app.a', current_setting('app.a') || name, false) FROM t",
        "SELECT set_config('TimeZone', 'Asia/Tokyo', true), set_config('app.a', to_timestamp(id)::text, true) FROM t",
        "SELECT set_config('search_path', 'pg_catalog', true), set_config('app.a', current_schema(), true) FROM t",
        "SELECT setval('s', nextval('s') + 10) FROM t",
        "SELECT setval('s', pg_sequence_last_value('s') + 10) FROM t",
        "SELECT set_config('session_authorization', 'r', true), set_config('a.b', current_user, true) FROM (VALUES (1)) v",
        "SELECT set_config('role', 'r', true), set_config('a.b', has_table_privilege('t', 'SELECT')::text, true) FROM (VALUES (1)) v",
        "SELECT set_config('search_path', 'pg_catalog', true), set_config('a.b', to_regclass('t')::text, true) FROM (VALUES (1)) v",
        "SELECT set_config('application_name', 'x', true), set_config('a.b', (SELECT max(setting) FROM pg_settings), true) FROM t",
        "SELECT generate_series(1, 2), set_config('a.b', current_setting('app.a'), true), set_config('app.a', 'new', true)",
        "SELECT generate_series(1, 2), setval('s', nextval('u')), setval('u', 50)",
        "SELECT setval('s', 7), setval('u', (SELECT last_value FROM s)) FROM (VALUES (1)) v",
        "SELECT clock_timestamp(), pg_sleep(0.01) FROM t",
    ] {
        assert_eq!(pair.weir.ask(sees_an_earlier_call), "ERROR 0A000; ready I");
    }
    pair.finish();
}

#[test]
fn a_void_parameter_is_no_argument() {
    const VOID: i32 = 2278;
    let mut pair = Pair::start();
    pair.script("CREATE FUNCTION f(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1'");
    // This is what JDBC makes of `{? = call f(?)}`.
    for text in ["SELECT * FROM f($1, $2) AS result", "SELECT * FROM upper($1, $2) AS result"] {
        let parse = frame(b'P', &[b"\0", text.as_bytes(), b"\0\0\x01", &VOID.to_be_bytes()]);
        pair.both(&[parse, call("", &["", "1"]), sync()], 1);
    }
    pair.finish();
}

#[test]
fn pipelined_writes_end_as_lone_ones_do() {
    let mut pair = Pair::start();
    let take = "UPDATE t SET grp = 9 WHERE id = $1 AND pg_try_advisory_xact_lock(id)";
    pair.both(&[parse("take", take), sync()], 1);
    pair.both(&[call("take", &["1"]), sync(), call("take", &["2"]), sync()], 2);
    pair.script("CREATE TEMP TABLE staged (n int) ON COMMIT DELETE ROWS");
    pair.both(&[parse("stage", "INSERT INTO staged VALUES (1)"), sync()], 1);
    pair.both(&[[call("stage", &[]), sync()].concat().repeat(5)], 5);
    pair.script("TABLE staged");
    pair.finish();
}

#[test]
fn discarded_relations_are_gone_at_once_unless_that_is_rolled_back() {
    let mut pair = Pair::start();
    pair.script(
        "CREATE TABLE a (id int); CREATE TEMP VIEW w AS TABLE a
         DISCARD TEMP
         DROP TABLE a
         CREATE TYPE e AS ENUM ('x'); CREATE TEMP TABLE s (x e)
         DISCARD ALL
         DROP TYPE e
         CREATE TABLE b (id int, x int); CREATE TEMP VIEW w AS TABLE b; CREATE TEMP TABLE s AS SELECT 1 AS n
         BEGIN; DISCARD TEMP; ALTER TABLE b DROP x; ROLLBACK
         TABLE s
         BEGIN; INSERT INTO s VALUES (2); DISCARD TEMP; CREATE TEMP TABLE s (m int); DROP TABLE b; COMMIT
         TABLE s",
    );
    pair.finish();
}

#[test]
fn cursors_and_the_unnamed_statement_work_in_batches() {
    let mut pair = Pair::start();
    pair.script("DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id; FETCH 2 FROM c\nFETCH c");
    pair.both(&[parse("f", "FETCH c"), describe(b'S', "f"), call("f", &[]), sync()], 1);
    for columns in ["1", "'a', 2"] {
        pair.script(&format!("BEGIN; DECLARE c CURSOR FOR SELECT {columns}"));
        pair.both(&[bind("", "f", &[], 1), describe(b'P', ""), execute("", 0), sync()], 1);
        pair.script("COMMIT");
    }
    pair.both(
        &[
            parse("", "SELECT 1"),
            parse("d", "DEALLOCATE ALL"),
            call("d", &[]),
            call("", &[]),
            sync(),
        ],
        1,
    );
    pair.finish();
}
