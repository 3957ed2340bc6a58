//! Subscriptions to PostgreSQL servers: how far each has come, and who may take it further.
//!
//! An applier first claims a subscription's next *term*. Every later commit request of its own has a command that names that
//! term, and the leader refuses the whole commit request, rows included, unless the term is still the latest. So two
//! appliers never both commit. Rows share an entry with the position that they lead to, so no crash loses or repeats any.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::{Catalog, NamespaceId, RoleId, SubscriptionId};
use weir_types::{Error, Result, SqlState};

use crate::abridged;

/// A position in PostgreSQL's write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

/// A connection string. It may hold a password, so it cannot be printed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionString(String);

impl ConnectionString {
    /// Wraps `text`.
    pub fn new(text: &str) -> Self {
        Self(text.to_owned())
    }

    /// The text, for making a connection.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for ConnectionString {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ConnectionString(..)")
    }
}

/// What `CREATE SUBSCRIPTION` asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriptionDefinition {
    /// No other subscription of the cluster has it.
    pub name: String,
    /// The database that gets the tables.
    pub database: NamespaceId,
    /// The role that made it.
    pub owner: RoleId,
    /// How to reach the upstream.
    pub connection: ConnectionString,
    /// The upstream's publications.
    pub publications: Vec<String>,
    /// Whether Weir makes the publication, adds new tables to it, and drops it at the end.
    pub manages_publication: bool,
    /// Whether its text goes by Weir's own order, cases and classes, whatever its collation at the upstream.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub asks_for_c: bool,
}

/// A replication slot, and the history of the server that its positions belong to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicationSlot {
    /// Its name.
    pub name: String,
    /// The server's system identifier and timeline.
    pub history: (u64, u32),
}

/// How much of the upstream's log has been applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UpstreamPosition {
    /// Every transaction that commits before this, and no other in full.
    pub lsn: Lsn,
    /// So many changes of the next transaction, if that takes several entries.
    pub changes: u64,
}

/// A transaction of the upstream, as no other history of that server would have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpstreamCommit {
    /// Where its commit is in the upstream's log.
    pub lsn: Lsn,
    /// When that was, on the upstream's clock.
    pub time: i64,
}

/// Why a followed table may not be read: its rows are not those of a prefix of the upstream's commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unreadable {
    /// It is being copied, or is about to be.
    Copying,
    /// It takes the upstream's changes, and is right again at a known position.
    CatchingUp {
        /// It has the transactions that commit before this already, from its copy.
        from: Lsn,
        /// Where it is right again.
        until: Lsn,
        /// The transaction that gave it new storage. Unless that turns out to be a `TRUNCATE`, it is copied again.
        rewritten_by: Option<u32>,
    },
    /// It cannot be followed, for this reason. It is tried again now and then.
    Stopped(Error),
}

/// The unreadable tables of a subscription, by their [names](weir_plan::Followed::name).
pub type UnreadableTables = BTreeMap<Arc<str>, Unreadable>;

/// One subscription.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subscription {
    /// What was asked for.
    pub definition: Arc<SubscriptionDefinition>,
    /// That of the one applier which may commit.
    pub term: u64,
    /// There is none before the first copy.
    pub slot: Option<Arc<ReplicationSlot>>,
    /// How far it has come.
    pub position: UpstreamPosition,
    /// The last transaction of its slot of which it has applied anything.
    pub last_commit: Option<UpstreamCommit>,
    /// Its readable tables have all that the upstream had acknowledged by this time, on the cluster's clock.
    pub as_of: Option<i64>,
    /// Its other tables.
    pub unreadable: Arc<UnreadableTables>,
    /// Counts the changes of `unreadable`, which is the same at all positions between two that agree in this.
    pub unreadable_version: u64,
    /// The rows that the latest copy has read, and about how many it will.
    pub copied_rows: (u64, u64),
    /// The last failure of the subscription as a whole.
    pub last_error: Option<Arc<Error>>,
    /// Whether it has made no progress since that failure.
    pub is_failing: bool,
    /// Whether it has stopped following, and its tables are being made writable.
    pub is_ending: bool,
    /// The settings that the upstream's sessions start with, as JSON that the crate `upstream` makes.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub defaults: Option<Arc<str>>,
    /// The last transaction that its tables have rows from. After a copy, this is a place within that copy's snapshot.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub last_write: Option<UpstreamCommit>,
    /// What at the upstream is keeping a copy from beginning.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub copy_awaits: Option<Arc<str>>,
    /// Whether the upstream would keep any amount of its log for the slot.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub is_log_unbounded: bool,
    /// When the last server that was known to have all its writes had started. While that runs, it cannot go back.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub server_start: Option<Arc<str>>,
    /// Its position as clients are shown it. Whoever read this or less from the upstream after a commit has that commit here,
    /// even if it is a migration, which the stream does not show.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub replayed: Option<Lsn>,
}

/// A change to one subscription.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SubscriptionCommand {
    /// Makes it.
    Create(Arc<SubscriptionDefinition>),
    /// Gives it another way to the upstream, and ends the term.
    Reconnect(ConnectionString),
    /// Begins this term, which must be the next.
    Claim(u64),
    /// Is refused unless this is the latest term.
    InTerm(u64, ApplierCommand),
    /// Notes a failure, for people to see.
    Fail(Error),
    /// Stops following, and ends the term.
    End {
        /// Whether tables that are unreadable are to be dropped. Otherwise there must be none.
        drops_unreadable: bool,
    },
    /// Sets [`asks_for_c`](SubscriptionDefinition::asks_for_c). It came with format 4.
    SetCollation(bool),
}

/// What only the applier of the latest term may do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ApplierCommand {
    /// Nothing, but it fences the rest of its commit request.
    Fence,
    /// Starts afresh, from a new slot that begins at this position. All of its tables must be among those listed.
    Restart(Arc<ReplicationSlot>, Lsn, Arc<UnreadableTables>),
    /// Says where the rows of its commit request lead.
    Advance {
        /// Must be the subscription's position.
        from: UpstreamPosition,
        /// Its new position.
        to: UpstreamPosition,
        /// Its new [`last_commit`](Subscription::last_commit), if that changes.
        last_commit: Option<UpstreamCommit>,
        /// Its new [`as_of`](Subscription::as_of).
        as_of: Option<i64>,
        /// Its unreadable tables, if those change.
        unreadable: Option<Arc<UnreadableTables>>,
        /// Its new [`last_write`](Subscription::last_write).
        #[serde(default, with = "weir_format::Since::<5>")]
        last_write: Option<UpstreamCommit>,
        /// The least that it has [`replayed`](Subscription::replayed).
        #[serde(default, with = "weir_format::Since::<5>")]
        replayed: Option<Lsn>,
    },
    /// Sets [`copied_rows`](Subscription::copied_rows).
    Copied(u64, u64),
    /// Removes the subscription.
    Remove,
    /// Sets [`defaults`](Subscription::defaults).
    NoteDefaults(Arc<str>),
    /// Sets [`copy_awaits`](Subscription::copy_awaits). It came with format 5.
    NoteWait(Option<Arc<str>>),
    /// Sets [`is_log_unbounded`](Subscription::is_log_unbounded). It came with format 5.
    NoteLogUnbounded(bool),
    /// Sets [`server_start`](Subscription::server_start). It came with format 5.
    NoteServer(Arc<str>),
}

/// Every subscription of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Subscriptions(BTreeMap<SubscriptionId, Subscription>);

impl Subscriptions {
    /// The one with this id.
    pub fn get(&self, id: SubscriptionId) -> Option<&Subscription> {
        self.0.get(&id)
    }

    /// Each with its id.
    pub fn iter(&self) -> impl Iterator<Item = (SubscriptionId, &Subscription)> {
        self.0.iter().map(|(&id, subscription)| (id, subscription))
    }

    /// The id of the one with this name.
    pub fn named(&self, name: &str) -> Option<SubscriptionId> {
        self.iter().find(|(_, it)| it.definition.name == name).map(|(id, _)| id)
    }

    /// Fails if one has this name.
    pub fn check_name_free(&self, name: &str) -> Result<()> {
        let message = format!("subscription \"{name}\" already exists");
        self.named(name).map_or(Ok(()), |_| Err(Error::new(SqlState::DUPLICATE_OBJECT, message)))
    }

    pub(crate) fn check(
        &self,
        id: SubscriptionId,
        command: &SubscriptionCommand,
        catalog: &Catalog,
    ) -> Result<()> {
        use SubscriptionCommand::{Claim, Create, End, Fail, InTerm, Reconnect, SetCollation};
        let is_in_turn = match (command, self.get(id)) {
            (Create(definition), None) => return self.check_name_free(&definition.name),
            (Create(_), Some(_)) | (_, None) => false,
            (Claim(term), Some(it)) => *term == it.term + 1,
            (InTerm(term, ApplierCommand::Advance { from, to, .. }), Some(it)) => {
                *term == it.term && *from == it.position && from <= to && !it.is_ending
            }
            // A cutover drops the tables that are listed as unreadable.
            (InTerm(_, ApplierCommand::Restart(..)), Some(it)) if it.is_ending => false,
            (InTerm(term, _), Some(it)) => *term == it.term,
            (Fail(_) | Reconnect(_), Some(_)) => true,
            (SetCollation(_), Some(it)) => !it.is_ending,
            (End { drops_unreadable }, Some(it)) => {
                let mut names = catalog.followed_by(id).map(|(_, mark)| &mark.name);
                !it.is_ending
                    && (*drops_unreadable || !names.any(|name| it.unreadable.contains_key(name)))
            }
        };
        crate::state::expect(is_in_turn, "the subscription has moved on")
    }

    pub(crate) fn apply(&mut self, id: SubscriptionId, command: &SubscriptionCommand) {
        if let SubscriptionCommand::Create(definition) = command {
            self.0.insert(id, Subscription::new(definition.clone()));
        }
        let it = self.0.get_mut(&id).expect("the command was checked");
        match command {
            SubscriptionCommand::Create(_) => {}
            SubscriptionCommand::Reconnect(connection) => {
                Arc::make_mut(&mut it.definition).connection = connection.clone();
                (it.term, it.is_failing) = (it.term + 1, false);
            }
            SubscriptionCommand::SetCollation(asks_for_c) => {
                Arc::make_mut(&mut it.definition).asks_for_c = *asks_for_c;
            }
            SubscriptionCommand::Claim(term) => (it.term, it.copy_awaits) = (*term, None),
            SubscriptionCommand::Fail(error) => {
                (it.last_error, it.is_failing) = (Some(Arc::new(abridged(error))), true);
            }
            SubscriptionCommand::End { .. } => (it.term, it.is_ending) = (it.term + 1, true),
            SubscriptionCommand::InTerm(_, ApplierCommand::Remove) => drop(self.0.remove(&id)),
            SubscriptionCommand::InTerm(_, command) => it.apply(command),
        }
    }
}

impl Subscription {
    fn new(definition: Arc<SubscriptionDefinition>) -> Subscription {
        Subscription {
            definition,
            term: 0,
            slot: None,
            position: UpstreamPosition::default(),
            last_commit: None,
            as_of: None,
            unreadable: Arc::default(),
            unreadable_version: 0,
            copied_rows: (0, 0),
            last_error: None,
            is_failing: false,
            is_ending: false,
            defaults: None,
            last_write: None,
            copy_awaits: None,
            is_log_unbounded: false,
            server_start: None,
            replayed: None,
        }
    }

    fn apply(&mut self, command: &ApplierCommand) {
        let unreadable = match command {
            ApplierCommand::Fence | ApplierCommand::Remove => return,
            ApplierCommand::Copied(rows, expected) => return self.copied_rows = (*rows, *expected),
            ApplierCommand::NoteDefaults(text) => return self.defaults = Some(text.clone()),
            ApplierCommand::NoteWait(what) => return self.copy_awaits.clone_from(what),
            ApplierCommand::NoteLogUnbounded(is_so) => return self.is_log_unbounded = *is_so,
            ApplierCommand::NoteServer(start) => return self.server_start = Some(start.clone()),
            ApplierCommand::Restart(slot, lsn, unreadable) => {
                (self.last_write, self.replayed) = (None, None);
                (self.slot, self.as_of, self.last_commit) = (Some(slot.clone()), None, None);
                self.position = UpstreamPosition { lsn: *lsn, changes: 0 };
                Some(unreadable)
            }
            ApplierCommand::Advance {
                to,
                last_commit,
                as_of,
                unreadable,
                last_write,
                replayed,
                ..
            } => {
                (self.last_write, self.replayed) = (*last_write, self.replayed.max(*replayed));
                self.last_commit = last_commit.or(self.last_commit);
                (self.position, self.as_of) = (*to, *as_of);
                unreadable.as_ref()
            }
        };
        self.is_failing = false;
        if let Some(unreadable) = unreadable {
            self.unreadable = unreadable.clone();
            self.unreadable_version += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use SubscriptionCommand::{Claim, Create, End, InTerm};

    use super::*;

    const ID: SubscriptionId = SubscriptionId(7);

    fn accepts(all: &mut Subscriptions, command: SubscriptionCommand) -> bool {
        all.check(ID, &command, &Catalog::default()).map(|()| all.apply(ID, &command)).is_ok()
    }

    fn created() -> Subscriptions {
        let definition = SubscriptionDefinition {
            name: "site".to_owned(),
            database: NamespaceId::WEIR,
            owner: RoleId::ROOT,
            connection: ConnectionString::new("password=hunter2"),
            publications: vec!["all".to_owned()],
            manages_publication: false,
            asks_for_c: false,
        };
        let mut all = Subscriptions::default();
        assert!(accepts(&mut all, Create(definition.into())));
        all
    }

    fn advance(term: u64, lsns: [u64; 2]) -> SubscriptionCommand {
        let [from, to] = lsns.map(|lsn| UpstreamPosition { lsn: Lsn(lsn), changes: 0 });
        let (last_commit, as_of, unreadable, last_write, replayed) = Default::default();
        InTerm(
            term,
            ApplierCommand::Advance {
                from,
                to,
                last_commit,
                as_of,
                unreadable,
                last_write,
                replayed,
            },
        )
    }

    #[test]
    fn no_term_lists_more_tables_for_a_cutover_to_drop() {
        let all = &mut created();
        let restart = |term| {
            let slot = ReplicationSlot { name: "new".to_owned(), history: (1, 1) };
            let listed = UnreadableTables::from([("public.t".into(), Unreadable::Copying)]);
            InTerm(term, ApplierCommand::Restart(slot.into(), Lsn(1), listed.into()))
        };
        assert!(accepts(&mut created(), restart(0)));
        assert!(accepts(all, End { drops_unreadable: false }) && accepts(all, Claim(2)));
        assert!(!accepts(all, restart(2)));
    }

    #[test]
    fn only_the_latest_term_commits_and_each_stretch_once() {
        let all = &mut created();
        assert!(accepts(all, Claim(1)) && !accepts(all, Claim(1)));
        assert!(accepts(all, advance(1, [0, 10])) && !accepts(all, advance(1, [0, 10])));
        assert!(!accepts(all, advance(1, [20, 30])), "a gap");
        assert!(accepts(all, Claim(2)));
        assert!(!accepts(all, advance(1, [10, 20])));
        assert!(!accepts(all, InTerm(1, ApplierCommand::Fence)));
        assert!(accepts(all, advance(2, [10, 20])));
        assert!(accepts(all, End { drops_unreadable: false }));
        assert!(!accepts(all, advance(2, [20, 30])) && !accepts(all, Claim(3)));
        assert!(accepts(all, Claim(4)) && !accepts(all, advance(4, [20, 30])));
    }

    #[test]
    fn the_password_is_not_printed() {
        assert!(!format!("{:?}", created()).contains("hunter2"));
    }
}
