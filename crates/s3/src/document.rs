//! The XML of a request is wholly understood, or refused.
//!
//! `s3s` skips text between elements, CDATA, attributes and unknown children, and reads a number as
//! far as it has digits. It would so take `<Filter>drafts/</Filter>` for the whole bucket, and `1,000`
//! days for one. It also refuses some XML that SDKs write. So a document is read here, by its
//! [schema](crate::schema), and `s3s` gets it in the one plain form that it reads rightly.

use quick_xml::{
    Reader,
    escape::{minimal_escape, resolve_xml_entity},
    events::{BytesRef, BytesStart, Event},
};
use s3s::{S3Error, s3_error};

use crate::{
    scalars,
    schema::{Content, Element},
    terms::{Result, fail},
};

/// Gives the same document in its plain form, which is no longer. An empty one stays so.
pub fn plain(xml: &[u8], root: Element) -> Result<Vec<u8>> {
    let mut reader = Reader::from_reader(xml);
    reader.config_mut().expand_empty_elements = true;
    let mut document = Document { reader, depth: 0, plain: String::with_capacity(xml.len()) };
    if document.children("the document", &[root])? > 1 {
        fail!(MalformedXML, "the document has more than one root");
    }
    Ok(document.plain.into())
}

struct Document<'a> {
    reader: Reader<&'a [u8]>,
    /// How many elements are open.
    depth: usize,
    /// What has been read so far.
    plain: String,
}

enum Piece<'a> {
    Start(BytesStart<'a>),
    Text(String),
    End,
}

fn ill_formed<E>(_: E) -> S3Error {
    s3_error!(MalformedXML, "the XML is not well formed, or is not UTF-8")
}

impl<'a> Document<'a> {
    fn next(&mut self) -> Result<Piece<'a>> {
        loop {
            return Ok(match self.reader.read_event().map_err(ill_formed)? {
                Event::Start(start) => {
                    self.depth += 1;
                    Piece::Start(start)
                }
                Event::End(_) => {
                    self.depth -= 1;
                    Piece::End
                }
                Event::Eof if self.depth > 0 => fail!(MalformedXML, "the XML is cut short"),
                Event::Eof => Piece::End,
                // A carriage return stays one, since older SDKs don't escape those of a key.
                Event::Text(text) => Piece::Text(text.decode().map_err(ill_formed)?.into()),
                Event::GeneralRef(name) => Piece::Text(referred(&name)?),
                Event::CData(_) | Event::DocType(_) => {
                    fail!(MalformedXML, "CDATA and DOCTYPE are not supported; escape the text")
                }
                Event::Comment(_) | Event::Decl(_) | Event::PI(_) | Event::Empty(_) => continue,
            });
        }
    }

    /// Reads to the parent's end, and says how many there were.
    fn children(&mut self, parent: &str, allowed: &[Element]) -> Result<usize> {
        let mut count = 0;
        loop {
            match self.next()? {
                Piece::End => return Ok(count),
                Piece::Text(text) if text.trim_ascii().is_empty() => {}
                Piece::Text(_) => {
                    fail!(MalformedXML, "{parent} has text, where it takes only elements")
                }
                Piece::Start(start) => {
                    let name = String::from_utf8_lossy(start.local_name().into_inner());
                    let is_it = |(names, _): &&Element| names.split(' ').any(|it| it == name);
                    let Some(&element) = allowed.iter().find(is_it) else {
                        fail!(MalformedXML, "{name:.60} is not supported in {parent}");
                    };
                    self.element(&start, element)?;
                    count += 1;
                }
            }
        }
    }

    fn element(&mut self, start: &BytesStart, (names, content): Element) -> Result<()> {
        let name = names.split(' ').next().unwrap_or(names);
        let before = self.plain.len();
        self.plain += &format!("<{name}{}>", attributes(name, start)?);
        let inside = self.plain.len();
        match content {
            Content::Elements(allowed) => _ = self.children(name, allowed)?,
            _ => match value(name, content, self.text(name)?)? {
                Some(value) => self.plain += &minimal_escape(value),
                None => self.plain.truncate(before),
            },
        }
        if self.plain.len() == inside {
            self.plain.insert(inside - 1, '/');
        } else if self.plain.len() > inside {
            self.plain += &format!("</{name}>");
        }
        Ok(())
    }

    fn text(&mut self, name: &str) -> Result<String> {
        let mut text = String::new();
        loop {
            match self.next()? {
                Piece::Text(more) => text += &more,
                Piece::Start(_) => fail!(MalformedXML, "{name} takes text, and no element"),
                Piece::End => return Ok(text),
            }
        }
    }
}

/// `None` if the element is to be left out.
fn value(name: &str, content: Content, text: String) -> Result<Option<String>> {
    let value = match content {
        Content::Number => scalars::number(text.trim_ascii()).map(|it| it.to_string()),
        Content::Boolean => scalars::boolean(text.trim_ascii()).map(|it| it.to_string()),
        Content::Date => scalars::date(text.trim_ascii()).map(|_| text.trim_ascii().into()),
        Content::Off if text.trim_ascii().is_empty() || text == "OFF" => return Ok(None),
        Content::Off => fail!(NotImplemented, "{name} can only be OFF"),
        Content::Ignored => return Ok(None),
        Content::Optional => return Ok(Some(text).filter(|it| !it.is_empty())),
        Content::Text | Content::Elements(_) => return Ok(Some(text)),
    };
    Ok(Some(
        value
            .map_err(|kind| s3_error!(MalformedXML, "{name} must be {kind}, not \"{text:.60}\""))?,
    ))
}

/// Only a grantee has one, which says of what kind it is.
fn attributes(name: &str, start: &BytesStart) -> Result<String> {
    let mut kept = String::new();
    for attribute in start.attributes().with_checks(false) {
        let attribute = attribute.map_err(ill_formed)?;
        let is_word = attribute.value.iter().all(u8::is_ascii_alphabetic);
        if name == "Grantee" && attribute.key.as_ref() == b"xsi:type" && is_word {
            kept = format!(" xsi:type=\"{}\"", String::from_utf8_lossy(&attribute.value));
        } else if attribute.key.as_namespace_binding().is_none() {
            fail!(MalformedXML, "{name} takes no attributes");
        }
    }
    Ok(kept)
}

/// Takes the characters that XML forbids too, since a listing may refer to them.
fn referred(reference: &BytesRef) -> Result<String> {
    Ok(match reference.resolve_char_ref().map_err(ill_formed)? {
        Some(character) => character.into(),
        None => {
            let name = reference.decode().map_err(ill_formed)?;
            resolve_xml_entity(&name).ok_or_else(|| ill_formed(()))?.into()
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schema::root_of;

    /// Its plain form, or why it is refused.
    fn read(operation: &str, xml: &str) -> std::result::Result<String, String> {
        let plain = plain(xml.as_bytes(), root_of(operation).unwrap());
        let plain = plain.map_err(|why| why.0.message().unwrap().to_owned())?;
        assert!(plain.len() <= xml.len(), "{xml}");
        Ok(String::from_utf8(plain).unwrap())
    }

    /// Each leaf of that kind, in a document of its own, with `{}` for its text.
    fn leaves((names, content): Element, is_wanted: fn(Content) -> bool) -> Vec<String> {
        let name = names.split(' ').next().unwrap();
        let insides = match content {
            Content::Elements(children) => {
                children.iter().flat_map(|&it| leaves(it, is_wanted)).collect()
            }
            leaf => Vec::from_iter(is_wanted(leaf).then(|| "{}".to_owned())),
        };
        insides.iter().map(|inside| format!("<{name}>{inside}</{name}>")).collect()
    }

    /// `taken` has texts, and their plain forms. Gives the number of such leaves.
    fn try_each(is_wanted: fn(Content) -> bool, taken: &[(&str, &str)], refused: &[&str]) -> usize {
        let roots = crate::OPERATIONS.iter().filter_map(|&it| Some((it, root_of(it)?)));
        let documents = roots
            .flat_map(|(name, root)| leaves(root, is_wanted).into_iter().map(move |it| (name, it)));
        let documents = Vec::from_iter(documents);
        for (operation, document) in &documents {
            let with = |text| document.replace("{}", text);
            for (text, plain) in taken {
                assert_eq!(read(operation, &with(text)), Ok(with(plain)));
            }
            for text in refused {
                let refusal = read(operation, &with(text)).expect_err(text);
                assert!(refusal.contains(" must be "), "{refusal}");
            }
        }
        documents.len()
    }

    #[test]
    fn every_number_boolean_and_date_is_read_whole() {
        let taken =
            [("1000", "1000"), ("\n 30\n", "30"), ("1<!-- -->0&#48;", "100"), ("-01", "-1")];
        let refused =
            ["1,000", "3 650", "3.5", "1.000", "1e3", "1_000", "0x10", "30d", "1٠", "-", ""];
        assert_eq!(try_each(|it| matches!(it, Content::Number), &taken, &refused), 16);
        let taken = [("True", "true"), (" FALSE ", "false")];
        assert_eq!(try_each(|it| matches!(it, Content::Boolean), &taken, &["no", "truer", ""]), 2);
        let taken = [(" 2031-02-03T04:05:06+01:00 ", "2031-02-03T04:05:06+01:00")];
        let refused = ["2031-02-03", "2031-02-03T04:05:06", "2031-02-30T04:05:06Z", "1900000000"];
        assert_eq!(try_each(|it| matches!(it, Content::Date), &taken, &refused), 3);
    }

    #[test]
    fn what_sdks_write_is_given_its_plain_form() {
        let keys = "<s3:Delete xmlns:s3='x'><s3:Object><s3:Key> &#127916;&#x1F3AC;&#1;\r&quot;&amp;#60;&#60;> \
                    </s3:Key><VersionId/></s3:Object></s3:Delete>";
        let plain = "<Delete><Object><Key> 🎬🎬\u{1}\r\"&amp;#60;&lt;> </Key><VersionId/></Object></Delete>";
        assert_eq!(read("DeleteObjects", keys).unwrap(), plain);
        let parts = "<CompletedMultipartUpload><Part><ETag>a</ETag><ChecksumCRC32></ChecksumCRC32>\
                     <LastModified>2031-02-03T04:05:06Z</LastModified><Size>7</Size></Part></CompletedMultipartUpload>";
        let plain =
            "<CompleteMultipartUpload><Part><ETag>a</ETag></Part></CompleteMultipartUpload>";
        assert_eq!(read("CompleteMultipartUpload", parts).unwrap(), plain);
        for key in ["&nbsp;", "&#x110000;", "&#;", "a & b", "a<b/>"] {
            let xml = format!("<Delete><Object><Key>{key}</Key></Object></Delete>");
            assert!(read("DeleteObjects", &xml).is_err(), "{key}");
        }
    }

    #[test]
    fn a_document_that_is_cut_short_is_refused() {
        let xml = "<Delete><Object><Key>reel</Key><VersionId>null</VersionId></Object></Delete>";
        for len in 1..xml.len() {
            assert!(read("DeleteObjects", &xml[..len]).is_err(), "{len}");
        }
    }

    #[test]
    fn nothing_in_a_rule_is_skipped_but_comments_and_blanks() {
        let is_taken = |rule: &str| {
            let root = "LifecycleConfiguration";
            let xml = format!("\u{feff}<?xml version='1.0'?>\n<{root}>{rule}</{root}>\n");
            read("PutBucketLifecycleConfiguration", &xml).is_ok()
        };
        for filter in [
            "<Filter/>",
            "<Filter xmlns=''> <Prefix>a &amp; <!-- x -->b/</Prefix> </Filter>",
            "<Filter><!-- <Prefix>old/</Prefix> was here --><Prefix>new/</Prefix></Filter>",
        ] {
            assert!(is_taken(&format!("<Rule>{filter}</Rule>")), "{filter}");
        }
        for filter in [
            "<Filter>drafts/</Filter>",
            "<Filter><!-- x -->drafts/</Filter>",
            "<Filter><?x?>drafts/</Filter>",
            "<Filter xmlns=''>drafts/</Filter>",
            "<Filter>&#100;</Filter>",
            "<Filter>\u{a0}</Filter>",
            "<Filter Prefix='drafts/'/>",
            "<Filter><Prefix value='drafts/'/></Filter>",
            "<Filter><And\n>drafts/</And></Filter>",
            "<Filter><Prefix/>drafts/</Filter>",
            "<Filter><Prefix><![CDATA[drafts/]]></Prefix></Filter>",
            "drafts/",
        ] {
            assert!(!is_taken(&format!("<Rule>{filter}</Rule>")), "{filter}");
        }
        assert!(!is_taken("<Filter><Prefix>drafts/</Prefix></Filter><Rule/>"));
    }

    #[test]
    fn nor_is_anything_in_tags_or_a_lock() {
        for xml in [
            "<Tagging><TagSet>keep=yes</TagSet></Tagging>",
            "<Tagging><TagSet><tag><Key>a</Key><Value>b</Value></tag></TagSet></Tagging>",
            "<Tagging><TagSet/></Tagging><Tagging/>",
            "<Retention><mode>COMPLIANCE</mode></Retention>",
            "<Retention><EventHold>ON</EventHold></Retention>",
            "<ObjectLockRetention>COMPLIANCE</ObjectLockRetention>",
            "<ObjectLockConfiguration><DefaultRetention/></ObjectLockConfiguration>",
            "<VersioningConfiguration><ExcludedPrefixes/></VersioningConfiguration>",
            "<Delete><Object><Key>a</Key></Object><VersionId>null</VersionId></Delete>",
        ] {
            let mut readers = crate::OPERATIONS.iter().filter(|it| root_of(it).is_some());
            assert!(readers.all(|operation| read(operation, xml).is_err()), "{xml}");
        }
        let off = read("PutObjectRetention", "<Retention><EventHold>OFF</EventHold></Retention>");
        assert_eq!(off.unwrap(), "<Retention/>");
    }
}
