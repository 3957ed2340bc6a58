//! Enums as a driver meets them: in binary, in prepared statements that outlive a change of labels, and in backups.

use std::error::Error;
use std::process::Command;

use bytes::BytesMut;
use postgres::types::{FromSql, IsNull, Kind, ToSql, Type, to_sql_checked};
use weir_harness::{Cluster, Options, Postgres};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('sad', 'happy');
    CREATE TABLE t (now mood PRIMARY KEY DEFAULT 'sad', past mood[], ip inet DEFAULT '10.0.0.1/8', stay interval day)";

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// A value of any type that the catalogs say is an enum.
#[derive(Debug)]
struct Label(String);

impl ToSql for Label {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Outcome<IsNull> {
        self.0.to_sql(&Type::TEXT, out)
    }

    fn accepts(ty: &Type) -> bool {
        matches!(ty.kind(), Kind::Enum(_))
    }

    to_sql_checked!();
}

impl FromSql<'_> for Label {
    fn from_sql(_: &Type, raw: &[u8]) -> Outcome<Label> {
        String::from_sql(&Type::TEXT, raw).map(Label)
    }

    fn accepts(ty: &Type) -> bool {
        <Label as ToSql>::accepts(ty)
    }
}

fn start() -> Cluster {
    Cluster::start(Options { voters: 1, workers: 1, ..Options::new(WEIR) }).unwrap()
}

#[test]
fn prepared_statements_follow_the_labels() {
    let (cluster, postgres) = (start(), Postgres::start().unwrap());
    for mut client in [postgres.connect().unwrap(), cluster.workers[0].connect().unwrap()] {
        client.batch_execute(SCHEMA).unwrap();
        let insert = client.prepare("INSERT INTO t VALUES ($1, $2) RETURNING past").unwrap();
        let mood = insert.params()[0].clone();
        assert_eq!((mood.schema(), mood.name()), ("public", "mood"));
        assert_eq!(*mood.kind(), Kind::Enum(vec!["sad".into(), "happy".into()]));
        let list = "SELECT array_agg(now ORDER BY now) FROM t WHERE now <= $1";
        let list = client.prepare_typed(list, &[mood]).unwrap();
        let label = |text: &str| Label(text.to_owned());
        for (change, new, expected) in [
            ("", "sad", "sad"),
            ("ALTER TYPE mood ADD VALUE 'ok' AFTER 'sad'", "ok", "sad ok"),
            ("ALTER TYPE mood RENAME VALUE 'sad' TO 'low'", "happy", "low ok happy"),
        ] {
            client.batch_execute(change).unwrap();
            let row = client.query_one(&insert, &[&label(new), &vec![label(new)]]).unwrap();
            assert_eq!(row.get::<_, Vec<Label>>(0)[0].0, new);
            let all: Vec<Label> = client.query_one(&list, &[&label("happy")]).unwrap().get(0);
            assert_eq!(Vec::from_iter(all.into_iter().map(|label| label.0)).join(" "), expected);
        }
        let error = client.query(&list, &[&label("sad")]).unwrap_err();
        assert_eq!(error.code().unwrap().code(), "22P02");
        let columns = "SELECT string_agg(concat_ws(' ', format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid),
                nullif(atttypid = 'mood'::regtype, false)), ', ' ORDER BY attnum)
            FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = 't'::regclass AND attnum > 0";
        assert_eq!(
            client.query_one(columns, &[]).unwrap().get::<_, &str>(0),
            "mood 'low'::mood t, mood[], inet '10.0.0.1/8'::inet, interval day"
        );
    }
}

#[test]
fn a_backup_keeps_labels_in_their_order() {
    let (clusters, folder) = ([start(), start()], tempfile::tempdir().unwrap());
    let [mut old, mut new] = clusters.each_ref().map(|it| it.workers[0].connect().unwrap());
    for sql in [
        SCHEMA,
        "CREATE MATERIALIZED VIEW v AS SELECT string_agg(t::text, ' ' ORDER BY now) FROM t WHERE now > 'sad'",
        "ALTER TYPE mood ADD VALUE 'ok' BEFORE 'happy'; ALTER TYPE mood RENAME VALUE 'sad' TO 'low'",
        "INSERT INTO t VALUES ('happy', '{{low},{ok}}', '::1', '3'), ('ok', NULL, DEFAULT, NULL)",
    ] {
        old.batch_execute(sql).unwrap();
    }
    for (verb, cluster) in ["backup", "restore"].into_iter().zip(&clusters) {
        let url = format!("--url=postgresql://weir@{}/weir", cluster.workers[0].sql());
        let output =
            Command::new(WEIR).args([verb, &url]).arg(folder.path().join("b")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    new.batch_execute("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'; INSERT INTO t DEFAULT VALUES")
        .unwrap();
    let rows: String = new.query_one("TABLE v", &[]).unwrap().get(0);
    assert_eq!(rows, r#"(fine,,10.0.0.1/8,) (happy,"{{low},{fine}}",::1,"3 days")"#);
}
