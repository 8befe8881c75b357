use proptest::prelude::*;

use super::*;
use crate::{Secret, Secrets, encoding};

const RECOVERY: u8 = 99;

fn file(lines: &[u8]) -> Unwrapper {
    let text = String::from_iter(lines.iter().map(|&it| Secret([it; 32]).reveal() + "\n"));
    Unwrapper::new(&text.parse::<Secrets>().unwrap())
}

fn recovery(secret: u8, era: u32) -> ChangeKeys {
    ChangeKeys::AddRecovery { to: Recipient::of(&Secret([secret; 32])), era }
}

#[derive(Clone, Default)]
struct Cluster {
    ledger: LedgerKeys,
    nodes: Keyring,
}

impl Cluster {
    fn founded() -> Cluster {
        let mut cluster = Cluster::default();
        cluster.settle(&[1]);
        cluster
    }

    /// As a coordinator with this file does.
    fn settle(&mut self, lines: &[u8]) {
        while let Some(ring) = self.ledger.complete(&file(lines)).unwrap() {
            self.nodes.merge(&ring);
            self.ledger.note_stored(&ring, &self.nodes, &file(lines));
        }
    }

    fn change(&mut self, change: ChangeKeys, lines: &[u8]) {
        self.ledger.change(change, &file(lines)).unwrap();
        self.settle(lines);
    }

    fn begin(&self, ends_recovery_keys: bool) -> ChangeKeys {
        ChangeKeys::Begin { after: self.ledger.status().highest_rank(), ends_recovery_keys }
    }

    fn opened_on_nodes_by(&self, secret: u8) -> usize {
        DataKeys::of(&self.nodes, &file(&[secret])).iter().count()
    }
}

#[test]
fn an_ended_recovery_key_opens_no_later_key_for_being_in_a_coordinators_file() {
    let mut cluster = Cluster::founded();
    cluster.change(recovery(RECOVERY, 0), &[1]);
    cluster.settle(&[2, RECOVERY]);
    let end = cluster.begin(true);
    assert!(cluster.ledger.clone().change(end, &file(&[2, RECOVERY])).is_err());
    cluster.change(end, &[2]);
    cluster.settle(&[2, RECOVERY]);
    assert_eq!([2, RECOVERY].map(|it| cluster.opened_on_nodes_by(it)), [2, 1]);
}

#[test]
fn a_key_is_used_only_once_the_nodes_have_it() {
    let mut ledger = LedgerKeys::default();
    let first = ledger.complete(&file(&[1])).unwrap().unwrap();
    assert_eq!(ledger.current(), None);
    ledger.note_stored(&first, &first, &file(&[1]));
    assert_eq!(ledger.current(), first.ids().pop_first());

    let begin =
        ChangeKeys::Begin { after: ledger.status().highest_rank(), ends_recovery_keys: false };
    assert_eq!([0; 2].map(|_| ledger.change(begin, &file(&[1])).unwrap()), [true, false]);
    assert_eq!(ledger.current(), first.ids().pop_first());
    let both = ledger.complete(&file(&[1])).unwrap().unwrap();
    ledger.note_stored(&both, &both, &file(&[1]));
    // A coordinator that was slow.
    ledger.note_stored(&first, &first, &file(&[1]));
    assert_eq!(Vec::from_iter(ledger.current()), Vec::from_iter(&both.ids() - &first.ids()));
}

#[test]
fn a_secret_is_needed_until_the_nodes_have_every_key_under_the_next() {
    let mut cluster = Cluster::founded();
    assert!(cluster.ledger.check_enough(&file(&[2])).is_err());
    assert!(cluster.ledger.complete(&file(&[2])).is_err(), "it must not draw a key of its own");
    cluster.ledger.complete(&file(&[1, 2])).unwrap();
    assert!(cluster.ledger.check_enough(&file(&[2])).is_err(), "only the ledger has the wrap");
    cluster.settle(&[1, 2]);
    assert_eq!(cluster.ledger.check_enough(&file(&[2])), Ok(()));

    cluster.change(cluster.begin(false), &[2]);
    assert_eq!([1, 2].map(|it| cluster.opened_on_nodes_by(it)), [1, 2]);
}

#[test]
fn a_backup_that_makes_a_second_key_of_its_own_overwrites_none() {
    let mut cluster = Cluster::founded();
    let backup = cluster.ledger.clone();
    cluster.change(cluster.begin(false), &[1]);
    let lost = cluster.ledger.current().unwrap();
    cluster.ledger = backup;
    cluster.change(cluster.begin(false), &[1]);
    assert_eq!(cluster.opened_on_nodes_by(1), 3);
    assert!(cluster.ledger.stored().ids().contains(&lost));
}

#[test]
fn a_recovery_key_opens_earlier_and_later_keys_until_it_is_ended() {
    let mut cluster = Cluster::founded();
    cluster.change(cluster.begin(false), &[1]);
    cluster.change(recovery(RECOVERY, 0), &[1]);
    cluster.settle(&[2, 1]);
    cluster.change(cluster.begin(false), &[2]);
    assert_eq!(cluster.opened_on_nodes_by(RECOVERY), 3);

    let end = cluster.begin(true);
    (0..2).for_each(|_| cluster.change(end, &[2]));
    assert!(cluster.ledger.change(recovery(RECOVERY, 0), &file(&[2])).is_err(), "a late copy");
    cluster.change(recovery(98, 1), &[2]);
    cluster.change(cluster.begin(false), &[2]);
    assert_eq!([RECOVERY, 98].map(|it| cluster.opened_on_nodes_by(it)), [3, 5]);

    let mut rebuilt = Cluster { ledger: LedgerKeys::default(), ..cluster.clone() };
    rebuilt.ledger.recover(&cluster.nodes, &file(&[3, 98])).unwrap();
    rebuilt.settle(&[3, 98]);
    assert_eq!(
        (rebuilt.opened_on_nodes_by(3), rebuilt.ledger.current()),
        (5, cluster.ledger.current())
    );
}

#[test]
fn a_node_can_add_neither_a_key_nor_a_recovery_key() {
    let cluster = Cluster::founded();
    let genuine = *cluster.nodes.iter().next().unwrap();
    let (own, thief) =
        (DataKey::new([7; 32], Rank { era: 9, number: 9 }), Recipient::of(&Secret([8; 32])));
    let (mut shown, mut forged) = (cluster.nodes.clone(), Wrap::new(&own, thief, true).unwrap());
    shown.wraps.insert(forged);
    forged.to = genuine.to;
    shown.wraps.insert(forged);
    (forged.key, forged.rank) = (genuine.key, genuine.rank);
    shown.wraps.insert(forged);
    let mut promoted = genuine;
    promoted.rank.era = 9;
    shown.wraps.insert(promoted);

    let (mut rebuilt, mut live) = (LedgerKeys::default(), cluster.ledger.clone());
    rebuilt.recover(&shown, &file(&[1])).unwrap();
    live.note_stored(&cluster.nodes, &shown, &file(&[1]));
    assert_eq!((rebuilt.all(), live), (cluster.nodes, cluster.ledger));
}

#[test]
fn a_key_that_a_stray_coordinator_has_drawn_is_never_used() {
    let mut cluster = Cluster::default();
    cluster.ledger.complete(&file(&[9])).unwrap();
    cluster.settle(&[1]);
    assert_eq!((cluster.nodes.ids().len(), cluster.opened_on_nodes_by(1)), (1, 1));
    assert_eq!(cluster.ledger.check_enough(&file(&[1])), Ok(()));
}

#[test]
fn keys_past_the_limits_are_refused() {
    let mut cluster = Cluster::founded();
    (0..LedgerKeys::MOST_RECOVERY_KEYS as u8)
        .for_each(|it| cluster.change(recovery(50 + it, 0), &[1]));
    assert!(cluster.ledger.change(recovery(RECOVERY, 0), &file(&[1])).is_err());
    cluster.change(cluster.begin(true), &[1]);
    (2..LedgerKeys::MOST_KEYS).for_each(|_| cluster.change(cluster.begin(false), &[1]));
    assert!(cluster.ledger.change(cluster.begin(false), &file(&[1])).is_err());
}

/// It was written by the first release that encrypts. Never write it again.
#[test]
fn a_stored_ring_still_opens() {
    let bytes = hex::decode(
        "019701010893015095fbd69d3a0202010274897a4b7856c07501fa6ca8d57fad53f7bfcd083e37e7e1f8\
         c8678dfde117f5ab426622062f8b3dfc82493c4bb0596b0b4686faff9417725e2853db54df76d6936aa3\
         f366de4a3653dbd95e9440dcf957390bcf259804a1fbfe236e013e0bd97c210b2cd2078fce15f33e511f\
         a79e45e007886e31ec870b511f9c573fb02754d7b2694d3913dd26d5",
    );
    let ring: Keyring = encoding::decode(&bytes.unwrap()).unwrap();
    let opened = DataKeys::of(&ring, &file(&[RECOVERY]));
    let (key, wrap) = (opened.iter().next().unwrap(), ring.iter().next().unwrap());
    assert_eq!(
        (key.bytes, wrap.recovery_key(key)),
        ([1; 32], Some(Recipient::of(&Secret([RECOVERY; 32]))))
    );
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// A coordinator gets so far: to the ledger, to the nodes, or to noting that.
    Settle(u8),
    NewKey,
    AddSecret,
    /// If a coordinator starts without them.
    DropOldSecrets,
    Upload,
    Backup,
    /// With or without a rebuild, which finds the newest backup or none.
    Restore {
        is_rebuilt: bool,
        is_empty: bool,
    },
}

fn steps() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => (0..4u8).prop_map(Step::Settle),
        1 => Just(Step::NewKey),
        1 => Just(Step::AddSecret),
        2 => Just(Step::DropOldSecrets),
        2 => Just(Step::Upload),
        1 => Just(Step::Backup),
        1 => any::<(bool, bool)>().prop_map(|(is_rebuilt, is_empty)| Step::Restore { is_rebuilt, is_empty }),
    ]
}

proptest! {
    #[test]
    fn the_nodes_and_the_secret_open_all_that_was_confirmed_whatever_is_interrupted_or_restored(
        steps in prop::collection::vec(steps(), 1..40),
    ) {
        let (Cluster { mut ledger, mut nodes }, mut lines) = (Cluster::default(), vec![1]);
        let (mut backup, mut used, mut used_at_backup) = (LedgerKeys::default(), vec![], 0);
        for step in steps {
            let secrets = file(&lines);
            match step {
                Step::Settle(reach) => if let Some(ring) = ledger.complete(&secrets).unwrap() {
                    (reach > 0).then(|| nodes.merge(&ring));
                    (reach > 1).then(|| ledger.note_stored(&ring, &nodes, &secrets));
                }
                Step::NewKey => {
                    let after = ledger.status().highest_rank();
                    ledger.change(ChangeKeys::Begin { after, ends_recovery_keys: false }, &secrets).unwrap();
                }
                Step::AddSecret => lines.insert(0, lines[0] + 1),
                Step::DropOldSecrets if ledger.check_enough(&file(&lines[..1])).is_ok() => lines.truncate(1),
                Step::DropOldSecrets => {}
                Step::Upload => used.extend(ledger.current()),
                Step::Backup => (backup, used_at_backup) = (ledger.clone(), used.len()),
                Step::Restore { is_rebuilt, is_empty } => {
                    ledger = if is_empty { LedgerKeys::default() } else { backup.clone() };
                    // Rule 6 stops one that lacks an upload, and no coordinator starts without the keys.
                    let is_noticed = is_empty || used.len() > used_at_backup;
                    if is_rebuilt || is_noticed || ledger.check_enough(&secrets).is_err() {
                        ledger.recover(&nodes, &secrets).unwrap();
                    }
                }
            }
            let opened = DataKeys::of(&nodes, &file(&lines));
            prop_assert!(used.iter().all(|&it| opened.has(it) && ledger.stored().ids().contains(&it)));
        }
    }
}
