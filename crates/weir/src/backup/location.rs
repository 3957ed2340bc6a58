//! Where a command is told that a backup is.

use std::ffi::OsStr;
use std::sync::Arc;

use anyhow::Result;
use clap::builder::{TypedValueParser, ValueParserFactory};
use clap::error::ErrorKind;
use clap::{Arg, Command, Error};
use object_store::path::Path;

use super::archive::{Folder, Place};
use super::bucket::Bucket;
use crate::paths::LocalPath;

const SCHEME: &str = "s3://";

#[derive(Clone)]
pub enum Location {
    Folder(std::path::PathBuf),
    Bucket { name: String, prefix: Path },
}

impl Location {
    pub async fn reach(&self) -> Result<Arc<dyn Place>> {
        Ok(match self {
            Self::Folder(path) => Arc::new(Folder(path.clone())),
            Self::Bucket { name, prefix } => Arc::new(Bucket::connect(name, prefix.clone()).await?),
        })
    }

    /// Takes what follows the scheme.
    fn in_bucket(text: &str) -> Option<Self> {
        let (name, prefix) = text.split_once('/').unwrap_or((text, ""));
        let is_name = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        (name.starts_with(|it: char| it.is_ascii_alphanumeric()) && name.chars().all(is_name))
            .then_some(Self::Bucket { name: name.to_owned(), prefix: Path::parse(prefix).ok()? })
    }
}

impl ValueParserFactory for Location {
    type Parser = Parser;

    fn value_parser() -> Parser {
        Parser
    }
}

#[derive(Clone)]
pub struct Parser;

impl TypedValueParser for Parser {
    type Value = Location;

    fn parse_ref(
        &self,
        command: &Command,
        arg: Option<&Arg>,
        value: &OsStr,
    ) -> Result<Location, Error> {
        let Some(rest) = value.to_str().and_then(|it| it.strip_prefix(SCHEME)) else {
            let wanted = "a path on this machine or s3://BUCKET/PREFIX";
            return LocalPath { wanted }.parse_ref(command, arg, value).map(Location::Folder);
        };
        // It may hold a password.
        let message = "that is not of the form s3://BUCKET/PREFIX. Keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY\n";
        Location::in_bucket(rest)
            .ok_or_else(|| Error::raw(ErrorKind::ValueValidation, message).with_cmd(command))
    }
}
