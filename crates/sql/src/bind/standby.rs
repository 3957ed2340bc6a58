//! The functions by which drivers and monitors tell a standby from a primary, and how far either has come.
//!
//! Weir lacks the type `pg_lsn`. A position is text that is marked as [such a type's](super::foreign), so that it is never
//! compared as text. `pg_wal_lsn_diff` compares two.

use std::sync::Arc;

use weir_expr::{CastContext, Expr, Typed};
use weir_plan::{Column, Foreign};
use weir_types::{Error, Result, SqlState, Type, Value};

use super::Binder;
use super::collation::Collation;
use super::introspect::internal;
use crate::ast::bail;

pub(super) const LSN: &str = "pg_lsn";
pub(super) const FUNCTIONS: [&str; 10] = [
    LSN,
    "pg_current_wal_flush_lsn",
    "pg_current_wal_insert_lsn",
    "pg_current_wal_lsn",
    "pg_is_in_recovery",
    "pg_is_wal_replay_paused",
    "pg_last_wal_receive_lsn",
    "pg_last_wal_replay_lsn",
    "pg_last_xact_replay_timestamp",
    "pg_wal_lsn_diff",
];

/// Whether a session's database follows an upstream.
#[derive(Clone, Copy)]
pub enum Recovery {
    /// It does not, and Weir's own log has reached this position.
    Primary(u64),
    /// It does.
    Standby {
        /// How far it has applied the upstream's log, unless it has several upstreams or has yet to begin.
        lsn: Option<u64>,
        /// It has all that was committed by this time.
        time: Option<i64>,
    },
}

impl Binder<'_> {
    /// A call of one of the [`FUNCTIONS`].
    pub(super) fn standby_function(&mut self, name: &str, args: Vec<Typed>) -> Result<Typed> {
        let are_texts = args.iter().all(|(_, ty)| ty.is_string() || *ty == Type::Unknown);
        let arity =
            [(LSN, 1), ("pg_wal_lsn_diff", 2)].iter().find(|it| it.0 == name).map_or(0, |it| it.1);
        if args.len() != arity || !are_texts {
            bail!(UNDEFINED_FUNCTION, "function {name} does not take these arguments");
        }
        let recovery = self.session()?.recovery();
        let mut texts = Vec::new();
        for arg in args {
            texts.push(self.cast(arg, &Type::Text, CastContext::Implicit)?);
        }
        let fail =
            |message| Expr::Fail(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        let (is_standby, lsn, time) = match recovery {
            Recovery::Primary(position) => (false, Some(position), None),
            Recovery::Standby { lsn, time } => (true, lsn, time),
        };
        let position = match name {
            "pg_is_in_recovery" => return Ok((Expr::literal(is_standby), Type::Bool)),
            "pg_is_wal_replay_paused" if is_standby => return Ok((Expr::FALSE, Type::Bool)),
            "pg_is_wal_replay_paused" => {
                return Ok((fail("recovery is not in progress"), Type::Bool));
            }
            "pg_last_xact_replay_timestamp" => {
                return Ok((Expr::literal(time.map(Value::Timestamp)), Type::TimestampTz));
            }
            "pg_wal_lsn_diff" => {
                let number = |text| (internal("lsn number(text)", [text]), Type::Numeric(None));
                return self.resolver.operator("-", texts.into_iter().map(number).collect());
            }
            LSN => match texts[0].as_literal() {
                Some(text) => text.as_str().map(weir_expr::parse_lsn).transpose()?,
                None => return Err(Error::unsupported("pg_lsn of other than a constant")),
            },
            _ if name.starts_with("pg_last") => lsn.filter(|_| is_standby),
            _ if is_standby => return Ok((fail("recovery is in progress"), Type::Text)),
            _ => lsn,
        };
        let foreign = Some(Arc::new(Foreign::Type { is_composite: false, name: LSN.to_owned() }));
        self.meet(
            &Collation::of_column(&Column { foreign, ..Column::hidden(Type::Text) }),
            &Type::Text,
        );
        let text = position.map(|it| format!("{:X}/{:X}", it >> 32, it as u32));
        Ok((Expr::literal(text), Type::Text))
    }
}
