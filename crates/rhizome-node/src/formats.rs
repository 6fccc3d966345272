//! The format of this node's blocks.

use std::sync::Arc;

use rhizome_mesh::Height;

use crate::{Format, FormatError, FormatPlan, Node, Stopped};

impl Node {
    /// Like [`Transport::set_format`](rhizome_transport::Transport::set_format), but the data directory keeps the choice.
    /// It counts at once. The call returns only when the disk has it, so it waits for as long as the disk fails.
    pub async fn set_format(
        &self,
        format: Format,
        from: u64,
        is_forced: bool,
    ) -> Result<(), FormatError> {
        let shared = Arc::clone(&self.0.shared);
        let set = self.0.transport.ask(move |driver| {
            driver.mesh.set_format(format, Height(from), is_forced)?;
            shared.notes.remember_formats(driver.mesh.format().encode());
            Ok(())
        });
        set.await.or(Err(FormatError::Stopped))??;
        self.0.shared.notes.formats.durable().await.or(Err(FormatError::Stopped))
    }

    /// The formats of this node's blocks.
    pub async fn format(&self) -> Result<FormatPlan, Stopped> {
        self.0.transport.format().await
    }
}
