//! Sends one holder the committed entries, and tells the gate how far it has synced them.
//!
//! One call is under way at a time. All that commits meanwhile goes in the next, and shares its fsync.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_cluster::Stamp;
use weir_net::{Address, CallError, Endpoint};

use super::{Holders, Standing};
use crate::protocol::{Errand, Keep, KeepReply};
use crate::voter::Member;
use crate::voter::leadership::Leadership;
use crate::voter::types::{size_of, stamp};

/// A holder hears from the leader this often, even if there is no new entry.
const IDLE_INTERVAL: Duration = Duration::from_millis(400);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A call may take this long, and as long again for every so many bytes. Each append in a row that fails doubles that.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const BYTES_PER_TIMEOUT: usize = 2 << 20;
const MAX_DOUBLINGS: u32 = 6;
/// For how long calls go by way of another voter, once the holder could not be reached directly.
const DETOUR: Duration = Duration::from_secs(10);

pub struct Feed {
    holder: Address,
    holders: Arc<Holders>,
    member: Member,
    endpoint: Endpoint,
    /// Where the holder's copy ends, if that is known and the log can go on from there.
    end: Option<Stamp>,
    failed_appends: u32,
    /// The voter that passes the calls on, and since when.
    detour: Option<(Address, Instant)>,
}

impl Feed {
    pub fn new(holder: Address, leadership: &Leadership, endpoint: Endpoint) -> Self {
        let (holders, member) = (leadership.holders.clone(), leadership.member.clone());
        Self { holder, holders, member, endpoint, end: None, failed_appends: 0, detour: None }
    }

    pub async fn run(mut self) {
        loop {
            let errand = self.next_errand().await;
            let ledger = &self.member.ledger;
            let (held, applied) = (ledger.gate().held(), ledger.applied().position());
            let kept = self.call(errand).await;
            let ledger = &self.member.ledger;
            let is_ours = |end: &Stamp| ledger.has(*end) && end.position >= ledger.truncated();
            self.end = kept.and_then(|kept| kept.end).filter(is_ours);
            match (kept, self.end) {
                (None, _) => sleep(RETRY_PAUSE).await,
                (_, None) => self.make_do_with_a_note().await,
                (_, Some(end)) => {
                    ledger.hold(end.position);
                    let keeps_up = end.position > held || end.position >= applied;
                    let news =
                        if keeps_up { Standing::KeptUp(Instant::now()) } else { Standing::Behind };
                    self.holders.observe(&self.holder, news);
                }
            }
        }
    }

    async fn next_errand(&self) -> Errand {
        let (Member { ledger, storage, .. }, Some(after)) = (&self.member, self.end) else {
            return Errand::Report;
        };
        let _ = timeout(IDLE_INTERVAL, ledger.until_past(after.position.0)).await;
        let (first, last) = (after.position.0 + 1, ledger.applied().id.index);
        match storage.read_to_send(first..last + 1).await {
            // The log may have been cut meanwhile.
            Ok(entries) if entries.first().is_some_and(|it| it.log_id.index == first) => {
                Errand::Append { after, entries }
            }
            _ => Errand::Report,
        }
    }

    /// For a holder that cannot add to its copy. It notes the writes that no other is going to copy.
    async fn make_do_with_a_note(&mut self) {
        self.holders.observe(&self.holder, Standing::Stuck(Instant::now()));
        let ledger = self.member.ledger.clone();
        if timeout(RETRY_PAUSE, ledger.until_gate(|gate| gate.is_shut())).await.is_err() {
            return;
        }
        let last = stamp(ledger.applied().id);
        if !self.holders.any_keeps_up(|_| true) && self.call(Errand::Note(last)).await.is_some() {
            ledger.hold(last.position);
        } else {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// What the holder says, unless it is of another history.
    async fn call(&mut self, errand: Errand) -> Option<KeepReply> {
        let (is_report, mut patience) = (matches!(errand, Errand::Report), CALL_TIMEOUT);
        if let Errand::Append { entries, .. } = &errand {
            let bytes: usize = entries.iter().map(size_of).sum();
            patience *= (1 + bytes / BYTES_PER_TIMEOUT) as u32;
        }
        if !is_report {
            patience *= 1 << self.failed_appends.min(MAX_DOUBLINGS);
        }
        self.detour.take_if(|(_, since)| since.elapsed() >= DETOUR);
        let peer = self.detour.as_ref().map_or(&self.holder, |(voter, _)| voter);
        let request = Keep { holder: self.holder.clone(), errand };
        let reply = self.endpoint.call(peer, request, patience).await;
        match (&reply, is_report) {
            (Err(CallError::Refused(_)) | Ok(None), true) => self.detour = None,
            (Err(_), true) => self.change_route(),
            (Ok(_), true) => {}
            (Err(_), false) => self.failed_appends += 1,
            (Ok(_), false) => self.failed_appends = 0,
        }
        reply.ok()?.filter(|kept| self.member.ledger.has(kept.head))
    }

    /// Tries the direct way and some other voter in turn.
    fn change_route(&mut self) {
        let voters = self.member.ledger.applied().voters;
        let others =
            Vec::from_iter(voters.seats().iter().filter(|it| *it != self.endpoint.address()));
        let chosen = (self.endpoint.host().random() as usize).checked_rem(others.len());
        let chosen = chosen.filter(|_| self.detour.is_none());
        self.detour = chosen.map(|nth| (others[nth].clone(), Instant::now()));
    }
}
