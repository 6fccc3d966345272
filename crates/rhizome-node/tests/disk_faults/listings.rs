//! The listing of the blocks' folder, by which a node finds the files that have vanished.

use super::*;

#[tokio::test]
async fn a_node_that_cannot_list_its_blocks_is_unready_until_it_has_found_and_mended_the_lost_ones()
{
    let net = Net::new(3, 1);
    let is_broken = Arc::new(AtomicBool::new(false));
    let flag = is_broken.clone();
    let node = start_with(net.config(1, 128), move |operation, name| {
        let reads = matches!(operation, Operation::List | Operation::Read);
        fail_if(reads && name.starts_with("blocks") && flag.load(Ordering::SeqCst))
    });
    let others = [0, 2].map(|index| net.start(index, 128));
    spread(&others[0], 1..=8).await;
    for height in 1..=8 {
        node.delivered(height).await.unwrap();
    }
    node.ready().await.unwrap();

    is_broken.store(true, Ordering::SeqCst);
    let lost = Vec::from_iter((1..=4).map(|height| net.data(1).join(format!("blocks/{height}"))));
    lost.iter().for_each(|file| fs::remove_file(file).unwrap());
    let blames_disk = async || matches!(node.readiness().await.unwrap(), Err(NotReady::Disk(_)));
    assert!(eventually(blames_disk).await, "it stays ready without its blocks");

    is_broken.store(false, Ordering::SeqCst);
    timeout(PATIENCE, node.ready()).await.unwrap().unwrap();
    assert!(lost.iter().all(|file| file.exists()), "it is ready before it has them again");
}
