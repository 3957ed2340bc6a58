//! Calls between two simulated nodes, through crashes and partitions.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};
use weir_net::{Address, CallError, Endpoint, GREETING, Request, sim};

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
fn a_slow_peer_that_answers_pings_is_waited_for() {
    simulate(async |endpoint| assert_eq!(echo(&endpoint, 20_000, b"late").await.unwrap(), b"late"));
}

#[test]
fn a_silent_peer_is_hung_up_on_and_reached_again_later() {
    simulate(async |endpoint| {
        echo(&endpoint, 0, b"").await.unwrap();
        turmoil::partition("client", "server");
        assert!(matches!(echo(&endpoint, 0, b"").await, Err(CallError::Lost(_))));
        assert!(matches!(echo(&endpoint, 0, b"").await, Err(CallError::Unsent(_))));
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
        assert!(String::from_utf8_lossy(&answer).contains("speaks weir/014"));
    });
}
