use rhizome_multicast::backend::Ristretto;
use rhizome_multicast::fixtures::neighbourhood;
use rhizome_wire::names::BlockHash;
use rhizome_wire::wire::{NameTopic, SignedName, Step};

use super::*;
use crate::fixtures::{ME, PRODUCER, at, config, identity};

const NETWORK: [u8; 32] = [9; 32];

/// A follower with one neighbour, whose only witness is the producer.
struct Follower {
    relay: Relay,
    neighbours: Neighbours,
    attesters: Attesters,
}

impl Follower {
    fn new() -> Follower {
        let witnesses = WitnessSet::of_equals([identity(PRODUCER).key()]);
        let attesters = Attesters::of(&config(ME).roster, &witnesses, Height(1));
        let mut relay = Relay::new(&[1; 32], NETWORK);
        relay.set_attesters(&attesters);
        relay.join(0);
        Follower { relay, neighbours: neighbourhood(ME, &[10]).neighbours, attesters }
    }

    fn token(&mut self, ms: u64) -> Token {
        match self.relay.poll_challenges(at(ms), ME, &self.neighbours).remove(0).1 {
            Frame::Challenge(challenge) => challenge.token,
            other => panic!("{other:?}"),
        }
    }

    /// The witness's true answer to a root over this token.
    fn answer(&self, token: Token) -> Attestations {
        let (office, steps) =
            (self.attesters.office, vec![Step { sibling: [2; 16], is_left: true }]);
        let frame = Attestations { office, token, steps, all: Vec::new() };
        let unsigned = Attestation {
            seat: 0,
            is_settled: true,
            is_cut: false,
            has_leap: false,
            needs: 2,
            floor: Height::ZERO,
            held: vec![Height(5)..=Height(7)],
            used: Vec::new(),
            proven: vec![Height(4)..=Height(4)],
            signature: [0; 64],
        };
        let scope = (&NETWORK, &office, &frame.root());
        Attestations {
            all: vec![unsigned.signed::<Ristretto>(&identity(PRODUCER), scope)],
            ..frame
        }
    }

    /// The times as of which the frame's attestations count, unless one is forged.
    fn dates(&mut self, ms: u64, frame: Attestations) -> Option<Vec<Time>> {
        let bytes = Frame::Attestations(frame).to_vec();
        let Ok(Frame::Attestations(frame)) = Frame::parse(&bytes) else { panic!("it parses") };
        let news = self.relay.handle_attestations::<Ristretto>(at(ms), 0, frame).ok()?;
        Some(news.into_iter().map(|(_, as_of, _)| as_of).collect())
    }
}

#[test]
fn an_attestation_that_is_held_back_counts_as_of_its_token_and_then_not_at_all() {
    let mut follower = Follower::new();
    let [first, second, _] = [1000, 2000, 4000].map(|ms| follower.token(ms));
    assert_eq!(follower.dates(4000, follower.answer(first)), Some(vec![at(1000)]));
    assert_eq!(follower.relay.poll_proven(), [Height(4)..=Height(4)]);
    follower.token(7000);
    assert_eq!(follower.dates(7000, follower.answer(second)), Some(Vec::new()));
}

#[test]
fn an_attestation_that_is_altered_or_redated_convicts_its_sender() {
    let mut follower = Follower::new();
    let [old, new] = [1000, 2000].map(|ms| follower.token(ms));
    let mut emptied = follower.answer(new);
    emptied.all[0].held.clear();
    assert_eq!(follower.dates(2000, emptied), None);
    assert_eq!(follower.dates(2000, Attestations { token: new, ..follower.answer(old) }), None);
    assert_eq!(follower.relay.poll_proven(), []);
}

#[test]
fn a_name_that_is_altered_or_moved_to_another_height_convicts_its_sender() {
    let mut follower = Follower::new();
    follower.token(1000);
    let Follower { mut relay, attesters, .. } = follower;
    let [signed, other] =
        [5, 6].map(|height| NameTopic { office: attesters.office, height: Height(height) });
    let (witness, hash) = (identity(PRODUCER), BlockHash([4; 32]));
    let name = SignedName::sign::<Ristretto>(&witness, (&NETWORK, signed), (0, hash));
    let altered = SignedName { hash: BlockHash([5; 32]), ..name };
    for (topic, name, is_true) in
        [(signed, altered, false), (other, name, false), (signed, name, true)]
    {
        relay.want_names(at(1000), topic.height);
        let taken = relay.handle_signed_names::<Ristretto>(at(1000), 0, (topic, vec![name]));
        assert_eq!(taken.is_ok(), is_true);
        let named = Vec::from_iter(is_true.then(|| (witness.key(), hash)));
        assert_eq!(relay.want_names(at(1000), topic.height), named);
    }
}
