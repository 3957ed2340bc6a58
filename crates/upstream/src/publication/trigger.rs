//! An event trigger that mends a table's replica identity within the very statement that has spoilt it.
//!
//! No fixed identity lets the upstream update a published table after every migration: a key can be dropped, and whole
//! rows rule out a list of columns in any other publication. With the trigger, a table keeps its primary key for as long as it has
//! one. PostgreSQL lets only a superuser make it.
//!
//! When it sets `FULL`, it notes the table's former identity as a function `identity_of_OID` in its schema. Migrations would
//! wait for each other to write the publication's comment, and a table of notes would be published by `FOR ALL TABLES`.

use weir_cluster::SubscriptionDefinition;
use weir_types::Result;

use super::name_of;
use crate::catalog::{about_publications, fill, literal, quoted};
use crate::is_passing;
use crate::wire::Connection;

/// That of the trigger, and of the schema that has its function.
fn name(definition: &SubscriptionDefinition) -> String {
    format!("{}_weir_trigger", name_of(definition))
}

/// That of its twin, which has the same function and is told what a statement has dropped, as SQL.
fn twin(definition: &SubscriptionDefinition) -> String {
    quoted(&format!("on_drop_{}", name(definition)))
}

/// `template` with the query `:restorations`, the trigger's `:schema`, and all that [about_publications] puts in.
pub fn about(template: &str, definition: &SubscriptionDefinition) -> String {
    let template = fill(template, &[(":restorations", include_str!("restorations.sql"))]);
    let parts =
        template.split(":schema").map(|it| about_publications(it, &definition.publications));
    Vec::from_iter(parts).join(&literal(&name(definition)))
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
    let (name, twin) = (quoted(&name(definition)), twin(definition));
    let body = literal(&about(include_str!("trigger.sql"), definition));
    let sql = format!(
        "CREATE SCHEMA {name};
         CREATE FUNCTION {name}.mend_identities() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
             SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' SET jit = off
             SET plan_cache_mode = force_generic_plan AS {body};
         CREATE EVENT TRIGGER {name} ON ddl_command_end EXECUTE FUNCTION {name}.mend_identities();
         ALTER EVENT TRIGGER {name} ENABLE ALWAYS;
         CREATE EVENT TRIGGER {twin} ON sql_drop EXECUTE FUNCTION {name}.mend_identities();
         ALTER EVENT TRIGGER {twin} ENABLE ALWAYS"
    );
    connection.query(&sql).await.err().filter(is_passing).map_or(Ok(()), Err)
}

/// Drops it, if it exists and the role may.
pub async fn remove(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<()> {
    let (text, name) = (literal(&name(definition)), quoted(&name(definition)));
    let sql = format!(
        "SELECT f.oid::regprocedure FROM pg_proc f JOIN pg_namespace n ON n.oid = pronamespace
         WHERE nspname = {text}::name AND proname ~ '^(mend_identities|identity_of_[0-9]+)$'"
    );
    let functions = connection.query(&sql).await?.concat().join(", ");
    if functions.is_empty() {
        return Ok(());
    }
    // The trigger goes even if a migration that is under way has a lock on the schema.
    for sql in [
        format!("DROP EVENT TRIGGER IF EXISTS {name}, {}", twin(definition)),
        format!("DROP FUNCTION {functions}; DROP SCHEMA {name}"),
    ] {
        connection.query(&sql).await.err().filter(is_passing).map_or(Ok(()), Err)?;
    }
    Ok(())
}
