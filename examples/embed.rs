//! A node inside your own program: publish, read the deliveries, restart, and go on from a cursor.
//!
//! `cargo run -p rhizome-node --example embed`

use std::error::Error;
use std::net::UdpSocket;

use rhizome_node::{Config, Cursor, Entry, Layout, Node};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// What a validator does. Save the cursor together with the effect of each block, and nothing is
/// missed or repeated, whichever of the two restarts.
async fn follow(node: &Node, cursor: &mut Option<Cursor>, blocks: usize) -> Result<Vec<u64>> {
    let (mut deliveries, mut heights) = (node.deliveries(*cursor)?, Vec::new());
    while heights.len() < blocks {
        let entry = deliveries.next().await?.ok_or("the node has stopped")?;
        if let Entry::Delivered(delivery) = &entry {
            let bytes = node.block(delivery.height).await?;
            println!("block {} says {:?}", delivery.height, String::from_utf8_lossy(&bytes));
            heights.push(delivery.height);
        }
        *cursor = Some(entry.cursor());
    }
    Ok(heights)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    // What `rhizome init` does. A real program has only its own `rhizome.toml`.
    let dir = tempfile::tempdir()?;
    let sockets = [UdpSocket::bind("127.0.0.1:0")?, UdpSocket::bind("127.0.0.1:0")?];
    let free_ports = sockets.into_iter().flat_map(|socket| socket.local_addr());
    let files = Layout::new(free_ports, 1).write(dir.path())?;

    let producer = Node::start(Config::load(&files[0].config)?)?;
    let validator = Node::start(Config::load(&files[1].config)?)?;
    let mut cursor = None;
    producer.ready().await?;
    producer.publish(1, "hello").await?;
    assert_eq!(follow(&validator, &mut cursor, 1).await?, [1]);

    validator.stop().await;
    // A block is confirmed only once another node has it, so this call waits for the restart.
    let publisher = producer.clone();
    let confirmed = tokio::spawn(async move { publisher.publish(2, "you were away").await });
    producer.delivered(2).await?;
    let validator = Node::start(Config::load(&files[1].config)?)?;
    confirmed.await??;
    assert_eq!(follow(&validator, &mut cursor, 1).await?, [2]);

    tokio::join!(producer.stop(), validator.stop());
    Ok(())
}

#[test]
fn the_example_runs() -> Result<()> {
    main()
}
