//! Bound statements: everything that a session can be asked to do, with every name resolved.

use std::collections::BTreeSet;

use weir_plan::{
    Catalog, ConflictAction, CopyFormat, CopyIn, Delete, Insert, LockMode, LockingQuery, ObjectId,
    OutputColumn, Plan, Query, Relations, TableFunctionKind, Update,
};
use weir_types::datetime::Zone;
use weir_types::{TableId, Type};

use crate::ddl::Ddl;
use crate::{Arguments, Needs, Parsed};

/// A statement bound against one version of the catalog.
#[derive(Clone, Debug)]
pub struct Bound {
    /// What to do.
    pub statement: Statement,
    /// What to run instead beside other statements of a transaction, if it is a query whose last limit keeps any of some
    /// tied rows. This one keeps those that a subquery would, so that a statement which repeats the query finds the same rows.
    pub without_ties: Option<Statement>,
    /// The type of each parameter. `$1` is `Expr::Param(0)`.
    pub params: Vec<Type>,
    /// The time zone that it was bound in, if it would mean something else in another.
    pub zone: Option<Zone>,
    /// Whether it holds a setting's present value, and so must be bound anew for each execution.
    pub reads_settings: bool,
    /// Whether it asks about the schema, as `to_regclass` does.
    pub reads_catalog: bool,
    /// What a role must have been granted to run it.
    pub needs: Needs,
    /// The relations that it uses, each in the mode in which it is to be locked.
    pub relations: Relations,
    /// What it does besides giving rows and changing them.
    pub effects: crate::Effects,
    /// What could give it another meaning under PostgreSQL's settings, but for the text of its parameters.
    pub styles: weir_expr::Styles,
}

/// What a statement asks for.
#[derive(Clone, Debug)]
pub enum Statement {
    /// Text with no statement in it.
    Empty,
    /// `SELECT`, `VALUES` or `TABLE`.
    Query {
        /// The rows to return.
        query: Query,
        /// The subqueries to compute first, once each. Their columns become parameters, as in a chain.
        shared: Vec<Query>,
        /// Whether it says `FOR UPDATE` or the like of a materialized view. That has no rows to lock, but the query
        /// must see every acknowledged write.
        locking: bool,
    },
    /// A `SELECT` that locks rows. It is only ever a step of a [chain](Statement::Chain).
    LockRows(LockingQuery),
    /// `INSERT`.
    Insert(Insert),
    /// `UPDATE`.
    Update(Update),
    /// `DELETE`.
    Delete(Delete),
    /// The writes of a `WITH` clause or the queries that lock rows, and what they belong to. Each column
    /// that one returns becomes a further parameter for those after it: an array of its values.
    Chain {
        /// The writes and the queries, in the order in which they run.
        steps: Vec<Statement>,
        /// Which of them is the main statement, whose outcome the client is told.
        main: usize,
        /// What that stands for.
        kind: ChainKind,
    },
    /// `CALL weir_cancel_migration(id)`.
    CancelMigration(u64),
    /// `TRUNCATE`, of tables that no table outside the list refers to.
    Truncate(Vec<TableId>),
    /// `LOCK`.
    Lock {
        /// The tables and views that it names.
        relations: Vec<ObjectId>,
        /// How they are to be locked.
        mode: LockMode,
        /// Whether it fails rather than wait.
        nowait: bool,
    },
    /// `COPY ... FROM STDIN`.
    CopyIn(CopyIn),
    /// `COPY ... TO STDOUT`.
    CopyOut {
        /// The rows to send.
        query: Query,
        /// As for a query.
        shared: Vec<Query>,
        /// How to write them.
        format: CopyFormat,
    },
    /// A change to the schema.
    Ddl(Ddl),
    /// `CREATE`, `ALTER` or `DROP SUBSCRIPTION`.
    Subscription(crate::SubscriptionStatement),
    /// `BEGIN`.
    Begin(TransactionModes),
    /// `START TRANSACTION`, which differs from `BEGIN` only in its command tag.
    StartTransaction(TransactionModes),
    /// `COMMIT`.
    Commit {
        /// Whether to begin another transaction with the same modes.
        chain: bool,
    },
    /// `ROLLBACK`.
    Rollback {
        /// Whether to begin another transaction with the same modes.
        chain: bool,
    },
    /// `SAVEPOINT`.
    Savepoint(String),
    /// `RELEASE SAVEPOINT`.
    Release(String),
    /// `ROLLBACK TO SAVEPOINT`.
    RollbackTo(String),
    /// `SET TRANSACTION`.
    SetTransaction(TransactionModes),
    /// `SET CONSTRAINTS`.
    SetConstraints {
        /// The constraints, each with its schema, or none for all.
        names: Vec<(weir_plan::NamespaceId, String)>,
        /// Whether they are to wait for the commit.
        deferred: bool,
    },
    /// `SET SESSION CHARACTERISTICS AS TRANSACTION`.
    SetSessionCharacteristics(TransactionModes),
    /// `SET`.
    Set {
        /// The setting, in lower case.
        name: String,
        /// Its value, a list being joined by commas. None is `DEFAULT`.
        value: Option<String>,
        /// Whether it lasts only until the transaction ends.
        local: bool,
    },
    /// `ALTER SYSTEM`.
    AlterSystem {
        /// The setting of the cluster, in lower case.
        name: String,
        /// Its value. None is the default.
        value: Option<String>,
    },
    /// `RESET` of one setting, or of all.
    Reset(Option<String>),
    /// `SHOW` of one setting, or of all.
    Show(Option<String>),
    /// `LISTEN`.
    Listen(String),
    /// `UNLISTEN` of one channel, or of all.
    Unlisten(Option<String>),
    /// `NOTIFY`.
    Notify {
        /// Whose listeners it is for.
        channel: String,
        /// What they are sent.
        payload: String,
    },
    /// `DISCARD ALL`.
    DiscardAll,
    /// `DISCARD TEMP`.
    DiscardTemporary,
    /// `DISCARD SEQUENCES`.
    DiscardSequences,
    /// A request to tidy or forget something that Weir does not keep. Holds the command tag.
    Nothing(&'static str),
    /// `DECLARE ... CURSOR`.
    Declare {
        /// The cursor's name.
        name: String,
        /// Its query, which has the statement's parameters.
        query: Parsed,
        /// Whether it outlives its transaction, if that commits.
        hold: bool,
    },
    /// `FETCH` or `MOVE`, forward.
    Fetch {
        /// The cursor.
        name: String,
        /// The most rows to pass.
        count: u64,
        /// Whether it is `FETCH`.
        returns_rows: bool,
    },
    /// `CLOSE` of one cursor, or of all.
    Close(Option<String>),
    /// A `SELECT` whose last item is a call that changes something.
    Perform {
        /// The function.
        effect: Effect,
        /// How many of the last items call it, each with as many arguments.
        calls: usize,
        /// How many arguments that is.
        arity: usize,
        /// Whether `arguments` also gives the rows that an `OFFSET` skips, and their number in one more column.
        has_offset: bool,
        /// A query with the other items and the arguments of each call, and the statement's parameters.
        arguments: Parsed,
        /// The columns of those items, and of the calls' results.
        columns: Vec<OutputColumn>,
    },
    /// `PREPARE`.
    Prepare {
        /// The name to keep it under.
        name: String,
        /// The statement, still to be bound.
        statement: Parsed,
        /// The types declared for its first parameters.
        params: Vec<Type>,
    },
    /// `EXECUTE`.
    Execute {
        /// The prepared statement.
        name: String,
        /// The values for its parameters.
        arguments: Arguments,
    },
    /// `DEALLOCATE` of one prepared statement, or of all.
    Deallocate(Option<String>),
    /// `EXPLAIN` of a query, a write or a view's definition.
    ///
    /// With `ANALYZE` it also has the query as it was written, for the session to run.
    Explain(Box<Statement>, Option<Parsed>, ExplainFormat),
}

/// The `FORMAT` of an `EXPLAIN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExplainFormat {
    /// A row for each line.
    Text,
    /// One document.
    Json,
}

/// What the main step of a [chain](Statement::Chain) stands for, which decides its command tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChainKind {
    /// The statement as it was written.
    Written,
    /// The `RETURNING` of the one write.
    Returning,
    /// The rows that a `MERGE` acts on, of which the client is told only the count.
    Merge {
        /// How many clauses write. Those are the first steps that return nothing.
        writes: usize,
    },
}

/// A function that only a session can call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// `setval`, of an oid, a `bigint` and perhaps a boolean.
    SetValue,
    /// `pg_cancel_backend`, of an integer.
    CancelBackend,
    /// `pg_terminate_backend`, of an integer and perhaps a `bigint`.
    TerminateBackend,
    /// `set_config`, of two strings and a boolean.
    SetConfig,
    /// `pg_sleep`, of a `double precision`.
    Sleep,
    /// `pg_notify`, of two strings.
    Notify,
    /// `weir_watch`, of two strings.
    Watch,
    /// `weir_unwatch`, of a `bigint`.
    Unwatch,
    /// `pg_stat_statements_reset`, of the oids of a role and a database, and a `bigint`. Zero stands for any.
    ResetStatements,
}

impl Effect {
    /// Whether it takes place only when its transaction commits.
    pub fn is_deferred(self) -> bool {
        matches!(self, Effect::Notify | Effect::Watch | Effect::Unwatch)
    }
}

impl Statement {
    /// The relations that it uses, if its text names `uses` as sources of rows or values.
    pub(crate) fn relations(&self, uses: &BTreeSet<ObjectId>, catalog: &Catalog) -> Relations {
        let mut all = Relations::default();
        uses.iter().for_each(|&source| all.add_read(source, catalog));
        self.add_targets(&mut all, catalog);
        all
    }

    /// The sequences that it draws from, if it is a write. Its text need not name those of defaults.
    fn sequences(&self) -> Vec<ObjectId> {
        let (source, mut exprs) = match self {
            Statement::Insert(Insert { source, on_conflict: Some(clause), .. })
                if let ConflictAction::Update { row, .. } = &clause.action =>
            {
                (Some(source), Vec::from_iter(row))
            }
            Statement::Insert(Insert { source, .. }) | Statement::Update(Update { source, .. }) => {
                (Some(source), Vec::new())
            }
            Statement::CopyIn(CopyIn { row, .. }) => (None, Vec::from_iter(row)),
            _ => return Vec::new(),
        };
        exprs.extend(source.into_iter().flat_map(Plan::operators).flat_map(Plan::exprs));
        exprs.into_iter().flat_map(crate::ddl::drawn_by).collect()
    }

    fn add_targets(&self, all: &mut Relations, catalog: &Catalog) {
        self.sequences().into_iter().for_each(|sequence| all.add_read(sequence, catalog));
        match self {
            Statement::Insert(Insert { table, on_conflict: Some(clause), .. })
                if matches!(clause.action, ConflictAction::Update { .. }) =>
            {
                all.add_change(*table, catalog);
            }
            Statement::Insert(Insert { table, .. }) | Statement::CopyIn(CopyIn { table, .. }) => {
                all.add_insert(*table, catalog);
            }
            Statement::Update(Update { table, .. }) | Statement::Delete(Delete { table, .. }) => {
                all.add_change(*table, catalog);
            }
            Statement::Truncate(tables) => {
                all.extend(
                    tables.iter().map(|&id| (ObjectId::Table(id), LockMode::AccessExclusive)),
                );
            }
            Statement::LockRows(LockingQuery { targets, .. }) => {
                all.extend(
                    targets.iter().map(|it| (ObjectId::Table(it.table), LockMode::RowShare)),
                );
                let exclusive =
                    targets.iter().filter(|it| it.strength == weir_plan::LockStrength::Update);
                exclusive.for_each(|it| all.add_referrers(it.table, catalog));
            }
            Statement::Lock { relations, mode, .. } => {
                relations.iter().for_each(|&id| all.add_with_beneath(id, *mode, catalog));
            }
            Statement::Chain { steps, .. } => {
                steps.iter().for_each(|step| step.add_targets(all, catalog));
            }
            _ => {}
        }
    }

    /// The plans that its rows start from.
    pub fn plans_mut(&mut self) -> Vec<&mut Plan> {
        match self {
            Statement::Query { query: Query { plan, .. }, .. }
            | Statement::CopyOut { query: Query { plan, .. }, .. }
            | Statement::LockRows(LockingQuery { query: Query { plan, .. }, .. })
            | Statement::Insert(Insert { source: plan, .. })
            | Statement::Update(Update { source: plan, .. })
            | Statement::Delete(Delete { source: plan, .. }) => vec![plan],
            Statement::Chain { steps, .. } => {
                steps.iter_mut().flat_map(Statement::plans_mut).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Visits every node of the expressions that may hold subqueries: those of its plans, and of `ON CONFLICT`.
    pub(crate) fn visit_exprs_mut(&mut self, visit: &mut impl FnMut(&mut weir_expr::Expr)) {
        if let Statement::Insert(Insert { on_conflict: Some(clause), .. }) = self
            && let ConflictAction::Update { row, filter } = &mut clause.action
        {
            row.iter_mut().chain(filter).for_each(|expr| expr.visit_mut(visit));
        }
        self.plans_mut().into_iter().for_each(|plan| plan.visit_exprs_mut(visit));
    }

    /// Whether it is a statement that writes rows.
    pub fn writes(&self) -> bool {
        use Statement::{Chain, CopyIn, Delete, Insert, Truncate, Update};
        match self {
            Chain { steps, .. } => steps.iter().any(Statement::writes),
            _ => matches!(self, Insert(_) | Update(_) | Delete(_) | CopyIn(_) | Truncate { .. }),
        }
    }

    /// Its queries that lock rows.
    pub fn locking_queries(&self) -> impl Iterator<Item = &LockingQuery> {
        let steps = if let Statement::Chain { steps, .. } = self { &steps[..] } else { &[] };
        steps.iter().filter_map(|step| match step {
            Statement::LockRows(query) => Some(query),
            _ => None,
        })
    }

    /// Whether it gives just the rows that it locks, in their order.
    pub fn gives_locked_rows(&self) -> bool {
        let Statement::Chain { steps, .. } = self else { return false };
        let [Statement::LockRows(_), Statement::Query { query, .. }] = &steps[..] else {
            return false;
        };
        let (mut plan, mut sorted_by) =
            (&query.plan, query.order.first().map(|key| Some(key.column)));
        while let Plan::Project { input, exprs } = plan {
            (plan, sorted_by) = (input, sorted_by.map(|column| exprs[column?].as_column()));
        }
        matches!(plan, Plan::FlatMap { input, function } if function.kind == TableFunctionKind::Columns
            && **input == Plan::unit()
            && sorted_by.is_none_or(|column| column == Some(function.args.len())))
    }

    /// The subqueries that are computed before a query.
    pub fn shared(&self) -> &[Query] {
        match self {
            Statement::Query { shared, .. } | Statement::CopyOut { shared, .. } => shared,
            _ => &[],
        }
    }

    /// The columns of a query, or of a write's `RETURNING`.
    pub fn columns(&self) -> Option<&[OutputColumn]> {
        match self {
            Statement::Query { query, .. } | Statement::LockRows(LockingQuery { query, .. }) => {
                Some(&query.columns)
            }
            Statement::Chain { kind: ChainKind::Merge { .. }, .. } => None,
            Statement::Chain { steps, main, .. } => steps[*main].columns(),
            Statement::Perform { columns, .. } => Some(columns),
            Statement::Insert(Insert { returning, .. })
            | Statement::Update(Update { returning, .. })
            | Statement::Delete(Delete { returning, .. }) => Some(&returning.as_ref()?.columns),
            _ => None,
        }
    }
}

/// The modes that a statement names for a transaction. Those that it leaves out are `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionModes {
    /// The least isolation that will do.
    pub isolation: Option<Isolation>,
    /// Whether writes are refused.
    pub read_only: Option<bool>,
}

/// An isolation level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Isolation {
    /// `READ UNCOMMITTED`.
    ReadUncommitted,
    /// `READ COMMITTED`.
    ReadCommitted,
    /// `REPEATABLE READ`.
    RepeatableRead,
    /// `SERIALIZABLE`.
    Serializable,
}

impl Isolation {
    /// The level that a transaction gets if it asks for this one.
    pub fn given(self) -> Isolation {
        match self {
            Isolation::ReadUncommitted | Isolation::ReadCommitted => Isolation::ReadCommitted,
            Isolation::RepeatableRead | Isolation::Serializable => Isolation::Serializable,
        }
    }

    /// The level as `SHOW` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Isolation::ReadUncommitted => "read uncommitted",
            Isolation::ReadCommitted => "read committed",
            Isolation::RepeatableRead => "repeatable read",
            Isolation::Serializable => "serializable",
        }
    }

    /// The level that [`Isolation::name`] spells this way.
    pub fn from_name(name: &str) -> Option<Isolation> {
        use Isolation::*;
        [ReadUncommitted, ReadCommitted, RepeatableRead, Serializable]
            .into_iter()
            .find(|level| level.name().eq_ignore_ascii_case(name))
    }
}
