//! The schema of a round, and its transactions.

use crate::Dice;
use crate::history::Level;

/// All who add an event to this account hold its advisory lock. For any other, they hold its row.
const ADVISED: usize = 3;
pub const ACCOUNTS: usize = 3;

/// Statements that should make no difference.
const ASIDES: &[&str] = &[
    "SELECT now()",
    "SELECT 1",
    "SELECT nextval('bank.tickets')",
    "SELECT set_config('app.user', '7', true)",
    "SELECT current_user, clock_timestamp()",
    "SET LOCAL application_name = 'teller'",
    "SET LOCAL weir.consistency = strict",
    "SHOW TimeZone",
    "NOTIFY audit",
];

/// The statements that make it. The filler makes a view's answer costly, so that it is served for a moment after a write.
pub fn schema(is_weir: bool) -> Vec<String> {
    let view = if is_weir {
        "MATERIALIZED VIEW bank.books WITH (key = 'book')"
    } else {
        "VIEW bank.books"
    };
    vec![
        "CREATE SCHEMA bank; CREATE SEQUENCE bank.tickets;
         CREATE TABLE bank.accounts (id int PRIMARY KEY, deposits int NOT NULL);
         CREATE TABLE bank.events (id serial PRIMARY KEY, at timestamptz DEFAULT clock_timestamp(),
           book int, account int, writer int);
         CREATE INDEX ON bank.events (account)"
            .into(),
        format!("INSERT INTO bank.accounts SELECT generate_series(1, {ACCOUNTS}), 0"),
        format!(
            "INSERT INTO bank.events (id, book) SELECT -i, 1 + i % {ACCOUNTS} FROM generate_series(1, 1500) i"
        ),
        format!(
            "CREATE {view} AS SELECT book, count(account) AS events, max(id) AS last,
               percentile_disc(0.5) WITHIN GROUP (ORDER BY id) AS median FROM bank.events GROUP BY book"
        ),
    ]
}

pub fn default_level(level: Level) -> &'static str {
    match level {
        Level::Serializable => "SET default_transaction_isolation = 'serializable'",
        Level::ReadCommitted => "SET default_transaction_isolation = 'read committed'",
    }
}

/// What the judge must know of a statement.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// It gives how many events an account has, and the last one's id.
    Read {
        account: usize,
        is_of_view: bool,
    },
    /// It takes the lock of its transaction's account.
    Lock,
    /// It adds the event, after taking the lock if no earlier statement has.
    Append,
    /// It sets a `lock_timeout`, or ends one.
    Timeout(bool),
    Other,
}

#[derive(Clone)]
pub struct Statement {
    pub sql: String,
    pub role: Role,
}

pub struct Transaction {
    /// Its event has this for its `writer`.
    pub number: u64,
    /// The account that it adds an event to, if any.
    pub account: Option<usize>,
    /// Whether it also counts a deposit in that account's row.
    pub deposits: bool,
    pub statements: Vec<Statement>,
}

fn read(account: usize, is_of_view: bool) -> Statement {
    let sql = match is_of_view {
        true => format!("SELECT events, last, median FROM bank.books WHERE book = {account}"),
        false => format!("SELECT count(*), max(id) FROM bank.events WHERE account = {account}"),
    };
    Statement { sql, role: Role::Read { account, is_of_view } }
}

impl Transaction {
    pub fn new(dice: &Dice, number: u64) -> Transaction {
        let mut it = Transaction { number, account: None, deposits: false, statements: Vec::new() };
        if dice.one_in(2) {
            it.statements.push(read(dice.within(1..=ACCOUNTS), true));
        }
        if dice.one_in(3) {
            it.fill(dice, 2);
            it.statements.push(read(dice.within(1..=ACCOUNTS), false));
        } else {
            it.fill(dice, 1);
            it.append(dice, dice.within(1..=ACCOUNTS));
        }
        it.fill(dice, 1);
        it
    }

    fn push(&mut self, sql: impl Into<String>, role: Role) {
        self.statements.push(Statement { sql: sql.into(), role });
    }

    /// Adds up to `most` statements that change nothing.
    fn fill(&mut self, dice: &Dice, most: usize) {
        for _ in 0..dice.within(0..=most) {
            match dice.one_in(3) {
                true => self.statements.push(read(dice.within(1..=ACCOUNTS), dice.one_in(2))),
                false => self.push(dice.pick(ASIDES), Role::Other),
            }
        }
    }

    /// Locks `account`, and adds an event to it.
    fn append(&mut self, dice: &Dice, account: usize) {
        let row = format!("FROM bank.accounts WHERE id = {account}");
        let update = |by| {
            format!("UPDATE bank.accounts SET deposits = deposits + {by} WHERE id = {account}")
        };
        let insert = "INSERT INTO bank.events (book, account, writer)";
        let values = format!("{account}, {account}, {}", self.number);
        self.account = Some(account);
        let (lock, is_whole) = match (account == ADVISED, dice.below(8)) {
            (true, 0..4) => (format!("SELECT pg_advisory_xact_lock(id) {row}"), false),
            (true, _) => (format!("SELECT pg_advisory_xact_lock({account})"), false),
            (false, 0) => (format!("SELECT id {row} FOR UPDATE"), false),
            (false, 1) => (update(0), false),
            (false, 2) => (format!("{insert} SELECT {values} {row} FOR UPDATE"), true),
            (false, 3) => (
                format!("WITH it AS ({} RETURNING id) {insert} SELECT {values} FROM it", update(1)),
                true,
            ),
            (false, _) => (update(1), false),
        };
        self.deposits = lock.contains(&update(1));
        let has_timeout = dice.one_in(8);
        if has_timeout {
            self.push("SET LOCAL lock_timeout = 2", Role::Timeout(true));
        }
        self.push(lock, if is_whole { Role::Append } else { Role::Lock });
        if has_timeout {
            self.push("SET LOCAL lock_timeout = 0", Role::Timeout(false));
        }
        if !is_whole {
            self.fill(dice, 1);
            self.statements.extend(dice.one_in(2).then(|| read(account, false)));
            self.push(format!("{insert} VALUES ({values})"), Role::Append);
        }
    }
}
