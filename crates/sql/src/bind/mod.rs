//! Syntax trees to plans: resolves names, checks types, and lowers SQL's many constructs to the few
//! operators of [`Plan`](weir_plan::Plan).

mod arbiter;
mod arguments;
mod call;
mod chain;
pub(crate) mod collation;
pub(crate) mod computed;
mod control;
mod copy;
mod create_as;
mod deferred;
mod definition;
mod domain;
mod enums;
mod explicit;
mod expr;
mod foreign;
mod frame;
mod from;
mod group;
mod grouping_sets;
mod guard;
mod insert;
mod introspect;
mod join;
mod json_record;
mod local;
mod lock;
mod locking;
mod merge;
mod name;
mod operator;
mod order;
mod ordered_set;
mod qualify;
mod query;
mod record;
mod recursion;
mod regclass;
mod restate;
mod returning;
pub(crate) mod routine;
mod scope;
mod select;
mod session;
mod share;
mod sources;
mod spread;
mod standby;
mod styles;
mod subplan;
mod subquery;
mod system;
mod types;
mod update;
mod volatile;
mod whole_rows;
mod window;
mod with;

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use pg_query::NodeEnum;
use pg_query::protobuf::WindowDef;
use weir_expr::{Expr, Resolver, Styles};
use weir_plan::{Catalog, Column, Inlined, Names, ObjectId, Privilege, Query, SearchPath};
use weir_types::datetime::Zone;
use weir_types::{Result, RoutineId, Type, ViewId};

pub(crate) use self::arguments::MAX_PARAMETERS;
use self::chain::Step;
use self::collation::Collations;
pub use self::control::Arguments;
pub(crate) use self::control::set;
use self::deferred::Deferred;
pub(crate) use self::definition::{
    Text, ViewQuery, check, default, is_untyped, new_view, predicate, view, write,
};
pub(crate) use self::domain::domain_check;
pub(crate) use self::explicit::with_casts_written;
use self::name::Headings;
use self::order::Order;
pub(crate) use self::qualify::{Subject, qualify_expression};
pub(crate) use self::restate::{
    Printed, relies_on_keys, restate_body, restate_expression, restate_view,
};
use self::scope::Scope;
pub use self::session::unknown_setting;
use self::share::Sharing;
pub use self::standby::Recovery;
pub(crate) use self::styles::{Defined, prints_interval};
pub(crate) use self::types::{is_bare, time_precision, type_name};
pub(crate) use self::whole_rows::following_new_column;
use self::with::Cte;
use crate::ast::bail;
use crate::ddl::Ddl;
use crate::limits::Budget;
use crate::viewpoint::Viewpoint;
use crate::{Bound, Needs, Parsed, Statement};

/// What a statement can ask about the session that it runs in.
pub trait Environment {
    /// The value of a setting, as `SHOW` gives it. `session_authorization` is the user's name.
    fn setting(&self, name: &str) -> Option<String>;

    /// The session's database, role and schemas.
    fn path(&self) -> SearchPath {
        SearchPath::default()
    }

    /// The number that the client was told on connecting.
    fn process_id(&self) -> i32 {
        0
    }

    /// Whether the session's database follows an upstream, and how far it has come.
    fn recovery(&self) -> Recovery {
        Recovery::Primary(0)
    }

    /// When the statement began, if that was after its transaction did.
    fn statement_time(&self) -> Option<i64> {
        None
    }

    /// The session's time zone.
    fn zone(&self) -> Zone {
        Zone::default()
    }

    /// The zone that the statement was prepared in, if that was another. Its literals keep their meaning.
    fn literal_zone(&self) -> Option<Zone> {
        None
    }

    /// Whether it asks what Weir itself makes of followed text, and not what the upstream would.
    fn wants_own_meaning(&self) -> bool {
        false
    }

    /// The settings that `SHOW ALL` lists, with their values.
    fn settings(&self) -> Vec<(&'static str, String)> {
        Vec::new()
    }
}

/// Stands for whichever session will use a definition that asks about it.
struct AnySession;

impl Environment for AnySession {
    fn setting(&self, _: &str) -> Option<String> {
        Some(String::new())
    }
}

/// Whether `statement` writes rows that a check of release 0.2 will test by the host's C library. It must then compute them
/// likewise, or `CHECK (y = log10(x))` would refuse some.
fn is_checked_by_host_math(statement: &Statement, catalog: &Catalog) -> bool {
    use weir_expr::Expr::{And, Not, Or};
    // A bound such as `x ^ 2 >= 0` does not tie a stored value to the function.
    fn ties(condition: &weir_expr::Expr) -> bool {
        match condition {
            And(parts) | Or(parts) => parts.iter().any(ties),
            Not(part) => ties(part),
            _ => condition.calls_host_math() && condition.columns().len() > 1,
        }
    }
    let mut checks = given_rows(statement, catalog).into_iter().flat_map(|it| &it.checks);
    checks.any(|it| ties(&it.expr))
}

/// The tables in which `statement` inserts or updates rows.
fn given_rows<'a>(statement: &Statement, catalog: &'a Catalog) -> Vec<&'a weir_plan::Table> {
    match statement {
        Statement::Insert(weir_plan::Insert { table, .. })
        | Statement::Update(weir_plan::Update { table, .. }) => {
            Vec::from_iter(catalog.table(*table).map(|it| &**it))
        }
        Statement::Chain { steps, .. } => {
            steps.iter().flat_map(|it| given_rows(it, catalog)).collect()
        }
        _ => Vec::new(),
    }
}

/// Binds a statement. `params` are the types that the client declared for the first parameters;
/// `Type::Unknown` leaves one to be inferred.
pub fn bind(
    parsed: &Parsed,
    catalog: &Catalog,
    params: &[Type],
    environment: &dyn Environment,
) -> Result<Bound> {
    let enums = enums::of(catalog);
    let params: Vec<Type> = params.iter().map(|ty| enums.off_wire(ty)).collect::<Result<_>>()?;
    let has_iso_intervals = environment.setting("intervalstyle").is_some_and(|it| it == "iso_8601");
    let uses_host_math = std::cell::Cell::new(false);
    let attempt_under = |collations, sharing, breaks_ties, may_share_domains| {
        let fresh = Binder::for_statement(catalog, environment, &params);
        let mut binder = Binder { collations, sharing, breaks_ties, may_share_domains, ..fresh };
        binder.resolver.has_iso_intervals = has_iso_intervals;
        binder.resolver.rounds_correctly &= !uses_host_math.get();
        let statement = match parsed.node.as_deref() {
            // Folding its constants cannot pause, so all of them share the fuel of one row.
            Some(node) => weir_types::fuel::for_row(|| binder.statement(node, parsed)),
            None => Ok(Statement::Empty),
        };
        (binder, statement)
    };
    let attempt_with = |sharing: fn() -> Sharing, breaks_ties, may_share_domains| {
        let first = attempt_under(Collations::default(), sharing(), breaks_ties, may_share_domains);
        match first.0.collations.for_second_attempt() {
            Some(known) => attempt_under(known, sharing(), breaks_ties, may_share_domains),
            None => first,
        }
    };
    // Shared domains make a plan larger, and so perhaps too complex.
    let attempt =
        |sharing: fn() -> Sharing, breaks_ties| match attempt_with(sharing, breaks_ties, true) {
            (binder, Err(_)) if binder.has_shared_domain => {
                attempt_with(sharing, breaks_ties, false)
            }
            first => first,
        };
    let best_attempt = |breaks_ties| match attempt(Sharing::default, breaks_ties) {
        (binder, Err(error)) if binder.sharing.would_mend(&error) => {
            attempt(Sharing::on, breaks_ties)
        }
        first => first,
    };
    let (mut binder, mut statement) = best_attempt(false);
    if statement.as_ref().is_ok_and(|it| is_checked_by_host_math(it, catalog)) {
        uses_host_math.set(true);
        (binder, statement) = best_attempt(false);
    }
    let mut statement = statement.or_else(|error| {
        Needs::only(binder.needed_first.take()).check(environment.path().role, catalog)?;
        Err(parsed.origin.locate(error))
    })?;
    given_rows(&statement, catalog).into_iter().try_for_each(|it| binder.check_tests_names(it))?;
    let mut without_ties = None;
    match statement {
        Statement::Query { .. } if binder.has_left_ties => {
            without_ties = Some(best_attempt(true).1?)
        }
        Statement::Chain { .. } if binder.has_left_ties => statement = best_attempt(true).1?,
        _ => {}
    }
    let params = binder.settled_params()?;
    routine::check_volatile_reads(&statement, &binder.volatile_reads, catalog)?;
    sources::trace(&mut statement, catalog);
    let uses = binder.all_uses();
    let styles = binder.styles_of(&statement, parsed);
    let zone = binder.resolver.used_zone.then_some(binder.resolver.zone);
    let mut needs = Needs::of(&statement, &uses).and(binder.viewpoint.needs.take());
    needs.names_schema = binder.reads_catalog.get()
        || !binder.mentions.is_empty()
        || !binder.inlined.is_empty()
        || !binder.resolver.enums.used.is_empty();
    let relations = statement.relations(&uses, catalog);
    crate::subscription::check_use(&relations, catalog)?;
    let reads_settings = binder.reads_settings || binder.resolver.used_interval_style;
    Ok(Bound {
        effects: crate::Effects::of(&statement, &relations, catalog),
        styles,
        statement,
        without_ties,
        params,
        zone,
        reads_settings,
        reads_catalog: binder.reads_catalog.get(),
        needs,
        relations,
    })
}

/// The state of binding one statement.
struct Binder<'a> {
    catalog: &'a Catalog,
    viewpoint: Viewpoint<'a>,
    /// Absent for a definition, which outlives any session and has no parameters.
    environment: Option<&'a dyn Environment>,
    /// The session that is asked about. A default or a plain view has that of the statement which uses it.
    session: Option<&'a dyn Environment>,
    /// Whether it is such a definition, and so can do without one until then.
    may_lack_session: bool,
    resolver: Resolver,
    budget: Budget,
    /// The names in reach, outermost first. A scope's position here is its level.
    scopes: Vec<Scope>,
    /// The `WITH` queries in reach, outermost first.
    ctes: Vec<Cte>,
    /// The `WINDOW` clause of the `SELECT` being bound.
    windows: Vec<WindowDef>,
    /// Whether the next `WITH` clause is the statement's own, and so may write.
    is_outermost: bool,
    /// The writes that it has, and the subqueries that are computed on their own.
    steps: Vec<Step>,
    /// Those that the query being bound has named, in the order in which it would come to read them.
    steps_read: Vec<usize>,
    sharing: Sharing,
    deferred: Vec<Deferred>,
    /// Whether a volatile part that is written like an earlier one is that one, as in `ORDER BY`.
    repeats_targets: bool,
    /// Whether it takes the row of a relation as one value.
    takes_whole_rows: std::cell::Cell<bool>,
    headings: Headings,
    collations: Collations,
    refusals: foreign::Refusals,
    /// The domain of the expression that was bound last, if it has one.
    last_domain: Option<domain::Declared>,
    /// Those of the operands of the expressions that are being bound, if they are wanted.
    operand_domains: Option<Vec<domain::OperandDomain>>,
    /// Those of the tables that have been named so far.
    domains_of_columns: std::cell::RefCell<BTreeSet<weir_types::DomainId>>,
    /// If its implicit casts are being written out, those that it has met.
    implicit_casts: Option<explicit::ImplicitCasts>,
    /// The relations that it takes rows or values from.
    uses: BTreeSet<ObjectId>,
    /// Those that the bodies of its routines do.
    uses_of_bodies: BTreeSet<ObjectId>,
    /// The relations that are read within calls of volatile routines.
    volatile_reads: weir_plan::Relations,
    /// Those that it only names, as a `regclass` does.
    mentions: BTreeSet<ObjectId>,
    /// For a definition that is being typed again, the only names that it can see.
    vocabulary: Option<&'a [Names]>,
    /// For such a one, what the names in the bodies of its routines meant.
    inlined_before: &'a [Inlined],
    /// What they mean now.
    inlined: BTreeMap<RoutineId, Inlined>,
    /// For a plain view or a default that is bound again for its use, who uses it.
    caller: Option<local::Caller<'a>>,
    /// A plain view that such a one has failed for the lack of.
    missing_view: Option<&'a weir_plan::View>,
    /// How many volatile routines and subqueries are run for each row, apart from those in uncorrelated queries.
    volatile_calls: usize,
    /// Whether a subquery may [share its domain](subquery::Subquery::shares_domain), and whether any does.
    may_share_domains: bool,
    has_shared_domain: bool,
    /// Whether a lateral join so far draws or locks for all its rows, even those that are never read.
    has_eager_effect: bool,
    /// Its [subplans](subplan). Absent if what it binds will be stored, and not run.
    subplans: Option<Vec<weir_plan::Subplan>>,
    /// The calls whose bodies are being bound, outermost first.
    frames: Vec<routine::Frame>,
    /// For one that is being printed, the parts that may have to be written otherwise.
    sites: Option<restate::Sites>,
    /// Whether to do without primary keys, in order to find out if a `GROUP BY` relies on one.
    ignores_keys: bool,
    /// A new column to leave out of [the whole rows](whole_rows) of its table.
    masked_column: Option<(weir_types::TableId, String)>,
    /// The queries of the plain views that it reads, in its own zone.
    plain_views: BTreeMap<ViewId, (Cow<'a, Query>, Order)>,
    /// The defaults that had to be bound again for its zone.
    local_defaults: Vec<(Column, Expr)>,
    /// The privileges that PostgreSQL would have checked by now. If binding fails from here on, a role
    /// that lacks one is told that instead. Most statements have theirs checked only once they are bound.
    needed_first: RefCell<Vec<(ObjectId, Privilege)>>,
    /// Whether the rows that a left join may lack get a column that tells if they are there.
    marks_rows: bool,
    locking: bool,
    /// Whether the `FROM` that is being bound is of a query that locks rows.
    notes_origins: bool,
    /// Whether a query is bound to share a transaction with other statements.
    breaks_ties: bool,
    /// Whether its last limit may keep other rows than it would if it were.
    has_left_ties: bool,
    reads_settings: bool,
    reads_catalog: std::cell::Cell<bool>,
    /// Where the clauses that are being bound have named columns outside any aggregate, and have called aggregates and window functions.
    places: Vec<(expr::Mention, i32)>,
}

impl<'a> Binder<'a> {
    fn new(catalog: &'a Catalog, environment: Option<&'a dyn Environment>) -> Binder<'a> {
        Binder {
            catalog,
            viewpoint: Viewpoint::new(catalog, environment.map(|it| it.path()).unwrap_or_default()),
            environment,
            session: environment,
            may_lack_session: false,
            marks_rows: false,
            resolver: Resolver {
                enums: enums::of(catalog),
                rounds_correctly: true,
                ..Resolver::default()
            },
            budget: Budget::default(),
            scopes: Vec::new(),
            ctes: Vec::new(),
            windows: Vec::new(),
            is_outermost: false,
            steps: Vec::new(),
            steps_read: Vec::new(),
            sharing: Sharing::default(),
            deferred: Vec::new(),
            repeats_targets: false,
            takes_whole_rows: false.into(),
            headings: Headings::default(),
            collations: Collations::default(),
            refusals: Default::default(),
            last_domain: None,
            operand_domains: None,
            domains_of_columns: Default::default(),
            implicit_casts: None,
            uses: BTreeSet::new(),
            mentions: BTreeSet::new(),
            vocabulary: None,
            uses_of_bodies: BTreeSet::new(),
            volatile_reads: Default::default(),
            inlined_before: &[],
            inlined: BTreeMap::new(),
            caller: None,
            missing_view: None,
            volatile_calls: 0,
            may_share_domains: false,
            has_shared_domain: false,
            has_eager_effect: false,
            subplans: None,
            frames: Vec::new(),
            sites: None,
            ignores_keys: false,
            masked_column: None,
            plain_views: BTreeMap::new(),
            local_defaults: Vec::new(),
            needed_first: RefCell::default(),
            locking: false,
            notes_origins: false,
            breaks_ties: false,
            has_left_ties: false,
            reads_settings: false,
            reads_catalog: false.into(),
            places: Vec::new(),
        }
    }

    /// A binder for a statement of the session that has this `environment`.
    fn for_statement(
        catalog: &'a Catalog,
        environment: &'a dyn Environment,
        params: &[Type],
    ) -> Binder<'a> {
        let mut binder = Binder::new(catalog, Some(environment));
        (binder.resolver.params, binder.resolver.zone) = (params.to_vec(), environment.zone());
        binder.resolver.literal_zone = environment.literal_zone();
        binder.subplans = Some(Vec::new());
        if environment.wants_own_meaning() {
            binder.refusals = foreign::Refusals::Ignored;
        }
        binder
    }

    fn all_uses(&self) -> BTreeSet<ObjectId> {
        &self.uses | &self.uses_of_bodies
    }

    /// The types of its parameters, as a client is told them.
    fn settled_params(&self) -> Result<Vec<Type>> {
        let params = Vec::from_iter(self.resolver.params.iter().map(Type::on_wire));
        if let Some(open) = params.iter().position(|ty| *ty == Type::Unknown) {
            bail!(
                INDETERMINATE_DATATYPE,
                "could not determine data type of parameter ${}",
                open + 1
            );
        }
        Ok(params)
    }

    /// See [`Bound::styles`].
    fn styles_of(&self, statement: &Statement, parsed: &Parsed) -> Styles {
        let columns = match statement {
            Statement::CopyOut { query, .. } => &query.columns,
            other => other.columns().unwrap_or_default(),
        };
        let own = self.resolver.used_styles
            | Styles::ZONE.when(self.resolver.used_zone)
            | Styles::SHOWN.when(self.reads_settings)
            | Styles::SEARCH_PATH.when(self.viewpoint.has_searched.get())
            | Styles::BACKSLASHES.when(parsed.text().contains('\\'));
        columns.iter().fold(own, |all, column| all | Styles::of_output(&column.ty))
    }

    fn need_first(&self, object: ObjectId, privilege: Privilege) {
        self.needed_first.borrow_mut().push((object, privilege));
    }

    fn statement(&mut self, node: &NodeEnum, parsed: &Parsed) -> Result<Statement> {
        Ok(match node {
            _ if let Some(create) = create_as::recognize(node) => self.create_table_as(create)?,
            NodeEnum::SelectStmt(select)
                if let Some(call) = self.effect(select, parsed.text())? =>
            {
                call
            }
            NodeEnum::DeclareCursorStmt(declare) => self.declare(declare, parsed.text())?,
            NodeEnum::FetchStmt(fetch) => session::fetch(fetch)?,
            NodeEnum::VacuumStmt(vacuum) => self.vacuum(vacuum)?,
            NodeEnum::SelectStmt(_)
            | NodeEnum::InsertStmt(_)
            | NodeEnum::UpdateStmt(_)
            | NodeEnum::DeleteStmt(_) => self.chain(node, &parsed.later_rows)?,
            NodeEnum::MergeStmt(merge) => self.merge(merge)?,
            NodeEnum::TruncateStmt(truncate) if !truncate.restart_seqs => {
                Statement::Truncate(self.truncate(truncate)?)
            }
            NodeEnum::DoStmt(block) => {
                self.resolver.used_zone = true;
                Statement::Ddl(Ddl::of_block(block, &self.resolver.zone, &self.viewpoint)?)
            }
            // An index is never bloated or out of order, and every commit is on disk.
            NodeEnum::ReindexStmt(it) if crate::ddl::to_reindex(it, &self.viewpoint).is_empty() => {
                self.upkeep("REINDEX", it.relation.as_ref())?
            }
            NodeEnum::ClusterStmt(it) => self.upkeep("CLUSTER", it.relation.as_ref())?,
            NodeEnum::CheckPointStmt(_) => Statement::Nothing("CHECKPOINT"),
            NodeEnum::LockStmt(lock) => self.lock_relations(lock)?,
            NodeEnum::CopyStmt(copy) => self.copy(copy)?,
            NodeEnum::ExplainStmt(explain) => self.explain(explain, parsed)?,
            other
                if let Some(ddl) =
                    Ddl::new(other, parsed.text(), &self.resolver.zone, &self.viewpoint) =>
            {
                self.resolver.used_zone = true;
                let checks_bodies = matches!(other, NodeEnum::CreateFunctionStmt(_))
                    && self
                        .session()?
                        .setting("check_function_bodies")
                        .is_some_and(|it| it == "on");
                Statement::Ddl(ddl.written_at(&parsed.origin).checking_bodies(checks_bodies))
            }
            other => control::bind(other, parsed.text(), &self.viewpoint)?,
        })
    }
}
