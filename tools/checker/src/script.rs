//! What clients do: random statements and transactions on so few rows that they often collide.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::model::{ACCOUNTS, Part, Post, Query, Rows, Shape, Source, Statement, id};

const POSTS: i64 = 6;

/// Gives a transaction's remaining statements, from the rows of its last read.
type Continuation = Box<dyn FnOnce(&Rows) -> Vec<Statement>>;

/// An explicit transaction: its reads, and how its writes follow from what they gave.
pub struct Transaction {
    pub reads: Vec<Query>,
    pub then: Continuation,
    pub commits: bool,
}

/// Draws what to do next in one round.
pub struct Script {
    pub round: i64,
    pub group: usize,
    pub rng: StdRng,
}

impl Script {
    fn id(&mut self, among: i64) -> i64 {
        id(self.round, self.rng.random_range(0..among))
    }

    fn ids(&mut self, count: usize, among: i64) -> Vec<i64> {
        (0..among).map(|n| id(self.round, n)).choose_multiple(&mut self.rng, count)
    }

    fn two_accounts(&mut self) -> (i64, i64) {
        let (first, step) =
            (self.rng.random_range(0..ACCOUNTS), self.rng.random_range(1..ACCOUNTS));
        (id(self.round, first), id(self.round, (first + step) % ACCOUNTS))
    }

    /// One author in five has no account, and so no partner in a join.
    fn post(&mut self) -> Post {
        let score = self.rng.random_range(1..10);
        Post { author: self.id(ACCOUNTS + 1), slug: self.id(2 * POSTS), score }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there is a choice")
    }

    fn source(&mut self) -> Source {
        self.pick(&[Source::Keyed, Source::Keyed, Source::Whole, Source::OneOff])
    }

    fn some_ids(&mut self) -> Part {
        let count = self.pick(&[1, 1, 3, 5]);
        Part::Ids(self.ids(count, POSTS))
    }

    fn page(&mut self) -> Part {
        let from = self.rng.random::<bool>().then(|| self.id(ACCOUNTS));
        Part::Page { from, descending: self.rng.random(), offset: self.pick(&[0, 1]), limit: 2 }
    }

    /// A read of one of the `drawn` shapes, or a page of any.
    pub fn further_query(&mut self, drawn: &[Shape]) -> Query {
        let (shape, part) = match self.rng.random_range(0..10) {
            0 => (self.pick(&Shape::ALL), self.page()),
            1 => (self.pick(drawn), self.page()),
            2..=4 => (self.pick(drawn), self.some_ids()),
            _ => (self.pick(drawn), Part::All),
        };
        Query { shape, source: self.source(), part }
    }

    pub fn query(&mut self) -> Query {
        let source = self.source();
        match self.rng.random_range(0..10) {
            0 => Query::all(Shape::Podium, Source::Group(self.group)),
            1..=4 => Query { shape: self.pick(Shape::BY_ID), source, part: self.some_ids() },
            _ => Query::all(self.pick(&Shape::ALL), source),
        }
    }

    pub fn write(&mut self) -> Statement {
        let (from, to) = self.two_accounts();
        let (amount, returning) = (self.rng.random_range(1..90), self.rng.random());
        match self.rng.random_range(0..14) {
            0..=2 => Statement::Deposit { account: id(self.round, 0), amount, returning },
            3 => Statement::Deposit { account: from, amount: -amount, returning },
            4 => Statement::Transfer { from, to, amount },
            5 | 6 => Statement::Publish { id: self.id(POSTS), post: self.post() },
            7 => Statement::Boost { id: self.id(POSTS), post: self.post() },
            8 => Statement::Reassign { from, to: self.id(ACCOUNTS + 1) },
            9 => Statement::Retract { id: self.id(POSTS) },
            10 => Statement::Unvote { post: self.id(POSTS) },
            _ => Statement::Vote { post: self.id(POSTS), voter: from },
        }
    }

    /// Several reads that must agree on one prefix.
    pub fn read_only(&mut self, drawn: &[Shape]) -> Transaction {
        let reads = vec![self.query(), self.query(), self.further_query(drawn), self.query()];
        Transaction { reads, then: Box::new(|_| Vec::new()), commits: true }
    }

    pub fn transaction(&mut self) -> Transaction {
        let commits = self.rng.random_ratio(9, 10);
        let (from, to) = self.two_accounts();
        if self.rng.random_ratio(1, 3) {
            // A transfer computed by the client, which a lost update would unbalance.
            let both = Query {
                shape: Shape::Accounts,
                source: Source::OneOff,
                part: Part::Ids(vec![from, to]),
            };
            let then = move |rows: &Rows| {
                let amount = rows.iter().find(|row| row[0] == from).map_or(0, |row| row[1] / 3);
                let set = |row: &Vec<i64>| {
                    let change = if row[0] == from { -amount } else { amount };
                    Statement::SetBalance { account: row[0], balance: row[1] + change }
                };
                rows.iter().map(set).collect()
            };
            return Transaction { reads: vec![both], then: Box::new(then), commits };
        }
        // It reads some rows and writes others: the making of write skew and of phantoms.
        let mut steps: Vec<_> = (0..self.rng.random_range(1..=3)).map(|_| self.write()).collect();
        if self.rng.random() {
            steps.push(Statement::Select(Query::all(self.pick(&Shape::ALL), Source::OneOff)));
        }
        let reads = (0..self.rng.random_range(0..=2)).map(|_| self.query()).collect();
        Transaction { reads, then: Box::new(|_| steps), commits }
    }
}
