//! What is lent to [`Blocks`](super::Blocks) with each input.

use std::time::Duration;

use rhizome_link::{PeerId, Time};

use crate::backend::Backend;
use crate::catch_up::Inventories;
use crate::config::Config;
use crate::neighbourhood::Neighbourhood;
use crate::output::Output;
use crate::slot::Slot;

pub(crate) struct Context<'a, B: Backend> {
    pub now: Time,
    pub config: &'a Config,
    pub inventories: &'a Inventories,
    pub around: &'a mut Neighbourhood,
    pub out: &'a mut Output<B>,
}

impl<B: Backend> Context<'_, B> {
    /// How long the uplink needs for what is queued.
    pub fn backlog(&self) -> Duration {
        self.out.uplink.backlog(self.config.roster.width(), self.around.congestion.uplink_rate())
    }
}

/// The neighbour that a frame came from.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    pub slot: Slot,
    pub id: PeerId,
}
