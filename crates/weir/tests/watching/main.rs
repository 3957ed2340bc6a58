//! What an operator sees of a real cluster: system views, metrics, logs, advice and the dashboard.

mod browser;
mod dashboard;
mod facts;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
