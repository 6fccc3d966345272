//! Anybody can sign a header that names another as its producer, and itself as the signer.
#![cfg(test)]

mod settings;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use rhizome_mesh::{Recovered, Ristretto, Time};
use rhizome_transport::{
    Header, Height, Identity, Member, Mesh, PublishError, Roster, Schedule, SignError, Signer,
    SignerKey, Transport, TransportConfig,
};

/// Keeps the header that it is asked to sign, and refuses.
#[derive(Debug, Default)]
struct Refusing(Mutex<Option<Header>>);

impl Signer for Refusing {
    fn sign(&self, header: &Header) -> Result<[u8; 64], SignError> {
        *self.0.lock().unwrap() = Some(header.clone());
        Err(SignError::Unavailable("not today".into()))
    }
}

/// A producer that believed such a header from a witness would never sign a lower height again.
#[tokio::test]
async fn a_producer_takes_a_header_for_its_own_only_if_its_key_for_that_height_has_signed_it() {
    let [own, former, present, stranger] =
        [1, 2, 3, 4].map(|seed| Identity::from_secret([seed; 32]));
    let signers = [(&former, 1), (&present, 10)]
        .map(|(signer, first_height)| SignerKey { key: signer.key(), first_height });
    let address =
        SocketAddr::from(([127, 119, rand::random(), 1], rand::random_range(20_000..21_000)));
    let entry =
        Member { signers: signers.into(), ..Member::producer(&own, address, 1500).unwrap() };
    let roster = Roster::new("signers", 1500, 1000, Schedule::Any, vec![entry]).unwrap();
    let (config, signer) = (settings::defaults(own, roster), Arc::new(Refusing::default()));
    let mut mesh = Mesh::new(Time::ZERO, config.for_mesh(), Recovered::default(), [0; 32]).unwrap();

    let config = TransportConfig { signer: Some(signer.clone()), ..config };
    let (transport, _events) = Transport::start(config).unwrap();
    assert!(matches!(transport.publish(10, "", "block").await, Err(PublishError::Signer(_))));
    let asked = signer.0.lock().unwrap().take().unwrap();
    assert_eq!((asked.height, asked.signer), (Height(10), Some(present.key())));

    let is_believed = |signer: Identity| {
        let header = Header { signer: Some(signer.key()), ..asked.clone() };
        mesh.recall_header(Time::ZERO, header.sign::<Ristretto>(&signer))
    };
    assert_eq!([stranger, former, present].map(is_believed), [false, false, true]);
}
