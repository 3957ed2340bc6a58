//! Clients that start up oddly or break the protocol get an answer, and harm no other client.

use std::process::Command;

use crate::client::*;

#[test]
fn startup_negotiates_configures_or_refuses() {
    let cluster = crate::cluster();
    let address = cluster.workers[0].sql();
    let greet =
        |version, parameters| Client::open(address).exchange(&[startup(version, parameters)], 1);
    let negotiated = greet(3 << 16 | 2, "user\0weir\0_pq_.unknown\0on\0\0");
    assert!(negotiated.starts_with("v ") && negotiated.contains("_pq_.unknown"), "{negotiated}");
    assert!(negotiated.ends_with("ready I"), "{negotiated}");
    assert_eq!(greet(2 << 16, "user\0weir\0\0"), "FATAL 0A000; closed");
    assert_eq!(greet(3 << 16, "user\0nobody\0\0"), "FATAL 28000; closed");
    assert_eq!(greet(3 << 16, "user\0weir\0database\0other\0\0"), "FATAL 3D000; closed");
    assert_eq!(greet(3 << 16, "user\0weir\0nonsense\0on\0\0"), "FATAL 42704; closed");
    assert_eq!(greet(3 << 16, "user\0weir"), "FATAL 08P01; closed");
    assert_eq!(
        Client::open(address).exchange(&[b"GET / HTTP/1.1\r\n\r\n".into()], 1),
        "FATAL 08P01; closed"
    );

    // psql asks for SSL first.
    let options = "sslmode=prefer user=weir options='-c weir.consistency=strict'";
    let target = format!("host={} port={} {options}", address.ip(), address.port());
    let psql =
        Command::new("psql").args(["-XAtc", "SHOW weir.consistency", &target]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&psql.stdout), "strict\n", "{psql:?}");
}

#[test]
fn a_malformed_message_ends_at_most_its_own_connection() {
    let mut cluster = crate::cluster();
    let address = cluster.workers[0].sql();
    let mut bystander = Client::connect(address);
    bystander
        .must("CREATE TABLE t (id bigint PRIMARY KEY, name text); BEGIN; INSERT INTO t VALUES (1)");
    let cases: [(Frame, &str); 9] = [
        (frame(b'?', &[]), "FATAL 08P01; closed"),
        (b"Q\0\0\0\x03".into(), "FATAL 08P01; closed"),
        (b"Q\x7f\xff\xff\xff".into(), "FATAL 08P01; closed"),
        (frame(b'Q', &[b"SELECT 1"]), "ERROR 08P01; ready I"),
        (frame(b'Q', &[b"SELECT '\xff'\0"]), "ERROR 22021; ready I"),
        (frame(b'B', &[b"\0\0\0\0\0\x01\x7f\xff\xff\xff"]), "ERROR 08P01; ready I"),
        (frame(b'P', &[b"\0SELECT 1\0\xff\xff"]), "ERROR 08P01; ready I"),
        (frame(b'D', &[b"X\0"]), "ERROR 08P01; ready I"),
        (frame(b'E', &[b"\0\0\0\0\0extra"]), "ERROR 08P01; ready I"),
    ];
    for (bad, expected) in cases {
        assert_eq!(
            Client::connect(address).exchange(&[bad.clone(), sync()], 1),
            expected,
            "{bad:?}"
        );
    }
    // Every one-byte corruption of a sound exchange.
    let sound =
        [parse("s", "SELECT $1::int"), bind("p", "s", &["1"], 1), execute("p", 1), sync()].concat();
    for (index, mask) in (0..sound.len()).flat_map(|index| [(index, 0x01), (index, 0x80)]) {
        let mut corrupt = sound.clone();
        corrupt[index] ^= mask;
        let mut client = Client::connect(address);
        client.send(&[corrupt]);
        client.hang_up();
    }
    assert_eq!(bystander.ask("COMMIT; SELECT id FROM t"), "COMMIT; (1); SELECT 1; ready I");
    cluster.check_alive().unwrap();
}

#[test]
fn a_long_statement_is_stopped_by_a_cancel_or_a_timeout() {
    let cluster = crate::cluster();
    let address = cluster.workers[0].sql();
    let endless = "SELECT count(*) FROM generate_series(1, 1000000000000)";
    let mut client = Client::connect(address);
    assert_eq!(
        client.ask(&format!("SET LOCAL statement_timeout = 50; {endless}")),
        "SET; ERROR 57014; ready I"
    );

    let request = client.cancel_request();
    std::thread::scope(|scope| {
        let victim = scope.spawn(|| client.ask(endless));
        // A request that comes before the statement is rightly forgotten.
        while !victim.is_finished() {
            assert_eq!(Client::open(address).exchange(std::slice::from_ref(&request), 1), "closed");
        }
        assert_eq!(victim.join().unwrap(), "ERROR 57014; ready I");
    });
    assert_eq!(client.ask("SELECT 1"), "(1); SELECT 1; ready I");
}

#[test]
fn one_message_can_hold_a_copy_of_any_length() {
    const ROWS: usize = 110_000;
    let cluster = crate::cluster();
    let mut client = Client::connect(cluster.workers[0].sql());
    client.must("CREATE TABLE t (id int PRIMARY KEY)");
    // The spaces make the message long, and leave the rows short.
    let padding = " ".repeat(1000);
    let lines = String::from_iter((0..ROWS).map(|id| format!("{id}{padding}\n")));
    client.begin_copy("COPY t FROM STDIN");
    assert_eq!(client.end_copy(&format!("x\n{lines}")), "ERROR 22P02; ready I");
    client.begin_copy("COPY t FROM STDIN");
    assert_eq!(client.end_copy(&lines), format!("COPY {ROWS}; ready I"));
    let sum = ROWS * (ROWS - 1) / 2;
    assert_eq!(client.ask("SELECT sum(id) FROM t"), format!("({sum}); SELECT 1; ready I"));
}
