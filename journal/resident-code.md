# A small node maps its code in pieces

**Problem.** `a_few_blocks_that_outlive_each_burst_leave_room_for_a_query` began to fail with `53200`, in four runs of six. We suspected a new way of resizing blocks. That was **wrong:** an incremental build of the
commit before it failed six times of six. `smaps` showed that 42 MiB of the worker's 45 MiB of code were resident after three statements. That counts against `--memory`, of which the test has 128 MiB, so every new feature took room from queries.

At a fault on a file Linux maps 64 KiB around it, or a whole folio. The code that runs is scattered over nearly all such stretches.

## Options

The resident pages of files, in a worker that has made a table, filled it and read it. One run each, of the build that `make test` makes.

| | MiB | Mappings, about |
|---|--:|--:|
| The code is unmapped once, at the start | 45 | 2 |
| And cut into mappings of 64 KiB | 42 | 1,000 |
| Of 16 KiB | 32 | 4,000 |
| **Of 8 KiB** | 26 | 8,000 |
| Of 4 KiB | 21 | 16,000 |

The kernel maps nothing past the end of a mapping, and cuts one wherever its flags differ (`weir/src/code.rs`). Each takes about 200 bytes of the kernel's, and a process may have 65,530.
Only a node of up to 512 MiB does this, and only [once it nears its limit](many-workers-on-one-machine.md). The cost is a minor fault for each piece when it is first run, which was not timed.

- *Unmapping the code each second* [had gained 2 to 3 MiB](bugs/new-gaps-in-the-heap-pass-memory.md), since it came straight back.
- *Not counting the pages of files.* They can be reclaimed, but `--memory` promises the resident size. Not built.
- *A smaller program.* That would last until the next features.

The pages that are no longer mapped stay in the kernel's cache until it needs the room. So this frees no memory by itself: it stops a node from being charged for pages that it never uses.
