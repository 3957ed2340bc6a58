//! The extended query protocol: Parse, Bind, Describe, Execute and Close.
//!
//! A read that hits in this worker's memory goes from Bind to CommandComplete without suspending or
//! allocating.

use std::sync::Arc;

use smallvec::SmallVec;
use weir_types::datetime::Zone;
use weir_types::{Error, HashMap, Lease, Result, SqlState, Type, Value, aside, fuel, utf8};
use weir_worker::{Outcome, Prepared, Rows, Session, TransactionStatus};

use crate::backend::Signal;
use crate::connection::{Connection, Request};
use crate::frontend::{BYTE_FUEL, Bind, Format, Formats, Target, violation};

/// How many named portals a transaction may have open.
const MAX_PORTALS: usize = 1024;
/// About what a portal takes, apart from its name, its parameters and its statement.
const PORTAL_BYTES: usize = 2 << 10;
/// Parameters of up to this size are not worth a lease, unless their portal has a name.
const FREE_PARAMETER_BYTES: usize = 16 << 10;

pub(crate) type Params = SmallVec<[Value; 4]>;

/// A statement with its parameters, and how far it has run.
struct Portal {
    statement: Arc<Prepared>,
    params: Params,
    formats: Formats,
    progress: Progress,
    /// A named portal has one from the start, and the unnamed one while it is left waiting.
    lease: Option<Lease>,
}

enum Progress {
    Unstarted,
    Suspended(Box<Rows>),
    Finished,
    /// There was no room to keep its parameters.
    Refused(Error),
}

/// A connection's portals. They last until the end of their transaction.
#[derive(Default)]
pub(crate) struct Portals {
    unnamed: Option<Portal>,
    named: HashMap<String, Portal>,
}

impl Portals {
    fn get(&self, name: &str) -> Result<&Portal> {
        let portal = if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) };
        portal.ok_or_else(|| no_such_portal(name))
    }

    fn take(&mut self, name: &str) -> Option<Portal> {
        if name.is_empty() { self.unnamed.take() } else { self.named.remove(name) }
    }

    fn put(&mut self, name: &str, portal: Portal) -> Result<()> {
        if name.is_empty() {
            self.unnamed = Some(portal);
        } else if self.named.contains_key(name) {
            let message = format!("cursor \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_CURSOR, message));
        } else if self.named.len() >= MAX_PORTALS {
            let message = format!("a transaction can have at most {MAX_PORTALS} portals open");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        } else {
            self.named.insert(name.to_owned(), portal);
        }
        Ok(())
    }

    /// Charges for the unnamed portal's parameters, before a wait for the client. Until then they are
    /// covered by the room that their message was given.
    pub(crate) fn count_unnamed(&mut self, session: &Session) {
        let Some(portal @ Portal { lease: None, .. }) = &mut self.unnamed else { return };
        let bytes = weight(&portal.params);
        if bytes > FREE_PARAMETER_BYTES {
            match session.budget().charge(bytes) {
                Ok(lease) => portal.lease = Some(lease),
                Err(error) => {
                    (portal.params, portal.progress) = (Params::new(), Progress::Refused(error))
                }
            }
        }
    }

    /// Drops them all unless their transaction goes on.
    pub(crate) fn expire(&mut self, status: TransactionStatus) {
        if status != TransactionStatus::Open {
            self.unnamed = None;
            self.named.clear();
        }
    }
}

fn weight(params: &[Value]) -> usize {
    size_of_val(params) + params.iter().map(Value::heap_size).sum::<usize>()
}

fn no_such_portal(name: &str) -> Error {
    Error::new(SqlState::INVALID_CURSOR_NAME, format!("portal \"{name}\" does not exist"))
}

impl Connection {
    pub(crate) async fn parse(&mut self, name: &str, text: &str, type_oids: &[u32]) -> Result<()> {
        let types = parameter_types(type_oids)?;
        self.wire.meanwhile(self.session.prepare(name, text, &types)).await?;
        self.wire.output.signal(Signal::ParseComplete);
        Ok(())
    }

    pub(crate) async fn bind(&mut self, bind: &Bind<'_>) -> Result<()> {
        let statement = self.session.statement(bind.statement)?.clone();
        if bind.portal.is_empty() {
            self.portals.unnamed = None;
        }
        let (budget, zone) = (self.session.budget(), self.session.zone());
        let params = match decode_params(bind, &statement, &self.session) {
            Some(params) => params?,
            // An array or a number can be far larger than its text. Few are, and the rest need no lease.
            None => {
                let decode = || fuel::for_row(|| decode(bind, &statement, zone));
                aside::run(|| fuel::on_lease(budget, decode)).await?.0?
            }
        };
        // A named portal can outlive the unnamed statement that it was made from.
        let bytes =
            || PORTAL_BYTES + bind.portal.len() + statement.uncounted_bytes() + weight(&params);
        let charge = || self.session.budget().charge(bytes());
        let lease = (!bind.portal.is_empty()).then(charge).transpose()?;
        // Formats are checked against the columns, so without any there could be thousands.
        let formats = statement.columns().map_or(Formats::TEXT, |_| bind.result_formats.clone());
        let portal = Portal { statement, params, formats, progress: Progress::Unstarted, lease };
        self.portals.put(bind.portal, portal)?;
        self.wire.output.signal(Signal::BindComplete);
        Ok(())
    }

    pub(crate) fn describe(&mut self, target: Target) -> Result<()> {
        match target {
            Target::Statement(name) => {
                let statement = self.session.statement(name)?;
                self.wire.output.describe_parameters(statement.params());
                self.wire.output.describe_rows(statement.columns(), &Formats::TEXT);
            }
            // To PostgreSQL a cursor is a portal, and drivers learn its columns this way.
            Target::Portal(name) if let Ok(columns) = self.session.cursor_columns(name) => {
                self.wire.output.describe_rows(Some(columns), &Formats::TEXT);
            }
            Target::Portal(name) => {
                let portal = self.portals.get(name)?;
                self.wire.output.describe_rows(portal.statement.columns(), &portal.formats);
            }
        }
        Ok(())
    }

    pub(crate) fn close(&mut self, target: Target) {
        match target {
            Target::Statement(name) => {
                self.transcript.note_close();
                self.session.close_statement(name);
            }
            Target::Portal(name) => drop(self.portals.take(name)),
        }
        self.wire.output.signal(Signal::CloseComplete);
    }

    pub(crate) async fn execute(&mut self, name: &str, max_rows: Option<usize>) -> Result<()> {
        let mut portal = self.portals.take(name).ok_or_else(|| no_such_portal(name))?;
        // A write that holds no memory can wait for its turn for as long as that takes.
        portal.lease.take_if(|_| name.is_empty());
        let Portal { statement, params, formats, progress, .. } = &mut portal;
        let request = Request { statement, params, formats };
        let outcome = match std::mem::replace(progress, Progress::Finished) {
            Progress::Unstarted => {
                match self.session.try_execute(statement, params, self.company_of_read()) {
                    Some(rows) => Outcome::Rows(rows),
                    None => Box::pin(self.start(request)).await?,
                }
            }
            Progress::Refused(error) => return Err(error),
            Progress::Suspended(rows) => Outcome::Rows(*rows),
            Progress::Finished if statement.is_query() => Outcome::Rows(Rows::selected([])),
            Progress::Finished => {
                let message = format!("portal \"{name}\" cannot be run");
                return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
        };
        if let Some(mut rest) = self.reply(request, outcome, max_rows).await? {
            self.session.keep_open(&mut rest, 0)?;
            portal.progress = Progress::Suspended(Box::new(rest));
        }
        self.portals.put(name, portal)
    }
}

/// The types that a Parse declares. Zero leaves one to be inferred.
pub(crate) fn parameter_types(oids: &[u32]) -> Result<Vec<Type>> {
    let declared = |&oid: &u32| match oid {
        0 => Ok(Type::Unknown),
        _ => Type::from_oid(oid)
            .ok_or_else(|| Error::unsupported(format_args!("the type with oid {oid}"))),
    };
    oids.iter().map(declared).collect()
}

/// A Bind's parameters, unless they are too long or costly to decode in place.
pub(crate) fn decode_params(
    bind: &Bind,
    statement: &Prepared,
    session: &Session,
) -> Option<Result<Params>> {
    fuel::attempt(fuel::SLICE, || decode(bind, statement, session.zone()))
}

/// A Bind's parameters, once it is found to suit its statement.
fn decode(bind: &Bind, statement: &Prepared, zone: &Zone) -> Result<Params> {
    let types = statement.params();
    if bind.parameter_count != types.len() {
        return Err(violation(format!(
            "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
            bind.parameter_count,
            bind.statement,
            types.len()
        )));
    }
    bind.parameter_formats.check(types.len(), "parameters")?;
    if let Some(columns) = statement.columns() {
        bind.result_formats.check(columns.len(), "result columns")?;
    }
    let (mut params, mut held) = (Params::new(), 0);
    for (index, (bytes, ty)) in bind.parameters().zip(types).enumerate() {
        fuel::foresee(bytes.map_or(0, <[u8]>::len) as u64 * BYTE_FUEL)?;
        let value = match (bytes, bind.parameter_formats.get(index)) {
            (None, _) => Value::Null,
            (Some(bytes), Format::Text) => Value::parse_text_in(ty, utf8(bytes)?, zone)?,
            (Some(bytes), Format::Binary) => Value::parse_binary(ty, bytes)?,
        };
        held += value.heap_size();
        fuel::hold(held).and(fuel::spend(0))?;
        params.push(value);
    }
    Ok(params)
}
