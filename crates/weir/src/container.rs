//! The memory that this process's control groups allow it, as in a container or a systemd unit.

use std::path::Path;

/// The least limit of its group and of those above that, in bytes.
pub fn memory_limit() -> Option<u64> {
    limit_within(Path::new("/sys/fs/cgroup"), &std::fs::read_to_string("/proc/self/cgroup").ok()?)
}

/// `groups` has a line `id:controllers:path` for each hierarchy. Version 2 has one, and names no controllers. A
/// container may see its own group at the `root`, under a path that only its host has.
fn limit_within(root: &Path, groups: &str) -> Option<u64> {
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let file = match controllers {
            "" => "memory.max",
            _ if controllers.split(',').any(|name| name == "memory") => "memory.limit_in_bytes",
            _ => return None,
        };
        let read =
            |group| std::fs::read_to_string(root.join(controllers).join(group).join(file)).ok();
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        groups.filter_map(|group| read(group)?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit_of).min()
}

#[test]
fn the_least_limit_on_the_way_to_the_root_counts_in_either_version() {
    let root = tempfile::tempdir().unwrap();
    for (file, limit) in [
        ("pod/memory.max", "500"),
        ("pod/weir/memory.max", "max"),
        ("pod/small/memory.max", "300"),
        ("free/memory.max", "max"),
        ("memory/memory.limit_in_bytes", "700"),
    ] {
        let file = root.path().join(file);
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(file, format!("{limit}\n")).unwrap();
    }
    let groups =
        ["0::/pod/weir", "0::/pod/small", "0::/free", "3:cpu:/pod\n2:memory:/docker/1f\n0::/", ""];
    let limits = groups.map(|groups| limit_within(root.path(), groups));
    assert_eq!(limits, [Some(500), Some(300), None, Some(700), None]);
}
