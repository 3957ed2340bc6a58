//! Files as people save them, given to `COPY` and `weir migrate`, and the places that errors name.

use std::io::{Read, Write};
use std::process::Command;

use postgres::error::ErrorPosition;
use postgres::{Client, SimpleQueryMessage};
use weir_harness::{Cluster, Options, Postgres};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

fn start() -> Cluster {
    Cluster::start(Options { voters: 1, workers: 1, ..Options::new(WEIR) }).unwrap()
}

fn rows(client: &mut Client, sql: &str) -> String {
    let row = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or("NULL"))).join("|"))
        }
        _ => None,
    };
    Vec::from_iter(client.simple_query(sql).unwrap().iter().filter_map(row)).join(" ")
}

/// Fails unless `observe` sees the same on Weir as on PostgreSQL.
fn agree(observe: impl Fn(&mut Client) -> Vec<String>) {
    let (cluster, postgres) = (start(), Postgres::start().unwrap());
    let [ours, theirs] =
        [cluster.workers[0].connect().unwrap(), postgres.connect().unwrap()].map(|mut client| {
            client
                .batch_execute("CREATE TABLE t (id int PRIMARY KEY CHECK (id < 9), s text)")
                .unwrap();
            observe(&mut client)
        });
    let differing = ours.iter().zip(&theirs).filter(|(ours, theirs)| ours != theirs);
    let differing =
        Vec::from_iter(differing.map(|(a, b)| format!("Weir:       {a}\nPostgreSQL: {b}")));
    assert!(differing.is_empty(), "\n{}", differing.join("\n"));
}

/// The text of a line that broke a constraint is left out, since Weir shows only its values.
fn place_of(error: &postgres::error::DbError) -> Option<&str> {
    let place = error.where_()?;
    if error.code().code().starts_with("23") { place.split(':').next() } else { Some(place) }
}

#[test]
fn copy_reads_what_postgres_reads_and_names_the_same_lines() {
    let files: &[(&str, &[u8])] = &[
        ("HEADER", b"\xff\xfei\0d\0,\0s\0\r\0\n\x001\0,\0a\0"),
        ("HEADER", b"\xff\xfei\0d\0"),
        ("HEADER", b"i\0d\0"),
        ("HEADER", b"\xef\xbb\xbfid,s\r\n1,a\r\n"),
        ("HEADER", b"id,caf\xe9\n1,a\n"),
        ("HEADER off", b"\xef\xbb\xbf1,a\n"),
        ("HEADER MATCH", b"id,\"s\"\n1,a"),
        ("HEADER MATCH", b"\xef\xbb\xbfid,s\n1,a\n"),
        ("HEADER MATCH", b""),
        ("HEADER MATCH", b"id,S\n1,a\n"),
        ("HEADER MATCH", b"id,\n1,a\n"),
        ("HEADER MATCH", b"id;s\n1;a\n"),
        ("ENCODING 'WIN1252'", b"1,caf\xe9 \x80\n"),
        ("ENCODING 'windows-1252'", b"1,a\n2,\x81\n3,c\n"),
        ("ENCODING 'latin1'", b"1,caf\xe9 \x80\n"),
        ("ENCODING 'SJIS'", b"1,\x95\x5c\x8e\xa6\n"),
        ("ENCODING 'SJIS'", b"1,a\n2,\x95"),
        ("FORCE_NULL (s)", b"1,\"\"\n2,\n"),
        ("FORCE_NOT_NULL (s)", b"1,\"\"\n2,\n"),
        ("HEADER", b"id,s\n1,\"a\nb\"\nx,c\n"),
        ("HEADER", b"id,s\n1,a\n\n2,b\n"),
        ("HEADER", b"id,s\nx,a,b\n"),
        ("HEADER", b"id,s\n1,a\r\n"),
        ("HEADER", b"id,s\n1,a\n,b\n"),
        ("HEADER", b"id,s\n1,a\n9,b\n"),
        ("HEADER", b"id,s\n1,a\n2,b\n1,c\n"),
    ];
    agree(|client| {
        let load = |(options, data): &(&str, &[u8])| {
            let mut writer =
                client.copy_in(&format!("COPY t FROM STDIN (FORMAT csv, {options})")).unwrap();
            data.chunks(1)
                .for_each(|byte| writer.write_all(byte).and_then(|()| writer.flush()).unwrap());
            let error = writer.finish().err();
            let error =
                error.as_ref().map(|it| it.as_db_error().map(|it| (it.code(), place_of(it))));
            format!(
                "{}: {error:?} {}",
                data.escape_ascii(),
                rows(client, "SELECT * FROM t ORDER BY id; DELETE FROM t")
            )
        };
        let mut seen = Vec::from_iter(files.iter().map(load));
        let (out, mut bytes) = (
            "COPY (SELECT 'é', 1) TO STDOUT (FORMAT csv, ENCODING 'LATIN9', FORCE_QUOTE *)",
            Vec::new(),
        );
        client.copy_out(out).unwrap().read_to_end(&mut bytes).unwrap();
        seen.push(bytes.escape_ascii().to_string());
        seen
    });
}

#[test]
fn every_byte_of_a_code_page_is_the_same_character() {
    let names = "LATIN1 LATIN2 LATIN3 LATIN4 LATIN6 LATIN7 LATIN8 LATIN9 LATIN10 ISO_8859_5 ISO_8859_6 ISO_8859_7 \
                 ISO_8859_8 KOI8R WIN866 WIN874 WIN1250 WIN1251 WIN1252 WIN1253 WIN1254 WIN1256 WIN1257 WIN1258";
    agree(|client| {
        let convert = client.prepare("SELECT convert_from($1, $2)").unwrap();
        let read = |(name, byte): (&str, u8)| {
            let row = client.query_one(&convert, &[&vec![byte], &name]);
            format!(
                "{name} {byte:x} {:?}",
                row.as_ref().map(|row| row.get::<_, &str>(0)).map_err(|error| error.code())
            )
        };
        names
            .split(' ')
            .flat_map(|name| (0x7f..=0xff).map(move |byte| (name, byte)))
            .map(read)
            .collect()
    });
}

#[test]
fn errors_have_the_same_positions() {
    let statements = [
        "SELECT 'é', absent FROM t",
        "SELECT 'é'; -- Ünï\n SELECT id FROM t WHERE s + 1 > 2",
        "SELECT lower(id) FROM t",
        "SELECT * FROM t JOIN absent USING (id)",
        "SELECT 'x'::int",
        "SELECT 1::absent",
        "SELECT 1 FROM t WHERE id = 'x'",
        "SELECT 1 FROM t WHERE s",
        "INSERT INTO absent VALUES (1)",
        "INSERT INTO t (id, absent) VALUES (1, 2)",
        "INSERT INTO t VALUES (1, 'a'), ('x', 'b')",
        "UPDATE t SET absent = 1",
        "DELETE FROM absent",
        "SELECT count(s), 1 + length(s) FROM t WHERE s = ''",
        "SELECT 1 FROM t WHERE id > 0 AND count(*) > 1",
        "SELECT sum(count(*)) FROM t",
        "SELECT s FROM t ORDER BY 2",
        "SELECT DISTINCT s FROM t ORDER BY id + 1",
        "SELECT 1, id FROM t UNION SELECT 1, s FROM t",
        "SELECT x.* FROM t",
        "INSERT INTO t (id) VALUES (1, 2)",
        "INSERT INTO t (id, s) VALUES (1)",
        "INSERT INTO t VALUES (1) ON CONFLICT (absent) DO NOTHING",
        "UPDATE t SET id = s || ''",
        "CREATE TABLE u (id int DEFAULT 'x')",
        "CREATE TABLE u (id int PRIMARY KEY, a absent)",
        "CREATE VIEW v AS\nSELECT id,\n  absent FROM t",
        "CREATE TABLE u (id int PRIMARY KEY CHECK (absent > 0))",
        "select 'é,', 1, 2,, 3, 4",
        "select 1; selec 2",
        "SELECT (1)) + (2)",
        "SELECT 1 FROM",
        "SELECT 1, 'open",
    ];
    agree(|client| {
        let place = |sql: &&str| match client
            .batch_execute(sql)
            .unwrap_err()
            .as_db_error()
            .unwrap()
            .position()
        {
            Some(ErrorPosition::Original(position)) => format!("{sql}: {position}"),
            _ => format!("{sql}: nowhere"),
        };
        statements.iter().map(place).collect()
    });
}

/// A driver that checks queries, as sqlx does, learns from these two which columns can be NULL.
#[test]
fn a_prepared_statement_has_the_same_source_columns_and_a_plan_in_json() {
    let statements = [
        "SELECT s, id + 1, id FROM t WHERE id = $1",
        "SELECT b.s, a.id, count(*) FROM t a JOIN t b ON a.s < b.s WHERE b.id > $1 GROUP BY 1, 2 LIMIT 3",
        "SELECT id FROM t UNION ALL SELECT $1",
        "INSERT INTO t VALUES ($1) RETURNING s, id",
        "UPDATE t SET id = $1 RETURNING s, -id, id",
        "DELETE FROM t WHERE id = $1 RETURNING s",
    ];
    agree(|client| {
        let describe = |sql: &&str| {
            let statement = client.prepare(sql).unwrap();
            let sources = Vec::from_iter(
                statement.columns().iter().map(|it| (it.table_oid().is_some(), it.column_id())),
            );
            let explain = format!(
                "PREPARE p AS {sql}; EXPLAIN (VERBOSE, FORMAT JSON) EXECUTE p(NULL); DEALLOCATE p"
            );
            let replies = client.simple_query(&explain).unwrap();
            let plan = replies.iter().find_map(|it| {
                if let postgres::SimpleQueryMessage::Row(row) = it { row.get(0) } else { None }
            });
            let is_plan = client
                .query_one("SELECT $1::text::jsonb #> '{0,Plan}' ? 'Node Type'", &[&plan])
                .unwrap();
            format!("{sql}: {sources:?} {}", is_plan.get::<_, bool>(0))
        };
        statements.iter().map(describe).collect()
    });
}

/// Runs a file that has this name and these bytes. Gives what is said of its failure, if it fails.
fn migrate(cluster: &Cluster, name: &str, bytes: &[u8], options: &[&str]) -> Result<(), String> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::create_dir_all(folder.path().join(name).parent().unwrap()).unwrap();
    std::fs::write(folder.path().join(name), bytes).unwrap();
    let url = format!("--url=postgresql://weir@{}/weir", cluster.workers[0].sql());
    let output = Command::new(WEIR)
        .current_dir(&folder)
        .args(["migrate", name, &url])
        .args(options)
        .output()
        .unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[test]
fn migrate_goes_on_from_where_it_stopped_and_runs_nothing_twice() {
    let cluster = start();
    let client = &mut cluster.workers[0].connect().unwrap();
    let run = |text: &str| migrate(&cluster, "a.sql", text.as_bytes(), &[]);
    let broken = "SET timezone = 'Asia/Tokyo';
        CREATE TABLE t (id serial PRIMARY KEY, s text);
        INSERT INTO t (s) VALUES ('a'); CREATE INDEX CONCURRENTLY ON t (s);
        BEGIN; INSERT INTO t VALUES (10, 'b');
        INSERT INTO t -- The next line is the faulty one.
          VALUES (11, absent('timezone'));
        COMMIT;\n";
    for _ in 0..2 {
        let said = run(broken).unwrap_err();
        assert!(said.contains("a.sql:6"), "{said}");
        assert_eq!(rows(client, "SELECT s FROM t"), "a");
    }
    let mended = broken.replace("absent", "current_setting");
    let longer = format!(
        "-- More.\r\n{}UPDATE t SET s = s || '!' -- The end.",
        mended.replace('\n', "\r\n")
    );
    [&mended, &mended, &longer, &longer, &mended].iter().for_each(|text| run(text).unwrap());
    let said = run(&longer.replace("'a'", "'z'")).unwrap_err();
    assert!(said.contains("a.sql:4: the statements from here on have been edited"), "{said}");
    assert_eq!(rows(client, "SELECT s FROM t ORDER BY id"), "a! b! Asia/Tokyo!");
    assert_eq!(rows(client, "SELECT count(*) FROM pg_indexes WHERE tablename = 't'"), "2");
}

#[test]
fn migrate_reads_files_as_psql_does() {
    let cluster = start();
    let dump = "\u{feff}\\restrict key\r\nCREATE TABLE t (id int PRIMARY KEY, s text);\r\nCOPY t (id, s)\r\nFROM stdin;\r\n\
                1\tit's; --\r\n2\t\\N\r\n\\.\r\nINSERT INTO t VALUES (3, 'from stdin;\n\\x');\r\n\\unrestrict key";
    migrate(&cluster, "dump.sql", dump.as_bytes(), &[]).unwrap();
    let latin = b"SELECT 1;\nINSERT INTO t VALUES (4, 'caf\xe9');";
    let faulty: [(&[u8], &str); 5] = [
        (latin, "x.sql:2: not UTF8"),
        (b"\xff\xfeS\0", "x.sql:1: not UTF8"),
        (b"DELETE FROM t;\n\nSELECT 1,\n,2;", "x.sql:4: 42601"),
        (b"DELETE FROM t;\n\\i other.sql\n", "x.sql:2: 0A000"),
        (b"COPY t FROM stdin;\n5\ta\nx\tb\n\\.\n", "x.sql:3"),
    ];
    for (bytes, expected) in faulty {
        let said = migrate(&cluster, "x.sql", bytes, &[]).unwrap_err();
        assert!(said.contains(expected), "{said}");
    }
    migrate(&cluster, "x.sql", latin, &["--encoding=latin1"]).unwrap();
    let client = &mut cluster.workers[0].connect().unwrap();
    assert_eq!(rows(client, "SELECT s FROM t ORDER BY id"), "it's; -- NULL from stdin;\n\\x café");
}

#[test]
fn migrate_gives_a_copy_the_bytes_of_the_file_if_it_names_their_encoding() {
    let cluster = start();
    let file =
        b"CREATE TABLE t (s text);\nCOPY t FROM stdin (ENCODING 'WIN1252');\n1\xfc\x80\n\\.\n\
                 COPY t FROM stdin;\n2\xfc\x80\n\\.\n";
    migrate(&cluster, "a.sql", file, &["--encoding=win1252"]).unwrap();
    let client = &mut cluster.workers[0].connect().unwrap();
    assert_eq!(rows(client, "SELECT s FROM t ORDER BY s"), "1ü€ 2ü€");

    let empty = b"COPY t FROM stdin (FORMAT csv, HEADER MATCH);\n\\.\n";
    assert_refused(migrate(&cluster, "b.sql", empty, &[]), "b.sql:2");
}

/// A cluster whose table `t` has one amount, which is 5.
fn with_an_amount() -> (Cluster, postgres::Client) {
    let cluster = start();
    let mut client = cluster.workers[0].connect().unwrap();
    client
        .batch_execute("CREATE TABLE t (id int PRIMARY KEY, n bigint); INSERT INTO t VALUES (0, 5)")
        .unwrap();
    (cluster, client)
}

#[track_caller]
fn assert_refused(outcome: Result<(), String>, why: &str) {
    let said = outcome.unwrap_err();
    assert!(said.contains(why), "{said}");
}

const CENTS: &str = "UPDATE t SET n = n * 100;";

#[test]
fn migrate_tells_files_of_one_name_from_edits_of_one_file() {
    let (cluster, mut client) = with_an_amount();
    let run = |name: &str, text: &str| migrate(&cluster, name, text.as_bytes(), &[]);
    for _ in 0..2 {
        run("1/up.sql", &format!("SET lock_timeout = 1000; SELECT 1; {CENTS}")).unwrap();
        run("2/up.sql", "UPDATE t SET n = n + 1").unwrap();
    }
    for _ in 0..2 {
        run("1/up.sql", &format!("{} SELECT 2; UPDATE t SET n = n + 10", CENTS.to_lowercase()))
            .unwrap();
    }
    assert_refused(run("1/up.sql", "UPDATE t SET n = n * 100 WHERE true"), "an edited copy");
    assert_refused(run("3/up.sql", &format!("CREATE TABLE u (a int); {CENTS}")), "an edited copy");
    assert_refused(
        run("3/up.sql", &format!("SET search_path = public; {CENTS}")),
        "an edited copy",
    );
    assert_eq!(rows(&mut client, "SELECT n FROM t"), "511");
    for _ in 0..2 {
        migrate(&cluster, "1/up.sql", b"UPDATE t SET n = -n", &["--new"]).unwrap();
    }
    assert_eq!(rows(&mut client, "SELECT n FROM t"), "-511");
}

#[test]
fn migrate_runs_once_a_query_whose_function_or_view_draws_from_a_sequence() {
    let (cluster, mut client) = with_an_amount();
    let schema = "CREATE SEQUENCE s; CREATE VIEW ticket AS SELECT nextval('s');
        CREATE FUNCTION skip() RETURNS int8 LANGUAGE sql AS $$ SELECT nextval('s') $$";
    client.batch_execute(schema).unwrap();
    let run = |name: &str, text: &str| migrate(&cluster, name, text.as_bytes(), &[]);
    let queries = [
        "SELECT skip()",
        "TABLE ticket",
        "SELECT skip() FROM t FOR UPDATE",
        "BEGIN; SELECT 1; DECLARE c CURSOR FOR SELECT skip(); FETCH c; COMMIT",
    ];
    let mut drawn = 0;
    for (nth, query) in queries.into_iter().enumerate() {
        for (name, text, draws) in [
            ("alone", format!("{query}; SELECT 1"), 1),
            ("last", format!("ANALYZE; {query}; {query}"), 2),
            ("first", format!("{query}; ANALYZE; SELECT 1"), 1),
        ] {
            drawn += draws;
            for _ in 0..2 {
                run(&format!("{name}{nth}.sql"), &text).expect(&text);
                drawn += 1;
                assert_eq!(rows(&mut client, "SELECT nextval('s')"), drawn.to_string(), "{text}");
            }
        }
    }
    assert_refused(run("last0.sql", "ANALYZE; SELECT skip(); SELECT skip() + 1"), "edited");
    assert_refused(run("alone0.sql", "SET timezone = 'UTC'; SELECT skip()"), "an edited copy");
    assert_refused(run("lock.sql", "SELECT pg_advisory_lock(skip()); SELECT 1 / 0"), "by zero");
    assert_refused(run("lock.sql", "SELECT pg_advisory_lock(skip()); ANALYZE"), "be run again");
    drawn += 2;
    run("temp.sql", "CREATE TEMP TABLE t (id int)").unwrap();
    let longer = "CREATE TEMP TABLE t (id int); SELECT skip() FROM t";
    assert_refused(run("temp.sql", longer), "ended with the session");
    run("alone0.sql", &format!("SELECT 2; SELECT skip(); {CENTS}")).unwrap();
    assert_eq!(rows(&mut client, "SELECT nextval('s')"), drawn.to_string());
    assert_eq!(rows(&mut client, "SELECT n FROM t"), "500");
}

#[test]
fn migrate_passes_over_no_query_that_draws_from_a_sequence_and_has_not_run() {
    let (cluster, mut client) = with_an_amount();
    let schema = "CREATE SCHEMA own; CREATE SEQUENCE s; CREATE TABLE gone (id int);
        CREATE FUNCTION a() RETURNS int8 RETURN nextval('s'); CREATE FUNCTION own.b() RETURNS int8 RETURN nextval('s')";
    client.batch_execute(schema).unwrap();
    let run = |name: &str, text: &str| migrate(&cluster, name, text.as_bytes(), &[]);
    let second = "SELECT own.b(); SELECT a()";
    run("1/up.sql", "SELECT a()").unwrap();
    assert_refused(run("2/up.sql", second), "an edited copy");
    migrate(&cluster, "2/up.sql", second.as_bytes(), &["--new"]).unwrap();
    run("2/up.sql", second).unwrap();
    assert_eq!(rows(&mut client, "SELECT nextval('s')"), "4");

    let file = |[first, inside, last]: [&str; 3]| {
        format!(
            "SET search_path = own, public; {first} TABLE gone; BEGIN; SELECT a(); {inside} {CENTS} COMMIT;
             {last} DROP TABLE gone"
        )
    };
    run("x.sql", &file(["", "", ""])).unwrap();
    for edit in [["SELECT b();", "", ""], ["", "SELECT a();", ""], ["", "", "SELECT b();"]] {
        assert_refused(run("x.sql", &file(edit)), "edited");
    }
    assert_refused(run("x.sql", &file(["", "", "SELECT b() FROM gone;"])), "more than read");
    run("x.sql", &file(["SELECT pg_advisory_lock(1);", "TABLE t;", "SELECT 1;"])).unwrap();
    assert_eq!(rows(&mut client, "SELECT nextval('s'), n FROM t"), "6|500");
}

#[test]
fn migrate_tries_an_added_read_under_the_settings_that_hold_in_its_place() {
    let (cluster, mut client) = with_an_amount();
    let file = |own: &str, other: &str| {
        format!(
            "CREATE SCHEMA other; BEGIN; SET LOCAL search_path = other; CREATE TABLE o (id int); {other} COMMIT AND CHAIN; {own}
             SAVEPOINT s; SET search_path = other; {other} ROLLBACK TO s; {own} RELEASE s; SET search_path = other; ROLLBACK; {own}
             SELECT set_config('search_path', 'other', true); {own} SET search_path = other; {other} RESET ALL; {own} {CENTS}"
        )
    };
    for text in [file("", ""), file("TABLE t;", "TABLE o;")] {
        migrate(&cluster, "a.sql", text.as_bytes(), &[]).unwrap();
    }
    assert_eq!(rows(&mut client, "SELECT n FROM t"), "500");
}

#[test]
fn migrate_tries_an_added_read_only_once() {
    let (cluster, mut client) = with_an_amount();
    let longer = format!("TABLE t; {CENTS} ALTER TABLE t RENAME TO u");
    for text in [CENTS, &longer, &longer] {
        migrate(&cluster, "a.sql", text.as_bytes(), &[]).unwrap();
    }
    assert_eq!(rows(&mut client, "SELECT n FROM u"), "500");
}

#[test]
fn migrate_counts_the_history_that_release_0_2_wrote() {
    let (cluster, mut client) = with_an_amount();
    let history = "CREATE TABLE weir_migrate_history (file text, statement bigint, checksum text NOT NULL,
          run_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (file, statement));
        INSERT INTO weir_migrate_history VALUES ('up.sql', 1, '56eb14dcef66e303c26d9ee4f6d14b5b0676ff45cc2283aa97b03b3f721a89c9')";
    client.batch_execute(history).unwrap();
    let run = |name: &str, text: &str| migrate(&cluster, name, text.as_bytes(), &[]);
    let patient = format!("SET lock_timeout = 0; {CENTS}");
    assert_refused(run("1/up.sql", &patient), "by release 0.2");
    run("1/up.sql", CENTS).unwrap();
    run("1/up.sql", &patient).unwrap();
    run("2/up.sql", "UPDATE t SET n = n + 1").unwrap();
    assert_eq!(rows(&mut client, "SELECT n FROM t"), "6");
}

#[test]
fn migrate_resumes_with_the_session_that_the_file_had_or_not_at_all() {
    let (cluster, mut client) = with_an_amount();
    client.batch_execute("CREATE ROLE maker; GRANT CREATE ON SCHEMA public TO maker").unwrap();
    let files = [
        (
            "PREPARE p AS SELECT set_config('search_path', 'x', false); EXECUTE p",
            "DELETE FROM t",
            false,
        ),
        ("CREATE TEMP TABLE t AS SELECT * FROM public.t", "DELETE FROM t", false),
        ("CREATE TEMP TABLE a (id int); ALTER TABLE a RENAME TO t", "DELETE FROM t", false),
        ("CREATE TEMP TABLE t (id int); BEGIN; DROP TABLE t; ROLLBACK", "DELETE FROM t", false),
        ("CREATE TEMP TABLE t (id int); PREPARE p AS DELETE FROM t; ANALYZE", "EXECUTE p", false),
        ("SELECT set_config('my.time', now()::text, false); ANALYZE", "DELETE FROM t", false),
        ("CREATE TEMP TABLE t (id int); DROP TABLE t", "UPDATE t SET n = n + 1", true),
        ("PREPARE p AS UPDATE t SET n = n + 10; EXECUTE p", "EXECUTE p", true),
        ("CREATE TABLE b (id int); PREPARE p AS DELETE FROM b; DROP TABLE b", "ANALYZE", true),
        (
            "SET ROLE maker; CREATE TABLE c (id int)",
            "BEGIN; CREATE TABLE d (id int); COMMIT; CREATE TABLE e (id int)",
            true,
        ),
        (
            "SET SESSION AUTHORIZATION maker; CREATE TABLE f (id int)",
            "CREATE TABLE g (id int)",
            true,
        ),
        ("BEGIN READ ONLY; WITH w AS (SELECT 1) SELECT * FROM w; COMMIT", "ANALYZE", true),
    ];
    for (nth, (first, rest, resumes)) in files.into_iter().enumerate() {
        let run = |divisor| {
            migrate(
                &cluster,
                &format!("{nth}.sql"),
                format!("{first}; SELECT 1 / {divisor}; {rest}").as_bytes(),
                &[],
            )
        };
        assert_refused(run(0), "division by zero");
        match resumes {
            true => assert_eq!([run(1), run(1)], [Ok(()), Ok(())], "{first}"),
            false => assert_refused(run(1), "ended with the session"),
        }
    }
    assert_eq!(rows(&mut client, "SELECT n FROM t"), "26");
    assert_eq!(
        rows(&mut client, "SELECT tablename FROM pg_tables WHERE tableowner = 'maker' ORDER BY 1"),
        "c d e f g"
    );
}

#[test]
fn migrate_skips_the_last_queries_of_a_file_only_if_they_have_run() {
    let (cluster, mut client) = with_an_amount();
    let schema = "CREATE SEQUENCE s; CREATE FUNCTION draw() RETURNS int8 RETURN nextval('s');
        CREATE TABLE shadowed (n int)";
    client.batch_execute(schema).unwrap();
    // Each makes something of its session, which its last query needs.
    let files = [
        ("CREATE TEMP TABLE w AS SELECT 1 n; ANALYZE", "SELECT draw() FROM w"),
        ("CREATE TEMP TABLE shadowed AS SELECT 1 n", "SELECT draw() FROM shadowed"),
        ("CREATE TEMP TABLE w AS SELECT 1 n", "SELECT 1 / count(*) FROM w"),
        ("CREATE TEMP TABLE w AS SELECT 1 n", "SELECT draw() FROM w; TABLE w"),
        ("DECLARE c CURSOR WITH HOLD FOR SELECT 1; ANALYZE", "FETCH c"),
        (
            "SELECT set_config('my.n', draw()::text, false)",
            "SELECT draw() WHERE current_setting('my.n', true) <> ''",
        ),
    ];
    for (nth, (first, last)) in files.into_iter().enumerate() {
        let run = |name: &str, divisor: u8, more: &str| {
            let text = format!("{first}; SELECT 1 / {divisor}; {last}; {more}");
            migrate(&cluster, &format!("{name}{nth}.sql"), text.as_bytes(), &[])
        };
        assert_refused(run("broken", 0, ""), "division by zero");
        assert_refused(run("broken", 1, ""), "ended with the session");

        run("whole", 1, "").expect(last);
        let drawn = rows(&mut client, "SELECT last_value FROM s");
        run("whole", 1, "-- A comment.").expect(last);
        assert_eq!(rows(&mut client, "SELECT last_value FROM s"), drawn, "{last}");
        if !last.contains("draw") {
            assert_refused(run("whole", 1, last), "ended with the session");
        }
    }
}

#[test]
fn migrate_runs_once_a_change_that_cannot_share_a_transaction() {
    let (cluster, mut client) = with_an_amount();
    client.batch_execute("CREATE TABLE log (n int, id serial)").unwrap();
    let file = "SET weir.copy = 'staged';\nCOPY log (n) FROM stdin;\n1\n\\.\n\
        BEGIN;\nCOPY log (n) FROM stdin;\n2\n\\.\nCOMMIT;\nCREATE INDEX CONCURRENTLY ON t (n);";
    let run = || migrate(&cluster, "a.sql", file.as_bytes(), &[]);
    let outcomes =
        std::thread::scope(|scope| [(); 3].map(|()| scope.spawn(run)).map(|it| it.join().unwrap()));
    assert_eq!(outcomes, [Ok(()), Ok(()), Ok(())]);
    assert_eq!(rows(&mut client, "SELECT n FROM log WHERE id = n ORDER BY 1"), "1 2");
    assert_eq!(rows(&mut client, "SELECT count(*) FROM pg_indexes WHERE tablename = 't'"), "2");
}

#[test]
fn migrate_sends_a_change_that_is_too_large_for_memory_only_once() {
    let options = Options { voters: 1, workers: 1, memory: "256MiB".into(), ..Options::new(WEIR) };
    let (cluster, lines) =
        (Cluster::start(options).unwrap(), ("x".repeat(107) + "\n").repeat(300_000));
    let mut client = cluster.workers[0].connect().unwrap();
    let mut run = || {
        let file = format!(
            "CREATE TABLE t (id serial PRIMARY KEY, name text, n bigint);\nCOPY t (name) FROM stdin;\n{lines}\\.\n\
            UPDATE t SET n = nextval('t_id_seq');"
        );
        assert_eq!(migrate(&cluster, "a.sql", file.as_bytes(), &[]), Ok(()));
        rows(&mut client, "SELECT min(id), max(id), min(n) < 2 * max(id) FROM t")
    };
    assert_eq!([run(), run()], ["1|300000|t"; 2]);
}

#[test]
fn migrate_commits_a_transaction_that_has_become_read_only_without_running_it_again() {
    let (cluster, mut client) = with_an_amount();
    let file = format!("BEGIN; {CENTS} SET TRANSACTION READ ONLY; COMMIT;");
    assert_eq!(
        [(); 2].map(|()| migrate(&cluster, "a.sql", file.as_bytes(), &[])),
        [Ok(()), Ok(())]
    );
    assert_eq!(rows(&mut client, "SELECT n FROM t"), "500");
}

#[test]
fn migrate_waits_for_the_change_of_a_killed_run() -> anyhow::Result<()> {
    let ((cluster, mut client), folder) = (with_an_amount(), tempfile::tempdir()?);
    client.batch_execute("INSERT INTO t SELECT generate_series(1, 20000)")?;
    client.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 100")?;
    let (path, file) = (folder.path().join("a.sql"), b"CREATE INDEX CONCURRENTLY ON t (n)");
    std::fs::write(&path, file)?;
    let url = format!("--url=postgresql://weir@{}/weir", cluster.workers[0].sql());
    let mut killed = Command::new(WEIR).arg("migrate").arg(path).arg(url).spawn()?;
    weir_harness::wait_for("the backfill", || {
        Ok(client.query_one("SELECT FROM weir_migrations WHERE phase = 'backfilling'", &[])?)
    })?;
    killed.kill()?;
    killed.wait()?;
    client.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 0")?;
    migrate(&cluster, "a.sql", file, &[]).unwrap();
    weir_harness::wait_for("one index", || {
        Ok(client.query_one("SELECT FROM pg_indexes WHERE indexname LIKE 't_n%'", &[])?)
    })?;
    Ok(())
}

#[test]
fn migrate_does_not_guess_how_a_change_ended_that_it_could_not_record() {
    let (cluster, mut client) = with_an_amount();
    migrate(&cluster, "log.sql", b"CREATE TABLE log (n int)", &[]).unwrap();
    let run = || {
        migrate(
            &cluster,
            "a.sql",
            b"SET weir.copy = staged; BEGIN;\nCOPY log (n) FROM stdin;\n1\n\\.\nCOMMIT",
            &[],
        )
    };
    // As if it had been killed just after the load.
    client.batch_execute("ALTER TABLE weir_migrate_history ADD CONSTRAINT c CHECK (file <> 'a.sql' OR NOT is_done)").unwrap();
    assert_refused(run(), "violates check");
    client.batch_execute("ALTER TABLE weir_migrate_history DROP CONSTRAINT c").unwrap();
    let said = run().unwrap_err();
    client
        .batch_execute(said.lines().find_map(|it| it.strip_prefix("If so:")).expect(&said))
        .unwrap();
    run().unwrap();
    assert_eq!(rows(&mut client, "SELECT n FROM log"), "1");
}
