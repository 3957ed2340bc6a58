//! How a voter that stops on purpose can start again while one of the other two is away.
//!
//! [Recovery](super::recovery) needs everyone because a voter cannot tell its disk from an older copy. But one that is
//! about to stop can arrange to be told. It asks one other voter, its *witness*, for a random token. It stops Raft, so
//! that it promises nothing more, and writes the token after all that it has promised. Then it tells the witness so.
//! If its next life finds the token on its disk, and the witness confirms it, it goes on as if it had been paused.
//! If both others take part it leaves no token, since its [receipt](super::receipt) alone will then do with either of them.
//!
//! That is safe if no other life has taken part in between, since a disk with the token has every promise of the life
//! that wrote it. A life can come to take part in four ways, and after each the witness confirms the token to no other:
//!
//! - **By this token.** There is only one witness, and it confirms a token only to the first life that asks.
//! - **By a survey.** With three seats that needs the witness's answer, and the survey's question is that same request.
//!   Nor can the witness lose its seat meanwhile: no seat is vacant at a farewell, and the third voter is no majority.
//! - **By its receipt.** The receipt records the farewell before the witness is told of it. So that needs the witness's answer too,
//!   or else goes [by the workers](super::recovery::go_betweens), as the token then does.
//! - **By force,** without the witness. Its disk may be any, and need not show that there is a token. So whoever is
//!   forced past a voter that could be a witness waits until every token has [lapsed](LIFETIME).
//!
//! A token is issued while the old life still runs, and any question from a later one voids it, so no late message can
//! bring it back. A witness keeps it in memory only. Whatever is lost or forgotten, the voter merely recovers as usual.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use weir_net::{Address, Request};

use super::record::Record;
use super::recovery::witnesses::{LIFETIME, Testimony, Visitor};
use super::standing::Standing;
use super::{Member, Shared};
use crate::freshness::Moment;

/// Only a voter of so many says farewell.
const SEATS: usize = 3;
pub(super) const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// What a voter writes last, before it stops.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Farewell {
    pub witness: Address,
    pub token: u64,
}

/// Asks a voter that takes part for a token, for the sender that is named.
#[derive(Serialize, Deserialize)]
struct AskToken(Address);

impl Request for AskToken {
    const METHOD: &'static str = "log.ask_token";
    const CONTROL: bool = true;
    type Reply = Option<u64>;
}

/// Tells a voter that it is the witness, and that the sender has stopped with this token.
#[derive(Serialize, Deserialize)]
struct Leave(Address, u64);

impl Request for Leave {
    const METHOD: &'static str = "log.leave";
    const CONTROL: bool = true;
    type Reply = ();
}

/// Asks a witness how long ago it issued its last token to this voter.
#[derive(Serialize, Deserialize)]
struct AskTokenAge(Address);

impl Request for AskTokenAge {
    const METHOD: &'static str = "log.token_age";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Option<Duration>;
}

/// The question of a survey. The reply has the token of the sender's farewell, if that holds for this life.
#[derive(Serialize, Deserialize)]
pub(super) struct Survey {
    pub voter: Address,
    /// Drawn at random at each start.
    pub life: u64,
}

impl Request for Survey {
    const METHOD: &'static str = "log.survey";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = (Standing, Option<u64>);
}

/// A [`Survey`] from a voter in this line. One of release 0.3 refuses it, and is then sent that alone.
#[derive(Serialize, Deserialize)]
pub(super) struct VisitVoter(pub Survey, pub u64);

impl Request for VisitVoter {
    const METHOD: &'static str = "log.visit_voter";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = (<Survey as Request>::Reply, Testimony);
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Issued,
    Left,
    /// By the life with this number.
    Claimed(u64),
}

/// The last token that a witness has issued to each voter.
#[derive(Default)]
pub struct Tokens(BTreeMap<Address, IssuedToken>);

struct IssuedToken {
    token: u64,
    at: Moment,
    stage: Stage,
    /// The workers that have [resigned](super::resignation) for it.
    resigned: BTreeSet<Address>,
}

impl Tokens {
    fn issue(&mut self, voter: Address, token: u64, now: Moment) {
        self.0.insert(
            voter,
            IssuedToken { token, at: now, stage: Stage::Issued, resigned: BTreeSet::new() },
        );
    }

    fn note_left(&mut self, voter: &Address, token: u64) {
        if let Some(issued) = self.0.get_mut(voter)
            && (issued.token, issued.stage) == (token, Stage::Issued)
        {
            issued.stage = Stage::Left;
        }
    }

    fn claim(&mut self, voter: &Address, life: u64, now: Moment) -> Option<u64> {
        let issued @ IssuedToken { token, at, stage, .. } = self.0.remove(voter)?;
        let is_due = stage == Stage::Left || stage == Stage::Claimed(life);
        (is_due && at.age(now) < LIFETIME).then(|| {
            // The reply may be lost.
            self.0.insert(voter.clone(), IssuedToken { stage: Stage::Claimed(life), ..issued });
            token
        })
    }

    /// Those that still count, each with its voter and its age.
    pub fn list(&self, now: Moment) -> Vec<(Address, u64, Duration)> {
        let all = self.0.iter().map(|(voter, it)| (voter.clone(), it.token, it.at.age(now)));
        all.filter(|(.., age)| *age < LIFETIME).collect()
    }

    pub fn resigned(&mut self, token: u64) -> Option<&mut BTreeSet<Address>> {
        Some(&mut self.0.values_mut().find(|it| it.token == token)?.resigned)
    }
}

impl Farewell {
    /// Whether this answer to a survey shows that no other life has followed the one that wrote it.
    pub fn is_confirmed_by(&self, voter: &Address, token: Option<u64>) -> bool {
        self.witness == *voter && token == Some(self.token)
    }
}

impl Shared {
    pub(super) fn serve_farewells(self: &Arc<Self>) {
        self.serve(|witness, AskToken(voter)| async move {
            witness.member().and(witness.voters().seat_of(&voter))?;
            let token = witness.host.random();
            witness.tokens.lock().issue(voter, token, Moment::now(&witness.host));
            Some(token)
        });
        self.serve(|witness, Leave(voter, token)| async move {
            witness.tokens.lock().note_left(&voter, token);
        });
        self.serve(|witness, AskTokenAge(voter)| async move {
            let issued_at = witness.tokens.lock().0.get(&voter)?.at;
            Some(issued_at.age(Moment::now(&witness.host)))
        });
        // A life that keeps no receipt is a line by itself.
        self.serve(
            |witness, survey @ Survey { life, .. }| async move { witness.answer(survey, life) },
        );
        self.serve(|witness, VisitVoter(survey, line)| async move {
            (witness.answer(survey, line), witness.receipts.testify(witness.member().is_some()))
        });
    }

    fn answer(&self, Survey { voter, life }: Survey, line: u64) -> (Standing, Option<u64>) {
        let token = self.tokens.lock().claim(&voter, life, Moment::now(&self.host));
        self.receipts.note_visit(Visitor { voter, line });
        (self.standing(), token.filter(|_| !self.has_diverged()))
    }

    /// A moment, and how long before that at most the farewell on its disk was begun, if the witness says.
    pub(super) async fn start_of_farewell(&self) -> Option<(Moment, Duration)> {
        let witness = self.storage.contents().farewell.as_ref()?.witness.clone();
        let question = AskTokenAge(self.endpoint.address().clone());
        let asked = Moment::now(&self.host);
        Some((asked, self.endpoint.call(&witness, question, CALL_TIMEOUT).await.ok()??))
    }

    /// Whether a farewell would hold, by this voter's log.
    pub(super) fn can_say_farewell(&self) -> bool {
        let voters = self.voters();
        self.member().is_some() && voters.seats().len() == SEATS && voters.heir().is_none()
    }

    /// Stops Raft for good, and leaves word of that with a witness if only one other voter takes part.
    pub(super) async fn say_farewell(&self, member: &Member) -> Option<()> {
        member.raft.shutdown().await.ok()?;
        // The roster may have changed up to that moment.
        self.can_say_farewell().then_some(())?;
        let (voters, me) = (self.voters(), self.endpoint.address());
        let asks = voters.seats().iter().filter(|voter| *voter != me).map(async |witness| {
            let token = self.endpoint.call(witness, AskToken(me.clone()), CALL_TIMEOUT).await;
            Some((witness, token.ok()??))
        });
        let [(witness, token)] = Vec::from_iter(join_all(asks).await.into_iter().flatten())[..]
        else {
            return None;
        };
        self.storage.write(Record::Farewell(Some(Farewell { witness: witness.clone(), token })));
        self.storage.flush().await;
        self.endpoint.call(witness, Leave(me.clone(), token), CALL_TIMEOUT).await.ok()
    }
}

#[test]
fn a_token_is_confirmed_to_the_first_life_alone_and_not_for_long() {
    let (voter, now) = (&Address::from("v:1"), Moment::ZERO);
    let issued = || {
        let mut tokens = Tokens::default();
        tokens.issue(voter.clone(), 7, now);
        tokens
    };
    let mut tokens = issued();
    tokens.note_left(voter, 7);
    let claims = [1, 1, 2, 1].map(|life| tokens.claim(voter, life, now));
    assert_eq!(claims, [Some(7), Some(7), None, None]);

    // Word of the farewell comes only after the next life has asked, or comes twice.
    for times in [0, 1] {
        let mut tokens = issued();
        (0..times).for_each(|_| tokens.note_left(voter, 7));
        tokens.claim(voter, 1, now);
        tokens.note_left(voter, 7);
        assert_eq!(tokens.claim(voter, 2, now), None);
    }

    for late in [now.plus(LIFETIME), now.after_stop(LIFETIME)] {
        let mut tokens = issued();
        tokens.note_left(voter, 7);
        assert_eq!(tokens.claim(voter, 1, late), None);
    }
}
