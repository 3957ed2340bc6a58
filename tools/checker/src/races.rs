//! Races beside the rounds, between the ways of writing that each keep constraints by means of their own:
//! updates that the leader redoes, staged `COPY`, deferred foreign keys, and writes in a `WITH`.
//!
//! A race is a row with a tally, and its claims, of which a partial unique index lets one hold it. A few
//! runners set off together. What they are told, and every later read, must follow from one order of them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::client::Run;
use crate::connection::{Connect, Connection, Failure, Outcome};
use crate::model::{Reply, Rows};
use crate::report::Kind;

const RUNNERS: i64 = 4;
/// Each claim, and each tally as that of the runner -1.
pub const RESULTS: &str = "SELECT id AS race, -1::bigint AS runner, tally AS n FROM races \
                           UNION ALL SELECT race, runner, holds FROM claims";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    /// Adds to the tally, and founds the race again if it is gone.
    Cheer,
    /// Adds to the tally unless that has been done.
    CheerFirst,
    Claim,
    /// Claims by a staged `COPY`, along with a claim that does not hold.
    Load,
    /// Claims, and only then makes sure that the race exists.
    ClaimEarly,
    /// Has the founder's claim hold.
    Promote,
    /// Ends the hold, and adds to the tally if there was one, in one statement.
    Release,
    /// Deletes the race, and only then the founder's claim.
    Cancel,
}

const MOVES: [Move; 10] = {
    use Move::*;
    [Cheer, Cheer, CheerFirst, Claim, Load, Load, ClaimEarly, Promote, Release, Cancel]
};

/// What a runner was told.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Told {
    Done,
    /// That it would break a constraint.
    Barred,
    Nothing,
}

/// A runner's number, its move and its answer. One that was told of no effect is left out.
type Entrant = (i64, Move, Told);

#[derive(Clone)]
struct State {
    tally: Option<i64>,
    /// Whether each runner's claim holds. The founder is runner 0.
    claims: BTreeMap<i64, bool>,
}

impl State {
    fn founded() -> State {
        State { tally: Some(0), claims: [(0, false)].into() }
    }

    /// The state after a move, unless that breaks a constraint.
    fn after(&self, runner: i64, step: Move) -> Option<State> {
        let State { mut tally, mut claims } = self.clone();
        match step {
            Move::Cheer => tally = Some(tally.unwrap_or(0) + 1),
            Move::CheerFirst => tally = tally.map(|tally| if tally == 0 { 10 } else { tally }),
            Move::Claim => claims.extend([(runner, true)]),
            Move::Load => claims.extend([(runner, true), (runner + RUNNERS, false)]),
            Move::ClaimEarly => {
                claims.insert(runner, true);
                tally.get_or_insert(0);
            }
            Move::Promote => claims.get_mut(&0).into_iter().for_each(|holds| *holds = true),
            Move::Release => {
                let released = claims.values_mut().map(std::mem::take).filter(|&held| held).count();
                tally = tally.map(|tally| tally + 100 * released as i64);
            }
            Move::Cancel => {
                claims.remove(&0);
                tally = None;
            }
        }
        let holders = claims.values().filter(|&&holds| holds).count();
        (holders <= 1 && (tally.is_some() || claims.is_empty())).then_some(State { tally, claims })
    }

    /// Adds to `results` what each order of `entrants` that explains their answers would leave.
    fn explore(&self, entrants: &[Entrant], results: &mut BTreeSet<Rows>) {
        if entrants.iter().all(|&(_, _, told)| told == Told::Nothing) {
            let tally = self.tally.map(|tally| vec![-1, tally]);
            let claims = self.claims.iter().map(|(&runner, &holds)| vec![runner, holds.into()]);
            results.insert(tally.into_iter().chain(claims).collect());
        }
        for (at, &(runner, step, told)) in entrants.iter().enumerate() {
            let others = [&entrants[..at], &entrants[at + 1..]].concat();
            match (self.after(runner, step), told) {
                (Some(next), Told::Done | Told::Nothing) => next.explore(&others, results),
                (None, Told::Barred) => self.explore(&others, results),
                _ => {}
            }
        }
    }
}

fn allows(entrants: &[Entrant], rows: &Rows) -> bool {
    let mut results = BTreeSet::new();
    State::founded().explore(entrants, &mut results);
    results.contains(rows)
}

impl Move {
    async fn make(self, connection: &Connection, race: i64, runner: i64) -> Outcome {
        let claim = format!("INSERT INTO claims VALUES ({runner}, {race}, 1)");
        let founder = format!("runner = 0 AND race = {race}");
        let text = match self {
            Move::Cheer => format!(
                "INSERT INTO races VALUES ({race}, 1) \
                 ON CONFLICT (id) DO UPDATE SET tally = races.tally + 1"
            ),
            Move::CheerFirst => {
                format!("UPDATE races SET tally = tally + 10 WHERE id = {race} AND tally = 0")
            }
            Move::Claim => claim,
            Move::Load => {
                let lines = format!("{runner}\t{race}\t1\n{}\t{race}\t0\n", runner + RUNNERS);
                return connection.copy("COPY claims FROM STDIN", lines).await;
            }
            Move::ClaimEarly => format!(
                "BEGIN; {claim}; INSERT INTO races VALUES ({race}, 0) ON CONFLICT DO NOTHING; COMMIT"
            ),
            Move::Promote => format!("UPDATE claims SET holds = 1 WHERE {founder}"),
            Move::Release => format!(
                "WITH released AS \
                 (UPDATE claims SET holds = 0 WHERE race = {race} AND holds = 1 RETURNING runner) \
                 UPDATE races SET tally = tally + 100 * (SELECT count(*) FROM released) \
                 WHERE id = {race}"
            ),
            Move::Cancel => format!(
                "BEGIN; DELETE FROM races WHERE id = {race}; DELETE FROM claims WHERE {founder}; COMMIT"
            ),
        };
        connection.command(&text).await
    }

    /// What `outcome` tells its runner, unless the move is known to have had no effect.
    fn interpret(self, outcome: Outcome) -> Result<Option<Told>, Outcome> {
        Ok(Some(match outcome {
            Ok(Reply::Rows(_)) => Told::Done,
            Ok(Reply::Duplicate) => Told::Barred,
            Err(Failure::Other(error)) if error.starts_with("23503") => Told::Barred,
            Err(Failure::Unknown) => Told::Nothing,
            Err(Failure::Refused(_)) => return Ok(None),
            Err(Failure::Conflict(_)) if matches!(self, Move::ClaimEarly | Move::Cancel) => {
                return Ok(None);
            }
            other => return Err(other),
        }))
    }
}

/// The entrants of each race, unless it is not known to have been founded.
#[derive(Default)]
pub struct Races(RefCell<Vec<Option<Vec<Entrant>>>>);

impl Races {
    /// The statements that create them. Each may be run again.
    pub fn schema() -> [String; 4] {
        [
            "CREATE TABLE IF NOT EXISTS races (id bigint PRIMARY KEY, tally bigint NOT NULL)"
                .into(),
            "CREATE TABLE IF NOT EXISTS claims (runner bigint, \
             race bigint REFERENCES races DEFERRABLE INITIALLY DEFERRED, \
             holds bigint NOT NULL, PRIMARY KEY (runner, race))"
                .into(),
            "CREATE UNIQUE INDEX IF NOT EXISTS one_holder ON claims (race) WHERE holds = 1".into(),
            format!(
                "CREATE MATERIALIZED VIEW IF NOT EXISTS results WITH (key = 'race') AS {RESULTS}"
            ),
        ]
    }

    /// Holds a race, and then reads its results and those of an earlier one. One at a time.
    pub async fn hold_one<C: Connect>(&self, run: &Run<C>, timeout: Duration) {
        let Some(judge) = prepare(run, timeout, "SET weir.consistency = 'strict'").await else {
            return;
        };
        let (mut rng, race) = (run.fork_rng(), self.0.borrow().len());
        self.0.borrow_mut().push(None);
        let found = format!(
            "WITH founder AS (INSERT INTO claims VALUES (0, {race}, 0)) \
             INSERT INTO races VALUES ({race}, 0)"
        );
        match judge.command(&found).await {
            Ok(reply) if reply == Reply::count(1) => self.0.borrow_mut()[race] = Some(Vec::new()),
            Err(Failure::Unknown | Failure::Refused(_)) => return,
            other => return run.violated(Kind::UnexpectedError, format!("{other:?} for {found}")),
        }
        // This leaves the key held, and its rows cached, for the race to make stale.
        self.read(run, &judge, race).await;

        let runners = (0..RUNNERS).map(|_| prepare(run, timeout, "SET weir.copy = 'staged'"));
        let runners = join_all(runners).await.into_iter().flatten().zip(1..);
        let (began, loser) = (Instant::now(), Cell::new(None));
        let enter = async |((connection, runner), step): ((Connection, i64), Move)| {
            let outcome = step.make(&connection, race as i64, runner).await;
            if matches!(outcome, Err(Failure::Conflict(_))) {
                loser.set(Some(step));
            }
            let told = step.interpret(outcome);
            let report = |e| run.violated(Kind::UnexpectedError, format!("{e:?} for {step:?}"));
            Some((runner, step, told.map_err(report).ok()??))
        };
        let moves = MOVES.choose_multiple(&mut rng, RUNNERS as usize).copied();
        let entrants = join_all(runners.zip(moves).map(enter)).await;
        let entrants = entrants.into_iter().flatten().collect_vec();
        if let Some(step) = loser.get()
            && entrants.iter().all(|&(_, _, told)| told == Told::Barred)
        {
            let detail = format!("40001 for {step:?}, and no winner among {entrants:?}");
            run.mishaps.note(began, Kind::NoCause, detail);
        }
        self.0.borrow_mut()[race] = Some(entrants);
        self.read(run, &judge, race).await;
        self.read(run, &judge, rng.random_range(0..=race)).await;
    }

    async fn read<C: Connect>(&self, run: &Run<C>, connection: &Connection, race: usize) {
        let is_one_off = run.fork_rng().random_ratio(1, 4);
        let from = if is_one_off { &format!("({RESULTS}) once") } else { "results" };
        let select = format!("SELECT runner, n FROM {from} WHERE race = {race}");
        let verdict = match connection.command(&select).await {
            Ok(Reply::Rows(rows)) => self.judge(race, &rows),
            Err(Failure::Unknown | Failure::Refused(_)) => return,
            other => Err(format!("{other:?}")),
        };
        match verdict {
            Ok(()) => run.count(|counts| &mut counts.reads),
            Err(detail) => run.violated(Kind::WrongAnswer, format!("{detail}, for {select}")),
        }
    }

    /// Judges the answer to [`RESULTS`].
    pub fn judge_all(&self, rows: Rows) -> Result<(), String> {
        let by_race = rows.into_iter().map(|row| (row[0], row[1..].to_vec())).into_group_map();
        (0..self.0.borrow().len())
            .try_for_each(|race| self.judge(race, by_race.get(&(race as i64)).unwrap_or(&vec![])))
    }

    fn judge(&self, race: usize, rows: &Rows) -> Result<(), String> {
        let entrants = &self.0.borrow()[race];
        let is_right = match entrants {
            Some(entrants) => allows(entrants, rows),
            None => rows.is_empty() || allows(&[], rows),
        };
        is_right.then_some(()).ok_or_else(|| format!("race {race} is {rows:?} after {entrants:?}"))
    }
}

async fn prepare<C: Connect>(run: &Run<C>, timeout: Duration, setting: &str) -> Option<Connection> {
    let connection = run.connect(None, timeout).await?;
    connection.command(setting).await.ok().map(|_| connection)
}

#[test]
fn each_broken_promise_is_told_from_its_legal_twin() {
    use {Move::*, Told::*};
    let passes = |moves: &[(Move, Told)], rows: &[[i64; 2]]| {
        let entrants = moves.iter().zip(1..).map(|(&(step, told), runner)| (runner, step, told));
        allows(&entrants.collect_vec(), &rows.iter().map(Vec::from).collect())
    };
    let cheers = [(Cheer, Done), (CheerFirst, Done)];
    assert!(passes(&cheers, &[[-1, 11], [0, 0]]) && passes(&cheers, &[[-1, 1], [0, 0]]));
    assert!(!passes(&cheers, &[[-1, 10], [0, 0]]), "a lost update");

    let loaded = [[-1, 0], [0, 0], [1, 1], [5, 0]];
    assert!(passes(&[(Load, Done), (Promote, Barred)], &loaded));
    assert!(passes(&[(Load, Nothing)], &loaded) && passes(&[(Load, Nothing)], &loaded[..2]));
    assert!(!passes(&[(Load, Nothing)], &loaded[..3]), "half a load");
    assert!(!passes(&[(Load, Done)], &loaded[..2]), "a lost load");
    assert!(!passes(&[(Load, Barred)], &loaded[..2]), "an error without a cause");
    assert!(!passes(&[(Load, Done), (Promote, Done)], &[[-1, 0], [0, 1], [1, 1], [5, 0]]));
    assert!(!passes(&[(Load, Done), (Cancel, Done)], &loaded[2..]), "orphans");
}
