//! A signer in another process: both ends of its socket, and its record against signing twice.

pub mod protocol;
pub mod record;
mod socket;

use parking_lot::Mutex;
use rhizome_mesh::{Header, Identity, Ristretto};
use tracing::{info, warn};

pub use self::record::{RecordError, SignerRecord};
pub use self::socket::SocketSigner;
use crate::{SignError, Signer};

/// The signer of `rhizome signer`: keys in memory, which sign one block for a height between them.
#[derive(Debug)]
pub struct KeySigner {
    keys: Vec<Identity>,
    record: Mutex<SignerRecord>,
}

impl KeySigner {
    /// The keys sign only for the record's network.
    pub fn new(keys: Vec<Identity>, record: SignerRecord) -> Self {
        Self { keys, record: record.into() }
    }

    /// The key for a header, once the record has the header's block.
    fn permit(&self, header: &Header) -> Result<&Identity, SignError> {
        let mut record = self.record.lock();
        if header.network != record.network() {
            return Err(SignError::Unavailable("it signs for another network".into()));
        }
        let Some(key) = self.keys.iter().find(|key| Some(key.key()) == header.signer) else {
            let wanted = header.signer.unwrap_or(header.producer);
            return Err(SignError::Unavailable(format!("it does not sign with the key {wanted}")));
        };
        record.note(header.height.0, header.hash).map(|()| key)
    }
}

impl Signer for KeySigner {
    fn sign(&self, header: &Header) -> Result<[u8; 64], SignError> {
        let (height, hash) = (header.height.0, header.hash);
        let key = self
            .permit(header)
            .inspect_err(|error| warn!(height, %hash, %error, "refused a block"))?;
        let signed = header.clone().sign::<Ristretto>(key);
        info!(height, %hash, "signed a block");
        Ok(*signed.as_bytes().last_chunk().expect("a signed header ends with its signature"))
    }
}
