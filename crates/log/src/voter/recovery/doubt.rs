//! Every reason for which a voter cannot go on by [receipts](super::witnesses), in words for its log.

use std::fmt;

use weir_net::Address;

/// Why the receipts do not show that no voter has lost anything.
#[derive(Clone, Debug, PartialEq)]
pub enum Doubt {
    VacantSeat,
    /// It and the voters that count are no majority, since these do not count.
    TooFew(Vec<(Address, Lack)>),
    /// The `witness` has had a visit from another line of that `voter`.
    Stranger {
        voter: Address,
        witness: Address,
    },
    NoneRunning,
    /// The log that names the workers could not be read, or is no longer the most up to date.
    UnknownWorkers,
    /// No [go-between](super::go_betweens) shows that no other life has followed a farewell.
    NoGoBetween,
}

/// Why one voter does not count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lack {
    Answer,
    Receipt,
    RecentReceipt,
    Memory,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::VacantSeat => f.write_str("a voter is being replaced"),
            Self::TooFew(lacks) => {
                let each = lacks.iter().map(|(voter, lack)| format!("{voter} {lack}"));
                f.write_str(&Vec::from_iter(each).join(", and "))
            }
            Self::Stranger { voter, witness } => {
                write!(f, "{witness} has heard from {voter} on another machine or another disk")
            }
            Self::NoneRunning => {
                f.write_str("no voter or worker that answers has kept running as their witness")
            }
            Self::NoGoBetween => f.write_str(
                "no worker that has run since a voter's clean stop rules out that it has run elsewhere",
            ),
            Self::UnknownWorkers => f.write_str("it has yet to find out which workers to ask"),
        }
    }
}

impl fmt::Display for Lack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Answer => "does not answer, or has other voters",
            Self::Receipt => "has no receipt",
            Self::RecentReceipt => "has been stopped for too long",
            Self::Memory => "does not remember the time when the others stopped",
        })
    }
}
