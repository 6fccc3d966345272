//! The two bytes that overlays exchange through the link layer: the reason for a dial, which is its
//! greeting, and the beacon in every link report and echo. Neither can be verified.

/// Why a node is dialling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum DialReason {
    /// The dialler asks for a free slot, or that of a costlier link.
    Plain = 0,
    /// The dialler has few neighbours, or none that brings it blocks or a route to a producer.
    Urgent = 2,
}

impl DialReason {
    pub(super) fn parse(greeting: u8) -> DialReason {
        if greeting == DialReason::Urgent as u8 { DialReason::Urgent } else { DialReason::Plain }
    }
}

/// What a node says about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Beacon {
    /// How many neighbours the node has. One that depends on a slot for the needy says that it has few.
    pub degree: u8,
    /// Whether the node has a free slot.
    pub has_vacancy: bool,
    /// Whether the node lacks a route to a producer.
    pub needs_route: bool,
    /// Whether the node has received a live block in the last few seconds.
    pub receiving: bool,
}

const DEGREE: u8 = 0x0f;
const HAS_VACANCY: u8 = 0x10;
const NEEDS_ROUTE: u8 = 0x20;
const RECEIVING: u8 = 0x40;

impl From<u8> for Beacon {
    fn from(byte: u8) -> Beacon {
        Beacon {
            degree: byte & DEGREE,
            has_vacancy: byte & HAS_VACANCY != 0,
            needs_route: byte & NEEDS_ROUTE != 0,
            receiving: byte & RECEIVING != 0,
        }
    }
}

impl From<Beacon> for u8 {
    fn from(beacon: Beacon) -> u8 {
        beacon.degree.min(DEGREE)
            | (u8::from(beacon.has_vacancy) * HAS_VACANCY)
            | (u8::from(beacon.needs_route) * NEEDS_ROUTE)
            | (u8::from(beacon.receiving) * RECEIVING)
    }
}
