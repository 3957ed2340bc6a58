# A lookup with a garbled key stopped a worker that had joined no cluster

**Status:** fixed

**How it showed.** `make fuzz-inputs` sent such a worker a request from another cluster, whose key was cut short. It panicked.

**Cause.** A blank worker cannot refuse strangers, since it has no cluster yet. It read the key to find its shard, before it saw that it held none.

**Fix.** A store that holds no shard declines without reading the key (`Version::page`).

**Test.** `peers_bytes_do_no_harm` in `tools/garbler/tests/sample.rs`, which replays the inputs `cut-key` and `garbled-key`.

**Cost.** None.
