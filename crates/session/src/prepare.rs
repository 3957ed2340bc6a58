//! From text to prepared statements, and keeping those bound to the right catalog.
//!
//! A name is reported missing only after this worker has caught up with the log, so a client can
//! use what it has just created through another worker.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_exec::PlanCache;
use weir_plan::{Catalog, OutputColumn};
use weir_sql::{Parsed, Statement};
use weir_txn::footprint::COLUMN_BYTES;
use weir_txn::running::Progress;
use weir_txn::statement::{Binding, LastBinding, Prepared, Script, Source, too_many_prepared};
use weir_types::datetime::Zone;
use weir_types::{Error, HashMap, Result, SqlState, Type, Value, blocking, fuel};

use super::Session;
use super::configure::show_columns;
use crate::{explain, literals};

/// A longer text is mostly data, and must wait for room to be parsed.
const SHORT_TEXT_BYTES: usize = 16 << 10;
/// About what a byte of text costs to parse, and again to bind.
const BYTE_FUEL: u64 = 256;
/// How many statements a session may keep prepared.
const MAX_STATEMENTS: usize = 1 << 14;
/// It may keep so many that end a transaction without room for them, each with a name and a text of at most this size.
const FREE_ENDS: usize = 4;
const FREE_END_BYTES: usize = 256;
/// The protocol counts them in 16 bits.
const MAX_PARAMS: usize = u16::MAX as usize;
/// How long a long one waits for room to be kept, and how often it looks.
const ROOM_PATIENCE: Duration = Duration::from_secs(20);
const ROOM_POLL: Duration = Duration::from_millis(5);
/// A short text takes its turn like a long one if its trees may take more than this: about 750 words.
const SMALL_TREE_BYTES: usize = 1 << 20;
/// About what a running statement holds on no lease, apart from its trees. Measured: 50 KiB if it sleeps, and 95 if it sends rows.
const RUNNING_BYTES: usize = 96 << 10;
/// An unnamed statement of up to this size is not worth a lease.
const FREE_UNNAMED_BYTES: usize = 32 << 10;
/// One of more than this is large.
const LARGE_UNNAMED_BYTES: usize = 128 << 10;

/// How the memory of a session's unnamed statement is accounted for.
pub(super) enum Unnamed {
    /// It is small, or has leases of its own.
    Free,
    /// It is not, and the session has not rested since it was made.
    Uncounted,
    /// There was no room for it, but it can be [made again](Session::restore_unnamed).
    Shelved(Arc<Shelved>),
    Forgotten,
}

/// All that a client can know of a statement, which takes far less than its tree and its plan.
pub(super) struct Shelved {
    text: String,
    params: Vec<Type>,
    columns: Option<Vec<OutputColumn>>,
    zone: Option<Zone>,
}

impl Shelved {
    /// Unless even that would need a lease, or its parameters must not be taken for declared ones.
    fn of(statement: &Prepared) -> Option<Shelved> {
        let (text, params, columns) =
            (statement.source.parsed.text(), statement.params(), statement.columns());
        let bytes = text.len() + size_of_val(params) + COLUMN_BYTES * columns.map_or(0, <[_]>::len);
        (bytes <= FREE_UNNAMED_BYTES && !statement.has_stale_params()).then(|| Shelved {
            text: text.to_owned(),
            params: params.to_vec(),
            columns: columns.map(<[_]>::to_vec),
            zone: statement.zone().cloned(),
        })
    }
}

/// What a statement holds on no lease while it runs, if `text` must be parsed for it.
fn running_bytes(text: &str) -> usize {
    // The trees of other texts wait for room of their own.
    let trees = (text.len() <= SHORT_TEXT_BYTES).then(|| weir_sql::footprint(text));
    RUNNING_BYTES + trees.filter(|bytes| *bytes <= SMALL_TREE_BYTES).unwrap_or(0)
}

impl Session {
    /// Counts the session as running a statement until it [rests](Self::rest), unless it must [wait](Self::start_running) for
    /// that. `text` is what it is about to parse, if anything. One that is running already waits only for a longer text.
    pub fn try_start_running(&mut self, text: &str) -> bool {
        let bytes = running_bytes(text);
        if !self.running.as_ref().is_some_and(|running| running.covers(bytes)) {
            // It keeps no place while it waits, or two could wait for each other.
            self.running = None;
            self.running = self.worker.shares().running.try_start(bytes);
        }
        self.running.is_some()
    }

    /// Waits until the worker has room for it to run a statement.
    pub async fn start_running(&mut self, text: &str) -> Result<()> {
        let has_locks = self.locks.locker.has_locks()
            || self.relation_locks.is_explicit
            || !self.relation_locks.strong().is_empty();
        let progress = match self.pinned_catalog() {
            _ if has_locks => Progress::HasWritten,
            None => Progress::NotBegun,
            Some(_) if self.has_changed_anything() => Progress::HasWritten,
            Some(_) => Progress::HasRead,
        };
        let turn = self.worker.shares().running.start(running_bytes(text), (self.role(), progress));
        let running = self.fresh_guard().run(turn).await?;
        self.running.insert(running).belongs_to(&self.guard.activity);
        Ok(())
    }

    /// Parses any number of statements. If there is one, `declared` gives types for its first parameters.
    pub async fn parse(&mut self, text: &str, declared: &[Type]) -> Result<Script> {
        if let Some(script) = self.worker.scripts().get(text, declared) {
            return Ok(script);
        }
        let tree_bytes = weir_sql::footprint(text);
        if text.len() > SHORT_TEXT_BYTES || tree_bytes > SMALL_TREE_BYTES {
            self.parsing = None;
            let (guard, trees) = (self.fresh_guard(), &self.worker.shares().trees);
            let room = Box::pin(guard.run(trees.enter(tree_bytes))).await?;
            self.parsing = Some(Arc::new(room));
        }
        let parse = || {
            fuel::foresee(text.len() as u64 * BYTE_FUEL)?;
            weir_sql::parse(text)
        };
        let mut parsed = blocking::if_long(parse).await?;
        if parsed.is_empty() {
            parsed.push(Parsed::default());
        }
        // Several statements cannot be prepared, and each would have a copy of the types.
        let declared = if parsed.len() > 1 { &[] } else { declared };
        let script = parsed.into_iter().map(|one| Source::new(one, declared.to_vec())).collect();
        self.worker.scripts().insert(text, &script);
        Ok(script)
    }

    /// If `text` is one read of a view with its keys written in, the same read with parameters,
    /// and their values. That saves parsing and binding it for every key. The values suit only the types
    /// that it has now, so if it turns out to be outdated, the text itself must be run.
    pub async fn parse_read(&mut self, text: &str) -> Option<(Arc<Prepared>, Vec<Value>)> {
        // A batch that is run again would need the text. A block that is behind may have to take other columns.
        (!self.in_batch() && !self.is_behind()).then_some(())?;
        let template = (text.len() <= SHORT_TEXT_BYTES).then(|| literals::lift(text))??;
        let script = self.parse(&template.text, &template.types).await.ok()?;
        let [source] = &*script else { return None };
        let binding = self.bind_source(source, &self.catalog()).await.ok()?;
        binding.view_read.as_ref()?;
        let values = self.values_of(&template, &binding.params)?;
        let columns = self.columns_of(&binding.statement).ok()?;
        let statement = Prepared::new(source.clone(), binding, columns);
        statement.set_params_open(true);
        Some((statement, values))
    }

    /// Resolves a statement's names, and so fixes its parameters and columns.
    pub async fn bind(&mut self, source: &Arc<Source>) -> Result<Arc<Prepared>> {
        self.check_not_failed(source)?;
        let mut may_lack_news = self.pinned_catalog().is_none();
        let binding = loop {
            self.note_start_of_binding();
            let catalog = self.catalog();
            match self.bind_source(source, &catalog).await {
                // Its client may be told its columns, which must then stay as they are.
                Ok(binding) if self.is_secured_when_bound(&binding) => {
                    self.start_clock();
                    if Box::pin(self.secure(&binding)).await? {
                        break binding;
                    }
                }
                Ok(binding) => break binding,
                Err(error) if may_be_news(&error) && std::mem::take(&mut may_lack_news) => {
                    self.guard.interrupt.check()?;
                    self.worker.latest().await?;
                    Box::pin(self.worker.upstreams().await_new_names()).await;
                }
                Err(error) => {
                    let later =
                        Box::pin(self.await_schemas_in(source.parsed.text(), &catalog)).await?;
                    if later.is_some() && self.pinned_catalog().is_none() {
                        continue;
                    }
                    self.start_clock();
                    Box::pin(self.follow_schema_after(error)).await?;
                }
            }
        };
        if binding.params.len() > MAX_PARAMS {
            let message = format!("a statement can have at most {MAX_PARAMS} parameters");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let columns = self.columns_of(&binding.statement)?;
        Ok(Prepared::new(source.clone(), binding, columns))
    }

    fn is_secured_when_bound(&self, binding: &Binding) -> bool {
        use Statement::{Chain, CopyOut, Delete, Insert, Query, Update};
        let uses_rows = matches!(
            binding.statement,
            Query { .. } | CopyOut { .. } | Insert(_) | Update(_) | Delete(_) | Chain { .. }
        );
        uses_rows && self.in_block() && self.past().is_none()
    }

    /// A statement to take the place of one that is outdated, with the columns that it has now. Its
    /// parameters keep their types, unless they are [open](Prepared::set_params_open).
    pub async fn bind_again(&mut self, outdated: &Prepared) -> Result<Arc<Prepared>> {
        if outdated.are_params_open() || outdated.params().is_empty() {
            return self.bind(&outdated.source).await;
        } else if outdated.has_stale_params() {
            let successor = self.bind(&outdated.source).await?;
            let fits = successor.params() == outdated.params();
            return fits.then_some(successor).ok_or_else(Prepared::outdated);
        }
        self.bind(&Source::new(outdated.source.parsed.clone(), outdated.params().to_vec())).await
    }

    /// Keeps one statement under a name. The empty name is replaced freely.
    pub async fn prepare(&mut self, name: &str, text: &str, declared: &[Type]) -> Result<()> {
        if name.is_empty() {
            self.close_statement(name);
        }
        let [source] = &*self.parse(text, declared).await? else {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        };
        if !name.is_empty() {
            self.worker.scripts().share(text, source);
        }
        self.keep(name, source).await
    }

    pub(super) async fn keep(&mut self, name: &str, source: &Arc<Source>) -> Result<()> {
        if self.statements.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        if self.statements.len() >= MAX_STATEMENTS {
            let message =
                format!("a session can keep at most {MAX_STATEMENTS} statements prepared");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let is_current = self.worker.stream().has_all_news();
        let mut statement = self.bind(source).await?;
        // Its types last as long as it does, so they must not be from before a migration that has returned.
        let keeps_params = !name.is_empty() && !statement.params().is_empty();
        let has_types = match self.pinned_catalog() {
            Some(_) => keeps_params,
            None => statement.columns().is_some() || !statement.params().is_empty(),
        };
        if !is_current && has_types && statement.last_binding().needs.names_a_relation() {
            self.start_clock();
            Box::pin(self.catch_up_for(&statement)).await?;
            statement = self.bind(source).await?;
        }
        if let LastBinding::Whole(binding) = statement.last_binding()
            && has_types
            && binding.followed.is_some()
            && Box::pin(self.await_schemas_of(&binding)).await
        {
            statement = self.bind(source).await?;
        }
        let latest = self.worker.stream().head().state.catalog.version();
        let is_behind = self.snapshot_catalog().map(|known| known.version() < latest);
        if keeps_params && is_behind == Some(true) {
            match Box::pin(self.with_latest_params(&statement)).await {
                Some(current) => statement = current,
                None => statement.mark_params_stale(),
            }
        } else if name.is_empty() && is_behind.is_some_and(|is_behind| is_behind || !is_current) {
            // It is nearly always meant for this transaction alone, and so takes the types of that one's schema.
            statement.mark_params_stale();
        }
        self.keep_as(name, statement).await
    }

    /// `statement` with the parameters that it would have by the latest schema, since it outlives its transaction.
    /// `None` if that transaction's older schema cannot take them.
    async fn with_latest_params(&mut self, statement: &Arc<Prepared>) -> Option<Arc<Prepared>> {
        let (known, source) = (self.snapshot_catalog()?.clone(), &statement.source);
        let latest = self.worker.stream().head().state.catalog.clone();
        let params = self.bind_source(source, &latest).await.ok()?.params.clone();
        let mut params = Vec::from_iter(params.into_iter().zip(statement.params()));
        if self.has_changed_catalog() {
            // The types that its own DDL has changed are newer still.
            let before = self.bind_source(source, &known).await.ok()?;
            let own = params.iter_mut().zip(&before.params).filter(|((_, own), old)| own != old);
            own.for_each(|((new, own), _)| new.clone_from(own));
        }
        if params.iter().all(|(new, own)| new == *own) {
            return Some(statement.clone());
        }
        let params = params.into_iter().map(|(new, _)| new).collect();
        self.bind(&Source::new(source.parsed.clone(), params)).await.ok()
    }

    /// Waits for every change of the schema that has completed, and as patiently as a run of `statement` would.
    async fn catch_up_for(&mut self, statement: &Prepared) -> Result<()> {
        if !statement.is_query() || statement.is_locking() || self.transaction.is_some() {
            return self.await_news_for_read().await;
        }
        let (guard, worker) = (self.guard.clone(), self.worker.clone());
        guard.run(async { worker.reach(self.prove(false).await?.position).await }).await.map(drop)
    }

    /// Keeps `statement` under `name`, in place of any other.
    pub async fn keep_as(&mut self, name: &str, statement: Arc<Prepared>) -> Result<()> {
        if !name.is_empty() {
            self.charge_for(&statement, name).await?;
            self.worker.scripts().watch(&statement);
            self.statements.insert(name.into(), statement);
        } else {
            self.keep_unnamed(statement);
        }
        Ok(())
    }

    /// Makes `statement` the unnamed one.
    pub fn keep_unnamed(&mut self, statement: Arc<Prepared>) {
        self.unnamed = match statement.uncounted_bytes() {
            ..=FREE_UNNAMED_BYTES => Unnamed::Free,
            _ => Unnamed::Uncounted,
        };
        self.statements.insert("".into(), statement);
    }

    /// Leases an unnamed statement that is kept while the session waits for its client. Without
    /// room it is shelved or forgotten, which matters only to a client that goes on to use it.
    pub(super) fn count_unnamed(&mut self) {
        if let Unnamed::Uncounted = self.unnamed {
            self.unnamed = Unnamed::Free;
            if self.statements.get("").is_some_and(|kept| self.bytes_to_keep(kept) > 0) {
                let shelved = self.statements.remove("").and_then(|kept| Shelved::of(&kept));
                self.worker.metrics().statements_shelved.inc_by(shelved.is_some().into());
                self.unnamed = shelved.map(Arc::new).map_or(Unnamed::Forgotten, Unnamed::Shelved);
            }
        }
    }

    /// Leases a statement that is or was the unnamed one. If there is no room, gives what its keeper must count.
    pub fn bytes_to_keep(&self, statement: &Prepared) -> usize {
        let (bytes, shares) = (statement.uncounted_bytes(), self.worker.shares());
        let budget = match bytes {
            ..=FREE_UNNAMED_BYTES => return 0,
            _ if bytes > LARGE_UNNAMED_BYTES => &shares.unnamed_statements,
            _ => &shares.small_unnamed_statements,
        };
        statement.charge(budget, "").map_or(bytes, |()| 0)
    }

    /// Whether the unnamed statement must be [restored](Self::restore_unnamed) before it is used.
    pub fn is_unnamed_shelved(&self) -> bool {
        matches!(self.unnamed, Unnamed::Shelved(_))
    }

    /// Prepares the unnamed statement again from its text, if there was no room to keep more than that.
    pub async fn restore_unnamed(&mut self) -> Result<()> {
        let Unnamed::Shelved(shelved) = &self.unnamed else { return Ok(()) };
        let Shelved { text, params, columns, zone } = &*shelved.clone();
        let mut source = self.parse(text, params).await?[0].clone();
        if zone.as_ref().is_some_and(|own| own != self.zone()) {
            source = Source::in_zone(source.parsed.clone(), params.clone(), zone.clone());
        }
        let statement = self.bind(&source).await?;
        if statement.columns() != columns.as_deref() || statement.params() != params {
            return Err(Prepared::outdated());
        }
        self.keep_unnamed(statement);
        Ok(())
    }

    /// A long text is mostly data, which a driver prepares, runs once and closes. So it waits for others.
    async fn charge_for(&mut self, statement: &Prepared, name: &str) -> Result<()> {
        let is_long = statement.source.parsed.text().len() > SHORT_TEXT_BYTES;
        let deadline = Instant::now() + if is_long { ROOM_PATIENCE } else { Duration::ZERO };
        let mut guard = None;
        loop {
            match statement.charge(self.worker.session_budget(), name) {
                Err(_) if Instant::now() < deadline => {}
                Err(_) if self.may_keep_for_free(statement, name) => return Ok(()),
                charged => return charged,
            }
            let pause = async {
                sleep(ROOM_POLL).await;
                Ok(())
            };
            Box::pin(guard.get_or_insert_with(|| self.fresh_guard()).run(pause)).await?;
        }
    }

    /// Some drivers prepare `COMMIT` and `ROLLBACK` under names, and could otherwise not end their transactions.
    fn may_keep_for_free(&self, statement: &Prepared, name: &str) -> bool {
        let is_end = |it: &Prepared| {
            matches!(
                it.binding.lock().statement,
                Statement::Commit { .. } | Statement::Rollback { .. }
            )
        };
        is_end(statement)
            && statement.text().len() + name.len() <= FREE_END_BYTES
            && self.statements.values().filter(|it| is_end(it) && it.uncounted_bytes() > 0).count()
                < FREE_ENDS
    }

    /// The statement that [`prepare`](Self::prepare) would make, if that takes no work.
    pub fn cached(&self, text: &str, declared: &[Type]) -> Option<Arc<Prepared>> {
        let [source] = &*self.worker.scripts().get(text, declared)? else { return None };
        let binding = source.bound_to(&self.catalog(), self.zone(), self.path())?;
        self.check_temporary_schema().ok()?;
        binding.needs.check(self.role(), &binding.catalog).ok()?;
        let columns = self.columns_of(&binding.statement).ok()?;
        Some(Prepared::new(source.clone(), binding, columns))
    }

    /// The statement kept under `name`.
    pub fn statement(&self, name: &str) -> Result<&Arc<Prepared>> {
        self.statements.get(name).ok_or_else(|| {
            if name.is_empty() && matches!(self.unnamed, Unnamed::Shelved(_) | Unnamed::Forgotten) {
                return too_many_prepared();
            }
            let message = format!("prepared statement \"{name}\" does not exist");
            Error::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
        })
    }

    /// The same, for a Bind or a Describe. A `FETCH` has the columns of whichever cursor has its name by then.
    pub fn statement_to_bind(&self, name: &str) -> Result<Arc<Prepared>> {
        let statement = self.statement(name)?;
        if !matches!(statement.binding.lock().statement, Statement::Fetch { .. }) {
            return Ok(statement.clone());
        }
        let binding = statement.last_binding();
        let columns = self.columns_of(&binding.statement)?;
        Ok(Prepared::new(statement.source.clone(), binding, columns))
    }

    /// As in PostgreSQL, a failed transaction describes only statements that return no rows.
    pub fn check_describable(&self, statement: &Prepared) -> Result<()> {
        statement.columns().map_or(Ok(()), |_| self.check_not_failed(&statement.source))
    }

    /// Forgets the statement kept under `name`, if there is one.
    pub fn close_statement(&mut self, name: &str) {
        self.statements.remove(name);
        if name.is_empty() {
            self.unnamed = Unnamed::Free;
        }
    }

    /// Forgets every statement that has a name.
    pub(super) fn close_statements(&mut self) {
        self.statements = HashMap::from_iter(self.statements.remove_entry(""));
    }

    /// The statement's binding for the catalog that the session sees now.
    pub(super) async fn current_binding(&mut self, statement: &Prepared) -> Result<Arc<Binding>> {
        self.note_start_of_binding();
        let binding = self.rebind(statement, &self.catalog()).await?;
        self.check_may_read_past(&binding)?;
        // A transaction keeps its catalog, but not what has been revoked since.
        if self.pinned_catalog().is_some() && binding.needs.names_a_relation() {
            self.confirm_allowed(binding.clone()).await?;
        } else if self.transaction.is_some() {
            self.check_still_allowed(&binding)?;
        }
        Ok(binding)
    }

    /// The binding that `statement` last ran by, or its current one if that has been released.
    pub(super) async fn whole_binding(&mut self, statement: &Prepared) -> Result<Arc<Binding>> {
        match statement.last_binding() {
            LastBinding::Whole(binding) => Ok(binding),
            LastBinding::Released(_) => self.current_binding(statement).await,
        }
    }

    /// The statement's binding for `catalog`.
    pub(super) async fn rebind(
        &mut self,
        statement: &Prepared,
        catalog: &Arc<Catalog>,
    ) -> Result<Arc<Binding>> {
        // It may have waited since its statement began.
        self.check_identity(&self.worker.stream().head().state.catalog)?;
        if let LastBinding::Whole(binding) = statement.last_binding()
            && binding.suits(catalog, self.zone(), self.path())
        {
            return Ok(binding);
        }
        // As in PostgreSQL, its literals stay the instants that they were when it was prepared.
        let zone = statement.zone_other_than(self.zone()).cloned();
        let own = |types: &[Type]| {
            Source::in_zone(statement.source.parsed.clone(), types.to_vec(), zone.clone())
        };
        let source =
            if zone.is_some() { own(&statement.source.declared) } else { statement.source.clone() };
        let binding = self.bind_source(&source, catalog).await?;
        if binding.params == statement.params() {
            return statement.rebind(binding);
        } else if statement.are_params_open() || statement.has_stale_params() {
            return Err(Prepared::outdated());
        }
        // Clients encode parameters for the types that they were told at first.
        statement.rebind(self.bind_source(&own(statement.params()), catalog).await?)
    }

    /// Every binding that the session runs has come through here or [`Self::cached`].
    pub(super) async fn bind_source(
        &mut self,
        source: &Arc<Source>,
        catalog: &Arc<Catalog>,
    ) -> Result<Arc<Binding>> {
        self.check_temporary_schema()?;
        self.note_standby();
        // To a role that is gone, names seem to be missing.
        let binding = self.bind_for_anyone(source, catalog).await.or_else(|error| {
            self.check_identity(&self.worker.stream().head().state.catalog).and(Err(error))
        })?;
        binding.needs.check(self.role(), catalog)?;
        self.check_upstream_settings(&binding)?;
        Ok(binding)
    }

    async fn bind_for_anyone(
        &mut self,
        source: &Arc<Source>,
        catalog: &Arc<Catalog>,
    ) -> Result<Arc<Binding>> {
        if let Some(binding) = source.bound_to(catalog, self.zone(), self.path()) {
            return Ok(binding);
        }
        self.worker
            .scripts()
            .release_old_catalogs(self.worker.stream().head().state.catalog.version());
        let (since, mut settings) = (self.worker.catalog_since(), self.visible_settings());
        settings.literal_zone.clone_from(&source.literal_zone);
        let bind = || {
            fuel::foresee(source.parsed.text().len() as u64 * BYTE_FUEL)?;
            source.bind(catalog.clone(), since, &settings)
        };
        let mut binding = blocking::if_long(bind).await?;
        let is_cached = self.worker.scripts().admits(source, binding.bytes);
        if !is_cached && binding.bytes > source.bytes {
            let lease = self.worker.session_budget().charge(binding.bytes);
            binding.outline.lease = Some(Arc::new(lease.map_err(|_| too_many_prepared())?));
        }
        if is_cached && binding.view_read.is_none() {
            binding.plans =
                Some(PlanCache::new(catalog, self.worker.session_budget(), binding.bytes));
        }
        let binding = Arc::new(binding);
        if is_cached {
            source.share(&binding);
        }
        Ok(binding)
    }

    pub(super) fn catalog(&self) -> Arc<Catalog> {
        let latest = || self.worker.stream().head().state.catalog.clone();
        match self.past() {
            Some(past) => past.catalog(&latest()),
            None => self.pinned_catalog().cloned().unwrap_or_else(latest),
        }
    }

    fn columns_of(&self, statement: &Statement) -> Result<Option<Vec<OutputColumn>>> {
        Ok(match statement {
            Statement::Show(name) => Some(show_columns(name.as_deref())),
            Statement::Fetch { name, returns_rows: true, .. } => {
                let cursor = self.portal(name).ok();
                cursor.map(|cursor| cursor.statement.columns().unwrap_or_default().to_vec())
            }
            Statement::Explain(.., format) => Some(explain::columns(*format)),
            Statement::Execute { name, .. } => self.statement(name)?.columns().map(<[_]>::to_vec),
            other => other.columns().map(<[_]>::to_vec),
        })
    }
}

/// Whether a later catalog might let the statement bind.
pub(crate) fn may_be_news(error: &Error) -> bool {
    matches!(
        error.code,
        SqlState::UNDEFINED_TABLE
            | SqlState::UNDEFINED_COLUMN
            | SqlState::UNDEFINED_OBJECT
            | SqlState::INVALID_SCHEMA_NAME
            // The label of an enum.
            | SqlState::INVALID_TEXT_REPRESENTATION
            | SqlState::INSUFFICIENT_PRIVILEGE
            | SqlState::INVALID_COLUMN_REFERENCE
            // The catalog has yet to be verified.
            | SqlState::CANNOT_CONNECT_NOW
    )
}
