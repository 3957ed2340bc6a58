//! The executor and the DDL under it, driven by SQL over a database in memory.

mod blocking;
mod carried;
mod corpus;
mod costs;
mod database;
mod differential;
mod fills;
mod generate;
mod growth;
mod isolation;
mod learned;
mod memory;
mod oracle;
mod panics;
mod races;
mod random_keys;
mod random_plans;
mod random_reads;
mod random_views;
mod reach;
mod recheck;
mod reference;
mod shapes;
mod unique_keys;
mod views;
mod windows;
