//! A statement means what it does at the upstream, or gets an error: under row security, in another encoding, and just after a migration.

use std::time::Duration;

use crate::link::Link;
use crate::{Pair, answer, small};

#[test]
fn a_table_with_row_security_is_refused_to_the_roles_that_it_would_bind() {
    let mut pair =
        Pair::managing("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)");
    pair.here(
        "CREATE ROLE ann; GRANT CREATE ON SCHEMA public TO ann; CREATE VIEW shown AS TABLE notes; GRANT SELECT ON notes, shown TO ann;
         SET ROLE ann; CREATE MATERIALIZED VIEW own AS TABLE notes",
    );
    let reads = |pair: &mut Pair| {
        pair.here("RESET ROLE; TABLE notes; SET ROLE ann");
        let reads = ["TABLE notes", "TABLE own", "TABLE shown"];
        let codes = reads.map(|sql| {
            answer(&mut pair.weir, sql).unwrap_or_else(|it| it.code().code().to_owned())
        });
        pair.here("RESET ROLE");
        codes.join(" ")
    };
    let prepared = pair.weir.prepare("TABLE notes").unwrap();
    pair.there("ALTER TABLE notes ENABLE ROW LEVEL SECURITY");
    assert_eq!(pair.weir.query(&prepared, &[]).unwrap_err().code().unwrap().code(), "42501");
    assert_eq!(reads(&mut pair), "42501 42501 1");

    let (restored, _) = pair.backed_up_and_restored();
    let refusal = answer(&mut restored.workers[0].connect().unwrap(), "SET ROLE ann; TABLE notes")
        .unwrap_err();
    assert!(refusal.hint().unwrap().contains("DISABLE ROW LEVEL SECURITY"));

    pair.here("ALTER TABLE notes OWNER TO ann");
    assert_eq!(reads(&mut pair), "1 1 1");
    pair.there("ALTER TABLE notes FORCE ROW LEVEL SECURITY");
    assert_eq!(reads(&mut pair), "42501 42501 1");
    pair.here("ALTER TABLE notes DISABLE ROW LEVEL SECURITY");
    pair.there("VACUUM FULL notes");
    assert_eq!(reads(&mut pair), "1 1 1");
}

const TOWNS: &str = "CREATE TABLE towns (id int PRIMARY KEY, name text, data jsonb); INSERT INTO towns VALUES (1, 'Lübeck', '{\"k\": 1}')";
const OF_BYTES: [&str; 5] = [
    "md5(name)",
    "octet_length(name)",
    "sha256(name::bytea)",
    "hashtext(name)",
    "md5(data ->> 'k' || 'é')",
];
const OF_CHARACTERS: [&str; 6] = [
    "length(name)",
    "substr(name, 4)",
    "strpos(name, 'e')",
    "name LIKE '______'",
    "name ~ '^.{6}$'",
    "name::varchar(4)",
];
const OF_STRINGS: [&str; 5] = [
    "name || 'é'",
    "name LIKE 'Lü%'",
    "upper(name)",
    "data ->> 'k'",
    "md5(convert_to(name, 'UTF8'))",
];

#[test]
fn what_goes_by_another_encoding_is_refused_until_that_is_given_up() {
    let query = |it: &&str| format!("SELECT {it} FROM towns");
    for (encoding, has_characters) in [("LATIN1", true), ("SQL_ASCII", false)] {
        let mut pair = Pair::managing_database(&format!("ENCODING '{encoding}' LOCALE 'C'"), TOWNS);
        for sql in
            OF_STRINGS.iter().chain(OF_CHARACTERS.iter().filter(|_| has_characters)).map(query)
        {
            pair.assert_alike(&[&sql]);
        }
        for sql in
            OF_BYTES.iter().chain(OF_CHARACTERS.iter().filter(|_| !has_characters)).map(query)
        {
            assert!(pair.refused(&sql, "0A000").contains(encoding), "{sql}");
        }
        pair.there("CREATE TABLE codes (code char(8) CONSTRAINT short CHECK (octet_length(code) < 20)); INSERT INTO codes VALUES ('Köln')");
        if !has_characters {
            pair.await_state("codes", "stopped");
            pair.there("UPDATE codes SET code = 'Kiel'");
        }
        pair.await_state("codes", "following");
        pair.assert_same(&["codes"]);
        assert!(pair.refused("DROP SUBSCRIPTION site", "55000").contains("short"));
        pair.here("ALTER TABLE towns SET (encoding = 'UTF8')");
        pair.there("ALTER TABLE towns ADD n int");
        assert_eq!(pair.here("SELECT octet_length(name), n FROM towns"), "7|NULL");
    }
}

#[test]
fn a_read_through_a_view_or_after_an_lsn_is_bound_to_the_upstreams_schema() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE orders (id int PRIMARY KEY, a text, b text); INSERT INTO orders VALUES (1, '5', '6'); CREATE PUBLICATION site FOR ALL TABLES",
    );
    let link = Link::new(pair.postgres.sql(), Duration::from_millis(5));
    pair.here(&format!(
        "CREATE SUBSCRIPTION site CONNECTION 'postgres://weir@{}/weir' PUBLICATION site",
        link.address
    ));
    pair.here("CREATE VIEW amounts AS SELECT a FROM orders");
    pair.there("ALTER TABLE orders ALTER a TYPE int USING a::int");
    assert_eq!(pair.here("SELECT sum(a) FROM amounts"), "5");
    pair.there("ALTER TABLE orders ALTER b TYPE int USING b::int");
    let lsn = pair.there("SELECT pg_current_wal_insert_lsn()");
    pair.here(&format!("SET weir.after_lsn = '{lsn}'"));
    assert_eq!(pair.here("SELECT sum(b) FROM orders"), "6");
}

/// It shows something only beside a C library from before Unicode 16, such as glibc 2.36.
#[test]
fn a_letter_has_a_capital_only_if_it_has_one_at_the_upstream() {
    let mut pair = Pair::apart(
        crate::small(),
        "CREATE TABLE words (id int PRIMARY KEY, word text); CREATE INDEX ON words (upper(word));
         INSERT INTO words VALUES (1, 'ƛɤé'), (2, 'ɤa ßǆ')",
    );
    pair.cluster.await_newest_format().unwrap();
    pair.here(&format!("{} WITH (manage_publication)", pair.subscription()));
    let view = "VIEW loud AS SELECT id, upper(word) FROM words";
    pair.here(&format!("CREATE MATERIALIZED {view}"));
    pair.there(&format!("CREATE {view}"));
    let reads = [
        "SELECT upper(word), initcap(word), lower(word), upper(word COLLATE \"C\") FROM words",
        "SELECT upper('ɤ'), id FROM words WHERE upper(word) = 'ƛɤÉ' OR upper(word) = upper('ɤa ßǆ')",
        "TABLE loud",
        "SELECT pg_get_indexdef('words_upper_idx'::regclass)",
    ];
    pair.assert_alike(&reads);
    pair.here("DROP SUBSCRIPTION site");
    pair.assert_alike(&reads);
    assert!(
        pair.here("EXPLAIN SELECT id FROM words WHERE upper(word) = 'A'")
            .contains("(upper(word)) at")
    );
}
