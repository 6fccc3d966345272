//! Keys that an endpoint lends to another thread, which then decrypts bulk packets.
//!
//! The links keep all that has an order, and so still refuse replays.

use crate::cipher::{Decrypted, Key};
use crate::wire::{HEADER_LEN, Header, Index, Sealed};

/// The current keys for the bulk packets that links receive.
#[derive(Clone, Default, PartialEq)]
pub struct Keyring(pub(crate) Vec<(Index, Key)>);

impl Keyring {
    /// Copies a datagram to `out`, which is of its length. If there is a proof, the copy is decrypted, and the endpoint
    /// takes it only [with that proof](crate::Endpoint::set_decrypted).
    pub fn decrypt(&self, datagram: &[u8], out: &mut [u8]) -> Option<Decrypted> {
        let decrypted = self.try_decrypt(datagram, out);
        let kept = if decrypted.is_some() { HEADER_LEN } else { datagram.len() };
        out[..kept].copy_from_slice(&datagram[..kept]);
        decrypted
    }

    fn try_decrypt(&self, datagram: &[u8], out: &mut [u8]) -> Option<Decrypted> {
        let header = Header::parse(datagram).filter(|header| header.kind == Sealed::Bulk)?;
        let (_, key) = self.0.iter().find(|(index, _)| *index == header.index)?;
        key.decrypt_into(header, datagram, out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cipher::{EPOCH_BITS, Opener, Sealer};

    const INDEX: Index = [1, 2, 3];

    fn sealed(sealer: &mut Sealer, payload: &[u8]) -> Vec<u8> {
        let mut packet = Vec::new();
        sealer.seal(Sealed::Bulk, &[], payload, &mut packet);
        packet
    }

    #[test]
    fn a_keyring_vouches_only_for_authentic_packets_and_each_proof_only_for_its_own() {
        let (mut sealer, mut opener) = (Sealer::new([7; 32], INDEX), Opener::new([7; 32]));
        let keyring = Keyring(vec![(INDEX, opener.key().clone())]);
        let decrypt = |packet: &[u8]| {
            let mut copy = vec![0; packet.len()];
            (keyring.decrypt(packet, &mut copy), copy)
        };
        let packet = sealed(&mut sealer, b"piece");
        for at in 0..packet.len() {
            let mut forged = packet.clone();
            forged[at] ^= 1;
            assert_eq!(decrypt(&forged), (None, forged));
            assert_eq!(decrypt(&packet[..at]), (None, packet[..at].to_vec()));
        }
        let (proof, mut copy) = decrypt(&packet);
        assert_eq!(opener.open_unless(None, 0, Sealed::Bulk, &mut copy.clone()), None);
        assert_eq!(opener.open_unless(proof, 1, Sealed::Bulk, &mut copy.clone()), None);
        assert_eq!(
            Opener::new([8; 32]).open_unless(proof, 0, Sealed::Bulk, &mut copy.clone()),
            None
        );
        assert_eq!(opener.open_unless(proof, 0, Sealed::Bulk, &mut copy), Some(&b"piece"[..]));

        (1..1 << EPOCH_BITS).for_each(|_| sealer.advance());
        let (proof, mut copy) = decrypt(&sealed(&mut sealer, b"later"));
        assert_eq!(proof, None, "the keyring lacks the next key");
        assert!(opener.open(1 << EPOCH_BITS, Sealed::Bulk, &mut copy).is_some());
    }
}
