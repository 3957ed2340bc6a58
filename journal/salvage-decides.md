# `weir salvage` chooses its sources, and says what it has proved

**The problem.** The operator chose a worker, the shards and a checkpoint from a line of the log, and joined three outputs by hand. Independent tests followed that recipe word for word, and found six ways in which it destroyed intact rows or gave wrong ones while every command exited with 0.

| Option | Why not |
|---|---|
| More warnings in the recipe | One folder does not hold the answer. A replaced worker's records are the same as those of a peer that has most of the shard |
| Copy a shard's surviving rows to new replicas, so that any one will do | It helps no store that exists already, and each replica may have kept other chunks. Checkpoints would have to be copied too |
| A statement that salvages on the running workers | It needs no copies, but it is a new feature, and puts old rows within reach of code that serves reads |
| Undo a write that changed keys in every shard | Only workers with a damaged shard make a checkpoint, so with over three workers the other shards' old rows are gone |
| **Give the command all the folders** | Chosen |

It reads each shard from the newest store or checkpoint back to the first that has every row, and a key has the value of the newest that knows it. It asks the newer layers for each key, so memory holds only one shard's part of the damaged write.

The exit status has three values, because a damaged table is never complete, and the recipe must still tell "nothing better exists" (3) from "something better may" (1).

**What it cannot know.** A folder proves its rows only up to its worker's stop, so the time is printed, and the recipe stops the writers first. A checkpoint does not record which write it was made for. With two large edits in progress, neither is applied and the command fails.

**The cost** is room for a copy of each folder, or of one damaged shard's replicas at a time.
