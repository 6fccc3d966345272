//! The advert frame: routes and subscriptions for the stripes of some producers.

use std::num::NonZeroU8;

use bytes::{Buf, BufMut};

use super::{Malformed, take};

/// How many trees share the load of a block. Generation `g` belongs to stripe `g % STRIPES`.
pub const STRIPES: usize = 32;

/// The most adverts in one frame, so that it fits the smallest MTU.
pub const MAX_ADVERTS: usize = 10;

const SUBSCRIPTION: u16 = 0x8000;
/// The bit of the entries' count which says that [`Advert::socket_lag`] follows.
const LAGS: u8 = 0x80;
const NOTHING: u16 = 0x7fff;

/// What a node says to one neighbour about one stripe. Times are in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advertised {
    /// The sender has no route, or none for this neighbour.
    Nothing,
    /// The sender can be the neighbour's parent in this stripe.
    Offer {
        /// How long after the producer sends a generation it expects to have it.
        distance: u16,
        /// How many links that takes.
        hops: u8,
    },
    /// The sender takes this neighbour as its parent, for every block until it says otherwise.
    Subscription {
        /// How much longer the stripe takes to reach the farthest node of the sender's subtree.
        delay: u16,
        /// How many nodes that subtree has, the sender included, up to 255.
        size: u8,
    },
}

/// A node's routing state for one producer, as told to one neighbour.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advert {
    /// Names the forest: bytes 0 to 7 of the producer's key for large blocks, or 8 to 15 for small ones.
    pub producer: [u8; 8],
    /// How many subscriptions the sender serves.
    pub load: u8,
    /// How many of those subscriptions feed large subtrees, which must not queue behind each other.
    pub large_subtrees: u8,
    /// What one subscription takes of the sender's uplink: microseconds for one stripe of an 8 MiB
    /// block.
    pub stripe_time: u32,
    /// How many milliseconds the farthest nodes trail the producer, as the producer measures it.
    pub tree_delay: u16,
    /// How many milliseconds a piece usually waits in the sender's socket, for want of a core.
    pub socket_lag: u8,
    /// One entry for each stripe.
    pub stripes: [Advertised; STRIPES],
}

impl Advert {
    pub(super) fn parse_all(rest: &mut &[u8]) -> Result<Vec<Advert>, Malformed> {
        let mut adverts = vec![Advert::parse(rest)?];
        while !rest.is_empty() && adverts.len() < MAX_ADVERTS {
            adverts.push(Advert::parse(rest)?);
        }
        Ok(adverts)
    }

    fn parse(rest: &mut &[u8]) -> Result<Advert, Malformed> {
        let mut advert = Advert {
            producer: take(rest)?,
            load: rest.try_get_u8()?,
            large_subtrees: rest.try_get_u8()?,
            stripe_time: rest.try_get_u32()?,
            tree_delay: rest.try_get_u16()?,
            socket_lag: 0,
            stripes: [Advertised::Nothing; STRIPES],
        };
        let count = rest.try_get_u8()?;
        if count & LAGS != 0 {
            advert.socket_lag = NonZeroU8::new(rest.try_get_u8()?).ok_or(Malformed)?.get();
        }
        let entries = usize::from(count & !LAGS);
        for entry in advert.stripes.get_mut(..entries).ok_or(Malformed)? {
            *entry = match (rest.try_get_u16()?, rest.try_get_u8()?) {
                (NOTHING, _) => Advertised::Nothing,
                (time, size) if time & SUBSCRIPTION != 0 => {
                    Advertised::Subscription { delay: time & !SUBSCRIPTION, size }
                }
                (distance, hops) => Advertised::Offer { distance, hops },
            };
        }
        if entries == advert.entries() { Ok(advert) } else { Err(Malformed) }
    }

    /// How many entries are written. The others are [`Advertised::Nothing`].
    fn entries(&self) -> usize {
        let is_written = |entry: &Advertised| {
            !matches!(entry, Advertised::Nothing | Advertised::Offer { distance: NOTHING.., .. })
        };
        self.stripes.iter().rposition(is_written).map_or(0, |last| last + 1)
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.producer);
        out.put_u8(self.load);
        out.put_u8(self.large_subtrees);
        out.put_u32(self.stripe_time);
        out.put_u16(self.tree_delay);
        match self.socket_lag {
            0 => out.put_u8(self.entries() as u8),
            lag => out.put_slice(&[self.entries() as u8 | LAGS, lag]),
        }
        for &entry in &self.stripes[..self.entries()] {
            let (time, count) = match entry {
                Advertised::Nothing => (NOTHING, 0),
                Advertised::Offer { distance, hops } => (distance.min(NOTHING), hops),
                Advertised::Subscription { delay, size } => {
                    (SUBSCRIPTION | delay.min(NOTHING), size)
                }
            };
            out.put_u16(time);
            out.put_u8(count);
        }
    }
}

impl Advertised {
    /// Whether the entry is a subscription.
    pub fn is_subscription(self) -> bool {
        matches!(self, Advertised::Subscription { .. })
    }
}
