//! A publication that Weir manages, for `weir up --follow`.
//!
//! PostgreSQL refuses to update or delete from a published table that has no replica identity. So nothing may become
//! published by itself, as under `FOR ALL TABLES` or beneath a partitioned table: each table and each partition is
//! added by name. And a key is no safe identity, since a migration may drop it, so each gets `REPLICA IDENTITY FULL`,
//! unless there is a [trigger] to do that when its key goes.
//! The publication's comment has the identities that Weir has replaced, which the tables get back in the end.

mod busy;
mod trigger;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;
use weir_cluster::SubscriptionDefinition;
use weir_types::{Error, Result, SqlState};

pub use self::busy::BusyTables;
use crate::catalog::{about_publications, documents, documents_of_all_tables, literal, quoted};
use crate::wire::{Connection, malformed};
use crate::{POSTPONED, is_passing};

/// Begins the comment. `identity.sql` looks for it.
const COMMENT: &str = "Managed by Weir. The former replica identities of its tables: ";

/// A table's `relreplident`, with the name and the `indkey` of its index if it has one.
type Identity = (char, Option<(String, String)>);
type Identities = BTreeMap<u32, Identity>;

/// A table that the publication has, or is to have.
#[derive(Deserialize)]
struct Member {
    oid: u32,
    /// As SQL.
    name: String,
    is_partitioned: bool,
    is_listed: bool,
    /// Release 0.2 listed a partitioned table by its root.
    is_root_listed: bool,
    identity: Identity,
    /// Whether its identity is a key, which exists.
    has_key: bool,
    /// Whether that is the primary key of its root, by which Weir finds its rows under `REPLICA IDENTITY FULL` too.
    is_keyed_as_root: bool,
    /// Whether any of its generated columns is stored.
    has_stored_columns: bool,
    /// Whether its user publishes it too, so that it needs an identity anyway.
    is_shared: bool,
    /// Whether any other publication names it.
    is_listed_elsewhere: bool,
    /// Whether the upstream would refuse to update it under `REPLICA IDENTITY FULL`.
    refuses_whole_rows: bool,
    #[serde(skip)]
    has_trigger: bool,
    /// As SQL, if Weir has replaced it by `FULL`.
    #[serde(skip)]
    own_identity: Option<String>,
}

/// Which tables to attend to.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent<'a> {
    /// Those that cannot be followed or updated until then.
    Urgent,
    /// These roots are to be left out, since Weir has recorded that their partitions are listed.
    All(&'a [u32]),
}

impl Member {
    fn logs_whole_rows(&self) -> bool {
        self.identity.0 == 'f'
    }

    fn wants_whole_rows(&self) -> bool {
        // Another way to find its rows would take another copy.
        let relies_on_key = (self.is_listed || self.is_root_listed) && !self.is_keyed_as_root;
        // The trigger comes too late for `DROP INDEX CONCURRENTLY`, which cannot drop a primary key.
        let is_key_guarded = self.has_trigger && self.identity.0 == 'd';
        let needs_none = self.is_partitioned
            || self.has_key && (is_key_guarded || self.is_shared || relies_on_key);
        !(needs_none || self.logs_whole_rows() || self.refuses_whole_rows)
    }

    /// A statement that fails unless its name is still its own.
    fn guard(&self) -> String {
        format!("SELECT 1 / ({}::regclass::oid = {})::int", literal(&self.name), self.oid)
    }

    fn listing(&self, publication: &str, verb: &str) -> String {
        format!("ALTER PUBLICATION {publication} {verb} TABLE ONLY {}", self.name)
    }

    fn set_identity(&self, clause: &str) -> String {
        format!("ALTER TABLE ONLY {} REPLICA IDENTITY {clause}", self.name)
    }

    /// The statement that gives it back its identity, if Weir has changed that.
    fn restoration(&self) -> Option<String> {
        self.own_identity.as_ref().map(|it| self.set_identity(it))
    }

    /// That identity. It is among the `recorded`, unless the trigger has replaced it.
    fn former_identity(&self, recorded: &Identities) -> Option<Identity> {
        match self.own_identity.as_deref()? {
            "DEFAULT" => Some(('d', None)),
            "NOTHING" => Some(('n', None)),
            _ => recorded.get(&self.oid).cloned(),
        }
    }

    /// The transactions that would put it right, of which the first that succeeds is enough.
    fn remedies(&self, publication: &str, extent: Extent) -> Vec<String> {
        let [add, remove] = ["ADD", "DROP"].map(|verb| self.listing(publication, verb));
        // A transaction that is writing to the table would have only its later changes published.
        let add = format!("LOCK TABLE ONLY {} IN SHARE MODE; {add}", self.name);
        let is_safe = self.has_key || self.logs_whole_rows() && !self.refuses_whole_rows;
        let (full, mut remedies) = (self.set_identity("FULL"), Vec::new());
        if self.is_partitioned {
            let is_needless = matches!(extent, Extent::All(roots) if roots.contains(&self.oid));
            remedies.extend((self.is_listed && is_needless).then_some(remove));
        } else if self.is_root_listed && is_safe && extent == Extent::Urgent {
            // It is published already.
        } else if !self.is_listed {
            remedies.extend(self.wants_whole_rows().then(|| format!("{full}; {add}")));
            remedies.extend(is_safe.then_some(add));
            remedies.extend(self.restoration().filter(|_| !is_safe));
        } else if !is_safe || extent != Extent::Urgent {
            remedies.extend(self.wants_whole_rows().then_some(full));
            remedies.extend(self.restoration().into_iter().chain([remove]).filter(|_| !is_safe));
        }
        remedies
    }

    async fn run(&self, connection: &mut Connection, sql: &str) -> Result<()> {
        self.run_within(connection, sql, Duration::from_millis(100)).await
    }

    async fn run_within(
        &self,
        connection: &mut Connection,
        sql: &str,
        lock_wait: Duration,
    ) -> Result<()> {
        let sql =
            format!("SET LOCAL lock_timeout = {}; {sql}; {}", lock_wait.as_millis(), self.guard());
        connection.query(&sql).await.map(drop)
    }

    /// Fails only if it is worth trying again.
    async fn succeeds(&self, connection: &mut Connection, sql: &str) -> Result<bool> {
        match self.run(connection, sql).await {
            Err(error) if is_passing(&error) => Err(error),
            outcome => Ok(outcome.is_ok()),
        }
    }
}

fn name_of(definition: &SubscriptionDefinition) -> &str {
    &definition.publications[0]
}

/// Its comment, if it exists.
async fn comment(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<Option<String>> {
    let name = literal(name_of(definition));
    let sql = format!(
        "SELECT obj_description(oid, 'pg_publication') FROM pg_publication WHERE pubname = {name}"
    );
    Ok(connection.query(&sql).await?.concat().pop())
}

pub async fn exists(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<bool> {
    Ok(comment(connection, definition).await?.is_some())
}

fn recorded_in(comment: &str) -> Identities {
    comment.strip_prefix(COMMENT).and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default()
}

/// Writes the comment of a publication, and says whether it has. It cannot if another connection is doing so, or another role owns it.
async fn record(connection: &mut Connection, name: &str, former: &Identities) -> Result<bool> {
    let text = literal(&format!("{COMMENT}{}", serde_json::json!(former)));
    match connection.query(&format!("COMMENT ON PUBLICATION {} IS {text}", quoted(name))).await {
        Err(error) if is_passing(&error) => Err(error),
        outcome => Ok(outcome.is_ok()),
    }
}

/// Gives the `former` identities to every other managed publication, so that the last to go restores them. Says whether all have them.
async fn hand_over(connection: &mut Connection, own: &str, former: &Identities) -> Result<bool> {
    let sql = format!(
        "SELECT pubname, comment FROM pg_publication, obj_description(oid, 'pg_publication') comment
         WHERE pubname <> {} AND starts_with(comment, '{COMMENT}')",
        literal(own)
    );
    let mut is_done = true;
    for heir in connection.query(&sql).await? {
        let [name, comment] = &heir[..] else { return Err(malformed()) };
        let all = recorded_in(comment).into_iter().chain(former.clone()).collect();
        is_done &= record(connection, name, &all).await?;
    }
    Ok(is_done)
}

async fn survey(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<(Vec<Member>, Identities)> {
    let sql = about_publications(include_str!("../catalog/members.sql"), &definition.publications);
    // An identity is recorded before it is replaced, so the tables are read before the record.
    let mut members: Vec<Member> = documents_of_all_tables(connection, &sql).await?;
    let Some(comment) = comment(connection, definition).await? else {
        return Ok(Default::default());
    };
    let recorded = recorded_in(&comment);
    let sql = format!(
        "{} FROM CAST({} AS jsonb) recorded",
        trigger::about("SELECT (:restorations)", definition),
        literal(&serde_json::json!(recorded).to_string())
    );
    let mut own: BTreeMap<u32, String> =
        documents(connection, &sql).await?.pop().unwrap_or_default();
    let has_trigger = trigger::state(connection, definition).await? == Some(true);
    for member in &mut members {
        member.has_trigger = has_trigger;
        member.own_identity = own.remove(&member.oid).filter(|_| member.logs_whole_rows());
    }
    Ok((members, recorded))
}

/// Makes the publication if need be, and adds the tables that it lacks. Gives those that could not be added, with the reasons.
pub async fn extend(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<Vec<(String, Error)>> {
    let name = name_of(definition);
    if !exists(connection, definition).await? {
        connection.query(&format!("CREATE PUBLICATION {0}; COMMENT ON PUBLICATION {0} IS '{COMMENT}'", quoted(name))).await.map_err(|error| {
            error.with_hint("Connect as the owner of the database and its tables, or name a publication that exists.")
        })?;
        publish_generated_columns(connection, name).await?;
    }
    trigger::create(connection, definition).await?;
    mend(connection, definition, Extent::Urgent).await
}

/// From version 18 on, whole rows are an identity only if their generated columns are published. Any change of a
/// publication has all its tables copied again.
async fn publish_generated_columns(connection: &mut Connection, name: &str) -> Result<()> {
    let (text, name) = (literal(name), quoted(name));
    let sql =
        format!("SELECT to_jsonb(p) ->> 'pubgencols' FROM pg_publication p WHERE pubname = {text}");
    if connection.values(&sql).await? == ["n"] {
        let sql = format!("ALTER PUBLICATION {name} SET (publish_generated_columns = stored)");
        connection.query(&sql).await?;
    }
    Ok(())
}

/// Gives the tables of a publication that exists what they need. Others may be doing so too.
pub async fn mend(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
    extent: Extent<'_>,
) -> Result<Vec<(String, Error)>> {
    let ((mut members, mut recorded), name) =
        (survey(connection, definition).await?, quoted(name_of(definition)));
    if members.iter().any(|it| it.has_stored_columns && !it.has_key && !it.is_partitioned) {
        let published = publish_generated_columns(connection, name_of(definition)).await;
        published.err().filter(is_passing).map_or(Ok(()), Err)?;
        (members, recorded) = survey(connection, definition).await?;
    }
    let identity = |it: &Member| match it.wants_whole_rows() {
        true => Some((it.oid, it.identity.clone())),
        false => Some((it.oid, recorded.get(&it.oid).filter(|_| it.logs_whole_rows())?.clone())),
    };
    let (former, mut left_out) =
        (Identities::from_iter(members.iter().filter_map(identity)), Vec::new());
    if former != recorded {
        record(connection, name_of(definition), &former).await?;
    }
    for member in members {
        let mut failure = None;
        for remedy in member.remedies(&name, extent) {
            failure = member.run(connection, &remedy).await.err();
            match failure.take_if(|it| is_passing(it) || it.code == SqlState::DUPLICATE_OBJECT) {
                Some(error) if is_passing(&error) => return Err(error),
                _ if failure.is_none() => break,
                // Published with its key, it would refuse updates if that went before the next try.
                _ if !member.is_listed
                    && !member.is_root_listed
                    && member.has_key
                    && failure.as_ref().is_some_and(|it| it.code == POSTPONED) =>
                {
                    break;
                }
                _ => {}
            }
        }
        left_out.extend(failure.map(|error| (member.name, error)));
    }
    Ok(left_out)
}

/// Drops the publication, and gives its tables back their identities. Names those that keep Weir's.
pub async fn remove(
    connection: &mut Connection,
    definition: &SubscriptionDefinition,
) -> Result<Vec<String>> {
    // Two that ended together would each leave their tables to the other. The lock ends with the connection.
    if connection
        .values("SELECT pg_try_advisory_lock(hashtextextended('weir publication', 0))")
        .await?
        != ["t"]
    {
        return Err(Error::new(
            SqlState::OBJECT_IN_USE,
            "another subscription is leaving the upstream",
        ));
    }
    let ((mut members, recorded), mut kept) = (survey(connection, definition).await?, Vec::new());
    let name = quoted(name_of(definition));
    let shared = members.iter().filter(|it| it.is_listed_elsewhere);
    let former = Identities::from_iter(
        shared.filter_map(|it| Some((it.oid, it.former_identity(&recorded)?))),
    );
    if !former.is_empty() && !hand_over(connection, name_of(definition), &former).await? {
        kept.extend(
            members.iter().filter(|it| former.contains_key(&it.oid)).map(|it| it.name.clone()),
        );
    }
    // Other plugins need no publication. If their user has asked for whole rows after Weir did, that has left no trace.
    let sql = "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput')";
    let is_decoded = connection.values(sql).await? == ["t"];
    // A table leaves the publication as it loses `FULL`, and its root before that.
    members.sort_by_key(|it| !it.is_partitioned);
    for member in members.into_iter().filter(|it| !it.is_shared && !it.is_listed_elsewhere) {
        let leave =
            if member.is_listed { member.listing(&name, "DROP") + ";" } else { String::new() };
        if let Some(restoration) = member.restoration() {
            if is_decoded || !member.succeeds(connection, &(leave + &restoration)).await? {
                kept.push(member.name);
            }
        } else if member.is_partitioned && member.is_listed {
            member.succeeds(connection, &leave).await?;
        }
    }
    // These hold the record of the identities, so they go last, in case this has to be done again.
    trigger::remove(connection, definition).await?;
    connection.query(&format!("DROP PUBLICATION IF EXISTS {name}")).await?;
    Ok(kept)
}
