//! Random transactions are serializable, in the order of their commits.
//!
//! In each round a few connections, on different workers, run one transaction each: a block, a
//! pipelined batch, or one query of several statements. They are sent in random pieces, some awaited
//! and some racing. Then PostgreSQL replays those that committed, one after another, in every order
//! that real time allows. One order must give every reply, and the rows that Weir ended with.
//!
//! `make serializability` runs it for longer. `WEIR_ROUNDS` and `WEIR_SEED` choose a run.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_harness::{Cluster, Options, Postgres};

use crate::client::*;

const CONNECTIONS: usize = 4;
const ROUNDS: u64 = 250;

/// Transactions fight over the six rows of each table from this id on. The rows before them make
/// queue 0 long enough that a `LIMIT` stops early, and they rank last in it.
const HOT: i32 = 3001;
const TABLES: &str = "
    CREATE TABLE owners (id int PRIMARY KEY, active bool NOT NULL, credit int NOT NULL);
    CREATE TABLE jobs (id int PRIMARY KEY, queue int NOT NULL, owner int NOT NULL, rank int NOT NULL);
    CREATE TABLE picks (owner int PRIMARY KEY, n int NOT NULL);
    CREATE INDEX ON jobs (owner, rank)";
const ROWS: &str = "
    INSERT INTO owners SELECT g, true, 0 FROM generate_series(1, 3006) g;
    INSERT INTO jobs SELECT g, 0, g, g + 100 FROM generate_series(1, 3000) g;
    INSERT INTO jobs SELECT g, g % 3, g, g % 10 FROM generate_series(3001, 3006) g";
/// Each view's name, key and query.
const VIEWS: [(&str, &str, &str); 6] = [
    (
        "ready",
        "queue",
        "SELECT rank, queue, owner FROM jobs JOIN owners o ON o.id = owner WHERE active",
    ),
    ("owner_card", "id", "SELECT id, active, credit, n FROM owners LEFT JOIN picks ON owner = id"),
    ("pick", "owner", "SELECT owner, n FROM picks"),
    (
        "depth",
        "queue",
        "SELECT queue, count(*) AS jobs, min(rank) AS best FROM ready GROUP BY queue",
    ),
    ("picked", "", "SELECT count(*) AS owners, sum(n) AS n FROM picks"),
    ("podium", "", "SELECT id, rank FROM jobs ORDER BY rank, id LIMIT 3"),
];
const FINAL_STATE: [&str; 3] = [
    "SELECT * FROM owners WHERE id > 3000 ORDER BY id",
    "SELECT * FROM jobs WHERE id > 3000 ORDER BY id",
    "SELECT * FROM picks ORDER BY owner",
];

/// In these, `$o` and `$p` stand for hot ids, `$q` for a queue and `$r` for a small number. Rows come
/// in a full order, except under a `LIMIT` with no `ORDER BY`, which may choose any.
const READS: [&str; 19] = [
    "SELECT rank, owner FROM ready WHERE queue = 0 LIMIT 3",
    "SELECT id FROM jobs WHERE owner = $o AND rank >= $r ORDER BY rank, id LIMIT 1",
    "SELECT owner FROM ready WHERE queue = 0 LIMIT 1",
    "SELECT owner FROM ready WHERE queue = $q LIMIT 2",
    "SELECT rank, owner FROM ready WHERE queue = $q ORDER BY rank, owner LIMIT 2",
    "SELECT rank, owner FROM ready WHERE queue IN (1, 2) AND rank >= $r ORDER BY rank, owner",
    "SELECT count(*) FROM ready WHERE queue = $q AND rank < $r",
    "SELECT * FROM owner_card WHERE id = $o",
    "SELECT * FROM owner_card WHERE id IN ($o, $p) ORDER BY id",
    "SELECT n FROM pick WHERE owner = $o",
    "SELECT * FROM depth WHERE queue = $q",
    "SELECT * FROM picked",
    "SELECT * FROM podium ORDER BY rank, id",
    "SELECT credit FROM owners WHERE id = $o",
    "SELECT owner FROM picks WHERE n >= $r LIMIT 1",
    "SELECT id FROM jobs WHERE queue = $q AND rank BETWEEN $r AND 9 ORDER BY rank, id LIMIT 2",
    "SELECT owner, credit FROM picks JOIN owners ON id = owner WHERE owner >= $o ORDER BY owner",
    "SELECT EXISTS (SELECT FROM jobs j JOIN pick p USING (owner) WHERE j.id IN ($o, $p))",
    "SELECT count(*) FROM jobs j WHERE queue = 1 AND owner NOT IN (SELECT owner FROM picks)",
];
const WRITES: [&str; 13] = [
    "UPDATE owners SET active = (id % 3 <> $q) WHERE id > 3000",
    "UPDATE owners SET active = false FROM podium p JOIN jobs j USING (id) WHERE owners.id = j.owner AND owner > 3000",
    "UPDATE owners SET active = NOT active WHERE id = $o",
    "UPDATE owners SET active = ($r > 2) WHERE id IN ($o, $p)",
    "UPDATE owners SET credit = credit + $r WHERE id = $o",
    "UPDATE owners SET credit = credit + 1 WHERE id = $o RETURNING credit",
    "UPDATE owners SET credit = (SELECT count(*) FROM ready WHERE queue = 2) WHERE id = $o",
    "UPDATE jobs SET queue = $q, rank = $r WHERE id = $o",
    "INSERT INTO jobs VALUES ($o, $q, $p, $r) ON CONFLICT (id) DO UPDATE SET owner = $p",
    "DELETE FROM jobs WHERE queue = 1 AND rank = $r",
    "INSERT INTO picks VALUES ($o, $r) ON CONFLICT (owner) DO UPDATE SET n = picks.n + 1",
    "INSERT INTO picks SELECT id, $r FROM podium WHERE id = $o ON CONFLICT DO NOTHING",
    "DELETE FROM picks WHERE owner = $o",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Form {
    Block,
    /// Statements of the extended protocol, under one Sync.
    Batch,
    /// One simple query.
    Script,
}

/// One statement's rows, and then its tag.
type Reply = Vec<String>;

#[derive(Debug)]
struct Transaction {
    form: Form,
    statements: Vec<String>,
    replies: Vec<Reply>,
    error: Option<String>,
    /// How many statements have been sent.
    sent: usize,
    is_awaited: bool,
    /// On a clock that counts the driver's steps: when its first and last pieces were sent, and when its
    /// end was seen.
    began: Option<usize>,
    closed: Option<usize>,
    ended: Option<usize>,
}

impl Transaction {
    fn new(form: Form, statements: Vec<String>) -> Transaction {
        let (replies, error, began, closed, ended) = Default::default();
        Transaction {
            form,
            statements,
            replies,
            error,
            sent: 0,
            is_awaited: false,
            began,
            closed,
            ended,
        }
    }

    fn random(rng: &mut StdRng) -> Transaction {
        let (reads, writes) = match rng.random_range(0..8) {
            0 | 1 => (rng.random_range(2..6), 0),
            2 => (0, rng.random_range(1..3)),
            _ => (rng.random_range(1..3), rng.random_range(1..3)),
        };
        let afterwards = usize::from(writes > 0 && rng.random_ratio(1, 4));
        let mut statements = Vec::new();
        for (count, templates) in [(reads, &READS[..]), (writes, &WRITES), (afterwards, &READS)] {
            statements.extend((0..count).map(|_| fill(templates.choose(rng).unwrap(), rng)));
        }
        let forms = [Form::Block, Form::Block, Form::Batch, Form::Batch, Form::Batch, Form::Script];
        Transaction::new(*forms.choose(rng).unwrap(), statements)
    }

    fn writes(&self) -> bool {
        self.statements.iter().any(|text| !text.starts_with("SELECT"))
    }

    /// Sends its next few statements, and its end if they are the last.
    fn send(&mut self, client: &mut Client, count: usize, now: usize) {
        let is_whole = self.form == Form::Script;
        let end = self.statements.len().min(if is_whole { usize::MAX } else { self.sent + count });
        let (piece, is_last) = (&self.statements[self.sent..end], end == self.statements.len());
        let mut frames = Vec::from_iter(piece.iter().map(|text| run(text)));
        match self.form {
            Form::Script => frames = vec![query(&piece.join("; "))],
            Form::Batch => frames.push(if is_last { sync() } else { flush() }),
            Form::Block => {
                frames.splice(0..0, (self.sent == 0).then(|| run("BEGIN")));
                frames.extend(is_last.then(|| run("COMMIT")).into_iter().chain([sync()]));
            }
        }
        client.send(&frames);
        (self.sent, self.is_awaited) = (end, true);
        (self.began, self.closed) = (self.began.or(Some(now)), is_last.then_some(now));
    }

    /// Whether all that has been sent is answered within a moment. If not, it may be waiting for another's lock.
    fn is_answered(&self, client: &mut Client) -> bool {
        let is_open_batch = self.form == Form::Batch && self.closed.is_none();
        (0..40).any(|_| {
            let tags = client.pending();
            let completed = self.replies.len() + tags.iter().filter(|&&tag| tag == b'C').count();
            let is_answered = match is_open_batch {
                true => completed == self.sent || tags.contains(&b'E'),
                false => tags.contains(&b'Z'),
            };
            if !is_answered {
                std::thread::sleep(std::time::Duration::from_micros(500));
            }
            is_answered
        })
    }

    /// Takes the replies to all that has been sent.
    fn receive(&mut self, client: &mut Client, now: usize) {
        let is_open_batch = self.form == Form::Batch && self.closed.is_none();
        loop {
            let text = if is_open_batch { client.receive_one() } else { client.receive(1) };
            self.error = text.split("; ").find(|line| line.starts_with("ERROR")).map(From::from);
            self.replies.extend(replies(&text));
            if !is_open_batch || self.error.is_some() || self.replies.len() == self.sent {
                break;
            }
        }
        if self.error.is_some() && is_open_batch {
            client.exchange(&[sync()], 1);
        } else if self.error.is_some() && self.form == Form::Block {
            client.must("ROLLBACK");
        }
        self.is_awaited = false;
        self.ended = (self.closed.is_some() || self.error.is_some()).then_some(now);
    }

    /// Whether it must come before `other` in the order.
    fn precedes(&self, other: &Transaction) -> bool {
        match (self.writes(), other.writes(), other.form) {
            (true, true, _) => self.ended < other.closed,
            // A batch of reads is only as fresh as a lone read.
            (_, false, Form::Batch) => false,
            _ => self.ended < other.began,
        }
    }

    /// Runs it on `oracle`, and tells whether that gives the same replies.
    fn replays(&self, oracle: &mut Client) -> bool {
        assert_eq!(self.statements.len(), self.replies.len(), "{self:#?}");
        self.statements.iter().zip(&self.replies).all(|(text, reply)| {
            let mut ask = |text| replies(&oracle.ask(text)).pop().expect("PostgreSQL runs it");
            match text.split_once(" LIMIT ").filter(|_| !text.contains("ORDER BY")) {
                None => ask(text) == *reply,
                Some((unlimited, limit)) => {
                    let (mut all, shown) = (ask(unlimited), &reply[..reply.len() - 1]);
                    all.pop();
                    shown.len() == all.len().min(limit.parse().unwrap())
                        && shown.iter().all(|row| {
                            let place = all.iter().position(|candidate| candidate == row);
                            place.map(|place| all.swap_remove(place)).is_some()
                        })
                }
            }
        })
    }
}

fn fill(template: &str, rng: &mut StdRng) -> String {
    let holes = [("$o", HOT..HOT + 6), ("$p", HOT..HOT + 6), ("$q", 0..3), ("$r", 0..10)];
    holes.into_iter().fold(template.to_owned(), |text, (hole, range)| {
        text.replace(hole, &rng.random_range(range).to_string())
    })
}

/// The replies in `text`, of the statements that read or write.
fn replies(text: &str) -> Vec<Reply> {
    let is_tag =
        |line: &str| ["SELECT", "INSERT", "UPDATE", "DELETE"].iter().any(|v| line.starts_with(v));
    let lines = text.split("; ").filter(|line| line.starts_with('(') || is_tag(line));
    let lines = Vec::from_iter(lines.map(String::from));
    lines.split_inclusive(|line| is_tag(line)).map(<[_]>::to_vec).collect()
}

/// Runs a transaction on each client, and gives them with their replies.
fn play_round(clients: &mut [Client], rng: &mut StdRng) -> Vec<Transaction> {
    let mut transactions = Vec::from_iter(clients.iter().map(|_| Transaction::random(rng)));
    let (racing, longest_piece) = (*[0.0, 0.5, 1.0].choose(rng).unwrap(), rng.random_range(1..6));
    for now in 0.. {
        let open = Vec::from_iter((0..clients.len()).filter(|&i| transactions[i].ended.is_none()));
        let Some(&chosen) = open.choose(rng) else { break };
        let (transaction, client) = (&mut transactions[chosen], &mut clients[chosen]);
        if !transaction.is_awaited {
            transaction.send(client, rng.random_range(1..=longest_piece), now);
            if rng.random_bool(racing) {
                continue;
            }
        }
        if transaction.is_answered(client) {
            transaction.receive(client, now);
        }
        assert!(now < 10_000, "these never end: {transactions:#?}");
    }
    transactions
}

/// The rows that a statement may lock, by table and id: those that it names, or else all the hot ones.
fn lockable_rows(statement: &str) -> Vec<(&str, i32)> {
    let words = Vec::from_iter(statement.split([' ', '(', ')', ',']));
    let table = match words[0] {
        "SELECT" => return Vec::new(),
        "UPDATE" => words[1],
        _ => words[2],
    };
    let is_named = |id: i32| words.contains(&&*id.to_string());
    let names_any = (HOT..HOT + 6).any(is_named);
    (HOT..HOT + 6).filter(|&id| is_named(id) || !names_any).map(|id| (table, id)).collect()
}

/// Whether `victim` could have been in a cycle of transactions that each had a row which the one before wanted.
fn may_have_deadlocked(victim: &Transaction, all: &[Transaction]) -> bool {
    type Row<'a> = (&'a str, i32);
    /// Each row that it could have had, with each that it could then have wanted.
    fn steps(transaction: &Transaction) -> Vec<(Row<'_>, Row<'_>)> {
        let (mut held, mut steps) = (Vec::new(), Vec::new());
        let reached = transaction.sent.min(transaction.replies.len() + 1);
        for wanted in transaction.statements[..reached].iter().map(|it| lockable_rows(it)) {
            held.extend(&wanted);
            steps.extend(held.iter().flat_map(|&had| wanted.iter().map(move |&next| (had, next))));
        }
        steps.retain(|(had, next)| had != next);
        steps
    }
    fn leads_to(wanted: Row, goal: Row, rivals: &[&Transaction]) -> bool {
        wanted == goal
            || (0..rivals.len()).any(|index| {
                let mut others = rivals.to_vec();
                let steps = steps(others.remove(index));
                steps.into_iter().any(|(had, next)| had == wanted && leads_to(next, goal, &others))
            })
    }
    let overlaps = |other: &&Transaction| {
        !std::ptr::eq(*other, victim) && other.began < victim.ended && victim.began < other.ended
    };
    let rivals = Vec::from_iter(all.iter().filter(overlaps));
    steps(victim).into_iter().any(|(had, wanted)| leads_to(wanted, had, &rivals))
}

/// Looks for an order of `rest` that ends in `last`, and leaves `oracle` as that order does.
fn explains(oracle: &mut Client, rest: &[&Transaction], last: &Transaction) -> bool {
    if rest.is_empty() {
        return last.replays(oracle);
    }
    let savepoint = format!("before_{}", rest.len());
    oracle.must(&format!("SAVEPOINT {savepoint}"));
    (0..rest.len()).any(|index| {
        let mut others = rest.to_vec();
        let next = others.remove(index);
        if others.iter().any(|other| other.precedes(next)) {
            return false;
        }
        let is_explained = next.replays(oracle) && explains(oracle, &others, last);
        if !is_explained {
            oracle.must(&format!("ROLLBACK TO {savepoint}"));
        }
        is_explained
    })
}

#[test]
fn random_transactions_are_serializable_in_the_order_of_their_commits() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (seed, rounds) = (setting("WEIR_SEED", 0), setting("WEIR_ROUNDS", ROUNDS));
    // With four workers, each lacks some shards.
    let options = Options { voters: 1, workers: 4, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let (cluster, postgres) = (Cluster::start(options).unwrap(), Postgres::start().unwrap());
    let workers = cluster.workers.iter().cycle().take(CONNECTIONS);
    let mut clients = Vec::from_iter(workers.map(|worker| Client::connect(worker.sql())));
    let mut oracle = Client::connect(postgres.sql());
    for client in [&mut clients[0], &mut oracle] {
        client.must(TABLES);
        client.must(ROWS);
    }
    for (name, key, query) in VIEWS {
        let key = if key.is_empty() { String::new() } else { format!("WITH (key = '{key}')") };
        clients[0].must(&format!("CREATE MATERIALIZED VIEW {name} {key} AS {query}"));
        oracle.must(&format!("CREATE VIEW {name} AS {query}"));
    }
    oracle.must("ANALYZE");

    let (mut rng, mut tally) = (StdRng::seed_from_u64(seed), BTreeMap::<_, u64>::new());
    for round in 0..rounds {
        // A connection never goes back in time, so after this none can miss a write of an earlier round.
        for client in &mut clients {
            client.must("BEGIN; SELECT n FROM picks WHERE owner = 0; COMMIT");
        }
        let transactions = play_round(&mut clients, &mut rng);
        let mut last = Transaction::new(Form::Script, FINAL_STATE.map(String::from).into());
        last.send(&mut clients[0], 1, 0);
        last.receive(&mut clients[0], 0);

        let story = || format!("seed {seed}, round {round}: {transactions:#?}\nand then {last:#?}");
        for transaction in &transactions {
            // A batch whose client has waited for replies is a transaction like any other.
            let refusal =
                if transaction.form == Form::Script { "ERROR 57P03" } else { "ERROR 40001" };
            let is_excused = |error| match error {
                "ERROR 40P01" => may_have_deadlocked(transaction, &transactions),
                _ => error == refusal && transaction.writes(),
            };
            assert!(transaction.error.as_deref().is_none_or(is_excused), "{}", story());
            let kind = (transaction.form, transaction.writes(), transaction.error.is_none());
            *tally.entry(kind).or_default() += 1;
        }
        let committed = Vec::from_iter(transactions.iter().filter(|t| t.error.is_none()));
        oracle.must("BEGIN");
        assert!(explains(&mut oracle, &committed, &last), "no order explains {}", story());
        oracle.must("COMMIT");
    }

    // Refusing every write would be serializable too, and transactions that never met would prove nothing.
    println!("(form, wrote, committed): {tally:?}");
    let count = |kind| tally.get(&kind).copied().unwrap_or(0);
    for form in [Form::Block, Form::Batch] {
        assert!(count((form, true, true)) > count((form, true, false)), "{tally:?}");
        assert!(count((form, true, false)) > 0 && count((form, false, true)) > 0, "{tally:?}");
    }
}
