//! Overlapping calls to publish should reach the signer in the order of their heights, since a signed height closes all
//! lower ones. These are the open bugs in which one does not, and each has a page in `journal/bugs/`.
#![cfg(test)]

mod settings;

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use rhizome_mesh::Ristretto;
use rhizome_transport::{
    Header, Identity, Member, PublishError, Roster, Schedule, SignError, Signer, SignerKey,
    Transport, TransportConfig,
};
use tokio::task::JoinSet;
use tokio::time::sleep;

fn key(number: u8) -> Identity {
    Identity::from_secret([number; 32])
}

/// Signs with key 1 or 2, and notes the heights.
#[derive(Debug, Default)]
struct Scripted {
    signed: Mutex<Vec<u64>>,
    /// The next request for this height fails.
    fails_at: Mutex<Option<u64>>,
    is_held: AtomicBool,
}

impl Signer for Scripted {
    fn sign(&self, header: &Header) -> Result<[u8; 64], SignError> {
        while self.is_held.load(SeqCst) {
            thread::sleep(Duration::from_millis(1));
        }
        if self.fails_at.lock().unwrap().take_if(|height| *height == header.height.0).is_some() {
            return Err(SignError::Unavailable("it restarts".into()));
        }
        self.signed.lock().unwrap().push(header.height.0);
        let key = [1, 2].map(key).into_iter().find(|key| Some(key.key()) == header.signer);
        let signed = header.clone().sign::<Ristretto>(&key.unwrap());
        Ok(*signed.as_bytes().last_chunk().unwrap())
    }
}

/// A network of one producer.
struct Scene {
    transport: Transport,
    signer: Arc<Scripted>,
    entry: Member,
}

impl Scene {
    fn start() -> Arc<Self> {
        let address =
            SocketAddr::from(([127, 118, rand::random(), 1], rand::random_range(20_000..21_000)));
        let signers = vec![SignerKey { key: key(1).key(), first_height: 1 }];
        let entry = Member { signers, ..Member::producer(&key(9), address, 1500).unwrap() };
        let (config, signer) = (settings::defaults(key(9), roster(&entry)), Arc::default());
        let config = TransportConfig { signer: Some(Arc::<Scripted>::clone(&signer)), ..config };
        let (transport, mut events) = Transport::start(config).unwrap();
        tokio::spawn(async move { while events.next().await.is_some() {} });
        Arc::new(Self { transport, signer, entry })
    }

    /// Repeats a call that gets `busy`, which also lets a held signer go on.
    async fn publish(&self, height: u64) -> Result<(), PublishError> {
        loop {
            match self.transport.publish(height, "", height.to_string()).await {
                Err(PublishError::Busy) => self.signer.is_held.store(false, SeqCst),
                answer => return answer.map(drop),
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Makes the calls in this order, without waiting for any.
    async fn overlap(self: &Arc<Self>, heights: impl IntoIterator<Item = u64>) -> usize {
        let calls = JoinSet::from_iter(heights.into_iter().map(|height| {
            let scene = Arc::clone(self);
            async move { scene.publish(height).await }
        }));
        calls.join_all().await.iter().filter(|answer| answer.is_ok()).count()
    }

    fn take_signed(&self) -> Vec<u64> {
        std::mem::take(&mut self.signer.signed.lock().unwrap())
    }
}

fn roster(entry: &Member) -> Roster {
    Roster::new("places", 1500, 1000, Schedule::Any, vec![entry.clone()]).unwrap()
}

#[tokio::test]
#[should_panic(expected = "the repeats were overtaken")]
async fn hundreds_of_calls_that_a_stall_has_refused_keep_their_places() {
    let scene = Scene::start();
    scene.signer.is_held.store(true, SeqCst);
    scene.overlap(1..=300).await;
    let signed = scene.take_signed();
    assert!(signed == Vec::from_iter(1..=300), "the repeats were overtaken: {signed:?}");
}

#[tokio::test]
#[should_panic(expected = "the failed height was overtaken")]
async fn a_call_that_the_signer_has_failed_keeps_its_place() {
    let scene = Scene::start();
    *scene.signer.fails_at.lock().unwrap() = Some(3);
    assert_eq!(scene.overlap(1..=3).await, 2);
    scene.overlap([4, 3]).await;
    assert_eq!(scene.take_signed(), [1, 2, 3, 4], "the failed height was overtaken");
}

#[tokio::test]
#[should_panic(expected = "the slower call was overtaken")]
async fn a_call_waits_for_one_that_it_has_passed_also_after_a_cured_leap() {
    let scene = Scene::start();
    assert_eq!(scene.overlap([1, 2, 1_000_000]).await, 3);
    let mut entry = scene.entry.clone();
    entry.signers.push(SignerKey { key: key(2).key(), first_height: 3 });
    scene.transport.set_roster(roster(&entry)).await.unwrap();
    scene.publish(3).await.unwrap();
    scene.take_signed();
    scene.overlap([4, 6, 5]).await;
    assert_eq!(scene.take_signed(), [4, 5, 6], "the slower call was overtaken");
}
