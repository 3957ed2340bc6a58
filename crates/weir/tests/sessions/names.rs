//! Sessions with other databases or search paths share a worker's caches, and never each other's answers.

use std::net::SocketAddr;

use crate::client::*;

fn connect_to(address: SocketAddr, database: &str) -> Client {
    let mut client = Client::open(address);
    client.exchange(&[startup(3 << 16, &format!("user\0weir\0database\0{database}\0\0"))], 1);
    client
}

#[test]
fn one_text_means_another_view_to_each_tenant() {
    const READ: &str = "SELECT tenant FROM v WHERE id = $1";
    let cluster = crate::cluster();
    let address = cluster.workers[0].sql();
    Client::connect(cluster.workers[1].sql()).must("CREATE DATABASE other");
    // They are more than a text keeps bindings for.
    let tenants = ["weir", "other"].into_iter().flat_map(|it| (0..6).map(move |n| (it, n)));
    let mut tenants = Vec::from_iter(tenants.map(|(database, n)| {
        let (mut client, name) = (connect_to(address, database), format!("{database}_{n}"));
        client.must(&format!(
            "CREATE SCHEMA s{n}; SET search_path = s{n};
             CREATE TABLE t (id int PRIMARY KEY, tenant text DEFAULT '{name}');
             CREATE MATERIALIZED VIEW v WITH (key = 'id') AS SELECT * FROM t"
        ));
        client.must("INSERT INTO t VALUES (1)");
        client.exchange(&[parse("read", READ), sync()], 1);
        (client, name)
    }));
    let forms = [
        vec![call("read", &["1"]), sync()],
        vec![parse("", READ), call("", &["1"]), sync()],
        vec![query("SELECT tenant FROM v WHERE id = 1")],
        vec![query("UPDATE t SET id = 1 RETURNING tenant")],
        vec![query("SELECT pg_get_expr(adbin, 0) FROM pg_attrdef WHERE adrelid = 't'::regclass")],
    ];
    let assert_is = |client: &mut Client, name: &str| {
        for form in forms.iter().flat_map(|form| [form; 3]) {
            let reply = client.exchange(form, 1);
            assert!(reply.contains(name), "{name}: {}: {reply}", form.concat().escape_ascii());
        }
    };
    for _ in 0..2 {
        tenants.iter_mut().for_each(|(client, name)| assert_is(client, name));
    }
    let client = &mut tenants[0].0;
    client.must("BEGIN; SET LOCAL search_path = s1");
    assert_is(client, "weir_1");
    client.must("COMMIT");
    assert_is(client, "weir_0");
    client.must("SET search_path = s2, s3");
    assert_is(client, "weir_2");
    client.must("DROP SCHEMA s2 CASCADE");
    assert_is(client, "weir_3");

    client.must("DROP DATABASE other");
    client.must("CREATE DATABASE other");
    for stranded in ["SELECT tenant FROM v WHERE id = 1", "CREATE SCHEMA again"] {
        assert!(tenants[6].0.ask(stranded).contains("3D000"), "{stranded}");
    }
}

#[test]
fn a_schema_is_not_dropped_from_under_a_new_table() {
    let cluster = crate::cluster();
    let [mut first, mut second] = [0, 1].map(|nth| Client::connect(cluster.workers[nth].sql()));
    let (create, drop) = ("CREATE TABLE s.t (id int PRIMARY KEY)", "DROP SCHEMA s");
    for (early, late) in [(create, drop), (drop, create)] {
        first.must("CREATE SCHEMA s");
        first.must(&format!("BEGIN; {early}"));
        second.must(late);
        assert!(first.ask("COMMIT").contains("40001"), "{early}");
    }
    first.must("INSERT INTO s.t VALUES (1)");
}
