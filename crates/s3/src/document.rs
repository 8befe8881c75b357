//! The XML of a request is wholly understood, or refused.
//!
//! `s3s` skips text between elements, CDATA, attributes, and unknown children of a root or a list. It
//! would so take `<Filter>drafts/</Filter>` for an empty filter, which covers the whole bucket.

use quick_xml::{
    Reader, Writer,
    events::{BytesEnd, BytesStart, Event},
};

use crate::terms::{Result, fail};

/// The elements in which `s3s` skips any other children than these.
const CHILDREN: [(&str, &[&str]); 13] = [
    ("CORSConfiguration", &["CORSRule"]),
    ("CompleteMultipartUpload", &["Part"]),
    ("CreateBucketConfiguration", &["LocationConstraint", "Location", "Bucket", "Tags"]),
    ("Delete", &["Object", "Quiet"]),
    ("EventHold", &[]),
    ("LegalHold", &["Status"]),
    // MinIO's exports have the date of their last change.
    ("LifecycleConfiguration", &["Rule", "ExpiryUpdatedAt"]),
    ("ObjectLockConfiguration", &["ObjectLockEnabled", "Rule"]),
    ("Retention", &["Mode", "RetainUntilDate", "EventHold"]),
    ("TagSet", &["Tag"]),
    ("Tagging", &["TagSet"]),
    ("Tags", &["Tag"]),
    ("VersioningConfiguration", &["Status", "MfaDelete", "MFADelete"]),
];

/// The others that have children, and so no text.
const PARENTS: [&str; 11] = [
    "AbortIncompleteMultipartUpload",
    "And",
    "CORSRule",
    "DefaultRetention",
    "Expiration",
    "Filter",
    "NoncurrentVersionExpiration",
    "Object",
    "Part",
    "Rule",
    "Tag",
];

/// Some SDKs name a root after its type, which S3 accepts.
const ALIASES: [(&str, &str); 3] = [
    ("BucketLifecycleConfiguration", "LifecycleConfiguration"),
    ("ObjectLockLegalHold", "LegalHold"),
    ("ObjectLockRetention", "Retention"),
];

fn usual_name(name: &[u8]) -> String {
    let alias = ALIASES.iter().find(|(alias, _)| alias.as_bytes() == name);
    alias.map_or_else(|| String::from_utf8_lossy(name).into(), |(_, usual)| usual.to_string())
}

fn children_of(name: &str) -> Option<&'static [&'static str]> {
    CHILDREN.iter().find(|(parent, _)| *parent == name).map(|(_, children)| *children)
}

/// Fails if the document has anything that `s3s` skips, other than comments and blanks.
pub fn check(xml: &[u8]) -> Result<()> {
    let (mut reader, mut open) = (Reader::from_reader(xml), Vec::<String>::new());
    reader.config_mut().expand_empty_elements = true;
    let mut has_had_root = false;
    loop {
        let parent = open.last().map(String::as_str);
        let takes_text =
            parent.is_some_and(|it| children_of(it).is_none() && !PARENTS.contains(&it));
        let place = parent.unwrap_or("the document");
        match reader.read_event() {
            Ok(Event::Start(element)) => {
                let name = usual_name(element.name().as_ref());
                let is_known = |parent| children_of(parent).is_none_or(|it| it.contains(&&*name));
                if !parent.map_or(!has_had_root, is_known) {
                    fail!(MalformedXML, "{name:.60} is not supported in {place:.60}");
                }
                let mut attributes = element.attributes();
                let mut attributes = attributes.with_checks(false).map(|it| it.map(|it| it.key));
                if !attributes.all(|key| key.is_ok_and(|it| it.as_namespace_binding().is_some())) {
                    fail!(MalformedXML, "{name:.60} takes no attributes");
                }
                has_had_root = true;
                open.push(name);
            }
            Ok(Event::End(_)) => _ = open.pop(),
            Ok(Event::Text(text)) if text.iter().all(u8::is_ascii_whitespace) => {}
            Ok(Event::Text(text)) if parent == Some("EventHold") && *text == *b"OFF" => {}
            Ok(Event::Text(_) | Event::GeneralRef(_)) if parent == Some("EventHold") => {
                fail!(NotImplemented, "EventHold can only be OFF")
            }
            Ok(Event::Text(_) | Event::GeneralRef(_)) if takes_text => {}
            Ok(Event::Text(_) | Event::GeneralRef(_)) => {
                fail!(MalformedXML, "{place} has text, where it takes only elements")
            }
            Ok(Event::CData(_) | Event::DocType(_)) => {
                fail!(MalformedXML, "CDATA and DOCTYPE are not supported; escape the text")
            }
            Ok(Event::Eof) => return Ok(()),
            Ok(Event::Comment(_) | Event::Decl(_) | Event::PI(_) | Event::Empty(_)) => {}
            Err(_) => fail!(MalformedXML, "the XML is not well formed"),
        }
    }
}

/// Gives a root the name that `s3s` insists on. Blanks at the end keep the length.
pub fn with_usual_root(xml: &[u8]) -> Option<Vec<u8>> {
    let (mut reader, mut writer) = (Reader::from_reader(xml), Writer::new(vec![]));
    let renamed = |element: BytesStart| {
        let name = usual_name(element.name().as_ref());
        let attributes = str::from_utf8(element.attributes_raw()).ok()?;
        Some(BytesStart::from_content(format!("{name}{attributes}"), name.len()))
    };
    loop {
        let event = match reader.read_event().ok()? {
            Event::Start(element) => Event::Start(renamed(element)?),
            Event::Empty(element) => Event::Empty(renamed(element)?),
            Event::End(end) => Event::End(BytesEnd::new(usual_name(end.name().as_ref()))),
            Event::Eof => break,
            other => other,
        };
        writer.write_event(event).ok()?;
    }
    let mut mended = writer.into_inner();
    mended.extend(std::iter::repeat_n(b' ', xml.len().checked_sub(mended.len())?));
    Some(mended)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_in_a_rule_is_skipped_but_comments_and_blanks() {
        let is_taken = |rule: &str| {
            let root = "LifecycleConfiguration";
            check(format!("\u{feff}<?xml version='1.0'?>\n<{root}>{rule}</{root}>\n").as_bytes())
                .is_ok()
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
            assert!(check(xml.as_bytes()).is_err(), "{xml}");
        }
        assert!(check(b"<Retention><EventHold>OFF</EventHold></Retention>").is_ok());
    }
}
