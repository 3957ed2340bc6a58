use tokio::io::AsyncReadExt;

use super::delivery::SLOW_READER;
use super::*;

/// Others may be waiting in line behind it.
#[tokio::test(start_paused = true)]
async fn work_goes_on_while_its_client_does_not_read() {
    let (socket, _deaf) = tokio::io::duplex(4);
    let mut wire = Wire::new(Box::new(socket), Budget::new(1 << 20).lease());
    wire.output.0.extend_from_slice(b"a reply");
    wire.reply_bytes = wire.output.0.len();
    let mut has_ended = false;
    let work = async {
        tokio::time::sleep(3 * UNWATCHED).await;
        has_ended = true;
        Ok(())
    };
    assert!(timeout(10 * UNWATCHED, wire.watching(work, &Interrupt::default())).await.is_err());
    assert!(has_ended);
}

#[tokio::test]
async fn work_may_end_while_replies_to_a_lost_client_are_being_sent() {
    let (socket, client) = tokio::io::duplex(64);
    drop(client);
    let mut wire = Wire::new(Box::new(socket), Budget::new(1 << 20).lease());
    wire.output.0.extend_from_slice(b"a reply");
    wire.reply_bytes = wire.output.0.len();
    let work = async {
        tokio::task::yield_now().await;
        Ok(7)
    };
    assert_eq!(wire.watching(work, &Interrupt::default()).await, (Ok(7), false));
    assert!(wire.is_broken());
}

#[tokio::test]
async fn buffers_stay_small_until_there_is_room_for_whole_ones() {
    let (budget, (socket, _client)) = (Budget::new(4 * FLUSH_BYTES), tokio::io::duplex(1 << 20));
    let mut wire = Wire::new(Box::new(socket), budget.lease());
    let mut gathered = async || {
        while !wire.is_full() {
            wire.output.0.extend_from_slice(&[0; 64]);
        }
        let bytes = wire.output.0.len();
        wire.flush().await.unwrap();
        bytes
    };
    let others = budget.charge(budget.limit()).unwrap();
    assert!(gathered().await < FLUSH_BYTES / 4);
    assert_eq!([gathered().await, gathered().await], [READ_BYTES; 2]);
    drop(others);
    gathered().await;
    assert_eq!(gathered().await, FLUSH_BYTES);
    assert!(budget.leased() >= FLUSH_BYTES);
}

/// It may be the reply to a batch that has committed.
#[tokio::test(start_paused = true)]
async fn output_that_finds_no_room_is_sent_to_a_client_that_keeps_up() {
    const BYTES: usize = 256 << 10;
    let queue = AdmissionQueue::new(&weir_types::Memory::new(16 * BYTES), BYTES, BYTES);
    let is_sent_after = async |pause: Duration| {
        let (socket, mut client) = tokio::io::duplex(READ_BYTES);
        let mut wire = Wire::new(Box::new(socket), Budget::new(0).lease());
        wire.replies = Some(queue.clone());
        wire.output.0.resize(BYTES, 0);
        let read = async {
            tokio::time::sleep(pause).await;
            client.read_exact(&mut vec![0; BYTES]).await
        };
        let (sent, read) = futures::join!(wire.flush(), read);
        sent.is_ok() && read.is_ok()
    };
    let others = queue.try_enter(BYTES).unwrap();
    assert!(is_sent_after(SLOW_READER).await);
    assert!(!is_sent_after(2 * MAX_STALL).await);
    drop(others);
    assert!(is_sent_after(SLOW_READER).await);
    assert!(queue.try_enter(BYTES).is_some(), "the room has been given back");
}

/// Otherwise a pipeline that never runs dry would have its replies held for ever, or not at all.
#[tokio::test]
async fn replies_are_held_since_the_first_that_has_not_been_sent() {
    let (socket, _client) = tokio::io::duplex(64);
    let mut wire = Wire::new(Box::new(socket), Budget::new(1 << 20).lease());
    let [first, second, third] = [1, 2, 3].map(|ms| Instant::now() + Duration::from_millis(ms));
    let reply = |wire: &mut Wire, now| {
        wire.ready(TransactionStatus::Idle);
        wire.hold_replies(now, Default::default)
    };
    assert_eq!(wire.hold_replies(first, Default::default), None);
    assert_eq!([second, third].map(|now| reply(&mut wire, now)), [Some(second); 2]);
    wire.flush_replies().await.unwrap();
    assert_eq!(reply(&mut wire, third), Some(third));
}
