//! A change of the schema before it is in the log.

pub mod draft;
pub mod footprint;
mod heirs;
pub mod phases;
#[cfg(test)]
mod tests;
