//! What is really on the disks, and the checks that only a simulator can make with that.
//!
//! The code hides small losses: a blob reads back though a shard of it has been deleted by mistake.
//! So these look at every sliver of the blobs that editors are sure to be keeping.

mod contents;
mod copies;
mod margin;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use protocol::{
    Axis, Blob, Certificate, CertifiedStripe, Code, ContentId, Purpose, Shard, Slice, StripeId,
    fleet::{Assignment, Fleet},
    report::Status,
};
use testkit::history::Moment;

pub use self::copies::{Key, slivers_in};
use self::{copies::Copies, margin::Margin};
use crate::{cluster::Cluster, report::fail, scenario::Scenario, server::Server};

pub struct Truth {
    code: Code,
    copies: RefCell<Copies>,
    margin: RefCell<Margin>,
    watched: RefCell<BTreeMap<ContentId, Vec<CertifiedStripe>>>,
    /// Primary slivers that have been on no disk at some time when their blob was watched.
    done_without: RefCell<BTreeSet<Key>>,
}

impl Truth {
    pub fn new(scenario: &Scenario) -> Truth {
        let margin = RefCell::new(Margin::new(scenario));
        Truth {
            code: scenario.code,
            margin,
            copies: RefCell::default(),
            watched: RefCell::default(),
            done_without: RefCell::default(),
        }
    }

    /// From now on none of this blob's stripes may be deleted.
    pub fn watch(&self, certificate: &Certificate) {
        self.watched.borrow_mut().insert(certificate.id, certificate.stripes.clone());
    }

    /// A blob that is watched has these stripes now.
    pub fn follow(&self, Blob { id, stripes, .. }: &Blob) {
        if let Some(watched) = self.watched.borrow_mut().get_mut(id) {
            let mut changed = stripes.iter().zip(&*watched).filter(|(a, b)| a.stripe != b.stripe);
            if let Some((weak, _)) = changed.find(|(it, _)| !it.has_quorum(self.code.quorum())) {
                fail("a rebuild leaves no blob weaker", format!("blob {id} has {weak:?}"));
            }
            watched.clone_from(stripes);
        }
    }

    /// An editor is about to do something that may rightly drop its stripes.
    pub fn unwatch(&self, blob: ContentId) {
        self.watched.borrow_mut().remove(&blob);
    }

    /// Looks at every disk that has changed.
    pub fn check_disks(&self, cluster: &Cluster) {
        if self.copies.borrow_mut().update(cluster) {
            self.require_copies("the last copy of a certified shard is never deleted");
            self.update_margin(cluster);
            let (copies, watched) = (self.copies.borrow(), self.watched.borrow());
            let keys = watched.values().flatten().flat_map(|it| self.primaries(it.stripe.id));
            self.done_without.borrow_mut().extend(keys.filter(|&it| copies.holders(it).is_empty()));
        }
    }

    /// To be called when the ledger has been recovered from what is on the disks.
    pub fn note_recovery(&self, cluster: &Cluster) {
        self.check_disks(cluster);
        self.copies.borrow_mut().forget_the_deleted();
    }

    /// To be called before a fault replaces all that is on a node's disk.
    pub fn note_destroyed(&self, cluster: &Cluster, node: &Server) {
        self.check_disks(cluster);
        self.copies.borrow_mut().remove(node.name(), true);
    }

    /// To be called before a node that `status` calls retired is carried away.
    pub fn check_retired(&self, cluster: &Cluster, node: &Server) {
        self.check_disks(cluster);
        self.copies.borrow_mut().remove(node.name(), false);
        self.require_copies("a retired node is not needed");
    }

    /// `blind_until` is the last moment at which a coordinator or the ledger had a fault.
    pub fn check_margin(
        &self,
        cluster: &Cluster,
        status: &Status,
        asked: Moment,
        blind_until: Moment,
    ) {
        self.update_margin(cluster);
        if let Err(how) = self.margin.borrow().check(status.margin_shards, asked, blind_until) {
            fail("status claims no more margin than the disks have", how);
        }
    }

    /// For a fleet that has healed: every holder has the right bytes of each blob that is watched.
    pub fn check_contents(&self, cluster: &Cluster, fleet: &Fleet) {
        let store_of = |assignment: &Assignment| {
            cluster.server(&fleet.member(assignment.holder).profile.name)?.store()
        };
        for CertifiedStripe { stripe, .. } in self.watched.borrow().values().flatten() {
            let holders: Option<Vec<_>> =
                fleet.assignments(stripe.id.volume).iter().map(store_of).collect();
            if let Err(how) =
                contents::check(self.code, stripe, &holders.expect("they have healed"))
            {
                fail("every sliver has the right bytes", format!("of stripe {}, {how}", stripe.id));
            }
        }
    }

    /// A node that has had time to miss its files must be able to read all that it still claims.
    pub fn check_claims(&self, node: &Server) {
        let Some(store) = node.store() else { return };
        let watched = self.watched.borrow();
        let stripes = watched.values().flatten().map(|it| (it.stripe.id, &it.stripe));
        let stripes = BTreeMap::from_iter(stripes);
        for key in slivers_in(&store) {
            let Some(stripe) = stripes.get(&key.stripe()) else { continue };
            if store.read(stripe, key.axis, &[key.slice.shard], Purpose::Scrub)[0].is_none() {
                fail("a node notices a lost file", format!("{} claims {key}", node.name()));
            }
        }
    }

    /// Of the stripe with the most, how many primary slivers only these nodes have. In a slice that
    /// the others take for theirs, one that the stripe had done without is left out: a successor has
    /// rebuilt it before anybody heard of that successor. So is one whose copy a fault has taken
    /// there, since no rebuild can know that a leaver still has it.
    pub fn most_only_on(&self, like: impl Fn(&str) -> bool, theirs: &BTreeSet<Slice>) -> usize {
        let (copies, watched) = (self.copies.borrow(), self.watched.borrow());
        let counts = |&key: &Key| {
            let holders = copies.holders(key);
            let is_extra = theirs.contains(&key.slice)
                && (self.done_without.borrow().contains(&key) || copies.is_destroyed(key));
            holders.iter().any(|it| !copies.is_stray(key, it))
                && holders.iter().all(|it| like(it))
                && !is_extra
        };
        let only_on = |it: &CertifiedStripe| self.primaries(it.stripe.id).filter(counts).count();
        watched.values().flatten().map(only_on).max().unwrap_or(0)
    }

    fn primaries(&self, stripe: StripeId) -> impl Iterator<Item = Key> + use<> {
        (0..self.code.shards() as u16).map(move |it| Key::new(stripe, Shard(it), Axis::Primary))
    }

    /// Whether n − 2f of a stripe's primary slivers are left, on nodes that aren't gone for good.
    pub fn can_decode(&self, cluster: &Cluster, stripe: StripeId) -> bool {
        let will_work = |name: &str| cluster.server(name).is_some_and(|it| !it.is_beyond_repair());
        self.copies.borrow().primaries_on(stripe, will_work) >= self.code.quorum().to_read()
    }

    /// The stripes of no watched blob of which some primary slivers are left, but too few that aren't
    /// doubted.
    pub fn unreadable_garbage(&self, cluster: &Cluster) -> Vec<StripeId> {
        let (copies, watched) = (self.copies.borrow(), self.watched.borrow());
        let watched = BTreeSet::from_iter(watched.values().flatten().map(|it| it.stripe.id));
        let is_unreadable =
            |&id: &_| copies.primaries_on(id, |_| true) < self.code.quorum().to_read();
        let mut left = BTreeSet::from_iter(copies.stripes());
        for store in cluster.servers().iter().filter_map(|it| it.store()) {
            for slice @ Slice { volume, .. } in store.slices() {
                let stored = store.stored(slice, Axis::Primary);
                left.extend(stored.iter().map(|number| StripeId { volume, number }));
            }
        }
        left.into_iter().filter(|it| !watched.contains(it)).filter(is_unreadable).collect()
    }

    fn update_margin(&self, cluster: &Cluster) {
        let watched = self.watched.borrow();
        let stripes = watched.values().flatten().map(|it| it.stripe.id);
        self.margin.borrow_mut().update(cluster, &self.copies.borrow(), stripes);
    }

    /// Unless a fault took them, as many shards as a certificate counts have their slivers somewhere.
    /// It doesn't say which they are, so no sliver that could have been acknowledged may be lost.
    fn require_copies(&self, check: &str) {
        let (copies, all) = (self.copies.borrow(), (0..self.code.shards() as u16).map(Shard));
        let axes = self.code.axes();
        for (blob, stripes) in self.watched.borrow().iter() {
            for &CertifiedStripe { stripe, epoch, shards } in stripes {
                let keys = |shard| axes.iter().map(move |&axis| Key::new(stripe.id, shard, axis));
                let mut lost = all.clone().flat_map(keys).filter(|&key| copies.is_lost(key));
                if let Some(key) = lost.find(|&key| copies.was_held_since(key, epoch)) {
                    fail(check, format!("no disk has {key} of blob {blob}"));
                }
                let whole = all.clone().filter(|&it| !keys(it).any(|key| copies.is_lost(key)));
                if whole.count() < shards.into() {
                    fail(check, format!("fewer than {shards} shards have stripe {}", stripe.id));
                }
            }
        }
    }
}
