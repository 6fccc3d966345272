//! What people call a member.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A member's name: one line of text that is safe to print in a terminal. HTML must still escape it.
///
/// A name proves nothing, and need not be unique, so show it beside the key or the address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct MemberName(String);

/// Why a text is no [`MemberName`]. The message never quotes the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    /// The text is blank or too long.
    #[error("a `name` must have 1 to {} characters, and not only spaces", MemberName::MAX_CHARS)]
    Length,
    /// The character would steer a terminal, break the line, or reorder the text around the name.
    #[error("a `name` may not have the control character U+{:04X}", u32::from(*.0))]
    Control(char),
}

impl MemberName {
    /// The most characters in a name.
    pub const MAX_CHARS: usize = 80;
}

impl TryFrom<String> for MemberName {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        if text.trim().is_empty() || text.chars().count() > Self::MAX_CHARS {
            return Err(NameError::Length);
        }
        match text.chars().find(|&char| is_control(char)) {
            Some(char) => Err(NameError::Control(char)),
            None => Ok(Self(text)),
        }
    }
}

/// Unicode's controls, its separators of lines and paragraphs, and its `Bidi_Control` characters.
pub(super) fn is_control(char: char) -> bool {
    char.is_control()
        || matches!(u32::from(char), 0x061c | 0x200e | 0x200f | 0x2028..=0x202e | 0x2066..=0x2069)
}

impl MemberName {
    /// Whether a character could steer a terminal or reorder a line. No name has one.
    pub fn is_control(char: char) -> bool {
        is_control(char)
    }
}

impl FromStr for MemberName {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for MemberName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
