//! Parsing one list, or the chain that names a history's lists.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use quick_xml::{Reader, escape::unescape, events::Event};

use super::hashers::Hasher;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hash {
    /// The name of its element.
    pub kind: String,
    pub value: String,
    /// The ASC's lists record a check that has failed with the hash of the damaged bytes.
    pub has_failed: bool,
}

#[derive(Debug, Default, PartialEq)]
pub struct ListedFile {
    pub name: String,
    pub renamed_from: Option<String>,
    /// Of the kinds that can be checked.
    pub hashes: Vec<Hash>,
}

#[derive(Default)]
pub struct Parsed {
    /// The hashes of folders are left out.
    pub files: Vec<ListedFile>,
    /// Those that it refers to.
    pub lists: Vec<String>,
    /// Patterns, as in a `.gitignore`.
    pub ignored: Vec<String>,
}

/// By its byte order mark, its first character, or its declaration.
fn decode(xml: &[u8]) -> Result<Cow<'_, str>> {
    let encoding = match (xml, &Reader::from_reader(xml).read_event()) {
        ([b'<', 0, ..], _) => UTF_16LE,
        ([0, b'<', ..], _) => UTF_16BE,
        (_, Ok(Event::Decl(it))) if let Some(label) = it.encoding() => {
            // One that says UTF-16 in single bytes has been converted since.
            Encoding::for_label(&label?).context("its encoding is unknown")?.output_encoding()
        }
        _ => UTF_8,
    };
    let (text, encoding, has_errors) = encoding.decode(xml);
    ensure!(!has_errors, "it is not valid {}", encoding.name());
    Ok(text)
}

/// `root` is the element that it must have at its top.
pub fn parse(xml: &[u8], root: &str) -> Result<Parsed> {
    let xml = decode(xml)?;
    let mut reader = Reader::from_str(&xml);
    let (mut all, mut open, mut text) = (Parsed::default(), Vec::<String>::new(), String::new());
    let (mut file, mut has_failed, mut is_whole) = (ListedFile::default(), false, false);
    loop {
        match reader.read_event()? {
            Event::Start(it) => {
                open.push(String::from_utf8_lossy(it.local_name().as_ref()).into());
                has_failed =
                    it.try_get_attribute("action")?.is_some_and(|it| *it.value == *b"failed");
                text.clear();
            }
            Event::Text(it) => text += &it.decode()?,
            Event::CData(it) => text += &it.decode()?,
            Event::GeneralRef(it) => text += &unescape(&format!("&{};", it.decode()?))?,
            Event::End(_) => {
                match (&*open.pop().unwrap_or_default(), open.last().map(|it| &**it)) {
                    ("file" | "path", Some("hash")) => file.name = text.clone(),
                    ("previousPath", Some("hash")) => file.renamed_from = Some(text.clone()),
                    ("path", Some("hashlistreference" | "hashlist")) => {
                        all.lists.push(text.clone())
                    }
                    ("pattern", Some("ignore")) => all.ignored.push(text.clone()),
                    (kind, Some("hash")) if Hasher::named(kind).is_some() => {
                        let (kind, value) = (kind.into(), text.trim().to_ascii_lowercase());
                        file.hashes.push(Hash { kind, value, has_failed })
                    }
                    ("hash", _) => {
                        ensure!(!file.name.is_empty(), "an entry names no file");
                        all.files.push(std::mem::take(&mut file));
                    }
                    (name, None) => is_whole = name == root,
                    _ => {}
                }
            }
            // A list that was cut short would pass for a smaller delivery's.
            Event::Eof if is_whole && open.is_empty() => return Ok(all),
            Event::Eof => bail!("it is no whole Media Hash List"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files(xml: impl AsRef<[u8]>) -> Result<Vec<ListedFile>> {
        Ok(parse(xml.as_ref(), "hashlist")?.files)
    }

    #[test]
    fn both_versions_are_read_and_a_list_that_could_check_less_is_refused() {
        let first =
            "<hashlist version='1.1'><hash><file>a &amp; b</file><md5> AB </md5></hash></hashlist>";
        let second = "<hashlist xmlns='urn:ASC:MHL:v2.0'><hashes><directoryhash><path>d</path><content><md5>00</md5>\
                      </content></directoryhash><hash><path size='1'>a &#38; b</path><md5 action='original'>ab</md5></hash></hashes></hashlist>";
        for xml in [first, second] {
            let hashes = vec![Hash { kind: "md5".into(), value: "ab".into(), has_failed: false }];
            let file = ListedFile { name: "a & b".into(), renamed_from: None, hashes };
            assert_eq!(files(xml).unwrap(), [file]);
        }
        for wrong in
            [&first.replace("file", "name"), &first.replace("</hashlist>", ""), "<other/>", ""]
        {
            assert!(files(wrong).is_err(), "{wrong}");
        }
    }

    #[test]
    fn a_list_is_read_in_the_encoding_that_it_shows_or_declares() {
        let list = |mark, encoding| {
            format!(
                "{mark}<?xml version='1.0' encoding='{encoding}'?>\r\n\
                 <hashlist><hash><file>Köln</file><md5>ab</md5></hash></hashlist>"
            )
        };
        let latin = |text: String| Vec::from_iter(text.chars().map(|it| it as u8));
        let mut all = vec![latin(list("", "ISO-8859-1")), list("", "utf-16").into()];
        for mark in ["", "\u{feff}"] {
            all.push(list(mark, "UTF-8").into());
            for order in [u16::to_le_bytes, u16::to_be_bytes] {
                all.push(list(mark, "UTF-16").encode_utf16().flat_map(order).collect());
            }
        }
        for xml in all {
            assert_eq!(files(&xml).unwrap()[0].name, "Köln", "{xml:?}");
        }
        assert!(files(latin(list("", "UTF-8"))).is_err() && files(list("", "EBCDIC")).is_err());
    }
}
