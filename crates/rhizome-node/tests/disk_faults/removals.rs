//! The files of pruned blocks go, and hold no new block up.

use std::thread;

use rhizome_node::{Finality, Positions, Roster};

use super::*;

#[tokio::test]
async fn new_blocks_are_stored_and_confirmed_while_the_files_of_a_large_pruning_go() {
    let net = Net::new(1, 1);
    let config = |seconds| Config { retain_seconds: Some(seconds), ..net.config(0, 16) };
    let node = Node::start(config(600)).unwrap();
    spread(&node, 1..=400).await;
    node.stop().await;

    let is_slow = Arc::new(AtomicBool::new(true));
    let flag = Arc::clone(&is_slow);
    let node = start_with(config(1), move |operation, name| {
        if operation == Operation::Remove
            && name.starts_with("blocks/")
            && flag.load(Ordering::SeqCst)
        {
            thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    });
    let has_file = |height: u64| net.data(0).join(format!("blocks/{height}")).exists();
    assert!(eventually(async || !has_file(1)).await);
    spread(&node, 401..=403).await;
    assert!(has_file(380), "the new blocks have waited for the whole pruning");
    is_slow.store(false, Ordering::SeqCst);
    assert!(eventually(async || (1..=380).all(|height| !has_file(height))).await);
}

#[tokio::test]
async fn under_the_hosts_finality_a_start_with_a_wrong_roster_keeps_no_file_for_good() {
    let dir = tempfile::tempdir().unwrap();
    let address =
        SocketAddr::from(([127, 121, rand::random(), 99], rand::random_range(20_000..30_000)));
    let layout = Layout {
        finality: Finality::Host,
        positions: Some(Positions::Given),
        ..Layout::new([address], 1)
    };
    let files = layout.write(dir.path()).unwrap();
    let mut config = Config::load(&files[0].config).unwrap();
    let node = Node::start(config.clone()).unwrap();
    node.set_position(0).await.unwrap();
    node.set_highest_signed(0).await.unwrap();
    spread(&node, 1..=3).await;
    node.stop().await;

    let text = config.roster.to_toml();
    let largest = format!("max_block_size = {}", config.roster.max_block_size());
    config.roster = Roster::parse(&text.replace(&largest, "max_block_size = 80")).unwrap().into();
    let node = Node::start(config).unwrap();
    assert!(node.status().await.unwrap().reason.unwrap().contains("roster"));
    node.stop().await;
    assert_eq!(fs::read_dir(files[0].data_dir.join("blocks")).unwrap().count(), 3);
}
