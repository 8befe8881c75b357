//! Which uploads are neighbours: those of one token into one folder. They tend to be read and deleted
//! together, so on hard disks they [share extents](crate::numbering).

use std::hash::{DefaultHasher, Hash, Hasher};

use protocol::{TokenHash, catalog::Name};
use telemetry::RequestContext;

/// A hash will do, since two folders that are taken for one only share extents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Folder(u64);

impl Folder {
    /// A token's uploads that have no name count as one folder.
    pub fn of(token: Option<TokenHash>, name: Option<&Name>) -> Folder {
        let path = name.map(|it| (&it.bucket, it.key.rsplit_once('/').map(|(folder, _)| folder)));
        let mut hasher = DefaultHasher::new();
        (token, path).hash(&mut hasher);
        Folder(hasher.finish())
    }

    pub fn of_this_request(name: Option<&Name>) -> Folder {
        Folder::of(RequestContext::current_token(), name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_have_one_token_one_bucket_and_one_folder() {
        let folder = |token: &str, bucket: &str, key: &str| {
            let name = Name { bucket: bucket.into(), key: key.into() };
            Folder::of(Some(TokenHash::of(token)), Some(&name))
        };
        let first = folder("a", "films", "reel/1.dpx");
        assert_eq!(folder("a", "films", "reel/2.xml"), first);
        let others = [
            folder("b", "films", "reel/2.dpx"),
            folder("a", "shows", "reel/2.dpx"),
            folder("a", "films", "reel/take/2.dpx"),
            folder("a", "films", "reel"),
        ];
        assert!(!others.contains(&first));
    }
}
