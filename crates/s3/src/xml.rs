//! Mending the XML that `s3s` writes. A key may have any character but NUL, and it writes them all
//! unchanged.

use bytes::Bytes;
use quick_xml::{Reader, events::Event};

pub const NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";

/// S3 gives it to every root but these. `s3s` leaves it off six more, in which MinIO's older SDK for
/// Python then finds nothing.
pub fn with_namespace(xml: Bytes) -> Bytes {
    const BARE_ROOTS: [&[u8]; 2] = [b"Error", b"PostResponse"];
    let mut reader = Reader::from_reader(&xml[..]);
    let end_of_name = loop {
        let start = reader.buffer_position() as usize;
        match reader.read_event() {
            Ok(Event::Decl(_)) => {}
            Ok(Event::Start(root) | Event::Empty(root))
                if root.attributes_raw().is_empty() && !BARE_ROOTS.contains(&&*root) =>
            {
                break start + "<".len() + root.len();
            }
            _ => return xml.clone(),
        }
    };
    let (before, after) = xml.split_at(end_of_name);
    [before, format!(" xmlns=\"{NAMESPACE}\"").as_bytes(), after].concat().into()
}

pub fn is_legal(character: char) -> bool {
    matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..)
}

/// A key that an answer only repeats. It is left out if XML can't carry it, or the client could not
/// read that its request has worked.
pub fn repeated(key: String) -> Option<String> {
    key.chars().all(is_legal).then_some(key)
}

/// How long a character is in an answer.
pub fn most_bytes(character: char) -> usize {
    match character {
        '&' | '<' | '>' | '\'' | '"' | '\r' => "&quot;".len(),
        _ if is_legal(character) => character.len_utf8(),
        _ => "&#xffff;".len(),
    }
}

/// For an error's message, which people read: `\u{1}`.
pub fn spell_out_illegal(text: &str) -> String {
    replace(text, |it| !is_legal(it), |it| it.escape_unicode().to_string())
}

/// Writes references for carriage returns, which a parser would read as line feeds, and for what XML
/// 1.0 forbids. Only a listing without `encoding-type` has those, and S3's has them in this form.
/// A strict parser rejects it, on which rclone asks again with the encoding; on an error it doesn't.
pub fn with_references(xml: Bytes) -> Bytes {
    let needs_one = |it| it == '\r' || !is_legal(it);
    match str::from_utf8(&xml) {
        Ok(text) if text.contains(needs_one) => {
            replace(text, needs_one, |it| format!("&#x{:x};", u32::from(it))).into()
        }
        _ => xml,
    }
}

fn replace(text: &str, which: impl Fn(char) -> bool, by: impl Fn(char) -> String) -> String {
    let mut replaced = String::with_capacity(text.len());
    for character in text.chars() {
        match which(character) {
            true => replaced += &by(character),
            false => replaced.push(character),
        }
    }
    replaced
}
