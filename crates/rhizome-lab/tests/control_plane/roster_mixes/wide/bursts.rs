//! Runs of blocks that are longer than a window, and than the 64 that "ready" looks at.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Trouble;
use crate::roster_mixes::clients::BLOCK_SIZE;
use crate::roster_mixes::kind::{Kind, Nodes, one};
use crate::roster_mixes::story::Story;
use crate::roster_mixes::{Judged, Seen};

const LENGTHS: [usize; 4] = [12, 40, 75, 140];
/// A burst ends once so many blocks in a row were refused.
const REFUSALS: usize = 25;

impl Story {
    /// Many blocks come quickly, amid whatever faults there are.
    pub(super) fn burst(&mut self) -> Judged {
        let length = *LENGTHS.choose(&mut self.dice).expect("a length");
        self.put_many(length, &self.live())
    }

    /// A bare quorum confirms many blocks. Then the others are in reach again, and the witnesses may change at once.
    pub(super) fn leave_some_behind(&mut self) -> Judged {
        let Some(newest) = self.newest().cloned() else { return Ok(()) };
        let quorum = self.bare_quorum(&newest.weights, &self.producers | &self.cast.sentries);
        self.live().into_iter().for_each(|node| self.start(node));
        self.split(&quorum);
        self.run(1000)?;
        self.burst()?;
        self.split(&Nodes::new());
        if self.dice.random() {
            self.crash_the_faulty();
            self.operate()?;
            self.running().into_iter().for_each(|node| self.reload(node));
        }
        Ok(())
    }

    /// A producer that is cut off accepts all that it can. It restarts or cannot read, and is given more.
    pub(super) fn pile_up_unconfirmed(&mut self) -> Judged {
        let producers = self.producers_of(self.top() + 1);
        let Some(producer) = one(&mut self.dice, producers) else { return Ok(()) };
        let alone = Nodes::from([producer]);
        self.split(&alone);
        self.put_many(self.net.nodes[producer].config.retain_blocks + 1, &alone)?;
        if self.has(Trouble::Reads) && self.dice.random() {
            self.fail_reads(producer);
        } else {
            self.restart(producer);
        }
        self.put_many(LENGTHS[0], &alone)?;
        self.split(&Nodes::new());
        self.run(2000)
    }

    /// Gives these nodes up to `count` blocks, one after the other, and waits for no 201.
    pub(super) fn put_many(&mut self, count: usize, nodes: &Nodes) -> Judged {
        // Older blocks that are larger make a catch-up's end slower than its beginning.
        let large = if self.cast.kind == Kind::Replaced || self.dice.random_bool(0.3) {
            count / 3
        } else {
            0
        };
        let (mut accepted, mut refusals) = (0, 0);
        while accepted < count && refusals < REFUSALS {
            let height = self.top() + 1;
            let producers = self.producers_of(height).into_iter();
            if let Some(node) = one(&mut self.dice, producers.filter(|node| nodes.contains(node))) {
                self.put_sized(node, height, if accepted < large { 40_000 } else { BLOCK_SIZE });
            }
            (accepted, refusals) =
                if self.top() == height { (accepted + 1, 0) } else { (accepted, refusals + 1) };
            self.run(40)?;
        }
        self.tally.add(Seen::LongBursts, accepted > 64);
        Ok(())
    }
}
