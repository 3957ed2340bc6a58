//! Plays the transcripts in `tests/drains` on the real tables, rounds and log state, with no network and no clock.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use weir_cluster::{ClusterState, Command, CommitRequestId, LockRequest, WorkerId};
use weir_plan::{LockMode, ObjectId, Relations};
use weir_types::{Position, TableId};

use super::rounds::Round;
use super::table::{AwaitDrained, LockTable};

/// A transaction is named by a letter and the number of its worker, and a table by a letter.
#[derive(Default)]
struct Script {
    state: ClusterState,
    position: Position,
    workers: [LockTable; 3],
    /// The weak locks that transactions are waiting for.
    held_back: BTreeMap<String, Relations>,
    drains: BTreeMap<String, Round>,
}

fn id_of(name: &str) -> CommitRequestId {
    CommitRequestId { origin: name[1..].parse().unwrap(), sequence: name.as_bytes()[0].into() }
}

fn tables(command: &goldenscript::Command, mode: LockMode) -> Relations {
    let tables = command.args.iter().map(|argument| match argument {
        goldenscript::Argument::Positional(name) => TableId(name.as_bytes()[0].into()),
        _ => panic!("expected a table"),
    });
    tables.map(|id| (ObjectId::Table(id), mode)).collect()
}

impl Script {
    fn table(&self, name: &str) -> &LockTable {
        &self.workers[id_of(name).origin as usize]
    }

    fn try_share(&self, name: &str, wanted: &Relations) -> bool {
        let head = || Some((self.position, self.state.locks.clone()));
        self.table(name).try_share((id_of(name), 0), wanted, head)
    }

    fn append(&mut self, command: &Command) -> bool {
        let is_admitted = self.state.check(command).is_ok();
        if is_admitted {
            self.state.apply_command(command);
            self.position = self.position.next();
        }
        is_admitted
    }

    fn share(&mut self, name: &str, wanted: Relations) -> String {
        if self.try_share(name, &wanted) {
            return format!("{name} goes on");
        }
        self.held_back.insert(name.to_owned(), wanted);
        format!("{name} is held back")
    }

    fn post(&mut self, name: &str, wanted: Relations, round: Round) -> String {
        let request = round.shape(LockRequest {
            owner: id_of(name),
            turn: self.position.0,
            worker: "worker:1".parse().unwrap(),
            held: Relations::default(),
            wanted,
            is_draining: false,
            is_explicit: false,
            publishes: None,
            load_spares: None,
        });
        if !self.append(&Command::Lock(request)) {
            return format!("{name} must queue behind another strong lock");
        }
        self.table(name).list((id_of(name), 0), self.position);
        self.drains.insert(name.to_owned(), round.clone());
        match round {
            Round::Closed { length } => format!("{name} holds newcomers back for up to {length:?}"),
            Round::Open { .. } => format!("{name} lets newcomers through"),
            Round::Granted => format!("{name} has its lock"),
        }
    }

    /// Asks the workers, and goes on to the next round.
    fn ask(&mut self, name: &str) -> String {
        let LockRequest { owner, turn, wanted, .. } =
            self.state.locks.of(id_of(name)).unwrap().clone();
        let round = self.drains[name].clone();
        let is_open = matches!(round, Round::Open { .. });
        let began_before = Position(if is_open { turn + 1 } else { u64::MAX });
        let request = AwaitDrained {
            owner,
            wanted,
            after: self.position,
            began_before,
            patience: Duration::ZERO,
            spares_copies: false,
            spared: Default::default(),
        };
        let is_futile = self.workers.iter().any(|it| it.is_futile(&request, &self.state.locks));
        let busy = Vec::from_iter(
            (0..3).filter(|&nth| self.workers[nth as usize].straggler(&request, None).is_some()),
        );
        match round.next(busy.iter().copied().map(WorkerId).collect()) {
            Round::Open { .. } if is_open => {
                format!("{name} waits for stragglers on workers {busy:?}")
            }
            next => self.post(name, request.wanted, next) + if is_futile { " at once" } else { "" },
        }
    }

    fn end(&mut self, name: &str) -> String {
        self.table(name).remove(id_of(name));
        let request = self.state.locks.of(id_of(name));
        if let Some(unlock) = request.and_then(|request| self.table(name).correction(request)) {
            assert!(self.append(&unlock));
        }
        format!("{name} has ended")
    }
}

impl goldenscript::Runner for Script {
    type Command = goldenscript::Command;

    fn run(
        &mut self,
        command: &goldenscript::Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn std::error::Error>> {
        let (name, verb) = command.name.split_once('.').ok_or("expected a name and a verb")?;
        let mut out = match verb {
            "reads" => self.share(name, tables(command, LockMode::AccessShare)),
            "writes" => self.share(name, tables(command, LockMode::RowExclusive)),
            "alters" => self.post(name, tables(command, LockMode::AccessExclusive), Round::FIRST),
            "constrains" => {
                self.post(name, tables(command, LockMode::ShareRowExclusive), Round::FIRST)
            }
            "queues" => {
                let round = Round::Open { stragglers: Vec::new(), next_length: super::FIRST_ROUND };
                self.post(name, tables(command, LockMode::AccessExclusive), round)
            }
            "asks" => self.ask(name),
            "ends" => self.end(name),
            _ => return Err("unknown verb".into()),
        };
        for (waiter, wanted) in std::mem::take(&mut self.held_back) {
            match self.try_share(&waiter, &wanted) {
                true => write!(out, "\n{waiter} goes on")?,
                false => _ = self.held_back.insert(waiter, wanted),
            }
        }
        Ok(out)
    }
}

#[test]
fn transcripts() {
    for name in ["1-a-drain", "2-stragglers", "3-modes"] {
        let mut script = Script::default();
        assert!(script.append(&Command::Init { id: 1, voters: Vec::new(), workers: 3 }));
        goldenscript::run(&mut script, format!("tests/drains/{name}")).unwrap();
    }
}
