//! The strangers' share of the uplink: all that a node sends to its guests, and its answers at the door.
//!
//! Each guest has an equal part, which pays for its pieces, its control frames and an equal part of the door's bytes.
//! Pieces wait for that part. Control frames and the door's answers cannot wait, so they are dropped beyond half of the share each.
//!
//! Invariant: all three together stay within the share, whatever strangers ask for.

use rhizome_link::{Pacer, Time};

use crate::slot::{Slot, Slots};

/// Strangers have one part in so many of the uplink.
const SHARE: u64 = 2;
/// A part may be saved up for this many milliseconds, so that a small block does not wait for it.
const BURST_MS: u64 = 200;

struct Guest {
    part: Pacer,
    control: Pacer,
}

#[derive(Default)]
pub struct Strangers {
    guests: Slots<Guest>,
    door: Option<Pacer>,
    slots: usize,
}

impl Strangers {
    /// Divides an uplink of this rate among so many slots, of which the `guests` have some.
    pub fn set_rate(
        &mut self,
        now: Time,
        (bits_per_s, slots): (u64, usize),
        guests: impl Iterator<Item = Slot>,
    ) {
        let paced = |former: Option<Pacer>, rate: u64| {
            let burst = (rate * BURST_MS / 8000) as usize;
            let mut pacer = former.unwrap_or(Pacer::new(rate, burst));
            pacer.set(now, rate, burst);
            pacer
        };
        self.slots = slots.max(1);
        let (share, part) = (bits_per_s / SHARE, bits_per_s / SHARE / self.slots as u64);
        self.door = Some(paced(self.door, share / 2));
        for slot in guests {
            let former = self.guests.get(slot);
            let guest = Guest {
                part: paced(former.map(|guest| guest.part), part),
                control: paced(former.map(|guest| guest.control), part / 2),
            };
            self.guests.insert(slot, guest);
        }
    }

    pub fn leave(&mut self, slot: Slot) {
        self.guests.remove(slot);
    }

    pub fn has_guests(&self) -> bool {
        self.guests.values().next().is_some()
    }

    /// When a neighbour may next be sent pieces.
    pub fn ready_at(&self, slot: Slot) -> Time {
        self.guests.get(slot).map_or(Time::ZERO, |guest| guest.part.ready_at(0))
    }

    pub fn record_burst(&mut self, now: Time, slot: Slot, bytes: usize) {
        if let Some(guest) = self.guests.get_mut(slot) {
            guest.part.spend(now, bytes);
        }
    }

    /// Whether a neighbour may be sent a control datagram now.
    pub fn allows_control(&self, now: Time, slot: Slot) -> bool {
        self.guests.get(slot).is_none_or(|guest| guest.control.available(now) >= 0)
    }

    pub fn record_control(&mut self, now: Time, slot: Slot, bytes: usize) {
        if let Some(guest) = self.guests.get_mut(slot) {
            guest.part.spend(now, bytes);
            guest.control.spend(now, bytes);
        }
    }

    /// Whether an answer of so many bytes may leave the door now. If so, it is counted.
    pub fn allow_at_door(&mut self, now: Time, bytes: usize) -> bool {
        let Some(door) = &mut self.door else { return true };
        let is_allowed = door.available(now) >= 0;
        if is_allowed {
            door.spend(now, bytes);
            let each = bytes.div_ceil(self.slots);
            self.guests.values_mut().for_each(|guest| guest.part.spend(now, each));
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn pieces_control_frames_and_the_door_together_take_half_of_the_uplink() {
        let (mut strangers, mut sent) = (Strangers::default(), [0; 3]);
        strangers.set_rate(at(0), (8_000_000, 2), 0..2);
        for now in (0..20_000).map(at) {
            sent[0] += 1000 * usize::from(strangers.allow_at_door(now, 1000));
            for slot in 0..2 {
                // Only the first guest asks for control frames without end.
                if slot == 0 && strangers.allows_control(now, slot) {
                    strangers.record_control(now, slot, 1000);
                    sent[1] += 1000;
                }
                if strangers.ready_at(slot) <= now {
                    strangers.record_burst(now, slot, 1000);
                    sent[2] += 1000;
                }
            }
        }
        assert!((9_900_000..10_200_000).contains(&sent.iter().sum::<usize>()), "{sent:?}");
        assert!(sent[2] > 2_400_000, "the modest guest gets no pieces: {sent:?}");
    }
}
