//! What every statement of the workload means, on the rows of one round held in plain maps.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use crate::recipes::Recipe;

/// How many accounts a round has.
pub const ACCOUNTS: i64 = 4;
/// What each account starts with.
pub const OPENING_BALANCE: i64 = 100;

/// An answer, sorted. A write without `RETURNING` answers with its count.
pub type Rows = Vec<Vec<i64>>;

/// The `n`th id of a round. Rounds share no id, and one round's ids fall on many shards.
pub fn id(round: i64, n: i64) -> i64 {
    round * 100 + n
}

/// A query over the tables. All have the columns `round, id, a, b`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shape {
    Accounts,
    Posts,
    Votes,
    /// A left join and a count.
    Tally,
    /// An inner join.
    Bylines,
    /// Two left joins and a count, over all three tables.
    Karma,
    /// A sum, a minimum and a maximum.
    Totals,
    /// The top two posts of each round.
    Top,
    /// The top two accounts of a group's newest round: one small result for the whole cluster.
    Podium,
    /// One of the further queries that the run has drawn.
    Drawn(&'static Recipe),
}

impl Shape {
    /// The shapes that can be asked of any round, in any run.
    pub const ALL: [Shape; 8] = {
        use Shape::*;
        [Accounts, Posts, Votes, Tally, Bylines, Karma, Totals, Top]
    };
    /// The shapes whose `id` can be a view's key.
    pub const BY_ID: &[Shape] = Shape::ALL.split_at(6).0;
}

/// Where a query is sent. It never changes the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Keyed,
    Whole,
    OneOff,
    /// The podium of this group.
    Group(usize),
    /// The view with this number, made during the run.
    Migrated(u64),
}

/// Which of a round's rows are read.
#[derive(Clone, Debug)]
pub enum Part {
    All,
    Ids(Vec<i64>),
    /// In the order of the columns or its reverse, some of the rows with an id of at least `from`.
    Page {
        from: Option<i64>,
        descending: bool,
        offset: usize,
        limit: usize,
    },
}

/// A read of one round.
#[derive(Clone, Debug)]
pub struct Query {
    pub shape: Shape,
    pub source: Source,
    pub part: Part,
}

impl Query {
    pub fn all(shape: Shape, source: Source) -> Query {
        Query { shape, source, part: Part::All }
    }

    /// Those that it asks for, of the sorted rows of its shape.
    pub fn select<'a>(&'a self, mut rows: &'a [[i64; 3]]) -> impl Iterator<Item = &'a [i64; 3]> {
        if let Part::Page { from, descending, offset, limit } = self.part {
            rows = &rows[rows.partition_point(|row| Some(row[0]) < from)..];
            let all = rows.len();
            let (start, end) = (offset.min(all), (offset + limit).min(all));
            rows = if descending { &rows[all - end..all - start] } else { &rows[start..end] };
        }
        rows.iter().filter(|row| match &self.part {
            Part::Ids(ids) => ids.contains(&row[0]),
            Part::All | Part::Page { .. } => true,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Post {
    pub author: i64,
    pub slug: i64,
    pub score: i64,
}

/// One SQL statement. Its text is in [`crate::sql`].
#[derive(Clone, Debug)]
pub enum Statement {
    Select(Query),
    /// Inserts the round's accounts, unless they exist.
    Open,
    /// Adds to a balance, so that applying it twice shows.
    Deposit {
        account: i64,
        amount: i64,
        returning: bool,
    },
    SetBalance {
        account: i64,
        balance: i64,
    },
    Transfer {
        from: i64,
        to: i64,
        amount: i64,
    },
    Publish {
        id: i64,
        post: Post,
    },
    /// Publishes a post, or raises its score if it exists.
    Boost {
        id: i64,
        post: Post,
    },
    /// Moves all of an author's posts to another.
    Reassign {
        from: i64,
        to: i64,
    },
    Retract {
        id: i64,
    },
    Vote {
        post: i64,
        voter: i64,
    },
    Unvote {
        post: i64,
    },
    /// Deletes the round's rows from the table of this shape.
    Purge(Shape),
}

impl Statement {
    pub fn writes(&self) -> bool {
        !matches!(self, Statement::Select(_))
    }
}

/// What a statement came to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Rows(Rows),
    /// `23505`.
    Duplicate,
    /// `23514`.
    Overdrawn,
}

impl Reply {
    pub fn count(count: usize) -> Reply {
        Reply::Rows(vec![vec![count as i64]])
    }

    fn returning(value: Option<i64>) -> Reply {
        Reply::Rows(value.into_iter().map(|value| vec![value]).collect())
    }
}

/// The rows of one round.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct State {
    pub accounts: BTreeMap<i64, i64>,
    pub posts: BTreeMap<i64, Post>,
    pub votes: BTreeSet<(i64, i64)>,
}

impl State {
    /// Runs a statement. One that breaks a constraint changes nothing.
    pub fn run(&mut self, round: i64, statement: &Statement) -> Reply {
        match *statement {
            Statement::Select(ref query) => {
                Reply::Rows(query.select(&self.rows(query.shape)).map(Vec::from).collect())
            }
            Statement::Open => {
                let before = self.accounts.len();
                for n in 0..ACCOUNTS {
                    self.accounts.entry(id(round, n)).or_insert(OPENING_BALANCE);
                }
                Reply::count(self.accounts.len() - before)
            }
            Statement::Deposit { account, amount, returning } => {
                match self.add(&[(account, amount)]) {
                    Reply::Rows(_) if returning => {
                        Reply::returning(self.accounts.get(&account).copied())
                    }
                    reply => reply,
                }
            }
            Statement::SetBalance { account, balance } => {
                let old = self.accounts.get(&account).unwrap_or(&0);
                self.add(&[(account, balance - old)])
            }
            Statement::Transfer { from, to, amount } => self.add(&[(from, -amount), (to, amount)]),
            Statement::Publish { id, post } => self.publish(id, post, Reply::count(1)),
            Statement::Boost { id, post } => match self.posts.get_mut(&id) {
                Some(existing) => {
                    existing.score += post.score;
                    Reply::returning(Some(existing.score))
                }
                None => self.publish(id, post, Reply::returning(Some(post.score))),
            },
            Statement::Reassign { from, to } => {
                let posts = self.posts.values_mut().filter(|post| post.author == from);
                Reply::count(posts.update(|post| post.author = to).count())
            }
            Statement::Retract { id } => {
                Reply::returning(self.posts.remove(&id).map(|post| post.score))
            }
            Statement::Vote { post, voter } if self.votes.insert((post, voter)) => Reply::count(1),
            Statement::Vote { .. } => Reply::Duplicate,
            Statement::Unvote { post } => {
                Reply::count(self.votes.extract_if(.., |vote| vote.0 == post).count())
            }
            Statement::Purge(Shape::Accounts) => {
                Reply::count(std::mem::take(&mut self.accounts).len())
            }
            Statement::Purge(Shape::Posts) => Reply::count(std::mem::take(&mut self.posts).len()),
            Statement::Purge(_) => Reply::count(std::mem::take(&mut self.votes).len()),
        }
    }

    fn add(&mut self, amounts: &[(i64, i64)]) -> Reply {
        let balances = amounts
            .iter()
            .filter_map(|(account, amount)| Some((*account, self.accounts.get(account)? + amount)))
            .collect_vec();
        if balances.iter().any(|(_, balance)| *balance < 0) {
            return Reply::Overdrawn;
        }
        self.accounts.extend(balances.iter().copied());
        Reply::count(balances.len())
    }

    fn publish(&mut self, id: i64, post: Post, success: Reply) -> Reply {
        if self.posts.iter().any(|(other_id, other)| *other_id == id || other.slug == post.slug) {
            return Reply::Duplicate;
        }
        self.posts.insert(id, post);
        success
    }

    /// The columns `id, a, b` of a shape, sorted.
    pub fn rows(&self, shape: Shape) -> Vec<[i64; 3]> {
        let (accounts, posts) = (self.accounts.iter(), self.posts.iter());
        let votes = |post: i64| self.votes.iter().filter(|vote| vote.0 == post).count() as i64;
        let karma = |author: i64| -> i64 {
            self.posts.iter().filter(|(_, p)| p.author == author).map(|(id, _)| votes(*id)).sum()
        };
        match shape {
            Shape::Accounts => accounts.map(|(id, balance)| [*id, *balance, 0]).collect(),
            Shape::Posts => posts.map(|(id, post)| [*id, post.author, post.score]).collect(),
            Shape::Votes => self.votes.iter().map(|(post, voter)| [*post, *voter, 0]).collect(),
            Shape::Tally => posts.map(|(id, post)| [*id, post.slug, votes(*id)]).collect(),
            Shape::Bylines => posts
                .filter_map(|(id, post)| Some([*id, post.score, *self.accounts.get(&post.author)?]))
                .collect(),
            Shape::Karma => accounts.map(|(id, balance)| [*id, *balance, karma(*id)]).collect(),
            Shape::Totals => accounts
                .map(|(id, balance)| [*id, *balance, *balance])
                .reduce(|a, b| [a[0].min(b[0]), a[1] + b[1], a[2].max(b[2])])
                .into_iter()
                .collect(),
            Shape::Top => (1..)
                .zip(top_two(posts.map(|(id, post)| (*id, post.score))))
                .map(|(rank, (id, score))| [id, score, rank])
                .sorted()
                .collect(),
            Shape::Podium => top_two(accounts.map(|(id, balance)| (*id, *balance)))
                .map(|(id, balance)| [id, balance, 0])
                .sorted()
                .collect(),
            Shape::Drawn(recipe) => (recipe.rows)(self).into_iter().sorted().collect(),
        }
    }
}

fn top_two(scores: impl Iterator<Item = (i64, i64)>) -> impl Iterator<Item = (i64, i64)> {
    scores.sorted_by_key(|(id, score)| (Reverse(*score), *id)).take(2)
}
