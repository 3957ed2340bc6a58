//! `host`: starts a system as the other commands do, and lets another program make the load.

use std::process::Command;

use anyhow::{Result, ensure};
use lanternpost::{System, Target};

use crate::rig::Rig;

#[derive(clap::Args)]
pub struct Host {
    /// The system to start.
    #[arg(long, value_enum)]
    system: System,
    #[command(flatten)]
    rig: Rig,
    /// A shell command. `$DATABASES` has a URL for each server, separated by spaces.
    command: String,
}

impl Host {
    pub fn run(self) -> Result<()> {
        match self.system {
            System::Weir => {
                let mut cluster = self.rig.start_weir()?;
                let outcome = self.offer(&Target::weir(&cluster));
                cluster.check_alive().and(outcome)
            }
            System::Postgres => {
                let postgres = self.rig.start_postgres()?;
                self.offer(&Target::postgres(&postgres))
            }
        }
    }

    /// The command runs on this thread's cores, which are not the system's.
    fn offer(&self, target: &Target) -> Result<()> {
        let urls = target.sql.iter().map(|address| format!("postgresql://weir@{address}/weir"));
        let mut shell = Command::new("bash");
        shell.args(["-c", &self.command]).env("DATABASES", Vec::from_iter(urls).join(" "));
        ensure!(shell.status()?.success(), "the command failed");
        Ok(())
    }
}
