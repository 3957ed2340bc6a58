//! Relational plans and the catalog.
