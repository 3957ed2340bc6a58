//! A publication that Weir manages, for `weir up --follow`.
//!
//! PostgreSQL refuses to update or delete from a published table that has no replica identity. So `FOR ALL TABLES`
//! could break the application, today or at its next migration, and it takes a superuser. Instead each table is added
//! by name, and one without a key is first given `REPLICA IDENTITY FULL`.

use weir_cluster::SubscriptionDefinition;
use weir_expr::quote_ident;
use weir_types::{Error, Result, SqlState};

use crate::catalog::literal;
use crate::is_passing;
use crate::wire::{Connection, malformed};

/// Each table that needs something done, with the statements that do it.
const WANTED: &str = "
WITH RECURSIVE tree AS (
    SELECT oid AS root, oid FROM pg_class c
    WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence = 'p' AND NOT relispartition
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
    UNION ALL
    SELECT t.root, c.oid FROM tree t JOIN pg_inherits i ON i.inhparent = t.oid JOIN pg_class c ON c.oid = i.inhrelid
    WHERE c.relispartition
)
SELECT root::regclass, string_agg(statement, '; ' ORDER BY step) FROM (
    SELECT root, 1 AS step, format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', oid::regclass) AS statement
    FROM tree JOIN pg_class c USING (oid)
    WHERE relkind = 'r' AND relreplident <> 'f' AND NOT EXISTS (
        SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND indisvalid
          AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
    UNION ALL
    SELECT root, 2, format('ALTER PUBLICATION %I ADD TABLE ONLY %s', pubname, root::regclass)
    FROM tree t, pg_publication p
    WHERE t.oid = root AND pubname = :name AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = root)
) steps GROUP BY root ORDER BY root";

fn name_of(definition: &SubscriptionDefinition) -> &str {
    &definition.publications[0]
}

pub async fn exists(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<bool> {
    let sql =
        format!("SELECT 1 FROM pg_publication WHERE pubname = {}", literal(name_of(definition)));
    Ok(!connection.query(&sql).await?.is_empty())
}

/// Makes the publication if need be, and adds the tables that it lacks. Gives those that could not be added, with the reasons.
pub async fn extend(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<Vec<(String, Error)>> {
    if !exists(connection, definition).await? {
        connection.query(&format!("CREATE PUBLICATION {}", quote_ident(name_of(definition)))).await.map_err(|error| {
            error.with_hint("Connect as the owner of the database and its tables, or name a publication that exists.")
        })?;
    }
    add_tables(connection, definition).await
}

/// The same for a publication that exists. Others may be doing so too.
pub async fn add_tables(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<Vec<(String, Error)>> {
    let mut left_out = Vec::new();
    for row in connection.query(&WANTED.replace(":name", &literal(name_of(definition)))).await? {
        let [table, statements] = <[String; 2]>::try_from(row).map_err(|_| malformed())?;
        match connection.query(&statements).await {
            Err(error) if is_passing(&error) => return Err(error),
            Err(error) if error.code == SqlState::DUPLICATE_OBJECT => {}
            outcome => left_out.extend(outcome.err().map(|error| (table, error))),
        }
    }
    Ok(left_out)
}

/// The statement that drops it.
pub fn removal(definition: &SubscriptionDefinition) -> String {
    format!("DROP PUBLICATION IF EXISTS {}", quote_ident(name_of(definition)))
}
