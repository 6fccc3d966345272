//! What a node says about itself.

use std::collections::BTreeSet;

use rhizome_mesh::{
    CutOff, EpochStatus, Finality, MemberAddress, MemberName, PeerStatus, PublicKey, Standing,
    Time, WithoutPosition,
};
use serde::{Deserialize, Serialize};

use crate::{Driver, Holdings, Host, Publish, Roster};

const MISMATCH_SHOWN_S: u64 = 60;

/// What a node holds, and how it is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The version of this crate.
    pub version: String,
    /// The node's key in the roster.
    pub key: PublicKey,
    /// The node's name in the roster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<MemberName>,
    /// The network's name.
    pub network: String,
    /// The digest of the node's roster. Nodes that hold the same roster show the same.
    pub roster: String,
    /// The whole hash, of which `roster` is the start. As a `roster_digest` it is beyond any forger.
    #[serde(default)]
    pub roster_hash: String,
    /// Why the roster that the node was last given was refused, if it was.
    pub roster_error: Option<String>,
    /// How many members the node's roster has.
    pub members: usize,
    /// How many of those have an address, and so can be chosen as neighbours.
    pub public_members: usize,
    /// Who says that a block is final.
    #[serde(default)]
    pub finality: Finality,
    /// The node's standing in the roster.
    pub standing: Standing,
    /// Whether the roster lets the node sign blocks.
    pub producer: bool,
    /// Why the node cannot sign what its client asks for, if waiting will not help.
    pub signing_error: Option<String>,
    /// Seconds since the node started.
    pub uptime_s: u64,
    /// Whether the node has neighbours, has caught up and can store blocks, and is back in office if it is a witness.
    pub ready: bool,
    /// Why the node is not ready, if it is not.
    pub reason: Option<String>,
    /// How many neighbours the node has.
    pub neighbours: usize,
    /// The rate at which the node sends, in Mbit/s, as it has measured it or as its ceiling allows.
    pub uplink_mbit: f32,
    /// The most that the node lets arrive, if its downlink or its CPU has shown a limit or it has a
    /// ceiling.
    pub downlink_mbit: Option<f32>,
    /// How many blocks the node's host has delivered.
    pub seq: u64,
    /// The lowest height that the roster lets a block have.
    #[serde(default)]
    pub first_height: u64,
    /// The `above` of the roster's line `genesis`, or 0. No height up to it can be signed.
    #[serde(default)]
    pub refounded_above: u64,
    /// The heights that the node holds, as runs with both ends included.
    pub heights: Vec<(u64, u64)>,
    /// The lowest height that the node holds.
    pub oldest_height: Option<u64>,
    /// What has made the node prune a block before its time, within the last `retain_seconds`.
    #[serde(default)]
    pub young_limit: Option<rhizome_mesh::YoungLimit>,
    /// The highest height that the node holds or has a signed header for. A leap that the roster disowns does not count.
    pub newest_height: Option<u64>,
    /// The position that the node goes by: its client's or clock's, or its neighbours' until that has
    /// caught up.
    pub position: Option<u64>,
    /// What looks wrong with the position, or with having none.
    pub position_warning: Option<String>,
    /// What the node risks by having no position, where its roster asks for none.
    #[serde(default)]
    pub position_note: Option<String>,
    /// How many blocks the node knows of and does not hold.
    pub missing: usize,
    /// The delivered heights whose files await repair.
    pub damaged: Vec<u64>,
    /// Which files beside the log and the blocks were damaged at the start, or cannot be written.
    #[serde(default)]
    pub file_errors: Vec<String>,
    /// How long the node's last 32 blocks took from their producers to its disk, newest first.
    pub delivery_ms: Vec<u64>,
    /// Seconds since the node last stored a block, if it has since it started.
    pub last_block_s: Option<u64>,
    /// Seconds since a neighbour sent a header that its roster does not allow, if one has.
    pub last_foreign_header_s: Option<u64>,
    /// Seconds since a neighbour proved that another process runs with this node's key, if one has.
    #[serde(default)]
    pub last_twin_s: Option<u64>,
    /// A node that was ignored in the last minute for its protocol version, network name or MTU.
    #[serde(default)]
    pub mismatch: Option<String>,
    /// Whether the socket has segmentation offload, and the settings allow it.
    #[serde(default)]
    pub offload: bool,
    /// How many links have found that their segmented sends are lost, and do without.
    #[serde(default)]
    pub links_with_broken_offload: usize,
    /// The witnesses in office, unless the node [has no epoch](rhizome_mesh::Mesh::epoch).
    #[serde(default)]
    pub epoch: Option<EpochStatus>,
    /// The number of the node's epoch, or of the one that it was in when finality went to the host.
    #[serde(default)]
    pub last_epoch: Option<u64>,
    /// The addresses of the members that `epoch` names, as far as the roster has them.
    #[serde(default)]
    pub witness_addresses: Vec<WitnessAddress>,
    /// How many of the blocks that this node has signed are not confirmed, and may yet be.
    #[serde(default)]
    pub unconfirmed_blocks: usize,
    /// Seconds for which there have been such blocks, and none has been confirmed.
    #[serde(default)]
    pub unconfirmed_s: u64,
    /// With no `epoch`: the node's pins say that other witnesses are in office than its roster asks for.
    #[serde(default)]
    pub awaits_handover: bool,
    /// How many blocks below the newest 64, young ones included, neighbours keep and the node has yet to fetch.
    #[serde(default)]
    pub older_blocks_lacked: usize,
    /// This producer [signs nothing](crate::PublishError::Outdated) until it is told what its key has signed.
    #[serde(default)]
    pub outdated: bool,
    /// The height of the last `PUT /v1/highest-signed`, or 0. This producer signs only above it.
    #[serde(default)]
    pub word: u64,
}

/// Where the roster says that a witness is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessAddress {
    /// The witness's key.
    pub key: PublicKey,
    /// The witness's name in the roster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<MemberName>,
    /// The witness's address.
    pub address: MemberAddress,
}

/// Whom a node talks to, and whom it will not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peers {
    /// The node's neighbours.
    pub neighbours: Vec<PeerStatus>,
    /// The keys of the pinned peers that it has no link with.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unlinked_pins: Vec<PublicKey>,
    /// The cut-offs that the node's host remembers.
    pub cut_off: Vec<CutOffPeer>,
}

/// A peer that was proven to have sent bad pieces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CutOffPeer {
    /// The peer's key.
    pub key: PublicKey,
    /// The peer's name in the roster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<MemberName>,
    /// The peer's address, if the roster has one.
    pub address: Option<MemberAddress>,
    /// What the peer did.
    pub reason: String,
    /// How many of the peer's pieces were being checked when one failed. The search stops at the
    /// first bad one, so all of them count as bad.
    pub bad_pieces: u32,
}

impl Status {
    pub(crate) fn of<H: Host>(driver: &Driver<H>) -> Self {
        let (mesh, roster, reason) =
            (driver.mesh.status(), driver.mesh.roster(), driver.readiness_for_probes().err());
        let (vitals, key) = (driver.vitals(), driver.mesh.config().identity.key());
        let overlay = driver.mesh.overlay();
        let seconds_since = |then: Time| (driver.now() - then).as_secs();
        let Holdings {
            delivered,
            heights: held,
            damaged,
            file_errors,
            unconfirmed,
            unconfirmed_since,
            outdated,
            word,
            ..
        } = driver.host.holdings();
        let (outdated, word) = match (roster.finality(), driver.mesh.highest_signed()) {
            (Finality::Witnesses, _) => (outdated, word),
            (Finality::Host, Some(word)) => (false, word.0),
            (Finality::Host, None) => (driver.mesh.signs_next_itself(), 0),
        };
        let outdated = outdated || driver.signing.is_outdated;
        let epoch = driver.mesh.epoch_status();
        Self {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            key,
            name: roster.name_of(&key).cloned(),
            network: roster.network().to_owned(),
            roster: roster.digest(),
            roster_hash: hex::encode(roster.hash()),
            roster_error: driver.roster_error.clone(),
            members: roster.len(),
            public_members: roster.public_len(),
            finality: roster.finality(),
            standing: roster.standing_of(&key),
            producer: roster.find(&key).is_some_and(|id| roster.member(id).producer),
            signing_error: driver.signing.error.clone().or_else(|| signing_error(driver)),
            uptime_s: seconds_since(Time::ZERO),
            ready: reason.is_none(),
            reason: reason.map(|reason| reason.to_string()),
            neighbours: mesh.neighbours,
            uplink_mbit: mesh.uplink_mbit,
            downlink_mbit: mesh.downlink_mbit,
            seq: delivered,
            first_height: roster.first_height(),
            refounded_above: roster.genesis().map_or(0, |line| line.above),
            heights: held
                .chunk_by(|low, high| high - low == 1)
                .map(|run| (run[0], run[run.len() - 1]))
                .collect(),
            oldest_height: held.first().copied(),
            newest_height: newest_height(&driver.mesh, held.last().copied()),
            position: mesh.position.map(|height| height.0),
            position_warning: position_warning(driver),
            position_note: position_note(mesh.position.is_some(), roster),
            missing: mesh.missing,
            damaged,
            file_errors,
            delivery_ms: vitals.recent.iter().map(|took| took.as_millis() as u64).collect(),
            last_block_s: vitals.last_stored.map(seconds_since),
            last_twin_s: overlay.twin_sighted().map(seconds_since),
            mismatch: overlay
                .mismatch()
                .filter(|&&(at, _)| seconds_since(at) < MISMATCH_SHOWN_S)
                .map(|(_, mismatch)| mismatch.to_string()),
            offload: driver.socket().has_offload(),
            links_with_broken_offload: overlay.links_with_broken_offload(),
            last_foreign_header_s: vitals.last_foreign_header.map(seconds_since),
            witness_addresses: epoch.iter().flat_map(|epoch| addresses(epoch, roster)).collect(),
            epoch,
            last_epoch: driver.mesh.last_epoch().map(|epoch| epoch.number),
            unconfirmed_blocks: unconfirmed,
            unconfirmed_s: unconfirmed_since.map_or(0, seconds_since),
            young_limit: driver.mesh.young_limit(),
            awaits_handover: driver.mesh.awaits_handover(),
            older_blocks_lacked: driver.mesh.older_blocks_lacked(),
            outdated,
            word,
        }
    }
}

fn newest_height(
    mesh: &rhizome_mesh::Mesh<impl rhizome_mesh::Backend>,
    held: Option<u64>,
) -> Option<u64> {
    let newest = mesh.newest().map(|height| height.0).max(held);
    let owned = mesh.newest_owned().map(|height| height.0);
    let reach =
        owned.unwrap_or(mesh.roster().first_height()).saturating_add(crate::Publish::MAX_STEP);
    if mesh.newest() != mesh.newest_owned() && newest > Some(reach) { owned } else { newest }
}

fn addresses(epoch: &EpochStatus, roster: &Roster) -> impl Iterator<Item = WitnessAddress> {
    let keys = BTreeSet::from_iter(epoch.absent.iter().chain(&epoch.change_waits_for));
    keys.into_iter().filter_map(|&key| {
        let member = roster.member(roster.find(&key)?);
        let (name, address) = (member.name.clone(), member.address.clone());
        (!address.is_none()).then_some(WitnessAddress { key, name, address })
    })
}

fn position_note(has_position: bool, roster: &Roster) -> Option<String> {
    let WithoutPosition::Trusts { producers } = roster.without_position()? else { return None };
    (!has_position).then(|| {
        format!("it has {producers} producers and no position, so any of them can stop the rest")
    })
}

/// Only a chain that has had blocks shows either fault.
fn position_warning<H: Host>(driver: &Driver<H>) -> Option<String> {
    let (status, roster) = (driver.mesh.status(), driver.mesh.roster());
    match (status.position, roster.without_position(), status.newest_known?) {
        (None, Some(WithoutPosition::WaitsAsAsked | WithoutPosition::WaitsByDefault), _) => Some(
            "it has no position, and takes no block beyond the horizon until it or enough producers are given one".into(),
        ),
        (Some(position), _, newest) if position > newest.plus(Publish::MAX_STEP) => Some(format!(
            "its position is {position}, far above the newest block, {newest}; only a restart lowers it"
        )),
        _ if status.is_crowded => Some(
            "it is full of blocks at heights that no position has named; a rise of over 64 names only its end".into(),
        ),
        _ => None,
    }
}

fn signing_error<H: Host>(driver: &Driver<H>) -> Option<String> {
    match (driver.mesh.newest_signed(), driver.vitals().refused_height) {
        (Some(signed), _) if u64::MAX - signed.0 < Publish::MAX_STEP => {
            Some(format!("it has signed height {signed}, and has next to no height left"))
        }
        (_, Some(refused))
            if let Some(word) = driver.mesh.highest_signed().filter(|&word| refused <= word) =>
        {
            Some(format!(
                "it refused to sign height {refused}, having been told that its key has signed {word}"
            ))
        }
        (Some(signed), Some(refused)) if refused < signed => {
            Some(format!("it refused to sign height {refused}, having signed {signed}"))
        }
        (_, refused) => refused.map(|refused| {
            format!("it refused to sign height {refused}, which the network has moved past")
        }),
    }
}

impl Peers {
    pub(crate) fn of<H: Host>(driver: &Driver<H>) -> Self {
        let roster = driver.mesh.roster();
        let describe = |cut_off: &CutOff| CutOffPeer {
            key: cut_off.key,
            name: roster.name_of(&cut_off.key).cloned(),
            address: roster
                .find(&cut_off.key)
                .map(|id| roster.member(id).address.clone())
                .filter(|address| !address.is_none()),
            reason: cut_off.reason.clone(),
            bad_pieces: cut_off.bad_pieces,
        };
        let cut_off = driver.host.holdings().cut_offs.iter().map(describe).collect();
        let neighbours = driver.mesh.peers();
        let is_unlinked =
            |key: &PublicKey| neighbours.iter().all(|neighbour| neighbour.key != key.to_string());
        let pins = driver.mesh.config().pins.iter().map(|pin| pin.key);
        Self { unlinked_pins: pins.filter(is_unlinked).collect(), neighbours, cut_off }
    }
}
