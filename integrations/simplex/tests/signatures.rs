//! No validator signs two blocks for a view, although Rhizome has no witnesses to remember the first. Four validator
//! processes are killed, cut apart and lose their disks.

#[path = "../src/bin/chain/network.rs"]
mod network;

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};

use self::network::{Log, Network, free_address};

const ALL: [usize; 4] = [0, 1, 2, 3];

/// Passes on all datagrams between the validators that are on one side.
struct Switch {
    /// A bit for each validator on the far side.
    far: Arc<AtomicU8>,
}

impl Switch {
    /// Gives each validator an address of the switch's for each other one.
    fn install(network: &mut Network) -> Result<Switch> {
        let (far, real) = (Arc::new(AtomicU8::new(0)), network.addresses[0].clone());
        for (a, b) in ALL.into_iter().flat_map(|a| (0..a).map(move |b| (a, b))) {
            (network.addresses[a][b], network.addresses[b][a]) = (free_address(), free_address());
            // Blocks have one port, and votes the next.
            for offset in [0, 1] {
                let at =
                    |address: SocketAddr| SocketAddr::new(address.ip(), address.port() + offset);
                let facing_a = UdpSocket::bind(at(network.addresses[a][b]))?;
                let facing_b = UdpSocket::bind(at(network.addresses[b][a]))?;
                for (inlet, outlet, to) in [(&facing_a, &facing_b, b), (&facing_b, &facing_a, a)] {
                    let (inlet, outlet) = (inlet.try_clone()?, outlet.try_clone()?);
                    let (far, to, mut datagram) = (Arc::clone(&far), at(real[to]), [0; 2048]);
                    thread::spawn(move || {
                        while let Ok(len) = inlet.recv(&mut datagram) {
                            let sides = far.load(Ordering::Relaxed);
                            if sides >> a & 1 == sides >> b & 1 {
                                // The validator may be down.
                                let _ = outlet.send_to(&datagram[..len], to);
                            }
                        }
                    });
                }
            }
        }
        Ok(Switch { far })
    }

    fn cut_off(&self, validators: &[usize]) {
        self.far.store(validators.iter().map(|index| 1 << index).sum(), Ordering::Relaxed);
    }
}

/// Waits until each of these validators has executed a new block of each of them.
fn all_lead(network: &Network, validators: &[usize]) -> Result<()> {
    let known = Vec::from_iter(network.logs().iter().flat_map(|log| log.executed.clone()));
    network.wait("each to lead", |logs| {
        validators.iter().all(|&index| {
            let new = logs[index].executed.iter().rev().take_while(|block| !known.contains(block));
            let new = Vec::from_iter(new);
            let has_led =
                |leader| new.iter().any(|it| it.contains(&format!("validator {leader},")));
            validators.iter().all(has_led)
        })
    })
}

/// The height, signer and hash of each block that a validator's transport has delivered.
fn deliveries(log: &Log) -> impl Iterator<Item = (u64, usize, &str)> {
    log.others.iter().filter_map(|line| {
        let mut words = line.strip_prefix("delivered ")?.split(' ');
        Some((words.next()?.parse().ok()?, words.next()?.parse().ok()?, words.next()?))
    })
}

#[test]
fn no_view_is_signed_twice_through_kills_partitions_and_lost_disks() -> Result<()> {
    let options = "--block-size 20000 --print-deliveries".split(' ').map(Into::into).collect();
    let mut network = Network::new(env!("CARGO_BIN_EXE_chain").into(), 4, options)?;
    let switch = Switch::install(&mut network)?;
    ALL.into_iter().try_for_each(|index| network.start(index, &[]))?;
    all_lead(&network, &ALL)?;

    switch.cut_off(&[3]);
    all_lead(&network, &[0, 1, 2])?;
    switch.cut_off(&[]);
    all_lead(&network, &ALL)?;

    // An even cut stops the chain in a view whose leader may have signed. All transports then forget its header.
    for loses_disk in [false, true, false, true, true] {
        switch.cut_off(&[0, 1]);
        thread::sleep(Duration::from_millis(500));
        let newest = network.logs().iter().flat_map(deliveries).map(|(at, by, _)| (at, by)).max();
        let (_, leader) = newest.expect("blocks have been delivered");
        ALL.into_iter().for_each(|index| network.kill(index));
        if loses_disk {
            std::fs::remove_dir_all(network.home(leader))?;
        }
        switch.cut_off(&[]);
        ALL.into_iter().try_for_each(|index| network.start(index, &[]))?;
        all_lead(&network, &ALL)?;
    }

    network.check_agreement()?;
    let (logs, mut signed) = (network.logs(), BTreeMap::new());
    for (height, signer, hash) in logs.iter().flat_map(deliveries) {
        let first = *signed.entry((height, signer)).or_insert(hash);
        ensure!(first == hash, "validator {signer} has signed two blocks for view {height}");
    }
    ensure!(signed.len() >= logs[0].executed.len(), "the deliveries were not printed");
    ensure!(logs.iter().flat_map(|log| &log.others).all(|line| !line.starts_with("disputed")));
    Ok(())
}
