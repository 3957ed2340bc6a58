//! Transactions beside the rounds that have no rival, and stay open while their table is altered.
//!
//! A migration fails no write, so such a transaction must commit. But a fault can cost any transaction
//! its locks, and that is `40001` too. So each has a control: a transaction on the same worker and on
//! a table that nobody alters, which begins earlier and ends later. If the control commits, so must the
//! other. And neither may fail unless there really was a fault.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use crate::client::Run;
use crate::connection::{Connect, Connection, Failure, Outcome};
use crate::migrations::{Applied, apply, drop_table};
use crate::model::Reply;
use crate::report::Kind;

pub const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS controls (id bigint PRIMARY KEY, n bigint)";

/// How long a transaction stays open for a change that may be waiting for it.
const PATIENCE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);

/// Each is some changes that are made in turn to a new table `_T`. None makes a write invalid.
const CHANGES: [&[&str]; 8] = [
    &["ALTER TABLE _T ADD extra bigint NOT NULL DEFAULT 7", "ALTER TABLE _T DROP extra"],
    &[
        "ALTER TABLE _T ALTER n SET DEFAULT 1",
        "ALTER TABLE _T ALTER spare SET DEFAULT 1",
        "ALTER TABLE _T RENAME spare TO unused",
    ],
    &["ALTER TABLE _T ALTER n TYPE bigint", "ALTER TABLE _T DROP spare"],
    &["CREATE INDEX _T_n ON _T (n)", "DROP INDEX _T_n"],
    &["CREATE UNIQUE INDEX _T_n ON _T (n)", "DROP INDEX _T_n"],
    &["ALTER TABLE _T ADD CHECK (n >= 0)", "ALTER TABLE _T ALTER n SET NOT NULL"],
    &[
        "ALTER TABLE _T ADD CONSTRAINT own FOREIGN KEY (n) REFERENCES _T",
        "ALTER TABLE _T DROP CONSTRAINT own",
    ],
    &[
        "CREATE MATERIALIZED VIEW _T_v WITH (key = 'n') AS SELECT n, id FROM _T",
        "DROP MATERIALIZED VIEW _T_v",
    ],
];

/// Takes the table with this number through its life. Any doubt ends that early, since a commit that
/// may yet happen would be a rival.
pub async fn alter_one<C: Connect>(
    run: &Run<C>,
    number: u64,
    timeout: Duration,
    stop: &impl Fn() -> bool,
) {
    let table = format!("uncontended_{number}");
    let create = format!("CREATE TABLE {table} (id bigint PRIMARY KEY, n int, spare int)");
    if apply(run, &create, stop).await == Applied::Once {
        let changes = CHANGES.choose(&mut run.fork_rng()).expect("there are some");
        for (turn, change) in (0..).zip(*changes) {
            let change = change.replace("_T", &table);
            if commit_across(run, (&table, turn), &change, timeout, stop).await.is_none() {
                break;
            }
        }
    }
    drop_table(run, &table, stop).await;
}

/// Inserts one row before `change` and one after it, in the table's transaction number `turn`. Gives
/// `None` unless both that and the change are known to have been made.
async fn commit_across<C: Connect>(
    run: &Run<C>,
    (table, turn): (&str, i64),
    change: &str,
    timeout: Duration,
    stop: &impl Fn() -> bool,
) -> Option<()> {
    let control = run.connect(None, timeout).await?;
    let writer = run.connect(Some(control.session.worker), timeout).await?;
    let insert = |id| format!("INSERT INTO {table} (id, n) VALUES ({id}, {id})");
    let touch = "INSERT INTO controls VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET n = 1";
    let opened = Instant::now();
    let needs_a_fault = |failure: &Failure| {
        let detail = format!("{failure:?} for a transaction with no rival, beside {change}");
        if *failure != Failure::Unknown {
            run.mishaps.note(opened, Kind::FailedWrite, detail);
        }
    };
    send_all(&control, &["BEGIN", touch]).await.inspect_err(needs_a_fault).ok()?;
    send_all(&writer, &["BEGIN", &insert(2 * turn)]).await.inspect_err(needs_a_fault).ok()?;

    let is_changed = Cell::new(false);
    let changing = async {
        let applied = apply(run, change, stop).await;
        is_changed.set(true);
        applied
    };
    let writing = async {
        let began = Instant::now();
        while !is_changed.get() && began.elapsed() < PATIENCE {
            sleep(POLL).await;
        }
        let outcome = send_all(&writer, &[&insert(2 * turn + 1), "COMMIT"]).await;
        (outcome, control.command("COMMIT").await)
    };
    let (applied, (outcome, controlled)) = join(changing, writing).await;
    if !is_allowed(&outcome, &controlled) {
        let detail = format!("{outcome:?} for a transaction with no rival, across {change}");
        run.violated(Kind::FailedWrite, detail);
    }
    outcome.as_ref().err().into_iter().chain(controlled.as_ref().err()).for_each(needs_a_fault);
    outcome.ok().filter(|_| applied == Applied::Once)?;

    // The writer's rows, and those of the turns before, must have outlasted the change.
    let count = format!("SELECT count(*) FROM {table} WHERE n = id");
    let counted = send_all(&writer, &["SET weir.consistency = 'strict'", &count]).await.ok()?;
    if counted != Reply::Rows(vec![vec![2 * turn + 2]]) {
        run.violated(Kind::FailedWrite, format!("{counted:?} for {count}, after {change}"));
    }
    Some(())
}

/// Sends statements until one has no rows to give, and gives the last outcome.
async fn send_all(connection: &Connection, statements: &[&str]) -> Outcome {
    let mut outcome = Err(Failure::Unknown);
    for statement in statements {
        outcome = connection.command(statement).await;
        if !matches!(outcome, Ok(Reply::Rows(_))) {
            break;
        }
    }
    outcome
}

fn is_allowed(outcome: &Outcome, controlled: &Outcome) -> bool {
    match outcome {
        Ok(Reply::Rows(_)) | Err(Failure::Refused(_) | Failure::Unknown) => true,
        Err(Failure::Conflict(_)) => controlled.is_err(),
        _ => false,
    }
}

#[test]
fn a_conflict_is_excused_only_if_the_control_failed_too() {
    let (done, conflict) = (Ok(Reply::count(0)), Err(Failure::Conflict(String::new())));
    assert!(is_allowed(&done, &done) && is_allowed(&conflict, &conflict));
    assert!(!is_allowed(&conflict, &done) && !is_allowed(&Ok(Reply::Duplicate), &conflict));
}
