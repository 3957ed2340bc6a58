//! The graph against recomputation: in named cases, and in seeded random runs.

mod generate;
mod oracle;
mod random;
mod store;
