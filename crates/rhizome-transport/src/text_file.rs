//! Small files of lines, each of which is replaced whole or appended to, durably.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{self, Path};

/// A file that is missing has no lines.
pub fn read<T>(file: &Path, parse: impl Fn(&str) -> Option<T>) -> io::Result<Vec<T>> {
    parse_lines(text_of(file)?.lines(), parse)
}

/// Like [`read`], but leaves out a last line that has no end and `may_be_torn`, as a loss of power during [`append`] leaves it.
pub fn read_appended<T>(
    file: &Path,
    parse: impl Fn(&str) -> Option<T>,
    may_be_torn: impl Fn(&str) -> bool,
) -> io::Result<Vec<T>> {
    let text = text_of(file)?;
    let (ended, last) = text.split_at(text.rfind('\n').map_or(0, |at| at + 1));
    // A file's length may reach the disk before its bytes.
    let last = Some(last.trim_end_matches('\0')).filter(|last| !may_be_torn(last));
    parse_lines(ended.lines().chain(last), parse)
}

fn text_of(file: &Path) -> io::Result<String> {
    match fs::read_to_string(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        text => text,
    }
}

fn parse_lines<'a, T>(
    lines: impl Iterator<Item = &'a str>,
    parse: impl Fn(&str) -> Option<T>,
) -> io::Result<Vec<T>> {
    let damaged =
        |line| io::Error::new(io::ErrorKind::InvalidData, format!("line {line} is damaged"));
    lines.zip(1..).map(|(line, number)| parse(line).ok_or_else(|| damaged(number))).collect()
}

/// Returns the file's length.
pub fn write(file: &Path, lines: impl Iterator<Item = String>) -> io::Result<u64> {
    let file = path::absolute(file)?;
    let new_dirs = file.ancestors().skip(1).take_while(|dir| !dir.exists()).count();
    fs::create_dir_all(file.parent().unwrap_or(&file))?;
    let draft = file.with_added_extension("draft");
    let mut out = File::create(&draft)?;
    let len = put(&mut out, lines)?;
    out.sync_all()?;
    fs::rename(draft, &file)?;
    file.ancestors().skip(1).take(new_dirs + 1).try_for_each(|dir| File::open(dir)?.sync_all())?;
    Ok(len)
}

/// Adds lines to a file that this process has left with `len` bytes, and returns its new length. After an error, [`write()`] it.
pub fn append(file: &Path, len: u64, lines: impl Iterator<Item = String>) -> io::Result<u64> {
    let mut out = OpenOptions::new().append(true).open(file)?;
    if out.metadata()?.len() != len {
        return Err(io::Error::other("the file has changed"));
    }
    let added = put(&mut out, lines)?;
    out.sync_data()?;
    Ok(len + added)
}

fn put(out: &mut File, lines: impl Iterator<Item = String>) -> io::Result<u64> {
    let text = String::from_iter(lines.map(|line| line + "\n"));
    out.write_all(text.as_bytes()).map(|()| text.len() as u64)
}
