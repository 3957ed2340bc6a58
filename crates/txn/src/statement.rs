//! A statement on its way from text to a plan: [`Source`], [`Binding`], [`Prepared`].
//!
//! Sources and their bindings are shared by all of a worker's sessions, so a client that sends the
//! same text again pays for neither parsing nor binding. A binding is used only with the very
//! catalog that it was made from, and by sessions with the same database, role and search path.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock, Weak};

use parking_lot::{Mutex, MutexGuard};
use weir_exec::PlanCache;
use weir_plan::{
    Catalog, Consulted, Delete, Insert, OutputColumn, Plan, Query, Relations, SearchPath, Update,
};
use weir_sql::{Bound, Effect, Environment, Needs, Parsed, Statement};
use weir_types::datetime::Zone;
use weir_types::{
    Budget, Error, HashMap, Lease, PackedRows, Packer, Position, Result, SqlState, Type,
};
use weir_views::ViewQuery;

use crate::followed::FollowedTables;
use crate::footprint::{self, COLUMN_BYTES};
use crate::outcome::Tag;
use crate::writes;

/// Longer texts are mostly data, and unlikely to come again.
const CACHED_TEXT_BYTES: usize = 4 << 10;
/// About what a prepared statement takes for itself.
const PREPARED_BYTES: usize = 256;
/// A cache keeps no plan that would be more than one part in this many of a generation.
const PLAN_SHARE: usize = 4;
/// A statement lets go of its catalog once so many versions have followed it, or at most twice as many.
/// Until then its plan may be carried over to the latest.
const KEPT_VERSIONS: u64 = 8;
/// A text keeps its bindings for so many search paths.
const KEPT_PATHS: usize = 8;

/// The catalog of a binding that has let go of its own. No session ever sees it.
static NO_CATALOG: LazyLock<Arc<Catalog>> = LazyLock::new(Arc::default);

/// The statements of one text; at least one.
pub type Script = Arc<[Arc<Source>]>;

/// A parsed statement, with the parameter types that its client declared.
pub struct Source {
    /// Its syntax tree.
    pub parsed: Parsed,
    /// The types that the client gave its parameters.
    pub declared: Vec<Type>,
    /// The zone of its literals, if it is one session's copy of a statement that was prepared in another.
    pub literal_zone: Option<Zone>,
    /// About what its tree takes.
    pub bytes: usize,
    /// Its latest binding for each of a few search paths, oldest first.
    latest: Mutex<Vec<Arc<Binding>>>,
    /// That of the last statement that was prepared from it.
    signature: Mutex<Weak<Signature>>,
    /// Its memory, from when a session first keeps it under a name.
    kept: OnceLock<Lease>,
    shape: OnceLock<Arc<str>>,
}

impl Source {
    /// Its text without its values.
    pub fn shape(&self) -> Arc<str> {
        self.shape.get_or_init(|| weir_sql::shape_of(self.parsed.text()).into()).clone()
    }

    /// One that is bound in the session's time zone.
    pub fn new(parsed: Parsed, declared: Vec<Type>) -> Arc<Source> {
        Source::in_zone(parsed, declared, None)
    }

    /// One that is bound in a given time zone.
    pub fn in_zone(parsed: Parsed, declared: Vec<Type>, literal_zone: Option<Zone>) -> Arc<Source> {
        let bytes = weir_sql::footprint(parsed.text()) + size_of_val(&declared[..]);
        Arc::new(Source {
            parsed,
            declared,
            literal_zone,
            bytes,
            latest: Mutex::default(),
            signature: Mutex::default(),
            shape: OnceLock::new(),
            kept: OnceLock::new(),
        })
    }

    /// The binding that it has for `catalog`, if any.
    pub fn bound_to(
        &self,
        catalog: &Arc<Catalog>,
        zone: &Zone,
        path: &SearchPath,
    ) -> Option<Arc<Binding>> {
        self.latest.lock().iter().find(|binding| binding.suits(catalog, zone, path)).cloned()
    }

    /// Keeps `binding` for whoever runs it next.
    pub fn share(&self, binding: &Arc<Binding>) {
        let mut latest = self.latest.lock();
        latest.retain(|earlier| earlier.path != binding.path);
        if latest.len() == KEPT_PATHS {
            latest.remove(0);
        }
        latest.push(binding.clone());
    }

    /// Binds it to `catalog`, which is known to be in force from `since`.
    pub fn bind(
        &self,
        catalog: Arc<Catalog>,
        since: Position,
        environment: &dyn Environment,
    ) -> Result<Binding> {
        let path = environment.path();
        let earlier = self.latest.lock().iter().find(|earlier| earlier.path == path).cloned();
        if let Some(earlier) = &earlier
            && earlier.suits(&earlier.catalog, &environment.zone(), &path)
            && let Some(carried) = earlier.carried_to(&catalog, since)
        {
            return Ok(carried);
        }
        let (bound, consulted) =
            Consulted::by(|| weir_sql::bind(&self.parsed, &catalog, &self.declared, environment));
        let Bound { statement, without_ties, params, zone, reads_settings, needs, relations } =
            bound?;
        let binding_of =
            |statement: Statement, earlier: Option<Arc<Binding>>, params, needs, relations| {
                let query = query_of(&statement);
                let earlier = earlier.filter(|earlier| query_of(&earlier.statement) == query);
                let carried = earlier.and_then(|earlier| {
                    earlier.view_read.as_ref().or(earlier.timed_read.as_ref())?.carried_to(&catalog)
                });
                let mut view_read =
                    carried.or_else(|| ViewQuery::of(query?, &catalog)).map(Arc::new);
                Binding {
                    bytes: footprint::of_statement(&statement, &catalog),
                    plans: None,
                    lease: None,
                    without_ties: None,
                    timed_read: view_read.take_if(|read| read.program.calls_now()),
                    view_read,
                    constant: constant_row(&statement, &needs),
                    followed: FollowedTables::of(&relations, &catalog),
                    reads_data: reads_data(&statement, &needs),
                    catalog: catalog.clone(),
                    since,
                    zone: zone.clone(),
                    path: path.clone(),
                    reads_settings,
                    consulted: consulted.clone(),
                    statement,
                    params,
                    needs,
                    relations,
                }
            };
        let without_ties = without_ties.map(|statement| {
            let earlier = earlier.as_ref().and_then(|earlier| earlier.without_ties.clone());
            Arc::new(binding_of(
                statement,
                earlier,
                params.clone(),
                needs.clone(),
                relations.clone(),
            ))
        });
        let binding = binding_of(statement, earlier, params, needs, relations);
        let bytes = binding.bytes + without_ties.as_ref().map_or(0, |other| other.bytes);
        Ok(Binding { bytes, without_ties, ..binding })
    }
}

/// A statement bound to one catalog.
pub struct Binding {
    /// The catalog that its names were resolved in.
    pub catalog: Arc<Catalog>,
    /// A position at which `catalog` is in force. Reads must not be from before it.
    pub since: Position,
    /// The session's time zone, if the statement depends on it.
    zone: Option<Zone>,
    path: SearchPath,
    reads_settings: bool,
    /// What the binder has read of the catalog.
    consulted: Consulted,
    /// What it does.
    pub statement: Statement,
    /// The types of its parameters.
    pub params: Vec<Type>,
    /// The privileges that it takes.
    pub needs: Needs,
    /// The relations that it uses, each in the mode in which it is to be locked.
    pub relations: Relations,
    /// Those of them that subscriptions write, if any.
    pub followed: Option<Arc<FollowedTables>>,
    /// Whether it is a query that names a table or a view. That follows from its text, so it holds in
    /// every catalog: a view that reads no table may be replaced by one that does.
    pub reads_data: bool,
    /// Present if it is a query whose answers can be cached.
    pub view_read: Option<Arc<ViewQuery>>,
    /// Present instead if it would be, but that it calls `now()`.
    pub timed_read: Option<Arc<ViewQuery>>,
    /// Its one row, if that is of short literals. Pools test their connections with `SELECT 1`.
    pub constant: Option<PackedRows>,
    /// The plans that its runs share, if it has no `view_read`.
    pub plans: Option<Arc<PlanCache>>,
    /// What is run instead, unless it is a transaction of its own. See [`Bound::without_ties`].
    pub without_ties: Option<Arc<Binding>>,
    /// About what it takes.
    pub bytes: usize,
    /// For those bytes, if they are too many for the cache and far more than its text would suggest.
    pub lease: Option<Arc<Lease>>,
}

impl Binding {
    /// The database, role and search path that it is for.
    pub fn path(&self) -> &SearchPath {
        &self.path
    }

    /// Whether it is right for `catalog`, in a session with this `zone` and `path`.
    pub fn suits(&self, catalog: &Arc<Catalog>, zone: &Zone, path: &SearchPath) -> bool {
        Arc::ptr_eq(&self.catalog, catalog)
            && !self.reads_settings
            && self.path == *path
            && self.zone.as_ref().is_none_or(|own| own == zone)
    }

    /// Whether it is a query of a materialized view, among other things or not.
    pub fn reads_materialized_view(&self) -> bool {
        let is_kept = |plan: &Plan| matches!(plan, Plan::View { id, .. } if self.catalog.view(*id).is_none_or(|it| it.materialized));
        match &self.view_read {
            Some(read) => !read.program.is_of_tables(),
            None => operators_of(&self.statement).any(is_kept),
        }
    }

    /// The form of it to run. Only a statement that is a transaction of its own may leave ties.
    pub fn form(self: &Arc<Self>, is_alone: bool) -> &Arc<Binding> {
        self.without_ties.as_ref().filter(|_| !is_alone).unwrap_or(self)
    }

    /// The same for another `catalog`, if it is a cached query that would be bound and planned no differently there.
    /// Most changes of the schema concern few statements, and to bind them all again would hold up every reader.
    fn carried_to(&self, catalog: &Arc<Catalog>, since: Position) -> Option<Binding> {
        let read = self.view_read.as_ref()?;
        self.consulted.is_alike_in(&self.catalog, catalog).then_some(())?;
        Some(Binding {
            view_read: Some(Arc::new(read.carried_to(catalog)?)),
            without_ties: match &self.without_ties {
                Some(form) => Some(Arc::new(form.carried_to(catalog, since)?)),
                None => None,
            },
            followed: FollowedTables::of(&self.relations, catalog),
            catalog: catalog.clone(),
            since,
            ..self.without_catalog()
        })
    }

    /// The same statement, which still tells its kind and its columns, but suits no catalog and keeps none.
    fn without_catalog(&self) -> Binding {
        Binding {
            catalog: NO_CATALOG.clone(),
            zone: self.zone.clone(),
            path: self.path.clone(),
            consulted: self.consulted.clone(),
            statement: self.statement.clone(),
            params: self.params.clone(),
            needs: self.needs.clone(),
            relations: self.relations.clone(),
            followed: self.followed.clone(),
            view_read: None,
            constant: None,
            plans: None,
            timed_read: None,
            without_ties: None,
            lease: self.lease.clone(),
            ..*self
        }
    }

    /// Whether it is a query with `FOR UPDATE` or the like.
    pub fn is_locking(&self) -> bool {
        matches!(self.statement, Statement::Query { locking: true, .. })
    }

    /// The tag with which a statement that returns rows says that it has no more.
    pub fn tag_of_no_rows(&self) -> Tag {
        use Statement::{Chain, Delete, Explain, Fetch, Insert, Show, Update};
        match &self.statement {
            write @ (Insert(_) | Update(_) | Delete(_) | Chain { .. }) => {
                Tag::counted(writes::verb(write), 0)
            }
            Fetch { .. } => Tag::counted("FETCH", 0),
            Show(_) => Tag { verb: "SHOW", count: None },
            Explain(..) => Tag { verb: "EXPLAIN", count: None },
            _ => Tag::counted("SELECT", 0),
        }
    }
}

fn reads_data(statement: &Statement, needs: &Needs) -> bool {
    let is_relation = |plan: &Plan| matches!(plan, Plan::Table { .. } | Plan::View { .. });
    matches!(statement, Statement::Query { .. } | Statement::CopyOut { .. })
        && (needs.names_a_relation() || operators_of(statement).any(is_relation))
}

fn constant_row(statement: &Statement, needs: &Needs) -> Option<PackedRows> {
    let is_plain = matches!(statement, Statement::Query { locking: false, .. });
    let exprs = match &query_of(statement).filter(|_| is_plain && !needs.names_a_relation())?.plan {
        Plan::Constant { rows, .. } if rows.len() == 1 => &rows[0],
        Plan::Project { input, exprs } if **input == Plan::unit() => exprs,
        _ => return None,
    };
    let row =
        exprs.iter().map(|expr| expr.as_literal().cloned()).collect::<Option<weir_types::Row>>()?;
    let mut packer = Packer::default();
    (row.heap_size() <= PREPARED_BYTES).then(|| packer.pack(&row)).map(|()| packer.finish())
}

/// The operators of a query. Other statements have none.
fn operators_of(statement: &Statement) -> impl Iterator<Item = &Plan> {
    let queries = match statement {
        Statement::Query { query, shared, .. } | Statement::CopyOut { query, shared, .. } => {
            Some(shared.iter().chain([query]))
        }
        _ => None,
    };
    queries.into_iter().flatten().flat_map(|query| query.plan.operators())
}

/// The query of a statement that is no more than that, and so may have its answers cached.
pub fn query_of(statement: &Statement) -> Option<&Query> {
    match statement {
        Statement::Query { query, shared, .. } | Statement::CopyOut { query, shared, .. } => {
            shared.is_empty().then_some(query)
        }
        _ => None,
    }
}

/// The rows that a statement starts from.
pub fn plan_of(statement: &Statement) -> Option<&Plan> {
    match statement {
        Statement::Query { query, .. } | Statement::CopyOut { query, .. } => Some(&query.plan),
        Statement::LockRows(locking) => Some(&locking.query.plan),
        Statement::Insert(Insert { source, .. })
        | Statement::Update(Update { source, .. })
        | Statement::Delete(Delete { source, .. }) => Some(source),
        _ => None,
    }
}

/// What a client knows of a statement. Sessions share it, so that a read finds it in the processor's cache.
#[derive(PartialEq)]
struct Signature {
    params: Vec<Type>,
    columns: Option<Vec<OutputColumn>>,
}

impl Signature {
    fn shared_by(self, source: &Source) -> Arc<Signature> {
        let mut last = source.signature.lock();
        let shared = last.upgrade().filter(|last| **last == self).unwrap_or_else(|| Arc::new(self));
        *last = Arc::downgrade(&shared);
        shared
    }
}

/// A statement that a session can run. Its parameters and columns never change.
pub struct Prepared {
    /// What it is bound from.
    pub source: Arc<Source>,
    /// Kept here as well as in the source, so that reads on different threads share no lock.
    pub binding: Mutex<Arc<Binding>>,
    signature: Arc<Signature>,
    /// The time zone that it was prepared in, if it depends on that.
    zone: Option<Zone>,
    are_params_open: AtomicBool,
    has_stale_params: AtomicBool,
    /// About what its source and its binding take, unless the binding has a lease of its own.
    bytes: usize,
    kept: OnceLock<Lease>,
}

impl Prepared {
    /// A statement with its first binding.
    pub fn new(
        source: Arc<Source>,
        binding: Arc<Binding>,
        columns: Option<Vec<OutputColumn>>,
    ) -> Arc<Prepared> {
        let zone = source.literal_zone.clone().or_else(|| binding.zone.clone());
        let signature = Signature { params: binding.params.clone(), columns }.shared_by(&source);
        let bytes = source.bytes + if binding.lease.is_some() { 0 } else { binding.bytes };
        let (binding, kept) = (Mutex::new(binding), OnceLock::new());
        Arc::new(Prepared {
            source,
            binding,
            signature,
            zone,
            are_params_open: AtomicBool::new(false),
            has_stale_params: AtomicBool::new(false),
            bytes,
            kept,
        })
    }

    /// The zone that its literals were read in, if they depend on one.
    pub fn zone(&self) -> Option<&Zone> {
        self.zone.as_ref()
    }

    /// The zone that its literals were read in, unless they would mean the same in `zone`.
    pub fn zone_other_than(&self, zone: &Zone) -> Option<&Zone> {
        self.zone.as_ref().filter(|own| *own != zone)
    }

    /// The binding that it was last run by, or else prepared with.
    pub fn last_binding(&self) -> Arc<Binding> {
        self.binding.lock().clone()
    }

    /// Says whether its caller still has the parameters as text, and has told no client their types. A
    /// catalog that would give them other types then makes it [outdated](Self::outdated).
    pub fn set_params_open(&self, are_open: bool) {
        self.are_params_open.store(are_open, Relaxed);
    }

    /// Whether the types of its parameters may still change.
    pub fn are_params_open(&self) -> bool {
        self.are_params_open.load(Relaxed)
    }

    /// Notes that its parameters' types were inferred from a schema that may have been replaced already. A
    /// catalog that gives them other types makes it [outdated](Self::outdated), since the old ones could round a value.
    pub fn mark_params_stale(&self) {
        self.has_stale_params.store(true, Relaxed);
    }

    /// Whether it was [marked](Self::mark_params_stale).
    pub fn has_stale_params(&self) -> bool {
        self.has_stale_params.load(Relaxed)
    }

    /// Whether its client left the type of this parameter to be inferred.
    pub fn infers_param(&self, index: usize) -> bool {
        self.source.declared.get(index).is_none_or(|ty| *ty == Type::Unknown)
    }

    /// Charges `budget` for as long as it lives. Its source is charged for once, whoever shares it.
    pub fn charge(&self, budget: &Budget, name: &str) -> Result<()> {
        let charge = |kept: &OnceLock<Lease>, bytes| {
            if kept.get().is_none() {
                let _ = kept.set(budget.charge(bytes).map_err(|_| too_many_prepared())?);
            }
            Ok(())
        };
        charge(&self.source.kept, self.bytes)?;
        // A plan that depends on a session's settings, or is too large to cache, is this one's alone.
        let binding = self.binding.lock().clone();
        let is_shared = binding.zone.is_none()
            && !binding.reads_settings
            && (1..KEPT_PATHS).contains(&self.source.latest.lock().len());
        let plan = if is_shared { 0 } else { self.bytes - self.source.bytes };
        let columns = COLUMN_BYTES * self.columns().map_or(0, <[_]>::len);
        charge(&self.kept, PREPARED_BYTES + name.len() + columns + plan)
    }

    /// What someone must count who keeps it for long. One that has been [charged for](Self::charge) is counted already.
    pub fn uncounted_bytes(&self) -> usize {
        if self.kept.get().is_some() { 0 } else { self.bytes }
    }

    /// A number that is the same for two statements, while both live, only if they share their memory.
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.binding.lock()).addr()
    }

    /// The error for a statement whose description the catalog has made untrue.
    pub fn outdated() -> Error {
        Error::new(SqlState::FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
            .with_hint("Prepare the statement again.")
    }

    /// Takes a newer binding, provided that clients could not tell.
    pub fn rebind(&self, binding: Arc<Binding>) -> Result<Arc<Binding>> {
        let mut current = self.binding.lock();
        if binding.statement.columns() != current.statement.columns() {
            return Err(Prepared::outdated());
        }
        *current = binding.clone();
        Ok(binding)
    }

    /// The types of its parameters.
    pub fn params(&self) -> &[Type] {
        &self.signature.params
    }

    /// The columns of its result, if it returns rows.
    pub fn columns(&self) -> Option<&[OutputColumn]> {
        self.signature.columns.as_deref()
    }

    /// The text that it was parsed from.
    pub fn text(&self) -> &str {
        self.source.parsed.text()
    }

    /// Whether its text has no statement in it.
    pub fn is_empty(&self) -> bool {
        matches!(self.binding.lock().statement, Statement::Empty)
    }

    /// Whether it is a SELECT or the like.
    pub fn is_query(&self) -> bool {
        matches!(self.binding.lock().statement, Statement::Query { .. })
    }

    /// Whether it is a query with `FOR UPDATE` or the like.
    pub fn is_locking(&self) -> bool {
        self.binding.lock().is_locking()
    }

    /// Whether a query of the same transaction could give other rows after it than before.
    pub fn may_change_what_queries_give(&self) -> bool {
        use Statement::{Close, Commit, CopyOut, Declare, Fetch, Query, Rollback, RollbackTo};
        !matches!(
            self.binding.lock().statement,
            Query { .. }
                | CopyOut { .. }
                | Declare { .. }
                | Fetch { .. }
                | Close(_)
                // No portal that outlives these was opened after anything that they undo.
                | Commit { .. }
                | Rollback { .. }
                | RollbackTo(_)
        )
    }

    /// Whether it only reads or writes rows, and so may as well be cancelled if its client leaves.
    pub fn is_abandonable(&self) -> bool {
        use Statement::{Chain, Delete, Execute, Fetch, Insert, Perform, Update};
        matches!(
            self.binding.lock().statement,
            Insert(_)
                | Update(_)
                | Delete(_)
                | Chain { .. }
                | Execute { .. }
                | Fetch { .. }
                | Perform { .. }
        )
    }

    /// Whether it opens a transaction even when it is alone, which may then conflict.
    pub fn defers_its_effect(&self) -> bool {
        matches!(self.binding.lock().statement, Statement::Perform { effect, .. } if effect.is_deferred())
    }

    /// Whether it is `COPY ... FROM STDIN`.
    pub fn is_copy_in(&self) -> bool {
        matches!(self.binding.lock().statement, Statement::CopyIn(_))
    }

    /// The name of the statement that it runs, if it is an `EXECUTE`.
    pub fn executes(&self) -> Option<String> {
        match &self.binding.lock().statement {
            Statement::Execute { name, .. } => Some(name.clone()),
            _ => None,
        }
    }

    /// What becomes of it when its batch is run again. For an `EXECUTE`, ask what that runs.
    pub fn repetition(&self) -> Repetition {
        match &self.binding.lock().statement {
            Statement::Prepare { .. } | Statement::CancelMigration(_) => Repetition::Needless,
            Statement::Deallocate(_) => Repetition::Closes,
            Statement::Perform { effect: Effect::SetValue, .. } => Repetition::Impossible,
            _ => Repetition::Due,
        }
    }
}

/// Whether a statement is run again after a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repetition {
    /// The rollback undid all that it did.
    Due,
    /// The rollback left it alone, and it depends on no data.
    Needless,
    /// Likewise, but it frees names, by which other statements may have gone.
    Closes,
    /// It has had an effect that no rollback undoes.
    Impossible,
}

/// The error for a session that has no room for another statement.
pub fn too_many_prepared() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail("Connections and prepared statements have taken their share of this worker.")
        .with_hint("Close some prepared statements, or raise --memory.")
}

/// The texts that a worker has seen lately. One that is not used for a whole generation is dropped,
/// but can still be found while a session keeps it prepared.
pub struct ScriptCache {
    generations: Mutex<Generations>,
    generation_bytes: usize,
    kept: Mutex<HashMap<String, Weak<Source>>>,
    /// The statements that sessions keep under names.
    named: Mutex<Vec<Weak<Prepared>>>,
    /// The version of the catalog at which old ones were last let go of.
    swept: AtomicU64,
}

#[derive(Default)]
struct Generations {
    /// For each text, a script for each way in which its parameters were declared.
    young: HashMap<String, Vec<Script>>,
    old: HashMap<String, Vec<Script>>,
    young_bytes: usize,
}

impl ScriptCache {
    pub(crate) fn new(memory_bytes: usize) -> ScriptCache {
        let (generations, kept, named, swept) = Default::default();
        ScriptCache { generations, generation_bytes: memory_bytes / 2, kept, named, swept }
    }

    /// Notes a statement that may lie idle for long.
    pub fn watch(&self, statement: &Arc<Prepared>) {
        let mut named = self.named.lock();
        if named.len() == named.capacity() {
            named.retain(|statement| statement.strong_count() > 0);
            let live = named.len();
            named.shrink_to(2 * live);
            named.reserve(live);
        }
        named.push(Arc::downgrade(statement));
    }

    /// Has idle statements let go of catalogs that are well behind the `latest` version. Each of those
    /// keeps whatever has been dropped or replaced since, and nothing counts that.
    pub fn release_old_catalogs(&self, latest: u64) {
        let is_due = |swept| (latest >= swept + KEPT_VERSIONS).then_some(latest);
        if self.swept.fetch_update(Relaxed, Relaxed, is_due).is_err() {
            return;
        }
        // Many statements may share a binding, and must go on doing so. The old one is kept until the end,
        // so that no other can come to have its address.
        let mut released = HashMap::<usize, (Arc<Binding>, Arc<Binding>)>::default();
        let mut release = |binding: &mut Arc<Binding>| {
            let catalog = &binding.catalog;
            if catalog.version() + KEPT_VERSIONS <= latest && !Arc::ptr_eq(catalog, &NO_CATALOG) {
                let entry = released.entry(Arc::as_ptr(binding).addr());
                let pair =
                    entry.or_insert_with(|| (binding.clone(), Arc::new(binding.without_catalog())));
                *binding = pair.1.clone();
            }
        };
        let named = Vec::from_iter(self.named.lock().iter().filter_map(Weak::upgrade));
        let mut sources = Vec::from_iter(named.iter().map(|statement| statement.source.clone()));
        let generations = self.generations.lock();
        let scripts = generations.young.values().chain(generations.old.values()).flatten();
        sources.extend(scripts.flat_map(|script| script.iter().cloned()));
        drop(generations);
        named.iter().for_each(|statement| release(&mut statement.binding.lock()));
        sources.iter().for_each(|source| source.latest.lock().iter_mut().for_each(&mut release));
    }

    /// Lets others share `source`, which is all of `text`, for as long as it lives.
    pub fn share(&self, text: &str, source: &Arc<Source>) {
        let mut kept = self.kept.lock();
        if kept.len() == kept.capacity() {
            kept.retain(|_, source| source.strong_count() > 0);
            let live = kept.len();
            kept.shrink_to(2 * live);
            kept.reserve(live);
        }
        if text.len() <= CACHED_TEXT_BYTES {
            kept.insert(text.to_owned(), Arc::downgrade(source));
        }
    }

    /// The script with this text and these types of parameters.
    pub fn get(&self, text: &str, declared: &[Type]) -> Option<Script> {
        let find = |generation: &HashMap<String, Vec<Script>>| {
            generation.get(text)?.iter().find(|script| script[0].declared == declared).cloned()
        };
        let generations = self.generations.lock();
        if let Some(script) = find(&generations.young) {
            return Some(script);
        }
        let script = find(&generations.old);
        drop(generations);
        let Some(script) = script else {
            let source = self.kept.lock().get(text)?.upgrade()?;
            return (source.declared == declared).then(|| [source].into());
        };
        self.insert(text, &script);
        Some(script)
    }

    /// Keeps a script, unless its text is long.
    pub fn insert(&self, text: &str, script: &Script) {
        if text.len() > CACHED_TEXT_BYTES {
            return;
        }
        // One that comes from the old generation brings its plan.
        let bytes = |source: &Arc<Source>| {
            source.bytes + source.latest.lock().iter().map(|binding| binding.bytes).sum::<usize>()
        };
        let mut generations = self.generations.lock();
        generations.young.entry(text.to_owned()).or_default().push(script.clone());
        self.count(generations, script.iter().map(bytes).sum());
    }

    /// Says whether `source` may keep a plan of this size, and if so counts it.
    pub fn admits(&self, source: &Source, plan_bytes: usize) -> bool {
        let fits = plan_bytes <= self.generation_bytes / PLAN_SHARE;
        if fits && source.parsed.text().len() <= CACHED_TEXT_BYTES {
            self.count(self.generations.lock(), plan_bytes);
        }
        fits
    }

    fn count(&self, mut generations: MutexGuard<Generations>, bytes: usize) {
        generations.young_bytes += bytes;
        if generations.young_bytes > self.generation_bytes {
            let old = std::mem::take(&mut generations.young);
            let expired =
                std::mem::replace(&mut *generations, Generations { old, ..Generations::default() });
            // Freeing a generation takes a while, and need not hold up other sessions.
            drop(generations);
            drop(expired);
        }
    }
}

#[test]
fn a_binding_outlasts_only_the_changes_that_do_not_concern_it() {
    use crate::testing::{NoSettings, statements};

    let after = |catalog: &Catalog, script: &str| {
        let apply = |catalog: Catalog, ddl: &weir_sql::ddl::Ddl| {
            ddl.apply(&catalog, 0, weir_exec::advise).unwrap().catalog
        };
        Arc::new(statements(script).iter().fold(catalog.clone(), apply))
    };
    let schema =
        "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE other (id int PRIMARY KEY, n int);
        CREATE TABLE t (id int PRIMARY KEY, k int, m mood);
        CREATE MATERIALIZED VIEW v WITH (key = 'k') AS TABLE t";
    let catalog = after(&Catalog::default(), schema);
    let read = "SELECT id, abs(k), m FROM v WHERE k = $1 ORDER BY m LIMIT 3";
    let source = Source::new(weir_sql::parse(read).unwrap().remove(0), Vec::new());
    let binding = source.bind(catalog.clone(), Position(1), &NoSettings).unwrap();
    for (change, is_carried) in [
        ("CREATE INDEX ON other (n)", true),
        ("ALTER TABLE other ADD COLUMN more text", true),
        ("CREATE MATERIALIZED VIEW w AS SELECT n, count(*) FROM other GROUP BY n", true),
        ("CREATE INDEX ON t (k, m)", false),
        ("ALTER MATERIALIZED VIEW v RENAME TO w", false),
        ("ALTER TYPE mood RENAME VALUE 'glad' TO 'sad'", false),
        ("CREATE FUNCTION abs(text) RETURNS int LANGUAGE sql RETURN 1", false),
        ("CREATE ROLE guest", false),
    ] {
        let carried = binding.carried_to(&after(&catalog, change), Position(2));
        assert_eq!(carried.is_some(), is_carried, "{change}");
    }
}
