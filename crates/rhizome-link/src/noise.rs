//! The Noise handshake, with its randomness supplied by the caller.
//!
//! The pattern is KK because both ends know each other's keys from the roster. The dialler names
//! itself in the clear, which hides nothing that its address would not tell, and lets the responder
//! turn away strangers before doing any curve arithmetic.

use std::hint::black_box;

use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};
use zeroize::Zeroizing;

use crate::Offer;
use crate::wire::{ANSWER_LEN, CALL_LEN, Index, Key, VERSION};

const PROTOCOL: &str = "Noise_KK_25519_AESGCM_SHA256";
const KEYLESS_PROTOCOL: &str = "Noise_NN_25519_AESGCM_SHA256";

/// The X25519 public key that belongs to `secret`.
pub fn link_key(secret: &[u8; 32]) -> [u8; 32] {
    let mut curve = KeyPair::new(&DHChoice::Curve25519).expect("snow is built with X25519");
    curve.set(secret);
    curve.pubkey().try_into().expect("X25519 keys have 32 bytes")
}

/// The X25519 secret of two keys, unless `theirs` is of low order and so makes it public.
fn shared_secret(secret: &[u8; 32], theirs: &Key) -> Option<Zeroizing<[u8; 32]>> {
    let mut curve = KeyPair::new(&DHChoice::Curve25519)?;
    let mut shared = Zeroizing::new([0; 32]);
    curve.set(secret);
    curve.dh(theirs, &mut *shared).ok()?;
    (*shared != [0; 32]).then_some(shared)
}

/// What a finished handshake leaves with one end.
pub(crate) struct Session {
    pub send: [u8; 32],
    pub receive: [u8; 32],
    /// The same at both ends, and used for nothing in this crate.
    pub binding: [u8; 32],
    pub their_index: Index,
    pub their_offer: Offer,
}

/// A node's side of every handshake.
pub(crate) struct Noise {
    secret: Zeroizing<[u8; 32]>,
    prologue: Vec<u8>,
    offer: Offer,
}

/// A handshake that awaits its answer.
pub(crate) struct Call(Handshake);

/// Snow's state, which is overwritten before it is freed. Its chaining key gives the session's keys.
struct Handshake(Box<HandshakeState>);

impl Drop for Handshake {
    /// Snow wipes nothing and hides its fields, so a state without keys takes this one's place.
    fn drop(&mut self) {
        let blank = KEYLESS_PROTOCOL.parse().and_then(|protocol| {
            let resolver = Ephemeral(Zeroizing::default());
            Builder::with_resolver(protocol, Box::new(resolver)).build_initiator()
        });
        *self.0 = blank.expect("snow is built with these algorithms");
        black_box(&self.0);
    }
}

impl Noise {
    pub fn new(secret: [u8; 32], network_id: &[u8; 32], offer: Offer) -> Noise {
        Noise {
            secret: secret.into(),
            offer,
            prologue: [&b"rhizome link"[..], &[VERSION], network_id].concat(),
        }
    }

    pub fn call(
        &self,
        peer: &Key,
        ephemeral: [u8; 32],
        [i0, i1, i2]: Index,
        greeting: u8,
    ) -> Option<(Call, [u8; CALL_LEN])> {
        let mut state = Handshake(self.builder(peer, ephemeral)?.build_initiator().ok()?.into());
        let mut call = [0; CALL_LEN];
        let payload = [&[i0, i1, i2, greeting][..], &self.offer.to_bytes()].concat();
        state.0.write_message(&payload, &mut call).ok()?;
        Some((Call(state), call))
    }

    /// The session, the caller's greeting and the answer to send, if `peer` made this call.
    pub fn answer(
        &self,
        peer: &Key,
        ephemeral: [u8; 32],
        index: Index,
        call: &[u8; CALL_LEN],
    ) -> Option<(Session, u8, [u8; ANSWER_LEN])> {
        let mut state = Handshake(self.builder(peer, ephemeral)?.build_responder().ok()?.into());
        let mut payload = [0; 4 + Offer::LEN];
        state.0.read_message(call, &mut payload).ok()?;
        let [i0, i1, i2, greeting, offer @ ..] = payload;
        let mut answer = [0; ANSWER_LEN];
        state.0.write_message(&[&index[..], &self.offer.to_bytes()].concat(), &mut answer).ok()?;
        Some((split(&mut state, [i0, i1, i2], offer), greeting, answer))
    }

    /// The secret behind the passes of this node and `peer`.
    pub fn pass_secret(&self, peer: &Key) -> Option<Zeroizing<[u8; 32]>> {
        let shared = shared_secret(&self.secret, peer)?;
        let mut hasher = blake3::Hasher::new_derive_key("rhizome link 1 pass");
        Some(Zeroizing::new(hasher.update(&*shared).update(&self.prologue).finalize().into()))
    }

    fn builder<'a>(&'a self, peer: &'a Key, ephemeral: [u8; 32]) -> Option<Builder<'a>> {
        Builder::with_resolver(PROTOCOL.parse().ok()?, Box::new(Ephemeral(ephemeral.into())))
            .prologue(&self.prologue)
            .and_then(|builder| builder.local_private_key(&*self.secret))
            .and_then(|builder| builder.remote_public_key(peer))
            .ok()
    }
}

impl Call {
    /// A false answer leaves the call as it was, ready for the true one.
    pub fn finish(&mut self, answer: &[u8; ANSWER_LEN]) -> Option<Session> {
        let mut payload = [0; 3 + Offer::LEN];
        self.0.0.read_message(answer, &mut payload).ok()?;
        let [i0, i1, i2, offer @ ..] = payload;
        Some(split(&mut self.0, [i0, i1, i2], offer))
    }
}

/// Takes the raw keys, because snow's transport can neither work in place nor cover a header.
fn split(Handshake(state): &mut Handshake, their_index: Index, offer: [u8; Offer::LEN]) -> Session {
    let (forth, back) = state.dangerously_get_raw_split();
    let binding = blake3::derive_key("rhizome link 1 binding", [forth, back].as_flattened());
    let (send, receive) = if state.is_initiator() { (forth, back) } else { (back, forth) };
    Session { send, receive, binding, their_index, their_offer: Offer::from_bytes(offer) }
}

/// Snow's own algorithms, with the one random value of a handshake drawn beforehand.
struct Ephemeral(Zeroizing<[u8; 32]>);

impl Random for Ephemeral {
    fn try_fill_bytes(&mut self, dest: &mut [u8]) -> Result<(), snow::Error> {
        dest.copy_from_slice(self.0.get(..dest.len()).ok_or(snow::Error::Rng)?);
        Ok(())
    }
}

impl CryptoResolver for Ephemeral {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Ephemeral(self.0.clone())))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(KeyPair::new(choice)?))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

/// Snow's key pair, whose secret is overwritten before it is freed.
struct KeyPair(Box<dyn Dh>);

impl KeyPair {
    fn new(choice: &DHChoice) -> Option<KeyPair> {
        DefaultResolver.resolve_dh(choice).map(KeyPair)
    }
}

impl Drop for KeyPair {
    fn drop(&mut self) {
        // Setting a key costs a multiplication, which a pair that never had one can spare.
        if self.0.privkey().iter().fold(0, |bits, byte| bits | byte) != 0 {
            self.0.set(&[0; 32]);
            black_box(&self.0);
        }
    }
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        self.0.name()
    }

    fn pub_len(&self) -> usize {
        self.0.pub_len()
    }

    fn priv_len(&self) -> usize {
        self.0.priv_len()
    }

    fn set(&mut self, secret: &[u8]) {
        self.0.set(secret);
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), snow::Error> {
        self.0.generate(random)
    }

    fn pubkey(&self) -> &[u8] {
        self.0.pubkey()
    }

    fn privkey(&self) -> &[u8] {
        self.0.privkey()
    }

    fn dh(&self, theirs: &[u8], shared: &mut [u8]) -> Result<(), snow::Error> {
        self.0.dh(theirs, shared)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    /// The allocator may keep its own pointers in the first half of the freed secret.
    #[test]
    fn a_key_pair_that_is_dropped_leaves_nothing_of_its_secret() {
        let mut pair = Ephemeral([0; 32].into()).resolve_dh(&DHChoice::Curve25519).unwrap();
        pair.set(&[7; 32]);
        let memory = std::fs::File::open("/proc/self/mem").unwrap();
        let (mut dump, at) = ([0; 32], pair.privkey().as_ptr().addr());
        drop(pair);
        memory.read_exact_at(&mut dump, at as u64).unwrap();
        assert_ne!(dump[16..], [7; 16], "freed memory gives the secret away");
    }

    /// Nothing is allocated between the drop and the read, so the memory is not used again.
    #[test]
    fn a_call_that_is_dropped_leaves_nothing_of_the_sessions_keys() {
        let offer = Offer::from_bytes([0; Offer::LEN]);
        let [caller, callee] = [1, 2].map(|secret| Noise::new([secret; 32], &[0; 32], offer));
        let (mut call, sent) = caller.call(&link_key(&[2; 32]), [3; 32], [0; 3], 0).unwrap();
        let (.., answer) = callee.answer(&link_key(&[1; 32]), [4; 32], [0; 3], &sent).unwrap();
        let session = call.finish(&answer).unwrap();

        let memory = std::fs::File::open("/proc/self/mem").unwrap();
        let (mut dump, at) = (vec![0; size_of::<HandshakeState>()], (&raw const *call.0.0).addr());
        drop(call);
        memory.read_exact_at(&mut dump, at as u64).unwrap();

        // Noise draws both keys from its chaining key alone.
        let mut hash = DefaultResolver.resolve_hash(&HashChoice::SHA256).unwrap();
        let is_found = dump.windows(32).any(|chaining_key| {
            let [mut forth, mut back] = [[0; 64]; 2];
            hash.hkdf(chaining_key, &[], 2, &mut forth, &mut back, &mut []);
            forth[..32] == session.send
        });
        assert!(!is_found, "freed memory gives the session's keys away");
    }
}
