//! Other builds of Weir.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::WEIR;

/// The commit and the number of each release.
const RELEASES: [(&str, &str); 4] =
    [("b762a0f", "0.1"), ("7dcebcae", "0.2"), ("0aaccf10", "0.3"), ("2a9adacc", "0.4")];

/// The binary of the release at `commit`. `WEIR_RELEASES` may name a folder that has it already, such as `weir-0.3`.
pub fn build(commit: &str) -> Result<PathBuf> {
    let (_, number) = RELEASES.iter().find(|it| it.0 == commit).context("no such release")?;
    if let Some(folder) = std::env::var_os("WEIR_RELEASES") {
        return Ok(Path::new(&folder).join(format!("weir-{number}")));
    }
    let profile = Path::new(WEIR).parent().and_then(Path::file_name).context("no profile")?;
    let mut script =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-release"));
    let output = script.arg(commit).arg(profile).stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "cannot build {commit}");
    Ok(String::from_utf8(output.stdout)?.trim_end().into())
}
