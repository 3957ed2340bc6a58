//! An application's own queries are cached, and use what is kept for views with the same meaning.

use postgres::Client;
use postgres::types::ToSql;
use weir_harness::{Cluster, Options, Postgres, text_rows};

const TABLES: &str = "
    CREATE TABLE stories (id bigint PRIMARY KEY, author bigint NOT NULL, title text NOT NULL, status text NOT NULL);
    CREATE TABLE votes (id bigint PRIMARY KEY, story_id bigint NOT NULL, kind text NOT NULL, deleted bool NOT NULL,
                        weight int NOT NULL);
    INSERT INTO stories SELECT n, n % 4, 'story ' || n, CASE WHEN n % 3 = 0 THEN 'draft' ELSE 'live' END
    FROM generate_series(1, 400) n;
    INSERT INTO votes SELECT n, CASE WHEN n % 2 = 0 THEN 1 ELSE 1 + n % 397 END,
    CASE WHEN n % 5 = 0 THEN 'down' ELSE 'up' END, n % 7 = 0, n % 11 FROM generate_series(1, 8000) n";
const VIEWS: &str = "
    CREATE MATERIALIZED VIEW story_votes WITH (key = 'id') AS
    SELECT s.id, s.title, s.status, count(v.id) AS votes, sum(v.weight) AS weight
    FROM stories s LEFT JOIN votes v ON v.story_id = s.id GROUP BY s.id;
    CREATE MATERIALIZED VIEW front_page AS
    SELECT id, title, votes FROM story_votes WHERE status = 'live' ORDER BY votes DESC, id LIMIT 25;
    CREATE MATERIALIZED VIEW upvotes WITH (key = 'story_id') AS
    SELECT story_id, count(*) FROM votes WHERE kind = 'up' AND NOT deleted GROUP BY story_id;
    CREATE MATERIALIZED VIEW karma WITH (key = 'author') AS
    SELECT s.author, count(*) AS votes, sum(v.weight * s.id) AS odd, count(*) FILTER (WHERE v.kind = 'down') AS down
    FROM votes v JOIN stories s ON s.id = v.story_id GROUP BY s.author";

/// Each query, with the view that should serve it. A value in braces is written in, and is then sent as a parameter.
#[rustfmt::skip]
const QUERIES: &[(&str, &str)] = &[
    // Django.
    ("story_votes", r#"SELECT "stories"."id", "stories"."title", COUNT("votes"."id") AS "n" FROM "stories" LEFT OUTER JOIN "votes"
        ON ("stories"."id" = "votes"."story_id") WHERE "stories"."id" = {1} GROUP BY "stories"."id" LIMIT 21"#),
    ("story_votes", r#"SELECT COUNT(*) AS "__count" FROM "votes" WHERE "votes"."story_id" = {1}"#),
    ("upvotes", r#"SELECT COUNT(*) FROM "votes" WHERE (NOT "votes"."deleted" AND "votes"."kind" = {'up'} AND "votes"."story_id" = {1})"#),
    // Rails.
    ("upvotes", r#"SELECT COUNT(*) FROM "votes" WHERE "votes"."story_id" = {1} AND "votes"."deleted" = {false} AND "votes"."kind" = {'up'}"#),
    ("story_votes", r#"SELECT SUM("votes"."weight"), "votes"."story_id" FROM "votes" WHERE "votes"."story_id" IN ({1}, {2})
        GROUP BY "votes"."story_id" ORDER BY 2"#),
    ("karma", r#"SELECT COUNT(*) FROM "votes" INNER JOIN "stories" ON "stories"."id" = "votes"."story_id" WHERE "stories"."author" = {1}"#),
    // SQLAlchemy.
    ("story_votes", "SELECT stories.title, (SELECT count(votes.id) AS count_1 FROM votes WHERE votes.story_id = stories.id) AS anon_1
        FROM stories WHERE stories.id = {1}"),
    ("story_votes", "SELECT count(*) AS count_1 FROM (SELECT votes.id, votes.kind FROM votes WHERE {1} = votes.story_id) AS anon_1"),
    ("karma", "SELECT stories.author, sum(votes.weight * stories.id), count(*) FILTER (WHERE votes.kind = {'down'})
        FROM stories JOIN votes ON stories.id = votes.story_id WHERE stories.author = {1} GROUP BY stories.author"),
    // Prisma.
    ("story_votes", r#"SELECT "public"."stories"."id", COALESCE("aggr"."_count", 0) FROM "public"."stories" LEFT JOIN
        (SELECT "public"."votes"."story_id", COUNT(*) AS "_count" FROM "public"."votes" WHERE 1=1 GROUP BY "public"."votes"."story_id") AS "aggr"
        ON ("public"."stories"."id" = "aggr"."story_id") WHERE ("public"."stories"."id" = {1} AND 1=1) LIMIT {1} OFFSET {0}"#),
    // GORM.
    ("front_page", "SELECT stories.id, count(votes.id) AS n FROM stories LEFT JOIN votes ON votes.story_id = stories.id
        WHERE status = {'live'} GROUP BY stories.id ORDER BY n DESC, stories.id LIMIT {10}"),
    // With a further test, and with none of the view's columns but its count.
    ("story_votes", "SELECT count(v.id) FROM stories s LEFT JOIN votes v ON v.story_id = s.id
        WHERE s.id = {1} AND s.title <> {'x'} GROUP BY s.id HAVING count(v.id) > {3}"),
];

const ROWS_READ: &str = "weir_store_rows_scanned_total";
const HITS: &str = "weir_view_hits_total";
const MISSES: &str = "weir_view_misses_total";

fn start() -> (Cluster, Client) {
    let options = Options { voters: 1, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(options).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(TABLES).unwrap();
    (cluster, client)
}

/// How much each counter grows during `work`.
fn cost<const N: usize>(cluster: &Cluster, counters: [&str; N], work: impl FnOnce()) -> [u64; N] {
    let totals = || counters.map(|name| cluster.metrics().unwrap().get(name).unwrap() as u64);
    let before = totals();
    work();
    let after = totals();
    std::array::from_fn(|at| after[at] - before[at])
}

fn with_literals(query: &str) -> String {
    query.replace(['{', '}'], "")
}

/// `query` with parameters, and their values.
fn with_params(query: &str) -> (String, Vec<Box<dyn ToSql + Sync>>) {
    let (mut text, mut values) = (String::new(), Vec::<Box<dyn ToSql + Sync>>::new());
    for part in query.split('}') {
        let (before, value) = part.split_once('{').unwrap_or((part, ""));
        text += before;
        values.push(match (value.parse::<i64>(), value.parse::<bool>()) {
            _ if value.is_empty() => break,
            (Ok(number), _) => Box::new(number),
            (_, Ok(flag)) => Box::new(flag),
            _ => Box::new(value.trim_matches('\'').to_owned()),
        });
        text += &format!("${}", values.len());
    }
    (text, values)
}

/// The rows of `query` with parameters, as the bytes that were sent.
fn prepared_rows(client: &mut Client, query: &str) -> Vec<Vec<Option<Vec<u8>>>> {
    struct Bytes(Vec<u8>);
    impl postgres::types::FromSql<'_> for Bytes {
        fn from_sql(
            _: &postgres::types::Type,
            raw: &[u8],
        ) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
            Ok(Bytes(raw.to_vec()))
        }

        fn accepts(_: &postgres::types::Type) -> bool {
            true
        }
    }
    let (text, values) = with_params(query);
    let rows = client.query(&text, &Vec::from_iter(values.iter().map(|it| &**it))).unwrap();
    let cells = |row: &postgres::Row| {
        (0..row.len()).map(|at| row.get::<_, Option<Bytes>>(at).map(|it| it.0)).collect()
    };
    rows.iter().map(cells).collect()
}

fn explain(client: &mut Client, query: &str) -> String {
    let (text, values) = with_params(query);
    let values = Vec::from_iter(values.iter().map(|it| &**it));
    let lines = client.query(&format!("EXPLAIN {text}"), &values).unwrap();
    lines.iter().map(|line| line.get::<_, String>(0) + "\n").collect()
}

#[test]
fn a_views_query_is_served_by_the_view_however_it_is_spelled() {
    let ((cluster, mut client), postgres) = (start(), Postgres::start().unwrap());
    let mut oracle = postgres.connect().unwrap();
    oracle.batch_execute(TABLES).unwrap();
    client.batch_execute(VIEWS).unwrap();
    let mut unserved = String::new();
    for (view, query) in QUERIES {
        for spelling in [query, &*with_literals(query)] {
            let plan = explain(&mut client, spelling);
            let served = plan.lines().find(|line| line.starts_with("Served by"));
            // Views that share a materialization serve as well as each other.
            let is_named = |line: &str| line.contains(view) || *view == "story_votes";
            if !(served.is_some_and(is_named) && plan.contains("materialization_")) {
                unserved += &format!("{spelling}\n{plan}\n");
            }
        }
    }
    assert!(unserved.is_empty(), "{unserved}");

    let mut writer = cluster.workers[1].connect().unwrap();
    for round in 0..3 {
        let [rows_read] = cost(&cluster, [ROWS_READ], || {
            for (_, query) in QUERIES {
                let text = with_literals(query);
                assert_eq!(
                    text_rows(&mut client, &text).unwrap(),
                    text_rows(&mut oracle, &text).unwrap(),
                    "{text}"
                );
                assert_eq!(
                    prepared_rows(&mut client, query),
                    prepared_rows(&mut oracle, query),
                    "{query}"
                );
            }
        });
        // Story 1 alone has 4,000 votes, which nearly every query counts.
        assert!(round == 0 || rows_read < 4000, "{rows_read} rows were read");
        // The next reads must show this, though it goes through another worker.
        let vote = format!("INSERT INTO votes VALUES (-{round}, 1, 'up', false, 3)");
        writer.batch_execute(&vote).unwrap();
        oracle.batch_execute(&vote).unwrap();
    }
}

#[test]
fn a_query_with_other_constants_than_the_view_has_its_own_answer() {
    let ((_cluster, mut client), postgres) = (start(), Postgres::start().unwrap());
    let mut oracle = postgres.connect().unwrap();
    oracle.batch_execute(TABLES).unwrap();
    client.batch_execute(VIEWS).unwrap();
    for (_, query) in QUERIES {
        let other = query.replace("'up'", "'down'").replace("'down'})", "'up'})");
        let other = other.replace("{false}", "{true}").replace("'live'", "'draft'");
        for query in [query, &*other, &*other, query] {
            assert_eq!(
                prepared_rows(&mut client, query),
                prepared_rows(&mut oracle, query),
                "{query}"
            );
        }
    }
}

#[test]
fn a_lookup_is_cached_at_once_a_small_scan_when_it_comes_again_and_a_large_one_never() {
    let (cluster, mut client) = start();
    let mut runs = |query: &str| {
        [(); 3]
            .map(|()| cost(&cluster, [MISSES, HITS], || _ = text_rows(&mut client, query).unwrap()))
    };
    assert_eq!(runs("SELECT title FROM stories WHERE id = 7"), [[1, 0], [0, 1], [0, 1]]);
    assert_eq!(runs("SELECT kind, count(*) FROM votes GROUP BY kind"), [[0, 0], [1, 0], [0, 1]]);
    assert_eq!(runs("SELECT * FROM votes"), [[0, 0]; 3]);
    assert_eq!(runs("SELECT random() FROM stories WHERE id = 7"), [[0, 0]; 3]);
}

#[test]
fn a_cached_answer_is_not_for_a_role_that_may_not_read_its_tables() {
    let (_cluster, mut client) = start();
    client.batch_execute(VIEWS).unwrap();
    client.batch_execute("CREATE ROLE guest; GRANT SELECT ON story_votes TO guest").unwrap();
    let query = "SELECT count(*) FROM votes WHERE story_id = 1";
    let answer = [(); 3].map(|()| text_rows(&mut client, query).unwrap());
    client.batch_execute("SET ROLE guest").unwrap();
    assert_eq!(client.batch_execute(query).unwrap_err().code().unwrap().code(), "42501");
    let grants =
        "RESET ROLE; REVOKE SELECT ON story_votes FROM guest; GRANT SELECT ON votes TO guest";
    client.batch_execute(grants).unwrap();
    client.batch_execute("SET ROLE guest").unwrap();
    assert_eq!(text_rows(&mut client, query).unwrap(), answer[0]);
}

fn column(client: &mut Client, query: &str) -> Vec<String> {
    let rows = text_rows(client, query).unwrap();
    rows.into_iter().map(|mut row| row.remove(0).unwrap_or_default()).collect()
}

#[test]
fn each_shape_is_counted_and_what_is_suggested_for_it_ends_its_scans() {
    let (cluster, mut client) = start();
    let mut other = cluster.workers[1].connect().unwrap();
    let counted = "SELECT s.title, count(v.id) FROM stories s LEFT JOIN votes v ON v.story_id = s.id WHERE s.id = {} GROUP BY s.id";
    let shapes = [
        (counted, "CREATE MATERIALIZED VIEW"),
        (
            "SELECT id FROM stories WHERE author = {} ORDER BY title LIMIT 3",
            "CREATE INDEX ON public.stories (author, title",
        ),
        (
            "UPDATE votes SET kind = 'x' WHERE weight = 100{}",
            "CREATE INDEX ON public.votes (weight)",
        ),
    ];
    for (shape, start) in shapes {
        for key in ["1", "2", "3"] {
            client.batch_execute(&shape.replace("{}", key)).unwrap();
        }
        other.batch_execute(&shape.replace("{}", "4")).unwrap();
        let ask = |what: &str| {
            format!("SELECT {what} FROM weir_queries WHERE query LIKE '{}%'", &shape[..16])
        };
        assert_eq!(
            column(&mut client, &ask("calls = 4 AND p99_ms > 0 AND total_ms > 0")),
            ["t"],
            "{shape}"
        );
        let suggestion = column(&mut client, &ask("suggestion")).remove(0);
        assert!(suggestion.starts_with(start), "{suggestion}");
        client.batch_execute(&suggestion).unwrap();
        let [rows_read] = cost(&cluster, [ROWS_READ], || {
            client.batch_execute(&shape.replace("{}", "0")).unwrap()
        });
        assert!(rows_read < 100, "{rows_read} rows were read after {suggestion}");
        assert_eq!(column(&mut client, &ask("suggestion")), [""]);
    }
    (0..5).for_each(|_| client.batch_execute(&counted.replace("{}", "0")).unwrap());
    let served = "SELECT left(view, 13) || ' ' || hit_ratio FROM weir_queries WHERE query LIKE 'SELECT s.title%'";
    // Four runs had no view, one followed its creation, and one that of the indexes.
    assert_eq!(column(&mut client, served), ["stories_view_ 0.4"]);
}

#[test]
fn all_the_suggestions_of_one_listing_can_be_taken() {
    let (_cluster, mut client) = start();
    for aggregate in ["count(v.weight)", "max(v.weight)"] {
        let joined = "stories s LEFT JOIN votes v ON v.story_id = s.id";
        let query =
            format!("SELECT s.title, {aggregate} FROM {joined} WHERE s.id = 1 GROUP BY s.id");
        client.batch_execute(&query).unwrap();
    }
    let views = "SELECT suggestion FROM weir_queries WHERE suggestion LIKE 'CREATE MATERIALIZED%'";
    let suggestions = column(&mut client, views);
    assert_eq!(suggestions.len(), 2, "{suggestions:?}");
    suggestions.iter().for_each(|suggestion| client.batch_execute(suggestion).unwrap());
}

#[test]
fn explain_names_columns_and_analyze_tells_a_miss_from_a_hit() {
    let (_cluster, mut client) = start();
    let query = "ANALYZE SELECT upper(title) FROM stories WHERE id = {7} AND author > {0}";
    let [miss, hit] = [(); 2].map(|()| explain(&mut client, query));
    assert!(
        miss.contains("Project (upper(title))") && miss.contains("Filter (author > $2)"),
        "{miss}"
    );
    assert!(miss.contains("Actual rows: 1, a miss, which read 1 rows"), "{miss}");
    assert!(hit.contains("Actual rows: 1, a hit") && hit.contains("Execution Time"), "{hit}");
    let scan = explain(&mut client, "ANALYZE SELECT * FROM votes");
    assert!(scan.contains("No view serves it: none reads just these tables"), "{scan}");
    assert!(scan.contains("Actual rows: 8000, computed from a snapshot"), "{scan}");
}

#[test]
fn a_prefix_or_a_range_of_an_indexs_first_column_reads_only_its_rows() {
    let (cluster, mut client) = start();
    client
        .batch_execute("CREATE INDEX ON stories (title); CREATE INDEX ON stories (upper(title))")
        .unwrap();
    let tests = [
        "title LIKE 'story 12%'",
        "upper(title) LIKE 'STORY 12%'",
        "title ~ '^story 12'",
        "starts_with(title, 'story 12')",
        "title >= 'story 12' AND title < 'story 13'",
        "id BETWEEN 20 AND 30",
        "id BETWEEN -5 AND 11",
        "id < 12",
    ];
    for test in tests {
        let query = format!("SELECT count(*) FROM stories WHERE {test}");
        let [rows_read] =
            cost(&cluster, [ROWS_READ], || assert_eq!(column(&mut client, &query), ["11"]));
        assert!(rows_read < 100, "{test} read {rows_read} of 400 rows");
    }
}

#[test]
fn an_order_is_declared_by_an_index_or_learned_from_a_scan_and_is_listed() {
    let (_cluster, mut client) = start();
    client.batch_execute(VIEWS).unwrap();
    client.batch_execute("CREATE INDEX heaviest ON story_votes (status, weight DESC, id)").unwrap();
    let page =
        "SELECT id FROM story_votes WHERE status = {'live'} ORDER BY weight DESC, id LIMIT 5";
    let plan = explain(&mut client, page);
    assert!(!plan.contains("Sort") && !plan.contains("Note"), "{plan}");
    let declared = "SELECT * FROM story_votes WHERE (status = $1) ORDER BY weight DESC, id LIMIT n";
    assert_eq!(
        column(&mut client, "SELECT read FROM weir_advice WHERE index = 'heaviest'"),
        [declared]
    );

    // The store drops all rows but one, so few come back.
    client
        .batch_execute("CREATE MATERIALIZED VIEW all_votes AS SELECT *, id + 1 AS next FROM votes")
        .unwrap();
    weir_harness::wait_for("the read to be learned", || {
        client.batch_execute("SELECT count(*) FROM all_votes WHERE weight = 3")?;
        let learned = column(&mut client, "SELECT read FROM weir_advice WHERE name = 'all_votes'");
        anyhow::ensure!(
            learned == ["SELECT count(*) FROM all_votes WHERE (weight = $1)"],
            "{learned:?}"
        );
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_count_of_unopened_stories_reads_the_markers_and_not_the_stories() {
    let ((cluster, mut client), postgres) = (start(), Postgres::start().unwrap());
    let mut oracle = postgres.connect().unwrap();
    oracle.batch_execute(TABLES).unwrap();
    let tables =
        "CREATE TABLE follows (reader int, story_id bigint, PRIMARY KEY (reader, story_id));
        CREATE TABLE seen (reader int, vote bigint, at int, PRIMARY KEY (reader, vote));
        INSERT INTO follows VALUES (1, 1), (1, 2), (2, 3), (3, 1);
        INSERT INTO seen VALUES (1, 2, 0), (1, 4, NULL), (1, 3, 0), (4, 2, 0);
        INSERT INTO seen SELECT 2, id, 0 FROM votes WHERE story_id = 3";
    let query = "SELECT f.reader, count(*) FROM follows f JOIN votes v ON v.story_id = f.story_id
        LEFT JOIN seen m ON m.reader = f.reader AND m.vote = v.id WHERE m.at IS NULL GROUP BY f.reader";
    client.batch_execute(tables).unwrap();
    client
        .batch_execute(&format!("CREATE MATERIALIZED VIEW unseen WITH (key = 'reader') AS {query}"))
        .unwrap();
    oracle.batch_execute(&format!("{tables}; CREATE VIEW unseen AS {query}")).unwrap();
    for (round, reader) in [1, 3, 1, 2, 4].into_iter().enumerate() {
        let read = format!("SELECT * FROM unseen WHERE reader = {reader}");
        let right = text_rows(&mut oracle, &read).unwrap();
        let [rows_read] = cost(&cluster, [ROWS_READ], || {
            assert_eq!(text_rows(&mut client, &read).unwrap(), right)
        });
        // The first read may have to count the 4,000 votes of story 1.
        assert!(round == 0 || rows_read < 500, "reader {reader} read {rows_read} rows");
        let mark = format!("INSERT INTO seen VALUES (1, {}, 0)", 100 + 2 * round);
        client.batch_execute(&mark).unwrap();
        oracle.batch_execute(&mark).unwrap();
    }
}
