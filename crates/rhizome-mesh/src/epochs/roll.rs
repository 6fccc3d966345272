//! What other members have lately said of their epochs, and when to ask them again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_overlay::PublicKey;
use rhizome_wire::wire::Post;

use crate::survey::pause_after;

/// A post is acted on for this long. An older one would still be safe, but its member may be down.
const FRESH_FOR: Duration = Duration::from_secs(3);
/// Roll calls slow down to this period while nothing changes here.
const LONGEST_PERIOD: Duration = Duration::from_secs(1);
/// A member that has missed so many requests in a row is called at a short period, to tell loss from absence.
/// One that has missed more is absent. At 30 % loss each way, one such run in 800 is bad luck.
const DOUBTFUL: Range<u32> = 2..10;
const CHECK_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Line {
    heard: Option<(Time, Post)>,
    asked_at: Time,
    /// The requests since the member's last answer.
    misses: u32,
}

impl Line {
    fn fresh(&self, now: Time) -> Option<&Post> {
        let (at, post) = self.heard.as_ref()?;
        (now - *at < FRESH_FOR).then_some(post)
    }
}

/// Only members that this node has asked have a line.
#[derive(Default)]
pub(super) struct Roll {
    lines: BTreeMap<PublicKey, Line>,
    /// When this node's own epoch, office or wish last changed.
    stirred_at: Time,
    send_at: Time,
}

impl Roll {
    /// Makes the next roll calls quick, since others are likely to change soon too.
    pub fn stir(&mut self, now: Time) {
        self.stirred_at = now;
    }

    pub fn record_request(&mut self, now: Time, member: PublicKey) {
        let line = self.lines.entry(member).or_default();
        (line.asked_at, line.misses) = (now, line.misses.saturating_add(1));
    }

    pub fn record_post(&mut self, now: Time, member: PublicKey, post: Post) {
        if let Some(line) = self.lines.get_mut(&member) {
            (line.heard, line.misses) = (Some((now, post)), 0);
        }
    }

    pub fn retain(&mut self, stays: impl Fn(&PublicKey) -> bool) {
        self.lines.retain(|member, _| stays(member));
    }

    pub fn fresh(&self, now: Time, member: &PublicKey) -> Option<&Post> {
        self.lines.get(member)?.fresh(now)
    }

    /// A member's last post, however old.
    pub fn last(&self, member: &PublicKey) -> Option<Post> {
        self.lines.get(member)?.heard.map(|(_, post)| post)
    }

    pub fn all_fresh(&self, now: Time) -> impl Iterator<Item = &Post> {
        self.lines.values().filter_map(move |line| line.fresh(now))
    }

    /// A member's last post, however old, unless the member has stopped answering.
    pub fn present(&self, member: &PublicKey) -> Option<&Post> {
        let line = self.lines.get(member).filter(|line| line.misses < DOUBTFUL.end)?;
        line.heard.as_ref().map(|(_, post)| post)
    }

    /// Whom to call now: those of `wanted` that are due, and the doubtful ones among those that are `watched`.
    pub fn poll_round(
        &mut self,
        now: Time,
        wanted: Vec<PublicKey>,
        watched: impl Fn(&PublicKey) -> bool,
    ) -> Vec<PublicKey> {
        if now < self.send_at {
            return Vec::new();
        }
        let period = LONGEST_PERIOD.min((now - self.stirred_at) / 2);
        let is_due = |member: &PublicKey| {
            self.lines.get(member).is_none_or(|line| now - line.asked_at >= period)
        };
        let doubtful = self.lines.iter().filter(|(member, line)| {
            DOUBTFUL.contains(&line.misses) && now - line.asked_at >= CHECK_EVERY && watched(member)
        });
        let mut due = Vec::from_iter(doubtful.map(|(&member, _)| member));
        due.extend(wanted.into_iter().filter(is_due));
        due.sort_unstable();
        due.dedup();
        for &member in &due {
            self.record_request(now, member);
        }
        if !due.is_empty() {
            self.send_at = now + pause_after(due.len());
        }
        due
    }
}
