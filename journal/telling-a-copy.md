# Telling a copy from the original

**Problem.** Voters and workers that were restored from before other workers joined went on without those workers' rows ([7.7](bugs/7.7-old-log-hears-only-its-old-workers.md)).
By their bytes alone that is a restart after a power loss. And `weir force-recovery` could not say whether it was about to lose anything.

**Options,** argued and not measured.

- *Listen for longer.* That only moves the limit, and slows every restart.
- *Have an operator confirm every restart of most voters.* Nothing would heal after a power loss, and a confirmation that is always needed is given by habit.
- *A counter off the volume.* A node has only its folder. In a container everything else is lost at each start, so every start would look like a restore.
- *The change time of a file.* It shows a copy that was written in place, but also a `chown -R`, which container platforms run at each start.
- *The inode number.* A file system hands a freed one out again at once, as when a folder is removed and copied back. It is the fallback where there is no time of creation.
- *The time of creation, kept in the file itself.* No tool can set it on Linux. A copy in place keeps the present file's time, so the file is made anew whenever a worker joins.

We took the last. It was once rejected as a reason to *trust* a folder, since a snapshot of the volume keeps it. Here it is only a reason to wait.

**How many workers must vouch for a copied voter.** All would be the strictest. But a voter and one worker of three on old disks, beside two that have every row, must heal with no operator.
One is too few, since it may have been down since before the joins. We took half.

`weir up` knows every worker of its cluster, so it accepts a copy of its whole folder.
