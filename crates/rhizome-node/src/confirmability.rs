//! The layouts and settings under which a producer's 201 could not mean what it should.
//!
//! A transport has no witnesses, and so checks none of this.

use std::collections::BTreeSet;

use rhizome_mesh::{Config, Finality, Member, PublicKey, Schedule, Standing};

use crate::ConfigError;
use crate::chain::cannot_reach_its_witnesses;

/// The default `publish_copies`. It must suit a network of two, so a producer that can hear from fewer nodes than this
/// makes do with those. A number that the operator gives is met in full.
const USUAL_COPIES: usize = 2;

/// Checks a node's place in its roster, at a start and at each reload.
pub(crate) fn check(config: &Config, insists_on_copies: bool) -> Result<(), ConfigError> {
    let (roster, me) = (&config.roster, config.identity.key());
    let is_unconfirmed = config.publish_copies == 0 || roster.finality() == Finality::Host;
    if is_unconfirmed || roster.find(&me).is_none_or(|id| !roster.member(id).producer) {
        return Ok(());
    }
    if roster.standing_of(&me) == Standing::Hidden {
        check_pins(config)?;
    }
    if !roster.has_epochs() && roster.public_len() > 0 {
        check_lists(config)?;
    }
    let (wanted, most) = (config.publish_copies, most_copies(config));
    if wanted > most && (insists_on_copies || wanted > USUAL_COPIES) {
        return Err(ConfigError::TooFewForCopies { wanted, most });
    }
    Ok(())
}

/// How many other nodes must store each block, if the producer can hear from so many at `most`.
pub(crate) fn wanted_copies(config: &Config, most: usize) -> usize {
    let copies = config.publish_copies;
    if copies > USUAL_COPIES { copies } else { copies.min(most) }
}

/// Every member's "ready" and 404 go back to the public members, or else to a producer's poll of its pins. Those must
/// meet the nodes that confirm a hidden producer's blocks.
fn check_pins(config: &Config) -> Result<(), ConfigError> {
    let (roster, me) = (&config.roster, config.identity.key());
    let is_pinned = |key: PublicKey| config.pins.iter().any(|pin| pin.key == key);
    let mut others = roster.ids().map(|id| roster.member(id).key).filter(|&key| key != me);
    if roster.public_members().any(|member| is_pinned(member.key)) {
        Ok(())
    } else if roster.public_len() > 0 || cannot_reach_its_witnesses(config) {
        Err(ConfigError::NoPublicSentry)
    } else if roster.producers().len() > 1 && !others.all(is_pinned) {
        Err(ConfigError::NoCommonWitnesses)
    } else {
        Ok(())
    }
}

/// Beside one public member, each producer goes by the witnesses that its own entry lists.
fn check_lists(config: &Config) -> Result<(), ConfigError> {
    let roster = &config.roster;
    let Some(own) = roster.find(&config.identity.key()).map(|me| roster.member(me)) else {
        return Ok(());
    };
    let list = |member: &Member| BTreeSet::from_iter(member.witnesses.iter().copied());
    let with_itself = |member: &Member| &list(member) | &BTreeSet::from([member.key]);
    // The public member is in every quorum. Where it is a producer's only witness, its lost disk is more than a third.
    let is_public = |key: &PublicKey| roster.standing_of(key) == Standing::Public;
    let lists_hidden = |member: &Member| !member.witnesses.iter().all(is_public);
    let is_rival = |other: &Member| {
        let (ours, theirs) = (own.term(), other.term());
        lists_hidden(own)
            && lists_hidden(other)
            && ours.start() <= theirs.end()
            && theirs.start() <= ours.end()
            && list(other) != list(own)
            && with_itself(other) != with_itself(own)
    };
    let mut producers = roster.producers().iter().map(|&id| roster.member(id));
    if roster.schedule() == Schedule::Any && producers.any(is_rival) {
        Err(ConfigError::RivalLists)
    } else if !own.witnesses.is_empty() && cannot_reach_its_witnesses(config) {
        Err(ConfigError::UnpinnedWitnesses)
    } else {
        Ok(())
    }
}

/// A producer asks its neighbours and its witnesses for receipts.
fn most_copies(config: &Config) -> usize {
    let (roster, me) = (&config.roster, config.identity.key());
    let sources = config.possible_sources();
    if sources >= config.publish_copies {
        return sources;
    }
    let mut asked = BTreeSet::from_iter(config.pins.iter().map(|pin| pin.key));
    if let Some(own) = roster.find(&me).map(|id| roster.member(id)) {
        if roster.has_epochs() {
            let term = own.term();
            let heights = roster.terms().edges().filter(|height| term.contains(height));
            for height in heights.chain([*term.start()]) {
                asked.extend(roster.wish(height).keys());
            }
        } else {
            asked.extend(&own.witnesses);
        }
    }
    asked.iter().filter(|&&key| key != me && roster.find(&key).is_some()).count().max(sources)
}
