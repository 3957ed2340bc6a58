//! When certificates end, and from when that is worth a warning.

use rustls::pki_types::CertificateDer;

const DAY_SECONDS: i64 = 86_400;
/// A certificate is near its end in its last month. One with a short life is so only in the last quarter of that,
/// since whatever renews those does it after two thirds.
const NEAR_SECONDS: i64 = 30 * DAY_SECONDS;
const NEAR_SHARE: i64 = 4;

/// The end of a certificate's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry {
    /// In seconds since 1970.
    pub ends: i64,
    began: i64,
}

impl Expiry {
    /// That of the first to end of a `chain`, or of the last to end of the `authorities` if that is sooner.
    pub(crate) fn of(chain: &[CertificateDer], authorities: &[CertificateDer]) -> Option<Expiry> {
        let read = |der: &CertificateDer| {
            let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
            let life = certificate.validity();
            Some(Expiry { ends: life.not_after.timestamp(), began: life.not_before.timestamp() })
        };
        chain.iter().filter_map(read).chain(authorities.iter().filter_map(read).max()).min()
    }

    /// What to tell an operator about the certificate of `holder`, if it is near its end at this time.
    pub fn warning(self, holder: &str, wall_clock_micros: i64) -> Option<String> {
        let left = self.ends - wall_clock_micros / 1_000_000;
        let when = match left {
            _ if left > NEAR_SECONDS.min((self.ends - self.began) / NEAR_SHARE) => return None,
            ..0 => "has expired".to_owned(),
            _ if left < 2 * DAY_SECONDS => format!("expires in {} hours", left / 3600),
            _ => format!("expires in {} days", left / DAY_SECONDS),
        };
        Some(format!("the certificate of {holder} {when}: renew it, and send a node SIGHUP"))
    }
}

#[test]
fn a_certificate_is_warned_of_in_its_last_month_or_the_last_quarter_of_a_short_life() {
    let is_warned_of = |(life, day): (i64, i64)| {
        let expiry = Expiry { began: 0, ends: life * DAY_SECONDS };
        expiry.warning("it", day * DAY_SECONDS * 1_000_000).is_some()
    };
    let cases = [(1825, 1794), (1825, 1796), (12, 8), (12, 10), (12, 13)];
    assert_eq!(cases.map(is_warned_of), [false, true, false, true, true]);
}
