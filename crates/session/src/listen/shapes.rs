//! A watched query without its keys. All its watches share one plan, which follows the catalog by itself.

use std::sync::Arc;

use tokio::sync::{Mutex, Semaphore};
use weir_log::Step;
use weir_plan::SearchPath;
use weir_sql::{Environment, Statement};
use weir_txn::followed::FollowedTables;
use weir_txn::statement::{Binding, Source};
use weir_types::datetime::Zone;
use weir_types::{Budget, Error, Lease, Result, Type, Value, blocking};
use weir_views::ViewQuery;

use super::delta::Encoder;
use super::limits::FILLS_FOR_A_SHAPE;
use crate::configure::VisibleSettings;
use crate::literals;

pub struct Shape {
    source: Arc<Source>,
    /// Those of the session that made it. Any that shares it has the same role, search path and zone.
    settings: VisibleSettings,
    zone: Zone,
    /// Whether it means the same whatever the other settings are.
    is_shared: bool,
    planned: Mutex<Arc<Planned>>,
    /// So that a costly shape delays no other.
    pub fills: Semaphore,
    _lease: Lease,
}

/// A shape in one catalog.
pub struct Planned {
    pub number: u32,
    pub query: Arc<ViewQuery>,
    params: Vec<Type>,
    pub encoder: Encoder,
    followed: Option<Arc<FollowedTables>>,
}

impl Planned {
    fn of(binding: &Arc<Binding>, zone: &Zone) -> Result<Planned> {
        let binding = binding.form(true);
        let (Statement::Query { query, locking: false, .. }, Some(read)) =
            (&binding.statement, binding.view_read.as_ref().filter(|it| !it.program.reads_clock()))
        else {
            return Err(Error::unsupported("a watch of this statement").with_hint(
                "It must be a SELECT of tables or views that takes no locks, and whose answer changes \
                 only with their rows or with a view's window of time.",
            ));
        };
        let encoder = Encoder::new(&query.columns, zone)?;
        Ok(Planned {
            number: 0,
            query: read.clone(),
            params: binding.params.clone(),
            encoder,
            followed: binding.followed.clone(),
        })
    }

    /// Fails unless each table that follows an upstream can be read at `step`. With `57P03`, it soon can.
    pub fn check_readable(&self, step: &Step) -> Result<()> {
        self.followed.as_ref().map_or(Ok(()), |tables| tables.check(step))
    }

    /// Whether every answer of `earlier` that is still true is this one's too.
    fn continues(&self, earlier: &Planned) -> bool {
        (&self.params, &self.encoder) == (&earlier.params, &earlier.encoder)
            && self.query.program.is_named_like(&earlier.query.program)
    }
}

impl Shape {
    pub fn new(
        source: Arc<Source>,
        binding: &Arc<Binding>,
        (settings, zone): (VisibleSettings, Zone),
        budget: &Budget,
    ) -> Result<Shape> {
        Ok(Shape {
            planned: Mutex::new(Arc::new(Planned::of(binding, &zone)?)),
            is_shared: binding.suits(&binding.catalog, &zone, binding.path()),
            fills: Semaphore::new(FILLS_FOR_A_SHAPE),
            _lease: budget.charge(source.bytes + binding.bytes)?,
            source,
            settings,
            zone,
        })
    }

    pub fn text(&self) -> &str {
        self.source.parsed.text()
    }

    /// Whether a session may use it for a `source` with the same text.
    pub fn suits(&self, source: &Source, zone: &Zone, path: &SearchPath) -> bool {
        self.is_shared
            && self.source.declared == source.declared
            && (&self.zone, &self.settings.path()) == (zone, path)
    }

    /// Its plan at `step`, if its role may still run it. A plan that [continues](Planned::continues) the last keeps
    /// that one's number.
    pub async fn at(&self, step: &Step) -> Result<Arc<Planned>> {
        let (mut planned, catalog) = (self.planned.lock().await, &step.state.catalog);
        if !Arc::ptr_eq(planned.query.program.catalog(), catalog) {
            let bind = || self.source.bind(catalog.clone(), step.position, &self.settings);
            let binding = Arc::new(blocking::if_long(bind).await?);
            binding.needs.check(binding.path().role, catalog)?;
            let mut next = Planned::of(&binding, &self.zone)?;
            next.number = planned.number + u32::from(!next.continues(&planned));
            *planned = Arc::new(next);
        }
        Ok(planned.clone())
    }

    /// The keys that were lifted out of `text`, as `planned` takes them.
    pub fn keys(&self, text: &str, planned: &Planned) -> Result<Vec<Value>> {
        let literals = literals::lift(text).unwrap_or_default().literals;
        let typed = planned.params.iter().zip(literals);
        typed.map(|(ty, literal)| Value::parse_text_in(ty, literal, &self.zone)).collect()
    }
}
