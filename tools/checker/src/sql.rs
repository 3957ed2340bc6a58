//! The workload's schema and statements as SQL. Every parameter and every column is a `bigint`.

use itertools::Itertools;

use crate::model::{ACCOUNTS, OPENING_BALANCE, Part, Query, Shape, Source, Statement, id};

/// The tables, by the shape that shows each.
pub const TABLES: [Shape; 3] = [Shape::Accounts, Shape::Posts, Shape::Votes];

pub fn tables() -> Vec<String> {
    let tables = [
        "accounts (id bigint PRIMARY KEY, round bigint NOT NULL, \
         balance bigint NOT NULL CHECK (balance >= 0))",
        "posts (id bigint PRIMARY KEY, round bigint NOT NULL, author bigint NOT NULL, \
         slug bigint NOT NULL UNIQUE, score bigint NOT NULL, \
         posted timestamptz NOT NULL DEFAULT now())",
        "votes (post bigint, voter bigint, round bigint NOT NULL, PRIMARY KEY (post, voter))",
    ];
    tables.map(|table| format!("CREATE TABLE IF NOT EXISTS {table}")).to_vec()
}

/// The statements that create the views. Each may be run again.
pub fn views(groups: usize, drawn: &[Shape]) -> Vec<String> {
    let mut schema = Vec::new();
    let create = "CREATE MATERIALIZED VIEW IF NOT EXISTS";
    for &shape in Shape::ALL.iter().chain(drawn) {
        let (name, query) = (name(shape), definition(shape));
        schema.push(format!("{create} keyed_{name} WITH (key = 'round') AS {query}"));
        schema.push(format!("{create} whole_{name} AS {query}"));
        if Shape::BY_ID.contains(&shape) || drawn.contains(&shape) {
            schema.push(format!("CREATE INDEX IF NOT EXISTS {name}_by_id ON keyed_{name} (id)"));
        }
    }
    schema.extend((0..groups).map(|group| {
        format!(
            "{create} podium_{group} AS {} WHERE round % {groups} = {group} \
             ORDER BY round DESC, balance DESC, id LIMIT 2",
            definition(Shape::Podium)
        )
    }));
    schema
}

pub fn name(shape: Shape) -> String {
    match shape {
        Shape::Drawn(recipe) => recipe.name.to_owned(),
        _ => format!("{shape:?}").to_lowercase(),
    }
}

pub fn definition(shape: Shape) -> &'static str {
    match shape {
        Shape::Accounts | Shape::Podium => {
            "SELECT round, id, balance AS a, 0::bigint AS b FROM accounts"
        }
        Shape::Posts => "SELECT round, id, author AS a, score AS b FROM posts",
        Shape::Votes => "SELECT round, post AS id, voter AS a, 0::bigint AS b FROM votes",
        Shape::Tally => {
            "SELECT p.round, p.id, p.slug AS a, count(v.voter) AS b \
             FROM posts p LEFT JOIN votes v ON v.post = p.id GROUP BY p.round, p.id, p.slug"
        }
        Shape::Bylines => {
            "SELECT p.round, p.id, p.score AS a, u.balance AS b \
             FROM posts p JOIN accounts u ON u.id = p.author"
        }
        Shape::Karma => {
            "SELECT u.round, u.id, u.balance AS a, count(v.voter) AS b FROM accounts u \
             LEFT JOIN posts p ON p.author = u.id LEFT JOIN votes v ON v.post = p.id \
             GROUP BY u.round, u.id, u.balance"
        }
        Shape::Totals => {
            "SELECT round, min(id) AS id, sum(balance)::bigint AS a, max(balance) AS b \
             FROM accounts GROUP BY round"
        }
        Shape::Top => {
            "SELECT * FROM (SELECT round, id, score AS a, row_number() OVER \
             (PARTITION BY round ORDER BY score DESC, id) AS b FROM posts) ranked WHERE b <= 2"
        }
        Shape::Drawn(recipe) => recipe.sql,
    }
}

/// A statement's text, and the values of its parameters.
#[derive(Debug)]
pub struct Sql {
    pub text: String,
    pub parameters: Vec<i64>,
}

impl Sql {
    pub fn new(text: impl Into<String>, parameters: &[i64]) -> Sql {
        Sql { text: text.into(), parameters: parameters.to_vec() }
    }

    pub fn of(round: i64, statement: &Statement) -> Sql {
        const PUBLISH: &str =
            "INSERT INTO posts (id, round, author, slug, score) VALUES ($1, $2, $3, $4, $5)";
        match *statement {
            Statement::Select(ref query) => Sql::select(round, query),
            Statement::Open => {
                let row = |n| format!("($1 + {n}, $2, {OPENING_BALANCE})");
                let rows = (0..ACCOUNTS).map(row).join(", ");
                let insert = "INSERT INTO accounts (id, round, balance)";
                Sql::new(
                    format!("{insert} VALUES {rows} ON CONFLICT DO NOTHING"),
                    &[id(round, 0), round],
                )
            }
            Statement::Deposit { account, amount, returning } => {
                let returning = if returning { "RETURNING balance" } else { "" };
                let update = "UPDATE accounts SET balance = balance + $2 WHERE id = $1";
                Sql::new(format!("{update} {returning}"), &[account, amount])
            }
            Statement::SetBalance { account, balance } => {
                Sql::new("UPDATE accounts SET balance = $2 WHERE id = $1", &[account, balance])
            }
            Statement::Transfer { from, to, amount } => Sql::new(
                "UPDATE accounts SET balance = CASE id WHEN $1 THEN balance - $3 \
                 ELSE balance + $3 END WHERE id IN ($1, $2)",
                &[from, to, amount],
            ),
            Statement::Publish { id, post } => {
                Sql::new(PUBLISH, &[id, round, post.author, post.slug, post.score])
            }
            Statement::Boost { id, post } => Sql::new(
                format!(
                    "{PUBLISH} ON CONFLICT (id) DO UPDATE \
                     SET score = posts.score + excluded.score RETURNING score"
                ),
                &[id, round, post.author, post.slug, post.score],
            ),
            Statement::Reassign { from, to } => {
                Sql::new("UPDATE posts SET author = $2 WHERE author = $1", &[from, to])
            }
            Statement::Retract { id } => {
                Sql::new("DELETE FROM posts WHERE id = $1 RETURNING score", &[id])
            }
            Statement::Vote { post, voter } => Sql::new(
                "INSERT INTO votes (post, voter, round) VALUES ($1, $2, $3)",
                &[post, voter, round],
            ),
            Statement::Unvote { post } => Sql::new("DELETE FROM votes WHERE post = $1", &[post]),
            Statement::Purge(table) => {
                Sql::new(format!("DELETE FROM {} WHERE round = $1", name(table)), &[round])
            }
        }
    }

    fn select(round: i64, query: &Query) -> Sql {
        let from = match query.source {
            Source::Keyed => format!("FROM keyed_{}", name(query.shape)),
            Source::Whole => format!("FROM whole_{}", name(query.shape)),
            Source::OneOff => format!("FROM ({}) once", definition(query.shape)),
            Source::Group(group) => format!("FROM podium_{group}"),
            Source::Migrated(number) => format!(", edition FROM migrated_{number}"),
        };
        match query.part {
            Part::All => Sql::new(format!("SELECT id, a, b {from} WHERE round = $1"), &[round]),
            Part::Ids(ref ids) => {
                let list = (1..=ids.len()).map(|n| format!("${n}")).join(", ");
                Sql::new(format!("SELECT id, a, b {from} WHERE id IN ({list})"), ids)
            }
            Part::Page { from: first, descending, offset, limit } => {
                let bound = if first.is_some() { "AND id >= $2" } else { "" };
                let order = if descending { "id DESC, a DESC, b DESC" } else { "id, a, b" };
                let page = format!("ORDER BY {order} LIMIT {limit} OFFSET {offset}");
                let parameters = [round].into_iter().chain(first).collect_vec();
                Sql::new(
                    format!("SELECT id, a, b {from} WHERE round = $1 {bound} {page}"),
                    &parameters,
                )
            }
        }
    }

    /// The text with its parameters written out, for the simple protocol.
    pub fn with_literals(&self) -> String {
        self.parameters.iter().enumerate().rev().fold(self.text.clone(), |text, (index, value)| {
            text.replace(&format!("${}", index + 1), &value.to_string())
        })
    }
}
