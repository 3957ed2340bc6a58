//! Joins the stream, the store and the views, and runs statements.
