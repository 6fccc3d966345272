//! What a node and its signer say: one line of JSON each way, on a connection of its own. `docs/protocol.md` has the format.

use rhizome_mesh::{BlockHash, Format, Header};
use serde::{Deserialize, Serialize};

use crate::{Asker, SignError};

/// The longest line, which is three times what any header needs.
pub const MAX_LINE: usize = 2048;

#[derive(Serialize, Deserialize)]
struct Request {
    #[serde(with = "hex")]
    sign: Vec<u8>,
    #[serde(default)]
    asker: Asker,
}

/// Asks whether the signer reads the format with this number. It answers with the same line if it does.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Reads {
    reads: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Answer {
    Signature(#[serde(with = "hex")] [u8; 64]),
    Conflict(BlockHash),
    TooOld {},
    Outdated {},
    Error(String),
}

pub fn write_request(header: &Header, asker: Asker) -> Vec<u8> {
    line(&Request { sign: header.body(), asker })
}

pub fn read_request(line: &[u8]) -> Result<(Header, Asker), SignError> {
    let request = serde_json::from_slice(line).ok();
    let parse = |Request { sign, asker }| Some((Header::parse(&sign).ok()?, asker));
    request.and_then(parse).ok_or_else(|| {
        unavailable(r#"a request is {"sign": HEX}, with a header up to its signature"#)
    })
}

pub fn write_reads(format: Format) -> Vec<u8> {
    line(&Reads { reads: format.number() })
}

/// The format in that question or its answer, if this release has it.
pub fn read_reads(line: &[u8]) -> Option<Format> {
    Format::from_number(serde_json::from_slice::<Reads>(line).ok()?.reads)
}

pub fn write_answer(outcome: Result<[u8; 64], SignError>) -> Vec<u8> {
    line(&match outcome {
        Ok(signature) => Answer::Signature(signature),
        Err(SignError::Conflict(hash)) => Answer::Conflict(hash),
        Err(SignError::TooOld) => Answer::TooOld {},
        Err(SignError::Outdated) => Answer::Outdated {},
        Err(SignError::Unavailable(why)) => Answer::Error(why),
    })
}

pub fn read_answer(line: &[u8]) -> Result<[u8; 64], SignError> {
    match serde_json::from_slice(line) {
        Ok(Answer::Signature(signature)) => Ok(signature),
        Ok(Answer::Conflict(hash)) => Err(SignError::Conflict(hash)),
        Ok(Answer::TooOld {}) => Err(SignError::TooOld),
        Ok(Answer::Outdated {}) => Err(SignError::Outdated),
        Ok(Answer::Error(why)) => Err(unavailable(&why)),
        Err(error) => Err(unavailable(&format!("its answer is not a signer's: {error}"))),
    }
}

/// The text ends up in terminals.
fn unavailable(why: &str) -> SignError {
    SignError::Unavailable(why.replace(char::is_control, " "))
}

fn line(message: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(message).expect("a message is plain data");
    line.push(b'\n');
    line
}
