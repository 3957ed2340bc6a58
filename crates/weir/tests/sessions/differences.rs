//! Where Weir keeps or computes something otherwise than PostgreSQL, a statement still has PostgreSQL's result, or is refused.

use weir_harness::{Postgres, text_rows};

/// Runs `schema` and then each of `cases` on Weir and on PostgreSQL. Each says whether Weir may refuse it. One that
/// is an error in PostgreSQL ends with `-- Fails.`
fn compare(schema: &str, cases: &[(&str, bool)]) {
    let servers = (crate::cluster(), Postgres::start().unwrap());
    let mut clients = [servers.0.workers[0].connect().unwrap(), servers.1.connect().unwrap()];
    clients.iter_mut().for_each(|client| client.batch_execute(schema).unwrap());
    let mut differences = Vec::new();
    for &(sql, may_be_refused) in cases {
        let [found, wanted] = clients.each_mut().map(|client| {
            text_rows(client, sql).map_err(|error| {
                let code = error.downcast_ref().and_then(postgres::Error::code);
                code.map(|it| it.code().to_owned())
            })
        });
        assert_eq!(wanted.is_err(), sql.ends_with("-- Fails."), "{sql}: {wanted:?}");
        if found != wanted && !(may_be_refused && found == Err(Some("0A000".to_owned()))) {
            differences.push(format!("{sql}: {found:?} for {wanted:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn an_interval_has_the_sessions_style_inside_text_json_and_rows() {
    let schema = "CREATE TABLE waits (id int PRIMARY KEY, span interval, note text DEFAULT interval '1 hour'::text);
        INSERT INTO waits VALUES (1, '1 day 2.5 seconds'), (2, NULL);
        CREATE VIEW shown AS SELECT id, span::text, interval '1 year'::text AS most FROM waits;
        CREATE VIEW folded AS SELECT (time '10:00' - time '09:00')::text; CREATE EXTENSION citext;
        PREPARE echo (text) AS SELECT $1; PREPARE kept AS SELECT span::text FROM waits WHERE id = 1";
    let reads = [
        "SELECT interval '1 day'::text, ARRAY[interval '1 day 1 hour']::text, ARRAY[interval '1 day']::text[]",
        "SELECT span || '!', concat(span, 1), format('%s', span), quote_literal(span) FROM waits ORDER BY id",
        "SELECT to_json(w), to_jsonb(span), json_build_object(id, span), w::text, w FROM waits w ORDER BY id",
        "SELECT json_agg(span ORDER BY id), array_to_string(array_agg(span ORDER BY id), ' ') FROM waits",
        "SELECT span::interval(3), ARRAY[span::interval day to second] FROM waits ORDER BY id",
        "SELECT * FROM shown ORDER BY id",
        "EXECUTE kept",
        "EXECUTE echo(interval '1 day')",
        "SELECT span::citext, folded.* FROM waits, folded WHERE id = 1",
        "INSERT INTO waits SELECT max(id) + 1 FROM waits RETURNING note",
        "UPDATE waits SET note = span WHERE id = 1 RETURNING note",
    ];
    let styles =
        ["SET IntervalStyle = postgres", "SET IntervalStyle = iso_8601", "RESET IntervalStyle"];
    let cases = styles.into_iter().flat_map(|style| [style].into_iter().chain(reads));
    compare(schema, &Vec::from_iter(cases.map(|sql| (sql, false))));
}

#[test]
fn no_pattern_takes_other_text() {
    compare(
        r"CREATE EXTENSION citext; CREATE TABLE patterns AS SELECT '(\w+?)+?a' AS lazy, '<(.*?)>' AS plain",
        &[
            (r"SELECT regexp_match('aba', '(\w+?)+?a')", true),
            (
                "SELECT regexp_replace('foo'::citext, 'O+', '-'), regexp_match(plain::citext, '(<)?'::citext) FROM patterns",
                false,
            ),
            ("SELECT substring('aba', lazy) FROM patterns", true),
            ("SELECT regexp_matches('aba', lazy, 'g') FROM patterns", true),
            (r"SELECT regexp_replace('aba', lazy, '<\1>') FROM patterns", true),
            ("SELECT regexp_match('abcb', 'a??(?:abc)??b')", true),
            (
                "SELECT 'aba' ~ lazy, regexp_like('aba', lazy), regexp_match('<a><b>', plain) FROM patterns",
                false,
            ),
            (
                "SELECT regexp_replace('(a)+?', '(a)+?', 'b', 'q'), regexp_match('abab', '(ab)+')",
                false,
            ),
        ],
    );
}

#[test]
fn pg_typeof_names_a_domain() {
    compare(
        "CREATE DOMAIN amount AS int; CREATE TABLE bills (total amount); INSERT INTO bills VALUES (1);
        CREATE VIEW due AS TABLE bills",
        &[
            ("SELECT pg_typeof(1::amount)::text, pg_typeof(1::amount), pg_typeof(1::amount::int)", false),
            ("SELECT pg_typeof(total), pg_typeof(total + 1), pg_typeof((SELECT total)) FROM bills", false),
            ("SELECT pg_typeof(total) FROM due", false),
            ("SELECT pg_typeof(coalesce(total, total)) FROM bills", true),
            ("SELECT pg_typeof(CASE WHEN total > 0 THEN 1 END) FROM bills", false),
            ("SELECT pg_typeof(coalesce(total, 0)), pg_typeof(max(total)) FROM bills GROUP BY total", false),
            ("SELECT pg_typeof(n) FROM generate_series(1, 1) n", false),
            ("SELECT pg_typeof(n) FROM (SELECT total + 1 FROM bills) sums (n)", false),
            ("SELECT pg_typeof(total) FROM (TABLE bills UNION TABLE bills) twice", true),
            ("SELECT pg_typeof(total) FROM bills JOIN due USING (total)", true),
            ("SELECT pg_typeof(n) FROM (VALUES (1::amount)) given (n)", true),
            ("SELECT pg_typeof(lag(total) OVER ()) FROM bills", true),
            ("SELECT pg_typeof(array_agg(total)) FROM bills", true),
            ("SELECT pg_typeof((bills).total) FROM bills", true),
            ("SELECT pg_typeof(bills) FROM bills", true),
            ("WITH w AS (UPDATE bills SET total = 1 RETURNING total) SELECT pg_typeof(total) FROM w", true),
        ],
    );
}

#[test]
fn a_type_or_a_relation_is_printed_by_its_name() {
    compare(
        "CREATE EXTENSION citext; CREATE DOMAIN amount AS int; CREATE TYPE mood AS ENUM ('glad');
        CREATE TABLE t (d amount, m mood, note text); INSERT INTO t VALUES (1, 'glad')",
        &[
            (
                "UPDATE t SET note = pg_typeof(d) RETURNING note, pg_typeof(d), pg_typeof(m), 't'::regclass",
                false,
            ),
            (
                "SELECT 'a ' || pg_typeof(d), format('%s', pg_typeof(m)), to_json(pg_typeof(d)) FROM t",
                false,
            ),
            (
                "SELECT json_agg(pg_typeof(d)), json_object_agg('t'::regclass, pg_typeof(m)) FROM t",
                false,
            ),
            (
                "SELECT pg_typeof(d)::citext, 't'::regclass::citext, ARRAY[pg_typeof(m)]::text[] FROM t",
                false,
            ),
            ("SELECT ARRAY[pg_typeof(note)], ROW(pg_typeof(1)), '{}'::regclass[] FROM t", false),
            ("SELECT array_agg(pg_typeof(d)) FROM t", false),
            ("SELECT array_to_string(ARRAY[pg_typeof(m)], ',') FROM t", false),
            ("SELECT to_json(types) FROM (SELECT pg_typeof(d) FROM t) types", false),
            (
                "SELECT ARRAY['t'::regclass, 0, 4000000, NULL], ARRAY['public'::regnamespace]::text",
                false,
            ),
            (
                "SELECT ROW('t'::regclass::oid > 0, 't'::regclass, ROW(ARRAY[pg_typeof(m)], m)) FROM t",
                false,
            ),
        ],
    );
}

#[test]
fn a_stored_type_is_printed_by_its_name_or_refused() {
    compare(
        r#"CREATE SCHEMA other; CREATE TYPE other."Odd one" AS ENUM ('x');
        CREATE DOMAIN amount AS int; CREATE TYPE mood AS ENUM ('glad');
        CREATE TABLE kinds (id int PRIMARY KEY, one regtype, many regtype[]);
        INSERT INTO kinds VALUES (123456, 'int', '{int,"timestamp with time zone"}'), (2, NULL, NULL),
            (3, 'mood'::regtype, ARRAY[['mood'::regtype, 'amount'::regtype], [NULL, 'mood[]'::regtype]]),
            (4, 0, ARRAY['other."Odd one"'::regtype, 0, 4000000]);
        CREATE VIEW plain AS TABLE kinds;
        CREATE VIEW printed AS SELECT id, one::text, many::text, to_jsonb(kinds) FROM kinds"#,
        &[
            ("SELECT * FROM kinds ORDER BY id", false),
            ("SELECT * FROM plain ORDER BY many", false),
            (
                "SELECT many::text, many::text[], to_jsonb(k), k, format('%s', many) FROM kinds k ORDER BY id",
                false,
            ),
            ("SELECT array_agg(k ORDER BY id), json_agg(many ORDER BY id) FROM kinds k", false),
            (
                "SELECT many::text, count(*) FROM kinds WHERE many::text ~ 'mood' GROUP BY many::text",
                false,
            ),
            ("UPDATE kinds SET many = many[1:1] WHERE id = 4 RETURNING many", false),
            (r#"SELECT '{mood,int,NULL,"other.\"Odd one\"",amount}'::regtype[]"#, false),
            ("SELECT id FROM kinds WHERE many = many::text[]::regtype[] ORDER BY id", false),
            (
                "SELECT json_agg(DISTINCT one ORDER BY one), jsonb_agg(DISTINCT one) FROM kinds",
                false,
            ),
            ("SELECT ARRAY['mood', 'int']::regtype[], ARRAY['kinds']::regclass[]", false),
            ("SELECT ARRAY[many]::text[], ARRAY[k]::text[] FROM kinds k WHERE id = 4", false),
            ("SET search_path = other", false),
            ("SELECT * FROM public.kinds ORDER BY id", false),
            ("RESET search_path", false),
            ("SELECT * FROM printed WHERE id = 123456", false),
            ("SELECT one FROM printed WHERE id = 3", true),
            ("SELECT many FROM printed WHERE id = 3", true),
            ("SELECT to_jsonb FROM printed WHERE id = 3", true),
            ("CREATE MATERIALIZED VIEW kept AS SELECT id, one::text FROM kinds", false),
            ("SELECT * FROM kept WHERE id = 3", true),
        ],
    );
}

#[test]
fn a_change_of_the_schema_prints_no_interval_in_another_style() {
    let changes = [
        "ALTER TABLE waits ALTER span TYPE text; TABLE waits",
        "ALTER TABLE waits ALTER id TYPE text USING interval '1 day'; TABLE waits",
        "ALTER TABLE waits ADD note text DEFAULT interval '1 day'; TABLE waits",
        "ALTER TABLE waits ADD CHECK (span::text LIKE 'P%')",
        "CREATE DOMAIN period AS interval CHECK (VALUE::text LIKE 'P%'); SELECT '1 day'::period",
        "CREATE MATERIALIZED VIEW kept AS SELECT span::text FROM waits; TABLE kept",
    ];
    let changes = changes.map(|change| format!("BEGIN; {change}"));
    let mut cases =
        Vec::from_iter(changes.iter().flat_map(|it| [(&**it, true), ("ROLLBACK", false)]));
    cases.push((
        "ALTER TABLE waits ADD most interval DEFAULT '1 year', ADD CHECK (span > '0'); TABLE waits",
        false,
    ));
    compare(
        "CREATE TABLE waits (id int, span interval); INSERT INTO waits VALUES (1, '1 day'); SET IntervalStyle = iso_8601",
        &cases,
    );
}

#[test]
fn a_subquery_takes_no_lock_if_no_row_comes_to_it() {
    let shared = "WITH locks AS (SELECT n, pg_try_advisory_lock(n) FROM generate_series(1, 2) n)";
    let queries = [
        format!("{shared} SELECT x FROM t WHERE x NOT IN (SELECT n FROM locks)"),
        format!("{shared} SELECT x FROM t WHERE x > (SELECT n FROM locks ORDER BY n LIMIT 1) AND x > ALL (SELECT n FROM locks)"),
        "SELECT x FROM t WHERE x NOT IN (SELECT n FROM generate_series(1, 2) n WHERE pg_try_advisory_lock(n))".to_owned(),
    ];
    let held = ("SELECT pg_advisory_unlock(n) FROM generate_series(1, 2) n", false);
    let round = || queries.iter().flat_map(|it| [(&**it, false), held]);
    let cases = round().chain([("INSERT INTO t VALUES (5)", false)]).chain(round());
    compare("CREATE TABLE t (x int)", &Vec::from_iter(cases));
}

#[test]
fn hstores_are_in_no_other_order() {
    compare(
        "CREATE EXTENSION hstore; CREATE TABLE tags (id int, pairs hstore);
        INSERT INTO tags VALUES (1, 'a=>1, b=>2'), (2, 'zzzzzzzz=>1'), (3, 'b=>NULL'), (4, 'aa=>1')",
        &[
            ("SELECT id FROM tags ORDER BY pairs", true),
            ("SELECT array_agg(id ORDER BY pairs) FROM tags", true),
            ("SELECT id, rank() OVER (ORDER BY pairs) FROM tags ORDER BY id", true),
            ("SELECT DISTINCT id, pairs FROM tags ORDER BY id", false),
        ],
    );
}

#[test]
fn a_generated_column_keeps_its_values_when_its_type_changes() {
    compare(
        "CREATE TABLE parts (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED, third int GENERATED ALWAYS AS (id / 3.0) STORED);
        INSERT INTO parts VALUES (1), (3)",
        &[
            ("ALTER TABLE parts ALTER twice TYPE bigint", false),
            ("ALTER TABLE parts ALTER twice TYPE text; SELECT twice FROM parts ORDER BY id", false),
            ("ALTER TABLE parts ALTER third TYPE numeric(4, 2)", true),
            ("SELECT third::float8 FROM parts ORDER BY id", false),
            ("ALTER TABLE parts ADD half numeric(10, 2) GENERATED ALWAYS AS (id * 0.5) STORED", false),
            ("ALTER TABLE parts ALTER half TYPE numeric", true),
            ("SELECT half FROM parts ORDER BY id", false),
        ],
    );
}

#[test]
fn a_constraint_keeps_its_oid_through_other_changes() {
    compare(
        "CREATE DOMAIN low AS int CHECK (VALUE < 9); CREATE DOMAIN high AS int CONSTRAINT kept CHECK (VALUE > 9);
        CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE second (id int CONSTRAINT kept CHECK (id > 0))",
        &[
            ("CREATE TABLE seen AS SELECT oid::bigint AS number FROM pg_constraint WHERE conname = 'kept'", false),
            ("ALTER TABLE first ADD CHECK (id < 9), ADD UNIQUE (id); DROP DOMAIN low", false),
            ("SELECT conname FROM pg_constraint JOIN seen ON number = oid::bigint", false),
        ],
    );
}

#[test]
fn questions_about_settings_and_the_schema_have_postgresqls_answers() {
    compare(
        "CREATE TABLE t (id serial PRIMARY KEY, n int); CREATE DOMAIN d AS int CONSTRAINT k CHECK (VALUE > 0);
        CREATE FUNCTION own_path() RETURNS text LANGUAGE sql SET search_path = pg_catalog AS $$ SELECT current_setting('search_path') $$",
        &[
            ("SELECT pg_get_serial_sequence('t', 'id'), pg_get_serial_sequence('t', 'n'), pg_get_serial_sequence(NULL, 'n'), pg_get_serial_sequence('t', NULL)", false),
            ("SELECT setval(pg_get_serial_sequence('tt', 'id'), 7) -- Fails.", false),
            ("SELECT setval(pg_get_serial_sequence('t', 'idd'), 7) -- Fails.", false),
            ("SELECT CASE WHEN to_regclass('tt') IS NOT NULL THEN pg_get_serial_sequence('tt', 'id') END", false),
            ("SELECT nextval(pg_get_serial_sequence('t', 'id'))", false),
            ("CREATE SCHEMA other; CREATE TABLE other.u (id serial)", false),
            ("SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public' AND relkind = 'r' AND pg_get_serial_sequence(relname::text || substr(nspname, 1, 0), 'id') IS NOT NULL", false),
            ("SELECT own_path(), current_setting('search_path')", false),
            ("CREATE FUNCTION given(path text DEFAULT current_setting('search_path')) RETURNS text LANGUAGE sql SET search_path = pg_catalog AS 'SELECT path'", false),
            ("SELECT given()", false),
            ("SELECT domain_name, data_type FROM information_schema.domains WHERE domain_schema = 'public'", false),
            ("COMMENT ON CONSTRAINT k ON DOMAIN d IS 'positive'", false),
            ("SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'k'", false),
            ("PREPARE tenant AS SELECT current_setting('app.tenant')", false),
            ("EXECUTE tenant -- Fails.", false),
            ("SET app.tenant = 'ann'; EXECUTE tenant", false),
        ],
    );
}

#[test]
fn a_prepared_call_keeps_the_instants_of_its_literals() {
    compare(
        "CREATE TABLE t (id int PRIMARY KEY, at timestamptz); SET timezone = 'UTC';
        INSERT INTO t VALUES (1, '2024-01-01 00:00+0'), (2, '2024-01-01 00:00+9')",
        &[
            (
                "PREPARE p AS SELECT id, pg_notify('c', 'found') FROM t WHERE at = '2024-01-01'",
                false,
            ),
            ("SET timezone = 'Asia/Tokyo'", false),
            ("EXECUTE p", false),
        ],
    );
}

#[test]
fn a_plain_role_may_do_what_it_may_in_postgresql() {
    compare(
        "CREATE ROLE web; CREATE SEQUENCE s; GRANT UPDATE ON s TO web;
        CREATE TABLE open (id int PRIMARY KEY); CREATE TABLE closed (id int PRIMARY KEY); GRANT ALL ON open TO web; SET ROLE web",
        &[
            ("SELECT table_name FROM information_schema.columns WHERE table_schema = 'public'", false),
            ("SELECT table_name FROM information_schema.key_column_usage WHERE table_schema = 'public'", false),
            ("SELECT nextval('s'), has_sequence_privilege('s', 'usage')", false),
            ("ALTER ROLE CURRENT_USER PASSWORD NULL", false),
            ("ALTER ROLE CURRENT_USER SUPERUSER -- Fails.", false),
        ],
    );
}

#[test]
fn a_string_with_a_collation_takes_the_type_of_its_neighbour() {
    compare(
        "CREATE EXTENSION citext; CREATE TABLE people (id int, name citext, code char(3));
        INSERT INTO people VALUES (1, 'ann', 'a'), (2, 'Bob', 'b')",
        &[
            (
                r#"SELECT name = 'ANN' COLLATE "C", code = 'a  ' COLLATE "C", id = '1' COLLATE "C" FROM people ORDER BY id"#,
                false,
            ),
            (
                r#"SELECT upper('é' COLLATE "C"), upper(('é' COLLATE "C")::text), upper('é' COLLATE "C" || 'é'), 'É' ILIKE 'é' COLLATE "C""#,
                false,
            ),
            (
                r#"SELECT upper(word) FROM (SELECT 'é' COLLATE "C" AS word) w ORDER BY 'a' COLLATE "C""#,
                false,
            ),
            (r#"SELECT upper(word) FROM (VALUES ('é' COLLATE "C")) w (word)"#, false),
            (
                r#"SELECT upper(word) FROM (SELECT 'é' COLLATE "C" UNION SELECT 'é') w (word)"#,
                false,
            ),
        ],
    );
}

#[test]
fn a_star_in_values_is_not_taken_for_one_column() {
    compare(
        "CREATE TABLE t (id int, a text); INSERT INTO t VALUES (1, 'x')",
        &[
            ("SELECT r.* FROM t, LATERAL (VALUES (t.*)) r", true),
            ("SELECT r.* FROM t, LATERAL (VALUES ((t).*)) r", true),
        ],
    );
}
