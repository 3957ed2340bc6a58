//! Disks that are slow, hung or full, by a library that is preloaded into each node. That needs no privilege.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Makes a script in `folder` that runs `weir` with the library, and gives its path.
pub fn wrap(weir: &Path, folder: &Path) -> Result<PathBuf> {
    let [source, library, script] = ["disk.c", "disk.so", "weir"].map(|name| folder.join(name));
    fs::write(&source, include_str!("disk.c"))?;
    let mut compile = Command::new("cc");
    compile.args(["-O", "-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl");
    ensure!(compile.status().context("faults of disks need a C compiler")?.success());
    // A node's command line starts with `node --dir FOLDER`.
    let (library, weir) = (library.display(), weir.display());
    let text =
        format!("#!/bin/sh\nWEIR_FAULTS_DISK=\"$3\" LD_PRELOAD='{library}' exec '{weir}' \"$@\"\n");
    fs::write(&script, text)?;
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755))?;
    Ok(script)
}
