//! Accepts API connections, and sees to it that they cannot pile up.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::warn;

/// Half of the usual limit on open files, so that clients cannot leave the store without any.
const MAX_CONNECTIONS: usize = 512;
/// How long a client may send no request, or leave an answer unread.
const PATIENCE: Duration = Duration::from_secs(60);

/// Never returns. Dropping it closes every connection.
pub async fn accept(listener: TcpListener, router: Router) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => drop(connections.spawn(serve(stream, router.clone()))),
                Err(error) => {
                    warn!(%error, "cannot accept an API connection");
                    sleep(Duration::from_millis(100)).await;
                }
            },
        }
    }
}

/// An error here is one client's own affair, so none is reported.
async fn serve(stream: TcpStream, router: Router) {
    // Nagle's algorithm would hold an event back until the one before it is acknowledged.
    let _ = stream.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_user_timeout(&stream, PATIENCE.as_millis() as u32);
    let _ = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await;
}
