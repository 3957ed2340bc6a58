//! Voters and a stream on real sockets, threads and files, where large entries take real time.

use std::time::{Duration, Instant};

use futures::future::join_all;
use weir_cluster::{Command, CommitRequest, Progress};
use weir_log::{FileDisk, MAX_COMMIT_REQUEST_BYTES, Refusal, Stream, StreamConfig, Voter};
use weir_net::{Address, Endpoint, Host};
use weir_plan::{Column, Index, Read, Table};
use weir_types::{Change, IndexId, Key, PackedRow, SqlState, TableId, Type, Value};

const TABLE: TableId = TableId(20_000);
const PRIMARY: IndexId = IndexId(20_001);

async fn endpoint() -> Endpoint {
    loop {
        let free = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let address = Address::from(free.to_string());
        if let Ok(endpoint) = Endpoint::bind(Host::real(), &address, address.clone()).await {
            return endpoint;
        }
    }
}

/// Three voters and a worker, with one table.
async fn cluster(directory: &std::path::Path) -> Stream {
    let endpoints = join_all([endpoint(), endpoint(), endpoint()]).await;
    let voters: Vec<_> = endpoints.iter().map(|endpoint| endpoint.address().clone()).collect();
    for (index, endpoint) in endpoints.into_iter().enumerate() {
        let host = endpoint.host().clone();
        let disk = FileDisk::open(host.clone(), directory.join(index.to_string())).unwrap();
        Voter::start(host, endpoint, Box::new(disk), Default::default(), voters.clone(), 2 << 30)
            .await
            .unwrap();
    }
    let endpoint = endpoint().await;
    let config = StreamConfig {
        voters: voters.clone(),
        zone: String::new(),
        window_bytes: 16 << 20,
        memory_bytes: 2 << 30,
        log_copy: None,
    };
    let stream = Stream::start(endpoint.host().clone(), endpoint.clone(), config, None);
    let (reporter, mut follower) = (stream.clone(), stream.follower());
    tokio::spawn(async move {
        while let Ok(steps) = follower.next().await {
            reporter.report(Progress {
                applied: steps.last().unwrap().position,
                ..Progress::default()
            });
        }
    });
    weir_log::init(&endpoint, &voters, 1).await.unwrap();

    let columns = vec![Column::new("id", Type::Int8), Column::new("body", Type::Text)];
    let table = Table {
        id: TABLE,
        name: "t".into(),
        belongs: Default::default(),
        columns,
        primary: PRIMARY,
        checks: vec![],
        foreign_keys: vec![],
        comment: None,
        derivation: None,
        options: vec![],
        is_shadow: false,
        followed: None,
        on_commit: Default::default(),
        first_id: None,
        default_collation: Default::default(),
        row_security: Default::default(),
    };
    let (name, columns) = ("t_pkey".into(), vec![0]);
    let primary = Index {
        id: PRIMARY,
        name,
        table: TABLE,
        columns,
        unique: true,
        ready: true,
        implicit: false,
        partial: None,
        held: None,
        replaces: Vec::new(),
        heir_of: None,
        clauses: Default::default(),
        reordered: vec![],
        constraint: false,
    };
    let commands = vec![Command::Declare {
        base: 0,
        edits: vec![table.into(), primary.into()],
        migration: None,
    }];
    let create =
        CommitRequest { commands, ..CommitRequest::new(stream.next_id(), stream.head().position) };
    stream.wait_for(stream.submit(create).await.unwrap()).await;
    stream
}

fn insert(stream: &Stream, ids: std::ops::Range<i64>, body_bytes: usize) -> CommitRequest {
    let body = Value::Text("x".repeat(body_bytes).as_str().into());
    let row = |id| Some(PackedRow::pack(&[Value::Int(id), body.clone()]));
    let changes =
        ids.clone().map(|id| Change { table: TABLE, before: None, after: row(id) }).collect();
    let reads = ids.map(|id| Read::Key(PRIMARY, Key::of([Value::Int(id)]))).collect();
    CommitRequest { reads, changes, ..CommitRequest::new(stream.next_id(), stream.head().position) }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_may_come_close_to_the_size_limit_but_not_pass_it() {
    let directory = tempfile::tempdir().unwrap();
    let stream = cluster(directory.path()).await;
    let mut verdicts = Vec::new();
    for rows in [1025, 1000] {
        verdicts
            .push(stream.submit(insert(&stream, 0..rows, MAX_COMMIT_REQUEST_BYTES / 1024)).await);
    }
    let [Err(Refusal::Rejected(error)), Ok(position)] = &verdicts[..] else {
        panic!("{verdicts:?}")
    };
    assert_eq!(error.code, SqlState::PROGRAM_LIMIT_EXCEEDED);
    stream.wait_for(*position).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement: run it with --release --ignored --nocapture"]
async fn measure_commits() {
    const RUN: Duration = Duration::from_secs(3);
    tracing_subscriber::fmt().with_env_filter("weir_log=info").init();
    let directory = tempfile::tempdir().unwrap();
    let stream = cluster(directory.path()).await;
    let loads = [(1, 1), (16, 1), (256, 1), (2048, 1), (4, 10_000), (1, 600_000)];
    for (run, (clients, rows)) in (0..).zip(loads) {
        let (began, first) = (Instant::now(), stream.head().position);
        let clients = (0..clients).map(|client: i64| {
            let stream = stream.clone();
            tokio::spawn(async move {
                let (mut next, mut latencies) = (run << 56 | client << 32, Vec::new());
                while began.elapsed() < RUN {
                    let (commit_request, sent) =
                        (insert(&stream, next..next + rows, 64), Instant::now());
                    stream.submit(commit_request).await.unwrap();
                    latencies.push(sent.elapsed());
                    next += rows;
                }
                latencies
            })
        });
        let clients = join_all(clients).await;
        let (count, seconds) = (clients.len(), began.elapsed().as_secs_f64());
        let mut latencies: Vec<_> = clients.into_iter().flat_map(Result::unwrap).collect();
        latencies.sort();
        println!(
            "{count} clients, {rows} rows each: {:.0} rows/s, {:.0} entries/s, p50 {:.1?}, p99 {:.1?}",
            latencies.len() as f64 * rows as f64 / seconds,
            (stream.head().position.0 - first.0) as f64 / seconds,
            latencies[latencies.len() / 2],
            latencies[latencies.len() * 99 / 100],
        );
    }
}
