//! Other builds of Weir.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::WEIR;

/// The binary of a commit, or of the `next` release.
pub fn build(release: &str) -> Result<PathBuf> {
    let profile = Path::new(WEIR).parent().and_then(Path::file_name).context("no profile")?;
    let mut script =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-release"));
    let output = script.arg(release).arg(profile).stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "cannot build {release}");
    Ok(String::from_utf8(output.stdout)?.trim_end().into())
}
