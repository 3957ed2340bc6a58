//! How long a worker may take to come back when a run settles, and what needs a fault. The clock is simulated.

use std::io;
use std::ops::Range;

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
        tokio::spawn(serve_no_rows(theirs, |_| Some(Duration::ZERO)));
        Ok(ours)
    }
}

/// How long a query takes, by its number on its connection. `None` closes that instead.
type Delay = fn(usize) -> Option<Duration>;

/// Answers every simple query with no rows. It refuses to prepare, so clients send only those.
async fn serve_no_rows(mut socket: DuplexStream, delay: Delay) -> io::Result<()> {
    // The startup message has no tag.
    let (mut tag, mut queries) = (None, 0);
    loop {
        let mut body = vec![0; socket.read_u32().await? as usize - 4];
        socket.read_exact(&mut body).await?;
        if tag == Some(b'Q') {
            let Some(delay) = delay(queries) else { return Ok(()) };
            sleep(delay).await;
            queries += 1;
        }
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

/// A cluster of one worker, which is slow in this way.
struct Slow(Delay);

impl Connect for Slow {
    type Stream = DuplexStream;

    fn workers(&self) -> Vec<usize> {
        vec![0]
    }

    async fn connect(&self, _: usize) -> io::Result<DuplexStream> {
        let (ours, theirs) = duplex(1 << 16);
        tokio::spawn(serve_no_rows(theirs, self.0));
        Ok(ours)
    }
}

async fn violations_of_survey(worker: Slow) -> Vec<Kind> {
    let workload = Workload::new(worker, Config::new(0));
    let mut client = Client::new(&workload.run, Some(0), workload.config.timeout);
    workload.survey(&mut client, 1, Instant::now() + workload.config.patience).await;
    workload.report().violations.iter().map(|violation| violation.kind).collect()
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_stalls_in_every_long_pipeline_fails_its_survey() {
    assert_eq!(violations_of_survey(Slow(|_| Some(Duration::from_millis(100)))).await, []);
    let stalls = Slow(|number| Some(Duration::from_secs(if number < 30 { 0 } else { 10 })));
    assert_eq!(violations_of_survey(stalls).await, [Kind::NoConvergence]);
}

#[tokio::test(start_paused = true)]
async fn a_survey_starts_over_if_its_connection_is_lost() {
    let closes = Slow(|number| (number < 30).then_some(Duration::ZERO));
    assert_eq!(violations_of_survey(closes).await, [Kind::NoConvergence]);
}

/// A cluster of one worker, which is calm from some time on, and has one answer to all but `SET`.
struct Obstinate {
    calm_from: Instant,
    /// A SQLSTATE, or `hang`, or `close`.
    answer: &'static str,
}

impl Connect for Obstinate {
    type Stream = DuplexStream;

    fn workers(&self) -> Vec<usize> {
        vec![0]
    }

    async fn connect(&self, _: usize) -> io::Result<DuplexStream> {
        let (ours, theirs) = duplex(1 << 16);
        tokio::spawn(answer_always(theirs, self.answer));
        Ok(ours)
    }

    fn calm(&self) -> Option<Range<Instant>> {
        (self.calm_from <= Instant::now()).then(|| self.calm_from..Instant::now())
    }
}

async fn answer_always(mut socket: DuplexStream, answer: &str) -> io::Result<()> {
    let error = format!("SERROR\0C{answer}\0Mno\0\0");
    loop {
        let mut body = vec![0; socket.read_u32().await? as usize - 4];
        socket.read_exact(&mut body).await?;
        let reply: (u8, &[u8]) = match answer {
            _ if body.starts_with(&[0, 3]) => (b'R', &[0; 4]),
            _ if [b"SET", b"BEG", b"ROL"].iter().any(|it| body.starts_with(*it)) => {
                (b'C', b"SET\0")
            }
            "hang" => std::future::pending().await,
            "close" => return Ok(()),
            _ => (b'E', error.as_bytes()),
        };
        for (tag, body) in [reply, (b'Z', b"I")] {
            socket.write_u8(tag).await?;
            socket.write_u32(body.len() as u32 + 4).await?;
            socket.write_all(body).await?;
        }
        socket.read_u8().await?;
    }
}

/// The violations of a block that gets `answer`, in a cluster that is calm after so many seconds.
async fn violations_of(answer: &'static str, calm_after_s: u64, has_rival: bool) -> Vec<Kind> {
    let calm_from = Instant::now() + Duration::from_secs(calm_after_s);
    let workload = Workload::new(Obstinate { calm_from, answer }, Config::new(0));
    workload.run.sessions.set(1);
    if has_rival {
        workload.run.rivals.begin(1, 0);
    }
    let then = Box::new(|_: &_| vec![Statement::Open]);
    let block = crate::script::Transaction { reads: Vec::new(), then, commits: true };
    let work = async {
        Client::new(&workload.run, None, workload.config.timeout).transact(1, block).await;
        sleep(Duration::from_secs(60)).await;
    };
    workload.judging(work).await;
    workload.report().violations.iter().map(|violation| violation.kind).collect()
}

#[tokio::test(start_paused = true)]
async fn a_refusal_a_doubt_and_a_lost_connection_each_need_a_fault() {
    for answer in ["57P03", "40003", "close"] {
        assert_eq!(violations_of(answer, 0, true).await, [Kind::NoCause], "{answer}");
        assert_eq!(violations_of(answer, 1, true).await, [], "{answer}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_needs_a_rival_or_a_fault() {
    for answer in ["40001", "40P01"] {
        assert_eq!(violations_of(answer, 0, false).await, [Kind::NoCause]);
        assert_eq!(violations_of(answer, 0, true).await, []);
        assert_eq!(violations_of(answer, 1, false).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_must_end_once_the_faults_have() {
    assert_eq!(violations_of("hang", 20, false).await, [Kind::NoCause]);
    assert_eq!(violations_of("hang", 100, false).await, []);
}
