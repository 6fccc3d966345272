//! Who confirms a producer's blocks and is asked after its start, and how much of their weight it takes.
//!
//! They are the witnesses of the mesh's epoch, and the producer may be one of them. Where members cannot
//! [form an epoch](Roster::has_epochs), each producer goes by its own entry and its pins.

use std::sync::Arc;

use rhizome_mesh::wire::{Digest, Phase};
use rhizome_mesh::{Backend, Config, Height, Mesh, PeerId, PublicKey, Roster, Votes, WitnessSet};

/// In place of an epoch's digest: the sender is not in office.
pub(super) const NO_OFFICE: Digest = [0; _];

/// Whether a producer's pins are too few of its witnesses, in a roster without epochs, where nobody forwards its questions to them.
pub(crate) fn cannot_reach_its_witnesses(config: &Config) -> bool {
    let is_pinned = |key: &PublicKey| {
        config.roster.find(key).is_some() && config.pins.iter().any(|pin| pin.key == *key)
    };
    !Witnesses::without_epochs(config).have_answered(&is_pinned, true)
}

/// This node's witnesses under one roster and one epoch.
pub(super) struct Witnesses {
    roster: Arc<Roster>,
    me: PublicKey,
    /// The epoch that an answer must name in order to count, unless the node follows none.
    epoch: Option<Digest>,
    set: WitnessSet,
    /// Without epochs: those whom other nodes poll. Half of them must have each block too.
    polled: WitnessSet,
    /// The node is a relay, is alone, or its `publish_copies` is 0. Its own disk confirms a block.
    pub is_off: bool,
}

impl Witnesses {
    /// Those of a node that has yet to hear of its epoch.
    pub fn unknown(config: &Config) -> Witnesses {
        let Config { roster, identity, publish_copies, .. } = config;
        let is_producer = roster.find(&identity.key()).is_some_and(|me| roster.member(me).producer);
        Witnesses {
            roster: Arc::clone(roster),
            me: identity.key(),
            epoch: Some(NO_OFFICE),
            set: WitnessSet::default(),
            polled: WitnessSet::default(),
            is_off: !is_producer || *publish_copies == 0,
        }
    }

    pub fn of<B: Backend>(mesh: &Mesh<B>) -> Witnesses {
        let (config, epoch) = (mesh.config(), epoch_of(mesh));
        let witnesses = match epoch {
            None => Witnesses::without_epochs(config),
            Some(_) => {
                Witnesses { epoch, set: mesh.witnesses().clone(), ..Witnesses::unknown(config) }
            }
        };
        let is_alone = config.possible_sources() == 0 && witnesses.others().next().is_none();
        Witnesses { is_off: witnesses.is_off || is_alone, ..witnesses }
    }

    /// Those that the producer's entry lists, or else the other public member, or else its pins.
    ///
    /// A listed key that has left the roster stays a witness, which never answers. Otherwise a
    /// change of the roster could shrink the quorum unnoticed.
    fn without_epochs(config: &Config) -> Witnesses {
        let (roster, me) = (&config.roster, config.identity.key());
        let listed = roster.find(&me).map_or(Vec::new(), |me| roster.member(me).witnesses.clone());
        let public =
            Vec::from_iter(roster.public_members().map(|hub| hub.key).filter(|key| *key != me));
        let pinned = config.pins.iter().map(|pin| pin.key).filter(|key| roster.find(key).is_some());
        let pinned = Vec::from_iter(pinned);
        let chosen = [&listed, &public, &pinned].into_iter().find(|keys| !keys.is_empty());
        let polled = pinned.iter().filter(|key| public.is_empty() || public.contains(key));
        Witnesses {
            epoch: None,
            set: WitnessSet::of_equals(chosen.into_iter().flatten().copied().chain([me])),
            polled: WitnessSet::of_equals(polled.copied()),
            ..Witnesses::unknown(config)
        }
    }

    /// Whether these are the witnesses of the mesh now. Any change of the pins makes a new roster too.
    pub fn are_of<B: Backend>(&self, mesh: &Mesh<B>) -> bool {
        let is_known = !self.set.is_empty();
        is_known && Arc::ptr_eq(&self.roster, mesh.roster()) && self.epoch == epoch_of(mesh)
    }

    pub fn epoch(&self) -> Digest {
        self.epoch.unwrap_or(NO_OFFICE)
    }

    /// Whether the word of a member that is in `office` in that epoch counts.
    pub fn are_in(&self, office: Digest) -> bool {
        self.epoch.is_none_or(|epoch| epoch == office && office != NO_OFFICE)
    }

    pub fn contains(&self, member: &PublicKey) -> bool {
        self.set.contains(member)
    }

    /// Whether a member's receipts count towards a confirmation's quorum.
    pub fn has_a_say(&self, member: &PublicKey) -> bool {
        self.set.contains(member) || self.polled.contains(member)
    }

    /// The other members whose word is needed.
    pub fn others(&self) -> impl Iterator<Item = PublicKey> + Clone {
        let polled = self.polled.keys().filter(|key| !self.set.contains(key));
        self.set.keys().filter(|key| *key != self.me).chain(polled)
    }

    /// Whether these members, and this node if it `has_a_say`, have shown enough after a start. This node's disk may
    /// be old, so most of the others must be among them.
    pub fn have_answered(&self, votes: Votes<'_>, has_a_say: bool) -> bool {
        self.is_quorum(votes, has_a_say) && self.set.is_most_besides(|key| *key == self.me, votes)
    }

    /// Whether these members, and this node if it `has_it`, confirm a block at a height. This node's disk may be old,
    /// so most of the others are needed too where it `may_have_used` the height before its start.
    pub fn confirm(
        &self,
        votes: Votes<'_>,
        has_it: bool,
        (height, may_have_used): (Height, bool),
    ) -> bool {
        // Two quorums of three share only one node, and without epochs that one vouches at once after a lost disk.
        let is_rival = |&other: &PeerId| {
            self.roster.member(other).key != self.me && self.roster.may_produce(other, height.0)
        };
        let may_have_rival =
            || self.roster.producers().iter().any(is_rival) || self.roster.len() > 3;
        let is_met =
            if may_have_used || self.set.len() == 3 && self.epoch.is_none() && may_have_rival() {
                self.have_answered(votes, has_it)
            } else {
                self.is_quorum(votes, has_it)
            };
        self.is_off || is_met && self.polled.is_half(votes)
    }

    /// Whether no quorum is left without these members.
    pub fn are_blocked_by(&self, votes: Votes<'_>) -> bool {
        !self.set.is_empty() && self.set.meets_every_quorum(votes)
    }

    pub fn weight(&self, votes: Votes<'_>) -> u128 {
        self.set.weight(votes)
    }

    /// For messages: how many others have voted, and how many would be `enough`.
    pub fn progress(&self, votes: Votes<'_>, enough: impl Fn(Votes<'_>) -> bool) -> (usize, usize) {
        let others = self.set.iter().filter(|(key, _)| *key != self.me).chain(self.polled.iter());
        let (count, needed) = WitnessSet::from_iter(others).progress(votes, &enough);
        (count, if enough(votes) { needed } else { needed.max(count + 1) })
    }

    fn is_quorum(&self, votes: Votes<'_>, own: bool) -> bool {
        self.set.is_quorum(|key| if *key == self.me { own } else { votes(key) })
    }
}

/// The epoch in which this node is in office, or [`NO_OFFICE`].
pub(super) fn office_of<B: Backend>(mesh: &Mesh<B>) -> Digest {
    let post = mesh.post();
    if post.is_in_office() { post.epoch } else { NO_OFFICE }
}

fn epoch_of<B: Backend>(mesh: &Mesh<B>) -> Option<Digest> {
    let post = mesh.post();
    (post.phase != Phase::Diskless).then_some(post.epoch)
}
