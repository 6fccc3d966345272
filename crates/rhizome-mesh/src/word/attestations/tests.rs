use rhizome_multicast::backend::Ristretto;
use rhizome_multicast::fixtures::neighbourhood;
use rhizome_wire::wire::Step;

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
