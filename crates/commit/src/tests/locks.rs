//! Runs the transcripts in `tests/locks/`. The first of them explains the commands.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use weir_cluster::{LockHolder, LockOwner, Stamp};
use weir_net::Address;
use weir_plan::LockStrength;

use super::*;
use crate::locks::*;

/// A session, on a worker of its own.
#[derive(Default)]
struct Client {
    /// Counts its leases, and then what the present one has carried.
    lease: u64,
    sent: u64,
    received: u64,
    stamp: Stamp,
    serial: u64,
    transaction: u64,
    snapshot: Option<Position>,
    asked: Vec<Lock>,
    held: Vec<Held>,
    is_silent: bool,
}

struct Script {
    log: Log,
    clients: BTreeMap<char, Client>,
}

const ROWS: std::ops::Range<i64> = 0..10;

fn owner(name: char) -> LockOwner {
    LockOwner { pid: name as i32, id: CommitRequestId { origin: name as u64, sequence: 0 } }
}

fn name(pid: i32) -> char {
    char::from(pid as u8)
}

fn words(command: &goldenscript::Command) -> Vec<&str> {
    let words = command.args.iter().filter_map(|argument| match argument {
        goldenscript::Argument::Positional(word) => Some(word.as_str()),
        _ => None,
    });
    words.collect()
}

impl Script {
    fn resource(&self, row: Option<i64>) -> Resource {
        let index = self.log.state.catalog.index(OTHER_PRIMARY).unwrap();
        row.map_or(Resource::table(OTHER), |row| Resource::key(index, &Key::of([Value::Int(row)])))
    }

    fn describe(&self, lock: &Lock) -> String {
        let row = ROWS.into_iter().find(|&row| self.resource(Some(row)) == lock.resource);
        row.map_or("the table".to_owned(), |row| format!("row {row}"))
    }

    /// Makes one call, and describes the outcomes that it brings.
    fn call(&mut self, who: char, actions: Vec<Action>) -> String {
        let client = self.clients.get_mut(&who).unwrap();
        let (worker, transaction) = (Address::from(who.to_string()), client.transaction);
        let lease = CommitRequestId { origin: who as u64, sequence: client.lease };
        let operation = |action| Operation { owner: owner(who), transaction, action };
        let operations = Vec::from_iter(actions.into_iter().map(operation));
        let Client { sent, received, .. } = *client;
        client.sent += operations.len() as u64;
        let opens = sent == 0 && !operations.is_empty();
        let is_reclaiming = false;
        let call = LockCall {
            worker: worker.clone(),
            lease,
            opens,
            sent,
            operations,
            received,
            is_reclaiming,
        };
        // Every call arrives twice.
        for call in [call.clone(), call] {
            self.log.checker.receive(&self.log.history, call);
        }
        if self.log.checker.needs_entry() {
            self.log.propose(&[]);
            self.log.commit();
        }
        self.log.checker.resume_locks(&self.log.history);
        let reply = self.log.checker.reply(&self.log.history, &worker, lease);
        let Some(renewal) = reply.renewal else { return String::new() };
        self.clients.get_mut(&who).unwrap().stamp = reply.stamp;
        let outcomes = renewal.outcomes.into_iter();
        outcomes.map(|(.., outcome)| format!("{who} {}\n", self.learn(who, outcome))).collect()
    }

    fn learn(&mut self, who: char, outcome: Outcome) -> String {
        let client = self.clients.get_mut(&who).unwrap();
        client.received += 1;
        match outcome {
            Outcome::Granted(Grant { changed, floor, taken, .. }) => {
                let mut locks = std::mem::take(&mut client.asked);
                if !taken.is_empty() {
                    locks = taken.into_iter().map(|at| locks[at]).collect();
                }
                let (serial, since) = (client.serial, changed.or(client.snapshot));
                client.held.extend(locks.iter().map(|&lock| Held { lock, serial, since }));
                let remark = match changed {
                    Some(_) => ", and must run again",
                    None if floor > client.snapshot.unwrap() && !locks[0].purpose.is_brief() => {
                        ", and must see the last holder's commit"
                    }
                    None => "",
                };
                let locks = Vec::from_iter(locks.iter().map(|lock| self.describe(lock)));
                format!("has {}{remark}", locks.join(" and "))
            }
            Outcome::Busy(lock) => format!("finds {} locked", self.describe(&lock)),
            Outcome::Deadlock(pids) => {
                format!("is in the deadlock {:?}", Vec::from_iter(pids.into_iter().map(name)))
            }
            Outcome::Lost => "has lost its locks".to_owned(),
            Outcome::Waits(edges) => {
                let edges = edges.into_iter().map(|(a, b)| format!("{} for {}", name(a), name(b)));
                format!("sees waiting: {}", Vec::from_iter(edges).join(", "))
            }
            other => format!("{other:?}"),
        }
    }

    fn ask(&mut self, who: char, request: Request) -> String {
        let client = self.clients.get_mut(&who).unwrap();
        client.serial += 1;
        let ask = Action::Ask(client.serial, request);
        let out = self.call(who, vec![ask]);
        if out.is_empty() { format!("{who} waits\n") } else { out }
    }

    fn lock(&mut self, who: char, rows: &[i64], has: impl Fn(&str) -> bool) -> String {
        let strengths = ["key-share", "share", "no-key"].into_iter().zip(LockStrength::ALL);
        let strength = strengths.into_iter().find(|it| has(it.0)).map(|it| it.1);
        let purposes = [
            ("to-write", Purpose::Write),
            ("to-read", Purpose::Read),
            ("for-a-turn", Purpose::Turn),
            ("for-session", Purpose::Session),
        ];
        let purpose = purposes.into_iter().find(|it| has(it.0)).map(|it| it.1);
        let lock = |row| Lock {
            resource: self.resource(row),
            strength: strength.unwrap_or(LockStrength::Update),
            purpose: purpose.unwrap_or(Purpose::Transaction),
        };
        let resources = rows.iter().copied().map(Some).chain(has("table").then_some(None));
        let locks = Vec::from_iter(resources.map(lock));
        let on_conflict = match (has("nowait"), has("skip")) {
            (true, _) => OnConflict::Fail,
            (_, true) => OnConflict::Skip { width: 1, count: 1 },
            _ => OnConflict::Wait,
        };
        let client = self.clients.get_mut(&who).unwrap();
        client.asked.clone_from(&locks);
        let snapshot = *client.snapshot.get_or_insert(self.log.history.last());
        let reads = rows.iter().map(|&row| key(OTHER_PRIMARY, &[row])).collect();
        let term = Duration::from_secs(2);
        self.ask(who, Request::Acquire(Acquire { locks, on_conflict, snapshot, reads, term }))
    }

    fn commit(&mut self, who: char, rows: &[i64], words: &[&str]) -> String {
        let change = |&id: &i64| Change {
            table: OTHER,
            before: Some(row([id, 0, 0])),
            after: (!words.contains(&"deletes")).then(|| row([id, 0, 1])),
        };
        let reads = rows.iter().map(|&row| key(OTHER_PRIMARY, &[row])).collect();
        let mut commit_request = self.log.begin(reads, rows.iter().map(change).collect());
        let client = self.clients.get_mut(&who).unwrap();
        let has_locks = client.held.iter().any(|held| !held.lock.purpose.is_brief());
        let (owner, transaction) = (owner(who), client.transaction);
        commit_request.holder = Some(LockHolder { owner, transaction, has_locks, ends: true });
        commit_request.snapshot = client.snapshot.unwrap_or(commit_request.snapshot);
        let Log { checker, history, time, uncommitted, .. } = &mut self.log;
        let envelope = Envelope::new(&commit_request, history.last());
        let (proposal, mut verdicts) = checker.propose(history, [envelope], *time, Position(0));
        uncommitted.push(proposal);
        if words.contains(&"uncommitted") && matches!(verdicts[0], Some(Ok(_))) {
            return format!("{who} has its commit proposed\n");
        }
        self.log.commit();
        match verdicts.remove(0).unwrap() {
            Ok(_) => {
                (client.held, client.snapshot) = Default::default();
                client.transaction += 1;
                format!("{who} commits\n")
            }
            Err(Refusal::Locked(locks)) => {
                format!("{who} is refused: {} is locked\n", self.describe(&locks[0]))
            }
            Err(Refusal::Deferred) => format!("{who} is deferred\n"),
            Err(refusal) => format!("{who} is refused: {}\n", Error::from(refusal).message),
        }
    }

    fn act(&mut self, who: char, command: &goldenscript::Command) -> String {
        let words = words(command);
        let rows = Vec::from_iter(words.iter().filter_map(|word| word.parse().ok()));
        let client = self.clients.entry(who).or_default();
        match words[0] {
            "reads" => {
                client.snapshot = Some(self.log.history.last());
                String::new()
            }
            "locks" => self.lock(who, &rows, |word| words.contains(&word)),
            "updates" | "deletes" => self.commit(who, &rows, &words),
            "looks" => self.ask(who, Request::Waits),
            "cancels" => {
                let release = Action::Release(Release::Request(client.serial));
                self.call(who, vec![release])
            }
            "rolls-back" => {
                (client.held, client.snapshot) = Default::default();
                client.transaction += 1;
                self.call(who, vec![Action::Release(Release::After(0))])
            }
            "falls-silent" => {
                client.is_silent = true;
                String::new()
            }
            "reclaims" => {
                (client.lease, client.sent, client.received) = (client.lease + 1, 0, 0);
                client.is_silent = false;
                let claim = Action::Reclaim(client.stamp, client.held.clone());
                self.call(who, vec![claim])
            }
            "stops" => {
                *client = Client { lease: client.lease + 1, is_silent: true, ..Client::default() };
                self.call(who, vec![Action::Release(Release::All)])
            }
            other => panic!("nobody {other}"),
        }
    }

    /// Has every worker that is not silent poll.
    fn poll(&mut self) -> String {
        let polling = self.clients.iter().filter(|(_, client)| !client.is_silent);
        let names = Vec::from_iter(polling.map(|(&name, _)| name));
        names.into_iter().map(|name| self.call(name, Vec::new())).collect()
    }
}

impl goldenscript::Runner for Script {
    type Command = goldenscript::Command;

    fn run(
        &mut self,
        command: &goldenscript::Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn std::error::Error>> {
        let mut out = String::new();
        match command.name.as_str() {
            "wait" => {
                for _ in 0..words(command)[0].trim_end_matches('s').parse()? {
                    self.log.idle(1);
                    out += &self.poll();
                }
            }
            "elect" => {
                self.log.fail_over();
                self.log.checker.stop_awaiting(|worker, _| {
                    let client = &self.clients[&worker.to_string().parse().unwrap()];
                    client.held.is_empty() && !client.is_silent
                });
            }
            "write-another-table" => {
                let change = Change { table: VOTES, before: None, after: Some(row([1, 1, 1])) };
                self.log.write(vec![change]);
            }
            who => out = self.act(who.parse()?, command),
        }
        write!(out, "{}", self.poll())?;
        Ok(out)
    }
}

/// A cluster that is being upgraded notes no holders in its log, so a new leader waits for every member.
#[test]
fn failures_before_format_3() {
    let mut script = Script { log: Log::new(1 << 20), clients: BTreeMap::new() };
    assert!(script.log.state.format < weir_format::Version(3));
    for (id, name) in (0..).map(weir_cluster::WorkerId).zip('a'..='d') {
        let adjustments =
            vec![Adjustment::Join(name.to_string().into(), String::new()), Adjustment::Up(id)];
        let base = script.log.state.placement.version;
        script.log.command(Command::Adjust { base, adjustments });
        script.clients.insert(name, Client::default());
    }
    goldenscript::run(&mut script, "tests/locks/failures-before-format-3").unwrap();
}

#[test]
fn transcripts() {
    for name in ["1-queues", "2-deadlocks", "3-autocommit", "4-failures", "5-handovers", "6-turns"]
    {
        let mut script = Script { log: Log::new(1 << 20), clients: BTreeMap::new() };
        let (base, to) = (script.log.state.placement.version, weir_format::Version::NEWEST);
        // Only a new leader reads the notes of the later format, whose entries would clutter the other transcripts.
        if matches!(name, "4-failures" | "5-handovers") {
            script.log.command(Command::RaiseFormat { base, to });
        }
        goldenscript::run(&mut script, format!("tests/locks/{name}")).unwrap();
    }
}
