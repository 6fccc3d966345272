//! Serving blocks that the node has pruned from its client's own store.

use rhizome_mesh::{Block, BlockName};
use tokio::sync::broadcast::{self, error::RecvError};

use crate::runtime::NodeHost;
use crate::{FetchError, Node, Stopped};

/// The names of pruned blocks that some node is fetching. [`Node::supply`] answers each.
pub struct Wanted(broadcast::Receiver<BlockName>);

impl Node {
    /// What an archive must keep beside a block's bytes: its [proof](Block::proof). Like [`fetch`](Self::fetch), this
    /// looks in the whole mesh.
    pub async fn proof(&self, name: BlockName) -> Result<Vec<u8>, FetchError> {
        Ok(self.0.transport.fetch(name).await?.proof())
    }

    /// Makes the caller this node's archive, for as long as it keeps the result.
    pub async fn wanted(&self) -> Result<Wanted, Stopped> {
        self.ask(|driver| Wanted(driver.host.lookups.subscribe())).await
    }

    /// Gives the node a block that is [wanted](Self::wanted), made by [`Block::from_parts`], or says that the archive
    /// lacks it. The node asks for eight blocks at a time, and waits 2 s for each answer.
    ///
    /// A block that is not [sound](Block::is_sound) counts as lacking. That check runs on the caller's thread.
    pub async fn supply(&self, name: BlockName, block: Option<Block>) -> Result<(), Stopped> {
        let block = block.filter(|block| block.is_sound(&self.roster(), rand::random()));
        self.supply_sound(name, block).await
    }

    /// [`supply`](Self::supply), for a block that has been checked.
    pub(crate) async fn supply_sound(
        &self,
        name: BlockName,
        block: Option<Block>,
    ) -> Result<(), Stopped> {
        self.ask(move |driver| NodeHost::handle_archived(driver, name, block)).await
    }
}

impl Wanted {
    /// Waits for the next name. `None` once the node has stopped. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Option<BlockName> {
        loop {
            match self.0.recv().await {
                Err(RecvError::Lagged(_)) => {}
                name => return name.ok(),
            }
        }
    }
}
