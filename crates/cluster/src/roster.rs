//! Who the voters are, and how one is replaced by a node at another address.
//!
//! The number of *seats* never changes, and so neither does the size of a majority. A voter goes by
//! the last roster in its own log, committed or not. A replacement takes two entries. The first
//! leaves the seat vacant and names an heir; the second, proposed only once the first is committed,
//! seats the heir. Why the old holder and the heir can never both count:
//!
//! - Whoever has the first entry sends the old holder nothing, so its majorities are also majorities
//!   of the roster before.
//! - The heir takes part only once it has the second. By then the first is committed, so whoever
//!   lacks it can neither be elected nor go on leading.
//! - The heir recovers as an emptied disk would, and so keeps the old holder's promises.
//!
//! An address is never seated twice, since its old holder might be running still.

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_types::{Error, Result, SqlState};

/// The voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    seats: Vec<Address>,
    /// The seat that is vacant, and its heir.
    vacancy: Option<(usize, Address)>,
    retired: Vec<Address>,
}

impl Roster {
    /// The voters of a new cluster, however they are listed.
    pub fn founding(voters: &[Address]) -> Self {
        let mut seats = voters.to_vec();
        seats.sort();
        seats.dedup();
        Self { seats, ..Self::default() }
    }

    /// The last holder of each seat.
    pub fn seats(&self) -> &[Address] {
        &self.seats
    }

    /// The seats as they will be once a vacancy is filled.
    pub fn next_seats(&self) -> Vec<Address> {
        let mut seats = self.seats.clone();
        if let Some((seat, heir)) = &self.vacancy {
            seats[*seat] = heir.clone();
        }
        seats
    }

    /// Who has a seat, unless it is vacant.
    pub fn holder(&self, seat: usize) -> Option<&Address> {
        let is_vacant = self.vacancy.as_ref().is_some_and(|(vacant, _)| *vacant == seat);
        self.seats.get(seat).filter(|_| !is_vacant)
    }

    /// The seat that `voter` holds.
    pub fn seat_of(&self, voter: &Address) -> Option<usize> {
        (0..self.seats.len()).find(|&seat| self.holder(seat) == Some(voter))
    }

    /// How many entries have changed it.
    pub fn version(&self) -> usize {
        2 * self.retired.len() + usize::from(self.vacancy.is_some())
    }

    /// Who waits to be seated.
    pub fn heir(&self) -> Option<&Address> {
        self.vacancy.as_ref().map(|(_, heir)| heir)
    }

    /// Those that have been replaced.
    pub fn retired(&self) -> &[Address] {
        &self.retired
    }

    /// Whether `voter` is, was or is to be among them.
    pub fn mentions(&self, voter: &Address) -> bool {
        self.seats.iter().chain(self.heir()).chain(&self.retired).any(|other| other == voter)
    }

    /// Brings a list of voters that may be old up to date, and keeps its order. A list that names
    /// none of these voters is another cluster's, and is left alone.
    pub fn amend(&self, voters: &mut Vec<Address>) {
        if !voters.iter().any(|voter| self.mentions(voter)) {
            return;
        }
        voters.retain(|voter| !self.retired.contains(voter));
        for voter in &self.seats {
            if !voters.contains(voter) {
                voters.push(voter.clone());
            }
        }
    }

    pub(crate) fn check_vacate(&self, old: &Address, heir: &Address) -> Result<()> {
        let obstacle = if let Some(heir) = self.heir() {
            format!("{heir} is replacing a voter already")
        } else if !self.seats.contains(old) {
            format!("there is no voter at {old}")
        } else if self.seats.contains(heir) || self.retired.contains(heir) {
            format!("{heir} is or has been a voter")
        } else if self.seats.len() < 3 {
            "with fewer than three voters, the others are no majority".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, obstacle))
    }

    pub(crate) fn vacate(&mut self, old: &Address, heir: &Address) {
        self.vacancy = Some((self.seat_of(old).expect("the command was checked"), heir.clone()));
    }

    pub(crate) fn seat_heir(&mut self) {
        let (seat, heir) = self.vacancy.take().expect("the command was checked");
        self.retired.push(std::mem::replace(&mut self.seats[seat], heir));
    }
}
