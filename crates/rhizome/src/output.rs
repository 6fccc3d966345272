//! Standard output and error for commands, which `println!` would panic on once a pipe is closed.

use std::io::{self, Write};

use rhizome_node::MemberName;

/// Discards what a reader that has gone, such as `head -1`, no longer wants. The command still does
/// its work and exits with its own code.
struct IgnoreClosed<W>(W);

pub fn stdout() -> impl Write {
    IgnoreClosed(io::stdout())
}

pub fn stderr() -> impl Write {
    IgnoreClosed(io::stderr())
}

/// For text that may quote a stranger's file, or whatever answers at an address.
pub fn printable(text: &str) -> String {
    text.replace(|char| char != '\n' && MemberName::is_control(char), " ")
}

impl<W: Write> Write for IgnoreClosed<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        unless_closed(self.0.write(bytes), bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        unless_closed(self.0.flush(), ())
    }
}

fn unless_closed<T>(result: io::Result<T>, otherwise: T) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(otherwise),
        result => result,
    }
}
