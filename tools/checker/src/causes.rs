//! Every error needs a cause: a fault, or for `40001` a rival.
//!
//! Only whoever harms the cluster knows when it has been [calm](Connect::calm), and may know that
//! only a little later. So what needs a fault is noted as a *mishap*, and judged then.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::connection::Connect;
use crate::report::Kind;

/// How long a calm cluster may take over a statement, after its client has given up.
const HANG: Duration = Duration::from_secs(30);
/// How long a write is remembered as a rival. No block lasts as long in a calm cluster.
const RIVALRY: Duration = Duration::from_secs(60);

struct Mishap {
    /// A fault at any moment of this excuses it.
    time: Range<Instant>,
    kind: Kind,
    detail: String,
}

/// A statement whose client has given up, and whose reply is still awaited.
struct Straggler {
    since: Instant,
    worker: usize,
    text: String,
    reply: JoinHandle<()>,
}

#[derive(Default)]
struct Unjudged {
    mishaps: Vec<Mishap>,
    stragglers: Vec<Straggler>,
    first_refusal: Option<String>,
}

/// The mishaps of all connections. Clones are the same list.
#[derive(Clone, Default)]
pub struct Mishaps(Rc<RefCell<Unjudged>>);

impl Mishaps {
    /// Notes a violation of this `kind`, unless there has been a fault `since` then.
    pub fn note(&self, since: Instant, kind: Kind, detail: String) {
        self.0.borrow_mut().mishaps.push(Mishap { time: since..Instant::now(), kind, detail });
    }

    pub fn note_refusal(&self, since: Instant, detail: String) {
        self.0.borrow_mut().first_refusal.get_or_insert_with(|| detail.clone());
        self.note(since, Kind::NoCause, detail);
    }

    /// The first `57P03` since this was last asked, whatever its cause.
    pub fn take_refusal(&self) -> Option<String> {
        self.0.borrow_mut().first_refusal.take()
    }

    /// Demands that the task `reply` end, once the cluster is calm.
    pub fn follow(&self, worker: usize, text: &str, reply: JoinHandle<()>) {
        let straggler = Straggler { since: Instant::now(), worker, text: text.to_owned(), reply };
        self.0.borrow_mut().stragglers.push(straggler);
    }

    /// How many statements are still unanswered, whose clients gave up before the present calm.
    pub fn left_over(&self, cluster: &impl Connect) -> usize {
        let calm = cluster.calm();
        let is_old = |it: &&Straggler| calm.as_ref().is_none_or(|calm| it.since < calm.start);
        self.0.borrow().stragglers.iter().filter(is_old).count()
    }

    /// Forgets what a fault excuses, and gives what is now known to have had none.
    pub fn judge(&self, cluster: &impl Connect) -> Vec<(Kind, String)> {
        let Unjudged { mishaps, stragglers, .. } = &mut *self.0.borrow_mut();
        let (calm, workers) = (cluster.calm(), cluster.workers());
        // A machine that is gone for good may not even have closed its connections.
        let is_over = |it: &mut Straggler| it.reply.is_finished() || !workers.contains(&it.worker);
        stragglers.extract_if(.., is_over).for_each(|straggler| straggler.reply.abort());
        let Some(calm) = calm else {
            mishaps.clear();
            return Vec::new();
        };
        mishaps.retain(|mishap| calm.start <= mishap.time.start);
        let causeless = mishaps.extract_if(.., |mishap| mishap.time.end <= calm.end);
        let causeless = causeless.map(|it| (it.kind, format!("{}, with no fault", it.detail)));
        let hung = stragglers.extract_if(.., |it| it.since.max(calm.start) + HANG <= calm.end);
        let hung = hung.map(|Straggler { worker, text, .. }| {
            (Kind::NoCause, format!("worker {worker} never answers {text}"))
        });
        causeless.chain(hung).collect()
    }
}

/// A write to the rounds' tables that took effect, or may have.
struct Rival {
    round: i64,
    session: u64,
    /// `None` while it is in flight.
    ended: Option<Instant>,
}

impl Rival {
    fn is_within(&self, span: Duration) -> bool {
        self.ended.is_none_or(|ended| ended.elapsed() <= span)
    }
}

/// The recent writes of all rounds.
#[derive(Default)]
pub struct Rivals(RefCell<Vec<Rival>>);

impl Rivals {
    /// Notes that a session is about to send some writes, or a `COMMIT`.
    pub fn begin(&self, round: i64, session: u64) {
        let mut all = self.0.borrow_mut();
        all.retain(|rival| rival.ended.is_none_or(|ended| ended.elapsed() < RIVALRY));
        all.push(Rival { round, session, ended: None });
    }

    /// Notes their end. One that `is_in_doubt` may yet commit.
    pub fn end(&self, session: u64, may_have_effect: bool, is_in_doubt: bool) {
        let mut all = self.0.borrow_mut();
        let at = all.iter().rposition(|rival| rival.session == session).expect("it has begun");
        all[at].ended = Some(Instant::now() + if is_in_doubt { HANG } else { Duration::ZERO });
        if !may_have_effect {
            all.remove(at);
        }
    }

    /// Whether a write may have taken effect in the last `span`, in this `round` or else in any.
    pub fn has_any(&self, round: Option<i64>, span: Duration) -> bool {
        let is_of_round = |rival: &Rival| round.is_none_or(|round| round == rival.round);
        self.0.borrow().iter().any(|rival| is_of_round(rival) && rival.is_within(span))
    }

    /// Whether there has been one in this `round` that was not of `session`.
    pub fn has_other(&self, round: i64, session: u64, span: Duration) -> bool {
        self.0
            .borrow()
            .iter()
            .any(|it| it.round == round && it.session != session && it.is_within(span))
    }
}

#[tokio::test(start_paused = true)]
async fn a_rival_is_a_recent_write_that_may_have_taken_effect() {
    let (rivals, second) = (Rivals::default(), Duration::from_secs(1));
    rivals.begin(7, 0);
    assert!(rivals.has_any(Some(7), second) && !rivals.has_any(Some(8), second));
    rivals.end(0, false, false);
    assert!(!rivals.has_any(None, second));
    for (session, is_in_doubt) in [(1, false), (2, true)] {
        rivals.begin(7, session);
        rivals.end(session, true, is_in_doubt);
        tokio::time::sleep(2 * second).await;
        assert!(rivals.has_any(None, 2 * second));
        assert_eq!(rivals.has_any(None, second), is_in_doubt);
    }
}
