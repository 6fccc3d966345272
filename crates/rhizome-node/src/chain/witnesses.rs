//! Who confirms a producer's blocks, who is asked after its start, and how many of each it takes.
//!
//! These are Byzantine quorums (Malkhi and Reiter, 1998) for data that is signed: any `confirm` of the witnesses
//! have more than `faults` in common with any `ask`. A *fault* is a witness that lies, loses
//! its disk, joins or leaves, at any time since a block was signed.

use std::sync::Arc;

use rhizome_mesh::{Config, Height, JurorsList, Jury, PeerId, PublicKey, Roster, Standing, Time};

/// With more, the quorums of 64 witnesses would be so large that a tenth of them being down could stop a
/// producer.
const MAX_FAULTS: usize = 15;

/// The thresholds for some number of witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    /// How many witnesses must have stored a block before it is confirmed.
    pub confirm: usize,
    /// How many must have answered after a start before anything is signed.
    pub ask: usize,
    /// How many faulty witnesses a confirmation survives, together with the loss of the producer's disk.
    pub faults: usize,
}

impl Quorums {
    /// The quorums of so many witnesses. If the two differ, `confirm` is the larger, so that two blocks
    /// which an old disk, a second process or a new key has signed at one height cannot both get one.
    ///
    /// Two witnesses are the exception, or three nodes could not spare one. Both are asked, so the producer
    /// knows every height that either has used. Only above those, and among three members, does one receipt suffice.
    pub fn of(witnesses: usize) -> Quorums {
        let faults = (witnesses.saturating_sub(1) / 3).min(MAX_FAULTS);
        let both = if witnesses == 0 { 0 } else { witnesses + faults + 1 };
        let confirm = if witnesses == 2 { 1 } else { both.div_ceil(2) };
        Quorums { confirm, ask: both - confirm, faults }
    }

    /// How many witnesses must have stored a block at a height that may have been used before the start.
    pub fn confirm_again(self) -> usize {
        self.confirm.max(self.ask)
    }
}

/// Whether this is a hidden producer that could never reach a quorum of its witnesses. Only a public
/// member forwards its questions, so without one among its pins it reaches only those that it pins.
pub(crate) fn lacks_a_public_sentry(config: &Config) -> bool {
    let is = |key: &PublicKey, standing| config.roster.standing_of(key) == standing;
    let pinned = config.pins.iter().map(|pin| &pin.key);
    if !is(&config.identity.key(), Standing::Hidden)
        || pinned.clone().any(|key| is(key, Standing::Public))
    {
        return false;
    }
    let witnesses = Witnesses::new(config);
    witnesses.count(pinned.filter(|key| is(key, Standing::Hidden)))
        < witnesses.quorums().confirm_again()
}

/// The members of a height's jury, other than this node.
pub(super) struct Jurors {
    keys: Vec<PublicKey>,
    has_me: bool,
    /// They are a lot of so many.
    drawn_from: Option<usize>,
    /// Another producer may sign the height too.
    has_rival: bool,
    /// That producer goes by a roster which this node has left behind, so this node's own vote is against it.
    is_former: bool,
}

impl Jurors {
    pub fn keys(&self) -> &[PublicKey] {
        &self.keys
    }

    /// Whether a member's receipt counts. If its list differs, this node's may be an old one. The block then spreads
    /// to the new jury if the member has been in touch with that since, but a rival may have got there first.
    pub fn counts(&self, member: &PublicKey, list: JurorsList, received_at: Time) -> bool {
        self.keys.contains(member)
            && match list {
                JurorsList::Same => true,
                JurorsList::Other { in_touch_at } => {
                    !self.has_rival && in_touch_at >= Some(received_at)
                }
            }
    }

    pub fn has_rival(&self) -> bool {
        self.has_rival
    }

    /// How many must have stored this node's block, if the jury has `more` members that its roster lacks.
    ///
    /// Half of the jury meet every quorum of a poll. With a rival it takes over half, so that both cannot have
    /// them. The producer's own disk may be lost, so it does not count, unless three members could otherwise not
    /// spare one.
    pub fn needed(&self, more: usize) -> usize {
        let others = self.keys.len() + more;
        match self.drawn_from {
            Some(all) => Jury::most_of_lot(self.keys.len()) * (all + more) / all,
            None if self.is_former && self.has_me => others.div_ceil(2),
            None if self.has_rival => (others / 2 + 1).min(others),
            None if others == 2 => 1,
            None => (others + usize::from(self.has_me)).div_ceil(2).min(others),
        }
    }
}

/// This node's witnesses under one roster. A relay has none.
pub(super) struct Witnesses {
    roster: Arc<Roster>,
    keys: Vec<PublicKey>,
}

impl Witnesses {
    pub fn new(config: &Config) -> Witnesses {
        let Config { roster, identity, pins, publish_copies, .. } = config;
        let is_producer = roster.find(&identity.key()).is_some_and(|me| roster.member(me).producer);
        let mut keys = Vec::new();
        if is_producer && *publish_copies > 0 {
            keys = roster.witnesses(identity);
            if keys.is_empty() {
                // All other members are hidden, so only pins can reach them.
                let pinned = pins.iter().map(|pin| pin.key);
                keys.extend(pinned.filter(|key| roster.standing_of(key) != Standing::Follower));
            }
        }
        Witnesses { roster: Arc::clone(roster), keys }
    }

    /// Whether these are the witnesses of `config`. Any change of the pins makes a new roster too.
    pub fn are_of(&self, config: &Config) -> bool {
        Arc::ptr_eq(&self.roster, &config.roster)
    }

    pub fn keys(&self) -> &[PublicKey] {
        &self.keys
    }

    pub fn quorums(&self) -> Quorums {
        let quorums = Quorums::of(self.keys.len());
        // One of two witnesses may have missed the reload that made a third member the producer.
        let needs_both = self.keys.len() == 2 && self.roster.len() > 3;
        if needs_both { Quorums { confirm: 2, ..quorums } } else { quorums }
    }

    /// Each group that other nodes poll for a height.
    pub fn juries(&self, config: &Config, height: Height) -> Vec<Jurors> {
        let Config { roster, identity, pins, .. } = config;
        let mut juries = vec![self.jurors(config, height)];
        // With no other public member, this node polls its pins for them all, whichever it lists as witnesses.
        let is_public = roster.standing_of(&identity.key()) == Standing::Public;
        if roster.public_len() == usize::from(is_public) && !self.keys.is_empty() {
            let keys = pins.iter().map(|pin| pin.key).filter(|key| roster.find(key).is_some());
            juries.push(Jurors {
                keys: keys.collect(),
                has_me: false,
                drawn_from: None,
                has_rival: false,
                is_former: false,
            });
        }
        juries
    }

    /// The height's jury. They are the witnesses, unless this producer's entry lists others than the rest do.
    fn jurors(&self, config: &Config, height: Height) -> Jurors {
        let Config { roster, identity, .. } = config;
        let jury = if self.reaches_jury(config) {
            roster.jury(identity, height.0)
        } else {
            let others = self.keys.iter().filter_map(|key| roster.find(key)).collect();
            Jury { others, ..Jury::default() }
        };
        let is_rival = |&other: &PeerId| {
            roster.member(other).key != identity.key() && roster.may_produce(other, height.0)
        };
        Jurors {
            keys: jury.others.iter().map(|&id| roster.member(id).key).collect(),
            has_me: jury.has_me,
            drawn_from: jury.is_lot.then(|| roster.public_len()),
            has_rival: roster.producers().iter().any(is_rival),
            is_former: false,
        }
    }

    /// The jury of a height by a `former` roster, if that gave it only to another producer and had another jury.
    /// That producer may have missed the reload, so it is a rival.
    pub fn former_jurors(
        &self,
        former: &Roster,
        config: &Config,
        height: Height,
    ) -> Option<Jurors> {
        let Config { roster, identity, .. } = config;
        let jury_by = |roster: &Roster| {
            let jury = roster.jury(identity, height.0);
            (Vec::from_iter(jury.others.iter().map(|&id| roster.member(id).key)), jury)
        };
        let ((mut keys, old), (new_keys, new)) = (jury_by(former), jury_by(roster));
        let owners = former.producers().iter().filter(|&&id| former.may_produce(id, height.0));
        let owners = Vec::from_iter(owners.map(|&id| former.member(id).key));
        let had_another = !owners.is_empty() && !owners.contains(&identity.key());
        let has_changed = (old.is_listed || new.is_listed) && keys != new_keys;
        keys.retain(|key| roster.find(key).is_some());
        (had_another && has_changed && self.reaches_jury(config)).then(|| Jurors {
            keys,
            has_me: old.has_me,
            drawn_from: old.is_lot.then(|| former.public_len()),
            has_rival: true,
            is_former: true,
        })
    }

    /// The roster of these witnesses, if `config` has other producers, terms or lists.
    pub fn former_roster(&self, config: &Config) -> Option<Arc<Roster>> {
        let terms = |roster: &Roster| {
            let producers = roster.producers().iter().map(|&id| roster.member(id));
            let entries =
                producers.map(|it| (it.key, it.first_height, it.last_height, it.witnesses.clone()));
            (roster.schedule(), Vec::from_iter(entries))
        };
        (terms(&self.roster) != terms(&config.roster)).then(|| Arc::clone(&self.roster))
    }

    fn reaches_jury(&self, Config { roster, identity, pins, .. }: &Config) -> bool {
        let is_public = |key: &PublicKey| roster.standing_of(key) == Standing::Public;
        !self.keys.is_empty()
            && (is_public(&identity.key()) || pins.iter().any(|pin| is_public(&pin.key)))
    }

    /// How many of these members are witnesses.
    pub fn count<'a>(&self, members: impl Iterator<Item = &'a PublicKey>) -> usize {
        members.filter(|member| self.keys.contains(member)).count()
    }

    /// How many witnesses are not among these members.
    pub fn besides<'a>(&self, members: impl Iterator<Item = &'a PublicKey>) -> usize {
        self.keys.len() - self.count(members)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorums_meet_in_more_witnesses_than_may_be_faulty_and_need_none_of_those() {
        for witnesses in 1..=64 {
            let Quorums { confirm, ask, faults } = Quorums::of(witnesses);
            assert!(confirm + ask > witnesses + faults && confirm > faults, "{witnesses}");
            let again = Quorums::of(witnesses).confirm_again();
            assert!(
                confirm + again > witnesses + faults && again <= witnesses - faults,
                "{witnesses}"
            );
        }
    }

    #[test]
    fn the_quorums_are_those_of_the_documents() {
        let rows = [0, 1, 2, 3, 4, 11, 64].map(Quorums::of);
        assert_eq!(
            rows.map(|row| (row.confirm, row.ask, row.faults)),
            [(0, 0, 0), (1, 1, 0), (1, 2, 0), (2, 2, 0), (3, 3, 1), (8, 7, 3), (40, 40, 15)]
        );
    }
}
