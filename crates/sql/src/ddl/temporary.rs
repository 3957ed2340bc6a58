//! Temporary relations, which are ordinary ones in a schema that only one session can name.
//!
//! No lasting table, view or function may depend on one, so dropping that schema takes nothing from anybody else.
//!
//! Any role may make them, so they must not stop a change that PostgreSQL would allow. What cannot follow another
//! session's change is *invalidated* instead, and fails when it is next used.

use pg_query::NodeEnum;
use pg_query::protobuf::{OnCommitAction, RangeVar};
use weir_expr::Expr;
use weir_plan::{
    Definition, Namespace, NamespaceId, Object, ObjectId, OnCommit, Plan, Privilege, RoleId, View,
    split_identifiers,
};
use weir_types::{Error, Result, SqlState, TableId, fuel};

use super::Ddl;
use super::dependents::views_above;
use super::editor::{Editor, describe};
use crate::ast::bail;
use crate::viewpoint::PG_TEMP;

impl Ddl {
    /// The relation that it makes, if any, and what is to become of that at a commit.
    fn made(&self) -> Option<(&RangeVar, OnCommitAction)> {
        let (name, action) = match &*self.node {
            NodeEnum::CreateStmt(it) => (&it.relation, it.oncommit()),
            NodeEnum::CreateTableAsStmt(it) => {
                it.into.as_ref().map(|it| (&it.rel, it.on_commit()))?
            }
            NodeEnum::ViewStmt(it) => (&it.view, OnCommitAction::OncommitNoop),
            NodeEnum::CreateSeqStmt(it) => (&it.sequence, OnCommitAction::OncommitNoop),
            _ => return None,
        };
        Some((name.as_ref()?, action))
    }

    /// Whether it makes a temporary relation, and so must be bound for a path that has a schema for those.
    pub fn is_temporary(&self) -> bool {
        let is_usual = || {
            split_identifiers(&self.path.setting, ',')
                .is_some_and(|it| it.first().is_some_and(|it| it == PG_TEMP))
        };
        self.made().is_some_and(|(name, _)| {
            name.relpersistence == "t"
                || name.schemaname == PG_TEMP
                || name.schemaname.is_empty() && is_usual()
        })
    }

    /// Whether it says `ON COMMIT DROP` or `DELETE ROWS`, and so must run in a transaction.
    pub fn acts_at_commit(&self) -> bool {
        matches!(
            self.made(),
            Some((_, OnCommitAction::OncommitDrop | OnCommitAction::OncommitDeleteRows))
        )
    }
}

/// What stands for a part of the temporary relation `name` that has been invalidated.
pub(super) fn invalid(name: &str) -> Expr {
    Expr::Fail(invalidation(name))
}

/// Fails if `expr` is such a part, which must not be copied to another relation.
pub(super) fn check_valid(expr: &Expr) -> Result<()> {
    match expr {
        Expr::Fail(error) if error.code == SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE => {
            Err(error.clone())
        }
        _ => Ok(()),
    }
}

fn invalidation(name: &str) -> Error {
    let message =
        format!("another session has changed what temporary relation \"{name}\" depends on");
    let error = Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    error.with_hint("Drop it, and create it again.")
}

impl Editor {
    /// Whether `id` is a temporary relation of another session, or an index of one.
    pub(super) fn is_others_temporary(&self, id: ObjectId) -> bool {
        let schema = self.catalog.object(id).map(|it| self.catalog.belonging(it).schema);
        schema.is_some_and(|schema| self.viewpoint().is_others_temporary(schema))
    }

    /// Gives `error`, which is for the sake of `view`, unless that is another session's and can be invalidated instead.
    pub(super) fn fail_or_invalidate(&mut self, view: &View, error: Error) -> Result<()> {
        if self.is_subscriptions && view.query.plan.failure().is_some() {
            // It cannot be read as it is, so it is no reason to stop a followed table.
            return Ok(());
        } else if !self.is_others_temporary(ObjectId::View(view.id)) {
            return Err(error);
        }
        // Those above have copies of its plan.
        let above = views_above(&self.catalog, ObjectId::View(view.id))?;
        for mut view in above.iter().map(|it| &**it).chain([view]).cloned() {
            fuel::check_stop()?;
            view.query.plan = Plan::failing(view.query.columns.len(), invalidation(&view.name));
            (view.query.order, view.key_origins, view.uses) = Default::default();
            view.definition = Definition { sql: view.definition.sql, ..Definition::default() };
            self.put(view);
        }
        Ok(())
    }

    pub(super) fn ensure_temporary_schema(&mut self) -> Result<()> {
        let database = self.viewpoint().require(Privilege::Temporary, self.path.database)?;
        let Some(name) = self.path.temporary.clone() else {
            return Err(Error::unsupported("TEMPORARY in this place"));
        };
        if self.viewpoint().temporary_schema().is_none() {
            // The session may take on other roles.
            let grants =
                [Privilege::Usage, Privilege::Create].map(|it| (RoleId::PUBLIC, it)).into();
            let id = NamespaceId(self.fresh_id());
            self.put_namespace(Namespace {
                grants,
                ..Namespace::schema(id, database, &name, RoleId::ROOT)
            });
        }
        Ok(())
    }

    /// The temporary schema with this name, if a superuser asks. That is how one goes when its session has ended.
    pub(super) fn abandoned_schema(&self, name: &str) -> Option<Namespace> {
        let found = self.catalog.namespaces().named(Some(self.path.database), name)?;
        (found.is_temporary() && self.viewpoint().is_superuser()).then(|| Namespace::clone(found))
    }

    /// The `ON COMMIT` of a new table.
    pub(super) fn set_commit_action(&mut self, id: TableId, action: OnCommitAction) -> Result<()> {
        if action == OnCommitAction::OncommitNoop || action == OnCommitAction::Undefined {
            return Ok(());
        } else if !self.viewpoint().is_temporary(self.table(id).belongs.schema) {
            bail!(INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
        }
        self.edit_table(id, |it| {
            it.on_commit = match action {
                OnCommitAction::OncommitDeleteRows => OnCommit::DeleteRows,
                OnCommitAction::OncommitDrop => OnCommit::Drop,
                _ => OnCommit::PreserveRows,
            }
        });
        Ok(())
    }

    /// Fails if anything that is to outlast the session depends on its temporary schema.
    pub(super) fn check_temporary_uses(&self) -> Result<()> {
        let (catalog, Some(own)) = (&self.catalog, self.viewpoint().temporary_schema()) else {
            return Ok(());
        };
        let is_temporary =
            |id: ObjectId| catalog.object(id).is_some_and(|it| catalog.belonging(it).schema == own);
        for table in catalog.tables() {
            let is_own = table.belongs.schema == own;
            if table
                .foreign_keys
                .iter()
                .any(|it| is_temporary(ObjectId::Index(it.references)) != is_own)
            {
                let kind = if is_own { "temporary" } else { "permanent" };
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "constraints on {kind} tables may reference only {kind} tables"
                );
            }
        }
        let is_emptied =
            |id| catalog.table(id).is_some_and(|it| it.on_commit == OnCommit::DeleteRows);
        for (table, key) in catalog.foreign_keys() {
            if !is_emptied(table.id)
                && catalog.index(key.references).is_some_and(|it| is_emptied(it.table))
            {
                bail!(FEATURE_NOT_SUPPORTED, "unsupported ON COMMIT and foreign key combination");
            }
        }
        for object in catalog.objects() {
            let is_own = catalog.belonging(object).schema == own;
            match object {
                Object::View(view) if !is_own && view.uses.iter().any(|&it| is_temporary(it)) => {
                    return Err(Error::unsupported("a lasting view of a temporary relation")
                        .with_hint("Use CREATE TEMPORARY VIEW."));
                }
                Object::Routine(_) if object.mentions().into_iter().any(is_temporary) => {
                    return Err(Error::unsupported(
                        "a function that depends on a temporary relation",
                    ));
                }
                Object::View(view) if !view.materialized => {}
                Object::Table(_) | Object::Index(_) | Object::Sequence(_) => {}
                _ if is_own => {
                    return Err(Error::unsupported(format!("the temporary {}", describe(object))));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
