//! The upstream compares `citext` by the cases of its database's default collation, and Weir by Unicode's simple ones.

use weir_harness::Options;

use super::{ASK_FOR_C, ENGLISH, RELEASE_0_3, queries};
use crate::{Pair, small};

const COMPARISONS: &str = include_str!("citext.sql");
const ASCII: &str = "LOCALE 'C'";

#[test]
fn it_is_not_compared_beside_a_database_with_other_cases_until_c_is_asked_for() {
    for locale in [ASCII, ENGLISH, "LOCALE_PROVIDER icu ICU_LOCALE 'tr-TR'"] {
        let mut pair = Pair::following_site(locale);
        pair.assert_refused(&queries(COMPARISONS, ""), "lower(");
        pair.here("CREATE TABLE own (m citext); INSERT INTO own VALUES ('Éa')");
        assert_eq!(pair.here("SELECT m FROM own WHERE m = 'éA'"), "Éa");
        pair.refused("SELECT id FROM own, users WHERE m = mail", "0A000");
        let others = [
            "SELECT mail, mail || 'x', length(mail), coalesce(mail, '') FROM users ORDER BY id",
            "SELECT id FROM users WHERE lower(mail::text COLLATE \"C\") = 'a1'",
            "SELECT count(mail) FROM (SELECT mail FROM users UNION ALL SELECT 'éA') s",
        ];
        pair.assert_in_order(&others.map(String::from));
        pair.here(ASK_FOR_C);
        assert_eq!(pair.here("SELECT id FROM users WHERE mail = 'éA'"), "3");
    }
}

#[test]
fn it_is_compared_beside_a_database_with_the_same_cases() {
    Pair::following_site("LOCALE 'C.UTF-8'").assert_in_order(&queries(COMPARISONS, ""));
}

#[test]
fn two_keys_that_only_weir_finds_equal_stop_their_table() {
    for (locale, one, other) in [(ASCII, "éA", "Éa"), (ENGLISH, "i", "İ")] {
        let mut pair = Pair::in_locale(small(), locale);
        for table in ["added", "changed", "fine"] {
            pair.there(&format!(
                "CREATE TABLE {table} (k citext PRIMARY KEY); INSERT INTO {table} VALUES ('{one}'), ('b');
                 ALTER PUBLICATION site ADD TABLE {table}"
            ));
        }
        pair.there(
            "CREATE TABLE empty (k citext PRIMARY KEY); ALTER PUBLICATION site ADD TABLE empty",
        );
        pair.follow_site("");
        pair.there("INSERT INTO empty VALUES ('a'); UPDATE empty SET k = 'A'");
        pair.there("UPDATE fine SET k = 'B' WHERE k = 'b'; INSERT INTO fine VALUES ('c'); UPDATE fine SET k = 'd' WHERE k = 'c'");
        pair.assert_same(&["empty", "fine"]);
        assert_eq!(pair.recopies(), 0);
        pair.there(&format!(
            "INSERT INTO added VALUES ('{other}'); UPDATE changed SET k = '{other}' WHERE k = 'b';
             CREATE TABLE copied (k citext PRIMARY KEY); INSERT INTO copied VALUES ('{one}'), ('{other}');
             ALTER PUBLICATION site ADD TABLE copied"
        ));
        for table in ["added", "changed", "copied"] {
            pair.await_state(table, "stopped");
            pair.refused(&format!("TABLE {table}"), "55000");
        }
        let explained = "SELECT count(*) FROM weir_subscription_tables WHERE error LIKE '%citext%'";
        pair.await_answer(explained, "3");
    }
}

#[test]
fn a_unique_index_keeps_both_rows_and_holds_up_the_cutover() {
    let mut pair = Pair::in_locale(small(), ASCII);
    pair.there("CREATE UNIQUE INDEX by_mail ON users (mail)");
    pair.follow_site("");
    pair.there("INSERT INTO users (id, mail) VALUES (5, 'éA')");
    pair.assert_same(&["users"]);
    pair.there("DELETE FROM users WHERE id = 5");
    assert!(pair.refused("DROP SUBSCRIPTION site", "55000").contains("by_mail"));
}

#[test]
fn a_row_that_release_0_3_has_replaced_is_not_left_missing() {
    let mut pair = Pair::in_locale(Options { binary: RELEASE_0_3.clone(), ..small() }, ASCII);
    pair.there("CREATE TABLE t (k citext PRIMARY KEY); INSERT INTO t VALUES ('éA'); CREATE TABLE fine (k citext PRIMARY KEY); ALTER PUBLICATION site ADD TABLE t, fine");
    pair.follow_site("");
    pair.there("INSERT INTO t VALUES ('Éa'); INSERT INTO fine VALUES ('Éa')");
    assert_eq!(pair.here("TABLE t"), "Éa");
    pair.upgrade_from_0_3();
    pair.await_state("t", "stopped");
    pair.assert_same(&["fine", "users"]);
}
