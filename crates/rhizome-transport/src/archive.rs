//! Blocks that the program keeps beyond the window.

use rhizome_mesh::{Block, BlockName};

/// The program's own store of blocks.
pub trait Archive: Send + Sync {
    /// Gives a block, from its bytes and its [proof](Block::proof) by way of [`Block::from_parts`]. One that is not
    /// [sound](Block::is_sound) counts as lacking.
    ///
    /// The method runs on a thread of its own, and may block. Peers choose the names, so a block
    /// that is not there should be quick to rule out.
    fn load(&self, name: BlockName) -> Option<Block>;
}
