//! Chooses the writes made under load, such that the effect of each is known before it is sent.
//!
//! A vote always comes from an account that has not voted on that story, and a read marker stops short
//! of the first reply that is still unacknowledged, so it is certain which replies it marks as read.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::edits::Edits;
use crate::event::Event;
use crate::keys::Domain;
use crate::part::Part;
use crate::site::{FIRST_LIVE_SERIAL, HOT_ID, Site, comment_id, comment_serial, comment_story};

/// The share of a large site's writes that go to its further tables.
const EDIT_SHARE: f64 = 0.4;

/// How a story's votes have changed under load.
#[derive(Default, Serialize, Deserialize)]
struct Ballot {
    cast: u64,
    taken_back: u64,
}

/// One account's replies under one story.
#[derive(Serialize, Deserialize)]
struct Thread {
    marked: bool,
    /// The serials of the unread replies, oldest first, and whether each is known to be stored.
    unread: VecDeque<(u64, bool)>,
}

/// The source of one part's writes.
pub(crate) struct Writes {
    site: Site,
    part: Part,
    pub edits: Edits,
    pub past: PastWrites,
    /// The writes that were given up unacknowledged.
    pub in_doubt: Vec<Event>,
}

/// What later writes must know of earlier ones.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PastWrites {
    serials: u64,
    stories: u64,
    ballots: HashMap<u64, Ballot>,
    threads: HashMap<(u64, u64), Thread>,
    /// Every write so far.
    pub history: Vec<Event>,
}

impl Writes {
    pub(crate) fn new(site: Site, part: Part) -> Writes {
        Writes {
            site,
            part,
            edits: Edits::new(site, part),
            past: PastWrites::default(),
            in_doubt: Vec::new(),
        }
    }

    /// Draws the next write of the whole load. It is `None` if it belongs to another part.
    pub(crate) fn draw(&mut self, age: Duration, rng: &mut impl Rng) -> Option<Event> {
        let story = Domain::Story.draw(&self.site, age, rng);
        let event = match rng.random_range(0..100) {
            _ if self.site.is_large() && rng.random_bool(EDIT_SHARE) => self.edits.draw(age, rng),
            0..55 => self.vote(story),
            55..60 => self.unvote(story),
            60..78 => self.comment(story),
            78..98 => self.mark(self.reader_of(story, age, rng), story),
            _ => self.story(),
        }?;
        self.past.history.push(event);
        Some(event)
    }

    /// Likewise, the next vote on the hot story.
    pub(crate) fn hot_vote(&mut self) -> Option<Event> {
        self.vote(HOT_ID).inspect(|&event| self.past.history.push(event))
    }

    pub(crate) fn acknowledged(&mut self, event: Event) {
        if let Event::Comment(id) = event
            && let Some(account) = self.site.replies_to(id)
        {
            let unread = &mut self.thread(account, comment_story(id)).unread;
            let reply = unread.binary_search_by_key(&comment_serial(id), |&(serial, _)| serial);
            unread[reply.expect("an unacknowledged reply is never marked read")].1 = true;
        }
    }

    fn vote(&mut self, story: u64) -> Option<Event> {
        self.mine(self.site.story_author(story))?;
        let ballot = self.past.ballots.entry(story).or_default();
        let nth = self.site.initial_votes(story) + ballot.cast;
        if nth == self.site.accounts {
            // Everybody has voted, which only happens on a small site.
            return self.mark(self.site.story_author(story), story);
        }
        ballot.cast += 1;
        Some(Event::Vote { account: self.site.voter(story, nth), story })
    }

    fn unvote(&mut self, story: u64) -> Option<Event> {
        self.mine(self.site.story_author(story))?;
        let ballot = self.past.ballots.entry(story).or_default();
        if ballot.taken_back == self.site.initial_votes(story) {
            return self.vote(story);
        }
        ballot.taken_back += 1;
        Some(Event::Unvote { account: self.site.voter(story, ballot.taken_back - 1), story })
    }

    fn comment(&mut self, story: u64) -> Option<Event> {
        let serial = self.next_serial();
        let id = comment_id(story, serial);
        let recipient = self.site.replies_to(id);
        self.mine(recipient.unwrap_or(self.site.comment_author(id)))?;
        if let Some(account) = recipient {
            self.thread(account, story).unread.push_back((serial, false));
        }
        Some(Event::Comment(id))
    }

    /// As often as not one of the story's commenters, who may have replies waiting.
    fn reader_of(&self, story: u64, age: Duration, rng: &mut impl Rng) -> u64 {
        match self.site.initial_comments(story).choose(rng) {
            Some(comment) if rng.random() => self.site.comment_author(comment),
            _ => Domain::Account.draw(&self.site, age, rng),
        }
    }

    fn mark(&mut self, account: u64, story: u64) -> Option<Event> {
        self.mine(account)?;
        let now = self.next_serial();
        let thread = self.thread(account, story);
        let read = thread.unread.iter().take_while(|&&(_, stored)| stored).count();
        thread.unread.drain(..read);
        let upto = thread.unread.front().map_or(now, |&(serial, _)| serial - 1);
        let first = !std::mem::replace(&mut thread.marked, true);
        Some(Event::Marker { account, story, upto, first, read: read as u32 })
    }

    fn story(&mut self) -> Option<Event> {
        self.past.stories += 1;
        let id = self.site.stories + self.past.stories;
        self.mine(self.site.story_author(id)).map(|()| Event::Story(id))
    }

    fn mine(&self, account: u64) -> Option<()> {
        self.part.owns(account).then_some(())
    }

    fn next_serial(&mut self) -> u64 {
        self.past.serials += 1;
        FIRST_LIVE_SERIAL + self.past.serials
    }

    fn thread(&mut self, account: u64, story: u64) -> &mut Thread {
        self.past.threads.entry((account, story)).or_insert_with(|| {
            let marker = self.site.initial_marker(account, story);
            let replies = self.site.initial_replies(account, story);
            let unread = replies.filter(|&serial| Some(serial) > marker);
            Thread {
                marked: marker.is_some(),
                unread: unread.map(|serial| (serial, true)).collect(),
            }
        })
    }
}
