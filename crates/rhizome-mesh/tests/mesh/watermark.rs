//! What the watermark passes when heights have no block, on a network of one in virtual time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rhizome_mesh::Height;
use rhizome_mesh::{
    Config, Event, Member, Mesh, Recovered, Ristretto, Roster, Schedule, SignedHeader, Time,
};

use crate::{address, config, identity};

fn start(retain_blocks: usize, held: Vec<SignedHeader>) -> Mesh<Ristretto> {
    let member = Member::producer(&identity(1), address(1), 1500).unwrap();
    let roster = Arc::new(Roster::new("test", 1500, 1000, Schedule::Any, vec![member]).unwrap());
    let config = Config { retain_blocks, publish_quorum: Some(0), ..config(1, &roster) };
    Mesh::new(Time::ZERO, config, Recovered { held, ..Recovered::default() }, [2; 32]).unwrap()
}

/// Publishes a block a second, and gives the heights that the watermark has passed as excluded.
fn run(mesh: &mut Mesh<Ristretto>, heights: &[u64]) -> Vec<u64> {
    let (mut heights, mut excluded) = (heights.iter(), Vec::new());
    for tick in 0..600 {
        let now = Time::ZERO + Duration::from_millis(100) * tick;
        if tick % 10 == 0
            && let Some(&height) = heights.next()
        {
            mesh.publish(now, Height(height), Bytes::from("block")).unwrap();
        }
        mesh.handle_timeout(now);
        while let Some(job) = mesh.poll_job(now) {
            mesh.handle_done(now, job.run());
        }
        while let Some(event) = mesh.poll_event() {
            match event {
                Event::Signed { header, .. } => mesh.handle_saved(now, header.height(), true),
                Event::Complete { block, .. } => {
                    mesh.handle_stored(now, block.header.height(), true)
                }
                Event::Prune { height, last_block } => excluded.extend(last_block.0 + 1..=height.0),
                _ => {}
            }
        }
    }
    excluded
}

#[test]
fn only_heights_that_the_sole_producers_header_excludes_are_no_gap() {
    let mut mesh = start(8, Vec::new());
    assert_eq!(run(&mut mesh, &[1, 2, 5]), [0; 0]);

    let without_the_second = [1, 5].map(|height| mesh.header(Height(height)).unwrap().clone());
    let heights: Vec<_> = (6..=20).collect();
    let mut mesh = start(8, without_the_second.into());
    assert_eq!(run(&mut mesh, &heights), [3, 4]);
    assert!(mesh.is_closed(Height(12)) && !mesh.is_closed(Height(13)));
}

#[test]
fn blocks_reach_the_disk_in_order_however_their_signing_jobs_end() {
    let (mut mesh, now) = (start(8, Vec::new()), Time::ZERO + Duration::from_secs(30));
    (1..=4).for_each(|height| mesh.publish(now, Height(height), Bytes::from("block")).unwrap());
    let [first, _lost, third, fourth] = [(); 4].map(|()| mesh.poll_job(now).unwrap().run());
    let signed = |mesh: &mut Mesh<Ristretto>| {
        let events = std::iter::from_fn(|| mesh.poll_event());
        Vec::from_iter(events.filter_map(|event| match event {
            Event::Signed { header, .. } => Some(header.height().0),
            _ => None,
        }))
    };
    [fourth, third].into_iter().for_each(|done| mesh.handle_done(now, done));
    assert!(signed(&mut mesh).is_empty());
    mesh.handle_done(now, first);
    assert_eq!(signed(&mut mesh), [1]);
    // The signer has failed the second.
    mesh.handle_saved(now, Height(2), false);
    assert_eq!(signed(&mut mesh), [3, 4]);
}
