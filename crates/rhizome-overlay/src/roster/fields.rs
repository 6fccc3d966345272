//! The lines of a roster file.

/// The lines of one table of a roster file: each field's name, and its value in TOML.
pub(super) type Fields = Vec<(&'static str, String)>;

pub(super) fn write_fields(text: &mut String, fields: Fields) {
    for (field, value) in fields {
        text.extend([field, " = ", &value, "\n"]);
    }
}
