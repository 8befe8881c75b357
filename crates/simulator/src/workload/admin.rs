//! Buckets and tokens, which an admin makes and removes. What was acknowledged must stand at the end.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use client::Client;
use protocol::{
    Grant, Role, TokenHash,
    catalog::{Bucket, CreateBucket, DeleteBucket, ListBuckets},
    to_coordinator::{GrantToken, RevokeToken},
};
use rand::{random, seq::IteratorRandom};

use crate::{
    cluster::{Cluster, eventually},
    report::fail,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    Bucket(u64),
    Token(u64),
}

pub struct Admin {
    cluster: Rc<Cluster>,
    /// Whether each exists. One whose last edit had no answer may do either, and is left out.
    known: RefCell<BTreeMap<Thing, bool>>,
}

impl Admin {
    pub fn new(cluster: &Rc<Cluster>) -> Admin {
        Admin { cluster: cluster.clone(), known: RefCell::default() }
    }

    pub async fn edit(&self) {
        let new = if random() { Thing::Bucket(random()) } else { Thing::Token(random()) };
        let old =
            self.known.borrow().iter().filter(|it| *it.1).map(|it| *it.0).choose(&mut rand::rng());
        let thing = old.filter(|_| random()).unwrap_or(new);
        let exists = self.known.borrow_mut().remove(&thing).is_some();
        let edit = async move |client: Arc<Client>| match (thing, exists) {
            (Thing::Bucket(name), true) => client.edit(DeleteBucket(name.to_string())).await,
            (Thing::Bucket(name), false) => {
                let bucket = Bucket { name: name.to_string(), created: host::now() };
                client.edit(CreateBucket(bucket)).await.map(drop)
            }
            (Thing::Token(name), true) => client.command(RevokeToken(name.to_string())).await,
            (Thing::Token(name), false) => {
                let grant = Grant::new(name.to_string(), Role::Write);
                client.command(GrantToken::new(TokenHash::of(&grant.name), grant)).await
            }
        };
        if self.cluster.ask(edit).await.is_ok() {
            self.known.borrow_mut().insert(thing, !exists);
        }
    }

    pub async fn check(&self) {
        const STANDS: &str = "every acknowledged edit of a bucket or a token stands";
        let look = async |client: Arc<Client>| {
            let buckets: Vec<Bucket> = client.ask(&ListBuckets).await?;
            Ok((buckets, client.refresh_view().await?.access))
        };
        let (buckets, access) =
            eventually(STANDS, 120.0, async || self.cluster.ask(look).await).await;
        for (&thing, &should_exist) in self.known.borrow().iter() {
            let exists = match thing {
                Thing::Bucket(name) => buckets.iter().any(|it| it.name == name.to_string()),
                Thing::Token(name) => access.check(&name.to_string()).is_some(),
            };
            if exists != should_exist {
                fail(STANDS, format!("whether {thing:?} exists is {exists}"));
            }
        }
    }
}
