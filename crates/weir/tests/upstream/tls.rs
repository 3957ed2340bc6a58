//! Weir connects where libpq does, and never with less security.

use std::process::Command;

use crate::{Pair, small};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY)";

#[test]
fn no_spelling_of_sslmode_is_passed_over() {
    let mut pair = Pair::following(small(), TABLE);
    let port = pair.postgres.sql().port();
    for string in [
        format!("host=127.0.0.1 port={port} user=weir sslmode = require"),
        format!("host=127.0.0.1 port={port} user=weir\nsslmode=require"),
        format!(
            "host=127.0.0.1 port={port} user=weir sslmode=require password='a sslmode=disable b'"
        ),
        format!("postgres://weir:a?b@127.0.0.1:{port}/weir?sslmode=require"),
    ] {
        let sql = format!("ALTER SUBSCRIPTION site CONNECTION $${string}$$");
        assert!(pair.refused(&sql, "08006").contains("does not offer TLS"));
    }
}

#[test]
fn the_certificates_of_postgresqls_manual_are_taken_and_still_checked() {
    let (mut pair, dir) = (Pair::following(small(), TABLE), tempfile::tempdir().unwrap());
    let shell = |line: &str| {
        let output = Command::new("sh").args(["-ec", line]).current_dir(&dir).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    // Both authorities have one name, so only their signatures tell them apart.
    for name in ["root", "other"] {
        shell(&format!(
            "openssl req -new -x509 -nodes -subj /CN=root -keyout {name}.key -out {name}.crt"
        ));
    }
    let request = "openssl req -new -nodes -subj /CN=localhost -keyout server.key";
    let signed = format!(
        "{request} | openssl x509 -req -CA root.crt -CAkey root.key -CAcreateserial -out server.crt"
    );
    let (port, folder) =
        (pair.postgres.sql().port(), dir.path().to_str().unwrap().replace('/', "%2F"));
    let alter = |host: &str, options: &str| {
        format!("ALTER SUBSCRIPTION site CONNECTION 'postgres://weir@{host}:{port}/weir?{options}'")
    };
    let verify = |root: &str| format!("sslmode=verify-full&sslrootcert={folder}%2F{root}.crt");
    let restart = |pair: &mut Pair| {
        pair.postgres.crash();
        pair.postgres.restart().unwrap();
        pair.upstream = pair.postgres.connect().unwrap();
    };
    pair.there("ALTER SYSTEM SET ssl = on");
    for (recipe, root, protocol) in [
        (signed.clone(), "root", "TLSv1.2"),
        (signed.clone(), "root", "TLSv1.3"),
        (
            format!("echo basicConstraints=CA:FALSE > more; {signed} -extfile more"),
            "root",
            "TLSv1.3",
        ),
        (format!("{request} -x509 -out server.crt"), "server", "TLSv1.3"),
    ] {
        shell(&recipe);
        for file in ["server.crt", "server.key"] {
            pair.postgres.write_file(file, std::fs::read(dir.path().join(file)).unwrap()).unwrap();
        }
        pair.there(&format!("ALTER SYSTEM SET ssl_max_protocol_version = '{protocol}'"));
        restart(&mut pair);
        pair.here(&alter("localhost", &verify(root)));
        pair.here(&alter("127.0.0.1", "sslmode=require&sslrootcert="));
        pair.refused(&alter("127.0.0.1", &verify(root)), "08006");
        pair.refused(&alter("localhost", &verify("other")), "08006");
    }
    pair.postgres.write_file("pg_hba.conf", "hostnossl all all all trust\n").unwrap();
    restart(&mut pair);
    pair.refused(&alter("127.0.0.1", "sslmode=require"), "08006");
    pair.here(&alter("127.0.0.1", "sslmode=prefer"));
    pair.there("INSERT INTO t VALUES (1)");
    pair.assert_same(&["t"]);
}
