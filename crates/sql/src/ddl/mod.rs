//! Schema changes, as pure functions from one catalog to the next.
//!
//! A [`Ddl`] resolves its names only when it is applied, so one that loses a race can simply be
//! applied again. The result is the catalog as it will be once the change is complete: every index
//! is ready, and every constraint is taken to hold. Getting there on live data is a migration's job.
//!
//! The work can grow much faster than the text: each edit copies a table and goes through the catalog. So every loop
//! whose turns edit, bind or search calls [`check_stop`](weir_types::fuel::check_stop), as the planner does.

mod alter;
mod belonging;
mod block;
mod broken;
mod comment;
mod constraint;
mod dependents;
mod disable;
mod domain;
mod drop;
mod editor;
mod enums;
pub(crate) mod foreign;
mod grant;
mod hidden;
mod identity;
mod index;
mod integrity;
mod like;
mod method;
mod namespace;
mod orphans;
mod outdated;
mod properties;
mod renew;
mod restore;
mod reuse;
mod rewrite;
mod role;
mod routine;
mod sequence;
mod size;
mod storage;
mod table;
mod temporary;
mod truncate;
mod users;
mod view;
mod view_parts;
mod widen;
mod zones;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use pg_query::protobuf::{
    AlterRoleSetStmt, AlterTableType, DropBehavior, DropStmt, ObjectType, Token,
};
use pg_query::{Node, NodeEnum};
use weir_plan::{Advice, Catalog, Fill, Reader, SearchPath, View};
use weir_types::datetime::Zone;
use weir_types::{Error, Notice, Result, SqlState, panics};

pub(crate) use self::broken::to_reindex;
pub use self::broken::{Rule, mark_broken};
pub(crate) use self::dependents::CircleSearch;
pub use self::disable::pass_columns;
use self::editor::Editor;
pub(crate) use self::editor::describe;
pub use self::foreign::remark;
pub use self::index::unused;
pub use self::integrity::check_integrity;
pub(crate) use self::like::TableQuery;
pub(crate) use self::orphans::acting_owner;
pub use self::outdated::{outdated, rebind, refuse};
pub use self::renew::{OldRows, renew, renew_indexes};
pub(crate) use self::restore::{BEGIN as RESTORE_BEGIN, FINISH as RESTORE_FINISH};
pub use self::restore::{
    MARKER as RESTORE_MARKER, backed_up, fence_of, image, image_in, restore_object, superseded,
};
pub use self::reuse::{EarlierCopy, Reuse};
pub use self::role::{LOG_MIN_DURATION, MAX_SETTINGS};
pub(crate) use self::sequence::drawn_by;
pub use self::size::check_size;
pub(crate) use self::truncate::with_referrers;
pub use self::view::learn;
pub use self::widen::widens;
use crate::position::Origin;
use crate::system::definitions::ZONE_COMMENT;
use crate::viewpoint::Viewpoint;

/// Says what one way of reading a view needs. What it makes gets its ids from the function that it is given.
pub type Advise = fn(&View, &Reader, &Catalog, &mut dyn FnMut() -> u32) -> Result<Advice>;

/// A statement that changes the schema. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Ddl {
    node: Arc<NodeEnum>,
    tag: &'static str,
    /// Whether it said `OR REPLACE`, which for a materialized view the tree cannot tell.
    replace: bool,
    /// Its text, if it makes a view or gives the zone of a check.
    text: Arc<str>,
    origin: Origin,
    /// The time zone of the session that sent it.
    zone: Zone,
    /// That session's role, and where it looks for names.
    path: SearchPath,
    /// Whether the role was a superuser then, so that no owner is asked for.
    is_superusers: bool,
    /// Whether a subscription runs it, and so may change the tables that it writes.
    is_subscriptions: bool,
    /// What that session's `check_function_bodies` said, if it makes a function.
    checks_bodies: bool,
    /// Whether the session that runs it has `IntervalStyle = iso_8601`. A binding does not say, since sessions share it.
    pub has_iso_intervals: bool,
    /// Whether every node of its cluster knows [sparse](weir_plan::Sieve) indexes.
    may_be_sparse: bool,
    /// What an earlier try has built.
    pub reuse: Reuse,
    /// If it is in a `DO` block, the errors that this passes over.
    tolerated: Option<Vec<SqlState>>,
    /// The query of `CREATE TABLE AS`. Like any other query, it was bound to one catalog.
    query: Option<Arc<TableQuery>>,
}

/// What a statement comes to.
pub struct Applied {
    /// The catalog after it.
    pub catalog: Catalog,
    /// What its client is to be told.
    pub notices: Vec<Notice>,
    /// The rows that a table of that catalog must first be given.
    pub fill: Option<Fill>,
}

impl Ddl {
    /// The statement, if `node` is one that changes the schema.
    pub(crate) fn new(
        node: &NodeEnum,
        text: &str,
        zone: &Zone,
        viewpoint: &Viewpoint,
    ) -> Option<Ddl> {
        let tag = match node {
            _ if let Some(tag) =
                enums::tag(node).or_else(|| routine::tag(node)).or_else(|| domain::tag(node)) =>
            {
                tag
            }
            NodeEnum::AlterDefaultPrivilegesStmt(_) => "ALTER DEFAULT PRIVILEGES",
            NodeEnum::CreatedbStmt(_) => "CREATE DATABASE",
            NodeEnum::DropdbStmt(_) => "DROP DATABASE",
            NodeEnum::AlterDatabaseSetStmt(alter) => {
                let (database, setstmt) = (alter.dbname.clone(), alter.setstmt.clone());
                let node =
                    NodeEnum::AlterRoleSetStmt(AlterRoleSetStmt { role: None, database, setstmt });
                return Some(Ddl {
                    tag: "ALTER DATABASE",
                    ..Ddl::new(&node, text, zone, viewpoint)?
                });
            }
            NodeEnum::CreateSchemaStmt(_) => "CREATE SCHEMA",
            NodeEnum::CreateExtensionStmt(_) => "CREATE EXTENSION",
            NodeEnum::AlterOwnerStmt(alter) => alter_tag(alter.object_type())?,
            NodeEnum::AlterObjectSchemaStmt(alter) => alter_tag(alter.object_type())?,
            NodeEnum::GrantRoleStmt(grant) if grant.is_grant => "GRANT ROLE",
            NodeEnum::GrantRoleStmt(_) => "REVOKE ROLE",
            NodeEnum::CreateStmt(_) => "CREATE TABLE",
            NodeEnum::CommentStmt(_) => "COMMENT",
            NodeEnum::CreateSeqStmt(_) => "CREATE SEQUENCE",
            NodeEnum::TruncateStmt(truncate) if truncate.restart_seqs => "TRUNCATE TABLE",
            NodeEnum::AlterSeqStmt(_) => "ALTER SEQUENCE",
            NodeEnum::CreateRoleStmt(_) => "CREATE ROLE",
            NodeEnum::AlterRoleStmt(_) | NodeEnum::AlterRoleSetStmt(_) => "ALTER ROLE",
            NodeEnum::DropRoleStmt(_) => "DROP ROLE",
            NodeEnum::GrantStmt(grant) if grant.is_grant => "GRANT",
            NodeEnum::GrantStmt(_) => "REVOKE",
            NodeEnum::IndexStmt(_) => "CREATE INDEX",
            NodeEnum::ReindexStmt(_) => "REINDEX",
            NodeEnum::ViewStmt(_) => "CREATE VIEW",
            NodeEnum::CreateTableAsStmt(it) if it.objtype() == ObjectType::ObjectTable => {
                "CREATE TABLE AS"
            }
            NodeEnum::CreateTableAsStmt(_) => "CREATE MATERIALIZED VIEW",
            NodeEnum::RefreshMatViewStmt(_) => "REFRESH MATERIALIZED VIEW",
            NodeEnum::AlterTableStmt(alter) => alter_tag(alter.objtype()).unwrap_or("ALTER TABLE"),
            NodeEnum::CallStmt(call) if restore::is_restore(call) => "CALL",
            NodeEnum::RenameStmt(rename) => {
                alter_tag(rename.rename_type()).unwrap_or("ALTER TABLE")
            }
            NodeEnum::DropStmt(drop) => match drop.remove_type() {
                ObjectType::ObjectSchema => "DROP SCHEMA",
                ObjectType::ObjectExtension => "DROP EXTENSION",
                ObjectType::ObjectTable => "DROP TABLE",
                ObjectType::ObjectIndex => "DROP INDEX",
                ObjectType::ObjectView => "DROP VIEW",
                ObjectType::ObjectMatview => "DROP MATERIALIZED VIEW",
                ObjectType::ObjectSequence => "DROP SEQUENCE",
                _ => return None,
            },
            _ => return None,
        };
        let replace = !or_replace(text).is_empty();
        let is_view = matches!(node, NodeEnum::ViewStmt(_) | NodeEnum::CreateTableAsStmt(_));
        let text = if is_view || text.contains(ZONE_COMMENT) { text } else { "" }.into();
        Some(Ddl {
            node: Arc::new(node.clone()),
            tag,
            replace,
            text,
            zone: zone.clone(),
            path: viewpoint.path.clone(),
            is_superusers: viewpoint.is_superuser(),
            is_subscriptions: false,
            query: None,
            checks_bodies: false,
            has_iso_intervals: false,
            may_be_sparse: false,
            reuse: Reuse::default(),
            tolerated: None,
            origin: Origin::default(),
        })
    }

    pub(crate) fn written_at(self, origin: &Origin) -> Ddl {
        Ddl { origin: origin.clone(), ..self }
    }

    /// The same statement, as a subscription runs it.
    pub fn by_subscription(self) -> Ddl {
        Ddl { is_subscriptions: true, ..self }
    }

    /// The same statement, for a cluster in this `format`.
    pub fn in_format(self, format: weir_format::Version) -> Ddl {
        Ddl { may_be_sparse: format >= weir_format::Version(4), ..self }
    }

    pub(crate) fn checking_bodies(self, checks_bodies: bool) -> Ddl {
        Ddl { checks_bodies, ..self }
    }

    /// `CREATE TABLE AS`, with its `query` bound.
    pub(crate) fn with_query(self, query: TableQuery) -> Ddl {
        Ddl { query: Some(Arc::new(query)), ..self }
    }

    /// Whether it is `CREATE TABLE AS`, whose query only a transaction can run.
    pub fn has_query(&self) -> bool {
        self.query.is_some()
    }

    /// The command tag that reports its success.
    pub fn reported_tag(&self) -> &'static str {
        if self.tolerated.is_some() { "DO" } else { self.tag }
    }

    /// The name of its command.
    pub fn tag(&self) -> &'static str {
        self.tag
    }

    /// Whether it says `CONCURRENTLY` of an index, which it may not in a transaction block.
    pub fn is_concurrent(&self) -> bool {
        match &*self.node {
            NodeEnum::IndexStmt(create) => create.concurrent,
            NodeEnum::DropStmt(drop) => drop.concurrent,
            _ => false,
        }
    }

    /// Whether it is a `DROP`, or an `ALTER TABLE` that only drops constraints.
    pub fn only_drops(&self) -> bool {
        let drops = |node: &Node| matches!(&node.node, Some(NodeEnum::AlterTableCmd(it)) if it.subtype() == AlterTableType::AtDropConstraint);
        match &*self.node {
            NodeEnum::AlterTableStmt(alter) => alter.cmds.iter().all(drops),
            _ => self.tag.starts_with("DROP "),
        }
    }

    /// Whether it is a call of a restore. The rows passed its checks in the cluster that they came from.
    pub fn is_restore(&self) -> bool {
        matches!(*self.node, NodeEnum::CallStmt(_))
    }

    /// Whether it finishes the restore of a backup whose rows may break their [rules](Rule).
    pub fn finishes_unverified_restore(&self) -> bool {
        matches!(&*self.node, NodeEnum::CallStmt(call) if restore::finishes_unverified(call))
    }

    /// Whether its role must be a superuser, from now until it takes effect.
    pub(crate) fn takes_superuser(&self) -> bool {
        use NodeEnum::{AlterRoleStmt, CallStmt, CreateRoleStmt, DropRoleStmt, GrantRoleStmt};
        self.is_superusers
            || matches!(
                *self.node,
                CreateRoleStmt(_)
                    | AlterRoleStmt(_)
                    | DropRoleStmt(_)
                    | GrantRoleStmt(_)
                    | CallStmt(_)
            )
    }

    /// The role and the search path of the session that sent it.
    pub fn path(&self) -> &SearchPath {
        &self.path
    }

    /// The setting and the value that it has sessions start with, if it does that. Only a session can check those.
    pub fn setting(&self) -> Option<(String, String)> {
        let NodeEnum::AlterRoleSetStmt(alter) = &*self.node else { return None };
        let crate::Statement::Set { name, value, .. } =
            crate::bind::set(alter.setstmt.as_ref()?).ok()?
        else {
            return None;
        };
        Some((name, value?))
    }

    /// The role whose password it sets, if it does nothing else.
    pub(crate) fn password_of(&self) -> Option<&str> {
        let NodeEnum::AlterRoleStmt(alter) = &*self.node else { return None };
        role::password_of(alter)
    }

    /// If it is a `DROP`, the same with `IF EXISTS`.
    pub fn drop_if_exists(&self) -> Option<Ddl> {
        let NodeEnum::DropStmt(drop) = &*self.node else { return None };
        let node = NodeEnum::DropStmt(DropStmt { missing_ok: true, ..drop.clone() });
        Some(Ddl { node: Arc::new(node), ..self.clone() })
    }

    /// Whether it says `CASCADE`.
    fn behavior(&self) -> DropBehavior {
        let cascades = |node: &Node| matches!(&node.node, Some(NodeEnum::AlterTableCmd(it)) if it.behavior() == DropBehavior::DropCascade);
        match &*self.node {
            NodeEnum::DropStmt(drop) => drop.behavior(),
            NodeEnum::AlterTableStmt(alter) if alter.cmds.iter().any(cascades) => {
                DropBehavior::DropCascade
            }
            _ => DropBehavior::DropRestrict,
        }
    }

    /// What the statement makes of `catalog`, at the time `now` in microseconds.
    pub fn apply(&self, catalog: &Catalog, now: i64, advise: Advise) -> Result<Applied> {
        match panics::contain(|| self.try_apply(catalog, now, advise)) {
            Err(error)
                if self.tolerated.as_ref().is_some_and(|codes| codes.contains(&error.code)) =>
            {
                Ok(Applied { catalog: catalog.clone(), notices: Vec::new(), fill: None })
            }
            applied => applied,
        }
    }

    fn try_apply(&self, catalog: &Catalog, now: i64, advise: Advise) -> Result<Applied> {
        let mut editor = Editor::new(catalog, now, advise);
        (editor.zone, editor.check_zones) = (self.zone.clone(), zones::of_checks(&self.text)?);
        editor.is_subscriptions = self.is_subscriptions;
        editor.begin_with(self.reuse.clone());
        (editor.has_iso_intervals, editor.may_be_sparse) =
            (self.has_iso_intervals, self.may_be_sparse);
        // Nothing may come to depend on another database.
        editor.path = SearchPath { crosses_databases: false, ..self.path.clone() };
        editor.viewpoint().database()?;
        if self.is_temporary() {
            editor.ensure_temporary_schema()?;
        }
        let mut fill = None;
        match &*self.node {
            node if enums::tag(node).is_some() => editor.change_type(node),
            node if domain::tag(node).is_some() => editor.change_domain(node),
            node if routine::tag(node).is_some() => editor.change_routine(node, self.checks_bodies),
            NodeEnum::CreatedbStmt(create) => editor.create_database(create),
            NodeEnum::DropdbStmt(drop) => editor.drop_database(drop),
            NodeEnum::CreateSchemaStmt(create) => editor.create_schema(create),
            NodeEnum::DropStmt(drop) if self.tag == "DROP SCHEMA" => editor.drop_schemas(drop),
            NodeEnum::CreateExtensionStmt(create) => editor.create_extension(create),
            NodeEnum::DropStmt(drop) if self.tag == "DROP EXTENSION" => {
                editor.drop_extensions(drop)
            }
            NodeEnum::RenameStmt(rename)
                if matches!(self.tag, "ALTER SCHEMA" | "ALTER DATABASE") =>
            {
                editor.rename_namespace(rename)
            }
            NodeEnum::AlterOwnerStmt(alter) => editor.alter_owner(alter),
            NodeEnum::AlterTableStmt(alter)
                if let Some(role) = belonging::only_new_owner(alter) =>
            {
                editor.alter_relation_owner(alter, role)
            }
            NodeEnum::AlterObjectSchemaStmt(alter) => editor.set_schema(alter),
            NodeEnum::AlterRoleSetStmt(alter) => editor.alter_role_set(alter),
            NodeEnum::AlterDefaultPrivilegesStmt(alter) => editor.alter_default_privileges(alter),
            NodeEnum::GrantRoleStmt(grant) => editor.grant_roles(grant),
            NodeEnum::CreateStmt(create) => editor.create_table(create),
            NodeEnum::CreateTableAsStmt(create) if let Some(query) = &self.query => {
                editor.create_table_as(create, query).map(|rows| fill = rows)
            }
            NodeEnum::TruncateStmt(truncate) => editor.truncate_and_restart(truncate),
            NodeEnum::AlterSeqStmt(alter) => editor.alter_sequence(alter),
            NodeEnum::CommentStmt(comment) => editor.comment(comment),
            NodeEnum::CreateSeqStmt(create) => editor.create_sequence(create),
            NodeEnum::IndexStmt(create) => editor.create_index(create),
            NodeEnum::ReindexStmt(reindex) => editor.reindex(reindex),
            NodeEnum::ViewStmt(create) => editor.create_view(create, &self.text),
            NodeEnum::CreateTableAsStmt(create) => {
                editor.create_materialized(create, &self.text, self.replace)
            }
            NodeEnum::RefreshMatViewStmt(refresh) => editor.refresh(refresh),
            NodeEnum::AlterTableStmt(alter) => editor.alter_table(alter),
            NodeEnum::RenameStmt(rename) => editor.rename(rename),
            NodeEnum::DropStmt(drop) => editor.drop(drop),
            NodeEnum::CreateRoleStmt(create) => editor.create_role(create),
            NodeEnum::AlterRoleStmt(alter) => editor.alter_role(alter),
            NodeEnum::DropRoleStmt(drop) => editor.drop_roles(drop),
            NodeEnum::GrantStmt(grant) => editor.grant(grant),
            NodeEnum::CallStmt(call) => editor.restore(call),
            _ => Err(Error::unsupported(self.tag)),
        }
        .map_err(|error| self.origin.locate(error))?;
        self.conclude(editor, catalog, fill)
    }

    /// Does and checks what follows from any change that `editor` has made to `catalog`.
    fn conclude(
        &self,
        mut editor: Editor,
        catalog: &Catalog,
        fill: Option<Fill>,
    ) -> Result<Applied> {
        if !self.is_restore() {
            editor.grant_by_default(catalog);
            editor.copy_domain_checks()?;
            editor.drop_broken_routines(catalog, self.behavior())?;
        }
        editor.check_temporary_uses()?;
        if !self.is_superusers {
            editor.check_new_defaults(catalog)?;
        }
        // A restore may make an index only after its column.
        if !self.is_restore() {
            editor.drop_unindexed_expressions()?;
        }
        let fill = editor.finish_rewrite(catalog)?.or(fill);
        if !self.is_superusers {
            let mut drawn = fill.iter().flat_map(|fill| &fill.row).flat_map(sequence::drawn_by);
            drawn.try_for_each(|id| editor.require(weir_plan::Privilege::Usage, id))?;
        }
        let (after, notices) = editor.finish();
        if !self.is_restore() {
            check_integrity(catalog, &after)?;
        }
        if !self.is_subscriptions {
            crate::subscription::check_change(catalog, &after, fill.as_ref())?;
        }
        Ok(Applied { catalog: after, notices, fill })
    }
}

/// The kind of thing that `node` is about and its tag, if it is one of the statements that serve all kinds.
fn subject_and_tag(
    node: &NodeEnum,
    alter: &'static str,
    drop: &'static str,
) -> Option<(ObjectType, &'static str)> {
    Some(match node {
        NodeEnum::RenameStmt(it) => (it.rename_type(), alter),
        NodeEnum::AlterOwnerStmt(it) => (it.object_type(), alter),
        NodeEnum::AlterObjectSchemaStmt(it) => (it.object_type(), alter),
        NodeEnum::DropStmt(it) => (it.remove_type(), drop),
        NodeEnum::CommentStmt(it) => (it.objtype(), "COMMENT"),
        _ => return None,
    })
}

fn alter_tag(kind: ObjectType) -> Option<&'static str> {
    Some(match kind {
        ObjectType::ObjectDatabase => "ALTER DATABASE",
        ObjectType::ObjectSchema => "ALTER SCHEMA",
        ObjectType::ObjectTable => "ALTER TABLE",
        ObjectType::ObjectIndex => "ALTER INDEX",
        ObjectType::ObjectView => "ALTER VIEW",
        ObjectType::ObjectMatview => "ALTER MATERIALIZED VIEW",
        ObjectType::ObjectSequence => "ALTER SEQUENCE",
        _ => return None,
    })
}

/// Blanks the `OR REPLACE` of each `CREATE OR REPLACE MATERIALIZED VIEW`, which PostgreSQL's
/// grammar lacks. Every byte keeps its offset.
pub(crate) fn respell(text: &str) -> Cow<'_, str> {
    let mut text = Cow::Borrowed(text);
    for words in or_replace(&text) {
        text.to_mut().replace_range(words.clone(), &" ".repeat(words.len()));
    }
    text
}

/// Where `text` says `OR REPLACE` of a materialized view.
fn or_replace(text: &str) -> Vec<Range<usize>> {
    const WORD: &[u8] = b"materialized";
    if !text.as_bytes().windows(WORD.len()).any(|word| word.eq_ignore_ascii_case(WORD)) {
        return Vec::new();
    }
    // Text that does not scan does not parse either, and the parser has the better message.
    let mut tokens = pg_query::scan(text).map(|scan| scan.tokens).unwrap_or_default();
    tokens.retain(|token| !matches!(token.token(), Token::SqlComment | Token::CComment));
    let phrase = [Token::Create, Token::Or, Token::Replace, Token::Materialized];
    let found = tokens.windows(4).filter(|words| words.iter().map(|word| word.token()).eq(phrase));
    found.map(|words| words[1].start as usize..words[2].end as usize).collect()
}
