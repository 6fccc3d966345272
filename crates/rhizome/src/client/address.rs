//! The address of a node's API, as a user gives it to a client.

use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::{fmt, io};

use anyhow::{Context, bail, ensure};
use ureq::http::Uri;
use ureq::http::uri::{Authority, Scheme};

const FORMS: &str = "give HOST:PORT, or an http:// or https:// URL";

/// `HOST:PORT`, or a URL. Its path is where a proxy has mounted the API.
#[derive(Clone, Debug)]
pub struct Address {
    scheme: Scheme,
    authority: Authority,
    prefix: String,
    is_url: bool,
}

impl Address {
    pub fn url(&self, path: &str) -> String {
        format!("{}://{}{}{path}", self.scheme, self.authority, self.prefix)
    }

    pub fn has_tls(&self) -> bool {
        self.scheme == Scheme::HTTPS
    }

    /// Whether the user has written the scheme, as for a proxy.
    pub fn is_url(&self) -> bool {
        self.is_url
    }

    pub fn sockets(&self) -> io::Result<impl Iterator<Item = SocketAddr>> {
        let port = self.authority.port_u16().unwrap_or(if self.has_tls() { 443 } else { 80 });
        format!("{}:{port}", self.authority.host()).to_socket_addrs()
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    /// No error quotes the text, which may hold a password.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let is_url = text.contains("://");
        let url = if is_url { text.to_owned() } else { format!("http://{text}") };
        let uri = Uri::try_from(url).context(FORMS)?;
        let (Some(scheme), Some(authority)) = (uri.scheme(), uri.authority()) else { bail!(FORMS) };
        ensure!([Scheme::HTTP, Scheme::HTTPS].contains(scheme), FORMS);
        ensure!(!authority.host().is_empty(), FORMS);
        ensure!(!text.contains(['?', '#']), "the address must have no query or fragment");
        ensure!(!text.contains('@'), "the address must name no user; give `--api-token-file`");
        // `Uri` takes a port that is no number for none, and the client would dial the scheme's own.
        let has_usual_port = is_url && authority.as_str() == authority.host();
        ensure!(has_usual_port || authority.port_u16().is_some_and(|port| port > 0), FORMS);
        let prefix = uri.path().trim_end_matches('/').to_owned();
        Ok(Self { scheme: scheme.clone(), authority: authority.clone(), prefix, is_url })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.url("").trim_start_matches("http://"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_means_what_it_says_or_is_refused() {
        for (text, url) in [
            ("127.0.0.1:7400", "http://127.0.0.1:7400/livez"),
            ("[::1]:7400/", "http://[::1]:7400/livez"),
            ("http://node.test", "http://node.test/livez"),
            ("HTTPS://node.test:8443/", "https://node.test:8443/livez"),
            ("https://[::1]/rhizome/", "https://[::1]/rhizome/livez"),
        ] {
            assert_eq!(text.parse::<Address>().unwrap().url("/livez"), url);
        }
        let bad = "https:/node.test:1 https//node.test:1 https:node.test:1 http://https://node.test ftp://node.test:1 \
            unix:///socket node.test node.test: :7400 ::1:7400 node.test:0 node.test:65536 https://node.test:x \
            https:// user:secret@node.test:1 node.test:1/?a node.test:1#a";
        for text in bad.split(' ').chain(["", "a b:1"]) {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
