//! What a node says of heights that have no block, on a network of one in virtual time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rhizome_mesh::{
    Config, Event, Member, Mesh, Recovered, Ristretto, Roster, Schedule, SignedHeader, Time,
};

use crate::{address, config, identity};

fn start(held: Vec<SignedHeader>) -> Mesh<Ristretto> {
    start_with_window(128, held)
}

fn start_with_window(retain_blocks: usize, held: Vec<SignedHeader>) -> Mesh<Ristretto> {
    let member = Member::producer(&identity(1), address(1), 1500).unwrap();
    let roster = Arc::new(Roster::new("test", 1500, 1000, Schedule::Any, vec![member]).unwrap());
    let config = Config { retain_blocks, publish_quorum: 0, ..config(1, &roster) };
    Mesh::new(Time::ZERO, config, Recovered { held, ..Recovered::default() }, [2; 32]).unwrap()
}

/// Publishes a block a second, and gives what the node has reported after a minute.
fn run(mesh: &mut Mesh<Ristretto>, heights: &[u64]) -> Vec<String> {
    let (mut heights, mut reports) = (heights.iter(), Vec::new());
    for tick in 0..600 {
        let now = Time::ZERO + Duration::from_millis(100) * tick;
        if tick % 10 == 0
            && let Some(&height) = heights.next()
        {
            mesh.publish(now, height, Bytes::from("block")).unwrap();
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
                Event::Gap { from, to } => reports.push(format!("gap {from}-{to}")),
                Event::Skipped { from, to } => reports.push(format!("skipped {from}-{to}")),
                _ => {}
            }
        }
    }
    reports
}

#[test]
fn only_heights_up_to_a_block_that_is_known_to_have_existed_count_as_missed() {
    let mut mesh = start(Vec::new());
    assert_eq!(run(&mut mesh, &[1, 2, 5]), ["skipped 3-4"]);

    let without_the_second = [1, 5].map(|height| mesh.header(height).unwrap().clone());
    assert_eq!(run(&mut start(without_the_second.into()), &[]), ["gap 2-2", "skipped 3-4"]);
}

#[test]
fn a_skip_is_reported_even_if_the_window_passes_it_within_seconds() {
    let heights: Vec<_> = [1, 2].into_iter().chain(5..=20).collect();
    assert_eq!(run(&mut start_with_window(8, Vec::new()), &heights), ["skipped 3-4"]);
}
