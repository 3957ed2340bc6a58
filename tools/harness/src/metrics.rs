//! What a node says about itself over HTTP.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};

/// The body at `path`. Any status but success is an error.
pub fn http_get(address: SocketAddr, path: &str) -> Result<String> {
    let url = format!("http://{address}{path}");
    let request = ureq::get(&url).config().proxy(None).timeout_global(Some(Duration::from_secs(5)));
    let mut response = request.build().call().context(url)?;
    Ok(response.body_mut().read_to_string()?)
}

/// Prometheus samples by name, each summed over its labels and over the nodes that were read.
#[derive(Clone, Debug, Default)]
pub struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    /// Reads `/metrics` at every one of `addresses`.
    pub fn scrape(addresses: impl IntoIterator<Item = SocketAddr>) -> Result<Metrics> {
        let mut metrics = Metrics::default();
        for address in addresses {
            metrics.add(&http_get(address, "/metrics")?);
        }
        Ok(metrics)
    }

    fn add(&mut self, exposition: &str) {
        for line in exposition.lines().filter(|line| !line.starts_with('#')) {
            let name = line.split(['{', ' ']).next().unwrap_or_default();
            if let Some(value) = line.rsplit(' ').next().and_then(|text| text.parse::<f64>().ok()) {
                *self.0.entry(name.to_owned()).or_default() += value;
            }
        }
    }

    /// The sum of the samples called `name`. A name that no node exports is an error, never zero.
    pub fn get(&self, name: &str) -> Result<f64> {
        self.0.get(name).copied().with_context(|| format!("no metric is called {name}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_are_summed_over_labels() {
        let mut metrics = Metrics::default();
        metrics.add("# HELP a 7\na{view=\"x y\"} 2\na{view=\"z\"} 3\nab 1\n# EOF\n");
        assert_eq!(metrics.get("a").unwrap(), 5.0);
        assert!(metrics.get("b").is_err());
    }
}
