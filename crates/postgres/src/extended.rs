//! The extended query protocol: Parse, Bind, Describe, Execute and Close.
//!
//! A read that hits in this worker's memory goes from Bind to CommandComplete without suspending or
//! allocating.

use std::sync::Arc;

use futures::FutureExt;
use weir_session::{Format, Formats, Outcome, Params, Portal, Prepared, Rows, Session};
use weir_types::datetime::Zone;
use weir_types::{Error, Result, Type, Value, blocking, fuel, utf8};

use crate::backend::Signal;
use crate::connection::Connection;
use crate::frontend::{BYTE_FUEL, Bind, Message, Target, check_formats, violation};
use crate::statement::{Ran, Request};
use crate::tentative::Tentative;

/// A block's Bind of a query, while nothing has followed but Describes. Its answer is held back, since the query may
/// yet fail to start, and some drivers read no further.
pub(crate) struct Unconfirmed {
    portal: String,
    /// Where the answer starts, among all the bytes of the connection.
    start: usize,
}

/// What the first bytes of a frame tell, even if it is never read whole or is not valid.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub tag: u8,
    /// Whether its first field is an empty name.
    pub is_unnamed: bool,
}

impl Header {
    pub(crate) fn of(input: &[u8]) -> Header {
        Header {
            tag: input.first().copied().unwrap_or_default(),
            is_unnamed: input.get(5) == Some(&0),
        }
    }
}

impl Connection {
    pub(crate) async fn parse(&mut self, name: &str, text: &str, type_oids: &[u32]) -> Result<()> {
        let types = parameter_types(type_oids)?;
        self.wire.meanwhile(self.session.prepare(name, text, &types)).await?;
        self.wire.note_trees(self.session.parsing_room());
        self.note_parsed(name);
        self.wire.output.signal(Signal::ParseComplete);
        self.tentative = Some(Box::new(Tentative::new(name)));
        Ok(())
    }

    pub(crate) async fn bind(&mut self, bind: &Bind<'_>, frame: &[u8]) -> Result<()> {
        let statement = self.session.statement_to_bind(bind.statement)?;
        if bind.portal.is_empty() {
            self.session.close_portal("");
        }
        let params = self.params_of(bind, &statement).await?;
        // Formats are checked against the columns, so without any there could be thousands.
        let formats = statement.columns().map_or(Formats::TEXT, |_| bind.result_formats.clone());
        if let Some(tentative) = &mut self.tentative {
            tentative.note_bind(bind, frame, &statement);
        }
        let is_blocks_query = self.session.in_block() && statement.is_query();
        self.session.open_portal(bind.portal, statement, (params, formats))?;
        if is_blocks_query {
            let (portal, start) = (bind.portal.to_owned(), self.wire.written());
            self.unconfirmed = Some(Unconfirmed { portal, start });
        }
        if !self.tentative.as_mut().is_some_and(|tentative| tentative.puts_off_bind()) {
            self.wire.output.signal(Signal::BindComplete);
        }
        Ok(())
    }

    /// Starts the portal of an [`Unconfirmed`] Bind, unless `next` runs it. An error takes the place of the Bind's answer.
    pub(crate) async fn confirm_bind(&mut self, next: &Message<'_>) -> Result<()> {
        let is_due = |_: &mut Unconfirmed| !matches!(next, Message::Describe(_));
        let Some(Unconfirmed { portal, start }) = self.unconfirmed.take_if(is_due) else {
            return Ok(());
        };
        if matches!(next, Message::Execute { portal: run, .. } if *run == portal) {
            return Ok(());
        }
        let started = Box::pin(self.start_portals_tentatively()).await;
        // A very long description cannot be held back.
        if started.is_err() && start >= self.wire.sent() {
            self.wire.take_back(start);
            self.tentative.iter_mut().for_each(|tentative| tentative.forget_bind());
        }
        started
    }

    pub(crate) async fn params_of(
        &mut self,
        bind: &Bind<'_>,
        statement: &Prepared,
    ) -> Result<Params> {
        let (budget, zone) = (self.session.budget(), self.session.zone());
        match decode_params(bind, statement, &self.session) {
            Some(params) => params,
            // An array or a number can be far larger than its text. Few are, and the rest need no lease.
            None => {
                let decode = || fuel::for_row(|| decode(bind, statement, zone));
                blocking::run(|| fuel::on_lease(budget, decode)).await?.0
            }
        }
    }

    pub(crate) fn describe(&mut self, target: Target) -> Result<()> {
        match target {
            Target::Statement(name) => {
                let statement = self.session.statement_to_bind(name)?;
                self.session.check_describable(&statement)?;
                self.describe_statement(&statement);
            }
            Target::Portal(name) => {
                let Portal { statement, formats, .. } = self.session.portal(name)?;
                self.session.check_describable(statement)?;
                self.describe_rows(&statement.clone(), &formats.clone());
            }
        }
        Ok(())
    }

    pub(crate) fn describe_statement(&mut self, statement: &Arc<Prepared>) {
        self.wire.output.describe_parameters(statement.params());
        self.describe_rows(statement, &Formats::TEXT);
    }

    pub(crate) fn close(&mut self, target: Target) {
        match target {
            Target::Statement(name) => {
                self.note_closed(name);
                self.session.close_statement(name);
            }
            Target::Portal(name) => self.session.close_portal(name),
        }
        self.wire.output.signal(Signal::CloseComplete);
    }

    pub(crate) async fn execute(&mut self, name: &str, max_rows: Option<usize>) -> Result<()> {
        if max_rows.is_some() && self.session.portal(name)?.statement.binding.lock().reads_data {
            self.catch_up_to_suspend().boxed().await?;
        }
        let mut portal = self.session.take_portal(name)?;
        self.session.read_in_parts(max_rows.filter(|_| portal.statement.is_any_query()));
        let rest = self.run_portal(name, &mut portal, max_rows).await;
        self.session.read_in_parts(None);
        self.session.put_back(name, portal, rest)
    }

    /// Sends up to `max_rows` of a portal, and gives the rest.
    async fn run_portal(
        &mut self,
        name: &str,
        portal: &mut Portal,
        max_rows: Option<usize>,
    ) -> Result<Option<Rows>> {
        let tentative = self.tentative.take();
        let resumed =
            self.session.resume_portal(name, portal, max_rows.unwrap_or(usize::MAX)).await?;
        let outcome = match resumed {
            Some(rows) => {
                tentative.iter().for_each(|tentative| self.settle(tentative, portal));
                Outcome::Rows(rows)
            }
            None if let Some(tentative) = tentative => {
                Box::pin(self.start_tentative(&tentative, portal)).await?
            }
            None => self.start_portal(portal).await?.or_outdated()?,
        };
        self.reply(Request::of(portal), outcome, max_rows).await
    }

    pub(crate) async fn start_portal(&mut self, portal: &mut Portal) -> Result<Ran> {
        match self.session.try_execute(&portal.statement, &portal.params, self.company_of_read()) {
            Some(rows) => Ok(Ran::Done(Outcome::Rows(rows))),
            None => Box::pin(self.start(Request::of(portal))).await,
        }
    }
}

/// The types that a Parse declares. Zero leaves one to be inferred.
pub(crate) fn parameter_types(oids: &[u32]) -> Result<Vec<Type>> {
    let declared = |&oid: &u32| match oid {
        0 => Ok(Type::Unknown),
        16_384.. => Ok(Type::from_oid(oid).unwrap_or_else(|| Type::of_user_oid(oid))),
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
    if let Some(int) = sole_integer(bind, statement) {
        return Some(Ok(Params::from_iter([Value::Int(int)])));
    }
    if let Err(refusal) = session.check_parameters(statement, texts_of(bind, statement)) {
        return Some(Err(refusal));
    }
    fuel::attempt(fuel::SLICE, || decode(bind, statement, session.zone()))
}

/// The parameters of a Bind that come as valid text, with their types.
fn texts_of<'a>(
    bind: &'a Bind,
    statement: &'a Prepared,
) -> impl Iterator<Item = (&'a Type, &'a str)> {
    let types = statement.params();
    bind.parameters().zip(types).enumerate().filter_map(|(index, (bytes, ty))| {
        check_formats(&bind.parameter_formats, types.len(), "").ok()?;
        let is_text = matches!(bind.parameter_formats.get(index), Format::Text);
        Some((ty, utf8(bytes.filter(|_| is_text)?).ok()?))
    })
}

/// The parameter of a Bind that suits its statement, if it has just one and that is a plain integer. Most keys are.
#[inline]
pub(crate) fn sole_integer(bind: &Bind, statement: &Prepared) -> Option<i64> {
    let ([ty], 1) = (statement.params(), bind.parameter_count) else { return None };
    check_formats(&bind.parameter_formats, 1, "").ok()?;
    check_formats(&bind.result_formats, statement.columns()?.len(), "").ok()?;
    let int = match (bind.parameters().next()??, bind.parameter_formats.get(0), ty) {
        (bytes, Format::Binary, Type::Int8) => i64::from_be_bytes(bytes.try_into().ok()?),
        (bytes, Format::Binary, Type::Int4) => i32::from_be_bytes(bytes.try_into().ok()?).into(),
        (text, Format::Text, Type::Int4 | Type::Int8) if (1..=18).contains(&text.len()) => {
            let add = |int, &byte: &u8| Some(10 * int + i64::from(char::from(byte).to_digit(10)?));
            text.iter().try_fold(0, add)?
        }
        _ => return None,
    };
    (matches!(ty, Type::Int8) || i32::try_from(int).is_ok()).then_some(int)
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
    check_formats(&bind.parameter_formats, types.len(), "parameters")?;
    if let Some(columns) = statement.columns() {
        check_formats(&bind.result_formats, columns.len(), "result columns")?;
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
