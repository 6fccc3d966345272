//! How many field elements fit a piece at an MTU.

use std::ops::RangeInclusive;

use rhizome_codec::Format;
use rhizome_link::BULK_OVERHEAD;

/// The most that surrounds a piece in a packet: IPv6 and UDP headers, the link's seal and the longest head.
const MOST_AROUND: usize = 48 + BULK_OVERHEAD + 19;
/// The least: IPv4 and UDP headers, the seal and the short head.
const LEAST_AROUND: usize = 28 + BULK_OVERHEAD + 11;

/// From the width that fits any packet in any format, to the widest that fits any packet at all.
pub(super) fn at(mtu: usize) -> RangeInclusive<usize> {
    Format::Dense.width_for(mtu - MOST_AROUND)..=Format::Compact.width_for(mtu - LEAST_AROUND)
}
