//! What the log says of a producer whose leap another signer's key has cured.

use rhizome_mesh::fixtures::{ME, config, header};
use rhizome_mesh::{Identity, Ristretto, Roster, SignerKey};

use super::HISTORY;
use crate::{Fact, Header, Ledger, Start};

const FAR: u64 = 1 << 30;

fn signer(number: u8) -> Identity {
    Identity::from_secret([number; 32])
}

fn signed_by(number: u8, height: u64) -> Header {
    let mut fields = header(height, 1000).fields().clone();
    fields.signer = Some(signer(number).key());
    (&fields.sign::<Ristretto>(&signer(number))).into()
}

/// The first signer has leapt after height 2. The roster has the second one take over at 3.
fn after_a_leap() -> (Ledger, Roster) {
    let mut ledger = Ledger::replay(Vec::new(), HISTORY, [0; 32]).0;
    for height in [1, 2, FAR] {
        sign(&mut ledger, signed_by(1, height));
    }
    let (old, producer) = (config(ME).roster, signed_by(1, 1).producer().unwrap());
    let mut members = Vec::from_iter(old.ids().map(|id| old.member(id).clone()));
    let entry = members.iter_mut().find(|member| member.key == producer).unwrap();
    entry.signers = [(1, 1), (2, 3)]
        .map(|(number, first_height)| SignerKey { key: signer(number).key(), first_height })
        .into();
    let roster = Roster::new(old.network(), old.mtu(), 1 << 20, old.schedule(), members);
    (ledger, roster.unwrap())
}

fn sign(ledger: &mut Ledger, header: Header) {
    ledger.push(ledger.next(Fact::Signed(header.clone())));
    ledger.push(ledger.next(Fact::Delivered(header)));
}

#[test]
fn a_witness_shows_the_highest_block_that_the_roster_owns_even_after_its_pruning() {
    let (mut ledger, roster) = after_a_leap();
    let producer = signed_by(1, 1).producer().unwrap();
    let shown = |ledger: &Ledger| ledger.highest_in(&producer, &roster).map(|header| header.height);
    assert_eq!(shown(&ledger), Some(2));
    (3..=5).for_each(|height| sign(&mut ledger, signed_by(2, height)));
    (5..50).for_each(|height| ledger.push(ledger.next(Fact::Pruned { height })));
    assert_eq!(shown(&Ledger::replay(ledger.records(), HISTORY, [0; 32]).0), Some(5));
}

#[test]
fn the_leap_accounts_for_no_header_of_the_next_key() {
    let (mut ledger, _) = after_a_leap();
    let producer = signed_by(1, 1).producer().unwrap();
    ledger.push(ledger.next(Fact::Started(Start { signed: FAR, ..Start::default() })));
    sign(&mut ledger, signed_by(2, 3));
    let accounts = ledger.accounts(&producer);
    assert_eq!([1, 2].map(|number| accounts.under(Some(signer(number).key()))), [FAR, 3]);
}
