//! False link reports for the lab's hostile peers, which cannot edit a report once it is sealed.
//! No setting of a node reaches this module.

use crate::Grant;

/// What a hostile lab peer reports in place of the truth.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lies {
    /// The share of the peer's packets to report as lost.
    pub lost: Option<f64>,
    /// The rate to grant the peer.
    pub grant: Option<Grant>,
    /// How many packet numbers to leave out now, so that the peer counts them as lost.
    pub skipped_numbers: u64,
}

/// Keeps the false loss count of one link, which must rise like a true one.
#[derive(Default)]
pub(crate) struct Liar {
    pub lies: Lies,
    settled: u64,
    truly_lost: u64,
    reported_lost: f64,
}

impl Liar {
    /// Takes the link's true totals of settled and lost packets.
    pub fn count(&mut self, (settled, lost): (u64, u64)) {
        let claimed = self.lies.lost.map(|share| share * (settled - self.settled) as f64);
        self.reported_lost += claimed.unwrap_or((lost - self.truly_lost) as f64);
        (self.settled, self.truly_lost) = (settled, lost);
    }

    pub fn reported_lost(&self) -> u64 {
        self.reported_lost as u64
    }
}
