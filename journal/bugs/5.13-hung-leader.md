# 5.13 A leader with a hung disk was "healthy", and outgrew `--memory`

**Status:** fixed

**How it showed.** It committed by its followers' disks and kept all that it could not write, twice over, up to 192 MiB. Status said nothing.

**Cause.** The bound was a constant, and nobody was told how long a write had taken.

**Fix.** Writes wait while an eighth of the leader's memory is waiting for its disk. After 3 s at one write, it hands over to a voter whose disk is quick, and `weir status` names any voter whose disk is that slow.

**Test.** `crates/log/tests/simulation/leaders.rs`, `a_leader_whose_disk_hangs_gives_up_and_is_not_called_healthy`.

**Cost.** Under a heavy load, writes go at the pace of the leader's own disk, and may pause for those 3 s.
