//! Takes over the tables that release 0.2 has followed, while their changes go on being applied.
//!
//! That release could get rows and types wrong. So its columns are given their own types in place, and each table is
//! compared with the upstream's at a moment when the two must be equal. Only one that is found to differ is copied again.
//! A table is compared as soon as this release applies it, and once more when 0.2 can no longer run in the cluster.
//! Until all are, the applier proves no read fresh.

use std::convert::Infallible;
use std::sync::Arc;

use itertools::Itertools;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use weir_cluster::ClusterState;
use weir_plan::{SubscriptionId, Table};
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
use crate::{POSTPONED, altered, mirror};

/// The first format that no applier of release 0.2 can run in.
pub const FORMAT_AFTER_0_2: u32 = 3;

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

/// The shapes of the subscription's tables that are yet to be compared.
fn unproved(state: &ClusterState, id: SubscriptionId) -> Vec<Shape> {
    let shapes = state.catalog.followed_by(id).flat_map(|(_, mark)| Shape::of(mark));
    shapes.filter(|it| it.awaits_proof(state.format.0)).collect()
}

/// Those of them that can be read.
pub fn comparable(state: &ClusterState, id: SubscriptionId) -> Vec<Shape> {
    let (mut shapes, subscription) = (unproved(state, id), state.subscriptions.get(id));
    shapes
        .retain(|shape| subscription.is_some_and(|it| !it.unreadable.contains_key(&shape.name())));
    shapes
}

/// The names of the tables that are yet to be compared, as of some catalog and format.
#[derive(Default)]
pub struct Unproved {
    versions: Option<(u64, u32)>,
    names: Vec<Arc<str>>,
}

impl Unproved {
    /// Whether the applier of these `tables` would show any such.
    pub fn has_any(&mut self, state: &ClusterState, id: SubscriptionId, tables: &Tables) -> bool {
        let versions = Some((state.catalog.version(), state.format.0));
        if std::mem::replace(&mut self.versions, versions) != versions {
            self.names = unproved(state, id).iter().map(Shape::name).collect();
        }
        self.names.iter().any(|it| tables.is_followed(it))
    }
}

/// The shapes of the subscription's tables that still have a type of release 0.2.
fn mistyped(state: &ClusterState, id: SubscriptionId) -> Vec<Shape> {
    let tables = state.catalog.followed_by(id);
    tables
        .filter_map(|(table, mark)| Shape::of(mark).ok().filter(|it| retyping(table, it).is_some()))
        .collect()
}

/// The same commits, at the upstream and in Weir.
type Snapshots = (Snapshot, LocalSnapshot);

/// What the comparisons need of the applier.
enum Need {
    /// A connection to hold the upstream's, and where they go.
    Snapshots(Connection, oneshot::Sender<Snapshots>),
    /// A new copy of the table that has this shape.
    Copy(Box<Shape>),
}

/// The applier's side of the comparisons, which run beside it.
pub struct Comparisons {
    term: Term,
    needs: mpsc::Receiver<Need>,
    /// The snapshot that the applier is being held at.
    held: Option<(Snapshot, oneshot::Sender<Snapshots>)>,
}

impl Comparisons {
    pub fn start(term: &Term, tasks: &mut JoinSet<Result<Infallible>>) -> Comparisons {
        let (applier, needs) = mpsc::channel(1);
        term.spawn(tasks, Prover { term: term.clone(), applier }.run());
        Comparisons { term: term.clone(), needs, held: None }
    }

    /// Does what they need between two rounds of the subscription's `applier`.
    pub async fn attend(&mut self, applier: &mut Applier) -> Result<()> {
        if let Some(is_exact) = applier.release()
            && let Some((snapshot, reply)) = self.held.take().filter(|_| is_exact)
        {
            let _ = reply.send((snapshot, LocalSnapshot::latest(&self.term).await?));
        }
        match self.needs.try_recv() {
            Ok(Need::Snapshots(holder, reply)) => {
                self.held = applier.hold(holder).await.ok().map(|it| (it, reply));
            }
            Ok(Need::Copy(shape)) => {
                // A `TRUNCATE` shows even at an older snapshot.
                let (state, name) = (self.term.gateway.latest().await?.state.clone(), shape.name());
                let (mut marks, compared) =
                    (state.catalog.followed_by(self.term.id), shape.encode());
                if marks.any(|(_, it)| it.shape == compared) && applier.tables.is_followed(&name) {
                    tracing::warn!(table = %name, "a followed table differs from the upstream's");
                    applier.tables.copy_again(&name, "release 0.2 has left it wrong");
                }
            }
            Err(_) => {}
        }
        Ok(())
    }
}

struct Prover {
    term: Term,
    applier: mpsc::Sender<Need>,
}

impl Prover {
    async fn run(self) -> Result<Infallible> {
        let (mut pause, mut proved_at) = (PROOF_PAUSE.0, None);
        let (mut retype_at, mut retype_pause) = (Instant::now(), STOPPED_PAUSE.0);
        loop {
            sleep(pause).await;
            let (state, began) = (self.term.gateway.stream().head().state.clone(), Instant::now());
            let versions = Some((state.catalog.version(), state.format));
            if proved_at == versions {
                pause = PROOF_PAUSE.0;
            } else if unproved(&state, self.term.id).is_empty() {
                pause = PROOF_PAUSE.0;
                if began < retype_at {
                    continue;
                }
                // A view that relied on an old type may have gone, or a value that did not fit the new one.
                let mut is_done = true;
                for shape in mistyped(&state, self.term.id) {
                    is_done &= self.retype(&shape).await.is_ok();
                }
                if is_done {
                    proved_at = versions;
                } else {
                    retype_at =
                        Instant::now() + retype_pause.max(began.elapsed() * PAUSES_PER_FAILED_COPY);
                    retype_pause = (2 * retype_pause).min(STOPPED_PAUSE.1);
                }
            } else if let Err(error) = self.prove_all(&comparable(&state, self.term.id)).await {
                tracing::info!(%error, "some tables are left for the next comparison");
                pause =
                    (2 * pause).min(PROOF_PAUSE.1).max(began.elapsed() * PAUSES_PER_FAILED_COPY);
            }
        }
    }

    /// One table's failure holds up no other.
    async fn prove_all(&self, shapes: &[Shape]) -> Result<()> {
        if shapes.is_empty() {
            return Ok(());
        }
        let (mut outcome, mut typed) = (Ok(()), Vec::new());
        for shape in shapes {
            match self.retype(shape).await {
                Ok(()) => typed.push(shape.oid),
                // A value does not fit, so the table is compared as it is.
                Err(error) if matches!(&error.code.to_string()[..2], "0A" | "22" | "23" | "54") => {
                    warn_of_old_types(shape, &error);
                    typed.push(shape.oid);
                }
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        let (reply, snapshots) = oneshot::channel();
        self.ask(Need::Snapshots(self.term.connect().await?, reply)).await?;
        let missed = |_| Error::new(POSTPONED, "the snapshot is no prefix of the stream");
        let (snapshot, local) = snapshots.await.map_err(missed)?;
        let upstream =
            HashMap::from_iter(snapshot.shapes().await?.into_iter().map(|it| (it.oid, it)));
        let copier = Copier::new(&self.term, snapshot).await?;
        let mut shapes = comparable(&local.workspace.step().state, self.term.id);
        shapes.retain(|it| typed.contains(&it.oid));
        for shape in shapes {
            outcome =
                outcome.and(self.prove(&shape, upstream.get(&shape.oid), &copier, &local).await);
        }
        outcome
    }

    /// Compares the table that has `shape` at the `local` snapshot, and `theirs` at the upstream's.
    async fn prove(
        &self,
        shape: &Shape,
        theirs: Option<&Shape>,
        copier: &Copier,
        local: &LocalSnapshot,
    ) -> Result<()> {
        let (mut theirs, step) = (theirs.ok_or_else(altered)?.clone(), local.workspace.step());
        theirs.inherit(shape, 0, true);
        if theirs.encode() != shape.encode() && !theirs.has_stream_of(shape) {
            return Err(altered());
        }
        let is_equal = match copier.finds_equal(shape, local).await {
            // A copy stops it with that reason, so that the others need not wait for it.
            Err(error) if error.code == SqlState::INSUFFICIENT_PRIVILEGE => false,
            outcome => outcome?,
        };
        if !is_equal {
            return self.ask(Need::Copy(shape.clone().into())).await;
        }
        let mark = |editor: &mut Editor| {
            let latest = Shape::of(editor.table(shape)?.followed.as_ref().ok_or_else(altered)?)?;
            match latest.is_same_table(shape) {
                true => mirror::mark_as(editor, &latest.proved(step.state.format.0)),
                false => Err(altered()),
            }
        };
        self.term.alter(Haste::MayWait, mark).await?;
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
                warn_of_old_types(shape, &error);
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

fn warn_of_old_types(shape: &Shape, error: &Error) {
    tracing::warn!(table = %shape.name(), %error, "a followed table keeps the types of release 0.2");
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
