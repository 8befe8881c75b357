//! Files that people write, on any system.

use std::{convert::Infallible, fs, io, path::Path};

/// In UTF-8, or in whatever its byte order mark says.
pub fn read(path: &Path) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&fs::read(path)?) {
        (text, _, false) => Ok(text.into()),
        (_, encoding, true) => Err(io::Error::other(format!("it is not {}", encoding.name()))),
    }
}

/// One of a list of addresses, which may have blanks after its commas.
pub fn address(text: &str) -> Result<String, Infallible> {
    Ok(text.trim().into())
}
