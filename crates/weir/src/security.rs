//! Weir has no certificates or passwords yet, so it goes beyond loopback only when told that it may.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Result, ensure};
use weir_net::Address;

/// Fails, unless `insecure`, if one of the addresses given by `flag` is not on loopback.
pub fn require_loopback(flag: &str, addresses: &[Address], insecure: bool) -> Result<()> {
    for address in addresses.iter().filter(|_| !insecure) {
        let resolved = resolve(address);
        ensure!(
            !resolved.is_empty() && resolved.iter().all(|at| at.ip().is_loopback()),
            "{flag} {address} is not on loopback. Beyond it Weir demands certificates and \
             passwords, which this version does not have. On a network that you trust, pass \
             --insecure: anyone who can connect can then read and change everything"
        );
    }
    Ok(())
}

/// What a name stands for. Nothing, if it is unknown.
pub fn resolve(address: &Address) -> Vec<SocketAddr> {
    address.as_str().to_socket_addrs().into_iter().flatten().collect()
}
