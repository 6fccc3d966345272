//! Tells a node's answers from its refusals, and both from the pages of a proxy.

use anyhow::Context;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use ureq::Body;
use ureq::http::{Response, StatusCode};

use super::address::Address;

/// What a node's success looks like. A proxy's maintenance page may have status 200 too.
#[derive(Clone, Copy)]
pub enum Expected {
    Json,
    Bytes,
    Events,
    Nothing,
}

/// The node, or a proxy in front of it, understood the request and said no.
#[derive(Debug, Deserialize, thiserror::Error)]
#[error("{message} ({error})")]
pub struct Refusal {
    pub error: String,
    message: String,
    /// The status means "ask again".
    #[serde(skip)]
    pub is_temporary: bool,
}

impl Expected {
    pub fn check(self, response: Response<Body>, from: &Address) -> anyhow::Result<Response<Body>> {
        let (status, kind) = (response.status(), response.body().mime_type());
        let fits = match self {
            Self::Json => kind == Some("application/json"),
            Self::Bytes => kind == Some("application/octet-stream"),
            Self::Events => kind == Some("text/event-stream"),
            Self::Nothing => status == StatusCode::NO_CONTENT,
        };
        if status.is_success() && fits {
            return Ok(response);
        }
        Err(Refusal::read(response, from)?.into())
    }
}

impl Refusal {
    /// The client's own refusal to go on with a listener that may not be the node.
    pub(super) fn unproven(message: String) -> Self {
        Self { error: "unauthorized".into(), message, is_temporary: false }
    }

    /// Whether the error is a refusal of this name.
    pub fn is(error: &anyhow::Error, name: &str) -> bool {
        error.downcast_ref().is_some_and(|refusal: &Self| refusal.error == name)
    }

    /// Whether the error is a refusal that would only be repeated.
    pub fn is_final(error: &anyhow::Error) -> bool {
        error.downcast_ref().is_some_and(|refusal: &Self| !refusal.is_temporary)
    }

    fn read(response: Response<Body>, address: &Address) -> anyhow::Result<Self> {
        let status = response.status();
        let body = response.into_body().read_to_vec();
        let body = body.with_context(|| format!("the {status} of {address} broke off"))?;
        let of_proxy = |_| {
            let advice = match status {
                StatusCode::PAYLOAD_TOO_LARGE => "; let the proxy take larger bodies",
                _ if status.is_redirection() => "; give the address that it redirects to",
                _ => "",
            };
            let message =
                format!("{address} answered {status}, and not as a Rhizome node does{advice}");
            Self { error: "proxy".into(), message, is_temporary: false }
        };
        // A node's only other 5xx is 507. The rest, 429 and a page that calls itself a success are those of a proxy that
        // cannot pass the request on now.
        let is_temporary = status.is_success()
            || status == StatusCode::TOO_MANY_REQUESTS
            || (status.is_server_error() && status != StatusCode::INSUFFICIENT_STORAGE);
        Ok(Self { is_temporary, ..serde_json::from_slice(&body).unwrap_or_else(of_proxy) })
    }
}

pub fn read_whole(response: Response<Body>) -> anyhow::Result<Vec<u8>> {
    response.into_body().into_with_config().read_to_vec().context("the node's answer broke off")
}

/// Reads an answer as the type that the node wrote it from.
pub fn parse<T: DeserializeOwned>(response: Response<Body>) -> anyhow::Result<T> {
    serde_json::from_slice(&read_whole(response)?)
        .context("cannot read the answer; is it a proxy's, or is the node of another version?")
}
