//! A node's tokens: each is the root of a Merkle tree over a secret nonce and its neighbours' latest tokens.

use rhizome_link::{PeerId, Time};
use rhizome_wire::wire::{Step, Token};

#[derive(Clone)]
pub(super) struct Tree {
    pub made_at: Time,
    pub root: Token,
    /// This node's nonce first.
    leaves: Vec<(PeerId, Token)>,
}

impl Tree {
    pub fn new(now: Time, leaves: Vec<(PeerId, Token)>) -> Tree {
        Tree { made_at: now, root: climb(&leaves, 0).0, leaves }
    }

    /// A neighbour's token in this tree, and the steps from there to the root.
    pub fn way_from(&self, peer: PeerId) -> Option<(Token, Vec<Step>)> {
        let at = self.leaves.iter().position(|&(id, _)| id == peer)?;
        Some((self.leaves[at].1, climb(&self.leaves, at).1))
    }
}

/// The root, and the steps to it from one leaf. A node with no sibling moves up as it is.
fn climb(leaves: &[(PeerId, Token)], mut at: usize) -> (Token, Vec<Step>) {
    let (mut level, mut steps) = (Vec::from_iter(leaves.iter().map(|leaf| leaf.1)), Vec::new());
    while level.len() > 1 {
        steps.extend(level.get(at ^ 1).map(|&sibling| Step { sibling, is_left: at % 2 == 1 }));
        let parent = |pair: &[Token]| {
            pair.get(1).map_or(pair[0], |&sibling| Step { sibling, is_left: false }.climb(pair[0]))
        };
        (level, at) = (level.chunks(2).map(parent).collect(), at / 2);
    }
    (level[0], steps)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_leaf_leads_to_the_root_in_four_steps_at_most_and_no_other_token_does() {
        for count in 1..=13 {
            let tree =
                Tree::new(Time::ZERO, (0..count).map(|id| (PeerId(id.into()), [id; 16])).collect());
            for id in 0..count {
                let (token, steps) = tree.way_from(PeerId(id.into())).unwrap();
                let root = |token| steps.iter().fold(token, |token, step| step.climb(token));
                assert!(
                    steps.len() <= 4 && root(token) == tree.root && root([99; 16]) != tree.root
                );
            }
            assert!(tree.way_from(PeerId(50)).is_none());
        }
    }
}
