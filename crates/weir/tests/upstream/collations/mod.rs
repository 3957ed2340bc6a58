//! Text under a collation that Weir lacks, and values of such a type, give the upstream's answer or `0A000`.

mod citext;

use std::path::PathBuf;
use std::sync::LazyLock;

use postgres::fallible_iterator::FallibleIterator;
use postgres::{Client, NoTls};
use weir_harness::{Options, PATIENCE, text_rows, wait_for};

use crate::{Pair, WEIR, answer, small};

static RELEASE_0_3: LazyLock<PathBuf> = LazyLock::new(|| crate::build::build("0aaccf10").unwrap());

/// Unlike a locale of the C library, this needs nothing of the system.
const ENGLISH: &str = "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'";
const SCHEMA: &str = include_str!("schema.sql");
const ORDERING: &str = include_str!("ordering.sql");
const CASES: &str = include_str!("cases.sql");
const EQUALITY: &str = include_str!("equality.sql");
const TYPES: &str = include_str!("types.sql");

const FIRST: &str = "SELECT name FROM users ORDER BY name LIMIT 1";
const ASK_FOR_C: &str = "ALTER SUBSCRIPTION site SET (collation = 'C')";
const VIEWS: &str = "
    CREATE VIEW plain AS SELECT name FROM users ORDER BY name LIMIT 1;
    CREATE MATERIALIZED VIEW kept WITH (key = 'author') AS SELECT author, min(slug) FROM posts GROUP BY author;
    CREATE UNIQUE INDEX ON kept (author);
    CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM kept WHERE min = 'B';
    CREATE MATERIALIZED VIEW unordered WITH (key = 'author') AS SELECT author, count(*) FROM posts GROUP BY author";
/// Reads of those that go by an order, with their rows by code point.
const READS: [(&str, &str); 4] = [
    ("TABLE plain", "Bob"),
    ("SELECT count(*) FROM plain", "1"),
    ("SELECT min FROM kept WHERE author = 'alice'", "B"),
    ("TABLE above", "1"),
];

/// The queries of a file, with `collate` in place of each `@`.
fn queries(file: &str, collate: &str) -> Vec<String> {
    file.lines().filter(|it| !it.starts_with("--")).map(|it| it.replace('@', collate)).collect()
}

impl Pair {
    /// The upstream is a database that has been made with this `locale` and [`SCHEMA`]. Nothing follows it yet.
    fn in_locale(options: Options, locale: &str) -> Pair {
        let mut pair =
            Pair::apart(options, &format!("CREATE DATABASE site TEMPLATE template0 {locale}"));
        pair.upstream = Client::connect(&pair.site_url(), NoTls).unwrap();
        pair.there(&format!("{SCHEMA} CREATE PUBLICATION site FOR TABLE users, posts"));
        pair
    }

    fn site_url(&self) -> String {
        format!("postgres://weir@{}/site", self.postgres.sql())
    }

    fn follow_site(&mut self, clause: &str) {
        let url = self.site_url();
        self.here(&format!(
            "CREATE SUBSCRIPTION site CONNECTION '{url}' PUBLICATION site {clause}"
        ));
    }

    /// A follower of such a database. Both have the same views, functions and table of their own.
    fn following_site(locale: &str) -> Pair {
        let mut pair = Pair::in_locale(small(), locale);
        pair.follow_site("");
        for statement in include_str!("objects.sql").lines() {
            pair.there(statement);
            pair.here(statement);
        }
        pair
    }

    /// Asserts that each of `queries` gives the upstream's rows, in its order.
    #[track_caller]
    fn assert_in_order(&mut self, queries: &[String]) {
        let differences = queries.iter().filter_map(|sql| {
            let theirs = text_rows(&mut self.upstream, sql).expect(sql);
            let ours = text_rows(&mut self.weir, sql).map_err(|error| format!("{error:#}"));
            (ours.as_ref() != Ok(&theirs)).then(|| format!("{sql}\n  {ours:?}\n  not {theirs:?}\n"))
        });
        let differences = String::from_iter(differences);
        assert!(differences.is_empty(), "{differences}");
    }

    /// Asserts that the upstream answers each of `queries`, and that Weir refuses it with a hint that has `advice`.
    #[track_caller]
    fn assert_refused(&mut self, queries: &[String], advice: &str) {
        let differences = queries.iter().filter_map(|sql| {
            self.there(sql);
            match answer(&mut self.weir, sql) {
                Err(error)
                    if error.code().code() == "0A000"
                        && error.hint().is_some_and(|it| it.contains(advice)) =>
                {
                    None
                }
                other => Some(format!("{sql}\n  {:?}\n", other.map_err(|it| it.to_string()))),
            }
        });
        let differences = String::from_iter(differences);
        assert!(differences.is_empty(), "{differences}");
    }

    #[track_caller]
    fn assert_views_go_by_code_point(&mut self) {
        assert_eq!(self.here(FIRST), "Bob");
        READS.iter().for_each(|(sql, rows)| assert_eq!(self.here(sql), *rows, "{sql}"));
    }

    #[track_caller]
    fn assert_views_are_refused(&mut self) {
        let reads = READS.iter().map(|(sql, _)| *sql);
        for sql in reads.chain([FIRST, "SELECT author FROM unordered ORDER BY 1"]) {
            assert!(self.refused(sql, "0A000").contains("upstream's collation"), "{sql}");
        }
        assert_eq!(self.here("SELECT count FROM unordered WHERE author = 'alice'"), "2");
    }

    fn notification(&mut self) -> String {
        let next = self.weir.notifications().timeout_iter(PATIENCE).next().unwrap();
        next.expect("a watch is told").payload().to_owned()
    }

    /// Waits until `sql` is refused with `0A000`.
    #[track_caller]
    fn await_refusal(&mut self, sql: &str) {
        let refusal = || match answer(&mut self.weir, sql) {
            Err(error) if error.code().code() == "0A000" => Ok(()),
            other => anyhow::bail!("it is {other:?}"),
        };
        wait_for(sql, refusal).unwrap();
    }

    /// A cluster of release 0.3 that follows such a database, and has [`VIEWS`].
    fn followed_by_0_3(locale: &str) -> Pair {
        let mut pair = Pair::in_locale(Options { binary: RELEASE_0_3.clone(), ..small() }, locale);
        pair.follow_site("");
        VIEWS.split(';').for_each(|statement| drop(pair.here(statement)));
        pair.assert_views_go_by_code_point();
        pair
    }

    fn upgrade_from_0_3(&mut self) {
        for node in self.cluster.workers.iter_mut().chain(&mut self.cluster.voters) {
            node.stop().unwrap();
            node.start_as(WEIR.as_ref()).unwrap();
        }
        self.weir = wait_for("the worker", || self.cluster.workers[0].connect()).unwrap();
    }
}

/// No `COLLATE` changes how `citext` is compared.
fn assert_answered_but_for_citext(pair: &mut Pair, all: Vec<String>) {
    let compares = |sql: &String| {
        ["mail =", "mail >"].iter().any(|it| sql.replace(r#" COLLATE "C""#, "").contains(it))
    };
    let (refused, answered): (Vec<_>, Vec<_>) = all.into_iter().partition(compares);
    pair.assert_in_order(&answered);
    pair.assert_refused(&refused, "lower(");
}

#[test]
fn what_goes_by_the_upstreams_collation_is_refused_until_it_says_collate_c() {
    let mut pair = Pair::following_site(ENGLISH);
    for file in [ORDERING, CASES] {
        pair.assert_refused(&queries(file, ""), r#"COLLATE "C""#);
        assert_answered_but_for_citext(&mut pair, queries(file, r#" COLLATE "C""#));
    }
    let of_rows_and_documents = [
        "SELECT id FROM users ORDER BY data -> 'k'",
        "SELECT id FROM names WHERE data > '{\"k\": \"b\"}'",
        "SELECT slug FROM posts ORDER BY posts",
        "SELECT n FROM posts p ORDER BY (p).slug",
        "SELECT n FROM (SELECT (p).* FROM posts p) s ORDER BY slug",
        "SELECT slug FROM (SELECT array_agg(p) AS a FROM posts p) s, unnest(a) ORDER BY 1",
        "SELECT p FROM posts p UNION ALL SELECT NULL ORDER BY 1",
        "SELECT id FROM users ORDER BY name::name",
    ];
    pair.assert_refused(&of_rows_and_documents.map(String::from), r#"COLLATE "C""#);
    assert_answered_but_for_citext(&mut pair, queries(EQUALITY, ""));
    for statement in [
        format!("CREATE VIEW v AS {FIRST}"),
        format!("CREATE MATERIALIZED VIEW v AS {FIRST}"),
        format!("CREATE TABLE t AS {FIRST}"),
        format!("PREPARE p AS {FIRST}"),
        format!("COPY ({FIRST}) TO STDOUT"),
        format!("SELECT weir_watch('page', '{FIRST}')"),
        "DELETE FROM copied WHERE name < 'b'".to_owned(),
        "ALTER TABLE copied ADD CHECK (name < 'z')".to_owned(),
        "WITH d AS (DELETE FROM copied RETURNING name) SELECT min(name) FROM d".to_owned(),
    ] {
        assert!(pair.refused(&statement, "0A000").contains("en-US"), "{statement}");
    }

    assert_eq!(pair.here("SELECT count(*) FROM pg_indexes WHERE tablename = 'users'"), "3");

    // Weir's own text keeps its order, even beside the upstream's.
    pair.here("CREATE TABLE own (t text); INSERT INTO own VALUES ('a'), ('B')");
    assert_eq!(pair.here("SELECT min(t) FROM own JOIN posts ON t = slug"), "B");
    assert_eq!(pair.here("SELECT 'a' < 'B'"), "f");
}

#[test]
fn a_database_that_orders_by_code_point_is_refused_nothing_but_citext_in_c() {
    for locale in ["LOCALE 'C'", "LOCALE 'C.UTF-8'"] {
        let mut pair = Pair::following_site(locale);
        let all = [ORDERING, CASES, EQUALITY].into_iter().flat_map(|it| queries(it, ""));
        match locale {
            "LOCALE 'C'" => assert_answered_but_for_citext(&mut pair, all.collect()),
            _ => pair.assert_in_order(&Vec::from_iter(all)),
        }
        assert_eq!(pair.here("SELECT lacking_collations FROM weir_subscriptions"), "{}");
    }
}

#[test]
fn a_type_that_weir_lacks_can_only_be_passed_along_or_cast_to_text() {
    let mut pair = Pair::following_site(ENGLISH);
    pair.here(ASK_FOR_C);
    pair.assert_refused(&queries(TYPES, ""), "cast it to text");
    pair.here("DROP SUBSCRIPTION site");
    pair.refused("SELECT max(price) FROM names", "0A000");
    pair.here("ALTER TABLE users ALTER price TYPE text");
    assert_eq!(pair.here("SELECT max(price) FROM names"), "$9.00");
}

#[test]
fn a_column_goes_by_its_own_collation_as_that_changes() {
    let mut pair = Pair::in_locale(small(), "LOCALE 'C.UTF-8'");
    pair.follow_site("");
    VIEWS.split(';').for_each(|statement| drop(pair.here(statement)));
    let prepared = pair.weir.prepare(FIRST).unwrap();
    let unordered = pair.weir.prepare("SELECT name FROM users").unwrap();
    pair.here(&format!("LISTEN page; SELECT weir_watch('page', '{FIRST}')"));
    assert!(pair.notification().contains("Bob"));
    let collate = |name: &str| {
        format!(
            "ALTER TABLE users ALTER name TYPE text COLLATE {name};
             ALTER TABLE posts ALTER slug TYPE text COLLATE {name}, ALTER author TYPE text COLLATE {name}"
        )
    };
    pair.there(&collate(r#""en-x-icu""#));
    // The very first read must not have the old order.
    let error = pair.weir.query(&prepared, &[]).unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("en-x-icu"), "{error:?}");
    assert!(pair.notification().contains("0A000"));
    assert_eq!(pair.weir.query(&unordered, &[]).unwrap().len(), 4);
    pair.assert_views_are_refused();
    let others = ["SELECT id FROM users ORDER BY nick", "SELECT min(data ->> 'k') FROM users"];
    pair.assert_in_order(&others.map(String::from));
    pair.assert_refused(&["SELECT id FROM users WHERE name < nick".into()], "COLLATE");

    // A view that is refused holds up no other change.
    pair.there("ALTER TABLE posts DROP n, ADD more text COLLATE \"sv-x-icu\"");
    pair.assert_same(&["posts"]);
    pair.assert_refused(&["SELECT max(more) FROM posts".into()], "COLLATE");
    pair.there(&collate(r#""default""#));
    pair.assert_same(&["users", "posts"]);
    pair.assert_views_go_by_code_point();
}

#[test]
fn a_subscription_that_asks_for_c_orders_by_code_point() {
    let mut pair = Pair::in_locale(small(), ENGLISH);
    pair.follow_site("WITH (collation = 'C')");
    VIEWS.split(';').for_each(|statement| drop(pair.here(statement)));
    pair.assert_views_go_by_code_point();
    assert_eq!(pair.here("SELECT lower(name) FROM users WHERE id = 4"), "éß");
    pair.refused("ALTER SUBSCRIPTION site SET (collation = 'en-US')", "22023");
    pair.here("ALTER SUBSCRIPTION site SET (collation = 'upstream')");
    pair.assert_views_are_refused();
    assert_eq!(pair.here("SELECT lacking_collations FROM weir_subscriptions"), r#"{"\"en-US\""}"#);
    pair.refused("ALTER TABLE users SET (collation = 'C')", "25006");
    pair.here(ASK_FOR_C);
    pair.assert_views_go_by_code_point();
    pair.there(
        "CREATE TABLE later AS SELECT name FROM users; ALTER PUBLICATION site ADD TABLE later",
    );
    pair.await_answer("SELECT min(name) FROM later", "Bob");
    assert_eq!(pair.recopies(), 1);
}

#[test]
fn neither_a_cutover_nor_a_backup_changes_the_order() {
    let mut pair = Pair::in_locale(small(), ENGLISH);
    pair.follow_site("");
    let (restored, _) = pair.backed_up_and_restored();
    pair.here("DROP SUBSCRIPTION site");
    for client in [&mut pair.weir, &mut restored.workers[0].connect().unwrap()] {
        let orders = [FIRST, "SELECT min(data ->> 'k') FROM users"];
        for sql in orders {
            assert_eq!(answer(client, sql).unwrap_err().code().code(), "0A000", "{sql}");
        }
        answer(client, "INSERT INTO users (id, name) VALUES (5, 'dan')").unwrap();
        answer(client, "ALTER TABLE users SET (collation = 'C')").unwrap();
        assert_eq!(orders.map(|sql| answer(client, sql).unwrap()), ["Bob", "C"]);
    }
}

#[test]
fn a_dump_has_the_definitions_that_are_refused() {
    let mut pair = Pair::in_locale(small(), ENGLISH);
    pair.follow_site("WITH (collation = 'C')");
    pair.here("CREATE VIEW late AS SELECT id FROM users WHERE name > 'b' AND mail = 'f'");
    pair.here("ALTER SUBSCRIPTION site SET (collation = 'upstream')");
    pair.here("DROP SUBSCRIPTION site");
    pair.here("SET search_path = ''");
    let view = pair.here("SELECT pg_get_viewdef('public.late')");
    assert!(view.contains("FROM public.users") && view.contains("OPERATOR(public.=)"), "{view}");
    let index = pair.here("SELECT pg_get_indexdef('public.users_lower_idx'::regclass)");
    assert!(index.contains("lower(name)"), "{index}");
}

#[test]
fn what_release_0_3_has_followed_is_marked_and_keeps_its_rows() {
    let mut pair = Pair::followed_by_0_3(ENGLISH);
    pair.here("CREATE VIEW dearest AS SELECT max(price) FROM users");
    pair.upgrade_from_0_3();
    pair.await_refusal(FIRST);
    pair.assert_views_are_refused();
    pair.assert_same(&["users", "posts"]);
    pair.here(r#"CREATE OR REPLACE VIEW plain AS SELECT min(name COLLATE "C") AS name FROM users"#);
    assert_eq!(pair.here("TABLE plain"), "Bob");
    pair.here(ASK_FOR_C);
    pair.assert_views_go_by_code_point();
    pair.refused("TABLE dearest", "0A000");
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn it_is_marked_even_while_the_upstream_is_away_and_then_as_it_should_be() {
    let mut pair = Pair::followed_by_0_3("LOCALE 'C.UTF-8'");
    pair.there("ALTER ROLE weir NOLOGIN");
    pair.upgrade_from_0_3();
    pair.here("SET weir.max_staleness = '1h'");
    pair.await_refusal(FIRST);
    pair.assert_views_are_refused();
    pair.there("ALTER ROLE weir LOGIN");
    pair.await_answer(FIRST, "Bob");
    pair.assert_views_go_by_code_point();
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn no_migration_after_the_cutover_changes_the_order() {
    let mut pair = Pair::managing_database(
        ENGLISH,
        "CREATE TABLE t (id int PRIMARY KEY, name varchar(80), n int)",
    );
    pair.here("DROP SUBSCRIPTION site");
    pair.here("ALTER TABLE t ALTER name TYPE varchar(200), ADD nick text, ADD tags text[], ADD code text COLLATE \"C\"");
    pair.here("ALTER TABLE t ALTER n TYPE text");
    pair.here("CREATE TABLE later (name text)");
    for ordered in ["name FROM t", "nick FROM t", "tags FROM t", "n FROM t", "name FROM later"] {
        assert!(pair.refused(&format!("SELECT {ordered} ORDER BY 1"), "0A000").contains("en-US"));
    }
    pair.here("ALTER TABLE t ALTER name TYPE text COLLATE \"C\"");
    pair.here("SELECT name, code FROM t ORDER BY 1, 2");
    pair.here("ALTER TABLE t SET (collation = 'C'); ALTER TABLE later SET (collation = 'C'); CREATE TABLE own (name text)");
    pair.here("SELECT nick FROM t, own ORDER BY nick, own.name");
}

#[test]
fn no_second_host_is_stored_while_a_worker_could_go_back_to_0_3() {
    let mut pair = Pair::followed_by_0_3("LOCALE 'C.UTF-8'");
    pair.cluster.workers[0].stop().unwrap();
    pair.cluster.workers[0].start_as(WEIR.as_ref()).unwrap();
    pair.weir = wait_for("the worker", || pair.cluster.workers[0].connect()).unwrap();
    let url = pair.site_url().replace("/site", &format!(",{}/site", pair.postgres.sql()));
    let refusal = pair.refused(&format!("ALTER SUBSCRIPTION site CONNECTION '{url}'"), "55000");
    assert!(refusal.contains("Finish upgrading"), "{refusal}");
}

#[test]
fn an_index_on_capitals_is_made_again_once_the_format_is_raised() {
    const INDEXES: &str = "SELECT count(*) FROM pg_indexes WHERE tablename = 'words'";
    let mut pair = Pair::following(
        Options { binary: RELEASE_0_3.clone(), ..small() },
        "CREATE TABLE words (id int PRIMARY KEY, word text); CREATE INDEX ON words (upper(word));
         INSERT INTO words VALUES (1, 'ɤ')",
    );
    pair.await_answer(INDEXES, "2");
    // The new applier has seen the schema before the format changes.
    pair.cluster.workers[0].stop().unwrap();
    pair.cluster.workers[0].start_as(WEIR.as_ref()).unwrap();
    pair.weir = wait_for("the worker", || pair.cluster.workers[0].connect()).unwrap();
    pair.there("CREATE INDEX ON words (word)");
    pair.await_answer(INDEXES, "3");
    for voter in &mut pair.cluster.voters {
        voter.stop().unwrap();
        voter.start_as(WEIR.as_ref()).unwrap();
    }
    let capital = pair.there("SELECT upper(word) FROM words");
    pair.await_answer("SELECT upper(word) FROM words", &capital);
    pair.await_answer(INDEXES, "3");
}
