//! The tables of the test of cost, and the statements that applications send to such tables.

use itertools::Itertools;

use crate::Dice;

/// A statement, and the names of its two halves.
pub struct Statement {
    pub choice: &'static str,
    pub shape: &'static str,
    pub sql: String,
}

/// Tables for so many `posts`. Of the keys that others refer to, the first are far busier than the rest.
pub fn schema(posts: u64) -> Vec<String> {
    let (users, topics) = (posts / 10, posts / 50);
    let skewed = |prime: u64, keys: u64| {
        let spread = format!("(g::int8 * {prime} % 9973)");
        format!("1 + {spread} * {spread} * {spread} * {keys} / 9973 / 9973 / 9973")
    };
    let script = [
        format!("CREATE SCHEMA posts{posts}"),
        "CREATE TABLE @users (id int PRIMARY KEY, name text NOT NULL UNIQUE, team int NOT NULL, is_active bool NOT NULL);
        CREATE TABLE @posts (id int PRIMARY KEY, author int NOT NULL, topic int NOT NULL, parent int, state text NOT NULL,
            score int NOT NULL, made int NOT NULL, title text NOT NULL, views int NOT NULL);
        CREATE TABLE @replies (id int PRIMARY KEY, post int NOT NULL, author int NOT NULL, score int NOT NULL);
        CREATE TABLE @tags (post int, tag int, PRIMARY KEY (post, tag));
        CREATE TABLE @follows (follower int, followee int, PRIMARY KEY (follower, followee))".to_owned(),
        format!("INSERT INTO @users SELECT g, 'user' || g, g / 5, g % 7 > 0 FROM generate_series(1, {users}) g"),
        format!(
            "INSERT INTO @posts SELECT g, {}, {}, CASE WHEN g % 4 = 0 THEN g / 8 END, \
             CASE WHEN g % {} = 1 THEN 'flagged' WHEN g % 19 = 0 THEN 'open' ELSE 'closed' END, \
             g * 31 % 101, g * 7 % {posts}, 'Title' || lpad((g * 11 % {posts})::text, 6, '0'), 0 FROM generate_series(1, {posts}) g",
            skewed(7919, users), skewed(6007, topics), posts / 10
        ),
        format!(
            "INSERT INTO @replies SELECT g, CASE WHEN g % 2 = 0 THEN g / 2 ELSE {} END, {}, g % 13 FROM generate_series(1, 2 * {posts}) g",
            skewed(5003, posts), skewed(3001, users)
        ),
        format!("INSERT INTO @tags SELECT DISTINCT (g + 1) / 2, {} FROM generate_series(1, 2 * {posts}) g", skewed(4001, users)),
        format!("INSERT INTO @follows SELECT DISTINCT (g + 4) / 5, {} FROM generate_series(1, 5 * {users}) g", skewed(2003, users)),
        "CREATE INDEX ON @users (team); CREATE INDEX ON @posts (author, made); CREATE INDEX ON @posts (topic, score DESC, id);
        CREATE INDEX ON @posts (made); CREATE INDEX ON @posts (parent); CREATE INDEX ON @posts (title);
        CREATE INDEX ON @posts (lower(title)); CREATE INDEX ON @posts (state); CREATE INDEX ON @posts (score DESC, id);
        CREATE INDEX ON @posts (topic, made) WHERE state = 'open'; CREATE INDEX ON @replies (post, id);
        CREATE INDEX ON @replies (author); CREATE INDEX ON @tags (tag, post); CREATE INDEX ON @follows (followee)".to_owned(),
        "ANALYZE @users, @posts, @replies, @tags, @follows".to_owned(),
    ];
    script.map(|sql| sql.replace('@', &format!("posts{posts}."))).into()
}

/// A test of the post `p`. The same dice give keys of the same rank for any number of `posts`.
fn choice(dice: &Dice, posts: u64) -> (&'static str, String) {
    let rare = |keys: u64| keys * dice.within(300..=950) as u64 / 1000;
    let (user, topic, post) = (rare(posts / 10), rare(posts / 50), rare(posts));
    let busy = dice.within(1..=3);
    let ids = (0..dice.within(2..=30)).map(|_| rare(posts)).join(", ");
    let pairs = (0..dice.within(2..=30))
        .map(|_| rare(posts))
        .map(|id| format!("({id}, {})", id * 7 % posts))
        .join(", ");
    dice.pick(&[
        ("nothing", "true".to_owned()),
        ("primary key", format!("p.id = {post}")),
        ("rare key", format!("p.author = {user}")),
        ("busy key", format!("p.author = {busy}")),
        ("busy topic", format!("p.topic = {busy}")),
        ("busy key and rare key", format!("p.topic = {busy} AND p.author = {user}")),
        ("rare key and busy key", format!("p.topic = {topic} AND p.author = {busy}")),
        ("busy value and short range", format!("p.state = 'closed' AND p.made BETWEEN {post} AND {post} + 15")),
        ("rare value", "p.state = 'flagged'".to_owned()),
        ("partial index", format!("p.state = 'open' AND p.topic = {busy}")),
        ("list", format!("p.id IN ({ids})")),
        ("array", format!("p.id = ANY ('{{{ids}}}'::int[])")),
        ("list of pairs", format!("(p.id, p.made) IN ({pairs})")),
        ("short range", format!("p.made >= {post} AND p.made < {post} + 15")),
        ("open range", format!("p.made > {}", posts - 15)),
        ("range of a busy key", format!("p.author = {busy} AND p.made BETWEEN {post} AND {post} + 99")),
        ("keyset", format!("(p.made, p.id) < ({post}, 0)")),
        ("keyset by OR", format!("(p.made < {post} OR p.made = {post} AND p.id < 9)")),
        ("prefix", format!("p.title LIKE 'Title{:05}%'", post / 10)),
        ("expression", format!("lower(p.title) = 'title{post:06}'")),
        ("optional key", format!("({user} IS NULL OR p.author = {user})")),
        ("optional key by coalesce", format!("p.author = coalesce({user}, p.author)")),
        ("optional key by CASE", format!("CASE WHEN {user} > 0 THEN p.author = {user} ELSE true END")),
        ("either of two keys", format!("(p.author = {user} OR p.parent = {post} / 8)")),
        ("key or range", format!("(p.author = {user} OR p.made < 9)")),
        ("key by a subquery", format!("p.author = (SELECT id FROM @users WHERE name = 'user{user}')")),
        ("bound by a subquery", "p.made > (SELECT max(made) - 15 FROM @posts)".to_owned()),
        ("IN, of a rare tag", format!("p.id IN (SELECT post FROM @tags WHERE tag = {user})")),
        ("IN, of a busy tag", format!("p.id IN (SELECT post FROM @tags WHERE tag = {busy})")),
        ("EXISTS, of a rare tag", format!("EXISTS (SELECT FROM @tags t WHERE t.post = p.id AND t.tag = {user})")),
        ("EXISTS, of a team", format!("EXISTS (SELECT FROM @users a WHERE a.id = p.author AND a.team = {user} / 5)")),
        ("feed", format!("p.author IN (SELECT followee FROM @follows WHERE follower = {user})")),
        ("IN, of a union", format!("p.id IN (SELECT post FROM @tags WHERE tag = {user} UNION SELECT post FROM @replies WHERE author = {user})")),
        ("IN, of groups", format!("p.id IN (SELECT post FROM @replies WHERE author = {user} GROUP BY post HAVING max(score) > 1)")),
    ])
}

/// `#` stands for the test of `p`, and `@` for the schema.
#[rustfmt::skip]
const SHAPES: &[(&str, &str)] = &[
    ("rows", "SELECT p.id, p.title FROM @posts p WHERE #"),
    ("any few", "SELECT count(*) FROM (SELECT p.title FROM @posts p WHERE # LIMIT 5) few"),
    ("page by key", "SELECT p.id FROM @posts p WHERE # ORDER BY p.id DESC LIMIT 20"),
    ("page by time", "SELECT p.id FROM @posts p WHERE # ORDER BY p.made DESC LIMIT 20"),
    ("page by time and key", "SELECT p.id FROM @posts p WHERE # ORDER BY p.made DESC, p.id DESC LIMIT 20 OFFSET 20"),
    ("page in mixed directions", "SELECT p.id FROM @posts p WHERE # ORDER BY p.score DESC, p.id LIMIT 20"),
    ("count", "SELECT count(*) FROM @posts p WHERE #"),
    ("exists", "SELECT EXISTS (SELECT FROM @posts p WHERE #)"),
    ("extremes", "SELECT min(p.made), max(p.made) FROM @posts p WHERE #"),
    ("groups", "SELECT p.topic, count(*) FROM @posts p WHERE # GROUP BY 1"),
    ("page of groups", "SELECT p.author, count(*) FROM @posts p WHERE # GROUP BY 1 ORDER BY 1 DESC LIMIT 5"),
    ("page with parents", "SELECT p.id, u.name FROM @posts p JOIN @users u ON u.id = p.author WHERE # AND u.is_active ORDER BY p.made DESC LIMIT 20"),
    ("page with counts", "SELECT p.id, (SELECT count(*) FROM @replies r WHERE r.post = p.id) FROM @posts p WHERE # ORDER BY p.made DESC LIMIT 20"),
    ("page of a grouped join", "SELECT p.id, count(r.id) FROM @posts p LEFT JOIN @replies r ON r.post = p.id WHERE # GROUP BY p.id ORDER BY p.id DESC LIMIT 20"),
    ("page of a distinct join", "SELECT DISTINCT p.id, p.made FROM @posts p JOIN @tags g ON g.post = p.id WHERE # ORDER BY p.made DESC LIMIT 20"),
    ("page of an anti-join", "SELECT p.id FROM @posts p WHERE # AND NOT EXISTS (SELECT FROM @replies r WHERE r.post = p.id AND r.score = 3) ORDER BY p.made DESC LIMIT 20"),
    ("page with the last child", "SELECT p.id, r.id FROM @posts p LEFT JOIN LATERAL (SELECT id FROM @replies WHERE post = p.id ORDER BY id DESC LIMIT 1) r ON true WHERE # ORDER BY p.made DESC LIMIT 20"),
    ("page of a union", "SELECT id FROM (SELECT p.id, p.made FROM @posts p WHERE # UNION ALL SELECT id, made FROM @posts WHERE state = 'flagged') two ORDER BY made DESC LIMIT 20"),
    ("page by row_number", "SELECT id FROM (SELECT p.id, row_number() OVER (ORDER BY p.made DESC) nth FROM @posts p WHERE #) numbered WHERE nth <= 20"),
    ("children", "SELECT count(*), sum(r.score) FROM @posts p JOIN @replies r ON r.post = p.id WHERE #"),
    ("join of groups", "SELECT sum(r.n) FROM @posts p JOIN (SELECT post, count(*) n FROM @replies GROUP BY post) r ON r.post = p.id WHERE #"),
    ("unused column", "SELECT count(id) FROM (SELECT p.id, (SELECT count(*) FROM @posts o WHERE o.topic = p.topic) FROM @posts p WHERE #) wide"),
    ("unused join", "SELECT count(*) FROM @posts p LEFT JOIN (SELECT topic, count(*) FROM @posts GROUP BY topic) o ON o.topic = p.topic WHERE #"),
    ("uncorrelated column", "SELECT p.id, (SELECT count(*) FROM @posts WHERE state = 'flagged') FROM @posts p WHERE # ORDER BY p.made DESC LIMIT 20"),
    ("test above WITH", "WITH named AS (SELECT o.*, u.name FROM @posts o JOIN @users u ON u.id = o.author) SELECT max(p.name) FROM named p WHERE #"),
    ("test above a union", "SELECT count(*) FROM (SELECT * FROM @posts WHERE score < 9 UNION ALL SELECT * FROM @posts WHERE score > 50) p WHERE #"),
    ("first of each", "SELECT DISTINCT ON (p.author) p.id FROM @posts p WHERE # ORDER BY p.author, p.made DESC"),
    ("batched UPDATE", "UPDATE @posts SET views = views + 1 WHERE id IN (SELECT p.id FROM @posts p WHERE # LIMIT 10)"),
    ("batched DELETE", "DELETE FROM @tags WHERE post IN (SELECT p.id FROM @posts p WHERE # ORDER BY p.made LIMIT 10)"),
];

/// A statement for the tables with so many `posts`.
pub fn statement(dice: &Dice, posts: u64) -> Statement {
    let ((choice, test), (shape, sql)) = (choice(dice, posts), dice.pick(SHAPES));
    let sql = sql.replace('#', &test).replace('@', &format!("posts{posts}."));
    Statement { choice, shape, sql }
}
