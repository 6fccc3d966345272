//! Who may call what.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, path, thread};

use axum::Extension;
use axum::extract::{Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tracing::{info, warn};

use super::connections::Connection;
use super::error::Refusal;
use super::seats::Pool;
use super::{Access, Ctx, refuse_unread};
use crate::node::Caller;
use crate::{ApiConfig, Challenge, TokenFile, TokenHint};

const BEARER: &[u8] = b"Bearer ";
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(3);

pub enum Guard {
    /// The operator's token guards reads too, because a proxy may bring strangers to a loopback address.
    Given(String),
    /// The node's own token guards messages, and the calls that sign or change something.
    Own(String, Arc<TokenHint>),
    /// `api_open`
    Open,
}

impl Guard {
    /// Makes the node's token if one is needed and there is none.
    pub fn new(config: &ApiConfig, address: SocketAddr) -> io::Result<Self> {
        if let Some(token) = &config.token {
            if config.open {
                warn!("`api_open` has no effect, because the node is given a token");
            }
            return Ok(Self::Given(token.clone()));
        }
        if config.open {
            return Ok(Self::Open);
        }
        let file = TokenFile(path::absolute(&config.own_token.0)?).or_spare();
        file.remove_other_spares();
        let found = file.read();
        let make = |_| hex::encode(rand::random::<[u8; 32]>());
        let token = found.as_ref().map_or_else(make, Clone::clone);
        let hint = Arc::new(TokenHint::new(file.0.clone(), &token, address));
        let guard = Self::Own(token.clone(), Arc::clone(&hint));
        if let Err(error) = found {
            if error.kind() != io::ErrorKind::NotFound {
                warn!(file = ?file.0, %error, "cannot read the API's token, so the node makes another");
            }
            save(file, token, Arc::downgrade(&hint))?;
        }
        Ok(guard)
    }

    pub fn token(&self) -> Option<&str> {
        let (Self::Given(token) | Self::Own(token, _)) = self else { return None };
        Some(token)
    }

    /// Whether the token marks the node's own client. Every client has a token that the operator gave.
    pub fn tells_clients_apart(&self) -> bool {
        matches!(self, Self::Own(..))
    }

    pub fn token_file(&self) -> Option<&Path> {
        let Self::Own(_, hint) = self else { return None };
        Some(&hint.token_file)
    }

    /// A challenge comes before the token, so its knock stands in for that. Anybody who has seen a knock can repeat it,
    /// so it opens no other route.
    fn is_known_to(&self, request: &Request) -> bool {
        let has_knocked = |token| {
            Query::<Challenge>::try_from_uri(request.uri())
                .is_ok_and(|challenge| challenge.is_made_with(token))
        };
        self.is_shown_in(request.headers())
            || (request.uri().path() == Challenge::ROUTE && self.token().is_some_and(has_knocked))
    }

    fn is_shown_in(&self, headers: &HeaderMap) -> bool {
        let Some(token) = self.token() else { return false };
        // Hashes compare in constant time.
        let token = blake3::hash(token.as_bytes());
        (headers.get(header::AUTHORIZATION))
            .and_then(|value| value.as_bytes().split_at_checked(BEARER.len()))
            .is_some_and(|(scheme, shown)| {
                scheme.eq_ignore_ascii_case(BEARER) && blake3::hash(shown) == token
            })
    }

    /// `api_open` counts as the token.
    fn caller(&self, headers: &HeaderMap) -> Caller {
        let has_token = matches!(self, Self::Open) || self.is_shown_in(headers);
        if has_token { Caller::Host } else { Caller::Reader }
    }

    /// Why this request may not go on, if it may not.
    fn refusal(&self, access: Access, request: &Request) -> Option<Refusal> {
        let refusal = |message| Refusal::new(StatusCode::UNAUTHORIZED, "unauthorized", message);
        match self {
            Self::Open => None,
            _ if self.is_known_to(request) => None,
            Self::Given(_) => Some(refusal("this API needs its bearer token".to_owned())),
            Self::Own(..) if request.method().is_safe() && access != Access::Private => None,
            Self::Own(_, hint) => {
                let file = hint.token_file.to_string_lossy();
                let message = format!("this call needs the bearer token that is in {file}");
                let refusal = refusal(message).with("token_file", file);
                Some(refusal.with("token_proof", hint.token_proof.as_str()))
            }
        }
    }
}

/// A node with a full disk still relays and serves reads, so it starts, and goes on trying while its API lasts.
fn save(file: TokenFile, token: String, api: Weak<TokenHint>) -> io::Result<()> {
    let try_once =
        move || file.write(&token).inspect(|()| info!(file = ?file.0, "made a token for the API"));
    if let Err(error) = try_once() {
        warn!(%error, "cannot save the API's token, so no client can sign or change anything yet");
        thread::Builder::new().name("api-token".into()).spawn(move || {
            while api.strong_count() > 0 && try_once().is_err() {
                thread::sleep(SAVE_AGAIN_AFTER);
            }
        })?;
    }
    Ok(())
}

/// Lets a request through to a route that is not a probe.
pub async fn authorize(
    State(context): Ctx,
    Extension(access): Extension<Access>,
    Extension(connection): Extension<Arc<Connection>>,
    mut request: Request,
    next: Next,
) -> Response {
    if let Some(refusal) = context.guard.refusal(access, &request) {
        let refusal = refuse_unread(request, refusal).await;
        return ([(header::WWW_AUTHENTICATE, "Bearer")], refusal).into_response();
    }
    if access == Access::Greeting {
        return next.run(request).await;
    }
    let caller = context.guard.caller(request.headers());
    connection.set_favoured(context.guard.tells_clients_apart() && caller == Caller::Host);
    request.extensions_mut().insert(caller);
    let reserve = if request.method().is_safe() { Pool::Reads } else { Pool::Changes };
    let mut response = match connection.take_seat(reserve) {
        Ok(()) => next.run(request).await,
        Err(refusal) => refuse_unread(request, refusal).await,
    };
    if !connection.has_common_seat() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// What needs no token is open to whoever can reach loopback, and a web page can. If the page
/// makes its own name resolve there, the browser sends that name as `Host`. If it uses the address,
/// the browser adds `Origin` or `Sec-Fetch-Site`, which is `none` only for what the user has typed.
pub async fn refuse_web_pages(State(context): Ctx, request: Request, next: Next) -> Response {
    let (headers, guard) = (request.headers(), &context.guard);
    // A proxy may pass its own name on, and its client has the token.
    let has_foreign_host = !guard.is_known_to(&request)
        && headers.get_all(header::HOST).iter().any(|host| !names_loopback(host.as_bytes()));
    let is_from_a_page = has_foreign_host
        || headers.contains_key(header::ORIGIN)
        || headers.get_all("sec-fetch-site").iter().any(|site| site != "none");
    if !is_from_a_page || matches!(guard, Guard::Given(_)) {
        return next.run(request).await;
    }
    let message = "without a token, this API answers only to `localhost` and loopback addresses, and to no web page";
    let refusal = Refusal::new(StatusCode::MISDIRECTED_REQUEST, "foreign_host", message);
    refuse_unread(request, refusal).await
}

fn names_loopback(host: &[u8]) -> bool {
    Authority::try_from(host).is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
    })
}
