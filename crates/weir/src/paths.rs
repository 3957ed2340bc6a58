//! Refuses a URL wherever a command takes a path. The file system would take `s3://bucket/x` for a folder named `s3:`.

use std::any::TypeId;
use std::ffi::OsStr;
use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::error::ErrorKind;
use clap::{Arg, Command, Error};

/// `command`, with that check on each of its paths, and on those of its subcommands.
pub fn refusing_urls(command: Command) -> Command {
    let check = |arg: Arg| match arg.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
        true => arg.value_parser(LocalPath { wanted: "a path on this machine" }),
        false => arg,
    };
    command.mut_args(check).mut_subcommands(refusing_urls)
}

#[derive(Clone)]
pub struct LocalPath {
    /// What its refusal says that the argument takes.
    pub wanted: &'static str,
}

impl TypedValueParser for LocalPath {
    type Value = PathBuf;

    fn parse_ref(
        &self,
        command: &Command,
        arg: Option<&Arg>,
        value: &OsStr,
    ) -> Result<PathBuf, Error> {
        let text = value.to_string_lossy();
        // A script that has tidied the URL as a path leaves it one slash.
        let Some((scheme, _)) = text.split_once(":/").filter(|(start, _)| !start.contains('/'))
        else {
            return PathBufValueParser::new().parse_ref(command, arg, value);
        };
        // The rest of it may hold a password.
        let message = format!(
            "{} takes {}, not a URL such as {scheme}://... \
             If you do mean a local folder named '{scheme}:', put ./ before it\n",
            arg.map(Arg::to_string).unwrap_or_default(),
            self.wanted
        );
        Err(Error::raw(ErrorKind::ValueValidation, message).with_cmd(command))
    }
}
