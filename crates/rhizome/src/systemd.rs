//! Tells a service manager how the node is doing. Without one, nothing here does anything.

use std::os::unix::net::UnixDatagram;
use std::time::Duration;
use std::{env, io};

use rhizome_node::Node;
use sd_notify::NotifyState;
use tokio::time::sleep;

const REPORT_EVERY: Duration = Duration::from_secs(1);

/// The service counts as started once it listens. Waiting until it had caught up would make one
/// host's boot depend on others, so that is told as its status instead.
pub async fn report(node: Node) {
    if env::var_os("NOTIFY_SOCKET").is_none() {
        return;
    }
    // A manager that has gone away is no reason to stop.
    while notify(&[NotifyState::Ready])
        .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    {
        sleep(REPORT_EVERY).await;
    }
    // The packet thread gives the answer, so the watchdog notices if it is stuck.
    while let Ok(status) = node.status().await {
        let text = match status.reason {
            Some(reason) => format!("not ready: {reason}"),
            None => format!("ready at height {}", status.newest_height.unwrap_or(0)),
        };
        let _ = notify(&[NotifyState::Status(&text), NotifyState::Watchdog]);
        sleep(REPORT_EVERY).await;
    }
}

pub fn stopping() {
    let _ = notify(&[NotifyState::Stopping]);
}

/// The library's own `notify` waits for a manager that has stopped reading, and this thread serves the API.
fn notify(states: &[NotifyState]) -> io::Result<()> {
    let Some(path) = env::var_os("NOTIFY_SOCKET") else { return Ok(()) };
    let socket = UnixDatagram::unbound()?;
    socket.set_nonblocking(true)?;
    let message = String::from_iter(states.iter().map(|state| format!("{state}\n")));
    #[cfg(target_os = "linux")]
    if let Some(name) = path.as_encoded_bytes().strip_prefix(b"@") {
        use std::os::linux::net::SocketAddrExt;
        let address = std::os::unix::net::SocketAddr::from_abstract_name(name)?;
        return socket.send_to_addr(message.as_bytes(), &address).map(drop);
    }
    socket.send_to(message.as_bytes(), path).map(drop)
}
