//! Nodes that are killed, paused, robbed of their disks or given damaged ones.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use rhizome_node::Entry;
use rustix::process::Signal;

use crate::network::{Network, Node, block, edit, eventually, noise};

/// Three nodes, whose producer asks for fewer copies than the faults to come would deny it.
fn content_with(copies: usize) -> Network {
    Network::laid_out(3, |layout| layout.nodes[0].settings.publish_copies = Some(copies))
}

fn await_disk_trouble(node: &Node, cause: &str) {
    eventually("the node reports its disk", || {
        let answer = node.get("/readyz").json();
        let message = answer["message"].as_str()?;
        (message.contains("cannot store") && message.contains(cause)).then_some(())
    });
}

#[test]
fn a_killed_node_catches_up_without_the_producer_and_its_stream_resumes() {
    let mut network = Network::ready(4);
    network.spread(1..=2);
    let seen = network.nodes[3].assert_delivered_once(1..=2);
    network.nodes[3].kill();
    network.spread(3..=6);
    network.nodes[0].kill();

    let node = &mut network.nodes[3];
    node.start();
    let missed = node.stream(Some(seen[1].cursor)).deliveries(4);
    assert_eq!(node.assert_delivered_once(1..=6), [seen, missed].concat());
    node.await_blocks(1..=6);
}

#[test]
fn a_node_killed_again_and_again_under_load_repeats_and_loses_nothing() {
    const BLOCKS: u64 = 40;
    let mut network = Network::ready(4);
    let [producer, victim, ..] = &mut network.nodes[..] else { unreachable!() };
    let mut seen = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            for height in 1..=BLOCKS {
                assert_eq!(producer.publish(height, &block(height)).status, 201);
                thread::sleep(Duration::from_millis(100));
            }
        });
        while seen.len() < BLOCKS as usize {
            let mut stream = victim.stream(seen.last().map(Entry::cursor));
            seen.extend(stream.entry());
            // The kill falls among the writes of the next blocks, and the client reads to the last byte.
            thread::sleep(Duration::from_millis(seen.len() as u64 * 37 % 120));
            victim.kill();
            seen.extend(std::iter::from_fn(|| stream.entry()));
            victim.start();
        }
    });
    let logged = victim.assert_delivered_once(1..=BLOCKS);
    assert_eq!(logged.into_iter().map(Entry::Delivered).collect::<Vec<_>>(), seen);
    victim.await_blocks(1..=BLOCKS);
}

#[test]
fn a_paused_node_catches_up_when_it_wakes() {
    let network = Network::ready(4);
    network.nodes[3].signal(Signal::STOP);
    for height in 1..=3 {
        assert_eq!(network.nodes[0].publish(height, &block(height)).status, 201);
        network.nodes[1].await_blocks([height]);
    }
    network.nodes[3].signal(Signal::CONT);
    network.nodes[3].assert_delivered_once(1..=3);
}

#[test]
fn a_node_with_an_empty_disk_catches_up_before_it_answers() {
    let mut network = Network::ready(3);
    network.spread(1..=5);
    let node = &mut network.nodes[2];
    let cursor = node.assert_delivered_once(1..=5)[0].cursor;
    node.kill();
    fs::remove_dir_all(&node.files.data_dir).unwrap();
    node.start();

    eventually("the node is ready", || {
        let ready = node.get("/readyz").status == 200;
        let statuses: Vec<_> = (1..=5).map(|height| node.block(height).status).collect();
        assert!(
            statuses.iter().all(|&status| status == 200 || (status == 503 && !ready)),
            "{ready} {statuses:?}"
        );
        ready.then_some(())
    });
    node.await_blocks(1..=5);
    node.assert_delivered_once(1..=5);
    node.get(&format!("/v1/deliveries?after={cursor}")).assert_error(410, "cursor_unknown");
}

/// Open: see `journal/bugs/b77-lost-disk-delivers-again.md`.
#[test]
#[should_panic(expected = "the block is delivered again")]
fn a_node_with_an_empty_disk_delivers_no_block_a_second_time() {
    let mut network = Network::ready(3);
    network.spread([1]);
    let node = &mut network.nodes[2];
    node.assert_delivered_once([1]);
    node.kill();
    fs::remove_dir_all(&node.files.data_dir).unwrap();
    node.start();
    node.await_blocks([1]);
    network.spread([2]);
    let first = network.nodes[2].stream(None).deliveries(1)[0].height;
    assert_eq!(first, 2, "the block is delivered again");
}

#[test]
fn a_node_with_an_old_disk_repeats_only_what_that_disk_lacks() {
    let mut network = Network::ready(3);
    network.spread(1..=2);
    let (data, backup) =
        (network.nodes[2].files.data_dir.clone(), network.dir.path().join("backup"));
    assert!(Command::new("cp").arg("-R").args([&data, &backup]).status().unwrap().success());
    network.spread(3..=4);
    let node = &mut network.nodes[2];
    let before = node.assert_delivered_once(1..=4);
    node.kill();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(backup, data).unwrap();
    node.start();

    assert_eq!(node.assert_delivered_once(1..=4)[..2], before[..2]);
    node.await_blocks(1..=4);
    node.get(&format!("/v1/deliveries?after={}", before[3].cursor))
        .assert_error(410, "cursor_unknown");
}

#[test]
fn a_block_whose_every_copy_was_lost_comes_back_when_it_is_put_again() {
    let mut network = Network::ready(3);
    network.spread([1]);
    network.nodes.iter_mut().for_each(Node::kill);
    fs::remove_dir_all(&network.nodes[0].files.data_dir).unwrap();
    network.nodes[1..].iter().for_each(|node| fs::remove_file(node.path("blocks/1")).unwrap());
    network.nodes.iter_mut().for_each(Node::start);

    network.nodes[0].publish(1, &block(2)).assert_error(409, "conflict");
    assert_eq!(network.nodes[0].publish(1, &block(1)).status, 200);
    network.nodes.iter().for_each(|node| node.await_blocks([1]));
}

#[test]
fn blocks_that_nobody_keeps_any_more_are_reported_as_a_gap() {
    let network = Network::laid_out(3, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(4))
    });
    let mut network = network.start();
    network.spread([1]);
    network.nodes[2].kill();
    network.spread(2..=9);
    let node = &mut network.nodes[2];
    node.start();

    let (mut stream, mut delivered, mut missed) =
        (node.stream(None), BTreeSet::new(), BTreeSet::new());
    while delivered.len() + missed.len() < 9 {
        match stream.entry().unwrap() {
            Entry::Delivered(delivery) => assert!(delivered.insert(delivery.height)),
            Entry::Gap(gap) => assert!((gap.from..=gap.to).all(|height| missed.insert(height))),
            other => panic!("every height was published once: {other:?}"),
        }
    }
    assert_eq!((delivered, missed), ([1, 6, 7, 8, 9].into(), [2, 3, 4, 5].into()));
    assert_eq!(node.block(3).assert_error(410, "too_old")["oldest"], 6);
    node.await_ready();
}

#[test]
fn damaged_blocks_are_never_served_and_are_repaired_without_a_second_delivery() {
    let mut network = Network::ready(3);
    network.spread(1..=4);
    let node = &mut network.nodes[2];
    let before = node.assert_delivered_once(1..=4);
    edit(&node.path("blocks/1"), |file| file[100_000] ^= 1);
    node.block(1).assert_error(503, "fetching");
    node.await_blocks([1]);

    node.kill();
    fs::remove_file(node.path("blocks/2")).unwrap();
    edit(&node.path("blocks/3"), |file| file.truncate(1000));
    edit(&node.path("blocks/4"), |file| file[0] ^= 1);
    node.start();
    // Nobody asks for this one: the node must find the damage itself.
    eventually("the file is mended", || {
        fs::read(node.path("blocks/4")).ok()?.starts_with(&block(4)).then_some(())
    });
    node.await_blocks(1..=4);
    assert_eq!(node.assert_delivered_once(1..=4), before);
}

#[test]
fn a_node_does_not_pass_on_a_damaged_block() {
    let mut network = Network::laid_out(3, |layout| layout.nodes[2].stake = 0);
    network.nodes[..2].iter_mut().for_each(|node| node.start());
    network.spread([1]);
    network.nodes[..2].iter_mut().for_each(|node| node.kill());
    edit(&network.nodes[1].path("blocks/1"), |file| file[5] ^= 1);
    network.nodes[1..].iter_mut().for_each(|node| node.start());
    eventually("the damage is found", || {
        (network.nodes[1].get("/v1/status").json()["damaged"][0] == 1).then_some(())
    });
    assert_ne!(network.nodes[2].block(1).status, 200);

    network.nodes[0].start();
    for node in &network.nodes {
        node.await_blocks([1]);
        assert_eq!(node.get("/v1/peers").json()["cut_off"], serde_json::json!([]));
    }
}

#[test]
fn a_delivered_block_that_is_damaged_everywhere_is_not_denied() {
    let mut network = Network::ready(2);
    network.spread([1]);
    for node in &mut network.nodes {
        node.kill();
        edit(&node.path("blocks/1"), |file| file[5] ^= 1);
    }
    network.nodes.iter_mut().for_each(|node| node.start());
    let refusal = eventually("no neighbour offers it", || {
        let answer = network.nodes[1].block(1);
        assert_eq!(answer.status, 503);
        Some(answer.json()).filter(|refusal| refusal["error"] != "fetching")
    });
    assert_eq!(refusal["error"], "disk");
}

#[test]
fn a_damaged_log_repeats_and_loses_nothing() {
    let mut network = Network::ready(3);
    network.spread(1..=3);
    let before = network.nodes[2].assert_delivered_once(1..=3);
    let changes: [fn(&mut Vec<u8>); 3] =
        [|log| log[1050] ^= 1, |log| log.truncate(1600), Vec::clear];
    for change in changes {
        let node = &mut network.nodes[2];
        node.kill();
        edit(&node.path("deliveries.log"), change);
        node.start();
    }
    network.spread([4]);
    assert_eq!(network.nodes[2].assert_delivered_once(1..=4)[..3], before);
}

#[test]
fn a_node_that_cannot_store_says_so_delivers_nothing_and_recovers() {
    let network = content_with(1).start();
    let [producer, relay, other] = &network.nodes[..] else { unreachable!() };
    relay.unmount_blocks();
    assert_eq!(producer.publish(1, &block(1)).status, 201);
    other.await_blocks([1]);
    await_disk_trouble(relay, "No such file");
    assert_eq!(relay.block(1).status, 503);
    assert_eq!(relay.get("/v1/status").json()["seq"], 0);
    relay.mount_blocks();
    relay.assert_delivered_once([1]);
    relay.await_ready();

    // A block that could not be synced was never sent, so its height is still free.
    producer.unmount_blocks();
    producer.put(2, b"never sent").assert_error(507, "disk");
    producer.mount_blocks();
    network.spread([2]);
}

#[test]
fn a_write_that_runs_out_of_room_half_way_is_no_delivery() {
    // The relay has its log and its epoch before its room runs out.
    let mut network = content_with(1).start();
    let [producer, relay, other] = &mut network.nodes[..] else { unreachable!() };
    relay.kill();
    let run = relay.command();
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -f 2048 && exec "$@""#, "sh"]).arg(run.get_program());
    relay.start_as(limited.args(run.get_args()));

    let bytes = noise(1, 4 << 20);
    assert_eq!(producer.publish(1, &bytes).status, 201);
    other.await_bytes(1, &bytes);
    await_disk_trouble(relay, "File too large");
    assert_eq!(relay.get("/v1/status").json()["seq"], 0);
    relay.kill();
    relay.start();
    relay.await_bytes(1, &bytes);
    relay.assert_delivered_once([1]);
}

#[test]
fn a_node_whose_disk_hangs_says_so_and_delivers_everything_afterwards() {
    let network = content_with(1).start();
    let [producer, relay, other] = &network.nodes[..] else { unreachable!() };
    // Opening a pipe for writing waits until somebody opens it for reading.
    let pipe = relay.path("blocks/1");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    // More bytes than may wait for the disk.
    let large = |height| noise(height, 8 << 20);
    for height in 1..=14 {
        assert_eq!(producer.publish(height, &large(height)).status, 201);
        other.await_bytes(height, &large(height));
    }
    await_disk_trouble(relay, "has not answered");
    assert_eq!(relay.block(1).status, 503);

    let _reader = fs::File::open(pipe).unwrap();
    (1..=14).for_each(|height| relay.await_bytes(height, &large(height)));
    relay.assert_delivered_once(1..=14);
    relay.await_ready();
}

#[test]
fn a_producer_killed_in_mid_block_finishes_it_and_signs_no_other() {
    let mut network = content_with(0);
    let [producer, relays @ ..] = &mut network.nodes[..] else { unreachable!() };
    relays.iter_mut().for_each(|relay| relay.start());
    // At this rate the block would take more than half a minute.
    producer.start_as(producer.command().args(["--uplink-mbit", "1"]));
    let bytes = noise(1, 4 << 20);
    assert_eq!(producer.publish(1, &bytes).status, 202);
    producer.kill();
    relays.iter().for_each(|relay| assert_ne!(relay.block(1).status, 200));

    producer.start();
    producer.publish(1, &block(1)).assert_error(409, "conflict");
    for node in &network.nodes {
        node.await_bytes(1, &bytes);
        node.assert_delivered_once([1]);
    }
}

#[test]
fn a_producer_with_an_empty_disk_does_not_sign_a_height_again() {
    let mut network = Network::ready(3);
    network.spread(1..=3);
    let producer = &mut network.nodes[0];
    producer.kill();
    fs::remove_dir_all(&producer.files.data_dir).unwrap();
    producer.start();
    producer.give_word();
    for height in [3, 1] {
        assert_eq!(producer.publish(height, b"other bytes").status, 409);
    }
    network.spread([4]);
    network.nodes.iter().for_each(|node| node.await_blocks(1..=4));
}

#[test]
fn sigterm_ends_the_streams_and_the_process_cleanly() {
    let mut network = Network::ready(2);
    network.spread([1]);
    let node = &mut network.nodes[1];
    let mut stream = node.stream(None);
    let seen = stream.deliveries(1);
    assert!(node.end(Signal::TERM).success());
    assert_eq!(stream.entry(), None);
    node.start();
    assert_eq!(node.assert_delivered_once([1]), seen);
}

#[test]
fn nodes_whose_logs_vanish_under_them_confirm_nothing() {
    for takes_folders in [true, false] {
        let network = Network::ready(2);
        network.spread([1]);
        for entry in network.nodes.iter().flat_map(|node| fs::read_dir(node.path("")).unwrap()) {
            let path = entry.unwrap().path();
            if takes_folders || path.is_file() {
                // A node may be writing a side file just now.
                let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
            }
        }
        let answer = network.nodes[0].put(2, &block(2));
        assert!([503, 507].contains(&answer.status), "{}", answer.status);
    }
}

#[test]
fn nodes_whose_logs_are_replaced_by_copies_confirm_nothing() {
    let network = Network::ready(2);
    network.spread([1]);
    for node in &network.nodes {
        for log in ["deliveries.log", "deliveries.mirror"] {
            fs::copy(node.path(log), node.path("copy")).unwrap();
            fs::rename(node.path("copy"), node.path(log)).unwrap();
        }
    }
    let status = network.nodes[0].publish(2, &block(2)).status;
    assert_ne!(status, 201, "a block is confirmed that a restart would lose");
}

#[test]
fn nodes_whose_logs_are_overwritten_in_place_lose_no_block_once_they_confirm_another() {
    let mut network = Network::ready(2);
    network.spread([1]);
    let logs = ["deliveries.log", "deliveries.mirror"];
    let paths = network.nodes.iter().flat_map(|node| logs.map(|log| node.path(log)));
    let backup = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    network.spread([2]);
    for (bytes, path) in backup {
        fs::write(path, bytes).unwrap();
    }
    let is_confirmed = || matches!(network.nodes[0].put(3, &block(3)).status, 200 | 201);
    eventually("block 3 is confirmed", || is_confirmed().then_some(()));
    network.nodes.iter_mut().for_each(|node| node.kill());
    network.nodes.iter_mut().for_each(|node| node.start());
    for node in &network.nodes {
        node.assert_delivered_once(1..=3);
    }
}

#[test]
fn block_files_that_vanish_under_a_running_node_are_fetched_again_unasked() {
    let network = Network::ready(3);
    network.spread(1..=4);
    let relay = &network.nodes[1];
    let await_files = |heights: &[u64]| {
        let is_back = |height| relay.path(&format!("blocks/{height}")).exists();
        eventually("the files are back", || heights.iter().all(is_back).then_some(()));
    };
    fs::remove_file(relay.path("blocks/1")).unwrap();
    await_files(&[1]);

    fs::rename(relay.path("blocks"), relay.path("away")).unwrap();
    network.spread([5]);
    await_files(&[1, 2, 3, 4, 5]);
    relay.await_blocks(1..=5);
    relay.assert_delivered_once(1..=5);
}
