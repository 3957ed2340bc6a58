//! The rules. An account's lock orders its events, so their ids tell the order of their commits, and each read must have
//! some first few of them.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

use super::Tally;
use super::generate::{ACCOUNTS, Role};
use super::send::{Record, Way};
use crate::history::Level;
use crate::history::connection::Connection;
use crate::history::reply::Reply;
use crate::pair::Row;

#[derive(Clone, Copy, PartialEq)]
struct Event {
    id: i64,
    writer: i64,
}

struct Judge<'a> {
    records: &'a [Record],
    /// Those of each account, by their ids.
    events: BTreeMap<usize, Vec<Event>>,
    level: Level,
    is_weir: bool,
}

fn number(row: &Row, column: usize) -> i64 {
    row[column].as_ref().map_or(0, |it| it.parse().expect("it is a number"))
}

pub fn judge(
    records: &[Record],
    owner: &mut Connection,
    level: Level,
    is_weir: bool,
) -> Result<Tally> {
    let (mut tally, mut broken) = (Tally::default(), BTreeMap::new());
    let mut judge = Judge { records, events: BTreeMap::new(), level, is_weir };
    for account in 1..=ACCOUNTS {
        let mut ordered_by = |column| -> Result<Vec<Event>> {
            let sql = format!(
                "SELECT id, writer FROM bank.events WHERE account = {account} ORDER BY {column}, id"
            );
            let event = |row: &Row| Event { id: number(row, 0), writer: number(row, 1) };
            Ok(owner.must(&sql)?.rows().iter().map(event).collect())
        };
        let events = ordered_by("id")?;
        if ordered_by("at")? != events {
            broken.insert("the events' times are in another order than their ids", String::new());
        }
        judge.events.insert(account, events);
        let stored =
            owner.must(&format!("SELECT deposits FROM bank.accounts WHERE id = {account}"))?;
        let deposits = judge.appenders(account).filter(|it| it.transaction.deposits).count();
        if number(stored.rows().first().context("an account is gone")?, 0) != deposits as i64 {
            broken
                .insert("an account does not have the deposits that were committed", String::new());
        }
    }
    for record in records {
        let (counts, name) = match record.error() {
            Some(code) => (&mut tally.errors, code.to_owned()),
            None => (&mut tally.committed, record.label()),
        };
        *counts.entry(name).or_default() += 1;
        for rule in [judge.check_outcome(record), judge.check_reads(record)] {
            _ = rule.map_err(|rule| broken.entry(rule).or_insert_with(|| record.to_string()));
        }
    }
    tally.failures = broken.into_iter().map(|(rule, record)| format!("{rule}\n{record}")).collect();
    Ok(tally)
}

fn rule(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(otherwise)
}

impl Judge<'_> {
    /// The transactions that have committed an event of `account`.
    fn appenders(&self, account: usize) -> impl Iterator<Item = &Record> {
        let is_its = move |it: &&Record| it.transaction.account == Some(account);
        self.records.iter().filter(is_its).filter(|it| it.error().is_none())
    }

    /// The places that the events of `record` have among those of its account.
    fn places(&self, record: &Record) -> Vec<usize> {
        let events = record.transaction.account.iter().flat_map(|account| &self.events[account]);
        let is_own = |event: &Event| event.writer == record.transaction.number as i64;
        events.enumerate().filter(|(_, event)| is_own(event)).map(|(place, _)| place).collect()
    }

    fn check_outcome(&self, record: &Record) -> Result<(), &'static str> {
        let statements = &record.transaction.statements;
        let expected =
            usize::from(record.error().is_none() && record.transaction.account.is_some());
        rule(
            self.places(record).len() == expected,
            "its event is missing, doubled or uncommitted",
        )?;
        let Some(code) = record.error() else {
            let is_complete = record.replies.len() == statements.len() && record.status == b'I';
            return rule(is_complete, "it was not answered in full");
        };
        let failed = record.replies.len() - 1;
        let mut timeouts = statements[..failed].iter().filter_map(|it| match it.role {
            Role::Timeout(is_set) => Some(is_set),
            _ => None,
        });
        let has_waited = matches!(record.way, Way::Steps | Way::Flushes);
        let is_allowed = match code {
            "55P03" => timeouts.next_back() == Some(true),
            "40001" => {
                self.level == Level::Serializable
                    && (!self.is_weir || has_waited || record.is_block)
            }
            "57P03" => self.is_weir,
            _ => false,
        };
        rule(is_allowed, "it got an error that it should not")?;
        // An error at a Flush may stand for the `COMMIT`, which has yet to be run.
        let is_left_open = record.is_block && failed + 1 < statements.len() && failed > 0;
        rule(!is_left_open || record.status == b'E', "an error did not leave its block failed")
    }

    fn check_reads(&self, record: &Record) -> Result<(), &'static str> {
        let Record { transaction, replies, sent, .. } = record;
        let (is_serializable, has_committed) =
            (self.level == Level::Serializable, record.error().is_none());
        let (mut has_locked, mut has_appended, mut first_counts) = (false, false, BTreeMap::new());
        for (nth, (statement, reply)) in transaction.statements.iter().zip(replies).enumerate() {
            has_locked |= statement.role == Role::Lock;
            has_appended |= statement.role == Role::Append;
            let (Role::Read { account, is_of_view }, Reply::Done { rows, .. }) =
                (statement.role, reply)
            else {
                continue;
            };
            let is_own = transaction.account == Some(account);
            // What a transaction has read beside its own event is known only if that has committed.
            if is_own && has_appended && !has_committed {
                continue;
            }
            let row = rows.first().ok_or("a read gave no row")?;
            let (count, last) = (number(row, 0) as usize, number(row, 1).max(0));
            let seen = self.events[&account].get(..count).ok_or("a read has too many events")?;
            let is_prefix = seen.last().map_or(0, |event| event.id) == last;
            rule(is_prefix, "a read has an event without all that have lower ids")?;

            let asked = sent[if is_serializable { 0 } else { nth }];
            let earlier = self.appenders(account).filter(|it| it.ended < asked);
            let has_all = earlier.flat_map(|it| self.places(it)).all(|place| place < count);
            rule(is_of_view || has_all, "a read of a table lacks an acknowledged write")?;

            let of_others = count - usize::from(is_own && has_appended && count > 0);
            if is_own && (has_locked || has_appended) && has_committed && !is_of_view {
                rule(
                    self.places(record) == [of_others],
                    "a lock's holder lacks the last one's write",
                )?;
            }
            // Weir may move a transaction to a later snapshot, but only where its earlier reads are the same.
            let first = *first_counts.entry(account).or_insert(of_others);
            rule(!is_serializable || first == of_others, "a transaction read at two snapshots")?;
        }
        Ok(())
    }
}
