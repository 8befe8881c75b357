//! Nodes that have secrets of their own: what they can't claim, and how a secret ends.

use std::time::Duration;

use ledger::testing::Scratch;
use protocol::{
    CommitNumber, ContentId, Epoch, HighWaterMark, Incarnation, Marks, NodeIdentity, RpcError,
    Seal, Secrets, Serial, Shard, Slice,
    catalog::Idempotent,
    fixity::{ScrubRecord, SyncScrubs},
    fleet::{Diagnosis, Fault, Profile},
    to_coordinator::{GetRoster, GetStatus, Heartbeat, Join, Joined, Lookup, Retire},
};

use crate::{
    restored::says_restored,
    rig::{Desk, NEVER, NODES_ADDRESS, SECRET, VOLUME, cluster, eventually, heartbeat},
};

struct OwnSecret {
    name: String,
    secrets: Secrets,
}

type Mark = (HighWaterMark, Option<Seal>);

fn mark_of(Joined { cluster, code, commit_number, seal, .. }: Joined) -> Mark {
    (HighWaterMark { cluster, code, epoch: Epoch(1), commit_number }, seal)
}

/// As a node makes it.
fn sealed_heartbeat(joined: Joined) -> Heartbeat {
    let mut marks = Marks::default();
    marks.insert(joined.commit_number, joined.seal);
    Heartbeat { marks, ..heartbeat(joined) }
}

impl OwnSecret {
    fn new(name: &str) -> OwnSecret {
        let who =
            NodeIdentity { name: name.into(), serial: Serial { date: 1, random: rand::random() } };
        OwnSecret { name: name.into(), secrets: Secrets::from(SECRET).for_node(who) }
    }

    async fn join(&self, desk: &Desk, mark: Option<Mark>) -> Result<Joined, RpcError> {
        self.join_with(desk, mark, |_| ()).await
    }

    async fn join_with(
        &self,
        desk: &Desk,
        mark: Option<Mark>,
        change: impl FnOnce(&mut Profile),
    ) -> Result<Joined, RpcError> {
        let (name, address) = (self.name.clone(), NODES_ADDRESS.clone());
        let mut profile = Profile { domain: name.clone(), name, address, capacity: 1 << 40 };
        change(&mut profile);
        let mut join = Join {
            profile,
            incarnation: Incarnation(0),
            high_water_mark: mark.map(|it| it.0),
            stored_bytes: 0,
            process: rand::random(),
            seal: mark.and_then(|it| it.1),
            earlier_mark: None,
            disk: None,
            newest_version: protocol::ClusterVersion::newest(),
            drive: None,
        };
        loop {
            match desk.peer_for(&self.secrets).call(&join).await? {
                Ok(joined) => return Ok(joined),
                Err(next) => join.incarnation = next,
            }
        }
    }

    /// Says whether it is answered as that node.
    async fn beat(&self, desk: &Desk, heartbeat: &Heartbeat) -> Result<bool, RpcError> {
        Ok(desk.peer_for(&self.secrets).call(heartbeat).await?.is_some())
    }

    async fn works(&self, desk: &Desk) -> bool {
        desk.peer_for(&self.secrets).call(&GetRoster(VOLUME)).await.is_ok()
    }
}

async fn retire(desk: &Desk, name: &str, undo: bool) {
    desk.ask(&Idempotent::new(Retire { names: vec![name.into()], undo })).await.unwrap();
}

#[tokio::test]
async fn a_made_up_mark_stops_nothing_whether_its_node_works_or_has_retired() {
    let db = Scratch::sqlite();
    let ([desk, _], node) = (cluster(&db, NEVER).await, OwnSecret::new("own"));
    let joined = node.join(&desk, None).await.unwrap();
    for is_retired in [false, true] {
        if is_retired {
            retire(&desk, "own", false).await;
        }
        for seal in [None, joined.seal] {
            let commit_number = CommitNumber(u64::MAX / 4);
            let forged = Joined { commit_number, seal, ..joined };
            let answer = node.join(&desk, Some(mark_of(forged))).await;
            assert!(is_retired || answer.is_err());
            let honest = || sealed_heartbeat(joined);
            for heartbeat in [
                sealed_heartbeat(forged),
                Heartbeat { high_water: commit_number, ..honest() },
                Heartbeat { marks: sealed_heartbeat(forged).marks, ..honest() },
            ] {
                assert!(node.beat(&desk, &heartbeat).await.is_err());
            }
        }
    }
    assert_eq!(desk.call(&Lookup(ContentId([0; 32]))).await, Ok(None));
}

#[tokio::test]
async fn a_true_mark_shows_a_restored_ledger_that_has_never_heard_of_its_node() {
    for by_heartbeat in [false, true] {
        let db = Scratch::sqlite();
        let ([desk, _], node) = (cluster(&db, NEVER).await, OwnSecret::new("own"));
        db.back_up();
        let joined = node.join(&desk, None).await.unwrap();
        drop(desk.pause().await);
        db.restore();
        let desk = Desk::open(&db, NEVER).await;

        // One from before there were seals is kept out, but stops nothing.
        let unsealed = Joined { seal: None, ..joined };
        assert!(says_restored(node.join(&desk, Some(mark_of(unsealed))).await));
        desk.ask(&GetStatus).await;

        eventually(async || {
            match by_heartbeat {
                true => assert!(node.beat(&desk, &sealed_heartbeat(joined)).await.is_err()),
                false => assert!(node.join(&desk, Some(mark_of(joined))).await.is_err()),
            }
            says_restored(desk.call(&GetStatus).await)
        })
        .await;
    }
}

#[tokio::test]
async fn a_secret_speaks_for_no_other_node() {
    let db = Scratch::sqlite();
    let ([desk, _], node) = (cluster(&db, NEVER).await, OwnSecret::new("own"));
    let joined = node.join(&desk, None).await.unwrap();
    for name in ["node-0", "new"] {
        let thief = OwnSecret { name: name.into(), secrets: node.secrets.clone() };
        assert!(matches!(thief.join(&desk, None).await, Err(RpcError::Invalid(_))));
    }
    for other in [OwnSecret::new("other").join(&desk, None).await, desk.join(0, None).await] {
        assert_eq!(node.beat(&desk, &sealed_heartbeat(other.unwrap())).await, Ok(false));
    }
    eventually(async || node.beat(&desk, &sealed_heartbeat(joined)).await == Ok(true)).await;
}

#[tokio::test]
async fn a_new_secret_for_a_name_ends_the_old_one() {
    let db = Scratch::sqlite();
    let ([desk, _], old) = (cluster(&db, NEVER).await, OwnSecret::new("own"));
    old.join(&desk, None).await.unwrap();
    assert!(old.works(&desk).await);
    let joined = OwnSecret::new("own").join(&desk, None).await.unwrap();
    assert!(old.join(&desk, None).await.unwrap_err().to_string().contains("has ended"));
    assert_eq!(old.beat(&desk, &sealed_heartbeat(joined)).await, Ok(false));
    assert!(!old.works(&desk).await);
}

#[tokio::test]
async fn a_retired_node_is_told_so_and_changes_nothing_until_that_is_undone() {
    let db = Scratch::sqlite();
    let ([desk, _], node) = (cluster(&db, NEVER).await, OwnSecret::new("own"));
    let first = node.join(&desk, None).await.unwrap();
    retire(&desk, "own", false).await;
    let before = desk.fleet().await.member(first.node).clone();
    let joined = node.join(&desk, Some(mark_of(first))).await.unwrap();
    assert_eq!((joined.node, joined.incarnation), (first.node, Incarnation::RETIRED));
    assert!(!node.works(&desk).await);

    let mut lying = sealed_heartbeat(joined);
    lying.vitals.stored_bytes = 77;
    let gateway = desk.gateway().await;
    desk.ask(&gateway.certify(0, 0)).await.unwrap();
    lying.vitals.lost = vec![gateway.stripe(0)];
    eventually(async || {
        node.beat(&desk, &lying).await.ok();
        desk.ask(&GetStatus).await.nodes[first.node.index()].stored_bytes == 77
    })
    .await;
    assert_eq!(desk.fleet().await.member(first.node), &before);
    assert!(!desk.ask(&GetStatus).await.warnings.concat().contains("Too few nodes have"));

    retire(&desk, "own", true).await;
    eventually(async || node.beat(&desk, &sealed_heartbeat(joined)).await == Ok(false)).await;
    assert_eq!(node.join(&desk, None).await.unwrap().incarnation, first.incarnation.next());
    assert!(node.works(&desk).await);
}

#[tokio::test]
async fn a_node_acknowledges_only_as_itself_and_at_once_at_any_coordinator() {
    let db = Scratch::sqlite();
    let [desk, other] = cluster(&db, NEVER).await;
    let gateway = desk.gateway().await;
    let mut certify = gateway.certify(0, 0);
    let holder = &gateway.fleet.member(certify.acks[0].node).profile.name;
    let (node, stranger) = (OwnSecret::new(holder), OwnSecret::new("own"));
    stranger.join(&desk, None).await.unwrap();
    for (maker, is_accepted) in [(&stranger, false), (&node, true)] {
        let (key, ack) = (protocol::AckKey::new(maker.secrets.current()), &mut certify.acks[0]);
        *ack = key.vouch(ack.node, certify.epoch, &certify.stripe, ack.shards.clone());
        maker.join(&other, None).await.unwrap();
        assert_eq!(desk.ask(&certify).await.is_ok(), is_accepted);
    }
}

#[tokio::test]
async fn a_node_saves_the_scrub_records_of_its_own_slices_only() {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    let (fleet, slice) = (desk.fleet().await, Slice { volume: VOLUME, shard: Shard(0) });
    let holder = OwnSecret::new(&fleet.member(fleet.assignments(VOLUME)[0].holder).profile.name);
    for (node, is_saved) in [(OwnSecret::new("own"), false), (holder, true)] {
        let joined = node.join(&desk, None).await.unwrap();
        let record = ScrubRecord { node: joined.node, ..ScrubRecord::default() };
        let save = SyncScrubs { save: vec![(slice, record)], load: vec![] };
        desk.peer_for(&node.secrets).call(&save).await.unwrap();
        let loaded = desk.ask(&SyncScrubs { save: vec![], load: vec![slice] }).await.loaded;
        assert_eq!(loaded.len(), usize::from(is_saved));
    }
}

#[tokio::test]
async fn a_forgotten_nodes_secret_has_ended() {
    let db = Scratch::sqlite();
    let ([desk, _], node) = (cluster(&db, NEVER).await, OwnSecret::new("own"));
    let id = node.join(&desk, None).await.unwrap().node;
    retire(&desk, "own", false).await;
    let mut fleet = desk.fleet().await;
    let who = fleet.member(id).identity().unwrap();
    fleet.members[id.index()].diagnosis =
        Some(Diagnosis { fault: Fault::Silent, since: Duration::ZERO });
    let newcomer = Profile { name: "new".into(), ..fleet.member(id).profile.clone() };
    fleet.make_room(&newcomer, Duration::MAX, CommitNumber(1));
    assert_eq!(fleet.join(newcomer).0, id);
    assert!(fleet.has_ended(&who) && fleet.roll().of(id).is_none());
}

#[tokio::test]
async fn a_retired_nodes_secret_keeps_no_successor_out_and_ends_when_one_joins() {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    let with_the_join_secret = OwnSecret { name: "b".into(), secrets: SECRET.into() };
    for new in [OwnSecret::new("a"), with_the_join_secret] {
        let (old, elsewhere) = (OwnSecret::new(&new.name), |it: &mut Profile| it.address += "0");
        old.join(&desk, None).await.unwrap();
        assert!(new.join_with(&desk, None, elsewhere).await.is_err());
        retire(&desk, &new.name, false).await;
        new.join_with(&desk, None, elsewhere).await.unwrap();
        retire(&desk, &new.name, true).await;
        assert!(new.works(&desk).await && !old.works(&desk).await);
        assert!(old.join(&desk, None).await.unwrap_err().to_string().contains("has ended"));
    }
}

#[tokio::test]
async fn a_node_puts_nothing_long_or_unprintable_into_a_view_or_a_report() {
    let db = Scratch::sqlite();
    let ([desk, _], node) = (cluster(&db, NEVER).await, OwnSecret::new("own"));
    for text in ["x".repeat(1000), "\x1b[2J".into()] {
        let (mut fleet, id) = (desk.fleet().await, protocol::NodeId(0));
        fleet.join(Profile { domain: text.clone(), ..fleet.member(id).profile.clone() });
        assert!(fleet.member(id).profile.check().is_ok());
        for refusal in [
            node.join_with(&desk, None, |it| it.domain = text.clone()).await,
            node.join_with(&desk, None, |it| it.address = text.clone()).await,
        ] {
            assert!(matches!(refusal, Err(RpcError::Invalid(_))));
        }
    }
    let mut long = sealed_heartbeat(node.join(&desk, None).await.unwrap());
    long.vitals.lost = vec![desk.gateway().await.stripe(0); 1 << 18];
    long.vitals.missing = vec![(Slice { volume: VOLUME, shard: Shard(0) }, 1); 1 << 18];
    assert!(protocol::encoding::encode(&long.bounded()).len() < 1 << 20);
}
