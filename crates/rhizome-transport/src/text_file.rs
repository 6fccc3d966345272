//! Small files of lines, each of which is replaced whole and durably.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{self, Path};

/// A file that is missing has no lines.
pub fn read<T>(file: &Path, parse: impl Fn(&str) -> Option<T>) -> io::Result<Vec<T>> {
    let text = match fs::read_to_string(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        text => text?,
    };
    let damaged =
        |line| io::Error::new(io::ErrorKind::InvalidData, format!("line {line} is damaged"));
    text.lines().zip(1..).map(|(line, number)| parse(line).ok_or_else(|| damaged(number))).collect()
}

pub fn write(file: &Path, lines: impl Iterator<Item = String>) -> io::Result<()> {
    let file = path::absolute(file)?;
    let new_dirs = file.ancestors().skip(1).take_while(|dir| !dir.exists()).count();
    fs::create_dir_all(file.parent().unwrap_or(&file))?;
    let draft = file.with_added_extension("draft");
    let mut out = File::create(&draft)?;
    out.write_all(String::from_iter(lines.map(|line| line + "\n")).as_bytes())?;
    out.sync_all()?;
    fs::rename(draft, &file)?;
    file.ancestors().skip(1).take(new_dirs + 1).try_for_each(|dir| File::open(dir)?.sync_all())
}
