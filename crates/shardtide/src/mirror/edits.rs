//! A key's versions and events, as two sites compare them.

use protocol::{
    ClusterId, ContentId, EventCursor, VersionId,
    events::{EventKind, ListedEvent},
    fixity::Date,
    mirrored::{EditSource, Lineage, tags_digest},
    objects::KeyVersion,
};

use super::plan::id_of;

/// A version or a delete marker that one site has, or has had.
#[derive(Clone, Copy, Debug)]
pub struct Value {
    /// Its ID at that site.
    pub version: VersionId,
    /// Its ID at every site.
    pub id: VersionId,
    /// `None` for a delete marker.
    pub bytes: Option<ContentId>,
    pub writer: Writer,
    pub date: Dated,
    pub tags: TagsValue,
}

/// Who wrote a version, or its tags.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Writer {
    /// An editor's put, or anything before version 14.
    Unrecorded,
    /// A mirror from the other of the two sites.
    Peer,
    /// An editor's tagging, or a mirror from a third site.
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dated {
    Written(Date),
    /// It may have the date of the version that it brought back.
    Undeleted(Date),
    /// It is known only from an event before version 14, which names its bytes. Its date was no later than this.
    Before(Date),
}

#[derive(Clone, Copy, Debug)]
pub struct TagsValue {
    pub id: VersionId,
    pub writer: Writer,
    pub digest: u64,
}

/// Release 0.3.0 lists none.
pub fn lineage_of(version: &KeyVersion) -> Lineage {
    let object = version.object.as_ref();
    version.lineage.unwrap_or_else(|| Lineage {
        version: version.version,
        provenance: Default::default(),
        date: object.map(|it| it.summary.modified),
        is_undeleted: false,
        tags_digest: object.map_or(0, |it| tags_digest(&it.attributes.tags)),
    })
}

impl Value {
    pub fn of(version: &KeyVersion, peer: ClusterId) -> Value {
        Value::new(lineage_of(version), id_of(version), peer)
    }

    fn new(lineage: Lineage, bytes: Option<ContentId>, peer: ClusterId) -> Value {
        let writer = |source: Option<EditSource>| match source {
            None => Writer::Unrecorded,
            Some(it) if it.cluster == peer => Writer::Peer,
            Some(_) => Writer::Other,
        };
        let Lineage { version, provenance, date, is_undeleted, tags_digest: digest } = lineage;
        let date = date.unwrap_or(version.made().into());
        Value {
            version,
            id: lineage.id(),
            bytes,
            writer: writer(provenance.copy_of),
            date: if is_undeleted { Dated::Undeleted(date) } else { Dated::Written(date) },
            tags: TagsValue { id: lineage.tags_id(), writer: writer(provenance.tags), digest },
        }
    }

    fn of_old_event(version: VersionId, bytes: Option<ContentId>, before: Date) -> Value {
        let (writer, date) = (Writer::Unrecorded, Dated::Before(before));
        let tags = TagsValue { id: version, writer, digest: 0 };
        Value { version, id: version, bytes, writer, date, tags }
    }

    pub fn is_from_old_event(&self) -> bool {
        matches!(self.date, Dated::Before(_))
    }

    /// Whether to have had this is to have had `other`, which is the other site's.
    pub fn stands_for(&self, other: &Value) -> bool {
        use Dated::*;
        let are_unrecorded = [self, other].iter().all(|it| it.writer == Writer::Unrecorded);
        self.bytes == other.bytes
            && match (self.date, other.date) {
                _ if self.id == other.id => true,
                (_, Before(_)) => true,
                _ if self.bytes.is_none() => false,
                (Before(end), Written(date)) => date <= end,
                (Before(end), Undeleted(_)) => Date::from(other.version.made()) <= end,
                // Release 0.3.0's mirror kept the date, to the millisecond.
                (Written(one) | Undeleted(one), Written(date)) => are_unrecorded && one == date,
                (_, Undeleted(_)) => false,
            }
    }
}

/// What one event says.
#[derive(Clone, Copy, Debug)]
pub struct Edit {
    pub cursor: EventCursor,
    pub author: Author,
    pub displaced: Option<(Fate, Value)>,
    /// The version that it made, if it is an undelete.
    pub undeleted: Option<VersionId>,
    /// It has given the key a new value, or deleted it.
    pub covers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Author {
    /// So is a mirror from a third site, and any before version 14.
    Editor,
    Rule,
    /// The mirror from the other site, with how far it had [seen](protocol::mirrored::MirrorEdit::seen) that one.
    Peer(Option<EventCursor>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Overwritten,
    /// Its key was. With versioning it stays under a marker.
    Deleted,
    /// By its ID, while it was the newest.
    Removed,
    /// By its ID, from under another.
    Pruned,
    Retagged,
}

impl Edit {
    pub fn of(ListedEvent { cursor, event }: &ListedEvent, peer: ClusterId) -> Option<Edit> {
        use EventKind::*;
        let (version, recorded) = (event.version?, event.displaced.as_deref());
        let fate = match event.what {
            Put | Undelete => event.replaced.map(|_| Fate::Overwritten),
            EarlierPut => Some(Fate::Overwritten),
            Delete => event.id.map(|_| Fate::Deleted),
            DeleteVersion if recorded.is_some_and(|it| !it.was_latest) => Some(Fate::Pruned),
            DeleteVersion => Some(Fate::Removed),
            Tag => Some(Fate::Retagged),
            _ => return None,
        };
        let is_put = matches!(event.what, Put | Undelete);
        let value = match recorded {
            Some(it) => {
                Value::new(it.lineage, if is_put { event.replaced } else { event.id }, peer)
            }
            None if is_put => Value::of_old_event(VersionId([0; 16]), event.replaced, event.at),
            None => Value::of_old_event(version, event.id, version.made().into()),
        };
        let author = match event.mirror.filter(|it| it.cluster == peer) {
            Some(mirror) => Author::Peer(mirror.seen),
            None if event.by.is_none() => Author::Rule,
            None => Author::Editor,
        };
        Some(Edit {
            cursor: *cursor,
            author,
            displaced: fate.map(|it| (it, value)),
            undeleted: (event.what == Undelete).then_some(version),
            covers: is_put || event.what == Delete,
        })
    }

    pub fn is_peers(&self) -> bool {
        matches!(self.author, Author::Peer(_))
    }
}
