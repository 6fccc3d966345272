//! Every node's keys, and what follows from who the validators are.
//!
//! The keys are fixed, and each node deals an epoch's threshold key for itself. A real chain would
//! read the entries from its state, and run a distributed key generation.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use commonware_consensus::simplex::scheme::bls12381_threshold::vrf;
use commonware_cryptography::Signer;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{sharing::Mode, variant::MinSig};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_utils::{N3f1, NZU32, ordered::Set};
use rand::SeedableRng;
use rhizome_messages::LinkKey;
use rhizome_transport::{Finality, Identity, Member, Pin, Positions, Roster, Schedule};

pub type Scheme = vrf::Scheme<PublicKey, MinSig>;

pub const NAMESPACE: &str = "rhizome-simplex-example";

/// The most pins that a transport takes.
const MAX_PINS: usize = 12;
/// Where there are too many nodes for that, each pins so many on either side, and has slots left for validators.
const PINS_A_SIDE: usize = 4;

/// The validators of an epoch, as one bit for each node.
#[derive(Clone, Copy)]
pub struct Committee(pub u64);

impl Committee {
    pub fn of_first(count: usize) -> Self {
        Self((0..count).map(|node| 1 << node).sum())
    }

    /// The committee after this node has joined or left.
    pub fn changed_by(self, node: u8) -> Self {
        Self(self.0 ^ 1 << node)
    }

    pub fn contains(self, node: usize) -> bool {
        self.0 >> node & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..u64::BITS as usize).filter(move |&node| self.contains(node))
    }
}

/// All the nodes, validators or not, as one of them knows them.
pub struct Nodes {
    pub me: usize,
    /// Where each takes blocks.
    pub addresses: Vec<SocketAddr>,
    /// In the order of their public keys, which is how the engine numbers validators.
    pub signers: Vec<PrivateKey>,
}

pub fn identity(node: usize) -> Identity {
    Identity::from_secret([node as u8; 32])
}

impl Nodes {
    pub fn new(me: usize, addresses: Vec<SocketAddr>) -> Self {
        let mut signers: Vec<_> = (0..addresses.len() as u64).map(PrivateKey::from_seed).collect();
        signers.sort_by_key(Signer::public_key);
        Self { me, addresses, signers }
    }

    pub fn others(&self) -> impl Iterator<Item = usize> {
        (0..self.addresses.len()).filter(|&node| node != self.me)
    }

    pub fn participants(&self, committee: Committee) -> Set<PublicKey> {
        Set::from_iter_dedup(committee.iter().map(|node| self.signers[node].public_key()))
    }

    /// The engine's keys and the link keys of the others among `nodes`.
    pub fn peers(&self, nodes: Committee) -> BTreeMap<PublicKey, LinkKey> {
        let keys = |node: usize| (self.signers[node].public_key(), identity(node).link_key());
        self.others().filter(|&node| nodes.contains(node)).map(keys).collect()
    }

    /// Signs and verifies for a validator, and only verifies for a follower.
    pub fn scheme(&self, epoch: u64, committee: Committee) -> Result<Scheme> {
        let (participants, namespace) = (self.participants(committee), NAMESPACE.as_bytes());
        let dealer = rand::rngs::StdRng::seed_from_u64(epoch + 1);
        let count = NZU32!(participants.len() as u32);
        let (sharing, shares) = deal_anonymous::<MinSig, N3f1>(dealer, Mode::NonZeroCounter, count);
        match committee.iter().position(|node| node == self.me) {
            Some(seat) => Scheme::signer(namespace, participants, sharing, shares[seat].clone())
                .context("the share is not of this sharing"),
            None => Ok(Scheme::verifier(namespace, participants, sharing)),
        }
    }

    /// With the `last` epoch's roster, no copy of a validator's entry can displace it. A node that starts
    /// has none, which does no harm while the entries are fixed. A real chain keeps it in its state.
    pub fn roster(&self, committee: Committee, last: Option<&Roster>) -> Result<Roster> {
        let mtu = Roster::DEFAULT_MTU;
        let entry = |node| Member::producer(&identity(node), self.addresses[node], mtu);
        let mut entries = committee.iter().map(entry).collect::<Result<_, _>>()?;
        // Nobody chooses a key here. A real chain takes randomness from after the epoch's entries are final.
        let seed = [0; 32];
        for (seat, fault) in Roster::sift(&mut entries, mtu, last, seed) {
            tracing::warn!(seat, %fault, "a validator's entry is bad, or clashes with another");
        }
        let roster = Roster::new(NAMESPACE, mtu, 16 << 20, Schedule::Any, entries)?;
        Ok(roster.with_positions(Positions::Given).with_finality(Finality::Host))
    }

    /// Two nodes pin each other unless both are validators, who find each other by the roster. Among many,
    /// they must also be close in a ring. That is the same in every epoch, so a node that is behind finds its pins.
    pub fn pins(&self, committee: Committee) -> Vec<Pin> {
        let count = self.addresses.len();
        let is_close = |node: &usize| {
            let apart = node.abs_diff(self.me);
            count <= MAX_PINS + 1 || apart.min(count - apart) <= PINS_A_SIDE
        };
        let needs_pin = |&node: &usize| !(committee.contains(node) && committee.contains(self.me));
        let pin = |node| Pin::of(&identity(node), self.addresses[node]);
        self.others().filter(is_close).filter(needs_pin).map(pin).collect()
    }
}
