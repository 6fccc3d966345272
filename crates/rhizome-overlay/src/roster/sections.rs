//! A roster file, cut into parts that are each valid TOML.
//!
//! The parser builds a tree, with about 100 bytes for each token and 1 KB for each table. Given one entry at a time, it
//! needs no more for the largest roster than for the smallest.

use std::ops::Range;

use serde::de::DeserializeOwned;
use toml_parser::Source;
use toml_parser::lexer::TokenKind;

use super::{Roster, RosterError, line_at, name};

/// What a token counts for if it may open a table or an array. Any other counts for 1.
const OPENING_WEIGHT: usize = 12;
/// About 50 MB of tree. That is 10,000 members in one inline array.
const MAX_WEIGHT: usize = 1 << 19;
/// A member may have tables of its own for its signers.
const MAX_SECTIONS: usize = 4 * Roster::MAX_MEMBERS;

/// A table's header and the lines below it, or the lines above the first header.
struct Section {
    span: Range<usize>,
    kind: Kind,
    weight: usize,
}

#[derive(PartialEq)]
enum Kind {
    /// `[[member]]`
    Entry,
    /// Such as `[[member.signers]]`, which belongs to the last entry.
    WithinEntry,
    Other,
}

/// One member's sections. The first part has those of the network too.
#[derive(Default)]
pub(super) struct Part {
    spans: Vec<Range<usize>>,
    weight: usize,
}

impl Roster {
    /// Whether parsing this text would take far more memory than any roster needs. Ask that of a stranger's text.
    pub fn is_too_intricate(text: &[u8]) -> bool {
        // A text that is not UTF-8 is refused unparsed.
        let mut sections = sections(str::from_utf8(text).unwrap_or_default());
        let parts = group(sections.by_ref().take(MAX_SECTIONS));
        sections.next().is_some() || parts.iter().any(|part| part.weight > MAX_WEIGHT)
    }
}

/// There is always a first part.
pub(super) fn split(text: &str) -> Vec<Part> {
    group(sections(text))
}

/// Like [`split`], but the first part has no `[[member]]`.
pub(super) fn split_off_entries(text: &str) -> Vec<Part> {
    let in_place_of_entry = Section { span: 0..0, kind: Kind::Entry, weight: 0 };
    group([in_place_of_entry].into_iter().chain(sections(text)))
}

fn group(sections: impl Iterator<Item = Section>) -> Vec<Part> {
    let (mut parts, mut entries) = (Vec::new(), 0);
    for Section { span, kind, weight } in sections {
        entries += usize::from(kind == Kind::Entry);
        let len = entries.max(1);
        parts.resize_with(len, Part::default);
        let part = &mut parts[if kind == Kind::Other { 0 } else { len - 1 }];
        part.spans.push(span);
        part.weight += weight;
    }
    parts
}

fn sections(text: &str) -> impl Iterator<Item = Section> {
    use TokenKind::*;
    let (mut tokens, mut start) = (Source::new(text).lex().peekable(), 0);
    std::iter::from_fn(move || {
        tokens.peek()?;
        let (mut weight, mut depth, mut is_line_blank) = (0, 0usize, true);
        let mut end = text.len();
        while let Some(token) = tokens.peek() {
            let kind = token.kind();
            if kind == LeftSquareBracket && depth == 0 && is_line_blank && weight > 0 {
                end = token.span().start();
                break;
            }
            let opens = matches!(kind, LeftSquareBracket | LeftCurlyBracket);
            let closes = matches!(kind, RightSquareBracket | RightCurlyBracket);
            depth = (depth + usize::from(opens)).saturating_sub(closes.into());
            weight += if opens || kind == Dot { OPENING_WEIGHT } else { 1 };
            is_line_blank = kind == Newline || (is_line_blank && kind == Whitespace);
            tokens.next();
        }
        let span = std::mem::replace(&mut start, end)..end;
        Some(Section { kind: Kind::of(&text[span.clone()]), span, weight })
    })
}

impl Kind {
    fn of(section: &str) -> Kind {
        let source = Source::new(section);
        let mut tokens =
            source.lex().filter(|token| token.kind() != TokenKind::Whitespace).peekable();
        let bracket = || tokens.next_if(|token| token.kind() == TokenKind::LeftSquareBracket);
        let brackets = std::iter::from_fn(bracket).count();
        let mut key = String::new();
        if let Some(written) = tokens.next().and_then(|token| source.get(token)) {
            // The parser reports a bad key later.
            written.decode_key(&mut key, &mut ());
        }
        match (brackets, tokens.next().map(|token| token.kind())) {
            _ if brackets == 0 || key != "member" => Kind::Other,
            (2, Some(TokenKind::RightSquareBracket)) => Kind::Entry,
            _ => Kind::WithinEntry,
        }
    }
}

impl Part {
    pub fn parse<T: DeserializeOwned>(&self, text: &str) -> Result<T, RosterError> {
        self.try_parse(text).map_err(|(offset, message)| {
            RosterError::Syntax(format!("line {}: {message}", line_at(text.as_bytes(), offset)))
        })
    }

    /// An error is an offset in the file and a message. Counting lines for each of thousands would take minutes.
    pub fn try_parse<T: DeserializeOwned>(&self, text: &str) -> Result<T, (usize, String)> {
        let joined = String::from_iter(self.spans.iter().map(|span| &text[span.clone()]));
        toml::from_str(&joined).map_err(|error| {
            let offset = self.offset_in_file(error.span().map_or(0, |span| span.start));
            // The message may quote an unknown field, and ends up in terminals.
            (offset, format!("{:.400}", error.message()).replace(name::is_control, " "))
        })
    }

    pub fn offset_in_file(&self, mut offset: usize) -> usize {
        for span in &self.spans {
            if offset < span.len() {
                return span.start + offset;
            }
            offset -= span.len();
        }
        self.spans.last().map_or(0, |span| span.end)
    }
}

#[cfg(test)]
mod tests {
    use toml::{Table, Value};

    use super::*;

    /// What the parts say together, unless one is refused.
    fn in_parts(text: &str) -> Option<Table> {
        let mut parts = split(text).into_iter().map(|part| part.parse::<Table>(text).ok());
        let mut whole = parts.next()??;
        for part in parts {
            let mut part = part?;
            let Some(Value::Array(entry)) = part.remove("member") else { panic!("{text}") };
            assert!(part.is_empty() && entry.len() == 1, "{text}");
            whole["member"].as_array_mut()?.extend(entry);
        }
        Some(whole)
    }

    #[test]
    fn the_parts_say_what_the_whole_text_does_or_both_are_refused() {
        let lines = [
            "[[member]]\n",
            " [[ \"\\u006dember\" ]] # [[member]]\r\n",
            "[[member.signers]]\n",
            "[member]\n",
            "[clock]\n",
            "member = [{ a = 1 }]\n",
            "a = 1\n",
            "b = '''\n[[member]]\n'''\n",
            "c = [\n[['member']]\n]\n",
            "d = [\n",
            "e = 1 ",
            "\u{feff}",
        ];
        for number in 0..lines.len().pow(5) {
            let pick = |place| lines[number / lines.len().pow(place) % lines.len()];
            let text = String::from_iter((0..5).map(pick));
            assert_eq!(in_parts(&text), text.parse().ok(), "{text}");
        }
    }
}
