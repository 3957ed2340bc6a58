//! However a transaction is sent, its reads are as fresh, and its locks order as much, as statement by statement.

use anyhow::ensure;
use weir_harness::{Cluster, wait_for};

use crate::client::*;
use crate::guarantees::crowd;

const SUMMARY: &str = "SELECT * FROM summary WHERE story = 1";
const BALANCE: &str = "SELECT balance FROM accounts WHERE id = 1";
const DEPOSIT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
const LEVELS: [&str; 2] = ["serializable", "read committed"];

struct Bank {
    client: Client,
    rival: Client,
    observer: Client,
    votes: u32,
    cluster: Cluster,
}

impl Bank {
    /// The answer of `SUMMARY` is costly, so it is still served for a moment after a vote.
    fn open() -> Bank {
        let cluster = crate::cluster();
        let [client, mut rival, observer] =
            [0, 1, 1].map(|worker| Client::connect(cluster.workers[worker].sql()));
        for sql in [
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
            "INSERT INTO accounts VALUES (1, 0), (2, 0)",
            "CREATE TABLE events (id serial, at timestamptz DEFAULT clock_timestamp(), who text)",
            "CREATE TABLE votes (id int PRIMARY KEY, story int)",
            "INSERT INTO votes SELECT i, 1 FROM generate_series(1, 5000) i",
            "CREATE MATERIALIZED VIEW summary WITH (key = 'story') AS
             SELECT story, count(*), percentile_disc(0.5) WITHIN GROUP (ORDER BY id) FROM votes GROUP BY story",
        ] {
            rival.must(sql);
        }
        Bank { client, rival, observer, votes: 5000, cluster }
    }

    fn set_level(&mut self, level: &str) {
        self.client = Client::connect(self.cluster.workers[0].sql());
        self.client.must(&format!("SET default_transaction_isolation = '{level}'"));
    }

    /// Has the summary cached, and then outdates it. Gives a read of the new vote.
    fn vote(&mut self) -> String {
        self.client.must("SELECT FROM votes WHERE id = 1");
        self.client.exchange(&[run(SUMMARY), sync()], 1);
        self.votes += 1;
        self.rival.must(&format!("INSERT INTO votes VALUES ({}, 1)", self.votes));
        format!("SELECT 'found' FROM votes WHERE id = {}", self.votes)
    }

    fn see_a_wait(&mut self) {
        wait_for("a session to wait", || {
            let all = self.observer.ask("SELECT FROM pg_locks WHERE NOT granted");
            ensure!(all.starts_with("()"), "{all}");
            Ok(())
        })
        .unwrap();
    }
}

fn pipeline(statements: &[&str]) -> Vec<Frame> {
    statements.iter().map(|sql| run(sql)).chain([sync()]).collect()
}

/// The ways to send one transaction at once.
fn at_once(statements: &[&str]) -> [Vec<Frame>; 4] {
    let block = [&["BEGIN"], statements, &["COMMIT"]].concat();
    let script = |statements: &[&str]| vec![query(&statements.join("; "))];
    [pipeline(statements), pipeline(&block), script(statements), script(&block)]
}

#[test]
fn a_read_of_a_table_has_every_earlier_write_whatever_follows_the_view_before_it() {
    let mut bank = Bank::open();
    for level in LEVELS {
        bank.set_level(level);
        for middle in [
            "SELECT now()",
            "SELECT set_config('app.user', '7', true)",
            "SET LOCAL weir.consistency = strict",
            "SELECT nextval('events_id_seq')",
            "SELECT pg_advisory_xact_lock(1)",
            "UPDATE accounts SET balance = 0 WHERE id = 2",
            "NOTIFY somebody",
            "BEGIN",
        ] {
            let read = bank.vote();
            let reply = bank.client.exchange(&pipeline(&[SUMMARY, middle, &read]), 1);
            assert!(reply.contains("(found)"), "{level}, {middle}: {reply}");
            bank.client.must("ROLLBACK");
        }
        let export = format!("COPY ({}) TO STDOUT", bank.vote());
        let reply = bank.client.exchange(&pipeline(&[SUMMARY, &export]), 1);
        assert!(reply.contains("found"), "{level}: {reply}");
    }
}

#[test]
fn a_batch_catches_up_before_it_sends_replies_or_leaves_a_portal_open() {
    let mut bank = Bank::open();
    let limited = [parse("", SUMMARY), bind("open", "", &[], 0), execute("open", 1)].concat();
    let long = run("SELECT repeat('x', 1000) FROM generate_series(1, 20000)");
    let starts = [[run(SUMMARY), flush()].concat(), limited, [run(SUMMARY), long].concat()];
    for (nth, start) in starts.iter().cycle().take(6).enumerate() {
        let read = bank.vote();
        let reply = bank.client.exchange(&[start.clone(), run(&read), sync()], 1);
        assert!(reply.ends_with("(found); SELECT 1; ready I"), "{nth}");
        assert!(reply.contains(&format!("(1, {}, ", bank.votes)), "{nth}");
    }
}

#[test]
fn a_batch_is_run_again_with_the_ids_of_its_own_new_rows() {
    let mut bank = Bank::open();
    let insert = || run("INSERT INTO events (who) VALUES ('client') RETURNING id");
    assert!(
        bank.client.step(insert()).contains("(1)") && bank.client.step(insert()).contains("(2)")
    );
    bank.rival.must(DEPOSIT);
    let reply = bank.client.exchange(&pipeline(&[BALANCE, DEPOSIT]), 1);
    assert!(reply.ends_with("(1); SELECT 1; 1; 2; UPDATE 1; ready I"), "{reply}");
}

#[test]
fn skip_locked_after_a_view_finds_a_row_that_was_acknowledged() {
    let mut bank = Bank::open();
    for _ in 0..5 {
        let take = bank.vote() + " FOR UPDATE SKIP LOCKED";
        let reply = bank.client.exchange(&pipeline(&[SUMMARY, &take]), 1);
        assert!(reply.contains("(found)"), "{reply}");
    }
}

#[test]
fn the_next_holder_of_an_advisory_lock_reads_what_the_last_one_wrote() {
    let (mut bank, mut balance) = (Bank::open(), 0);
    for level in LEVELS {
        bank.set_level(level);
        for before in [
            &["SELECT pg_advisory_xact_lock(id) FROM accounts WHERE id = 1"][..],
            &["SELECT pg_advisory_lock(id) FROM accounts WHERE id = 1"],
            &[SUMMARY, "SELECT pg_advisory_lock(1)"],
            &[BALANCE, "SELECT pg_advisory_xact_lock(1)"],
        ] {
            bank.rival.must("SELECT pg_advisory_lock(1)");
            bank.client.send(&pipeline(&[before, &[BALANCE]].concat()));
            bank.see_a_wait();
            (bank.votes, balance) = (bank.votes + 1, balance + 1);
            bank.rival.must(&format!("{DEPOSIT}; INSERT INTO votes VALUES ({}, 1)", bank.votes));
            bank.rival.must("SELECT pg_advisory_unlock(1)");
            let reply = bank.client.receive(1);
            let end = format!("({balance}); SELECT 1; ready I");
            assert!(reply.ends_with(&end), "{level}, {before:?}: {reply}");
            // A run that was repeated has left the lock taken once.
            let is_held = !before.concat().contains("xact");
            for expected in [is_held, false] {
                let reply = bank.client.ask("SELECT pg_advisory_unlock(1)");
                assert_eq!(reply.contains("(t)"), expected, "{level}, {before:?}");
            }
        }
    }
}

#[test]
fn values_that_are_taken_under_a_rows_lock_rise_with_its_holders() {
    const NOTE: &str = "INSERT INTO events (who) VALUES ('client')";
    let mut bank = Bank::open();
    let single = [
        "INSERT INTO events (who) SELECT 'client' FROM accounts WHERE id = 1 FOR UPDATE",
        &format!(
            "WITH it AS ({DEPOSIT} RETURNING id) INSERT INTO events (who) SELECT 'client' FROM it"
        ),
    ];
    let ways = at_once(&[DEPOSIT, NOTE]).into_iter().chain(single.map(|sql| vec![query(sql)]));
    for (nth, way) in ways.enumerate() {
        for hold in [DEPOSIT, "SELECT FROM accounts WHERE id = 1 FOR UPDATE"] {
            bank.rival.must(&format!("DELETE FROM events; COMMIT; BEGIN; {hold}"));
            bank.client.send(&way);
            bank.see_a_wait();
            bank.rival.must("INSERT INTO events (who) VALUES ('rival'); COMMIT");
            assert!(!bank.client.receive(1).contains("ERROR"));
            for column in ["id", "at"] {
                let order = bank.client.ask(&format!("SELECT who FROM events ORDER BY {column}"));
                assert!(order.starts_with("(rival); (client)"), "{nth}, {hold}, {column}: {order}");
            }
        }
    }
}

#[test]
fn a_statement_takes_its_values_after_a_holder_that_rolls_back() {
    const HOLD: &str = "BEGIN; SAVEPOINT s; SELECT FROM accounts WHERE id = 1 FOR UPDATE";
    let mut bank = Bank::open();
    bank.rival.must("CREATE TABLE ids (id int DEFAULT nextval('events_id_seq'), who text)");
    bank.rival.must("CREATE TABLE times (at timestamptz DEFAULT clock_timestamp(), who text)");
    for level in LEVELS {
        bank.set_level(level);
        for (table, column) in [("ids", "id"), ("times", "at"), ("events", "id"), ("events", "at")]
        {
            let note = format!("INSERT INTO {table} (who)");
            for sql in [
                format!("{note} SELECT 'client' FROM accounts WHERE id = 1 FOR UPDATE"),
                format!("WITH it AS ({DEPOSIT} RETURNING id) {note} SELECT 'client' FROM it"),
            ] {
                for end in ["ROLLBACK", "ROLLBACK TO s"] {
                    bank.rival.must(&format!("DELETE FROM {table}; COMMIT; {HOLD}"));
                    bank.client.send(&[query(&sql)]);
                    bank.see_a_wait();
                    bank.observer.must(&format!("{note} VALUES ('meanwhile')"));
                    bank.rival.must(end);
                    assert!(!bank.client.receive(1).contains("ERROR"));
                    bank.rival.must("ROLLBACK");
                    let order =
                        bank.client.ask(&format!("SELECT who FROM {table} ORDER BY {column}"));
                    assert!(
                        order.starts_with("(meanwhile); (client)"),
                        "{level}, {sql}, {end}: {order}"
                    );
                }
            }
        }
    }
    // A holder that had gone by then costs it no id.
    bank.rival.must(&format!("ALTER SEQUENCE events_id_seq RESTART; COMMIT; {HOLD}; ROLLBACK"));
    let sql = "INSERT INTO ids (who) SELECT '' FROM accounts WHERE id = 1 FOR UPDATE RETURNING id";
    let id = bank.client.ask(sql);
    assert!(id.starts_with("(1)"), "{id}");
}

#[test]
fn ids_that_are_reserved_under_a_lock_are_given_once() {
    const RESERVE: &str = "setval('events_id_seq', nextval('events_id_seq') + 9)";
    let bank = Bank::open();
    for sql in [
        format!("SELECT {RESERVE} FROM pg_advisory_xact_lock(1)"),
        format!("SELECT pg_advisory_xact_lock(1), {RESERVE}"),
        format!("SELECT {RESERVE} FROM (SELECT FROM accounts FOR UPDATE) locked"),
        format!("{DEPOSIT}; SELECT {RESERVE}"),
    ] {
        let reserve = |client: &mut Client| Vec::from_iter((0..5).map(|_| client.ask(&sql)));
        let last_id = |reply: &String| {
            let row = reply.split(')').next().unwrap();
            row.rsplit(['(', ' ']).next().unwrap().parse::<u32>().expect(reply)
        };
        let mut ends = Vec::from_iter(crowd(&bank.cluster, 4, reserve).iter().map(last_id));
        ends.sort_unstable();
        assert!(ends.windows(2).all(|pair| pair[1] - pair[0] >= 10), "{sql}: {ends:?}");
    }
}

#[test]
fn a_batch_waits_for_its_row_before_it_takes_an_advisory_lock() {
    let mut bank = Bank::open();
    for way in at_once(&[DEPOSIT, "SELECT pg_advisory_xact_lock(1)"]) {
        bank.rival.must(&format!("BEGIN; {DEPOSIT}"));
        bank.client.send(&way);
        bank.see_a_wait();
        bank.rival.must("SELECT pg_advisory_xact_lock(1); COMMIT");
        assert!(!bank.client.receive(1).contains("ERROR"));
    }
}

#[test]
fn a_batch_that_locks_row_by_row_is_run_again_after_a_deadlock() {
    let mut bank = Bank::open();
    let transfer = |client: &mut Client| {
        client.must("SET lock_timeout = '10min'");
        let one = |nth: usize| {
            let ids = if nth.is_multiple_of(3) { [1, 2] } else { [2, 1] };
            let [a, b] =
                ids.map(|id| format!("UPDATE accounts SET balance = balance + 1 WHERE id = {id}"));
            client.exchange(&at_once(&[&a, &b])[nth % 4], 1)
        };
        Vec::from_iter((0..12).map(one))
    };
    let replies = crowd(&bank.cluster, 4, transfer);
    assert!(replies.iter().all(|it| !it.contains("ERROR")), "{replies:?}");
    assert!(bank.client.ask("SELECT balance FROM accounts").starts_with("(48); (48)"));
}

#[test]
fn a_read_that_is_fetched_early_does_not_wait_for_a_migration() {
    let mut bank = Bank::open();
    bank.rival.must("BEGIN; LOCK accounts");
    assert_eq!(bank.client.step(run(BALANCE)), "1; 2; (0); SELECT 1");
}

#[test]
fn a_write_waits_by_the_timeout_of_its_own_statement() {
    const OTHER: &str = "UPDATE accounts SET balance = 0 WHERE id = 2";
    let mut bank = Bank::open();
    for setting in ["lock_timeout", "statement_timeout"] {
        let [on, off] = [300, 0].map(|ms| format!("SET LOCAL {setting} = {ms}"));
        let code = if setting == "lock_timeout" { "ERROR 55P03" } else { "ERROR 57014" };
        bank.rival.must(&format!("BEGIN; {DEPOSIT}"));
        for (nth, way) in at_once(&[&on, DEPOSIT, &off]).into_iter().enumerate() {
            let reply = bank.client.exchange(&way, 1);
            let status = if nth % 2 == 0 { "I" } else { "E" };
            assert!(reply.ends_with(&format!("{code}; ready {status}")), "{nth}: {reply}");
            bank.client.must("ROLLBACK");
        }
        bank.rival.must("ROLLBACK");
    }
    for way in at_once(&[DEPOSIT, "SET LOCAL lock_timeout = 1", OTHER]) {
        bank.rival.must(&format!("BEGIN; {DEPOSIT}"));
        bank.client.send(&way);
        bank.see_a_wait();
        bank.rival.must("ROLLBACK");
        let reply = bank.client.receive(1);
        assert!(!reply.contains("ERROR"), "{reply}");
    }
}

#[test]
fn a_migration_waits_for_a_batch_whose_client_has_seen_the_tables_rows() {
    let mut bank = Bank::open();
    for (nth, level) in LEVELS.into_iter().enumerate() {
        bank.set_level(level);
        bank.client.step(run("SELECT * FROM accounts WHERE id = 1"));
        bank.rival.send(&[query(&format!("ALTER TABLE accounts ADD column_{nth} int"))]);
        bank.see_a_wait();
        let insert = format!("INSERT INTO accounts (id) VALUES ({})", 3 + nth);
        assert_eq!(bank.client.exchange(&pipeline(&[&insert]), 1), "1; 2; INSERT 0 1; ready I");
        assert_eq!(bank.rival.receive(1), "ALTER TABLE; ready I");
    }
}
