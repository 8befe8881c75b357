//! The stripes that one request has cut, each on its way from the gateway's memory to the ledger.

use std::sync::Arc;

use protocol::{Cause, CertifiedStripe, ClusterVersion, StripeId, to_coordinator::Certify};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::{Client, Error, Result, deliver::Delivery};

/// Dropping it abandons those that are not certified.
pub struct Saving {
    client: Arc<Client>,
    state: watch::Sender<State>,
    tasks: Vec<AbortOnDropHandle<()>>,
}

#[derive(Default)]
struct State {
    /// As of each one's last quorum, with the acknowledgements until it is certified.
    stripes: Vec<Option<(CertifiedStripe, Option<Arc<Certify>>)>>,
    /// How many have yet to get their first quorum, and how many have none that counts.
    unsent: usize,
    without_quorum: usize,
    uncertified: usize,
    failure: Option<Error>,
}

/// What a commit or a part needs to know of a request's stripes.
pub struct Saved {
    pub stripes: Vec<CertifiedStripe>,
    /// Those of them that the same call must have certified.
    pub uncertified: Vec<Arc<Certify>>,
}

impl Saved {
    pub fn ids(&self) -> Vec<StripeId> {
        self.stripes.iter().map(|it| it.stripe.id).collect()
    }
}

impl Saving {
    pub fn new(client: &Arc<Client>) -> Saving {
        Saving { client: client.clone(), state: Default::default(), tasks: vec![] }
    }

    /// Has the next stripe sent and certified.
    pub fn begin(
        &mut self,
        delivery: impl Future<Output = Result<Delivery>> + Send + 'static,
        ends_request: bool,
    ) {
        self.state.send_modify(|it| it.stripes.push(None));
        self.spawn(self.len() - 1, delivery, ends_request);
    }

    /// Has a copy take the place of a stripe that is certified. The commit drops the original.
    pub fn replace(&mut self, nth: usize, copy: Delivery) {
        self.spawn(nth, async { Ok(copy) }, false);
    }

    fn spawn(
        &mut self,
        nth: usize,
        delivery: impl Future<Output = Result<Delivery>> + Send + 'static,
        ends_request: bool,
    ) {
        let (client, state) = (self.client.clone(), self.state.clone());
        state.send_modify(|it| {
            it.unsent += 1;
            it.without_quorum += 1;
            it.uncertified += 1;
        });
        self.tasks.retain(|it| !it.is_finished());
        self.tasks.push(AbortOnDropHandle::new(host::spawn(async move {
            // Nobody waits for ever for a task that has panicked.
            let mut failure = scopeguard::guard(Some(interrupted()), |why| {
                state.send_modify(|it| it.failure = it.failure.take().or(why))
            });
            let save = async { save(&client, delivery.await?, ends_request, &state, nth).await };
            *failure = save.await.err();
        })));
    }

    fn len(&self) -> usize {
        self.state.borrow().stripes.len()
    }

    /// How many are still in the memory in which they were cut.
    pub fn unsent(&self) -> usize {
        self.state.borrow().unsent
    }

    pub fn check(&self) -> Result<()> {
        self.state.borrow().failure.clone().map_or(Ok(()), Err)
    }

    pub async fn wait_until_unsent(&self, most: usize) -> Result<()> {
        self.wait_until(|it| it.unsent <= most, |_| ()).await
    }

    /// Waits until each has a quorum, but not for the ledger.
    pub async fn stored(&self) -> Result<Saved> {
        self.saved(usize::MAX).await
    }

    /// The same, and until one call can certify all that are left.
    pub async fn ready(&self) -> Result<Saved> {
        let may_carry = self.client.has_version(ClusterVersion::V13)?;
        self.saved(if may_carry { Certify::MOST_AT_ONCE } else { 0 }).await
    }

    /// The same, and until all are certified.
    pub async fn certified(&self) -> Result<Saved> {
        self.saved(0).await
    }

    async fn saved(&self, most_uncertified: usize) -> Result<Saved> {
        let saved = |state: &State| {
            let stripes = || state.stripes.iter().flatten();
            Saved {
                stripes: stripes().map(|(stripe, _)| *stripe).collect(),
                uncertified: stripes().filter_map(|(_, acks)| acks.clone()).collect(),
            }
        };
        if self.wait_until(|it| it.without_quorum == 0, |it| it.uncertified).await?
            > most_uncertified
        {
            self.client.certifier.hurry();
        }
        self.wait_until(|it| it.without_quorum == 0 && it.uncertified <= most_uncertified, saved)
            .await
    }

    async fn wait_until<T>(
        &self,
        is_so: impl Fn(&State) -> bool,
        look: impl FnOnce(&State) -> T,
    ) -> Result<T> {
        let mut state = self.state.subscribe();
        let state = state.wait_for(|it| it.failure.is_some() || is_so(it)).await;
        let state = state.expect("it has a sender");
        state.failure.clone().map_or_else(|| Ok(look(&state)), Err)
    }
}

fn interrupted() -> Error {
    Error::unavailable(Cause::Other, "saving a stripe was interrupted")
}

/// The delivery has the stripe's ticket, so the extent stays open until this ends.
async fn save(
    client: &Client,
    mut delivery: Delivery,
    ends_request: bool,
    state: &watch::Sender<State>,
    nth: usize,
) -> Result<()> {
    let mut is_first = true;
    loop {
        let quorum = Arc::new(delivery.reach_quorum().await?);
        delivery.free_memory(ends_request);
        delivery.give_back_slot();
        let shards = quorum.acks.iter().map(|ack| ack.shards.len() as u16).sum();
        let stripe = CertifiedStripe { stripe: quorum.stripe, epoch: quorum.epoch, shards };
        // It is in line before anybody can see it, and so have it hurried.
        let verdict = client.certify(quorum.clone(), !is_first)?;
        state.send_modify(|it| {
            it.stripes[nth] = Some((stripe, Some(quorum.clone())));
            it.unsent -= usize::from(is_first);
            it.without_quorum -= 1;
        });
        let Err(retry_reason) = verdict.await? else {
            client.session.note_certified(quorum.upload);
            state.send_modify(|it| {
                it.stripes[nth] = Some((stripe, None));
                it.uncertified -= 1;
            });
            return Ok(());
        };
        state.send_modify(|it| it.without_quorum += 1);
        delivery.recover_from(retry_reason).await?;
        is_first = false;
    }
}
