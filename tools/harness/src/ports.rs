//! Loopback ports that no other user of the harness will take, even while their node is down.
//!
//! A TCP port is claimed by holding the UDP port of the same number. That excludes other threads and
//! other processes alike, and the kernel releases the claim however its holder ends. The ports lie
//! below the ephemeral range, so an outgoing connection cannot land on one either.

use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};

use anyhow::{Context, Result};

/// A run of consecutive ports, claimed until it is dropped.
#[derive(Debug)]
pub struct Ports {
    first: u16,
    claims: Vec<UdpSocket>,
}

impl Ports {
    /// Claims `count` ports from the range in `WEIR_TEST_PORTS`, by default `28000-28999`.
    pub fn claim(count: u16) -> Result<Ports> {
        let range = std::env::var("WEIR_TEST_PORTS").unwrap_or_else(|_| "28000-28999".to_owned());
        let (low, high) = range
            .split_once('-')
            .and_then(|(low, high)| Some((low.parse::<u16>().ok()?, high.parse::<u16>().ok()?)))
            .context("WEIR_TEST_PORTS must look like 28000-28999")?;
        (low..=high.saturating_sub(count - 1))
            .find_map(|first| Ports::claim_at(first, count))
            .with_context(|| format!("no {count} consecutive ports are free in {range}"))
    }

    fn claim_at(first: u16, count: u16) -> Option<Ports> {
        let claim = |offset| {
            let address = (Ipv4Addr::LOCALHOST, first + offset);
            let claim = UdpSocket::bind(address).ok()?;
            // A trial listener would live on in any child that another thread is forking just then.
            TcpStream::connect(address).is_err().then_some(claim)
        };
        Some(Ports { first, claims: (0..count).map(claim).collect::<Option<_>>()? })
    }

    /// The loopback address of the port at `offset` in the run.
    pub fn address(&self, offset: u16) -> SocketAddr {
        assert!(usize::from(offset) < self.claims.len(), "port {offset} was not claimed");
        (Ipv4Addr::LOCALHOST, self.first + offset).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_do_not_overlap_though_nothing_listens() {
        let (a, b) = (Ports::claim(3).unwrap(), Ports::claim(3).unwrap());
        assert!(a.first.abs_diff(b.first) >= 3);
    }
}
