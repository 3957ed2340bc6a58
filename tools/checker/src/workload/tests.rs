//! How long a worker may take to come back when a run settles. The clock is simulated.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

use super::*;

/// A cluster of one worker, which refuses connections until this time.
struct DownUntil(Instant);

impl Connect for DownUntil {
    type Stream = DuplexStream;

    fn workers(&self) -> Vec<usize> {
        vec![0]
    }

    async fn connect(&self, _: usize) -> io::Result<DuplexStream> {
        if Instant::now() < self.0 {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let (ours, theirs) = duplex(1 << 16);
        tokio::spawn(serve_no_rows(theirs));
        Ok(ours)
    }
}

/// Answers every simple query with no rows. It refuses to prepare, so clients send only those.
async fn serve_no_rows(mut socket: DuplexStream) -> io::Result<()> {
    // The startup message has no tag.
    let mut tag = None;
    loop {
        let mut body = vec![0; socket.read_u32().await? as usize - 4];
        socket.read_exact(&mut body).await?;
        let ready: (u8, &[u8]) = (b'Z', b"I");
        let replies: &[(u8, &[u8])] = match tag {
            None => &[(b'R', &[0; 4]), ready],
            Some(b'Q') => &[(b'T', &[0; 2]), (b'C', b"SELECT 0\0"), ready],
            Some(b'S') => &[(b'E', b"SERROR\0C0A000\0Mrefused\0\0"), ready],
            Some(_) => &[],
        };
        for (tag, body) in replies {
            socket.write_u8(*tag).await?;
            socket.write_u32(body.len() as u32 + 4).await?;
            socket.write_all(body).await?;
        }
        tag = Some(socket.read_u8().await?);
    }
}

/// The violations of a worker that is down for `outage`, and whose turn comes long after that.
async fn violations_of_late_survey(outage: Duration, is_first: bool) -> Vec<Kind> {
    let workload = Workload::new(DownUntil(Instant::now() + outage), Config::new(0));
    let (group, turns) = (&workload.groups[0], Semaphore::new(0));
    group.kept.borrow_mut().push(History { round: 1, events: Vec::new() });
    let others = async {
        sleep(workload.config.patience * 3).await;
        turns.add_permits(1);
    };
    join(workload.settle_group(group, &turns, &Cell::new(is_first)), others).await;
    workload.report().violations.iter().map(|violation| violation.kind).collect()
}

#[tokio::test(start_paused = true)]
async fn a_worker_gains_no_time_by_being_surveyed_late() {
    let (patience, second) = (Config::new(0).patience, Duration::from_secs(1));
    assert_eq!(violations_of_late_survey(patience - second, false).await, []);
    assert_eq!(violations_of_late_survey(patience + second, false).await, [Kind::NoConvergence]);
}

/// The worker might have been unable, until then, to answer some query that no probe tries.
#[tokio::test(start_paused = true)]
async fn a_run_does_not_pass_unless_every_worker_is_asked_every_query_in_time() {
    assert_eq!(violations_of_late_survey(Duration::ZERO, true).await, [Kind::NoConvergence]);
}
