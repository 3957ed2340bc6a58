//! Calls between two simulated nodes, through crashes and partitions.

use std::time::Duration;

use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};
use turmoil::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use turmoil::net::{TcpListener, TcpStream};
use weir_net::{
    Address, Begun, Call, CallError, Endpoint, GREETING, Host, Patience, Request, Slow, sim,
};

const PATIENCE: Duration = Duration::from_secs(30);
const ARRIVING_BYTES: u32 = 400 << 10;
/// Of the simulated network.
const MAX_LATENCY: Duration = Duration::from_millis(100);
/// How long a server waits for more of a frame that it has made room for.
const MAX_STALL: Duration = Duration::from_secs(3);

/// Returns `payload` after `delay_ms`.
#[derive(Serialize, Deserialize)]
struct Echo {
    delay_ms: u64,
    payload: Vec<u8>,
}

impl Request for Echo {
    const METHOD: &'static str = "test.echo";
    type Reply = Vec<u8>;
}

/// Asks for bytes that the server goes on holding.
#[derive(Serialize, Deserialize)]
struct Borrow;

#[derive(Serialize, Deserialize)]
struct Lent(#[serde(with = "weir_types::shared")] bytes::Bytes);

impl Request for Borrow {
    const METHOD: &'static str = "test.borrow";
    type Reply = Lent;
}

/// Asks for the numbers up to this one, a second apart.
#[derive(Serialize, Deserialize)]
struct Count(u8);

impl Request for Count {
    const METHOD: &'static str = "test.count";
    const ANY_NODE: bool = true;
    type Reply = u8;
}

fn server() -> Address {
    "server:1".into()
}

async fn echo(endpoint: &Endpoint, delay_ms: u64, payload: &[u8]) -> Result<Vec<u8>, CallError> {
    endpoint.call(&server(), Echo { delay_ms, payload: payload.to_vec() }, PATIENCE).await
}

/// Runs `client` against an echo server of cluster 1.
fn simulate(client: impl AsyncFnOnce(Endpoint) + 'static) {
    let mut simulation = turmoil::Builder::new().simulation_duration(PATIENCE * 4).build();
    simulation.host("server", || async {
        let endpoint = Endpoint::bind(sim::host(1), &server(), server()).await?;
        endpoint.join_cluster(1);
        endpoint.limit_arriving(ARRIVING_BYTES.into());
        endpoint.serve(|echo: Echo| async move {
            tokio::time::sleep(Duration::from_millis(echo.delay_ms)).await;
            echo.payload
        });
        endpoint.serve_in_parts(|Count(last), parts| async move {
            for number in 0..last {
                parts.send(&number);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            last
        });
        std::future::pending().await
    });
    simulation.client("client", async {
        client(Endpoint::client(sim::host(2))).await;
        Ok(())
    });
    simulation.run().unwrap();
}

#[test]
fn replies_find_their_callers_in_any_order() {
    simulate(async |endpoint| {
        let calls = (0..100u8)
            .map(async |n| echo(&endpoint, 100 - u64::from(n), &vec![n; 1000 * n as usize]).await);
        for (n, reply) in futures::future::join_all(calls).await.into_iter().enumerate() {
            assert_eq!(reply, Ok(vec![n as u8; 1000 * n]));
        }
    });
}

#[test]
fn parts_come_in_order_and_before_the_last_reply_or_the_error() {
    simulate(async |endpoint| {
        let (server, short) = (server(), Duration::from_millis(1900));
        let count = |patience| endpoint.call_in_parts(&server, Count(3), patience);
        assert_eq!(count(PATIENCE).collect::<Vec<_>>().await, [0, 1, 2, 3].map(Ok));
        assert_eq!(
            count(short).collect::<Vec<_>>().await,
            [Ok(0), Ok(1), Err(CallError::TimedOut)]
        );
        // So they do for a caller that is slow to take them.
        let mut slow = count(PATIENCE);
        assert_eq!(slow.next().await, Some(Ok(0)));
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(slow.collect::<Vec<_>>().await, [1, 2, 3].map(Ok));
        assert_eq!(endpoint.call(&server, Count(3), PATIENCE).await, Ok(3));
    });
}

#[tokio::test]
async fn a_reply_that_is_not_read_does_not_keep_its_memory() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let relay = Address::from(listener.local_addr().unwrap().to_string());
    let (server, address) = loop {
        let free = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let address = Address::from(free.to_string());
        if let Ok(server) = Endpoint::bind(Host::real(), &address, relay.clone()).await {
            break (server, free);
        }
    };
    let (asked, mut was_asked) = tokio::sync::mpsc::unbounded_channel();
    server.serve(move |Borrow| {
        let bytes = bytes::Bytes::from(vec![0; 64 << 20]);
        asked.send(bytes.clone()).unwrap();
        std::future::ready(Lent(bytes))
    });
    // It passes the request on, and nothing back.
    std::thread::spawn(move || {
        let mut onward = std::net::TcpStream::connect(address).unwrap();
        let _ = std::io::copy(&mut listener.accept().unwrap().0, &mut onward);
        std::thread::sleep(2 * PATIENCE);
    });
    tokio::spawn(async move {
        Endpoint::client(Host::real()).call(&relay, Borrow, PATIENCE).await.is_ok()
    });
    let (bytes, began) = (was_asked.recv().await.unwrap(), Instant::now());
    assert!(!bytes.is_unique(), "the reply is no copy");
    while !bytes.is_unique() {
        assert!(began.elapsed() < PATIENCE);
        tokio::time::sleep(MAX_LATENCY).await;
    }
}

#[test]
fn a_slow_peer_that_answers_pings_is_waited_for() {
    simulate(async |endpoint| assert_eq!(echo(&endpoint, 20_000, b"late").await.unwrap(), b"late"));
}

#[test]
fn a_silent_peer_is_hung_up_on_and_reached_again_later() {
    simulate(async |endpoint| {
        echo(&endpoint, 0, b"").await.unwrap();
        turmoil::partition("client", "server");
        assert!(matches!(echo(&endpoint, 0, b"").await, Err(CallError::Lost(_))));
        assert!(matches!(echo(&endpoint, 0, b"").await, Err(CallError::NotListening)));
        turmoil::repair("client", "server");
        assert_eq!(echo(&endpoint, 0, b"back").await.unwrap(), b"back");
    });
}

#[test]
fn a_large_request_waits_for_room_which_a_stalled_caller_loses() {
    simulate(async |endpoint| {
        let mut stalled = endpoint.host().connect(&server()).await.unwrap();
        let prefix = [ARRIVING_BYTES, !ARRIVING_BYTES, 0].map(u32::to_le_bytes).concat();
        stalled.write_all(&[&GREETING[..], &prefix].concat()).await.unwrap();
        let sent = Instant::now();
        // Each connection has its own delays, so a later frame could overtake that prefix.
        tokio::time::sleep(2 * MAX_LATENCY).await;
        assert_eq!(echo(&endpoint, 0, b"small").await.unwrap(), b"small");
        assert!(sent.elapsed() < MAX_STALL, "a small frame waited");
        let large = vec![7; 2 * ARRIVING_BYTES as usize];
        assert!(echo(&endpoint, 0, &large).await.unwrap() == large);
        assert!(sent.elapsed() >= MAX_STALL, "both frames were let in");
        // The hang-up was sent before that reply, which may have overtaken it too.
        let hang_up = timeout(MAX_LATENCY, stalled.read_to_end(&mut Vec::new())).await.map(drop);
        hang_up.expect("the stalled caller kept its connection");
    });
}

#[test]
fn a_node_of_another_cluster_is_refused() {
    simulate(async |endpoint| {
        endpoint.join_cluster(2);
        let error = echo(&endpoint, 0, b"").await.unwrap_err();
        assert!(!error.may_have_arrived());
        assert!(error.to_string().contains("belongs to cluster 0000000000000001"), "{error}");
    });
}

#[test]
fn a_request_that_reaches_another_node_than_it_is_for_is_refused() {
    simulate(async |endpoint| {
        let alias = format!("{}:1", turmoil::lookup("server")).into();
        let request = Echo { delay_ms: 0, payload: vec![1] };
        let error = endpoint.call(&alias, request, PATIENCE).await.unwrap_err();
        assert!(!error.may_have_arrived());
        assert!(error.to_string().contains("leads to another node, server:1"), "{error}");
    });
}

/// Says which node it is.
#[derive(Serialize, Deserialize)]
struct Who;

impl Request for Who {
    const METHOD: &'static str = "test.who";
    const ANY_NODE: bool = true;
    type Reply = Address;
}

/// Runs `client` against the node `front:1`, which can be reached only through a relay. That takes its
/// `nth` connection to `route(nth)`, and passes on so many bytes every 10 ms.
fn simulate_relayed(
    route: fn(usize) -> &'static str,
    bytes: usize,
    client: impl AsyncFnOnce(Endpoint) + 'static,
) {
    async fn pass(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, bytes: usize) {
        let mut buffer = vec![0; bytes];
        while let Ok(length @ 1..) = from.read(&mut buffer).await
            && to.write_all(&buffer[..length]).await.is_ok()
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    let mut simulation = turmoil::Builder::new();
    let mut simulation = simulation.simulation_duration(PATIENCE * 4).tcp_capacity(1 << 16).build();
    for (host, name) in [("back", "front:1"), ("other", "other:1")] {
        simulation.host(host, move || async move {
            let endpoint = Endpoint::bind(sim::host(1), &name.into(), name.into()).await?;
            endpoint.serve(move |Who| std::future::ready(name.into()));
            endpoint.serve(async |echo: Echo| {
                tokio::time::sleep(Duration::from_millis(echo.delay_ms)).await;
                echo.payload
            });
            std::future::pending().await
        });
    }
    simulation.host("front", move || async move {
        let listener = TcpListener::bind("0.0.0.0:1").await?;
        for nth in 0.. {
            let near = listener.accept().await?.0.into_split();
            let far = TcpStream::connect(route(nth)).await?.into_split();
            tokio::spawn(pass(near.0, far.1, bytes));
            tokio::spawn(pass(far.0, near.1, bytes));
        }
        Ok(())
    });
    simulation.client("client", async {
        client(Endpoint::client(sim::host(2))).await;
        Ok(())
    });
    simulation.run().unwrap();
}

#[test]
fn a_name_that_has_led_to_another_node_is_tried_anew() {
    let route = |nth| if nth < 2 { "other:1" } else { "back:1" };
    simulate_relayed(route, 1 << 10, async |endpoint| {
        let (front, began) = ("front:1".into(), Instant::now());
        // The name may only be another spelling, so no call that is under way may fail.
        while endpoint.call(&front, Who, PATIENCE).await.unwrap() != front {
            assert!(began.elapsed() < PATIENCE, "it keeps to the wrong node");
        }
    });
}

#[test]
fn a_call_is_given_the_time_that_large_frames_take() {
    const TIMEOUT: Duration = Duration::from_secs(2);
    // Each way takes over five seconds.
    simulate_relayed(
        |_| "back:1",
        4 << 10,
        async |endpoint| {
            let front = "front:1".into();
            let call = |delay_ms, bytes| {
                endpoint.call(&front, Echo { delay_ms, payload: vec![7; bytes] }, TIMEOUT)
            };
            let (large, behind_it) = tokio::join!(biased; call(0, 2 << 20), call(0, 1));
            assert_eq!((large.map(|it| it.len()), behind_it), (Ok(2 << 20), Ok(vec![7])));
            assert_eq!(call(4000, 2 << 20).await.map(drop), Err(CallError::TimedOut));
        },
    );
}

#[test]
fn only_nodes_that_stay_in_one_epoch_get_answers() {
    let mut simulation = turmoil::Builder::new().build();
    simulation.host("server", || async {
        let endpoint = Endpoint::bind(sim::host(1), &server(), server()).await?;
        endpoint.enter_epoch(0);
        let moving = endpoint.clone();
        endpoint.serve(move |echo: Echo| {
            moving.enter_epoch(echo.payload[0].into());
            std::future::ready(echo.payload)
        });
        std::future::pending().await
    });
    simulation.client("client", async {
        let endpoint = Endpoint::client(sim::host(2));
        endpoint.enter_epoch(0);
        assert_eq!(echo(&endpoint, 0, &[0]).await, Ok(vec![0]));
        assert!(matches!(echo(&endpoint, 0, &[1]).await, Err(CallError::Lost(_))));
        assert!(matches!(echo(&endpoint, 0, &[1]).await, Err(CallError::Refused(_))));
        endpoint.enter_epoch(1);
        assert_eq!(echo(&endpoint, 0, &[1]).await, Ok(vec![1]));
        let moves_on = async { endpoint.enter_epoch(2) };
        assert!(tokio::join!(biased; echo(&endpoint, 0, &[1]), moves_on).0.is_err());
        Ok(())
    });
    simulation.run().unwrap();
}

#[test]
fn a_request_that_waits_while_a_blank_node_joins_a_cluster_is_for_members_only() {
    for (cluster, is_served) in [(1, true), (2, false)] {
        let mut simulation = turmoil::Builder::new().build();
        simulation.host("server", || async {
            let endpoint = Endpoint::bind(sim::host(1), &server(), server()).await?;
            let joining = endpoint.clone();
            endpoint.serve(move |echo: Echo| {
                let endpoint = joining.clone();
                async move {
                    tokio::spawn(async move { endpoint.join_cluster(1) }).await.unwrap();
                    echo.payload
                }
            });
            std::future::pending().await
        });
        simulation.client("client", async move {
            let endpoint = Endpoint::client(sim::host(2));
            endpoint.join_cluster(cluster);
            assert_eq!(echo(&endpoint, 0, b"").await.is_ok(), is_served);
            Ok(())
        });
        simulation.run().unwrap();
    }
}

#[test]
fn another_version_is_told_which_one_is_spoken() {
    simulate(async |_| {
        let mut socket = sim::host(3).connect(&server()).await.unwrap();
        socket.write_all(b"weir/999").await.unwrap();
        let mut answer = Vec::new();
        socket.read_to_end(&mut answer).await.unwrap();
        assert!(String::from_utf8_lossy(&answer).contains("speaks weir/017"));
    });
}

#[derive(Serialize, Deserialize)]
struct Double(u32);

impl Request for Double {
    const METHOD: &'static str = "test.double";
    type Reply = u32;

    fn is_quick(&self) -> bool {
        true
    }
}

/// Runs `test` with two nodes of these clusters.
fn simulate_pair(clusters: [u64; 2], test: impl AsyncFnOnce(&Endpoint, &Endpoint) + 'static) {
    let latency = Duration::from_millis(1);
    let mut builder = turmoil::Builder::new();
    builder.min_message_latency(latency).max_message_latency(latency).tcp_capacity(1 << 16);
    let mut simulation = builder.simulation_duration(PATIENCE).build();
    simulation.client("both", async move {
        let start = async |nth: usize| {
            let address = Address::from(format!("both:{}", nth + 1));
            let node = Endpoint::bind(sim::host(nth as u64), &address, address.clone()).await?;
            node.join_cluster(clusters[nth]);
            node.serve(|Double(number)| std::future::ready(2 * number));
            std::io::Result::Ok(node)
        };
        test(&start(0).await?, &start(1).await?).await;
        Ok(())
    });
    simulation.run().unwrap();
}

async fn double(from: &Endpoint, to: &Endpoint, number: u32) {
    assert_eq!(from.call(to.address(), Double(number), PATIENCE).await, Ok(2 * number));
}

fn metric(node: &Endpoint, name: &str) -> u32 {
    let text = node.host().metrics_text();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

#[test]
fn two_nodes_come_to_share_one_connection_whichever_dials() {
    for delays_ms in [[0, 0], [0, 100], [100, 0]] {
        simulate_pair([1, 1], async move |a, b| {
            let calls = async |from, to, delay_ms| {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                for number in 0..100 {
                    double(from, to, number).await;
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::join!(biased; calls(a, b, delays_ms[0]), calls(b, a, delays_ms[1]));
            assert_eq!([a, b].map(|node| metric(node, "weir_net_connections")), [1, 1]);
        });
    }
}

#[test]
fn the_connection_of_a_stranger_is_not_shared() {
    simulate_pair([1, 2], async |a, b| {
        for (from, to) in [(a, b), (b, a)] {
            let reply = from.call(to.address(), Double(1), PATIENCE).await;
            assert!(matches!(reply, Err(CallError::Refused(_))), "{reply:?}");
        }
        assert_eq!(metric(b, "weir_net_connections"), 2);
    });
}

#[test]
fn a_busy_link_carries_many_calls_in_a_write_and_is_prompt_again_afterwards() {
    simulate_pair([1, 1], async |a, b| {
        let round_trip = async || {
            let began = Instant::now();
            double(a, b, 0).await;
            began.elapsed()
        };
        round_trip().await;
        let (when_idle, mut calls) = (round_trip().await, tokio::task::JoinSet::new());
        // Each makes 100,000 calls a second, for 200 ms.
        for number in 0..20_000 {
            for (from, to) in [(a.clone(), b.clone()), (b.clone(), a.clone())] {
                calls.spawn(async move { double(&from, &to, number).await });
            }
            match number % 100 {
                0 => tokio::time::sleep(Duration::from_millis(1)).await,
                _ => tokio::task::yield_now().await,
            }
        }
        calls.join_all().await;
        let writes = [a, b].map(|node| metric(node, "weir_net_writes_total"));
        assert!(writes.iter().all(|&writes| writes < 4000), "{writes:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert_eq!([round_trip().await, round_trip().await], [when_idle; 2]);
    });
}

/// Asks for its number back, after that many milliseconds.
#[derive(Serialize, Deserialize)]
struct Linger(u64);

impl Request for Linger {
    const METHOD: &'static str = "test.linger";
    type Reply = u64;

    fn is_quick(&self) -> bool {
        true
    }
}

fn linger(Linger(millis): Linger) -> Begun<u64> {
    match millis {
        0 => Begun::Done(0),
        _ => Begun::Waiting(sleep(Duration::from_millis(millis)).map(move |()| millis).boxed()),
    }
}

/// Runs `client` with a connection to a server of those, which is a millisecond away.
fn simulate_lingering(client: impl AsyncFnOnce(Endpoint) + 'static) {
    simulate_lingering_at(Duration::from_millis(1), client);
}

fn simulate_lingering_at(latency: Duration, client: impl AsyncFnOnce(Endpoint) + 'static) {
    let mut builder = turmoil::Builder::new();
    builder.min_message_latency(latency).max_message_latency(latency).tcp_capacity(1 << 16);
    let mut simulation = builder.simulation_duration(PATIENCE).build();
    simulation.host("server", || async {
        Endpoint::bind(sim::host(1), &server(), server()).await?.serve_promptly(linger);
        std::future::pending().await
    });
    simulation.client("client", async {
        let endpoint = Endpoint::client(sim::host(2));
        assert_eq!(endpoint.call(&server(), Linger(0), PATIENCE).await, Ok(0));
        client(endpoint).await;
        Ok(())
    });
    simulation.run().unwrap();
}

fn ask(endpoint: &Endpoint, millis: u64, factor: u32) -> Call<Linger> {
    endpoint.ask(&server(), &Linger(millis), Patience { slack: Duration::ZERO, factor }, PATIENCE)
}

#[test]
fn all_calls_to_a_silent_peer_are_soon_slow_after_one_ping_and_may_still_be_answered() {
    simulate_lingering(async |endpoint| {
        turmoil::hold("client", "server");
        let (delay, writes) = (endpoint.hedge_delay(), metric(&endpoint, "weir_net_writes_total"));
        let mut calls = Vec::from_iter((0..1000).map(|_| ask(&endpoint, 0, 16)));
        for call in &mut calls {
            assert_eq!((call.reply_or_slow().await, call.slow()), (Ok(None), Some(Slow::Silent)));
            assert!((delay..2 * delay).contains(&call.took()), "{:?}", call.took());
        }
        assert_eq!(metric(&endpoint, "weir_net_writes_total"), writes + 2);
        turmoil::release("client", "server");
        for call in &mut calls {
            assert_eq!(call.reply_or_slow().await, Ok(Some(0)));
        }
    });
}

#[test]
fn a_peer_that_answers_its_ping_gets_more_time_for_a_costly_call() {
    simulate_lingering(async |endpoint| {
        let delay = endpoint.hedge_delay();
        let (mut plain, mut patient) = (ask(&endpoint, 200, 1), ask(&endpoint, 200, 16));
        assert_eq!((plain.reply_or_slow().await, plain.slow()), (Ok(None), Some(Slow::Late)));
        assert!((delay..2 * delay).contains(&plain.took()), "{:?}", plain.took());
        assert_eq!(patient.reply_or_slow().await, Ok(Some(200)));
    });
}

/// Makes a call each millisecond for a second, which the server takes so many `millis` to answer. Gives the node's writes.
async fn keep_calling(endpoint: &Endpoint, millis: u64, busy: f32) -> u32 {
    let (before, mut calls) = (metric(endpoint, "weir_net_writes_total"), Vec::new());
    for _ in 0..1000 {
        endpoint.note_load(busy, 40);
        calls.push(ask(endpoint, millis, 16));
        sleep(Duration::from_millis(1)).await;
    }
    futures::future::try_join_all(calls).await.unwrap();
    metric(endpoint, "weir_net_writes_total") - before
}

#[test]
fn a_busy_node_spaces_its_sends_only_as_far_as_its_pings_wait_anyway() {
    simulate_lingering_at(Duration::from_millis(10), async |endpoint| {
        let counts = [keep_calling(&endpoint, 0, 0.1).await, keep_calling(&endpoint, 0, 1.0).await];
        assert!(counts[0] >= 1000 && counts[1] < 150, "{counts:?}");
    });
    simulate_lingering(async |endpoint| {
        keep_calling(&endpoint, 20, 1.0).await;
        let writes = keep_calling(&endpoint, 20, 1.0).await;
        assert!(writes > 300, "{writes}: the server's own time is no reason to wait");
    });
}

#[test]
fn a_peer_that_stalls_is_soon_found_silent_however_long_its_calls_usually_take() {
    simulate_lingering(async |endpoint| {
        keep_calling(&endpoint, 100, 0.1).await;
        let mut costly = ask(&endpoint, 100, 16);
        assert_eq!(costly.reply_or_slow().await, Ok(Some(100)));
        turmoil::hold("client", "server");
        let mut call = ask(&endpoint, 100, 16);
        assert_eq!((call.reply_or_slow().await, call.slow()), (Ok(None), Some(Slow::Silent)));
        assert!(call.took() < endpoint.hedge_delay() / 8, "{:?}", call.took());
    });
}

#[test]
fn few_calls_are_told_that_they_are_late() {
    simulate_lingering(async |endpoint| {
        let mut late = 0;
        for mut call in Vec::from_iter((0..1000).map(|_| ask(&endpoint, 40, 1))) {
            late += u32::from(call.reply_or_slow().await.unwrap().is_none());
        }
        assert!((1..100).contains(&late), "{late}");
    });
}

#[test]
fn a_reply_that_is_taken_late_says_how_long_it_took_and_one_that_is_abandoned_ends_no_other_call() {
    simulate_lingering(async |endpoint| {
        drop(ask(&endpoint, 3, 1));
        let mut call = ask(&endpoint, 5, 1);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(call.reply_or_slow().await, Ok(Some(5)));
        assert!(call.took() < endpoint.hedge_delay(), "{:?}", call.took());
    });
}

/// Makes so many calls at once, on so many threads. Gives the server's writes, and the tasks that were started meanwhile.
fn call_together(calls: usize, threads: usize) -> (u32, u64) {
    let runtime = |threads| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(threads).enable_all().build().unwrap()
    };
    let (serving, asking) = (runtime(threads), runtime(1));
    let server = serving.block_on(async {
        loop {
            let free = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
            let address = Address::from(free.to_string());
            if let Ok(server) = Endpoint::bind(Host::real(), &address, address.clone()).await {
                server.serve_promptly(linger);
                break server;
            }
        }
    });
    let (home, tasks) = (server.clone(), serving.metrics());
    let counts = move || (metric(&home, "weir_net_writes_total"), tasks.spawned_tasks_count());
    let work = asking.spawn(async move {
        let endpoint = Endpoint::client(Host::real());
        let send = || endpoint.send(server.address(), &Linger(0), PATIENCE);
        assert_eq!(send().await, Ok(0));
        let before = counts();
        for call in Vec::from_iter((0..calls).map(|_| send())) {
            assert_eq!(call.await, Ok(0));
        }
        (counts().0 - before.0, counts().1 - before.1)
    });
    asking.block_on(work).unwrap()
}

#[test]
fn requests_that_come_together_get_one_write_and_no_task_unless_they_are_enough_to_share() {
    assert_eq!(call_together(100, 1), (1, 0));
    assert_eq!(call_together(10, 4), (1, 0));
    let (writes, tasks) = call_together(100, 4);
    assert!((3..=6).contains(&tasks) && u64::from(writes) <= tasks + 1, "{writes} and {tasks}");
}
