//! When the newest live blocks were sent, for the operator.
//!
//! A transfer's own clock starts when its header is read, and believes only a small age. That keeps a liar from moving
//! deadlines, but makes a block look punctual after a freeze or an outage.

use std::collections::VecDeque;

use rhizome_link::Time;

use crate::BlockName;

const MAX_BLOCKS: usize = 256;

/// By each block's first header, oldest first.
#[derive(Default)]
pub struct SendTimes(VecDeque<(BlockName, Time)>);

impl SendTimes {
    pub fn record(&mut self, name: BlockName, sent: Time) {
        if self.of(name).is_none() {
            if self.0.len() == MAX_BLOCKS {
                self.0.pop_front();
            }
            self.0.push_back((name, sent));
        }
    }

    pub fn of(&self, name: BlockName) -> Option<Time> {
        self.0.iter().rfind(|(known, _)| *known == name).map(|&(_, sent)| sent)
    }
}
