//! The source of handshakes' ephemeral secrets.
//!
//! The endpoint's generator keeps its seed, so its memory would give away every secret that it has ever drawn. This
//! one replaces its key with each draw (Bernstein's fast key erasure).

use zeroize::Zeroizing;

#[derive(Default)]
pub(super) struct Ratchet(Option<Zeroizing<[u8; 32]>>);

impl Ratchet {
    pub fn set_key(&mut self, key: &[u8; 32]) {
        self.0 = Some(Zeroizing::new(*key));
    }

    /// The next secret. Without a key it is the one that was `drawn`, so that a seed can replay a run.
    pub fn next(&mut self, drawn: [u8; 32]) -> [u8; 32] {
        let Some(key) = &mut self.0 else { return drawn };
        let mut stream = blake3::Hasher::new_keyed(key).update(&drawn).finalize_xof();
        let mut secret = [0; 32];
        stream.fill(&mut **key);
        stream.fill(&mut secret);
        secret
    }
}
