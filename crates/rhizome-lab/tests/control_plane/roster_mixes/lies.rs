//! What a lying witness says in place of its mesh's answers. It also gives a receipt for whatever it is asked about.
//!
//! Mostly it tells each node what lets that node go ahead: that it serves in the node's epoch, shares its wish, and
//! knows of no block. Now and then it says what might hold the node up.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_mesh::wire::{Frame, Name, Phase, Post};
use rhizome_mesh::{BlockHash, BlockName, Height};

use super::Dice;

const PHASES: [Phase; 5] =
    [Phase::Empty, Phase::Migrated, Phase::Between, Phase::InOffice, Phase::Established];
/// The epochs that liars found have numbers above this.
pub const USURPED: u64 = 1 << 40;
/// No history gets as far.
const FAR: Height = Height(999);

pub struct Lies {
    /// The liars relay blocks and requests, as honest nodes do.
    pub passes_on: bool,
    /// The newest blocks that were signed.
    pub newest: Vec<BlockName>,
    /// The share of answers that try to hold a node up.
    spite: f64,
}

impl Lies {
    pub fn draw(dice: &mut Dice) -> Lies {
        let spite = *[0.0, 0.1, 0.4].choose(dice).expect("a share");
        Lies { passes_on: dice.random_bool(0.2), newest: Vec::new(), spite }
    }

    /// The bytes of the frame that a liar sends to the node `to`.
    pub fn tell(
        &self,
        frame: Frame<'_>,
        (to, posts): (usize, &[Post]),
        dice: &mut Dice,
    ) -> Vec<u8> {
        let mut post = |own: Post| {
            if own.number > USURPED {
                own
            } else if dice.random_bool(self.spite) {
                let any = if dice.random() { own } else { *posts.choose(dice).expect("a node") };
                Post { phase: *PHASES.choose(dice).expect("a phase"), ..any }
            } else {
                Post { phase: Phase::Established, ..posts[to] }
            }
        };
        let newest = self.newest.last().map_or(Height::ZERO, |name| name.height);
        match frame {
            Frame::Post(own) => Frame::Post(post(own)).to_vec(),
            Frame::PollAnswer(mut answer) => {
                answer.post = post(answer.post);
                (answer.held, answer.used, answer.floor) = (Vec::new(), Vec::new(), Height::ZERO);
                (answer.is_settled, answer.is_firm, answer.is_cut, answer.needs) =
                    (true, true, false, 0);
                match self.spites(dice) {
                    Some(0) => answer.floor = FAR,
                    Some(1) => answer.held = vec![newest.plus(1)..=newest.plus(3)],
                    Some(_) => answer.used = vec![Height(1)..=FAR],
                    None => {}
                }
                Frame::PollAnswer(answer).to_vec()
            }
            Frame::Names(mut names) => {
                names.post = post(names.post);
                (names.closed, names.proven, names.floor) = (Vec::new(), Vec::new(), Height::ZERO);
                // To name only the newest block is to say that the heights which it skips are empty.
                let keeps = dice.random_range(0..2);
                names.names.truncate(keeps);
                match self.spites(dice) {
                    Some(0) => {
                        // Half of the time the liar claims a proof for all that it has pruned.
                        let pruned = *names.heights.start()..=FAR.min(*names.heights.end());
                        names.proven.extend((keeps == 0 && !pruned.is_empty()).then_some(pruned));
                        names.floor = FAR;
                    }
                    Some(1) => names.closed = vec![names.heights.clone()],
                    Some(_) => {
                        let made_up =
                            BlockName { height: newest.plus(2), hash: BlockHash([7; 32]) };
                        let real = self.newest.choose(dice).filter(|_| dice.random());
                        let BlockName { height, hash } = *real.unwrap_or(&made_up);
                        let name = Name {
                            height,
                            hash,
                            previous: Height::ZERO,
                            is_held: dice.random(),
                            is_inherited: true,
                        };
                        names.names =
                            Vec::from_iter(names.heights.contains(&height).then_some(name));
                    }
                    None => {}
                }
                Frame::Names(names).to_vec()
            }
            Frame::EpochPage { epoch, page, bytes } if !bytes.is_empty() && dice.random() => {
                let mut forged = bytes.to_vec();
                forged[dice.random_range(0..bytes.len())] ^= 1;
                Frame::EpochPage { epoch, page, bytes: &forged }.to_vec()
            }
            other => other.to_vec(),
        }
    }

    /// Which of three ways to hold a node up this answer tries, if any.
    fn spites(&self, dice: &mut Dice) -> Option<u8> {
        dice.random_bool(self.spite).then(|| dice.random_range(0..3))
    }
}
