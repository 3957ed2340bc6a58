//! The memory and processor time that this process's control groups allow it, as in a container or a systemd unit.

use std::path::{Path, PathBuf};
use std::time::Duration;

const ROOT: &str = "/sys/fs/cgroup";

/// A limit on the processor time of a group.
#[derive(Debug, PartialEq)]
pub struct Quota {
    pub cores: f32,
    /// By all its processes, so far.
    pub used: Duration,
}

/// The least limit of its group and of those above that, in bytes.
pub fn memory_limit() -> Option<u64> {
    limit_within(Path::new(ROOT), &own_groups())
}

/// Those of its group and of the groups above that.
pub fn quotas() -> Vec<Quota> {
    quotas_within(Path::new(ROOT), &own_groups())
}

fn own_groups() -> String {
    std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default()
}

/// The folders of the process's groups that may have a `controller`, and of all groups above them.
///
/// `groups` has a line `id:controllers:path` for each hierarchy. Version 2 has one, and names no controllers. A
/// container may see its own group at the `root`, under a path that only its host has.
fn folders(root: &Path, groups: &str, controller: &str) -> Vec<PathBuf> {
    let hierarchies = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
    hierarchies
        .filter(|(names, _)| names.is_empty() || names.split(',').any(|name| name == controller))
        .flat_map(|(names, group)| {
            let groups = Path::new(group.trim_start_matches('/')).ancestors();
            groups.map(move |group| root.join(names).join(group))
        })
        .collect()
}

/// The word of a file at a `place`, if it is a number. No limit is spelled `max` or `-1`.
fn number(file: PathBuf, place: usize) -> Option<u64> {
    std::fs::read_to_string(file).ok()?.split_whitespace().nth(place)?.parse().ok()
}

fn limit_within(root: &Path, groups: &str) -> Option<u64> {
    let files = |folder: PathBuf| ["memory.max", "memory.limit_in_bytes"].map(|it| folder.join(it));
    folders(root, groups, "memory").into_iter().flat_map(files).filter_map(|it| number(it, 0)).min()
}

fn quotas_within(root: &Path, groups: &str) -> Vec<Quota> {
    let quota_of = |folder: &PathBuf| {
        let read = |file, place| number(folder.join(file), place);
        let (time, period, used) = match read("cpu.max", 0) {
            Some(time) => (time, read("cpu.max", 1)?, Duration::from_micros(read("cpu.stat", 1)?)),
            None => (
                read("cpu.cfs_quota_us", 0)?,
                read("cpu.cfs_period_us", 0)?,
                Duration::from_nanos(read("cpuacct.usage", 0).or_else(|| {
                    // Version 1 may count in a hierarchy of its own.
                    let group = folder.strip_prefix(root.join("cpu")).ok()?;
                    number(root.join("cpuacct").join(group).join("cpuacct.usage"), 0)
                })?),
            ),
        };
        Some(Quota { cores: time as f32 / period as f32, used })
    };
    folders(root, groups, "cpu").iter().filter_map(quota_of).collect()
}

#[cfg(test)]
fn tree(files: &[(&str, &str)]) -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    for (file, text) in files {
        let file = root.path().join(file);
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(file, format!("{text}\n")).unwrap();
    }
    root
}

#[test]
fn every_quota_on_the_way_to_the_root_is_found_in_either_version() {
    let root = tree(&[
        ("pod/cpu.max", "150000 100000"),
        ("pod/cpu.stat", "usage_usec 7000000\nuser_usec 1"),
        ("pod/weir/cpu.max", "max 100000"),
        ("cpu,cpuacct/cpu.cfs_quota_us", "50000"),
        ("cpu,cpuacct/cpu.cfs_period_us", "100000"),
        ("cpu,cpuacct/cpuacct.usage", "3000000000"),
        ("cpu/cpu.cfs_quota_us", "-1"),
        ("cpu/weir/cpu.cfs_quota_us", "200000"),
        ("cpu/weir/cpu.cfs_period_us", "100000"),
        ("cpuacct/weir/cpuacct.usage", "4000000000"),
    ]);
    let quotas =
        ["0::/pod/weir", "3:cpu,cpuacct:/docker/1f", "2:cpuacct:/weir\n1:cpu:/weir", "1:cpu:/"]
            .map(|groups| quotas_within(root.path(), groups));
    let one = |cores, seconds| vec![Quota { cores, used: Duration::from_secs(seconds) }];
    assert_eq!(quotas, [one(1.5, 7), one(0.5, 3), one(2.0, 4), vec![]]);
}

#[test]
fn the_least_limit_on_the_way_to_the_root_counts_in_either_version() {
    let root = tree(&[
        ("pod/memory.max", "500"),
        ("pod/weir/memory.max", "max"),
        ("pod/small/memory.max", "300"),
        ("free/memory.max", "max"),
        ("memory/memory.limit_in_bytes", "700"),
    ]);
    let groups =
        ["0::/pod/weir", "0::/pod/small", "0::/free", "3:cpu:/pod\n2:memory:/docker/1f\n0::/", ""];
    let limits = groups.map(|groups| limit_within(root.path(), groups));
    assert_eq!(limits, [Some(500), Some(300), None, Some(700), None]);
}
