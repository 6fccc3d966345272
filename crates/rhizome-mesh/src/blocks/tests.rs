//! Blocks among scripted neighbours. No job is run, so each test says how its jobs come out.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::backend::Ristretto;
use crate::catch_up::Inventories;
use crate::config::Config;
use crate::event::Recovered;
use crate::fixtures::{ME, at, config, header, neighbourhood, peer};
use crate::neighbourhood::Neighbourhood;
use crate::output::Output;
use crate::uplink::Uplink;

const FROM: Sender = Sender { slot: 0, id: PeerId(2) };

struct Node {
    blocks: Blocks<Ristretto>,
    config: Config,
    inventories: Inventories,
    around: Neighbourhood,
    out: Output<Ristretto>,
}

impl Node {
    fn new() -> Node {
        let (now, config) = (at(0), config(ME));
        let window = Window::new(now, &Recovered::default(), &config);
        let verifier = Verifier::new(Arc::clone(&config.roster), 20, StdRng::seed_from_u64(1));
        let mut blocks = Blocks::new(window, Transfers::new(300_000_000), verifier);
        let mut out = Output::new(Uplink::new(300_000_000));
        blocks.intake.verifier.join(FROM.slot, [0; 32]);
        out.uplink.join(FROM.slot);
        let (inventories, around) = (Inventories::new(now, &config), neighbourhood(ME, &[10]));
        Node { blocks, config, inventories, around, out }
    }

    /// With a live block at height 1, and its attempt.
    fn fetching() -> (Node, BlockId) {
        let mut node = Node::new();
        node.with(|blocks, cx| blocks.list(cx, header(1, 1000), Some(cx.now)));
        assert_eq!(node.state(), Some(State::Fetching));
        let id = node.blocks.transfers.block(1).unwrap().id();
        (node, id)
    }

    fn with<T>(
        &mut self,
        act: impl FnOnce(&mut Blocks<Ristretto>, &mut Context<'_, Ristretto>) -> T,
    ) -> T {
        let Node { blocks, config, inventories, around, out } = self;
        act(blocks, &mut Context { now: at(1000), config, inventories, around, out })
    }

    fn state(&self) -> Option<State> {
        self.blocks.window.state(1)
    }

    fn is_sent_to_disk(&self) -> bool {
        self.out.events.iter().any(|event| matches!(event, Event::Complete { .. }))
    }
}

#[test]
fn a_header_with_a_false_signature_lists_nothing_and_counts_against_its_sender() {
    let mut node = Node::new();
    let header = header(1, 1000);
    assert!(!node.with(|blocks, cx| blocks.header_verified(cx, FROM.id, &header, None, false)));
    assert_eq!(node.out.observations, [(peer(0), Observation::Malformed)]);
    assert!(node.with(|blocks, cx| blocks.header_verified(cx, FROM.id, &header, None, true)));
}

#[test]
fn a_missed_header_is_listed_but_left_to_catch_up() {
    let mut node = Node::new();
    node.with(|blocks, cx| blocks.list(cx, header(1, 1000), None));
    assert!(matches!(node.state(), Some(State::Missing(_))));
    assert_eq!(node.blocks.transfers.len(), 0);
}

#[test]
fn a_block_that_fails_its_hash_is_missing_again_and_never_reaches_the_disk() {
    let (mut node, id) = Node::fetching();
    node.with(|blocks, cx| blocks.hashed(cx, id, false));
    assert!(matches!(node.state(), Some(State::Missing(retry_at)) if retry_at > at(1000)));
    assert!(node.blocks.transfers.find(id).is_none() && !node.is_sent_to_disk());
}

#[test]
fn the_result_of_an_ended_attempt_does_not_count_for_the_next() {
    let (mut node, old) = Node::fetching();
    node.with(|blocks, cx| {
        blocks.close(cx, 1);
        blocks.open_transfer(cx, 1, None);
        blocks.hashed(cx, old, true);
    });
    assert_eq!(node.state(), Some(State::Fetching));
    assert!(!node.is_sent_to_disk());
}

#[test]
fn only_a_block_with_the_cancelled_hash_is_cancelled() {
    let (mut node, id) = Node::fetching();
    let name = header(1, 1000).name();
    assert!(!node.with(|blocks, cx| blocks.cancel(cx, BlockName { hash: [1; 32].into(), ..name })));
    assert!(node.blocks.transfers.find(id).is_some());
    assert!(node.with(|blocks, cx| blocks.cancel(cx, name)));
    assert_eq!((node.state(), node.blocks.transfers.len()), (Some(State::Cancelled), 0));
}
