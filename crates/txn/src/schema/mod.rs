//! A change of the schema before it is in the log, and what it means for open transactions.

pub mod defaults;
pub mod draft;
pub mod drift;
pub mod footprint;
pub mod older;
pub mod phases;
#[cfg(test)]
mod tests;
pub mod writers;
