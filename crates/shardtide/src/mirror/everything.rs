//! `mirror s3://`: every bucket with its settings, and the tokens and groups.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, HashSet},
    mem,
    rc::Rc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{
    Grant, Right,
    mirrored::{Parcel, Taken},
    objects::BucketSummary,
};
use tokio::{
    sync::Semaphore,
    time::{Instant, interval, sleep},
};

use super::{
    POLL_EVERY, Troubles,
    meters::{Meters, uptime},
    rounds::{Mirror, Place},
    settings::copy_settings,
    sites::Sites,
};
use crate::{
    api::Api,
    bucket::Bucket,
    failure::{Failures, may_pass},
    output::{Output, printable},
    transfer::SendWindow,
};

/// Buckets that have a round under way.
const AT_ONCE: usize = 16;

/// An idle bucket's round takes a dozen requests, so with many buckets each waits this much longer for each.
const PAUSE_FOR_EACH: Duration = Duration::from_millis(100);

/// For tokens, new buckets and settings.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Over all the buckets, in one run. Two buckets that swap files take three.
const MOST_PASSES: usize = 6;

pub struct Everything<'a> {
    pub from: Api,
    pub to: Api,
    pub passes_deletions: bool,
    pub overwrites: bool,
    pub follow: bool,
    pub window: SendWindow,
    pub meters: &'a Meters,
    pub output: Output,
}

/// What the copy has been given, and what has been said of the rest.
#[derive(Default)]
struct AccessSoFar {
    taken: HashSet<Parcel>,
    said: HashSet<String>,
}

/// A bucket that is being followed.
struct Followed {
    meters: Meters,
    is_listed: Cell<bool>,
    /// They conflict with the original's, so it is not in step.
    has_own_settings: Cell<bool>,
}

impl Everything<'_> {
    /// With less it would copy only a part, and call that everything.
    async fn check_tokens(&self) -> Result<()> {
        let [from, to] = [&self.from, &self.to].map(|it| it.get::<Grant>("/v1/whoami"));
        let (from, to) = tokio::try_join!(from, to)?;
        ensure!(
            from.may_everywhere(Right::Read)
                && from.may_everywhere(Right::Audit)
                && to.may(Right::Administer),
            "to mirror everything takes a token that may read and audit everywhere, and an admin's at the copy"
        );
        Ok(())
    }

    async fn buckets(&self) -> Result<Vec<BucketSummary>> {
        self.from.get("/v1/buckets").await.context("the original")
    }

    async fn copy_access(&self, so_far: &mut AccessSoFar) -> Result<()> {
        const PATH: &str = "/v1/mirror/access";
        let parcels: Vec<Parcel> = self.from.get(PATH).await.context("the original's tokens")?;
        so_far.taken.retain(|it| parcels.contains(it));
        for parcel in parcels {
            if so_far.taken.contains(&parcel) {
                continue;
            }
            let Taken { changes, left_out, .. } =
                self.to.post(PATH, &parcel).await.context("the copy's tokens")?;
            self.meters.changes.inc_by(changes);
            so_far.taken.extend(left_out.is_empty().then_some(parcel));
            for why in left_out.into_iter().filter(|it| so_far.said.insert(it.clone())) {
                eprintln!("Not copied: {}.", printable(why));
            }
        }
        Ok(())
    }

    /// Fails on a conflict. It says each of the other differences once.
    fn report(bucket: &Bucket, taken: Taken, said: &mut HashSet<String>) -> Result<()> {
        for note in taken.notes.into_iter().filter(|it| said.insert(it.clone())) {
            eprintln!("{}: {}", bucket.url(""), printable(note));
        }
        ensure!(taken.left_out.is_empty(), printable(taken.left_out.join("; ")));
        Ok(())
    }

    fn mirror<'a>(&'a self, bucket: &'a Bucket, meters: &'a Meters) -> Mirror<'a> {
        let Everything { passes_deletions, overwrites, follow, ref window, output, .. } = *self;
        let sites = Sites {
            from: self.from.clone(),
            to: self.to.clone(),
            bucket,
            prefix: "",
            is_everything: true,
        };
        Mirror { sites, passes_deletions, overwrites, follow, window, meters, output }
    }

    /// A bucket that fails holds up no other. A file may move to one that has had its turn, so they all get
    /// another, which takes only their events. So it goes on while a bucket is new, or a key waits for another.
    pub async fn once(&self) -> Result<()> {
        self.check_tokens().await?;
        let mut failures = Failures::default();
        failures.note(self.copy_access(&mut AccessSoFar::default()).await);
        let (mut places, mut known) = (BTreeMap::<String, Option<Place>>::new(), HashSet::new());
        for nth in 1..=MOST_PASSES {
            let listed =
                HashSet::<String>::from_iter(self.buckets().await?.into_iter().map(|it| it.name));
            places.retain(|name, _| listed.contains(name));
            places.extend(
                listed.into_iter().filter(|it| known.insert(it.clone())).map(|it| (it, None)),
            );
            let mut is_last = places.values().all(Option::is_some);
            let pass = async |(name, mut place)| {
                let (bucket, mut failures) = (Bucket { name }, Failures::default());
                let outcome =
                    self.pass(&bucket, &mut place, nth < MOST_PASSES, &mut failures).await;
                let place = failures.note(outcome.with_context(|| bucket.url(""))).and(place);
                (bucket.name, place, failures.into_result())
            };
            let mut passes =
                futures::stream::iter(mem::take(&mut places)).map(pass).buffer_unordered(AT_ONCE);
            while let Some((name, place, outcome)) = passes.next().await {
                failures.note(outcome);
                is_last &= !place.as_ref().is_some_and(Place::has_deferred_keys);
                places.extend(place.map(|it| (name, Some(it))));
            }
            if is_last {
                break;
            }
        }
        failures.into_result()
    }

    async fn pass(
        &self,
        bucket: &Bucket,
        place: &mut Option<Place>,
        has_more_passes: bool,
        failures: &mut Failures,
    ) -> Result<()> {
        let mirror = self.mirror(bucket, self.meters);
        if place.is_none() {
            let taken = copy_settings(&mirror.sites, self.overwrites, self.meters).await?;
            failures.note(
                Self::report(bucket, taken, &mut HashSet::new()).with_context(|| bucket.url("")),
            );
        }
        while mirror.round(place, has_more_passes, failures).await? {}
        Ok(())
    }

    pub async fn keep_following(&self) -> Result<()> {
        let mut troubles = Troubles::default();
        while let Err(error) = self.check_tokens().await {
            ensure!(may_pass(&error), error);
            troubles.report(Err(error));
            sleep(POLL_EVERY).await;
        }
        let all = RefCell::new(BTreeMap::<String, Rc<Followed>>::new());
        let (turns, looked_at) = (Semaphore::new(AT_ONCE), Cell::new(None));
        let (found, mut new) = tokio::sync::mpsc::unbounded_channel();
        let look = async {
            let mut so_far = AccessSoFar::default();
            loop {
                let began = uptime();
                let access = self.copy_access(&mut so_far).await;
                let listed = self.buckets().await.map(|listed| {
                    let names = HashSet::<String>::from_iter(listed.into_iter().map(|it| it.name));
                    let mut all = all.borrow_mut();
                    all.iter().for_each(|(name, it)| it.is_listed.set(names.contains(name)));
                    for name in Vec::from_iter(names.into_iter().filter(|it| !all.contains_key(it)))
                    {
                        let own = Rc::new(Followed {
                            meters: self.meters.for_part(),
                            is_listed: true.into(),
                            has_own_settings: false.into(),
                        });
                        all.insert(name.clone(), own.clone());
                        found.send((name, own)).ok();
                    }
                });
                if troubles.report(access.and(listed)) {
                    looked_at.set(Some(began));
                }
                sleep(LOOK_EVERY).await;
            }
        };
        let (mut following, mut ticks) = (FuturesUnordered::new(), interval(POLL_EVERY / 4));
        let (mut look, mut agreed_at) = (std::pin::pin!(look), None);
        loop {
            tokio::select! {
                () = &mut look => {}
                Some((name, own)) = new.recv() => following.push(self.follow(name, own, &all, &turns)),
                Some(()) = following.next() => {}
                _ = ticks.tick() => {
                    let all = all.borrow();
                    let agree = all.values().all(|it| !it.has_own_settings.get());
                    agreed_at = if agree { looked_at.get() } else { agreed_at };
                    self.meters.sum_up(agreed_at, all.values().map(|it| &it.meters))
                }
            }
        }
    }

    /// Until the original no longer has the bucket. The copy's stays.
    async fn follow(
        &self,
        name: String,
        own: Rc<Followed>,
        all: &RefCell<BTreeMap<String, Rc<Followed>>>,
        turns: &Semaphore,
    ) {
        let (bucket, mut troubles) = (Bucket { name }, Troubles::default());
        let mirror = self.mirror(&bucket, &own.meters);
        let (mut place, mut settings_due) = (None, Instant::now());
        let (mut said, mut conflicts) = (HashSet::new(), Troubles::default());
        while own.is_listed.get() {
            let round = async {
                let _turn = turns.acquire().await;
                if settings_due <= Instant::now() {
                    let taken = copy_settings(&mirror.sites, false, self.meters).await?;
                    let outcome = Self::report(&bucket, taken, &mut said);
                    own.has_own_settings
                        .set(!conflicts.report(outcome.with_context(|| bucket.url(""))));
                    settings_due = Instant::now() + LOOK_EVERY;
                }
                mirror.round(&mut place, false, &mut Failures::default()).await
            };
            let outcome = round.await.with_context(|| bucket.url(""));
            let has_more = matches!(outcome, Ok(true));
            troubles.report(outcome.map(drop));
            if !has_more {
                let pause = PAUSE_FOR_EACH * all.borrow().len() as u32;
                sleep(pause.max(POLL_EVERY)).await;
            }
        }
        all.borrow_mut().remove(&bucket.name);
    }
}
