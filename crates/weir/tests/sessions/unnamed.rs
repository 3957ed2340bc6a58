//! The unnamed statement is never run in place of its successor, nor by types that were out of date when it was parsed.

use crate::client::*;

#[test]
fn a_refused_message_still_closes_the_unnamed_statement() {
    let cluster = crate::cluster();
    let mut client = Client::connect(cluster.workers[0].sql());
    client.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    let unknown_type =
        |name: &[u8]| frame(b'P', &[name, b"\0SELECT $1\0\0\x01", &99999u32.to_be_bytes()]);
    for refused in [
        unknown_type(b""),
        frame(b'P', &[b"\0SELECT '\xff'\0\0\0"]),
        frame(b'P', &[b"\0SELECT 1\0\0\x01"]),
        frame(b'Q', &[b"SELECT '\xff'\0"]),
    ] {
        assert_eq!(client.exchange(&[parse("", "DELETE FROM t"), sync()], 1), "1; ready I");
        let readies = if refused[0] == b'Q' { 2 } else { 1 };
        assert!(client.exchange(&[refused, sync()], readies).starts_with("ERROR"));
        assert_eq!(client.exchange(&[call("", &[]), sync()], 1), "ERROR 26000; ready I");
    }
    // A named one was not going to replace it.
    client.exchange(&[parse("", "DELETE FROM t"), unknown_type(b"named"), sync()], 1);
    assert_eq!(client.exchange(&[call("", &[]), sync()], 1), "2; DELETE 1; ready I");
}

#[test]
fn a_statement_parsed_under_a_replaced_schema_alters_no_value_after_its_transaction() {
    let cluster = crate::cluster();
    let [mut admin, mut client] = [0, 1].map(|index| Client::connect(cluster.workers[index].sql()));
    assert_eq!(client.exchange(&[parse("end", "COMMIT"), sync()], 1), "1; ready I");
    for (name, reply, stored) in [
        ("kept", "2; INSERT 0 1; ready I", "(1234567.891); SELECT 1; ready I"),
        ("", "2; ERROR 0A000; ready I", "SELECT 0; ready I"),
    ] {
        admin.must("CREATE TABLE t (id int PRIMARY KEY, x real)");
        client.must("BEGIN READ ONLY; SELECT x FROM t");
        admin.must("ALTER TABLE t ALTER x TYPE double precision");
        let insert = parse(name, "INSERT INTO t VALUES (1, $1)");
        assert_eq!(
            client.exchange(&[insert, call("end", &[]), sync()], 1),
            "1; 2; COMMIT; ready I"
        );
        assert_eq!(client.exchange(&[call(name, &["1234567.891"]), sync()], 1), reply);
        assert_eq!(client.ask("SELECT x FROM t"), stored);
        admin.must("DROP TABLE t");
    }
}
