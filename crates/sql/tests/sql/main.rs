//! SQL from text to rows, with a real PostgreSQL as the judge wherever it can be.

mod database;
mod definitions;
mod frames;
mod functions;
mod image;
mod integrity;
mod limits;
mod oracle;
mod qualified;
mod random;
mod restated;
mod round_trips;
mod scripts;
mod stops;
mod transcripts;
