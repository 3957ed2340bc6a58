//! Runs the graphs and serves reads of views.
