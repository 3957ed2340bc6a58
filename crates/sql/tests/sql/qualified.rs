//! Definitions that compare `citext`, printed for an empty path, mean the same in PostgreSQL on that path.

use weir_types::SqlState;

use crate::oracle::Pair;

const CONDITIONS: [&str; 20] = [
    "a = 'ann' IS TRUE",
    "a IN ('ann', 'BOB')",
    "a IN ('ann')",
    "id > 0 AND a NOT IN ('ann', b) AND id < 9",
    "a IN ('ann', 'x', s, b)",
    "'ann' IN (a, b)",
    "id > 0 AND a BETWEEN 'a' AND 'BZ' AND id < 9",
    "a NOT BETWEEN 'a' AND 'BZ'",
    "a BETWEEN SYMMETRIC 'BZ' AND 'a'",
    "a LIKE 'a' || '%'",
    "a NOT LIKE 'a%' ESCAPE '!'",
    "a SIMILAR TO 'an+'",
    "a <> ALL (ARRAY[b, 'ann'])",
    "(a = 'ann') = (b IN ('bob', 'x'))",
    "CASE WHEN a = 'ann' THEN a ELSE b END IN ('ANN', 'bob')",
    "(s || '')::citext = 'ANN'::citext",
    "(id, a) = (1, 'ann')",
    "(id, a) <> (1, 'ann')",
    "(a, id) >= ('bob', 2)",
    "(id, a) IN ((1, 'ann'), (2, 'BOB'))",
];

fn start() -> Pair {
    let mut pair = Pair::start();
    for sql in [
        "CREATE EXTENSION citext",
        "CREATE TABLE t (id int PRIMARY KEY, a citext, b citext, s text)",
        "INSERT INTO t VALUES (1, 'Ann', 'cy', 'ann'), (2, 'Bob', 'BOB', 'x'), (3, 'Cy', 'd', 'Cy'), (4, NULL, 'e', '')",
    ] {
        pair.compare(sql).expect(sql);
    }
    pair.ask("SET search_path = ''").unwrap();
    pair
}

/// What Weir answers on an empty path.
fn printed(pair: &mut Pair, sql: &str) -> weir_types::Result<String> {
    let path = std::mem::take(&mut pair.weir.path.setting);
    let outcome = pair.weir.run(sql);
    pair.weir.path.setting = path;
    Ok(outcome?.0.rows.remove(0).remove(0).unwrap_or_default())
}

/// Makes a definition in Weir, and says how its text, put in `frame`, differs in PostgreSQL from `query` in Weir.
fn difference(pair: &mut Pair, [make, print, frame]: [&str; 3], query: &str) -> Option<String> {
    pair.weir.run(make).expect(make);
    let text = match printed(pair, print) {
        Ok(text) => text,
        Err(error) => return Some(format!("{make}: {error}")),
    };
    let text = text.trim_start_matches("CHECK").trim_start_matches("BEGIN ATOMIC");
    let text = frame.replace("{}", text.trim_end_matches("\nEND").trim_end_matches("NOT VALID"));
    let (ours, theirs) = (pair.weir.run(query).expect(query).0.rows, pair.ask(&text));
    (!theirs.as_ref().is_ok_and(|it| it.rows == ours))
        .then(|| format!("{make}: {text}: {theirs:?}"))
}

#[test]
fn comparisons_of_citext_keep_their_meaning() {
    let pair = &mut start();
    let only_in_queries = [
        "a IN (SELECT b FROM t)",
        "a NOT IN (SELECT b FROM t WHERE b IN ('CY', 'D'))",
        "a <> ALL (SELECT b FROM t)",
        "(a, a) IN (SELECT b, b FROM t)",
        "a = (SELECT min(b) FROM t)",
    ];
    let mut differences = Vec::new();
    for (nth, test) in CONDITIONS.iter().chain(&only_in_queries).enumerate() {
        let frame = "SELECT {} FROM public.t ORDER BY id";
        let (values, rows) =
            (frame.replace("{}", test), format!("SELECT id FROM t WHERE {test} ORDER BY id"));
        let make = format!("CREATE VIEW v{nth} AS {rows}");
        let print = format!("SELECT pg_get_viewdef('public.v{nth}')");
        differences.extend(difference(pair, [&make, &print, "{}"], &rows));
        let make = format!(
            "CREATE FUNCTION f{nth}() RETURNS SETOF int LANGUAGE sql STABLE BEGIN ATOMIC {rows}; END"
        );
        let print =
            format!("SELECT pg_get_function_sqlbody(oid) FROM pg_proc WHERE proname = 'f{nth}'");
        differences.extend(difference(pair, [&make, &print, "{}"], &rows));
        if nth < CONDITIONS.len() {
            let make = format!("ALTER TABLE t ADD CONSTRAINT c{nth} CHECK ({test}) NOT VALID");
            let print = format!(
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'c{nth}'"
            );
            differences.extend(difference(pair, [&make, &print, frame], &values));
        }
    }
    let domain = [
        "CREATE DOMAIN d AS citext CONSTRAINT d CHECK (coalesce(VALUE, 'x') IN ('ann', 'BOB'))",
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'd'",
        "SELECT {} FROM public.t t(id, value) ORDER BY id",
    ];
    let index = [
        "CREATE INDEX ON t (id) WHERE coalesce(a, 'x') IN ('ann', 'BOB')",
        "SELECT max(pg_get_expr(indpred, indrelid)) FROM pg_index",
        "SELECT {} FROM public.t ORDER BY id",
    ];
    let query = "SELECT coalesce(a, 'x') IN ('ann', 'BOB') FROM t ORDER BY id";
    differences.extend([domain, index].into_iter().filter_map(|it| difference(pair, it, query)));
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn forms_with_no_place_for_a_schema_mean_what_they_do_in_the_dump_of_postgres() {
    let pair = &mut start();
    for query in [
        "SELECT count(*) FROM public.t JOIN (SELECT b AS a FROM public.t) u USING (a)",
        "SELECT count(*) FROM public.t WHERE a IS DISTINCT FROM b",
        "SELECT count(nullif(a, b)) FROM public.t",
        "SELECT count(CASE a WHEN b THEN 1 END) FROM public.t",
    ] {
        pair.ask("RESET search_path").unwrap();
        pair.compare(&format!("CREATE OR REPLACE VIEW v AS {query}")).expect(query);
        pair.ask("SET search_path = ''").unwrap();
        let print = "SELECT pg_get_viewdef('public.v')";
        let theirs = pair.ask(print).unwrap().rows.remove(0).remove(0).unwrap();
        let ours = printed(pair, print).unwrap();
        let [ours, theirs, before] =
            [&ours, &theirs, "TABLE public.v"].map(|sql| pair.ask(sql).expect(sql).rows);
        assert_eq!(ours, theirs, "{query}");
        assert_ne!(theirs, before, "{query}");
    }
}

#[test]
fn a_comparison_that_cannot_be_given_its_schema_is_refused() {
    let pair = &mut start();
    let query = "SELECT 1 FROM (SELECT id, a FROM t) u WHERE ROW(u.*) = (1, 'ann')";
    pair.weir.run(&format!("CREATE VIEW v AS {query}")).unwrap();
    pair.weir.run("CREATE VIEW w AS SELECT 1").unwrap();
    let print = |name| format!("SELECT pg_get_viewdef(oid) FROM pg_class WHERE relname = '{name}'");
    let error = printed(pair, &print("v")).unwrap_err();
    assert_eq!(error.code, SqlState::FEATURE_NOT_SUPPORTED);
    assert!(error.message.contains("ROW(u.*) = "), "{error}");
    assert_eq!(printed(pair, &print("w")).unwrap(), " SELECT 1;");
}
