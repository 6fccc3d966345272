//! The settings that shape the graph.

/// How a node chooses its neighbours. Nodes of one network may differ.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OverlayTuning {
    /// A node looks for neighbours until it has this many, and accepts them up to
    /// [`MAX_NEIGHBOURS`](super::MAX_NEIGHBOURS). The difference is the room that lets a returning
    /// node in without anyone being evicted.
    pub target: usize,
    /// How many slots go by lot alone, whatever the distance. With 12, every link is random.
    pub random: usize,
}

impl Default for OverlayTuning {
    fn default() -> Self {
        Self { target: 11, random: 4 }
    }
}
