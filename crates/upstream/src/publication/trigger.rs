//! An event trigger that mends a table's replica identity within the very statement that has spoilt it.
//!
//! No fixed identity lets the upstream update a published table after every migration: a key can be dropped, and whole
//! rows rule out a list of columns in any other publication. With the trigger, a table keeps its primary key for as long as it has
//! one. PostgreSQL lets only a superuser make it.

use weir_cluster::SubscriptionDefinition;
use weir_types::Result;

use super::name_of;
use crate::catalog::{about_publications, literal, quoted};
use crate::is_passing;
use crate::wire::Connection;

/// That of the trigger, and of the schema that has its function.
fn name(definition: &SubscriptionDefinition) -> String {
    format!("{}_weir_trigger", name_of(definition))
}

/// Whether it is enabled, if it exists.
pub async fn state(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<Option<bool>> {
    let name = literal(&name(definition));
    let sql = format!("SELECT evtenabled = 'A' FROM pg_event_trigger WHERE evtname = {name}::name");
    Ok(connection.query(&sql).await?.concat().pop().map(|it| it == "t"))
}

/// Makes it, unless it exists or the role may not.
pub async fn create(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<()> {
    if connection.values("SHOW is_superuser").await? != ["on"]
        || state(connection, definition).await?.is_some()
    {
        return Ok(());
    }
    let name = quoted(&name(definition));
    let body = literal(&about_publications(include_str!("trigger.sql"), &definition.publications));
    let sql = format!(
        "CREATE SCHEMA {name};
         CREATE FUNCTION {name}.mend_identities() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
             SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' SET jit = off AS {body};
         CREATE EVENT TRIGGER {name} ON ddl_command_end EXECUTE FUNCTION {name}.mend_identities();
         ALTER EVENT TRIGGER {name} ENABLE ALWAYS"
    );
    connection.query(&sql).await.err().filter(is_passing).map_or(Ok(()), Err)
}

/// Drops it, if it exists and the role may.
pub async fn remove(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<()> {
    if state(connection, definition).await?.is_none() {
        return Ok(());
    }
    let name = quoted(&name(definition));
    let sql = format!(
        "DROP EVENT TRIGGER {name}; DROP FUNCTION {name}.mend_identities(); DROP SCHEMA {name}"
    );
    connection.query(&sql).await.err().filter(is_passing).map_or(Ok(()), Err)
}
