//! `weir certs`: a cluster's authority, and the certificates of its nodes and operators.
//!
//! It never replaces a file, so running it again only adds nodes. Keys are readable by their owner
//! alone from the moment that they exist.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use weir_net::Tls;

use crate::output::out;

const AUTHORITY_KEY: &str = "ca.key";
const OPERATOR: &str = "operator";
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_DAYS: u32 = 7300;

#[derive(clap::Args)]
pub struct Certs {
    /// The folder for the authority, in which each holder gets a folder to pass to --certs.
    #[arg(long, default_value = "weir-certs")]
    dir: PathBuf,
    /// For each node, the names and IP addresses by which other nodes and clients reach it.
    #[arg(value_name = "HOST[,HOST...]")]
    nodes: Vec<String>,
    /// How long the holders' certificates are valid.
    #[arg(long, default_value_t = 1825)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(AUTHORITY_DAYS)))]
    days: u32,
}

impl Certs {
    pub fn run(self) -> Result<()> {
        let is_host = |host: &str| {
            let is_name = host.chars().all(|c| c.is_ascii_alphanumeric() || "-_.*".contains(c));
            host.parse::<std::net::IpAddr>().is_ok()
                || is_name && !host.starts_with('.') && !["", OPERATOR].contains(&host)
        };
        for host in self.nodes.iter().flat_map(|node| node.split(',')) {
            ensure!(is_host(host), "\"{host}\" is not a host's name or IP address, without a port");
        }
        let authority = self.authority()?;
        self.issue(&authority, OPERATOR, Vec::new())?;
        for node in &self.nodes {
            let hosts: Vec<String> = node.split(',').map(str::to_owned).collect();
            self.issue(&authority, &hosts[0].clone(), hosts)?;
        }
        Ok(())
    }

    /// The authority in the folder, after making one if there is none.
    fn authority(&self) -> Result<Issuer<'static, KeyPair>> {
        let (key_file, file) = (self.dir.join(AUTHORITY_KEY), self.dir.join(Tls::AUTHORITY));
        let mut params = params("Weir cluster authority", Vec::new(), AUTHORITY_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        if !file.exists() {
            let key = KeyPair::generate()?;
            write(&key_file, &key.serialize_pem())?;
            write(&file, &params.self_signed(&key)?.pem())?;
            out!("made {}: keep it off the nodes", key_file.display())?;
        }
        let key = fs::read_to_string(&key_file)
            .with_context(|| format!("cannot read {}", key_file.display()))?;
        let key = KeyPair::from_pem(&key).ok();
        Ok(Issuer::new(params, key.with_context(|| format!("{AUTHORITY_KEY} holds no key"))?))
    }

    /// Without `hosts`, the holder can call nodes but not pass for one.
    fn issue(&self, authority: &Issuer<KeyPair>, name: &str, hosts: Vec<String>) -> Result<()> {
        let folder = self.dir.join(name);
        if folder.join(Tls::CERTIFICATE).exists() {
            out!("kept {}", folder.display())?;
            return Ok(());
        }
        let usages = if hosts.is_empty() { vec![ClientAuth] } else { vec![ClientAuth, ServerAuth] };
        let mut params = params(name, hosts, self.days)?;
        params.extended_key_usages = usages;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        write(&folder.join(Tls::AUTHORITY), &fs::read_to_string(self.dir.join(Tls::AUTHORITY))?)?;
        write(&folder.join(Tls::KEY), &key.serialize_pem())?;
        write(&folder.join(Tls::CERTIFICATE), &params.signed_by(&key, authority)?.pem())?;
        out!("made {}", folder.display())?;
        Ok(())
    }
}

fn params(name: &str, hosts: Vec<String>, days: u32) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, name);
    // Some node's clock may be behind this machine's.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = (SystemTime::now() + DAY * days).into();
    Ok(params)
}

fn write(path: &Path, contents: &str) -> Result<()> {
    let create = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(path))?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(contents.as_bytes())
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}
