//! The node protocol: bytes to an endpoint, bodies to every decoder, and calls from another cluster.
//!
//! A member's request that is well formed and false need not be survived, so none is sent to a
//! member. The seeds are the recorded traffic of a cluster at work.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use weir_cluster::{ClusterState, CommitRequest, Entry};
use weir_format::Versioned;
use weir_net::{Address, Endpoint, GREETING, Method, Request};
use weir_types::decode;

use crate::cluster::{Cluster, Fixture, Image, Machines};
use crate::network::exchange;
use crate::{MAX_BYTES_PER_INPUT, Target, scripts, within_memory};

/// What the input is, by its first byte. The next four name a method, where one is needed.
#[derive(Clone, Copy)]
enum Form {
    /// All that a caller sends, and all that a server sends back.
    Bytes,
    Request,
    Reply,
    /// What the log carries within requests and replies.
    Cargo,
    /// A request from another cluster, to the members of this one.
    ToMembers,
    /// The same, to nodes that have joined none.
    ToBlanks,
}

const FORMS: [Form; 6] =
    [Form::Bytes, Form::Request, Form::Reply, Form::Cargo, Form::ToMembers, Form::ToBlanks];

/// A byte can stand for an empty item of a few hundred, in a list that has just doubled.
const MAX_BYTES_PER_BYTE: u64 = 1024;
const OTHER_CLUSTER: u64 = 7;
/// Long enough for a request that waits for something to give up.
const LINGER: Duration = Duration::from_millis(300);
const SEEDS_PER_METHOD: usize = 12;

/// The variants of a frame's header.
const REQUEST: u8 = 1;
const REPLY: u8 = 2;

/// Whom a request is for: a cluster, a node, an epoch and a term.
type Addressee = (u64, Option<u32>, Option<u64>, Option<u64>);

#[derive(Serialize, Deserialize)]
struct Echo(String);

impl Request for Echo {
    const METHOD: &'static str = "echo";
    type Reply = String;
}

pub struct Node {
    fixture: Fixture,
    methods: BTreeMap<u32, Method>,
}

impl Node {
    pub fn new() -> Self {
        let mut fixture = Fixture::new(Image::after(&[]));
        let methods = fixture.with(async |cluster| {
            let methods = cluster.endpoints.iter().flat_map(Endpoint::methods);
            methods.map(|method| (method.id, method)).collect()
        });
        Self { fixture, methods }
    }

    /// The method with this number or the next, so that any number names one.
    fn method(&self, id: u32) -> Method {
        *self.methods.range(id..).chain(&self.methods).next().expect("there are methods").1
    }
}

impl Target for Node {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let seed = |form: Form, method: u32, body: &[u8]| {
            [&[form as u8], &method.to_le_bytes()[..], body].concat()
        };
        // Of the bodies of one length, one is enough.
        let mut bodies = BTreeMap::<(u32, bool), BTreeMap<usize, Vec<u8>>>::new();
        for &id in self.methods.keys() {
            let zeros = vec![0; 64];
            bodies.entry((id, true)).or_default().insert(0, zeros.clone());
            bodies.entry((id, false)).or_default().insert(0, zeros);
        }
        for (method, is_request, body) in traffic() {
            bodies.entry((method, is_request)).or_default().insert(body.len() + 1, body);
        }
        let mut seeds = Vec::new();
        for ((method, is_request), bodies) in bodies {
            let forms: &[_] = match is_request {
                true => &[Form::Request, Form::ToMembers, Form::ToBlanks],
                false => &[Form::Reply],
            };
            for body in bodies.values().step_by(bodies.len().div_ceil(SEEDS_PER_METHOD)) {
                seeds.extend(forms.iter().map(|&form| seed(form, method, body)));
                seeds.extend(cargo_in(body).map(|cargo| seed(Form::Cargo, 0, cargo)));
            }
        }
        let call = request(crc32fast::hash(b"echo"), 0, b"\x02\x01a");
        seeds.extend(
            [call, frame(&[REPLY, 1, 2, 1, b'a'])].map(|bytes| seed(Form::Bytes, 0, &bytes)),
        );
        seeds
    }

    fn feed(&mut self, input: &[u8]) {
        let Some(([first, id @ ..], body)) = input.split_first_chunk::<5>() else { return };
        let method = self.method(u32::from_le_bytes(*id));
        let in_proportion = MAX_BYTES_PER_BYTE * (body.len() as u64 + 1024);
        let foreign = || request(method.id, OTHER_CLUSTER, body);
        match FORMS[usize::from(*first) % FORMS.len()] {
            Form::Bytes => within_memory(in_proportion, || converse(body)),
            Form::Request => within_memory(in_proportion, || _ = (method.is_request)(body)),
            Form::Reply => within_memory(in_proportion, || _ = (method.is_reply)(body)),
            Form::Cargo => within_memory(in_proportion, || {
                _ = decode::<Versioned<Entry>>(body);
                _ = decode::<Versioned<CommitRequest>>(body);
                _ = decode::<Versioned<ClusterState>>(body);
            }),
            Form::ToMembers => within_memory(MAX_BYTES_PER_INPUT, || {
                self.fixture.with(async |cluster| call_each(cluster, &foreign()).await);
            }),
            Form::ToBlanks => within_memory(MAX_BYTES_PER_INPUT, || {
                let blank = Cluster::start(Image::blank(1, 1), Machines::new()).expect("it starts");
                blank.machines.run(async {
                    call_each(&blank, &foreign()).await;
                    tokio::time::sleep(LINGER).await;
                });
            }),
        }
    }
}

async fn call_each(cluster: &Cluster, bytes: &[u8]) {
    for endpoint in &cluster.endpoints {
        let socket = cluster.machines.network.dial(endpoint.address()).expect("the node listens");
        exchange(socket, bytes, usize::MAX, |_| {}).await;
    }
}

/// Plays `bytes` to a server as its caller, and to a caller as its server.
fn converse(bytes: &[u8]) {
    let machines = Machines::new();
    machines
        .run(async {
            let (host, honest, hostile) = (machines.network.host(0), "a:1".into(), "b:1".into());
            let endpoint = Endpoint::bind(host.clone(), &honest, Address::clone(&honest)).await?;
            endpoint.serve(|Echo(text)| std::future::ready(text));
            exchange(machines.network.dial(&honest)?, bytes, 16, |_| {}).await;

            let listener = host.listen(&hostile).await?;
            let answer = async {
                let socket = listener.accept().await.expect("the caller connects");
                exchange(socket, bytes, 16, |_| {}).await;
            };
            let _ = tokio::join!(answer, endpoint.call(&hostile, Echo("a".into()), LINGER));
            let reply = endpoint.call(&honest, Echo("b".into()), LINGER).await;
            assert_eq!(reply.as_deref(), Ok("b"), "the endpoint no longer serves");
            std::io::Result::Ok(())
        })
        .expect("the pipes work");
}

fn frame(content: &[u8]) -> Vec<u8> {
    let length = content.len() as u32;
    let prefix = [length, !length, crc32fast::hash(content)].map(u32::to_le_bytes);
    [prefix.as_flattened(), content].concat()
}

/// All that a caller sends for one request.
fn request(method: u32, cluster: u64, body: &[u8]) -> Vec<u8> {
    let to: Addressee = (cluster, None, None, None);
    let header = postcard::to_stdvec(&(REQUEST, 1_u64, method, to)).expect("it encodes");
    [&GREETING[..], &frame(&[&header, body].concat())].concat()
}

fn frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
        bytes.split_off(..12 + length)?.get(12..)
    })
}

/// The values within `body` that have a checksum of their own.
fn cargo_in(body: &[u8]) -> impl Iterator<Item = &[u8]> {
    (0..body.len()).filter_map(|start| {
        let (checksum, cargo) = decode::<(u32, &[u8])>(&body[start..]).ok()?;
        (!cargo.is_empty() && crc32fast::hash(cargo) == checksum).then_some(cargo)
    })
}

/// Each body that a busy cluster sends: its method, whether it is a request, and its bytes.
fn traffic() -> Vec<(u32, bool, Vec<u8>)> {
    let machines = Machines::new();
    let network = machines.network.clone();
    network.record();
    let mut statements =
        ["reads", "types"].map(|name| scripts::logic_test(name).statements).concat();
    statements.retain(|text| !text.starts_with("COPY"));
    statements.splice(
        0..0,
        ["reads", "types"].into_iter().flat_map(|name| scripts::logic_test(name).setup),
    );
    statements.push("SELECT * FROM weir_views".into());
    Cluster::found(Image::blank(3, 5), machines).play(&statements);

    let mut bodies = Vec::new();
    for [sent, answered] in network.recorded() {
        let mut methods = BTreeMap::new();
        for content in frames(sent.strip_prefix(GREETING).unwrap_or_default()) {
            if let Ok(((REQUEST, call, method, _), body)) =
                postcard::take_from_bytes::<(u8, u64, u32, Addressee)>(content)
            {
                methods.insert(call, method);
                bodies.push((method, true, body.to_vec()));
            }
        }
        for content in frames(&answered) {
            if let Ok(((REPLY, call), body)) = postcard::take_from_bytes::<(u8, u64)>(content) {
                bodies.extend(methods.get(&call).map(|&method| (method, false, body.to_vec())));
            }
        }
    }
    bodies
}
