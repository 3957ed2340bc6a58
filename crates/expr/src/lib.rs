//! Scalar expressions and aggregates, with PostgreSQL's meaning.
