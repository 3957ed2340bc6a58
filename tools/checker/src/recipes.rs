//! Queries for the rest of SQL's operators, each beside what it means. A run draws some of them.
//!
//! Each gives the columns `round, id, a, b`, and a round's rows depend on that round alone. That is so
//! even where a subquery or a join ranges over all rounds, since no two rounds share an id.

use std::cmp::{Ordering, Reverse};
use std::fmt;

use itertools::{Itertools, chain, iproduct};

use crate::model::{Post, State};

type Row = [i64; 3];

/// What the queries give in place of a NULL.
const NONE: i64 = -1;

/// A query and its meaning. Its name is its identity.
pub struct Recipe {
    pub name: &'static str,
    pub sql: &'static str,
    /// The columns `id, a, b` of one round, in any order.
    pub rows: fn(&State) -> Vec<Row>,
}

pub fn all() -> impl Iterator<Item = &'static Recipe> {
    [JOINS, GROUPS, SETS, SUBQUERIES, RANKINGS, WINDOWS_OF_TIME].into_iter().flatten()
}

const JOINS: &[Recipe] = &[
    Recipe {
        name: "right_join",
        sql: "SELECT u.round, u.id, u.balance AS a, coalesce(p.id, -1) AS b \
              FROM posts p RIGHT JOIN accounts u ON p.author = u.id AND p.score * 20 > u.balance",
        rows: |s| {
            let rows = accounts(s).flat_map(|(id, balance)| {
                let posts = posts_by(s, id).filter(move |(_, p)| p.score * 20 > balance);
                or_none(posts.map(|(post, _)| post)).map(move |post| [id, balance, post])
            });
            rows.collect()
        },
    },
    Recipe {
        name: "full_join",
        sql: "SELECT round, id, coalesce(score, -1) AS a, coalesce(voter, -1) AS b FROM posts \
              FULL JOIN (SELECT round, post AS id, voter FROM votes) v USING (round, id)",
        rows: |s| {
            let left = posts(s)
                .flat_map(|(id, p)| or_none(voters(s, id)).map(move |voter| [id, p.score, voter]));
            let orphans = votes(s).filter(|(post, _)| !s.posts.contains_key(post));
            left.chain(orphans.map(|(post, voter)| [post, NONE, voter])).collect()
        },
    },
    Recipe {
        name: "cross_join",
        sql: "SELECT u.round, u.id, u.balance AS a, p.score AS b \
              FROM accounts u CROSS JOIN posts p WHERE p.id BETWEEN u.id AND u.id + 1",
        rows: |s| {
            iproduct!(accounts(s), posts(s))
                .filter(|((id, _), (post, _))| (*id..=id + 1).contains(post))
                .map(|((id, balance), (_, p))| [id, balance, p.score])
                .collect()
        },
    },
    Recipe {
        name: "self_join",
        sql: "SELECT p.round, p.id, q.id AS a, p.score - q.score AS b \
              FROM posts p JOIN posts q ON q.author = p.author AND q.score <= p.score",
        rows: |s| {
            iproduct!(posts(s), posts(s))
                .filter(|((_, p), (_, q))| q.author == p.author && q.score <= p.score)
                .map(|((id, p), (other, q))| [id, other, p.score - q.score])
                .collect()
        },
    },
    Recipe {
        name: "outer_self_join",
        sql: "SELECT u.round, u.id, count(r.id) AS a, coalesce(min(r.balance), -1) AS b \
              FROM accounts u LEFT JOIN accounts r ON r.round = u.round AND r.balance > u.balance \
              GROUP BY u.round, u.id",
        rows: |s| {
            let row = |(id, own)| {
                let richer = accounts(s).map(|(_, balance)| balance).filter(move |b| *b > own);
                [id, count(richer.clone()), richer.min().unwrap_or(NONE)]
            };
            accounts(s).map(row).collect()
        },
    },
];

const GROUPS: &[Recipe] = &[
    Recipe {
        name: "having",
        sql: "SELECT round, author AS id, count(*) AS a, sum(score)::bigint AS b FROM posts \
              GROUP BY round, author HAVING sum(score) > 5",
        rows: |s| {
            let row = |id| [id, count(scores(s, id)), scores(s, id).sum()];
            authors(s).map(row).filter(|[_, _, sum]| *sum > 5).collect()
        },
    },
    Recipe {
        name: "extremes",
        sql: "SELECT round, author AS id, min(score) AS a, max(score) AS b FROM posts \
              GROUP BY round, author",
        rows: |s| {
            let row = |id| Some([id, scores(s, id).min()?, scores(s, id).max()?]);
            authors(s).filter_map(row).collect()
        },
    },
    Recipe {
        name: "distinct_and_filter",
        sql: "SELECT round, max(post) AS id, count(DISTINCT voter) AS a, \
              count(*) FILTER (WHERE voter < post) AS b FROM votes GROUP BY round",
        rows: |s| {
            let distinct = count(votes(s).unique_by(|(_, voter)| *voter));
            let filtered = count(votes(s).filter(|(post, voter)| voter < post));
            Vec::from_iter(votes(s).max().map(|(last, _)| [last, distinct, filtered]))
        },
    },
    Recipe {
        name: "booleans",
        sql: "SELECT round, author AS id, bool_or(score > 6)::int::bigint AS a, \
              bool_and(score > 2)::int::bigint AS b FROM posts GROUP BY round, author",
        rows: |s| {
            let (any, all) = (|id| scores(s, id).any(|n| n > 6), |id| scores(s, id).all(|n| n > 2));
            authors(s).map(|id| [id, any(id).into(), all(id).into()]).collect()
        },
    },
    Recipe {
        name: "ordered_lists",
        sql: "SELECT round, min(id) AS id, \
              string_agg((id % 100 + 1)::text, '' ORDER BY score, id)::bigint AS a, \
              (array_agg(author ORDER BY slug DESC))[1] AS b FROM posts GROUP BY round",
        rows: |s| {
            let in_order = posts(s).sorted_by_key(|(id, p)| (p.score, *id));
            let digits = in_order.fold(0, |digits, (id, _)| digits * 10 + id % 100 + 1);
            let ends = posts(s).next().zip(posts(s).max_by_key(|(_, p)| p.slug));
            Vec::from_iter(ends.map(|((first, _), (_, last))| [first, digits, last.author]))
        },
    },
    // Its rows have partners on other shards, two joins away.
    Recipe {
        name: "total_of_joins",
        sql: "SELECT v.round, min(v.post) AS id, sum(p.score)::bigint AS a, max(u.balance) AS b \
              FROM votes v JOIN posts p ON p.id = v.post JOIN accounts u ON u.id = p.author \
              GROUP BY v.round",
        rows: |s| {
            let joined = votes(s).filter_map(|(id, _)| {
                let p = s.posts.get(&id)?;
                Some([id, p.score, *s.accounts.get(&p.author)?])
            });
            Vec::from_iter(joined.reduce(|x, y| [x[0].min(y[0]), x[1] + y[1], x[2].max(y[2])]))
        },
    },
    // Its groups are stored above a stored join, in which one account changes several rows.
    Recipe {
        name: "weighted",
        sql: "SELECT p.round, p.author AS id, count(*) AS a, sum(p.score * u.balance)::bigint AS b \
              FROM posts p JOIN accounts u ON u.id = p.author GROUP BY p.round, p.author",
        rows: |s| {
            let row = |(id, balance): (i64, i64)| {
                [id, count(scores(s, id)), balance * scores(s, id).sum::<i64>()]
            };
            accounts(s).map(row).filter(|[_, posts, _]| *posts > 0).collect()
        },
    },
    Recipe {
        name: "distinct",
        sql: "SELECT DISTINCT round, voter AS id, post % 2 AS a, 0::bigint AS b FROM votes",
        rows: |s| votes(s).map(|(post, voter)| [voter, post % 2, 0]).unique().collect(),
    },
];

const SETS: &[Recipe] = &[
    Recipe {
        name: "union",
        sql: "SELECT round, author AS id, id % 2 AS a, 0::bigint AS b FROM posts \
              UNION SELECT round, voter, post % 2, 0 FROM votes",
        rows: |s| chain(written(s), voted(s)).unique().collect(),
    },
    Recipe {
        name: "intersect",
        sql: "SELECT round, author AS id, id % 2 AS a, 0::bigint AS b FROM posts \
              INTERSECT SELECT round, voter, post % 2, 0 FROM votes",
        rows: |s| written(s).filter(|row| voted(s).contains(row)).unique().collect(),
    },
    Recipe {
        name: "except_all",
        sql: "SELECT round, voter AS id, post % 2 AS a, 0::bigint AS b FROM votes \
              EXCEPT ALL SELECT round, author, id % 2, 0 FROM posts",
        rows: |s| {
            let mut rows = voted(s).collect_vec();
            for row in written(s) {
                rows.iter().position(|other| *other == row).map(|at| rows.swap_remove(at));
            }
            rows
        },
    },
    // Rows of no round make its whole view long.
    Recipe {
        name: "long_union_all",
        sql: "SELECT round, id, author AS a, score AS b FROM posts \
              UNION ALL SELECT -1, -n, 0, 0 FROM generate_series(1, 1001) n",
        rows: |s| posts(s).map(|(id, p)| [id, p.author, p.score]).collect(),
    },
];

const SUBQUERIES: &[Recipe] = &[
    Recipe {
        name: "exists",
        sql: "SELECT round, id, author AS a, score AS b FROM posts p \
              WHERE EXISTS (SELECT FROM votes v WHERE v.post = p.id AND v.voter <> p.author)",
        rows: |s| posts_where(s, |id, p| voters(s, id).any(|voter| voter != p.author)),
    },
    Recipe {
        name: "not_exists",
        sql: "SELECT round, id, balance AS a, 0::bigint AS b FROM accounts u \
              WHERE NOT EXISTS (SELECT FROM posts p WHERE p.author = u.id)",
        rows: |s| {
            let silent = accounts(s).filter(|(id, _)| !authors(s).contains(id));
            silent.map(|(id, balance)| [id, balance, 0]).collect()
        },
    },
    Recipe {
        name: "in",
        sql: "SELECT round, id, author AS a, score AS b FROM posts \
              WHERE author IN (SELECT id FROM accounts WHERE balance >= 100)",
        rows: |s| posts_where(s, |_, p| s.accounts.get(&p.author).is_some_and(|b| *b >= 100)),
    },
    Recipe {
        name: "not_in",
        sql: "SELECT round, id, author AS a, score AS b FROM posts \
              WHERE id NOT IN (SELECT nullif(post, 0) FROM votes)",
        rows: |s| posts_where(s, |id, _| voters(s, id).next().is_none()),
    },
    Recipe {
        name: "correlated_scalars",
        sql: "SELECT round, id, (SELECT count(*) FROM votes v WHERE v.post = p.id) AS a, \
              coalesce((SELECT balance FROM accounts u WHERE u.id = p.author), -1) AS b \
              FROM posts p",
        rows: |s| {
            let balance = |p: Post| *s.accounts.get(&p.author).unwrap_or(&NONE);
            posts(s).map(|(id, p)| [id, count(voters(s, id)), balance(p)]).collect()
        },
    },
    Recipe {
        name: "uncorrelated_scalar",
        sql: "SELECT round, id, balance AS a, coalesce(ARRAY[id] <@ \
              (SELECT array_agg(author ORDER BY author) FROM posts), false)::int::bigint AS b \
              FROM accounts",
        rows: |s| {
            let row = |(id, balance)| [id, balance, authors(s).contains(&id).into()];
            accounts(s).map(row).collect()
        },
    },
];

const RANKINGS: &[Recipe] = &[
    Recipe {
        name: "distinct_on",
        sql: "SELECT DISTINCT ON (round, author) round, author AS id, p.id AS a, score AS b \
              FROM posts p ORDER BY round, author, score DESC, p.id",
        rows: |s| {
            let best = |id| best_first(posts_by(s, id)).next().map(|(post, p)| [id, post, p.score]);
            authors(s).filter_map(best).collect()
        },
    },
    Recipe {
        name: "lateral",
        sql: "SELECT u.round, u.id, u.balance AS a, coalesce(best.id, -1) AS b FROM accounts u \
              LEFT JOIN LATERAL (SELECT p.id FROM posts p WHERE p.author = u.id \
              ORDER BY p.score DESC, p.id LIMIT 1) best ON true",
        rows: |s| {
            let best = |id| best_first(posts_by(s, id)).next().map_or(NONE, |(post, _)| post);
            accounts(s).map(|(id, balance)| [id, balance, best(id)]).collect()
        },
    },
    Recipe {
        name: "rank",
        sql: "SELECT * FROM (SELECT round, id, balance AS a, rank() OVER \
              (PARTITION BY round ORDER BY balance) AS b FROM accounts) ranked WHERE b <= 2",
        rows: |s| {
            let rank = |own| 1 + count(accounts(s).filter(|(_, balance)| *balance < own));
            let ranked = accounts(s).map(|(id, balance)| [id, balance, rank(balance)]);
            ranked.filter(|[_, _, rank]| *rank <= 2).collect()
        },
    },
    // It is read by merging a list of posts for each account.
    Recipe {
        name: "timeline",
        sql: "SELECT * FROM (SELECT u.round, p.id, p.score AS a, row_number() OVER \
              (PARTITION BY u.round ORDER BY p.score DESC, p.id) AS b FROM accounts u \
              JOIN posts p ON p.author = u.id) ranked WHERE b <= 3",
        rows: |s| {
            let ranked = best_first(posts(s).filter(|(_, p)| s.accounts.contains_key(&p.author)));
            (1..=3).zip(ranked).map(|(rank, (id, p))| [id, p.score, rank]).collect()
        },
    },
    Recipe {
        name: "most_voted",
        sql: "SELECT * FROM (SELECT p.round, p.id, count(v.voter) AS a, row_number() OVER \
              (PARTITION BY p.round ORDER BY count(v.voter) DESC, p.id) AS b FROM posts p \
              LEFT JOIN votes v ON v.post = p.id GROUP BY p.id) ranked WHERE b <= 2",
        rows: |s| {
            let ranked = posts(s).map(|(id, _)| (Reverse(count(voters(s, id))), id)).sorted();
            (1..=2).zip(ranked).map(|(rank, (Reverse(votes), id))| [id, votes, rank]).collect()
        },
    },
];

/// A post is backdated by a day for each point of its score, so that it is twelve hours from the edge
/// of the window. No clock is that wrong, and no round is kept that long.
const WINDOWS_OF_TIME: &[Recipe] = &[
    Recipe {
        name: "recent",
        sql: "SELECT round, id, author AS a, score AS b FROM posts \
              WHERE posted - score * interval '24 hours' > now() - interval '132 hours'",
        rows: |s| posts_where(s, |_, p| p.score <= 5),
    },
    Recipe {
        name: "recent_totals",
        sql: "SELECT round, author AS id, count(*) AS a, max(score) AS b FROM posts \
              WHERE posted - score * interval '24 hours' > now() - interval '132 hours' \
              GROUP BY round, author",
        rows: |s| {
            let recent = |id| scores(s, id).filter(|score| *score <= 5);
            authors(s).filter_map(|id| Some([id, count(recent(id)), recent(id).max()?])).collect()
        },
    },
];

fn accounts(state: &State) -> impl Iterator<Item = (i64, i64)> + Clone {
    state.accounts.iter().map(|(id, balance)| (*id, *balance))
}

fn posts(state: &State) -> impl Iterator<Item = (i64, Post)> + Clone {
    state.posts.iter().map(|(id, post)| (*id, *post))
}

fn votes(state: &State) -> impl Iterator<Item = (i64, i64)> {
    state.votes.iter().copied()
}

fn posts_where(state: &State, test: impl Fn(i64, Post) -> bool) -> Vec<Row> {
    posts(state).filter(|(id, p)| test(*id, *p)).map(|(id, p)| [id, p.author, p.score]).collect()
}

fn posts_by(state: &State, author: i64) -> impl Iterator<Item = (i64, Post)> {
    posts(state).filter(move |(_, post)| post.author == author)
}

fn scores(state: &State, author: i64) -> impl Iterator<Item = i64> {
    posts_by(state, author).map(|(_, post)| post.score)
}

fn authors(state: &State) -> impl Iterator<Item = i64> {
    posts(state).map(|(_, post)| post.author).sorted().dedup()
}

fn voters(state: &State, post: i64) -> impl Iterator<Item = i64> {
    votes(state).filter(move |vote| vote.0 == post).map(|(_, voter)| voter)
}

/// One operand of the set operations. It has duplicates, and rows in common with [`voted`].
fn written(state: &State) -> impl Iterator<Item = Row> {
    posts(state).map(|(id, post)| [post.author, id % 2, 0])
}

fn voted(state: &State) -> impl Iterator<Item = Row> {
    votes(state).map(|(post, voter)| [voter, post % 2, 0])
}

fn best_first(posts: impl Iterator<Item = (i64, Post)>) -> impl Iterator<Item = (i64, Post)> {
    posts.sorted_by_key(|(id, post)| (Reverse(post.score), *id))
}

/// The partners that an outer join finds.
fn or_none(partners: impl Iterator<Item = i64>) -> impl Iterator<Item = i64> {
    partners.pad_using(1, |_| NONE)
}

fn count(items: impl Iterator) -> i64 {
    items.count() as i64
}

impl fmt::Debug for Recipe {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name)
    }
}

impl Ord for Recipe {
    fn cmp(&self, other: &Recipe) -> Ordering {
        self.name.cmp(other.name)
    }
}

impl PartialOrd for Recipe {
    fn partial_cmp(&self, other: &Recipe) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Recipe {
    fn eq(&self, other: &Recipe) -> bool {
        self.name == other.name
    }
}

impl Eq for Recipe {}

#[cfg(test)]
mod tests;
