//! An edit of the catalog that arrives again, as after a lost answer, changes nothing.

use std::time::SystemTime;

use fuzz::Rig;
use protocol::{ContentId, IdempotencyKey, catalog::*};

#[test]
fn a_late_copy_of_an_edit_gets_the_first_answer_and_undoes_nothing() {
    let (rig, blob) = (Rig::start(), ContentId([2; 32]));
    for call in rig.calls() {
        while rig.offer(&call).is_none() {} // These save the blob.
    }
    let name = Name { bucket: "reels".into(), key: "a".into() };
    let create = |idempotency_key, etag: &str| {
        let (etag, modified) = (etag.into(), SystemTime::now());
        let object = Object {
            blob,
            size: 1000,
            etag,
            checksum: None,
            modified,
            multipart: None,
            named: None,
            began_in: Default::default(),
        };
        let (name, attributes, expect) = (name.clone(), Attributes::default(), Expect::Nothing);
        let reference = Reference::Name(
            Naming {
                name,
                object,
                attributes,
                expect,
                copy_of: None,
                original: None,
                is_of_copied_parts: false,
            }
            .into(),
        );
        let edit = Idempotent(
            IdempotencyKey(u128::to_le_bytes(idempotency_key)),
            CommitBlob { id: blob, source: None, reference },
            None,
        );
        rig.call(&rig.coordinator, &edit).unwrap().map(drop)
    };
    let delete = |idempotency_key| {
        let keys = vec![(name.key.clone(), Expect::Anything)];
        let edit = Idempotent(
            IdempotencyKey(u128::to_le_bytes(idempotency_key)),
            DeleteObjects::of(name.bucket.clone(), keys),
            None,
        );
        rig.call(&rig.coordinator, &edit).unwrap().unwrap();
    };
    let etag = || Some(rig.call(&rig.coordinator, &GetObject(name.clone())).unwrap().ok()?.0.etag);
    let bucket = Bucket { name: name.bucket.clone(), created: SystemTime::now() };
    rig.call(
        &rig.coordinator,
        &Idempotent(IdempotencyKey(5u128.to_le_bytes()), CreateBucket(bucket), None),
    )
    .unwrap()
    .unwrap();

    assert_eq!([create(1, "first"), create(1, "first")], [Ok(()), Ok(())]);
    assert_eq!(create(2, "denied"), Err(CatalogError::Unexpected));
    delete(3);
    assert_eq!([create(1, "first"), create(2, "denied")], [Ok(()), Err(CatalogError::Unexpected)]);
    assert_eq!(etag(), None);
    create(4, "last").unwrap();
    delete(3);
    assert_eq!(etag().as_deref(), Some("last"));
}
