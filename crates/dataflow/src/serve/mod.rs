//! Answers other workers.

mod warming;
