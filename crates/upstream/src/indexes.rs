//! Keeps a subscription's tables in step with the upstream's indexes, and notes their other [`Dependents`] for the
//! cutover. A backfill may take long, so this runs beside the applier.

use std::convert::Infallible;
use std::sync::Arc;

use tokio::time::{Instant, sleep};
use weir_cluster::Unreadable;
use weir_plan::Followed;
use weir_txn::interrupt::Guard;
use weir_types::{Error, Result};

use crate::catalog::{
    DEFAULTS_DIGEST, DIGEST, Defaults, Dependents, Shape, UpstreamIndex, qualified,
};
use crate::editor::{self, Editor};
use crate::limits::{INDEX_INTERVAL, MAX_MEND_PAUSE};
use crate::publication::{self, BusyTables, Extent};
use crate::term::{Haste, Term};
use crate::wire::Connection;
use crate::{POSTPONED, altered, is_interruption, is_passing, mirror, watchdog};

/// Changes with whatever `dependents.sql` reads, and [`DIGEST`] does not.
const MORE_DIGEST: &str = "SELECT concat(count(*), ' ', sum(hashtextextended(xmin::text, 0))) FROM (
    SELECT xmin FROM pg_class WHERE oid >= 16384 AND relpersistence = 'p'
    UNION ALL SELECT xmin FROM pg_constraint UNION ALL SELECT xmin FROM pg_attrdef UNION ALL SELECT xmin FROM pg_sequence
    UNION ALL SELECT xmin FROM pg_trigger UNION ALL SELECT xmin FROM pg_policy UNION ALL SELECT xmin FROM pg_rewrite
    UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typtype = 'd' UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT xmin FROM pg_collation WHERE oid >= 16384) versions";

/// Runs until the connection fails or the term ends.
pub async fn follow(term: Term) -> Result<Infallible> {
    let (mut connection, mut seen) = (term.connect_impatiently().await?, None);
    // Each try at a table that is in use holds up its other users for a moment, so tries get rarer.
    let (mut mend_at, mut pause) = (None, INDEX_INTERVAL);
    let (mut busy, mut seen_defaults) = (BusyTables::default(), None);
    loop {
        sleep(INDEX_INTERVAL).await;
        let state = term.gateway.stream().head().state.clone();
        let catalog = &state.catalog;
        if let Some(slot) = state.subscriptions.get(term.id).and_then(|it| it.slot.as_ref()) {
            // Somebody may have ended it.
            watchdog::ensure(&term, &mut connection, &slot.name, None).await?;
        }
        let defaults = Some((connection.query(DEFAULTS_DIGEST).await?, state.format));
        if seen_defaults != defaults && Defaults::refresh(&term, &mut connection).await.is_ok() {
            seen_defaults = defaults;
        }
        // An index may be on a column that the applier has yet to add, or have gone with the cases that it was made by.
        let shapes = Vec::from_iter(
            catalog
                .followed_by(term.id)
                .map(|(table, mark)| (mark.shape.clone(), table.default_collation.clone())),
        );
        let schemas = Some((connection.query(&format!("{DIGEST}; {MORE_DIGEST}")).await?, shapes));
        if seen != schemas {
            mend_at = mend_at.or_else(|| term.definition.manages_publication.then(Instant::now));
            let failures = refresh(&term, &mut connection).await?;
            seen = schemas.filter(|_| failures.iter().all(|(_, error)| error.code != POSTPONED));
        }
        if mend_at.take_if(|due| *due <= Instant::now()).is_some() {
            let shapes = catalog.followed_by(term.id).flat_map(|(_, mark)| Shape::of(mark));
            let roots = Vec::from_iter(shapes.filter(Shape::is_listed_needlessly).map(|it| it.oid));
            let left_out =
                publication::mend(&mut connection, &term.definition, Extent::All(&roots)).await?;
            let is_done = left_out.iter().all(|(_, error)| error.code != POSTPONED);
            if !is_done {
                busy.publish(&mut connection, &term.definition).await?;
            }
            mend_at = (!is_done).then(|| Instant::now() + pause);
            pause = if is_done { INDEX_INTERVAL } else { (2 * pause).min(MAX_MEND_PAUSE) };
        }
    }
}

/// Brings every table that is not being copied up to date. Gives those for which that has failed, with the reasons.
pub async fn refresh(term: &Term, connection: &mut Connection) -> Result<Vec<(Arc<str>, Error)>> {
    let (state, mut failures) = (term.gateway.latest().await?.state.clone(), Vec::new());
    let marks = Vec::from_iter(state.catalog.followed_by(term.id).map(|(_, mark)| mark.clone()));
    for mark in marks {
        let unreadable =
            state.subscriptions.get(term.id).and_then(|it| it.unreadable.get(&mark.name));
        if let None | Some(Unreadable::CatchingUp { .. }) = unreadable {
            match refresh_table(term, &mark, connection).await {
                Err(error) if is_passing(&error) => return Err(error),
                outcome => failures.extend(outcome.err().map(|error| (mark.name.clone(), error))),
            }
        }
    }
    Ok(failures)
}

/// Whether the table of `shape` has an index with the name, the keys and the predicate of `wanted`. A name alone proves
/// nothing: an index that was made here may have it.
pub fn has_index(editor: &Editor, shape: &Shape, wanted: &UpstreamIndex) -> bool {
    const MODEL: &str = "weir_trial";
    let Some(namesake) = editor.index(shape, &wanted.name) else { return false };
    if wanted.equates_nulls() && editor.draft().origin().state.spreads_nulls(&namesake) {
        return false;
    }
    let mut trial = editor.clone();
    trial.empty_tables.push(namesake.table);
    let _ = trial.run(&wanted.plain_definition(MODEL, shape));
    let [found, model] = [&wanted.name, MODEL].map(|name| {
        trial
            .index(shape, name)
            .map(|it| (it.columns.clone(), it.partial.clone().map(|it| it.predicate)))
    });
    found == model
}

async fn refresh_table(term: &Term, mark: &Followed, connection: &mut Connection) -> Result<()> {
    let (shape, old) = (Shape::of(mark)?, Dependents::of(mark));
    let new = match Dependents::fetch(connection, &shape).await {
        Err(error)
            if error.code == POSTPONED
                && Dependents::fetch_version(connection, &shape).await? == old.version =>
        {
            old.clone()
        }
        fetched => Dependents {
            positions: old.positions.clone(),
            has_last_commits: old.has_last_commits,
            comparison_failure: old.comparison_failure.clone(),
            ..fetched?
        },
    };
    let note = |editor: &mut Editor| {
        let latest = editor.table(&shape).ok().and_then(|table| table.followed.clone());
        let noted = Followed { dependents: new.encode(), ..mark.clone() };
        if latest.as_deref() != Some(mark) {
            return if latest.as_deref() == Some(&noted) { Ok(()) } else { Err(altered()) };
        }
        for index in
            old.indexes.iter().filter(|old| new.indexes.iter().all(|it| it.name != old.name))
        {
            if editor.index(&shape, &index.name).is_some_and(|it| !it.constraint) {
                editor.run(&format!("DROP INDEX {}", qualified(&shape.schema, &index.name)))?;
            }
        }
        for index in new.indexes.iter().filter(|it| !old.indexes.contains(it)) {
            if !has_index(editor, &shape, index) {
                mirror::free_index_name(editor, &shape.schema, &index.name)?;
            }
        }
        editor.mark(&*editor.table(&shape)?, Some(noted));
        Ok(())
    };
    if new.encode() != mark.dependents {
        term.alter(Haste::MayWait, note).await?;
    }
    build(term, &shape, &new.indexes).await
}

/// Makes those of `indexes` that the table of `shape` lacks, and can have.
pub async fn build(term: &Term, shape: &Shape, indexes: &[UpstreamIndex]) -> Result<()> {
    for index in indexes {
        let editor = Editor::new(&term.gateway.stream().head().outline(), &term.definition);
        let mark = editor.table(shape).ok().and_then(|table| table.followed.clone());
        if !mark.is_some_and(|mark| Shape::of(&mark).is_ok_and(|it| it.oid == shape.oid)) {
            return Err(altered());
        } else if editor.index(shape, &index.name).is_none()
            && let Err(error) = migrate(term, &index.plain_definition(&index.name, shape)).await
            && (is_passing(&error) || index.is_unique && is_interruption(&error))
        {
            return Err(error);
        }
    }
    Ok(())
}

/// Runs a statement that any owner of the table could, in the usual way.
async fn migrate(term: &Term, sql: &str) -> Result<()> {
    let head = term.gateway.latest().await?.outline();
    term.check(&head)?;
    let request = editor::request(
        sql,
        &editor::path_of(&term.definition, &head.state.catalog),
        &head.state.catalog,
    )?;
    term.migrations.run(request, Guard::default()).await.map(drop)
}
