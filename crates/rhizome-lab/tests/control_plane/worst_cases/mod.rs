//! Cuts, lies and races that aim at the weakest point of a quorum's rule.

mod cancelled_losers;
mod canvasses;
mod coming_heights;
mod drawn_seats;
mod fetched_rivals;
mod guard;
mod handover;
mod pruned_skips;
mod races;

use std::cell::RefCell;
use std::rc::Rc;

use rhizome_link::DirectHead;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Outgoing, PublicKey, Time};

use crate::net::{Meddler, Net, identity};

type Lie = fn(&mut Frame<'_>);

struct Liars {
    nodes: Vec<(usize, PublicKey)>,
    network: [u8; 32],
    lie: Lie,
}

/// From now on these nodes change what they send on their links and in their direct replies.
fn corrupt(net: &mut Net, nodes: impl IntoIterator<Item = usize>, lie: Lie) {
    let nodes = nodes.into_iter().map(|node| (node, identity(node).key())).collect();
    let network = net.nodes[0].config.roster.network_id();
    net.meddler = Some(Rc::new(RefCell::new(Liars { nodes, network, lie })));
}

impl Liars {
    fn tell(&self, bytes: &[u8]) -> Vec<u8> {
        match Frame::parse(bytes) {
            Ok(mut frame @ (Frame::Names(_) | Frame::Tallies(_) | Frame::PollAnswer(_))) => {
                (self.lie)(&mut frame);
                frame.to_vec()
            }
            _ => bytes.to_vec(),
        }
    }
}

impl Meddler for Liars {
    fn rewrite(&mut self, from: usize, _: &PublicKey, outgoing: &mut Outgoing) -> bool {
        let is_liar = self.nodes.iter().any(|&(node, _)| node == from);
        if is_liar && outgoing.frames.len() == outgoing.frame_len {
            outgoing.frames = self.tell(&outgoing.frames);
            outgoing.frame_len = outgoing.frames.len();
        }
        true
    }

    fn carry(&mut self, at: Time, _: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        if let Some(head) = DirectHead::parse(&bytes).filter(|head| head.is_reply)
            && let Some(&(liar, _)) = self.nodes.iter().find(|(_, key)| key.0 == head.from)
        {
            let key =
                identity(liar).direct_key(&PublicKey(head.to), &self.network).expect("a sound key");
            return Some((
                at,
                key.seal(head, &self.tell(&key.open(&bytes).expect("a sealed reply"))),
            ));
        }
        Some((at, bytes))
    }
}
