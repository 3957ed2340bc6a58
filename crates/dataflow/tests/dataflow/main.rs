//! The graph against recomputation: in named cases, and in seeded random runs.

mod cache;
mod cases;
mod costs;
mod flows;
mod generate;
mod interest;
mod oracle;
mod promises;
mod random;
mod sharing;
mod site;
mod store;
mod summaries;
