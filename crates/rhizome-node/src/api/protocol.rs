//! What HTTP itself demands of every route, and what proxies need to be told.

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Version, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::error::Refusal;
use super::{Ctx, refuse_unread};

/// Keeps proxies from storing an answer, and from holding a stream's events back. A cache may keep a 404 or a 410
/// unless it is told not to, and a success may have needed the token.
pub async fn instruct_proxies(mut response: Response) -> Response {
    let headers = response.headers_mut();
    let mut caching = "no-store";
    if headers.get(header::CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream") {
        // A proxy that compresses waits for a buffer's worth.
        caching = "no-cache, no-store, no-transform";
        headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    }
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static(caching));
    response
}

/// RFC 9112, section 3.2.
pub async fn require_host(request: Request, next: Next) -> Response {
    let mut hosts = request.headers().get_all(header::HOST).iter().map(HeaderValue::as_bytes);
    let is_valid = match (hosts.next(), hosts.next()) {
        (None, _) => request.version() < Version::HTTP_11,
        (Some(host), None) => !host.contains(&b'@') && Authority::try_from(host).is_ok(),
        (Some(_), Some(_)) => false,
    };
    if is_valid {
        return next.run(request).await;
    }
    let message = "a request needs one valid `Host` header";
    refuse_unread(request, Refusal::new(StatusCode::BAD_REQUEST, "bad_host", message)).await
}

/// For a change that has no options. It must not be made in spite of one such as `?dry_run=true`.
pub async fn refuse_options(request: Request, next: Next) -> Response {
    if request.uri().query().is_none_or(str::is_empty) {
        return next.run(request).await;
    }
    let refusal = Refusal::new(StatusCode::BAD_REQUEST, "bad_query", "this call takes no options");
    refuse_unread(request, refusal).await
}

/// RFC 9110, section 13. No answer has an entity tag, so only `*` can match. None has a date of modification, so
/// the two preconditions on that must be ignored.
pub async fn check_preconditions(State(context): Ctx, request: Request, next: Next) -> Response {
    let headers = request.headers();
    let must_exist = headers.contains_key(header::IF_MATCH);
    let names_a_tag = must_exist && !has_wildcard(headers, header::IF_MATCH);
    let must_be_new = has_wildcard(headers, header::IF_NONE_MATCH);
    let failed = || {
        let message = "`If-Match` or `If-None-Match` does not hold; this API has no entity tags, so only `*` can match";
        Refusal::new(StatusCode::PRECONDITION_FAILED, "precondition", message)
    };
    if request.method().is_safe() {
        // An error takes precedence, and a read has changed nothing.
        return match next.run(request).await {
            response if !response.status().is_success() => response,
            _ if names_a_tag => failed().into_response(),
            _ if must_be_new => StatusCode::NOT_MODIFIED.into_response(),
            response => response,
        };
    }
    // Only a block can be absent.
    let height = request.uri().path().strip_prefix("/v1/blocks/");
    let height = height.filter(|_| request.method() == Method::PUT);
    let is_held = |height| context.node.block_size(height).is_some();
    let exists = || height.is_none_or(|height| height.parse().is_ok_and(is_held));
    if names_a_tag || (must_exist && !exists()) || (must_be_new && exists()) {
        return refuse_unread(request, failed()).await;
    }
    match next.run(request).await {
        // Another request has put the same block meanwhile.
        response if must_be_new && response.status() == StatusCode::OK => failed().into_response(),
        response => response,
    }
}

fn has_wildcard(headers: &HeaderMap, name: HeaderName) -> bool {
    headers.get_all(name).iter().any(|value| value == "*")
}
