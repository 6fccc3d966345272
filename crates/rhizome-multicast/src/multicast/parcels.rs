//! Sending by [`Parcel`]s: the same datagrams as `poll_transmit` gives, with their arithmetic left undone.

use rhizome_link::{Class, Time};
use rhizome_wire::wire::is_piece;

use super::Multicast;
use crate::backend::Backend;
use crate::parcel::{Content, Parcel, Unmixed};
use crate::uplink::{Outgoing, Transmit};

impl<B: Backend> Multicast<B> {
    /// Gives `send` all that is ready to go, in order. Any earlier series of `poll_transmit` must have run to its end.
    pub fn drain_parcels(&mut self, now: Time, mut send: impl FnMut(Parcel<B>)) {
        debug_assert!(self.sequel.is_none(), "a sequel's frames are not bare");
        self.serves_bare = true;
        loop {
            let mut out = Vec::new();
            if let Some(transmit) = self.poll_overlay(now, &mut out) {
                send(Parcel { transmit, content: Content::Sealed(out) });
                continue;
            }
            let Some(mut outgoing) = self.poll_outgoing(now) else { break };
            self.bundle(now, &mut outgoing);
            if let Some(parcel) = self.parcel(now, outgoing) {
                send(parcel);
            }
        }
        debug_assert!(self.out.mixes.is_empty(), "each mix belongs to some frames");
        self.serves_bare = false;
    }

    /// Seals the frames on the spot unless they are bulk, and their link sets numbers aside for them.
    fn parcel(&mut self, now: Time, outgoing: Outgoing) -> Option<Parcel<B>> {
        let (peer, count, is_bulk) =
            (outgoing.peer, outgoing.count(), outgoing.class == Class::Bulk);
        let (mut mixes, mut mixed) = (Vec::new(), 0);
        while is_bulk && is_piece(&outgoing.frames) && mixed < count {
            let mix = self.out.mixes.pop_front()?;
            mixed += mix.drawn.len();
            mixes.push(mix);
        }
        let (unmixed, first) = (Unmixed { outgoing, mixes }, self.overlay.next_number(peer));
        let (bare, lacking) = (&unmixed.outgoing, unmixed.lacking());
        let reserve = || self.overlay.reserve(now, peer, count, bare.frame_len + lacking);
        let Some(reservation) = is_bulk.then(reserve).flatten() else {
            let mut out = Vec::new();
            let transmit = self.seal(now, &unmixed.mix(), &mut out)?;
            return Some(Parcel { transmit, content: Content::Sealed(out) });
        };
        let to = self.overlay.way(peer)?.0.remote;
        let counted = self.record_sealed(now, bare, (to, first), bare.segment_size())?;
        let (segment_size, omitted) = (counted.segment_size + lacking, counted.omitted - lacking);
        let transmit = Transmit { segment_size, omitted, ..counted };
        Some(Parcel { transmit, content: Content::Unsealed(unmixed, reservation) })
    }
}
