# The layers of the dataflow, and where the next designs plug in

## The problem

One struct, `Cells`, was the cache, the filler, the follower and the keeper: 27 fields, and 123 methods in 19 files. Any method could touch any field, and an operator's flow held all of it.
The crate had three import cycles, of 9, 11 and 13 files, and the files of `views` were in one with its `lib.rs`.

Three changes are planned next: indexes in memory (*segments*), one rule for who holds a key (*owners*), and one frame for each peer (*links*). Each would have edited that struct.

## What it is now

`dataflow/src/lib.rs` lists the layers. `layers.rs` fails on a cycle in either crate.

| Type | Fields; methods | Owns |
|---|--:|---|
| `Cells` | 11; 23 | The cache, its versions and filter, the followed shapes, pins, and the position reached |
| `Admission` | 4; 4 | Tolls and crews |
| `Flows` | 10; 7 | Hints, stretches of windows, recent tests, and the flows' budgets |
| `Owners` | 7; 5 | `Directory`, `Recalls` and `Keeper` |
| `Filler` | 11; 25 | The three above, the routes of upqueries, and `Background` |
| `Follower` | 6; 6 | Lanes and the set of operators that are behind. `Upkeep`, `Patcher` and `Rent` have what its tasks share |

### The recursion

Filling is recursive by nature. A new cell replays the changes that it has missed, that flow looks rows up, and a lookup is a fill. A keeper computes a key by an upquery, which may ask for a heavy key beneath it. Some layer has to call upwards.

| Option | |
|---|---|
| One big type in a low file, with its methods spread over higher ones | The imports have no cycle, and nothing else improves |
| Trait objects | A dynamic call for each round of lookups. Those are boxed futures already, so it would be cheap, but there is no need |
| `Filler<O: Owners>`, with the owners above it | The narrowest seam, but the follower, the servers and `views` would all carry the parameter |
| **Two small traits that `Filler` implements, used only as type parameters** | Chosen. `flows::Lookups` has three methods and `owners::Computes` has one. Nothing above the filler is generic |

**The test sees imports, not calls.** Three types still have methods in several files which call each other: `Work` in `operators/` (54 methods in 9 files), `Replay` in `upquery/`, and `Filler`.
The first two interpret a recursive plan, with a file for each kind of operator. There the shared types moved down, and the recursion stayed.
`Views` is such a type too, and has not been split.

### How it was checked

The simulator prints a digest of all that a seed's clients saw, and logs each event with its simulated time. 27 runs, of nine seeds and under each `--keeping`, were made before the split and after it.
Their digests and logs were the same, but for modules' names. A run with `--workers 12` proves nothing of the kind: two runs of one build already differ.

Speed was not measured. By reading, a hit runs the same code, and a lookup or a patch follows one or two more pointers. No lock, allocation or dynamic call was added to those.
A hole and a flow's `Demand` now borrow the cache, where they held a count on it. Asking for a heavy key takes one more count.

## The interfaces

This section is the plan from before any of it was built. The signatures say what each part may assume of the others, so that they can be built side by side.

### Segments

[They have been built](segments.md), and so has [reading them in place](reading-in-place.md). They belong to `store`, which knows nothing of cells. The dataflow only reads them.

```rust
impl Shards {
    pub fn segments(&self) -> &Segments;
}

impl Segments {
    pub fn prefetch(&self, heads: Heads);
    /// Shows `take` each of `heads` that is resident at exactly `at`, with its number. It never waits.
    pub fn lend(&self, heads: Heads, at: Position, take: impl FnMut(usize, Resident<'_>));
    /// The last position up to which none of `keys` has changed after `since`, unless one may have.
    pub fn unchanged_upto(&self, keys: &[KeyHash], since: Position) -> Option<Position>;
    /// Lets them take `bytes`, and says what they do take.
    pub async fn resize(&self, bytes: usize) -> usize;
}

pub struct Resident<'a> {
    pub rows: ResidentRows<'a>, // an iterator over packed rows, in the page
    pub is_complete: bool,
    pub key: KeyHash,
}
```

`lend` has the form of `Cells::lend` on purpose. A key that it skips is *unknown*, and takes today's path. A key with no rows is lent as complete and empty.
A mirror, of an index or of a count, is a segment under that index's id, so no caller can tell it from another.

| Plugs in at | How |
|---|---|
| `Version::page` in `store` | The first step. Nothing in `dataflow` changes |
| `Source` (`fill/source.rs`), `Demand` (`flows/demand.rs`), `Recorder` (`views/src/fill.rs`) | These read the rows at hand for upqueries, flows and answers, as `Views::cell` does for transactions. Each asks the segments before the cells. `Snapshot::lend` must then lend rows, and not a `Prefix` |
| `Filler::fetch_for` | Does not `keep` a range that is resident. A mirrored count is taken before `Owners::place` is asked |
| `Cached::lasts_upto` (`views/src/answers.rs`) | An answer has `KeyHash`es beside its `Dependency`s, and lasts to the lesser of the two positions. The store and the follower advance separately, so neither implies the other |
| `Views::keep_within_room` | Gives them their share of memory |

A watch needs to be told of a change, so it goes on using cells.

### Owners

[What was built](owners.md) keeps the three ways in, and sends one request for all of them.

`Owners` is already all that the filler knows of other workers' keys. It has three ways in: `place`, `Recalls::recall_from` and `fetch_heavy`. They become two, and `Recall` and `Seek` become one request.

```rust
impl Owners {
    /// The workers that hold a key at `step`, best first. Every worker would name the same ones.
    pub fn of(&self, range: &Range, step: &Step) -> SmallVec<[WorkerId; 2]>;
    /// Each range at exactly `step`, or `None` if the caller is to compute it. Each is with the fewest rows that will do.
    pub async fn fetch(&self, filler: &Arc<impl Computes>, step: &Arc<Step>, ranges: &[(Range, usize)], asker: Asker<'_>)
        -> Result<Vec<Option<Had>>>;
}

struct GetKey { range: Range, least_rows: usize, at: Position }
enum Got { Head(Head), Working, Declined, Failed }
```

`Filler::compute_for` is the one caller of `fetch`, and `serve/` answers. `Head` has the position at which it is true, as now, and `owners/moving.rs` takes it to the asker's.
`Admission::admit` asks whether this worker is an owner, where it now asks tolls and crews. That rule must therefore sit below `admission`: a function of the placement and the key, which `views` can use for its homes too.

The keys that a change names are tested in `operators/sieve.rs`, through `Kept::may_have`. [That is built](far-keys.md).

### Links

[They have been built](one-hop.md), with two changes: an item is any quick `Request`, and a handler gets one at a time (`Endpoint::serve_promptly`). This was the plan.

They belong to `net`, which knows no protocol's messages. Items of all kinds for one peer share a frame, and the link has the one timer.

```rust
pub trait Item: Serialize + DeserializeOwned + Send + 'static {
    const METHOD: &'static str;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

impl Endpoint {
    /// Puts `item` in the next frame for `peer`. On an idle link that leaves at once.
    pub fn ask<I: Item>(&self, peer: &Address, item: &I) -> Asked<'_, I>;
    /// `handle` gets the items of one kind that came in one frame, and may answer them in any order.
    pub fn serve_items<I: Item>(&self, handle: impl Fn(Vec<(I, Replier<I>)>) + Send + Sync + 'static);
}

impl<I: Item> Asked<'_, I> {
    /// The reply, or that it is slow for this link. The caller may then ask another worker, and go on waiting.
    pub async fn reply_or_slow(&mut self) -> Result<Option<I::Reply>, CallError>;
}
```

There are three kinds of item: the store's lookups (`store/src/fetch/`), forwarded reads (`views/src/forward/gateway.rs`), and `GetKey`, which goes through `Peers`.
An item can be an ordinary `Request` until links exist, so owners need not wait for them. Each new name waits for the cluster's format.

### Where each invariant lives

| Invariant | Kept by |
|---|---|
| A cell is read only as far as it has been followed | `cells/version.rs`. Only `follow/upkeep.rs` holds or releases a frontier, and only `cells/live.rs` ends one |
| A new cell misses no change | `cells/hole.rs`. The only ways into the cache are `Hole::fill` and `Cells::insert_if_unchanged` |
| A change reaches a cell once | `cells/patch.rs` |
| A position is published after its patches | `Follower::apply` |
| A dropped change leaves a trace | `Filter::test`, called through `Demand::may_have`. Any new test that drops a change must go through it too |
| A segment answers only for positions and keys that it has | `Segments::lend`. No caller checks |
| The table of changes sees every change, or forgets | The store's writer, before it publishes a position |
| A head from another worker is used only at the asker's position | `Owners::fetch`. Who owns a key affects only the cost |
| An item is delivered at most once, and never to another epoch | `net`. Retrying is the caller's choice |

### Who edits what

Paths are under `dataflow/src/`, unless they name a crate.

| Step | Its files | What it deletes, and from where that is called |
|---|---|---|
| Segments, mirrors | `store/src/segments/`, `read.rs`, `writer/` | `store-rocks/src/resident/` |
| Reading in place | `fill/source.rs`, `fill/fetch.rs` (ranges on disk), `upquery/index.rs`, `Demand::at_hand`, `views/src/fill.rs`, `answers.rs` | |
| Links | `net`, `store/src/fetch/`, `views/src/forward/gateway.rs`, `peers.rs` | The timers and hedges of each |
| Far keys | `hints/`, `flows/rehearse.rs`, `operators/flow.rs`, `gate.rs`, `graph.rs` | Rehearsals: `hints_for`, `Mode::rehearsal` with its uses in `flows/run.rs`, and `idle_rehearsals`. The table of hints: `Flows::take_in_hints`, `Run::derive_hints` and `Demand::at_hand` |
| Owners | `owners/`, `admission/`, `serve/`, `Filler::compute_for`, `views/src/home/`, `forward/route.rs` | Tolls and crews: `Admission::admit`, `Follower::apply`, and their uses in `owners/` and `serve/recall.rs`. Recalls: both `recall.rs`. Teams: `Views::route` and `Homes::review` |
| The cost of following | `follow/`, `fill/rent.rs`, `cells/cell.rs`, `cells/live.rs` | Lanes: only `follower.rs` uses them. Rent: `Filler::rent`, `Admission::pay`, `Rent::charge`, and the debts in `Live` |
| Idle threads | `fill/background.rs`, `turns.rs`, `portions.rs`, `tasks/` | `Background::pause` |
| Checkpoints | A new file in `owners/`, which reads `Cells::latest` and fills a `Hole` | `Known::takers` |

Two seams are wider than they should be.
**Rent** has its credit and debts in `cells/live.rs` and `cell.rs`, since they change under the same lock as an eviction. Moving them would have changed that order. Its pass over the cache also frees the cells of evicted operators, which must outlive it.
**Recalls** are replaced by the owners' request, and mirrors of counts make them rare. Only the former should delete them.
