//! Migrations made under load, and what a read of a migrated view may give at each moment.
//!
//! A view passes through numbered stages: absent, one *edition* after another, dropped. Its rows
//! carry their edition. A read must see a stage no earlier than the last one acknowledged before it
//! was sent, and no later than the last one asked for. Its rows are then checked like any others.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use crate::client::Run;
use crate::connection::{Connect, Failure, Outcome};
use crate::model::{Query, Reply, Shape, Source};
use crate::report::Kind;
use crate::sql;

const ABSENT: i64 = 0;
const DROPPED: i64 = i64::MAX;
/// How many views are remembered, and read. All but the last have been dropped, if that was possible.
const REMEMBERED: usize = 2;
const DDL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
struct View {
    shape: Shape,
    acknowledged: i64,
    requested: i64,
}

/// The newest migrated views, by number.
#[derive(Clone, Debug, Default)]
pub struct Views(BTreeMap<u64, View>);

impl Views {
    pub fn query(&self, rng: &mut StdRng) -> Option<Query> {
        let newest = self.0.iter().next_back().filter(|_| rng.random_ratio(3, 4));
        let (number, view) = newest.or_else(|| self.0.iter().choose(rng))?;
        Some(Query::all(view.shape, Source::Migrated(*number)))
    }

    /// Judges a read that was sent at `self` and answered at `after`, and strips its editions.
    pub fn judge(&self, after: &Views, number: u64, outcome: &mut Outcome) -> Result<(), String> {
        let earliest = self.0.get(&number).map_or(ABSENT, |view| view.acknowledged);
        let latest = after.0.get(&number).map_or(DROPPED, |view| view.requested);
        let seen = match outcome {
            Err(Failure::NoSuchView) if earliest != ABSENT && latest != DROPPED => {
                "none".to_owned()
            }
            Ok(Reply::Rows(rows)) => {
                let editions: Vec<_> = rows.iter_mut().filter_map(Vec::pop).collect();
                let fits =
                    |edition| edition == &editions[0] && (earliest..=latest).contains(edition);
                if earliest != DROPPED && editions.iter().all(fits) {
                    return Ok(());
                }
                format!("{editions:?}")
            }
            _ => return Ok(()),
        };
        Err(format!("view {number} is at a stage in {earliest}..={latest}, but a read saw {seen}"))
    }
}

/// Takes one view through its life, with changes to a table in between.
pub async fn migrate<C: Connect>(
    run: &Run<C>,
    drawn: &[Shape],
    pause: Duration,
    stop: &impl Fn() -> bool,
) {
    let mut rng = run.fork_rng();
    let shape = *Shape::ALL.iter().chain(drawn).choose(&mut rng).expect("there are shapes");
    let number = {
        let views = &mut run.views.borrow_mut().0;
        let number = views.last_key_value().map_or(0, |(number, _)| number + 1);
        views.insert(number, View { shape, acknowledged: ABSENT, requested: ABSENT });
        if views.len() > REMEMBERED {
            views.pop_first();
        }
        number
    };
    let note = |change: &dyn Fn(&mut View)| run.views.borrow_mut().0.get_mut(&number).map(change);
    for (stage, text) in plan(number, shape, &mut rng) {
        if stop() {
            return;
        }
        stage.and_then(|stage| note(&|view| view.requested = stage));
        // A statement whose outcome is unknown may yet run, so no later stage is certain.
        match apply_counted(run, &text, stop).await {
            Applied::Once => stage.and_then(|stage| note(&|view| view.acknowledged = stage)),
            Applied::Perhaps => return clear_away(run, number, stop).await,
        };
        tokio::time::sleep(pause.mul_f64(rng.random())).await;
    }
}

/// The statements of a view's life, each with the stage that it leads to.
fn plan(number: u64, shape: Shape, rng: &mut StdRng) -> Vec<(Option<i64>, String)> {
    let key = if rng.random() { "WITH (key = 'round')" } else { "" };
    let edition = |verb: &str, edition: i64| {
        let query = sql::definition(shape);
        let select = format!("SELECT *, {edition}::bigint AS edition FROM ({query}) q");
        (Some(edition), format!("{verb} MATERIALIZED VIEW migrated_{number} {key} AS {select}"))
    };
    let (change, undo) = match rng.random_range(0..4) {
        0 => ("CREATE INDEX extra_N ON posts (round, score)", "DROP INDEX extra_N"),
        1 => ("CREATE UNIQUE INDEX extra_N ON votes (voter, post)", "DROP INDEX extra_N"),
        2 => ("CREATE INDEX extra_N ON ballast (batch, version)", "DROP INDEX extra_N"),
        _ => ("ALTER TABLE posts ADD extra_N bigint DEFAULT 7", "ALTER TABLE posts DROP extra_N"),
    };
    let numbered = |text: &str| (None, text.replace("_N", &format!("_{number}")));
    vec![
        edition("CREATE", 1),
        numbered(change),
        edition("CREATE OR REPLACE", 2),
        numbered(undo),
        edition("CREATE OR REPLACE", 3),
        (Some(DROPPED), format!("DROP MATERIALIZED VIEW migrated_{number}")),
    ]
}

#[derive(PartialEq)]
pub enum Applied {
    Once,
    Perhaps,
}

/// Like [`apply`], for the migrations that a run must complete some of.
async fn apply_counted<C: Connect>(run: &Run<C>, text: &str, stop: &impl Fn() -> bool) -> Applied {
    let applied = apply(run, text, stop).await;
    if applied == Applied::Once {
        run.count(|counts| &mut counts.migrations);
    }
    applied
}

/// Sends a statement until it is not refused.
pub async fn apply<C: Connect>(run: &Run<C>, text: &str, stop: &impl Fn() -> bool) -> Applied {
    while !stop() {
        let outcome = match run.connect(None, DDL_TIMEOUT).await {
            Some(connection) => connection.command(text).await,
            None => Err(Failure::Refused("no connection".to_owned())),
        };
        match outcome {
            Ok(Reply::Rows(_)) => return Applied::Once,
            Err(Failure::Refused(_)) => tokio::time::sleep(Duration::from_millis(100)).await,
            Err(Failure::Unknown) => break,
            other => {
                run.violated(Kind::UnexpectedError, format!("{other:?} for {text}"));
                break;
            }
        }
    }
    Applied::Perhaps
}

/// Drops a table that may exist, and repeats that until it is known to be gone.
pub async fn drop_table<C: Connect>(run: &Run<C>, table: &str, stop: &impl Fn() -> bool) {
    let drop = format!("DROP TABLE IF EXISTS {table} CASCADE");
    while !stop() && apply(run, &drop, stop).await == Applied::Perhaps {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Drops what an abandoned plan may have left, so that a long run's schema stays small.
async fn clear_away<C: Connect>(run: &Run<C>, number: u64, stop: &impl Fn() -> bool) {
    run.views.borrow_mut().0.entry(number).and_modify(|view| view.requested = DROPPED);
    for text in [
        format!("DROP MATERIALIZED VIEW IF EXISTS migrated_{number}"),
        format!("DROP INDEX IF EXISTS extra_{number}"),
    ] {
        while !stop() && matches!(apply_counted(run, &text, stop).await, Applied::Perhaps) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn passes(acknowledged: i64, requested: i64, editions: Option<&[i64]>) -> bool {
        let views = Views([(0, View { shape: Shape::Posts, acknowledged, requested })].into());
        let rows = editions.map(|editions| editions.iter().map(|edition| vec![*edition]).collect());
        views.judge(&views, 0, &mut rows.map(Reply::Rows).ok_or(Failure::NoSuchView)).is_ok()
    }

    #[test]
    fn a_view_exists_from_its_creation_to_its_drop() {
        assert!(passes(ABSENT, 1, None) && passes(3, DROPPED, None));
        assert!(!passes(1, 2, None));
        assert!(passes(3, DROPPED, Some(&[])) && !passes(DROPPED, DROPPED, Some(&[])));
    }

    #[test]
    fn a_replacement_switches_at_once() {
        assert!(passes(1, 2, Some(&[1, 1])) && passes(1, 2, Some(&[2, 2])));
        assert!(!passes(1, 2, Some(&[1, 2])) && !passes(2, 2, Some(&[1])));
    }
}
