//! Each kind of statement, by each way in, across each kind of change to the schema, the rights or the settings.

use weir_harness::Postgres;

use crate::client::*;

const SCHEMA: &str = "
    CREATE ROLE staff; CREATE ROLE guest; CREATE ROLE ann LOGIN IN ROLE staff, guest;
    CREATE SCHEMA a; CREATE SCHEMA b; CREATE SEQUENCE a.q; CREATE SEQUENCE b.q;
    CREATE TABLE a.t (id int PRIMARY KEY, n int, old int, older int); INSERT INTO a.t VALUES (1, 1);
    CREATE TABLE b.t (id int PRIMARY KEY, n int, old int, older int); INSERT INTO b.t VALUES (1, 100);
    CREATE TABLE a.log (n int); CREATE TABLE b.log (n int);
    CREATE VIEW a.v AS SELECT id, 'a' AS label FROM a.t; CREATE VIEW b.v AS SELECT id, 'b' AS label FROM b.t;
    GRANT ALL ON SCHEMA a, b TO staff, guest;
    GRANT ALL ON ALL TABLES IN SCHEMA a, b TO staff; GRANT ALL ON ALL SEQUENCES IN SCHEMA a, b TO staff";

const STATEMENTS: [&str; 11] = [
    "SELECT 1",
    "SELECT * FROM t WHERE id = 1",
    "SELECT label FROM v WHERE id = 1",
    "SELECT current_setting('app.tenant'), current_user",
    "INSERT INTO log VALUES (1)",
    "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n",
    "DELETE FROM log",
    "WITH new AS (UPDATE t SET n = n + 1 RETURNING *) SELECT *, pg_notify('c', n::text) FROM new",
    "SELECT *, set_config('app.last', n::text, false) FROM t",
    "SELECT old, pg_sleep(0) FROM t",
    "SELECT *, setval('a.q', n) FROM t",
];

#[derive(Clone, Copy, Debug)]
enum Way {
    Simple,
    Unnamed,
    Prepared,
    Pipelined,
    Batch,
    Block,
}

const WAYS: [Way; 6] =
    [Way::Simple, Way::Unnamed, Way::Prepared, Way::Pipelined, Way::Batch, Way::Block];

impl Way {
    /// Runs a statement twice, and gives its rows, tags and errors.
    fn run(self, client: &mut Client, nth: usize) -> Vec<String> {
        let (text, prepared) = (STATEMENTS[nth], call(&format!("s{nth}"), &[]));
        let mut twice = |frames: &[Frame]| [(); 2].map(|()| client.exchange(frames, 1)).join("; ");
        let replies = match self {
            Way::Simple => twice(&[query(text)]),
            Way::Unnamed => twice(&[run(text), sync()]),
            Way::Prepared => twice(&[prepared, sync()]),
            Way::Pipelined => client.exchange(&[[prepared, sync()].concat().repeat(2)], 2),
            Way::Batch => client.exchange(&[prepared.repeat(2), sync()], 1),
            Way::Block => {
                client.ask("BEGIN");
                let replies = client.exchange(&[prepared.repeat(2), sync()], 1);
                client.ask("COMMIT");
                replies
            }
        };
        // Whether an error comes at the Parse, the Bind or the Execute is not compared.
        let matters = |it: &&str| !["1", "2"].contains(it) && !it.starts_with("ready");
        replies.split("; ").filter(matters).map(str::to_owned).collect()
    }
}

/// What each way gives for each statement, if all were in use before a `change`. A `SET` is made by the sessions themselves.
fn outcomes(
    admin: &mut Client,
    server: std::net::SocketAddr,
    change: &str,
) -> Vec<(String, Vec<String>)> {
    admin.must("DROP SCHEMA IF EXISTS a, b CASCADE; DROP ROLE IF EXISTS ann, staff, guest");
    admin.must(SCHEMA);
    let mut clients = WAYS.map(|way| {
        let mut client = Client::connect_as(server, "ann\0database\0weir");
        client.must("SET ROLE staff; SET search_path = a; SET app.tenant = 'ann'");
        for (nth, text) in STATEMENTS.iter().enumerate() {
            client.exchange(&[parse(&format!("s{nth}"), text), sync()], 1);
            let replies = way.run(&mut client, nth);
            assert!(!replies.concat().contains("ERROR"), "{way:?}: {text}: {replies:?}");
        }
        client
    });
    match change.starts_with("SET") {
        true => clients.iter_mut().for_each(|client| client.must(change)),
        false => admin.must(change),
    }
    let mut all = Vec::new();
    for (way, client) in WAYS.iter().zip(&mut clients) {
        for (nth, text) in STATEMENTS.iter().enumerate() {
            all.push((format!("{change}: {way:?}: {text}"), way.run(client, nth)));
        }
    }
    all
}

#[test]
fn every_way_in_follows_a_change_as_postgresql_does() {
    let (cluster, postgres) = (crate::cluster(), Postgres::start().unwrap());
    let (mut admin, mut oracle) =
        (Client::connect(cluster.workers[1].sql()), Client::connect(postgres.sql()));
    let mut differences = Vec::new();
    for change in [
        "ALTER TABLE a.t DROP old, DROP older",
        "ALTER TABLE a.t ADD more text",
        "ALTER TABLE a.t ALTER old TYPE text",
        "ALTER TABLE a.t RENAME older TO oldest",
        "ALTER TABLE a.t RENAME TO u",
        "ALTER TABLE a.log ADD CHECK (n > 1) NOT VALID",
        "CREATE OR REPLACE VIEW a.v AS SELECT id, current_setting('app.tenant') AS label FROM a.t",
        "DROP TABLE a.t, a.log CASCADE",
        "REVOKE ALL ON a.t, a.v, a.log FROM staff",
        "REVOKE ALL ON a.q FROM staff",
        "SET ROLE guest",
        "SET search_path = b",
        "SET app.tenant = 'bob'",
        "SET default_transaction_read_only = on",
    ] {
        let ours = outcomes(&mut admin, cluster.workers[0].sql(), change);
        let pairs = ours.into_iter().zip(outcomes(&mut oracle, postgres.sql(), change));
        differences.extend(pairs.filter(|(ours, theirs)| ours != theirs).map(
            |((case, ours), (_, theirs))| format!("{case}\n  weir: {ours:?}\n  pg:   {theirs:?}"),
        ));
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// PostgreSQL lets such a session go on.
#[test]
fn every_way_in_is_closed_to_a_user_who_may_no_longer_have_the_role() {
    let cluster = crate::cluster();
    let mut admin = Client::connect(cluster.workers[1].sql());
    for change in ["DROP ROLE ann", "DROP ROLE staff", "REVOKE staff FROM ann"] {
        for (case, replies) in outcomes(&mut admin, cluster.workers[0].sql(), change) {
            let is_refused = replies.iter().all(|it| it == "ERROR 42501");
            assert!(is_refused && !replies.is_empty(), "{case}: {replies:?}");
        }
    }
}

#[test]
fn a_user_who_has_lost_a_role_can_go_back_to_its_own() {
    let cluster = crate::cluster();
    let mut admin = Client::connect(cluster.workers[1].sql());
    admin.must("CREATE ROLE staff; CREATE ROLE ann LOGIN");
    let mut ann = Client::connect_as(cluster.workers[0].sql(), "ann");
    for way_back in ["RESET ROLE", "SET ROLE NONE", "DISCARD ALL"] {
        admin.must("GRANT staff TO ann");
        ann.must("SET ROLE staff");
        admin.must("REVOKE staff FROM ann");
        assert_eq!(ann.ask("SELECT 1"), "ERROR 42501; ready I");
        ann.must(way_back);
        assert_eq!(ann.ask("SELECT current_user"), "(ann); SELECT 1; ready I");
    }
}
