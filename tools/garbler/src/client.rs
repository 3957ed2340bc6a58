//! The client protocol: bytes into a real connection of a worker, before and after it has logged in.
//!
//! Whatever they are, the connection must end once the client has ended its half.

use std::cell::Cell;

use bytes::BytesMut;

use crate::cluster::{Cluster, Fixture, Image, sql_address};
use crate::network::exchange;
use crate::session::{Canceller, LOGIN, message, packet, query, take_message};
use crate::{MAX_BYTES_PER_INPUT, SEPARATOR, Target, pieces, samples, within_memory};

/// What the input is, by its first byte.
#[derive(Clone, Copy)]
enum Form {
    /// All that is sent.
    Bytes,
    /// A startup packet and messages, without their lengths.
    Opening,
    /// All that is sent after logging in.
    BytesOfSession,
    /// The same as messages, without their lengths.
    Messages,
    /// A type, a format and a value.
    Parameter,
    /// A type, a format and rows.
    Copy,
}

const FORMS: [Form; 6] =
    [Form::Bytes, Form::Opening, Form::BytesOfSession, Form::Messages, Form::Parameter, Form::Copy];
/// With this bit in the first byte, the bytes arrive a few at a time.
const TRICKLE: u8 = 0x80;

const COPY_FORMATS: [&str; 5] = [
    "",
    "(FORMAT csv)",
    "(FORMAT binary)",
    "(FORMAT csv, HEADER, DELIMITER ';', QUOTE '''', ESCAPE '\\', NULL 'n')",
    "(DELIMITER '|', NULL '')",
];

const SCHEMA: [&str; 5] = [
    "CREATE TABLE t (id int PRIMARY KEY, topic text, n bigint)",
    "INSERT INTO t VALUES (1, 'a', 5), (2, 'a', NULL), (3, 'b', 7)",
    "CREATE MATERIALIZED VIEW k WITH (key = 'topic') AS SELECT topic, sum(n) FROM t GROUP BY topic",
    "CREATE MATERIALIZED VIEW w AS SELECT count(*) FROM t",
    "CREATE ROLE web LOGIN PASSWORD 'secret'",
];

const OPENINGS: [&[&[u8]]; 5] = [
    &[
        b"\0\x03\0\0user\0weir\0database\0weir\0options\0-c DateStyle=ISO --search_path=a,\\ b\0\0",
        b"QSHOW ALL\0",
    ],
    &[
        b"\0\x03\0\x02user\0weir\0_pq_.a\0b\0TimeZone\0Asia/Kolkata\0statement_timeout\x005s\0\0",
        b"QSELECT now()\0",
    ],
    &[
        b"\0\x03\0\0user\0web\0\0",
        b"pSCRAM-SHA-256\0\0\0\0\x0bn,,n=,r=abc",
        b"pc=biws,r=abc,p=AAAA",
    ],
    &[b"\x04\xd2\x16\x2e\0\0\0\x01\0\0\0\x02"],
    &[b"\x04\xd2\x16\x2f"],
];

/// Binds one parameter as text to the statement `s`, and asks for results in binary.
const BIND_A: &[u8] = b"B\0s\0\0\0\0\x01\0\0\0\x01a\0\x01\0\x01";
const BIND_1: &[u8] = b"Bp\0s\0\0\x01\0\x01\0\x01\0\0\0\x04\0\0\0\x01\0\0";
const BIND: &[u8] = b"B\0\0\0\0\0\0\0\0";
const EXECUTE: &[u8] = b"E\0\0\0\0\0";
const FETCH_1: &[u8] = b"Ep\0\0\0\0\x01";

#[rustfmt::skip]
const CONVERSATIONS: [&[&[u8]]; 11] = [
    &[b"Ps\0SELECT * FROM k WHERE topic = $1\0\0\0", b"DSs\0", BIND_A, b"DP\0", EXECUTE, b"S", BIND_A, EXECUTE, b"S", BIND_A, EXECUTE, BIND_A, EXECUTE, b"S", b"CSs\0", b"X"],
    &[b"QBEGIN\0", b"Ps\0SELECT * FROM t WHERE id >= $1\0\0\x01\0\0\0\x17", BIND_1, FETCH_1, b"H", FETCH_1, b"S", FETCH_1, b"CPp\0", b"S", b"QCOMMIT\0"],
    &[b"Ps\0UPDATE t SET n = n + 1 WHERE topic = $1 RETURNING *\0\0\0", BIND_A, EXECUTE, BIND_A, EXECUTE, b"S", b"P\0SELECT * FROM w\0\0\0", BIND, EXECUTE, b"S"],
    &[b"Ps\0INSERT INTO t VALUES ($1)\0\0\0", BIND_1, FETCH_1, BIND_1, FETCH_1, b"S", b"P\0\0\0\0", BIND, b"DP\0", EXECUTE, b"S"],
    &[b"QCOPY t FROM STDIN\0", b"d4\tc\t", b"H", b"d1\n\\.\n", b"c", b"QCOPY t TO STDOUT (FORMAT csv, HEADER)\0"],
    &[b"P\0COPY t FROM STDIN (FORMAT csv)\0\0\0", BIND, EXECUTE, b"S", b"d4,c,1\n", b"fno\0", b"S"],
    &[b"QBEGIN; DECLARE p CURSOR FOR SELECT * FROM t\0", b"DPp\0", FETCH_1, b"S", b"QFETCH 1 FROM p; SAVEPOINT a; SELECT 1/0\0", b"QROLLBACK TO a; CLOSE p\0"],
    &[b"QPREPARE s (text) AS SELECT $1\0", BIND_A, EXECUTE, b"S", b"QEXECUTE s ('a'); DEALLOCATE ALL; DISCARD ALL\0", BIND_A, b"S"],
    &[b"Ps\0SELECT * FROM t WHERE topic = $1\0\0\0", b"S", b"QALTER TABLE t ADD m int\0", BIND_A, EXECUTE, b"S"],
    &[b"P\0SET weir.consistency = strict\0\0\0", BIND, EXECUTE, b"P\0EXPLAIN SELECT * FROM w\0\0\0", b"DS\0", BIND, EXECUTE, b"S", b"F\0\0\0\x01", b"Q\0"],
    &[b"QSET weir.copy = staged; COPY t FROM STDIN\0", b"d4\tc\t1\n", b"c", b"QSELECT * FROM w\0"],
];

pub struct Client {
    fixture: Fixture,
    types: Vec<(String, Vec<String>)>,
}

impl Client {
    pub fn new() -> Self {
        let types = samples::typed();
        let columns = types.iter().enumerate().map(|(nth, (name, _))| format!("c{nth} {name}"));
        let wide = Vec::from_iter(columns).join(", ");
        let mut schema = SCHEMA.map(String::from).to_vec();
        schema.push(format!("CREATE TABLE wide (id int PRIMARY KEY, {wide})"));
        Self { fixture: Fixture::new(Image::after(&schema)), types }
    }

    fn bytes_for(&self, form: Form, input: &[u8]) -> Option<Vec<u8>> {
        let session = match (form, input) {
            (Form::Bytes, _) => return Some(input.to_vec()),
            (Form::Opening, _) => {
                let mut pieces = pieces(input);
                return Some([packet(pieces.next()?), messages(pieces)].concat());
            }
            (Form::BytesOfSession, _) => input.to_vec(),
            (Form::Messages, _) => messages(pieces(input)),
            (Form::Parameter, [ty, format, value @ ..]) => {
                let (name, _) = &self.types[usize::from(*ty) % self.types.len()];
                let text = format!("SELECT $1::{name}, $1::text, to_jsonb($1) GROUP BY 2, 3");
                [0, 1].map(|results| run(&text, format & 1, value, results)).concat()
            }
            (Form::Copy, [ty, format, rows @ ..]) => {
                let column = usize::from(*ty) % self.types.len();
                let format = COPY_FORMATS[usize::from(*format) % COPY_FORMATS.len()];
                let copy = |way| format!("COPY wide (id, c{column}) {way} {format}");
                let start = [query(b"BEGIN"), query(copy("FROM STDIN").as_bytes())];
                let data = pieces(rows).map(|rows| message(b'd', rows));
                let end = [message(b'c', b""), query(copy("TO STDOUT").as_bytes())];
                start.into_iter().chain(data).chain(end).flatten().collect()
            }
            (Form::Parameter | Form::Copy, _) => return None,
        };
        Some([packet(LOGIN), session].concat())
    }

    /// Each value as a parameter and as a row, in text and in the binary that the server gives.
    fn seeds_of_values(&mut self) -> Vec<Vec<u8>> {
        let mut seeds = Vec::new();
        for (ty, (name, values)) in (0..).zip(&self.types) {
            for text in values {
                let echo = run(&format!("SELECT $1::{name}"), 0, text.as_bytes(), 1);
                let rows =
                    self.fixture.with(async |cluster| cluster.session(0).await.ask(&echo).await);
                let binary = &rows.unwrap_or_else(|| panic!("{text} is no {name}"))[0][0];
                let seed = |form, format, bytes: &[u8]| [&[form as u8, ty, format], bytes].concat();
                seeds.push(seed(Form::Parameter, 0, text.as_bytes()));
                seeds.push(seed(Form::Parameter, 1, binary));
                let (escaped, quoted) = (text.replace('\\', "\\\\"), text.replace('"', "\"\""));
                seeds.push(seed(Form::Copy, 0, format!("1\t{escaped}\n2\t\\N\n").as_bytes()));
                seeds.push(seed(Form::Copy, 1, format!("1,\"{quoted}\"\r\n2,\r\n").as_bytes()));
                let start = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\x04\0\0\0\x01";
                seeds.push(seed(Form::Copy, 2, &[start, &sized(binary)[..], b"\xff\xff"].concat()));
            }
        }
        seeds
    }
}

impl Target for Client {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let openings = OPENINGS.map(|pieces| (Form::Opening, pieces));
        let conversations = CONVERSATIONS.map(|pieces| (Form::Messages, pieces));
        let mut seeds = Vec::new();
        for (form, pieces) in openings.into_iter().chain(conversations) {
            let input = pieces.join(SEPARATOR);
            let bytes = self.bytes_for(form, &input).expect("it has a piece");
            if let Some(session) = bytes.strip_prefix(&packet(LOGIN)[..]) {
                seeds.push([&[Form::BytesOfSession as u8], session].concat());
            }
            seeds.push([vec![Form::Bytes as u8 | TRICKLE], bytes].concat());
            seeds.push([vec![form as u8], input].concat());
        }
        seeds.extend(self.seeds_of_values());
        seeds
    }

    fn feed(&mut self, input: &[u8]) {
        let Some((first, input)) = input.split_first() else { return };
        let form = FORMS[usize::from(first & !TRICKLE) % FORMS.len()];
        let Some(bytes) = self.bytes_for(form, input) else { return };
        let piece = if first & TRICKLE == 0 { usize::MAX } else { 7 };
        let work = async |cluster: &Cluster| converse(cluster, &bytes, piece).await;
        within_memory(MAX_BYTES_PER_INPUT, || self.fixture.with(work));
    }
}

async fn converse(cluster: &Cluster, bytes: &[u8], piece: usize) {
    let (network, address) = (cluster.machines.network.clone(), sql_address(0));
    let socket = network.dial(&address).expect("the worker listens");
    let canceller = Canceller { network, address, key: Cell::default() };
    let mut input = BytesMut::new();
    let mut is_greeted = false;
    let hear = |mut heard: &[u8]| {
        // Requests for encryption are declined by a byte each.
        while !is_greeted && let [b'N', rest @ ..] = heard {
            heard = rest;
        }
        is_greeted |= !heard.is_empty();
        input.extend_from_slice(heard);
        while let Some((tag, body)) = take_message(&mut input) {
            if tag == b'K' {
                canceller.key.set(*body.first_chunk().expect("a whole key"));
            }
        }
    };
    canceller.watch(exchange(socket, bytes, piece, hear)).await;
    assert!(input.is_empty(), "the server sent part of a message");
}

fn messages<'a>(pieces: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    pieces.filter_map(<[u8]>::split_first).flat_map(|(&tag, body)| message(tag, body)).collect()
}

fn sized(value: &[u8]) -> Vec<u8> {
    [&(value.len() as u32).to_be_bytes(), value].concat()
}

/// The messages that run a statement with one parameter.
fn run(text: &str, format: u8, value: &[u8], result_format: u8) -> Vec<u8> {
    let parse = format!("P\0{text}\0\0\0");
    let bind = [&[b'B', 0, 0, 0, 1, 0, format, 0, 1], &sized(value)[..], &[0, 1, 0, result_format]];
    messages([parse.as_bytes(), &bind.concat(), EXECUTE, b"S"].into_iter())
}
