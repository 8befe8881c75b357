//! A gateway hears of an unsafe ledger only at its next renewal, so the transaction has to refuse.

use std::time::UNIX_EPOCH;

use ledger::testing::Scratch;
use protocol::{ContentId, MultipartId, RpcError, SubtreeHasher, catalog::*, to_coordinator::*};

use crate::rig::*;

fn is_refused<T>(answer: Result<T, RpcError>) -> bool {
    matches!(answer, Err(RpcError::Unavailable(why)) if why.contains("fsync"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uploads_that_are_under_way_are_not_confirmed_once_fsync_is_off() {
    let db = Scratch::postgres();
    let [desk, _] = cluster(&db, NEVER).await;
    let gateway = desk.gateway().await;
    let (saved, id) = (ContentId([1; 32]), ContentId([2; 32]));
    desk.ask(&gateway.record(0, saved, &[0])).await.unwrap();
    let set_fsync = async |value: &str| {
        db.execute(&format!("ALTER SYSTEM SET fsync = {value}"));
        db.execute("SELECT pg_reload_conf()");
        eventually(async || desk.ask(&gateway.renew()).await.refusal.is_some() == (value == "off"))
            .await;
    };
    set_fsync("off").await;

    let upload = gateway.record(1, id, &[1]);
    assert!(is_refused(desk.call(&upload).await));
    assert_eq!(desk.ask(&Lookup(id)).await, None);

    let (md5, checksum, stripes) = Default::default();
    let (modified, subtrees) = (UNIX_EPOCH, SubtreeHasher::new(0, 0).finish());
    let part = AddPart {
        uncertified: vec![],
        meant_for: None,
        multipart: MultipartId([1; 16]),
        part: Part {
            number: 1,
            size: 9,
            modified,
            md5,
            checksum,
            subtrees,
            stripes,
            is_copy: false,
        },
        upload: gateway.certify(2, 2).upload,
        stripes: vec![],
        copy_of: None,
    };
    assert!(is_refused(desk.call(&Idempotent::new(part)).await));

    let reference = Reference::Hold("another".into());
    let hold = Idempotent::new(CommitBlob { id: saved, source: None, reference });
    assert!(is_refused(desk.call(&hold).await));
    let references = desk.ask(&GetReferences(saved)).await.unwrap();
    assert!(format!("{references:?}").contains("another"), "the hold keeps its blob meanwhile");

    set_fsync("on").await;
    assert!(desk.ask(&upload).await.unwrap().created);
}
