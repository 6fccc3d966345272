//! What an attempt to read a file has shown.
//!
//! Invariant: a read that [shows nothing](Lookup::Unknown) changes no file and decides no answer. The caller
//! tries again, uses another copy, or fails.

use std::io::{self, ErrorKind};

use super::spare_names::is_corruption;

#[must_use]
pub enum Lookup<T> {
    Found(T),
    /// The file does not exist.
    Absent,
    /// The file exists, and its bytes or its inode are wrong. No further read would help.
    Damaged(io::Error),
    /// The read failed, so the file may be intact, or may not exist.
    Unknown(io::Error),
}

impl<T> From<io::Result<T>> for Lookup<T> {
    fn from(read: io::Result<T>) -> Self {
        read.map_or_else(Self::of_error, Self::Found)
    }
}

impl<T> Lookup<T> {
    fn of_error(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Self::Absent,
            ErrorKind::InvalidData | ErrorKind::IsADirectory => Self::Damaged(error),
            _ if is_corruption(&error) => Self::Damaged(error),
            _ => Self::Unknown(error),
        }
    }

    /// A file that does not `parse` is damaged.
    pub fn parse<U>(self, parse: impl FnOnce(T) -> Option<U>) -> Lookup<U> {
        match self {
            Self::Found(file) => parse(file)
                .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "it is damaged"))
                .into(),
            Self::Absent => Lookup::Absent,
            Self::Damaged(error) => Lookup::Damaged(error),
            Self::Unknown(error) => Lookup::Unknown(error),
        }
    }
}

/// The error of a start that must know what a file holds.
pub fn unreadable(name: &str, error: &io::Error) -> io::Error {
    let advice = "try again, and remove the file only if it can never be read";
    io::Error::new(error.kind(), format!("cannot read the file `{name}`: {error}; {advice}"))
}
