//! The XML of a page of versions. `s3s` would write all its delete markers first, but clients such as mc
//! take each run of one key for that key's whole history.

use bytes::Bytes;
use s3s::{
    dto::{DeleteMarkerEntry, ListObjectVersionsOutput, ObjectVersion},
    xml::{SerializeContent, Serializer},
};

use crate::xml::NAMESPACE;

pub enum Entry {
    Version(Box<ObjectVersion>),
    Marker(DeleteMarkerEntry),
}

/// It travels in an answer's extensions, and takes the place of the body that `s3s` has written.
#[derive(Clone)]
pub struct VersionPage(pub Bytes);

impl VersionPage {
    pub fn new(rest: &ListObjectVersionsOutput, entries: &[Entry]) -> VersionPage {
        let mut bytes = vec![];
        let mut xml = Serializer::new(&mut bytes);
        let written = xml.decl().and_then(|()| {
            xml.element_with_ns("ListVersionsResult", NAMESPACE, |xml| {
                rest.serialize_content(xml)?;
                entries.iter().try_for_each(|entry| match entry {
                    Entry::Version(version) => xml.content("Version", &**version),
                    Entry::Marker(marker) => xml.content("DeleteMarker", marker),
                })
            })
        });
        written.expect("it is written to memory");
        VersionPage(bytes.into_boxed_slice().into())
    }
}
