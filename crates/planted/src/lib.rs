//! Bugs that can be planted on purpose, to show that the simulator's checker would catch them.
//!
//! Without the feature `enabled`, [`Bug::is_planted`] is a constant and each hook is compiled away.
//! With it, `weir` does not compile, and `WEIR_PLANTED_BUG` names the one bug that a process has.

/// Whether this build can have planted bugs.
pub const ENABLED: bool = cfg!(feature = "enabled");

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A voter says that it has an entry before it has synced it.
    AcknowledgeBeforeSync,
    /// A fill is read one position late, so that it shows a change too soon, and then gets it again.
    RepeatChangeAfterFill,
    /// A fill is taken to be one position newer than it is, so that it never gets a change.
    SkipChangeAfterFill,
    /// A voter trusts its disk when it starts, although that may be an old copy.
    VoteAfterRollback,
    /// It goes on by its receipt, whatever is on its disk.
    TrustReceiptOfAnyDisk,
    /// Or however long ago it last took part.
    TrustLapsedReceipt,
    /// Or although a witness has had a visit from a later life of it.
    OverlookStranger,
    /// Or on the word of a voter that has forgotten such visits.
    TrustForgetfulWitness,
    /// Or although no voter or worker has kept running.
    ResumeWithNoneRunning,
    /// Or without the witness of its farewell.
    ResumeWithoutWitnessOfFarewell,
    /// A voter that passes over another node does not wait for the receipts of its earlier lives to lapse.
    ForceWithoutOutwaiting,
    /// A new copy of the log is never made to reach back to the voters' cut.
    KeepShortCopy,
    /// A worker flushes its store although no copier has its position, and makes no copy of its own.
    FlushPastEveryCopy,
    /// A voter that has lost its log goes by the longest copy, although that may be of a history which was given up.
    ChooseLongestCopy,
    /// It goes on from a copy although that starts after where some shard was saved.
    OverlookGapInCopies,
    /// A change of the schema is called complete before half of the workers have it.
    CompleteNewsUnheard,
    /// A worker without the log serves when just half of the workers have answered.
    ServeWithHalfOfRoll,
    /// Or for an hour, although so few are left that an old log could do without them.
    TrustShrunkRoll,
    /// Other workers come to count for those halves before half of the former have heard so.
    ChangeQuorumUnheard,
    /// A worker that has moved is taken to have heard that for its old address too.
    CountCopyAsOriginal,
    /// A worker takes its last proof of freshness to be good for ever.
    ReadWithoutProof,
    /// The leader commits changes whatever has become of the rows that they were made from.
    SkipConflictCheck,
    /// A read disregards what its session has written and seen.
    IgnoreSessionFloor,
    /// The leader commits a transaction although the definitions of its relations have changed.
    SkipCheckOfRelations,
    /// The leader commits a transaction although it has lost its locks.
    CommitWithoutLocks,
    /// The leader gives a worker its locks back, although they have been revoked since.
    ReclaimAfterRevocation,
    /// The leader misses the writes into a range that a transaction has read.
    SkipCheckOfRanges,
    /// A group keeps its `min` or `max` when the row with that value goes.
    KeepLostExtreme,
    /// A group stays a cell although a row of it could not be counted.
    KeepKeyThatFailed,
    /// A window goes on counting the rows that have left it.
    KeepRowsThatLeaveWindow,
    /// A window over a join goes on counting the rows whose partner has left it.
    KeepRowsWhosePartnerLeaves,
    /// A change to a partner misses the rows that came to refer to it earlier in the same batch of entries.
    MissNewReferrers,
    /// An operator keeps its cells when all the rows of a source are replaced.
    KeepKeysOverTruncate,
    /// The cells of an operator that has been left behind are taken to be as far as the others.
    ReadOperatorThatIsBehind,
    /// A new cell does not get the changes from before its hole was opened.
    SkipBridge,
    /// A new cell of a materialization is taken to have missed no change, although the follower has met its key.
    OverlookChangeBeforeHole,
    /// Or although its window has moved.
    OverlookTickBeforeHole,
    /// An open hole gathers no changes.
    GatherNothing,
    /// A change to a partner is dropped although it alters the outcome of a test above the join.
    OverlookTestOfPartner,
    /// A change to a partner is tested by its own key, although the cells above it have another.
    GatePartnerByAnyKey,
    /// Groups drop the changes that their own cells do not want, although an operator above them does.
    GateGroupsByOwnCells,
    /// A group becomes a cell although a gate has dropped some of its changes.
    LearnGroupBehindGate,
    /// A row that was found in a narrow index is taken to have all columns.
    TakeNarrowRowAsWhole,
    /// A group that is below the floor of a ranking is taken to have had no rows.
    TakeUnlistedGroupAsAbsent,
    /// A version is taken to have lasted until the last of some changes that were applied as one.
    StretchVersionOverBatch,
    /// A row that falls below the floor of a ranking stays in it.
    IgnoreFallBelowFloor,
    /// A group that is among the first of a ranking is taken to have had no rows.
    OverlookListedGroup,
    /// A bridge skips the entries whose changes to its key the follower has dropped.
    ForgetDroppedChanges,
    /// A gateway's note of a hop is used as it came, although rows on that hop have changed since.
    SkipWidening,
    /// A value by which a note is widened is not followed any further.
    WidenByOneHop,
    /// A note is widened only up to its own write, and not to the end of the flow.
    WidenOnlyToChange,
    /// A note is widened only from its own position on, although its flow begins earlier.
    WidenOnlyFromNote,
    /// A value with no note is taken to lead nowhere.
    TakeMissingNoteAsEmpty,
    /// A note is used although its hop was not yet watched at its position.
    TrustNoteOlderThanWatch,
    /// A note is used although changes since its position have been forgotten.
    TrustNoteOlderThanRing,
    /// A note is used although the worker has missed entries since its position.
    TrustNoteOverGap,
    /// A note is used although its table has been emptied or loaded since.
    TrustNoteOverLoad,
    /// The first rows of a long list are noted as if they were all.
    NotePartOfList,
    /// A path does not name NULL, which is the key of a row whose partner is missing.
    OverlookMissingPartner,
    /// A path crosses an equality that NULL meets.
    HopFromNull,
    /// A value that was refused for a whole family of shapes is taken not to have changed.
    OverlookTestOfFamily,
    /// An owner's head is taken to be of the position that its asker wants.
    TakeHeadAsItComes,
    /// A portion of an upquery that its worker has not sent back is left out.
    LosePortion,
    /// A head goes on past the last row that one of its portions has sent.
    OverlookEdgeOfPortion,
    /// A row beneath a key is used as it was when it was given up as heavy.
    TakePartOfHeavyRow,
    /// A home gives a key as it is now, whatever position was asked for.
    RecallAtAnyPosition,
    /// A checkpoint is used although its position is not in this log's history.
    TrustCheckpointOfOtherHistory,
    /// A checkpoint is used although a table beneath its key has been truncated or loaded since.
    TrustCheckpointOverTruncate,
    /// The half of a shard that has split shows the other half's rows too, until they are divided.
    InheritBothHalves,
    /// The stream stops writing to a shard that has split, although its halves are still read from there.
    NeglectParentBucket,
    /// A split gives a spread index's NULLs to the half that NULL belongs to.
    DivideNullsByFirstColumn,
    /// Only a replica of the shard that NULL belongs to applies the changes to those.
    WriteNullsToOneShard,
    /// The segment of that shard answers for them all.
    TrustSegmentWithNull,
    /// Only that shard records that a row with such a NULL could not be computed.
    KeepFailuresWithNull,
    /// A scan of every shard misses them.
    ScanNoSpreadNulls,
    /// Or it gets them both where they are stored and where they belong.
    ScanSpreadNullsTwice,
    /// A read of them takes only the first page from each shard.
    CutPartOfNullsShort,
    /// The answer of a home that is behind is taken to be of its gateway's position.
    TakeAnyAnswerOfHome,
    /// The cells of a dropped index can still be read, though they are no longer patched.
    ReadCellOfDroppedIndex,
    /// The next `min` or `max` is taken from the first rows of an index that does not have it in order.
    TrustUnsortedHead,
    /// The next `min` or `max` is chosen among only the first of the rows that tie for it.
    CutTieShort,
    /// A row that crosses the edge of a window is taken to have the key of its pairs.
    TakeSideForPair,
    /// A write is acknowledged before any worker holds it.
    AcknowledgeUnheldWrite,
    /// A write enters the stream before any worker holds it.
    ShowUnheldWrite,
    /// A worker that has lost its copy of the log vouches for the last writes all the same.
    VouchWithBrokenCopy,
    /// A recovery overlooks the writes that a worker had no room to copy, and has noted.
    OverlookNotedWrite,
    /// A worker takes its location for its id, whoever its store belongs to.
    TakeLocationForId,
    /// A segment shows its latest rows, whatever position is asked for.
    ReadSegmentAsItIsNow,
    /// A segment is read at a position from before the edits that it can undo.
    ReadSegmentBeforeItsFloor,
    /// A segment does not get the changes that come while it is being copied.
    GatherNoEdits,
    /// Segments stay resident although the stream has skipped entries.
    KeepSegmentOverGap,
    /// Segments stay resident when the shards split.
    KeepSegmentOverSplit,
    /// The table of changes is not told of the key that a row leaves.
    RecordOnlyNewKey,
    /// The table of changes forgets a change, and goes on vouching for the time before that.
    ForgetChangeWithoutFloor,
    /// What was read from a segment is taken to be unchanged, although that is no longer followed.
    TrustDroppedSegment,
    /// An answer lasts for as long as its cells do, whatever becomes of the resident rows that it has read.
    OverlookResidentRows,
    /// The groups of a segment are added up later than the position from which their changes are gathered.
    CopyGroupsLate,
    /// A mirror takes the edits that its copy had already.
    ReplayCopiedEdits,
    /// A mirror is installed before its worker has reached the position of its copy.
    InstallCopyEarly,
    /// A list is read from before its segment's edits, although it has changed since.
    TakeChangedListAsUnchanged,
    /// A resident group keeps its `min` or `max` when the row with that value goes.
    KeepLostExtremeInMirror,
    /// A resident group that is unknown is taken to have no rows.
    TakeUnknownGroupAsAbsent,
    /// The groups of a window are held as a segment.
    MirrorWindow,
}

impl Bug {
    /// Whether this process has the bug.
    #[cfg(not(feature = "enabled"))]
    #[inline(always)]
    pub fn is_planted(self) -> bool {
        false
    }

    /// Whether this process has the bug.
    #[cfg(feature = "enabled")]
    pub fn is_planted(self) -> bool {
        use std::{env, sync::LazyLock};
        static CHOSEN: LazyLock<Option<String>> =
            LazyLock::new(|| env::var("WEIR_PLANTED_BUG").ok());
        CHOSEN.as_ref().is_some_and(|name| *name == format!("{self:?}"))
    }
}
