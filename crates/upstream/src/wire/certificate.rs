//! Checks the upstream's certificate.
//!
//! rustls holds certificates to the rules of the web. PostgreSQL's manual makes three kinds that break those, and
//! that libpq takes: of version 1, signed by themselves, and with the host only in their common name.

use std::net::IpAddr;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SignatureVerificationAlgorithm, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use x509_parser::prelude::{ASN1Time, FromDer, GeneralName, X509Certificate, X509Version};

/// What is checked of a certificate, and by which authorities. The server must always have its key.
#[derive(Debug)]
pub enum Verifier {
    Nothing,
    Authority(Vec<CertificateDer<'static>>),
    /// Its authority too.
    Name(Vec<CertificateDer<'static>>),
}

fn algorithms() -> WebPkiSupportedAlgorithms {
    weir_net::tls_provider().signature_verification_algorithms
}

fn parse<'a>(certificate: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>, Error> {
    Ok(X509Certificate::from_der(certificate).map_err(|_| CertificateError::BadEncoding)?.1)
}

fn has_signed(
    signer: &X509Certificate,
    (message, signature): (&[u8], &[u8]),
    algorithms: &[&dyn SignatureVerificationAlgorithm],
) -> bool {
    let key = &signer.public_key().subject_public_key.data;
    algorithms.iter().any(|it| it.verify_signature(key, message, signature).is_ok())
}

/// Whether an authority may vouch only for some names. Only rustls checks that, and only of alternative names.
fn limits_names(authority: &X509Certificate) -> bool {
    !matches!(authority.name_constraints(), Ok(None))
}

/// Whether `issuer` has signed `certificate`, and may do so with `depth` other authorities beneath it.
fn has_issued(issuer: &X509Certificate, certificate: &X509Certificate, depth: usize) -> bool {
    let is_authority = matches!(issuer.basic_constraints(), Ok(Some(it))
        if it.value.ca && it.value.path_len_constraint.is_none_or(|most| depth <= most as usize));
    let signed = (certificate.tbs_certificate.as_ref(), &*certificate.signature_value.data);
    is_authority
        && !limits_names(issuer)
        && !issuer.extensions().iter().any(|it| it.critical && it.parsed_extension().unsupported())
        && issuer.key_usage().is_ok_and(|it| it.is_none_or(|it| it.value.key_cert_sign()))
        && issuer.extended_key_usage().is_ok_and(|it| it.is_none_or(|it| it.value.server_auth))
        && issuer.subject().as_raw() == certificate.issuer().as_raw()
        && has_signed(issuer, signed, algorithms().all)
}

/// Whether `chain`, in its order, leads from a certificate with no extensions to one of `roots`.
fn leads_to_root<'a>(
    mut certificate: &'a X509Certificate<'a>,
    (chain, roots): (&'a [X509Certificate<'a>], &[X509Certificate]),
    now: ASN1Time,
) -> bool {
    for depth in 0..=chain.len() {
        let is_issuer = |it: &X509Certificate| {
            it.validity().is_valid_at(now) && has_issued(it, certificate, depth)
        };
        match chain.get(depth) {
            _ if roots.iter().any(is_issuer) => return true,
            Some(next) if is_issuer(next) => certificate = next,
            _ => break,
        }
    }
    false
}

/// A star stands for the whole of the first label.
fn matches_host(pattern: &str, host: &str) -> bool {
    match (pattern.strip_prefix("*."), host.split_once('.')) {
        (Some(domain), Some((_, rest))) => !domain.is_empty() && domain.eq_ignore_ascii_case(rest),
        _ => pattern.eq_ignore_ascii_case(host),
    }
}

/// As in libpq, the common name counts unless there is an alternative name of the host's kind.
fn names_host(certificate: &X509Certificate, host: &str, trusts_common_name: bool) -> bool {
    let address = host.parse().ok().map(|address| match address {
        IpAddr::V4(it) => it.octets().to_vec(),
        IpAddr::V6(it) => it.octets().to_vec(),
    });
    let Ok(extension) = certificate.subject_alternative_name() else { return false };
    let names = extension.iter().flat_map(|it| &it.value.general_names);
    let verdicts = Vec::from_iter(names.filter_map(|name| match (name, &address) {
        (GeneralName::DNSName(pattern), None) => Some(matches_host(pattern, host)),
        (GeneralName::IPAddress(octets), Some(address)) => Some(octets == address),
        _ => None,
    }));
    let common = certificate.subject().iter_common_name().next().and_then(|it| it.as_str().ok());
    match common.filter(|_| trusts_common_name && verdicts.is_empty()) {
        Some(pattern) => matches_host(pattern, host),
        None => verdicts.contains(&true),
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        encoded: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (Verifier::Authority(trusted) | Verifier::Name(trusted)) = self else {
            return Ok(ServerCertVerified::assertion());
        };
        let certificate = parse(encoded)?;
        let time = ASN1Time::from_timestamp(now.as_secs() as i64).ok();
        let time = time.filter(|&it| certificate.validity().is_valid_at(it));
        let time = time.ok_or(CertificateError::Expired)?;
        let [links, roots] = [chain, trusted].map(|it| Vec::from_iter(it.iter().flat_map(parse)));
        let is_own_root = trusted.contains(encoded)
            && certificate.subject().as_raw() == certificate.issuer().as_raw();
        match certificate.version() {
            _ if is_own_root => {}
            X509Version::V1 if leads_to_root(&certificate, (&links, &roots), time) => {}
            X509Version::V1 => return Err(CertificateError::UnknownIssuer.into()),
            _ => {
                let (parsed, mut store) =
                    (ParsedCertificate::try_from(encoded)?, RootCertStore::empty());
                store.add_parsable_certificates(trusted.iter().cloned());
                let all = algorithms().all;
                verify_server_cert_signed_by_trust_anchor(&parsed, &store, chain, now, all)?;
            }
        }
        let trusts_common_name = !links.iter().chain(&roots).any(limits_names);
        match self {
            Verifier::Name(_) if !names_host(&certificate, &name.to_str(), trusts_common_name) => {
                Err(CertificateError::NotValidForName.into())
            }
            _ => Ok(ServerCertVerified::assertion()),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let (signer, mapping) = (parse(certificate)?, algorithms().mapping);
        let mut of_scheme = mapping.iter().filter(|(scheme, _)| *scheme == signed.scheme);
        match of_scheme.any(|(_, it)| has_signed(&signer, (message, signed.signature()), it)) {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = parse(certificate)?.public_key().raw.to_vec().into();
        verify_tls13_signature_with_raw_key(message, &key, signed, &algorithms())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        algorithms().supported_schemes()
    }
}

#[test]
fn a_star_stands_for_one_label() {
    let hosts = ["db.Example.com", "example.com", "a.db.example.com", "db.example.org"];
    assert_eq!(hosts.map(|host| matches_host("*.example.com", host)), [true, false, false, false]);
}
