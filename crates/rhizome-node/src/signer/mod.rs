//! A signer in another process: both ends of its socket, and its record against signing twice.

pub mod protocol;
pub mod record;
mod socket;

use std::sync::Arc;

use parking_lot::Mutex;
use rhizome_mesh::{Format, Header, Identity, Ristretto};
use tracing::{info, warn};

pub use self::record::{RecordError, SignerRecord};
pub use self::socket::SocketSigner;
use crate::{Asker, SignError, Signer};

/// The signer as a node's transport sees it. It adds what the node knew when it last cleared a height for signing.
#[derive(Debug)]
pub(crate) struct NodeSigner {
    pub signer: Arc<dyn Signer>,
    pub asker: Arc<Mutex<Asker>>,
}

impl Signer for NodeSigner {
    fn sign(&self, header: &Header) -> Result<[u8; 64], SignError> {
        let asker = *self.asker.lock();
        self.signer.sign_for(header, asker)
    }

    fn reads(&self, format: Format) -> bool {
        self.signer.reads(format)
    }
}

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
    fn permit(&self, header: &Header, asker: Asker) -> Result<&Identity, SignError> {
        let mut record = self.record.lock();
        if header.network != record.network() {
            return Err(SignError::Unavailable("it signs for another network".into()));
        }
        let Some(key) = self.keys.iter().find(|key| Some(key.key()) == header.signer) else {
            let wanted = header.signer.unwrap_or(header.producer);
            return Err(SignError::Unavailable(format!("it does not sign with the key {wanted}")));
        };
        record.note_asker(asker)?;
        record.note(header.height.0, header.hash).map(|()| key)
    }
}

impl Signer for KeySigner {
    fn sign(&self, header: &Header) -> Result<[u8; 64], SignError> {
        self.sign_for(header, Asker::default())
    }

    fn sign_for(&self, header: &Header, asker: Asker) -> Result<[u8; 64], SignError> {
        let (height, hash) = (header.height.0, header.hash);
        let key = self
            .permit(header, asker)
            .inspect_err(|error| warn!(height, %hash, %error, "refused a block"))?;
        let signed = header.clone().sign::<Ristretto>(key);
        info!(height, %hash, "signed a block");
        Ok(*signed.as_bytes().last_chunk().expect("a signed header ends with its signature"))
    }
}
