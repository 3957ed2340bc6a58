//! Relational plans and the catalog.
//!
//! This is the vocabulary that the binder, the dataflow, the executor and the store share. It knows
//! nothing of SQL text, and nothing of how a plan is run.
//!
//! A `Plan` has no correlation. A `Derivation` says how a materialization follows from its sources, and a
//! `Route` how one of its keys is computed. The catalog's maps are persistent, so each version of it takes
//! memory only for what changed.

mod barrier;
mod catalog;
mod changes;
mod collector;
mod column;
mod computed;
mod constraint;
mod definition;
mod display;
mod domain;
mod fill;
mod followed;
mod foreign;
mod groups;
mod index;
mod learned;
mod lookup;
mod materialization;
mod mentions;
mod namespace;
mod object;
mod over;
mod pairs;
mod plan;
mod range;
mod recursion;
mod redo;
mod relations;
mod role;
mod route;
mod routine;
mod row_lock;
mod sequence;
mod shared_map;
mod sieve;
mod succession;
mod system;
mod table;
mod table_function;
mod unique;
mod view;
mod warnings;
mod write;

pub use catalog::{Catalog, Consulted, Edit, Ids};
pub use changes::{ChangedRows, Changes};
pub use collector::Collector;
pub use column::{Column, Generated, Identity};
pub use constraint::{Constraint, Requirement};
pub use definition::{Definition, Names};
pub use domain::Domain;
pub use fill::{Fill, FillSource};
pub use followed::{Followed, SubscriptionId};
pub use foreign::{DefaultCollation, Encoding, Foreign, RowSecurity};
pub use index::{Index, IndexClauses, Partial};
pub use learned::LearnedRead;
pub use lookup::{
    Found, Group, Lookup, Reduce, Selection, Target, filter_project, in_turn, total_order,
};
pub use materialization::{Advice, Derivation, Edge, Groups, Part, StoredJoin, Window, unfit};
pub use namespace::{
    Belonging, DefaultGrant, Namespace, NamespaceId, Namespaces, SearchPath, split_identifiers,
};
pub use object::{Object, ObjectId};
pub use over::{Frame, FrameDistance, FrameEdge, FrameOffset, Over, WindowCall};
pub use pairs::{PairSide, Pairs};
pub use plan::{
    JoinKey, JoinKind, KeyOrigin, Numbering, OutputColumn, Plan, Query, Sorting, SourceColumn,
    Subplan, Top,
};
pub use range::{Heads, KeyRange, Lent, Prefix, Range, RowOrder};
pub use recursion::Recursion;
pub use redo::{Redo, Revision};
pub use relations::{LockMode, Relations};
pub use role::{Privilege, Role, RoleId, Roles};
pub use route::{
    Access, Anchor, Carried, Driver, Given, Joining, Need, Origin, Pairing, Referring, Route, Walk,
    Way,
};
pub use routine::{Inlined, Parameter, ParameterMode, Returns, Routine, RoutineBody};
pub use row_lock::{KeyLock, KeyLockKind, LockStrength, LockTarget, LockingQuery, WaitPolicy};
pub use sequence::{Restart, Sequence, SequenceState};
pub use shared_map::SharedMap;
pub use sieve::Sieve;
pub use succession::Succession;
pub use system::{SystemRead, is_system_table};
pub use table::{Check, ForeignKey, OnCommit, ReferentialAction, Table, Timing};
pub use table_function::{TableFunction, TableFunctionKind};
pub use unique::{is_declared_unique, is_unique};
pub use view::{Reader, View};
pub use write::{
    ConflictAction, CopyEncoding, CopyFormat, CopyIn, Delete, Insert, OnConflict, Read, Returning,
    Update,
};
