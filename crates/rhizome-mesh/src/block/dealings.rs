//! What passes between a node and one neighbour over one block.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rhizome_codec::{GENERATION_PIECES, Geometry};
use rhizome_link::Time;

use crate::routes::Lags;
use crate::wire::Have;

/// The least time between two statuses to one neighbour.
pub(crate) const STATUS_GAP: Duration = Duration::from_millis(2);

/// Three times what a generation takes at 30 % loss, and nearly twice what it takes at 60 %.
const WASTEFUL: u8 = 150;

/// A neighbour that has had more generations than this three times over is rationed.
const MOST_WASTED: usize = 8;

/// The neighbour's side of one generation.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Supply {
    /// What it last reported.
    pub have: Have,
    /// Pieces sent that this report does not account for.
    pub flying: u8,
    /// Likewise for copies of the manifest.
    pub manifests_flying: u8,
    /// This node's rank when it last sent pieces.
    pub sent_at_rank: u8,
    /// The rest of a burst that did not fit one run.
    pub owed: u8,
    /// How often it has been sent pieces unasked, because nobody has full rank.
    pub pooled: u8,
    /// All datagrams sent, saturating.
    pub sent: u8,
    /// Datagrams that it may still be sent although it has had too many.
    pub ration: u8,
    /// It has an entry in the neighbour's outbox.
    pub queued: bool,
}

impl Supply {
    /// Whether pieces are due to it that it did not order.
    pub fn is_pooling(&self) -> bool {
        self.pooled > 0 && self.owed > 0
    }
}

/// Datagrams of one generation, sent back to back and not yet accounted for.
#[derive(Clone, Copy, Debug)]
struct Flight {
    generation: usize,
    first_number: u32,
    count: u8,
    manifests: bool,
}

pub(crate) struct Dealings {
    pub supplies: Vec<Supply>,
    flights: VecDeque<Flight>,
    /// The packet number of its newest status.
    pub heard: Option<u64>,
    /// How many generations it lacks nothing of.
    pub whole: usize,
    /// How many are enough.
    sources: usize,
    pub pieces_sent: usize,
    /// Generations that it has been sent three times over.
    pub wasted: usize,

    /// When it is next told this node's status.
    pub status_due: Time,
    pub status_sent: Time,
    /// Quick repeats still to be sent of a status that it must not miss.
    pub status_repeats: u8,
    /// A generation whose last run from it is arriving, and when to report if that fell short.
    pub awaited: Option<(usize, Time)>,

    pub lags: Lags,
    /// Generations now ordered from it.
    pub ordered: usize,
    /// Of those, the ones that it already had.
    pub pulling: usize,
    /// Pieces from it that raised a rank.
    pub useful: usize,
    /// Generations that it finished.
    pub served: usize,
    /// Generations taken from it for being late.
    pub stalls: usize,
    /// Of those, the ones that it had claimed to have.
    pub withheld: usize,
}

impl Dealings {
    pub fn new(geometry: Geometry) -> Dealings {
        Dealings {
            supplies: vec![Supply::default(); geometry.generations()],
            flights: VecDeque::new(),
            heard: None,
            whole: 0,
            sources: geometry.sources(),
            pieces_sent: 0,
            wasted: 0,
            status_due: Time::MAX,
            status_sent: Time::ZERO,
            status_repeats: 0,
            awaited: None,
            lags: Lags::default(),
            ordered: 0,
            pulling: 0,
            useful: 0,
            served: 0,
            stalls: 0,
            withheld: 0,
        }
    }

    /// Whether it has sat on more generations than bad luck explains.
    pub fn keeps_back(&self) -> bool {
        self.withheld > self.luck()
    }

    /// How many failures it is excused: one, and one for each generation's worth that it sent.
    pub fn luck(&self) -> usize {
        1 + self.served + self.useful.div_ceil(GENERATION_PIECES)
    }

    /// Whether it has had far more than an honest neighbour usually needs, and has no ration left of
    /// this generation.
    pub fn needs_ration(&self, generation: usize) -> bool {
        let supply = &self.supplies[generation];
        (supply.sent == u8::MAX || self.wasted > MOST_WASTED) && supply.ration == 0
    }

    pub fn has_half(&self) -> bool {
        self.whole * 2 >= self.sources
    }

    pub fn has_all(&self) -> bool {
        self.whole >= self.sources
    }

    /// Sends a status as soon as may be, and `repeats` more right after.
    pub fn hurry_status(&mut self, now: Time, repeats: u8) {
        self.status_due = self.status_due.min(now.max(self.status_sent + STATUS_GAP));
        self.status_repeats = self.status_repeats.max(repeats);
    }

    pub fn launch(&mut self, generation: usize, first_number: u64, count: u8, manifests: bool) {
        let supply = &mut self.supplies[generation];
        let flying = if manifests { &mut supply.manifests_flying } else { &mut supply.flying };
        *flying = flying.saturating_add(count);
        supply.ration = supply.ration.saturating_sub(count);
        let before = supply.sent;
        supply.sent = before.saturating_add(count);
        self.wasted += usize::from(before < WASTEFUL && supply.sent >= WASTEFUL);
        let first_number = first_number as u32;
        self.flights.push_back(Flight { generation, first_number, count, manifests });
    }

    /// Strikes off the datagrams that a status for these generations accounts for.
    pub fn land(&mut self, through: u32, generations: Range<usize>) {
        self.flights.retain_mut(|flight| {
            let ahead = through.wrapping_sub(flight.first_number) as i32;
            if ahead < 0 || !generations.contains(&flight.generation) {
                return true;
            }
            let landed = ahead.saturating_add(1).min(flight.count.into()) as u8;
            let supply = &mut self.supplies[flight.generation];
            let flying =
                if flight.manifests { &mut supply.manifests_flying } else { &mut supply.flying };
            *flying = flying.saturating_sub(landed);
            flight.first_number = flight.first_number.wrapping_add(landed.into());
            flight.count -= landed;
            flight.count > 0
        });
    }
}
