//! Takes over the tables that release 0.2 has followed, while their changes go on being applied.
//!
//! That release could get rows and types wrong. So its columns are given their own types in place, and each table is
//! compared with the upstream's at a moment when the two must be equal. Only one that is found to differ is copied again.
//! No table is [served](weir_cluster::Obstacle) before that. One that cannot be compared keeps its rows, takes its changes,
//! and is tried again, while the others are served.
//!
//! Release 0.3 could lose a row whose key is a `citext`, and 0.4 did not look for that. Such tables are compared too.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use weir_cluster::{ClusterState, Verification, abridged};
use weir_plan::{Followed, SubscriptionId, Table};
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::Request;
use weir_types::{Error, HashMap, Result, SqlState};

use crate::apply::{Applier, Tables};
use crate::catalog::{ColumnShape, Dependents, Shape, quoted};
use crate::copy::Copier;
use crate::editor::{self, Editor};
use crate::limits::{PAUSES_PER_FAILED_COPY, PROOF_PAUSE, SHAPES_PER_ENTRY, STOPPED_PAUSE};
use crate::query::LocalSnapshot;
use crate::snapshot::Snapshot;
use crate::term::{Haste, Term, superseded};
use crate::wire::Connection;
use crate::{POSTPONED, altered, is_passing, mirror, unfit};

/// Completes the shapes that release 0.2 has recorded for any `tables` that are followed, by those of the `upstream`.
pub async fn complete_shapes(term: &Term, upstream: &[Shape], tables: &Tables) -> Result<()> {
    let present = HashMap::from_iter(upstream.iter().map(|it| (it.oid, it)));
    let mut completed = Vec::new();
    for (_, mark) in term.editor().await?.catalog().followed_by(term.id) {
        let old = Shape::of(mark)?;
        if old.is_of_release_0_2() && tables.is_followed(&mark.name) {
            completed.extend(present.get(&old.oid).map(|it| old.completed_by(it)));
        }
    }
    for shapes in completed.chunks(SHAPES_PER_ENTRY) {
        let mark =
            |editor: &mut Editor| shapes.iter().try_for_each(|it| mirror::mark_as(editor, it));
        term.alter(Haste::MayWait, mark).await?;
    }
    Ok(())
}

/// Has the tables compared in which an earlier release may have taken two keys for one. It asks the upstream nothing.
pub async fn doubt_keys(term: &Term) -> Result<()> {
    let doubt = |editor: &mut Editor| {
        let catalog = editor.catalog().clone();
        let shapes = catalog.followed_by(term.id).flat_map(|(_, mark)| Shape::of(mark));
        let doubted =
            Vec::from_iter(shapes.filter_map(Shape::with_keys_doubted).take(SHAPES_PER_ENTRY));
        doubted.iter().try_for_each(|it| mirror::mark_as(editor, it)).map(|()| doubted.len())
    };
    while term.alter(Haste::MayWait, doubt).await? == SHAPES_PER_ENTRY {}
    Ok(())
}

/// The marks of the subscription's tables that have all their rows, and have not been verified.
pub fn unverified(state: &ClusterState, id: SubscriptionId) -> impl Iterator<Item = &Followed> {
    let marks = whole_tables(state, id).map(|(_, mark)| mark);
    marks.filter(|it| Verification::of(it) != Verification::Done)
}

/// The names of the subscription's tables whose first comparison is yet to come.
pub fn pending(state: &ClusterState, id: SubscriptionId) -> impl Iterator<Item = &str> {
    let marks = state.catalog.followed_by(id).map(|(_, mark)| mark);
    marks.filter(|it| Verification::of(it) == Verification::Pending).map(|it| &*it.name)
}

fn whole_tables(
    state: &ClusterState,
    id: SubscriptionId,
) -> impl Iterator<Item = (&Table, &Followed)> {
    let subscription = state.subscriptions.get(id);
    let tables = state.catalog.followed_by(id).map(|(table, mark)| (&**table, &**mark));
    tables.filter(move |(_, mark)| {
        subscription.is_some_and(|it| !it.unreadable.contains_key(&mark.name))
    })
}

/// The shapes of the subscription's tables that still have a type of release 0.2.
fn mistyped(state: &ClusterState, id: SubscriptionId) -> Vec<Shape> {
    let tables = whole_tables(state, id);
    tables
        .filter_map(|(table, mark)| Shape::of(mark).ok().filter(|it| retyping(table, it).is_some()))
        .collect()
}

/// The same commits, at the upstream and in Weir.
type Snapshots = (Snapshot, LocalSnapshot);

/// What the comparisons need of the applier.
enum Need {
    /// A connection to hold the upstream's, and where they go.
    Snapshots(Connection, oneshot::Sender<Result<Snapshots>>),
    /// A new copy of the table that has this shape.
    Copy(Box<Shape>),
}

/// The applier's side of the comparisons, which run beside it.
pub struct Comparisons {
    term: Term,
    needs: mpsc::Receiver<Need>,
    /// The snapshot that the applier is being held at.
    held: Option<(Snapshot, oneshot::Sender<Result<Snapshots>>)>,
}

impl Comparisons {
    pub fn start(term: &Term, tasks: &mut JoinSet<Result<Infallible>>) -> Comparisons {
        let (applier, needs) = mpsc::channel(1);
        let prover = Prover { term: term.clone(), applier, keep_types: Arc::default() };
        term.spawn(tasks, prover.clone().retype_all());
        term.spawn(tasks, prover.prove_all());
        Comparisons { term: term.clone(), needs, held: None }
    }

    /// Does what they need between two rounds of the subscription's `applier`.
    pub async fn attend(&mut self, applier: &mut Applier) -> Result<()> {
        if let Some(is_exact) = applier.release()
            && let Some((snapshot, reply)) = self.held.take().filter(|_| is_exact)
        {
            let _ = reply.send(Ok((snapshot, LocalSnapshot::latest(&self.term).await?)));
        }
        match self.needs.try_recv() {
            Ok(Need::Snapshots(holder, reply)) => match applier.hold(holder).await {
                Ok(snapshot) => self.held = Some((snapshot, reply)),
                Err(error) => drop(reply.send(Err(error))),
            },
            Ok(Need::Copy(shape)) => {
                // A `TRUNCATE` shows even at an older snapshot.
                let (state, name) = (self.term.gateway.latest().await?.state.clone(), shape.name());
                let (mut marks, compared) =
                    (state.catalog.followed_by(self.term.id), shape.encode());
                let is_same = |mark| Shape::of(mark).is_ok_and(|it| it.encode() == compared);
                if marks.any(|(_, it)| is_same(it)) && applier.tables.is_followed(&name) {
                    tracing::warn!(table = %name, "a followed table differs from the upstream's");
                    applier.tables.copy_again(&name, "an earlier release has left it wrong");
                }
            }
            Err(_) => {}
        }
        Ok(())
    }
}

#[derive(Clone)]
struct Prover {
    term: Term,
    applier: mpsc::Sender<Need>,
    /// The oids of the tables that cannot be given their own types for now, and so are compared as they are.
    keep_types: Arc<Mutex<BTreeSet<u32>>>,
}

impl Prover {
    /// This may wait for Weir's own transactions and migrations, so the comparisons run beside it.
    async fn retype_all(self) -> Result<Infallible> {
        let (mut seen, mut pause) = (None, STOPPED_PAUSE.0);
        let mut retry_at = None;
        loop {
            sleep(PROOF_PAUSE.0).await;
            let (state, began) = (self.term.gateway.stream().head().state.clone(), Instant::now());
            // A view that relied on an old type may have gone, or a value that did not fit the new one.
            let unreadable = state.subscriptions.get(self.term.id).map(|it| it.unreadable_version);
            let versions = Some((state.catalog.version(), unreadable));
            if retry_at.map_or(seen == versions, |due| began < due) {
                continue;
            }
            (seen, retry_at) = (versions, None);
            let mut is_done = true;
            for shape in mistyped(&state, self.term.id) {
                let Err(error) = self.retype(&shape).await else { continue };
                is_done = false;
                match &error.code.as_str()[..2] {
                    // A value does not fit.
                    "0A" | "22" | "23" | "54" => self.keep_old_types(&shape, &error),
                    _ => self.note_failure(&shape, &error).await,
                }
            }
            if !is_done {
                let rest = pause.max(began.elapsed() * PAUSES_PER_FAILED_COPY);
                (retry_at, pause) = (Some(Instant::now() + rest), STOPPED_PAUSE.1.min(2 * pause));
            }
        }
    }

    async fn prove_all(self) -> Result<Infallible> {
        let mut pause = PROOF_PAUSE.0;
        loop {
            sleep(pause).await;
            let (state, began) = (self.term.gateway.stream().head().state.clone(), Instant::now());
            let shapes = self.comparable(&state);
            if shapes.is_empty() {
                continue;
            }
            let failures = self.prove_each().await;
            let failures = failures
                .unwrap_or_else(|error| shapes.into_iter().map(|it| (it, error.clone())).collect());
            pause = match failures.is_empty() {
                true => PROOF_PAUSE.0,
                false => {
                    (2 * pause).min(PROOF_PAUSE.1).max(began.elapsed() * PAUSES_PER_FAILED_COPY)
                }
            };
            for (shape, error) in failures {
                self.note_failure(&shape, &error).await;
            }
        }
    }

    /// The shapes of the unverified tables that wait for no new types.
    fn comparable(&self, state: &ClusterState) -> Vec<Shape> {
        let mut shapes = Vec::from_iter(unverified(state, self.term.id).flat_map(Shape::of));
        if !shapes.is_empty() {
            let mistyped =
                BTreeSet::from_iter(mistyped(state, self.term.id).iter().map(|it| it.oid));
            let kept = self.keep_types.lock();
            shapes.retain(|it| !mistyped.contains(&it.oid) || kept.contains(&it.oid));
        }
        shapes
    }

    /// Gives the tables that could not be compared. Each holds up no other.
    async fn prove_each(&self) -> Result<Vec<(Shape, Error)>> {
        let (reply, snapshots) = oneshot::channel();
        self.ask(Need::Snapshots(self.term.connect().await?, reply)).await?;
        let missed = |_| Error::new(POSTPONED, "the snapshot is no prefix of the stream");
        let (snapshot, local) = snapshots.await.map_err(missed)??;
        let upstream =
            HashMap::from_iter(snapshot.shapes().await?.into_iter().map(|it| (it.oid, it)));
        let (copier, mut failures) = (Copier::new(&self.term, snapshot).await?, Vec::new());
        for shape in self.comparable(&local.workspace.step().state) {
            let outcome = self.prove(&shape, upstream.get(&shape.oid), &copier, &local).await;
            failures.extend(outcome.err().map(|error| (shape, error)));
        }
        Ok(failures)
    }

    /// Stops a table that is not verified, unless `error` is about to pass. Its readers then wait for it no longer.
    async fn note_failure(&self, shape: &Shape, error: &Error) {
        tracing::info!(table = %shape.name(), code = %error.code, "a table of an earlier release is left for the next try");
        if error.code == POSTPONED
            || is_passing(error) && error.code != SqlState::CONNECTION_FAILURE
        {
            return;
        }
        let failure = unfit(format!(
            "an earlier release may have left its rows wrong, and they cannot be compared with the upstream's: {}",
            error.message
        ));
        let note = |editor: &mut Editor| {
            let table = editor.table(shape)?;
            let mark = table.followed.as_deref().ok_or_else(altered)?;
            let failure = abridged(&failure);
            if ![Verification::Done, Verification::Failed(failure.clone())]
                .contains(&Verification::of(mark))
            {
                let noted =
                    Dependents { comparison_failure: Some(failure), ..Dependents::of(mark) };
                editor.mark(&table, Some(Followed { dependents: noted.encode(), ..mark.clone() }));
            }
            Ok(())
        };
        // Otherwise its readers go on waiting until the next try.
        let _ = self.term.alter(Haste::AtOnce, note).await;
    }

    fn keep_old_types(&self, shape: &Shape, error: &Error) {
        tracing::warn!(table = %shape.name(), %error, "a followed table keeps the types of release 0.2");
        self.keep_types.lock().insert(shape.oid);
    }

    /// Compares the table that has `shape` at the `local` snapshot, and `theirs` at the upstream's.
    async fn prove(
        &self,
        shape: &Shape,
        theirs: Option<&Shape>,
        copier: &Copier,
        local: &LocalSnapshot,
    ) -> Result<()> {
        let mut theirs = theirs.ok_or_else(altered)?.clone();
        theirs.inherit(shape, 0, true);
        if theirs.encode() != shape.encode() && !theirs.has_stream_of(shape) {
            return Err(altered());
        }
        if !copier.finds_equal(shape, local).await? {
            return self.ask(Need::Copy(shape.clone().into())).await;
        }
        let mark = |editor: &mut Editor| {
            let latest = Shape::of(editor.table(shape)?.followed.as_ref().ok_or_else(altered)?)?;
            match latest.is_same_table(shape) {
                true => mirror::mark_as(editor, &latest.proved()),
                false => Err(altered()),
            }
        };
        self.term.alter(Haste::AtOnce, mark).await?;
        tracing::info!(table = %shape.name(), "a followed table equals the upstream's");
        Ok(())
    }

    /// Gives the columns of a table their own types, by a migration that keeps its rows. If a view relies on the old
    /// types they stay, and the cutover names them.
    async fn retype(&self, shape: &Shape) -> Result<()> {
        let Term { migrations, definition, .. } = &self.term;
        let Some(sql) = retyping(&*self.term.editor().await?.table(shape)?, shape) else {
            return Ok(());
        };
        self.term.alter(Haste::MayWait, |editor| mirror::ensure_types(editor, shape)).await?;
        let trial = self.term.editor().await?;
        let mut draft = trial.draft().clone();
        let path = editor::path_of(definition, draft.catalog());
        let request = editor::request(&sql, &path, draft.catalog())?;
        let request = Request { ddl: request.ddl.by_subscription(), statement: None, ..request };
        match Guard::default().run_blocking(|| draft.stage(&request.ddl, 0)).await {
            Ok(_) if draft.fill().is_some() => {
                Box::pin(migrations.run_filling(request, None)).await
            }
            Ok(_) => migrations.run(request, Guard::default()).await.map(drop),
            Err(_) if self.would_copy_retype(trial.clone(), shape).await => {
                self.ask(Need::Copy(shape.clone().into())).await
            }
            Err(error) => {
                self.keep_old_types(shape, &error);
                Ok(())
            }
        }
    }

    /// Whether a copy would do that. No migration can change a column that a generated one reads.
    async fn would_copy_retype(&self, mut trial: Editor, shape: &Shape) -> bool {
        let rebuild = || {
            let mark = trial.table(shape)?.followed.clone().ok_or_else(altered)?;
            mirror::rebuild(&mut trial, shape, &Dependents::of(&mark), self.term.id)?;
            Ok(retyping(&*trial.table(shape)?, shape).is_none())
        };
        Guard::default().run_blocking(rebuild).await.unwrap_or(false)
    }

    async fn ask(&self, need: Need) -> Result<()> {
        self.applier.send(need).await.map_err(|_| superseded())
    }
}

/// The statement that gives the columns of a table their own types, if any lacks that.
fn retyping(table: &Table, shape: &Shape) -> Option<String> {
    let action = |column: &ColumnShape| {
        let (name, ty) = (quoted(&column.name), column.local_type());
        match column.was_text_in_release_0_2() {
            true => format!("ALTER {name} TYPE {ty} USING {name}::{ty}"),
            false => format!("ALTER {name} TYPE {ty}"),
        }
    };
    let actions =
        shape.columns.iter().filter(|it| it.has_type_of_release_0_2(table)).map(action).join(", ");
    (!actions.is_empty()).then(|| format!("ALTER TABLE {} {actions}", shape.name()))
}
