//! The data that the upstream's database has, and that no followed table does.
//!
//! It is found from the upstream's own catalog. So whatever Weir has passed over, for any reason, is named.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::Deserialize;
use weir_cluster::SubscriptionDefinition;
use weir_types::Result;

use super::losses::{Kind, Loss};
use crate::catalog::{Shape, about_publications, documents_of_all_tables};
use crate::wire::Connection;

#[derive(Deserialize)]
struct Relation {
    oid: u32,
    name: String,
    /// Whether the publications are meant to have all tables of its database or its schema.
    is_chosen: bool,
    /// Why it may be missing all the same.
    obstacle: Option<String>,
}

/// What would be left behind by a cutover of the `published` tables.
pub async fn losses(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
    published: &[Shape],
) -> Result<Vec<Loss>> {
    let sql = include_str!("inventory.sql")
        .replace(":is_managed", &definition.manages_publication.to_string());
    let sql = about_publications(&sql, &definition.publications);
    let mut relations: Vec<Relation> = documents_of_all_tables(connection, &sql).await?;
    let known = BTreeSet::from_iter(published.iter().flat_map(|it| &it.parts).map(|it| it.oid));
    relations.retain(|it| !known.contains(&it.oid));
    let (missed, left_out): (Vec<_>, Vec<_>) = relations.into_iter().partition(|it| it.is_chosen);
    let mut losses =
        Vec::from_iter(missed.into_iter().map(|Relation { name, obstacle, .. }| {
            let reason = obstacle.as_deref().unwrap_or("it is not published");
            Kind::Tables.loss(format!("table {name} stays at the upstream: {reason}"))
        }));
    if !left_out.is_empty() {
        let names = left_out.iter().map(|it| &it.name).join(", ");
        losses.push(Loss::warning(format!(
            "these tables are not published, and stay at the upstream: {names}"
        )));
    }
    let [objects] = connection.values("SELECT count(*) FROM pg_largeobject_metadata").await?;
    if objects != "0" {
        let message =
            format!("Weir has no large objects, so {objects} of them stay at the upstream");
        losses.push(Kind::LargeObjects.loss(message));
    }
    Ok(losses)
}

/// The transactions that have been prepared, and that would commit only after the cutover.
pub async fn undecided(connection: &mut Connection) -> Result<Vec<Loss>> {
    let sql =
        "SELECT quote_literal(gid) FROM pg_prepared_xacts WHERE database = current_database()";
    let loss = |name| Kind::Upstream.loss(format!("prepared transaction {name} has yet to commit"));
    Ok(connection.query(sql).await?.concat().into_iter().map(loss).collect())
}
