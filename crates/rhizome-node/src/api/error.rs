//! Every way in which the API says no, each with its status and its name.

use std::fmt::Display;
use std::time::Duration;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

use crate::{
    Begun, BlockError, ConfigError, CursorError, FetchError, LiftError, PublishError, ReloadError,
    Stopped,
};

/// What the `Retry-After` of a 503 says.
pub const RETRY_AFTER: Duration = Duration::from_secs(1);

/// An answer of the form `{"error": "too_old", "message": "...", ...}`.
pub struct Refusal {
    status: StatusCode,
    pub body: Value,
}

impl Refusal {
    pub fn new(status: StatusCode, name: &str, message: impl Display) -> Self {
        Self { status, body: json!({ "error": name, "message": message.to_string() }) }
    }

    /// The whole answer of a 503, for a connection that the HTTP server does not serve.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (status, body, seconds) = (self.status, self.body.to_string(), RETRY_AFTER.as_secs());
        let headers =
            "content-type: application/json\r\ncache-control: no-store\r\nconnection: close";
        let len = body.len();
        format!("HTTP/1.1 {status}\r\n{headers}\r\nretry-after: {seconds}\r\ncontent-length: {len}\r\n\r\n{body}").into()
    }

    /// Adds what a stream has left signed at the height. `busy`, `not_ready` and `disk` promise that nothing is.
    pub fn after(self, begun: Option<Begun>) -> Self {
        let Some(begun) = begun else { return self };
        let message = format!("{}; {begun}", self.body["message"].as_str().unwrap_or_default());
        let refusal = match self.body["error"].as_str() {
            Some("busy" | "not_ready" | "disk") => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "unfinished", message)
            }
            // The whole block may be signed.
            Some("slow_disk" | "in_doubt" | "signer") => return self,
            _ => self.with("message", message),
        };
        refusal.with("begun", json!(begun))
    }

    pub fn with(mut self, field: &str, value: impl Into<Value>) -> Self {
        self.body[field] = value.into();
        self
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(self.body)).into_response();
        if self.status == StatusCode::SERVICE_UNAVAILABLE {
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, HeaderValue::from(RETRY_AFTER.as_secs()));
        }
        response
    }
}

impl From<Stopped> for Refusal {
    fn from(error: Stopped) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "stopped", error)
    }
}

impl From<PublishError> for Refusal {
    fn from(error: PublishError) -> Self {
        let refusal = |status, name| Self::new(status, name, &error);
        match &error {
            PublishError::Empty => refusal(StatusCode::BAD_REQUEST, "empty"),
            PublishError::LongNote => refusal(StatusCode::BAD_REQUEST, "bad_query"),
            PublishError::BadHeight => refusal(StatusCode::BAD_REQUEST, "bad_height"),
            PublishError::NotProducer => refusal(StatusCode::FORBIDDEN, "not_producer"),
            PublishError::Conflict { hash } => {
                refusal(StatusCode::CONFLICT, "conflict").with("hash", hex::encode(hash))
            }
            PublishError::TooOld => refusal(StatusCode::GONE, "too_old"),
            PublishError::Leap { previous } => {
                refusal(StatusCode::UNPROCESSABLE_ENTITY, "leap").with("previous", previous.0)
            }
            PublishError::TooLarge { max } => {
                refusal(StatusCode::PAYLOAD_TOO_LARGE, "too_large").with("max", *max)
            }
            PublishError::NotReady(_) => refusal(StatusCode::SERVICE_UNAVAILABLE, "not_ready"),
            PublishError::Outdated => refusal(StatusCode::SERVICE_UNAVAILABLE, "outdated"),
            PublishError::Busy => refusal(StatusCode::SERVICE_UNAVAILABLE, "busy"),
            PublishError::Unconfirmed { copies, needed } => {
                refusal(StatusCode::SERVICE_UNAVAILABLE, "unconfirmed")
                    .with("copies", *copies)
                    .with("needed", *needed)
            }
            PublishError::Signer(_) => refusal(StatusCode::SERVICE_UNAVAILABLE, "signer"),
            PublishError::Disk(_) => refusal(StatusCode::INSUFFICIENT_STORAGE, "disk"),
            PublishError::InDoubt(_) => refusal(StatusCode::SERVICE_UNAVAILABLE, "in_doubt"),
            PublishError::Stopped(stopped) => (*stopped).into(),
        }
    }
}

impl From<BlockError> for Refusal {
    fn from(error: BlockError) -> Self {
        let refusal = |status, name| Self::new(status, name, &error);
        match &error {
            BlockError::Unknown => refusal(StatusCode::NOT_FOUND, "not_found"),
            BlockError::TooOld { oldest } => {
                refusal(StatusCode::GONE, "too_old").with("oldest", *oldest)
            }
            // A 410 would promise that this node never has the block, and a holder may yet return.
            BlockError::Forgotten => refusal(StatusCode::FAILED_DEPENDENCY, "forgotten"),
            BlockError::NotHere => refusal(StatusCode::SERVICE_UNAVAILABLE, "not_here"),
            BlockError::Fetching => refusal(StatusCode::SERVICE_UNAVAILABLE, "fetching"),
            BlockError::NotReady(_) => refusal(StatusCode::SERVICE_UNAVAILABLE, "not_ready"),
            BlockError::Disk(_) => refusal(StatusCode::SERVICE_UNAVAILABLE, "disk"),
            BlockError::Stopped(stopped) => (*stopped).into(),
        }
    }
}

impl From<FetchError> for Refusal {
    fn from(error: FetchError) -> Self {
        match error {
            FetchError::NotFound => Self::new(StatusCode::NOT_FOUND, "not_found", error),
            FetchError::NotHere => Self::new(StatusCode::SERVICE_UNAVAILABLE, "not_here", error),
            FetchError::Arriving => Self::new(StatusCode::SERVICE_UNAVAILABLE, "fetching", error),
            FetchError::Unknown => Self::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", error),
            FetchError::Disk => Self::new(StatusCode::SERVICE_UNAVAILABLE, "disk", error),
            FetchError::Stopped(stopped) => stopped.into(),
        }
    }
}

impl From<CursorError> for Refusal {
    fn from(error: CursorError) -> Self {
        match error {
            CursorError::Malformed => Self::new(StatusCode::BAD_REQUEST, "bad_cursor", error),
            CursorError::TooOld => Self::new(StatusCode::GONE, "cursor_too_old", error),
            CursorError::Unknown => Self::new(StatusCode::GONE, "cursor_unknown", error),
        }
    }
}

impl From<LiftError> for Refusal {
    fn from(error: LiftError) -> Self {
        match error {
            LiftError::NotCutOff => Self::new(StatusCode::NOT_FOUND, "not_cut_off", error),
            LiftError::Disk(_) => Self::new(StatusCode::INSUFFICIENT_STORAGE, "disk", error),
            LiftError::Stopped(stopped) => stopped.into(),
        }
    }
}

impl From<ReloadError> for Refusal {
    fn from(error: ReloadError) -> Self {
        match error {
            ReloadError::Transport(rhizome_transport::ReloadError::Stopped(stopped)) => {
                stopped.into()
            }
            ReloadError::Config(ConfigError::Disowning { .. }) => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, "disowning", error)
            }
            ReloadError::Config(ConfigError::EditedFile) => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, "edited_file", error)
            }
            ReloadError::Older { in_force, .. } => {
                Self::new(StatusCode::CONFLICT, "older_roster", error).with("number", in_force)
            }
            ReloadError::Disk(_) => Self::new(StatusCode::INSUFFICIENT_STORAGE, "disk", error),
            ReloadError::InDoubt(_) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "in_doubt", error)
            }
            _ => Self::new(StatusCode::UNPROCESSABLE_ENTITY, "bad_roster", error),
        }
    }
}
