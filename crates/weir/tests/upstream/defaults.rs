//! After a cutover, sessions start with the settings that the upstream's did, or it is refused.

use std::error::Error;

use bytes::BytesMut;
use postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};
use postgres::{Client, NoTls};
use weir_harness::wait_for;

use crate::{Pair, answer, configure, small};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY)";
const WARNINGS: &str = "SELECT unnest(warnings) FROM weir_health";
const LEVEL: &str = "default_transaction_isolation";
const SHOWN: &str =
    "SELECT current_setting('default_transaction_isolation'), current_setting('search_path'),
    '2020-01-01 00:00+00'::timestamptz, interval '1 day', current_setting('app.tenant', true),
    current_setting('default_transaction_read_only')";

impl Pair {
    /// What `sql` gives in a new session of `role`, in Weir and at the upstream.
    fn in_new_sessions(&self, role: &str, sql: &str) -> [String; 2] {
        [self.cluster.workers[0].sql(), self.postgres.sql()].map(|at| {
            let mut client =
                Client::connect(&format!("postgres://{role}@{at}/weir"), NoTls).unwrap();
            answer(&mut client, sql).unwrap()
        })
    }

    fn level_of_a_new_session(&self) -> String {
        answer(&mut self.cluster.workers[0].connect().unwrap(), &format!("SHOW {LEVEL}")).unwrap()
    }
}

#[test]
fn the_isolation_level_is_kept_wherever_it_was_set() {
    let check = |scope: &str, configured: &str| {
        let mut pair = Pair::managing(&format!("{TABLE}; CREATE ROLE app LOGIN"));
        pair.here("CREATE ROLE app LOGIN");
        configure(&pair.postgres, LEVEL, configured);
        if !scope.is_empty() {
            pair.there(&format!("ALTER {scope} SET {LEVEL} = 'repeatable read'"));
        }
        assert_eq!(pair.level_of_a_new_session(), "serializable");
        pair.here("DROP SUBSCRIPTION site");
        for role in ["weir", "app"] {
            let [ours, theirs] = pair.in_new_sessions(role, SHOWN);
            assert_eq!(ours, theirs, "{role}, after ALTER {scope}");
        }
    };
    std::thread::scope(|threads| {
        for (scope, configured) in [
            ("", "read committed"),
            ("DATABASE weir", "serializable"),
            ("ROLE ALL", "read committed"),
            // Weir connects as this role, and so does not see the server's value at first.
            ("ROLE weir", "serializable"),
            ("ROLE app IN DATABASE weir", "read committed"),
            ("ROLE app IN DATABASE postgres", "read committed"),
        ] {
            threads.spawn(move || check(scope, configured));
        }
    });
}

#[test]
fn so_are_other_settings_that_change_what_statements_mean() {
    let mut pair = Pair::managing(&format!(
        "{TABLE}; CREATE ROLE app LOGIN; GRANT SELECT ON t TO app;
         CREATE ROLE stranger LOGIN; ALTER ROLE stranger SET timezone = 'Asia/Kabul';
         ALTER DATABASE weir SET search_path = \"It's\", public; ALTER DATABASE weir SET app.tenant = 'a=b';
         ALTER ROLE app SET intervalstyle = postgres; ALTER ROLE app SET timezone = 'Europe/Paris';
         ALTER ROLE app IN DATABASE weir SET timezone = 'UTC'; ALTER ROLE app SET default_transaction_read_only = true"
    ));
    configure(&pair.postgres, "intervalstyle", "iso_8601");
    pair.there("ALTER DATABASE weir SET timezone = 'Asia/Tokyo'");
    let refusal = pair.refused("DROP SUBSCRIPTION site", "55000");
    assert!(refusal.contains("role app") && !refusal.contains("stranger"), "{refusal}");
    assert_eq!(pair.level_of_a_new_session(), "serializable");
    pair.here("CREATE ROLE app LOGIN");
    // That is how its writers are stopped.
    pair.there("ALTER DATABASE weir SET default_transaction_read_only = on");
    pair.here("DROP SUBSCRIPTION site");
    pair.there("ALTER DATABASE weir RESET default_transaction_read_only");
    for role in ["weir", "app"] {
        let [ours, theirs] = pair.in_new_sessions(role, SHOWN);
        assert_eq!(ours, theirs, "{role}");
    }
}

#[test]
fn one_that_weir_lacks_or_has_been_given_otherwise_must_be_given_up() {
    let mut pair = Pair::managing(&format!(
        "{TABLE}; ALTER DATABASE weir SET datestyle = 'ISO, DMY'; ALTER DATABASE weir SET timezone = 'Asia/Tokyo'"
    ));
    pair.here(&format!("ALTER DATABASE weir SET {LEVEL} = 'repeatable read'"));
    let refusal = pair.refused("DROP SUBSCRIPTION site", "55000");
    assert!(refusal.contains("ISO, DMY") && refusal.contains("read committed"), "{refusal}");
    pair.here("SET weir.cutover_without = 'settings'");
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.level_of_a_new_session(), "repeatable read");
    assert_eq!(pair.in_new_sessions("weir", "SHOW timezone"), ["Asia/Tokyo"; 2]);
}

#[test]
fn the_last_that_were_seen_serve_if_the_upstream_has_died() {
    let mut pair = Pair::following(small(), TABLE);
    configure(&pair.postgres, LEVEL, "repeatable read");
    // The index shows that Weir has looked at the upstream since.
    for index in ["first", "second"] {
        pair.there(&format!("CREATE INDEX {index} ON t (id)"));
        pair.await_answer(
            &format!("SELECT count(*) FROM pg_indexes WHERE indexname = '{index}'"),
            "1",
        );
    }
    pair.postgres.crash();
    pair.while_away(|_| {});
    pair.here("SET weir.cutover_without = 'upstream'");
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.level_of_a_new_session(), "repeatable read");
}

#[test]
fn no_worker_takes_a_write_before_it_has_the_new_default() {
    let mut pair = Pair::following(weir_harness::Options { workers: 2, ..small() }, TABLE);
    let mut other = pair.cluster.workers[1].connect().unwrap();
    let writer = std::thread::spawn(move || {
        wait_for("the cutover", || Ok(other.batch_execute("INSERT INTO t VALUES (1)")?)).unwrap();
        answer(&mut other, "SELECT setconfig::text FROM pg_db_role_setting").unwrap()
    });
    pair.here("DROP SUBSCRIPTION site");
    assert!(writer.join().unwrap().contains("read committed"));
}

#[test]
fn checks_go_by_the_upstreams_time_zone() {
    let mut pair = Pair::managing(
        "ALTER DATABASE weir SET timezone = 'America/New_York'; SET timezone = 'America/New_York';
         CREATE TABLE orders (placed timestamptz, day date CHECK (day = placed::date)); INSERT INTO orders VALUES ('2026-03-02 22:00', '2026-03-02');
         CREATE ROLE app LOGIN; GRANT INSERT ON orders TO app; ALTER ROLE app SET timezone = 'Asia/Tokyo'",
    );
    pair.here("CREATE ROLE app LOGIN");
    assert!(pair.refused("DROP SUBSCRIPTION site", "55000").contains("role app has another"));
    pair.there("ALTER ROLE app RESET timezone");
    pair.here("DROP SUBSCRIPTION site");
    pair.weir = pair.cluster.workers[0].connect().unwrap();
    for day in ["2026-03-02", "2026-03-03"] {
        pair.assert_alike(&[&format!("INSERT INTO orders VALUES ('2026-03-02 21:00', '{day}')")]);
    }
}

#[test]
fn custom_settings_come_from_the_servers_files_too() {
    for (role, names) in [("weir", &["app.region", "app.unused"][..]), ("app", &["app.region"])] {
        let mut pair = Pair::apart(
            small(),
            "CREATE TABLE t (region text DEFAULT current_setting('app.region', true)); CREATE PUBLICATION site FOR TABLE t;
             CREATE ROLE app LOGIN REPLICATION; GRANT SELECT ON t TO app",
        );
        pair.postgres
            .write_file("postgresql.conf", "app.region = 'eu'\napp.unused = 'eu'\n")
            .unwrap();
        pair.there("SELECT pg_reload_conf()");
        pair.await_there("SELECT current_setting('app.region', true)", "eu");
        pair.here(&pair.subscription().replace("weir@", &format!("{role}@")));
        pair.here("DROP SUBSCRIPTION site");
        for name in names {
            assert_eq!(pair.in_new_sessions("weir", &format!("SHOW {name}")), ["eu"; 2], "{role}");
        }
    }
}

#[test]
fn a_followers_sessions_have_them_from_the_start() {
    let mut pair = Pair::apart(
        small(),
        "CREATE SCHEMA shop; CREATE TABLE prices AS SELECT 1 AS n; CREATE TABLE shop.prices AS SELECT 2 AS n; CREATE PUBLICATION site FOR ALL TABLES;
         ALTER DATABASE weir SET search_path = shop, public; ALTER DATABASE weir SET timezone = 'Asia/Tokyo'; ALTER DATABASE weir SET app.tenant = 7;
         CREATE ROLE app LOGIN SUPERUSER; ALTER ROLE app SET timezone = 'Europe/Paris'",
    );
    let read = "SELECT n, '2020-01-01 00:00+00'::timestamptz, current_setting('app.tenant', true) FROM prices";
    let mut earlier = pair.cluster.workers[0].connect().unwrap();
    pair.here("CREATE ROLE app LOGIN SUPERUSER");
    pair.subscribe();
    for role in ["app", "weir"] {
        let [ours, theirs] = pair.in_new_sessions(role, read);
        assert_eq!(ours, theirs, "{role}");
    }
    let right = "2|2020-01-01 09:00:00+09|7";
    assert_eq!([answer(&mut earlier, read).unwrap(), pair.here(read)], [right; 2]);
    assert_eq!(pair.here(&format!("SET timezone = 'UTC'; {read}")), "2|2020-01-01 00:00:00+00|7");
    assert_eq!(pair.here(&format!("RESET ALL; {read}")), right);
}

#[test]
fn a_session_reads_nothing_by_a_default_that_weir_lacks() {
    let mut pair = Pair::managing(
        "CREATE TABLE t (id int PRIMARY KEY, day date); ALTER DATABASE weir SET datestyle = 'SQL, DMY'",
    );
    pair.here("CREATE MATERIALIZED VIEW v AS TABLE t; SET datestyle = 'ISO, MDY'");
    let prepared = pair.weir.prepare("TABLE v").unwrap();
    pair.here("TABLE t; TABLE v; RESET datestyle");
    assert_eq!(pair.weir.query(&prepared, &[]).unwrap_err().code().unwrap().code(), "0A000");
    for read in ["TABLE t", "TABLE v", "COPY t TO STDOUT"] {
        assert!(pair.refused(read, "0A000").contains("SQL, DMY"));
    }
    assert!(pair.here(WARNINGS).contains("datestyle = 'SQL, DMY'"));
    let (restored, _) = pair.backed_up_and_restored();
    answer(&mut restored.workers[0].connect().unwrap(), "TABLE t").unwrap();
    pair.here("ALTER DATABASE weir SET datestyle = 'ISO, MDY'");
    assert_eq!(pair.in_new_sessions("weir", "TABLE t"), ["", ""]);
    assert_eq!(pair.here(WARNINGS), "");
}

#[test]
fn only_what_goes_by_a_default_that_weir_lacks_is_refused() {
    let mut pair = Pair::managing(
        r"CREATE TABLE t (id int PRIMARY KEY, day date, word text, x float8, b bytea, span interval);
          INSERT INTO t VALUES (1, '2026-02-01', '01/02/2026', 0.1::float8 + 0.2, 'b', '1 day');
          ALTER DATABASE weir SET datestyle = 'ISO, DMY'; ALTER DATABASE weir SET extra_float_digits = 0;
          ALTER DATABASE weir SET bytea_output = 'escape'; ALTER DATABASE weir SET intervalstyle = 'sql_standard';
          ALTER DATABASE weir SET array_nulls = off; ALTER DATABASE weir SET transform_null_equals = on;
          ALTER DATABASE weir SET standard_conforming_strings = off",
    );
    pair.upstream = pair.postgres.connect().unwrap();
    pair.here("CREATE VIEW dated AS SELECT id, word::date FROM t; SET datestyle = ISO");
    let by_day = "PREPARE by_day(date) AS SELECT id FROM t WHERE day = $1";
    pair.assert_alike(&[
        "SELECT id, day, word, day::text, to_char(day, 'DD/MM/YYYY') FROM t",
        "SELECT id FROM t WHERE day = '2026-02-01'",
        "SELECT id FROM t WHERE day = ANY ('{2026-02-01, 2026-02-03}') AND word = '01/02/2026'",
        "SELECT length(b), span > '1 hour', x::int FROM t WHERE x > 0.3",
        by_day,
        "EXECUTE by_day('2026-02-01')",
    ]);
    for (setting, sql) in [
        ("DateStyle", "SELECT id FROM t WHERE day = '01/02/2026'"),
        ("DateStyle", "SELECT id FROM t WHERE day = ANY ('{2026-03-01, 01-02-2026}')"),
        ("DateStyle", "SELECT word::date FROM t"),
        ("DateStyle", "TABLE dated"),
        ("DateStyle", "EXECUTE by_day('01/02/2026')"),
        ("DateStyle", "SELECT weir_watch('c', $$SELECT id FROM t WHERE day = '01/02/2026'$$)"),
        ("extra_float_digits", "SELECT x FROM t"),
        ("extra_float_digits", "SELECT json_build_array(x) FROM t"),
        ("bytea_output", "SELECT concat(b) FROM t"),
        ("IntervalStyle", "SELECT span FROM t"),
        ("IntervalStyle", "SELECT id FROM t WHERE span > '-1 2:00'"),
        ("array_nulls", "SELECT id FROM t WHERE word = ANY ('{NULL}')"),
        ("transform_null_equals", "SELECT word = NULL FROM t"),
        ("standard_conforming_strings", r"SELECT word || '\n' FROM t"),
    ] {
        assert!(pair.refused(sql, "0A000").contains(setting), "{sql}");
    }
    let statement = pair.weir.prepare("SELECT id FROM t WHERE day = $1").unwrap();
    assert_eq!(pair.weir.query(&statement, &[&InText("2026-02-01")]).unwrap().len(), 1);
    let error = pair.weir.query(&statement, &[&InText("01/02/2026")]).unwrap_err();
    assert_eq!(error.code().unwrap().code(), "0A000");
}

#[test]
fn a_default_that_weirs_role_cannot_see_refuses_only_what_goes_by_it() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE t (id int PRIMARY KEY, at timestamptz); CREATE TABLE twin (id int PRIMARY KEY);
         CREATE SCHEMA shop; CREATE TABLE shop.twin (id int PRIMARY KEY);
         CREATE ROLE app LOGIN SUPERUSER; ALTER ROLE app SET timezone = 'UTC'; ALTER ROLE app SET search_path = public",
    );
    let rules = pair.postgres.data_folder().join("pg_hba.conf");
    std::fs::write(rules, "host all all all trust\nlocal all all trust\n").unwrap();
    pair.postgres.crash();
    pair.postgres.restart().unwrap();
    let create = pair.subscription().replace("weir@", "app@");
    pair.here(&format!("{create} WITH (manage_publication)"));
    pair.here("SELECT id FROM t WHERE at < now(); TABLE public.twin");
    assert!(pair.refused("TABLE t", "0A000").contains("TimeZone"));
    assert!(pair.refused("TABLE twin", "0A000").contains("search_path"));
    assert!(pair.here(WARNINGS).contains("cannot see the upstream's timezone"));
}

/// A parameter that is sent as this text.
#[derive(Debug)]
struct InText(&'static str);

impl ToSql for InText {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        self.0.to_sql(&Type::TEXT, out)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}
