//! What earlier releases wrote, and what they answered once they had restored it themselves.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use weir_harness::text_rows;

/// Has `schema.sql`, the `backup` of that, and `answers.txt`.
pub const RELEASE_0_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases/0.1");
/// Has the same, and the `folder.tar.gz` that was backed up, with the wrong plans and the false constraints of release 0.2.
pub const FAULTS_OF_0_2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases/0.2-faults");

/// Runs a release's `answers.txt`, which changes the data. Each paragraph is `role> statement`, and then its rows or its error.
pub fn assert_answers_like(release: &str, worker: SocketAddr) {
    let transcript = std::fs::read_to_string(format!("{release}/answers.txt")).unwrap();
    let mut clients = BTreeMap::new();
    for paragraph in transcript.trim_end().split("\n\n") {
        let mut expected = paragraph.lines();
        let (role, sql) = expected.next().unwrap().split_once("> ").unwrap();
        let client = clients.entry(role).or_insert_with(|| {
            let url = format!("postgresql://{role}:correct%20horse@{worker}/weir");
            postgres::Client::connect(&url, postgres::NoTls).unwrap()
        });
        let line = |row: Vec<Option<String>>| {
            Vec::from_iter(row.iter().map(|value| value.as_deref().unwrap_or("NULL"))).join(" | ")
        };
        let found = match text_rows(client, sql) {
            Ok(rows) => rows.into_iter().map(line).collect(),
            Err(error) => {
                let code = error.downcast_ref().and_then(postgres::Error::code);
                vec![format!("ERROR {}", code.unwrap_or_else(|| panic!("{error:?}")).code())]
            }
        };
        assert_eq!(found, Vec::from_iter(expected), "{sql}");
    }
}
