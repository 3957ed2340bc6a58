//! Keeps a subscription's tables in step with the upstream's indexes, and notes their other [`Dependents`] for the
//! cutover. A backfill may take long, so this runs beside the applier.

use std::convert::Infallible;

use tokio::time::sleep;
use weir_cluster::Unreadable;
use weir_plan::{Followed, Object};
use weir_txn::interrupt::Guard;
use weir_types::{Result, SqlState};

use crate::catalog::{DIGEST, Dependents, Shape, qualified};
use crate::editor::{self, Editor};
use crate::limits::INDEX_INTERVAL;
use crate::term::{Haste, Term};
use crate::wire::Connection;
use crate::{is_passing, publication};

/// Changes with whatever `dependents.sql` reads, and [`DIGEST`] does not.
const MORE_DIGEST: &str = "SELECT concat(count(*), ' ', sum(xmin::text::int8)) FROM (
    SELECT xmin FROM pg_class WHERE oid >= 16384 AND relpersistence = 'p'
    UNION ALL SELECT xmin FROM pg_constraint UNION ALL SELECT xmin FROM pg_attrdef UNION ALL SELECT xmin FROM pg_sequence
    UNION ALL SELECT xmin FROM pg_trigger UNION ALL SELECT xmin FROM pg_policy) versions";

/// Runs until the connection fails or the term ends.
pub async fn follow(term: Term) -> Result<Infallible> {
    let (mut connection, mut seen) = (term.connect_impatiently().await?, None);
    loop {
        sleep(INDEX_INTERVAL).await;
        let catalog = term.gateway.stream().head().state.catalog.clone();
        // An index may be on a column that the applier has yet to add.
        let shapes =
            Vec::from_iter(catalog.followed_by(term.id).map(|(_, mark)| mark.shape.clone()));
        let schemas = Some((connection.query(&format!("{DIGEST}; {MORE_DIGEST}")).await?, shapes));
        if seen != schemas {
            let mut is_done = true;
            if term.definition.manages_publication {
                let left_out = publication::extend(&mut connection, &term.definition).await?;
                is_done =
                    left_out.iter().all(|(_, error)| error.code != SqlState::LOCK_NOT_AVAILABLE);
            }
            is_done &= refresh(&term, &mut connection).await?;
            seen = schemas.filter(|_| is_done);
        }
    }
}

/// Brings every table that is not being copied up to date. Says whether none was locked at the upstream.
pub async fn refresh(term: &Term, connection: &mut Connection) -> Result<bool> {
    let (state, mut is_done) = (term.gateway.latest().await?.state.clone(), true);
    let marks = Vec::from_iter(state.catalog.followed_by(term.id).map(|(_, mark)| mark.clone()));
    for mark in marks {
        let unreadable =
            state.subscriptions.get(term.id).and_then(|it| it.unreadable.get(&mark.name));
        if let None | Some(Unreadable::CatchingUp { .. }) = unreadable {
            match refresh_table(term, &mark, connection).await {
                Err(error) if is_passing(&error) => return Err(error),
                Err(error) => is_done &= error.code != SqlState::LOCK_NOT_AVAILABLE,
                Ok(()) => {}
            }
        }
    }
    Ok(is_done)
}

async fn refresh_table(term: &Term, mark: &Followed, connection: &mut Connection) -> Result<()> {
    let (shape, old, new) =
        (Shape::of(mark)?, Dependents::of(mark), Dependents::fetch(connection, &mark.name).await?);
    let has_index = |name: &str| {
        let editor = Editor::new(&term.gateway.stream().head(), &term.definition);
        let table = editor.table(&shape).ok().map(|table| table.id);
        matches!(editor.named(&shape.schema, name), Some(Object::Index(index)) if Some(index.table) == table)
    };
    for index in &old.indexes {
        if !new.indexes.contains(index) && has_index(&index.name) {
            migrate(term, &format!("DROP INDEX {}", qualified(&shape.schema, &index.name))).await?;
        }
    }
    if new.encode() != mark.dependents {
        let note = |editor: &mut Editor| {
            let table = editor.table(&shape)?;
            let noted = table
                .followed
                .as_deref()
                .map(|it| Followed { dependents: new.encode(), ..it.clone() });
            editor.mark(&table, noted);
            Ok(())
        };
        term.alter(Haste::MayWait, note).await?;
    }
    for index in &new.indexes {
        if !has_index(&index.name)
            && let Err(error) = migrate(term, &index.plain_definition()).await
            && is_passing(&error)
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
