//! The date, for each thing that needs one.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use protocol::{
    Cause, NodeId, TokenHash,
    catalog::{GetStamp, Order, Signed},
    clocks::{DISAGREE, ReportClocks, WrongClock, ms_ahead, shifted},
    fleet::Fleet,
    report::NewToken,
    rights::{EditToken, TokenChange},
    to_coordinator::GrantToken,
    to_node::GetFitness,
};
use telemetry::RequestContext;
use tokio::time::{Instant, sleep, timeout};
use wire::Peer;

use super::{
    date_vote::Outcome,
    wall_clocks::{Count, Reading},
};
use crate::{Client, Error, Result};

/// At 15 minutes every signed request is refused.
const MOST_SKEW_MS: i64 = 600_000;

/// A new lock or expiry may be out by this much.
const AGREED_WITHIN_MS: i64 = 60_000;

/// A signature has whole seconds, so a client's clock settles no smaller doubt.
const CLIENT_SETTLES_MS: i64 = 2000;

const ASK_COORDINATORS_EVERY: Duration = Duration::from_secs(1);

/// A link to a machine that stays silent for longer is about to count as down.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

/// A request that finds too few dates has this many machines asked.
const ASKED: usize = 9;

/// One moment, by the [vote](super::date_vote) of the cluster's clocks. Its dates differ only while
/// that has no clear outcome.
pub struct Dates {
    own: SystemTime,
    count: Arc<Count>,
}

impl Dates {
    fn at(&self, choose: impl FnOnce(Outcome) -> i64) -> SystemTime {
        shifted(self.own, choose(self.count.outcome))
    }

    fn doubt_ms(&self) -> i64 {
        self.count.outcome.latest - self.count.outcome.earliest
    }

    /// Whether the machines that have not voted could make no difference to one wrong clock.
    fn has_enough_votes(&self) -> bool {
        let wanted = if self.doubt_ms() < CLIENT_SETTLES_MS { 2 } else { 3 };
        self.count.machines >= wanted || self.count.unheard.is_empty()
    }

    /// Fails if all who have voted may be one machine of many.
    pub fn check_compared(&self) -> Result<()> {
        let why = "too few nodes have answered, so this gateway can't check the date";
        self.count.is_compared.then_some(()).ok_or_else(|| Error::unavailable(Cause::Nodes, why))
    }

    /// The same for a read with a token or a link. Reads go on with 2f shards down, when one machine may
    /// have all the nodes that are left, so any second clock will do.
    pub fn check_compared_for_read(&self) -> Result<()> {
        if self.count.has_second_clock { Ok(()) } else { self.check_compared() }
    }

    /// For whether a token or a link has expired, and for a signature's age.
    pub fn latest(&self) -> SystemTime {
        self.at(|it| it.latest)
    }

    /// For whether a lock has ended.
    pub fn earliest(&self) -> SystemTime {
        self.at(|it| it.earliest)
    }

    fn is_checked(&self) -> bool {
        self.count.machines > 0 && self.count.is_compared && self.has_enough_votes()
    }

    /// Dates a new token. The command also has the ledger forget those that have certainly expired.
    pub fn grant(
        &self,
        new: NewToken,
        token: TokenHash,
        take_over_holds: bool,
    ) -> Result<GrantToken> {
        let date = self.date_for_token(new.expires_in_seconds)?;
        // Forgetting can't be undone, and can wait for a second machine.
        let may_forget = self.is_checked() && self.count.is_certain;
        let now = if may_forget { self.earliest() } else { UNIX_EPOCH }.into();
        Ok(GrantToken { token, grant: new.grant(date.into()), take_over_holds, now })
    }

    pub fn edit_token(&self, name: String, change: TokenChange) -> Result<EditToken> {
        Ok(EditToken { now: self.date_for_token(change.expires_in_seconds)?.into(), name, change })
    }

    fn date_for_token(&self, expires_in_seconds: Option<u64>) -> Result<SystemTime> {
        if expires_in_seconds.is_some() && !self.count.is_compared {
            let why = "too few nodes are up to check the date, so only a token with no expiry can be made";
            return Err(Error::unavailable(Cause::Nodes, why));
        }
        if expires_in_seconds.is_some() { self.agreed() } else { Ok(self.likeliest()) }
    }

    /// Says how old a signature was when it came.
    pub fn weigh(&self, signed: Signed) -> Signed {
        let came = |now: SystemTime| now.checked_sub(signed.taken).unwrap_or(now);
        let age = came(self.latest()).duration_since(signed.date).unwrap_or_default();
        Signed { age, came: Some(came(self.at(|it| it.latest_by_most))), ..signed }
    }

    pub fn date_order(&self, order: Order) -> Order {
        Order {
            signed: order.signed.map(|it| self.weigh(it)),
            date: Some(self.likeliest()),
            earliest_date: Some(self.earliest()),
            clocks_disagree: self.agreed().is_err(),
            ..order
        }
    }

    /// In doubt, the side that the current request's client is on, if it shows that.
    fn by_client_or(&self, choose: impl FnOnce(Outcome) -> i64) -> SystemTime {
        let default = self.at(choose);
        let context = RequestContext::current().filter(|_| self.doubt_ms() >= CLIENT_SETTLES_MS);
        let Some(origin) = context.as_ref().and_then(|it| it.origin()) else { return default };
        let side_of = |date: Option<SystemTime>| {
            let given = date?.checked_add(origin.began.elapsed())?;
            let sides = [self.at(|it| it.likeliest), self.earliest(), self.latest()];
            sides.into_iter().min_by_key(|&it| ms_ahead(it, given).abs())
        };
        // A link may be days old, so it shows only that its date has come.
        side_of(origin.date)
            .or(side_of(origin.link_date).filter(|&it| it > default))
            .unwrap_or(default)
    }

    /// For events, removals, and all that is only shown.
    pub fn likeliest(&self) -> SystemTime {
        self.by_client_or(|it| it.likeliest)
    }

    /// For `Last-Modified`. A key's dates never go back, so the nodes alone put none forward.
    pub fn of_object(&self) -> SystemTime {
        self.by_client_or(|it| it.likeliest.min(it.without_nodes))
    }

    /// For dating a new lock or expiry.
    fn agreed(&self) -> Result<SystemTime> {
        let date = (self.doubt_ms() <= AGREED_WITHIN_MS).then(|| self.likeliest());
        date.ok_or_else(|| Error::unavailable(Cause::Other, DISAGREE))
    }
}

impl Client {
    pub fn dates(&self) -> Dates {
        let fleet = self.view.borrow().as_ref().map(|it| it.fleet.clone());
        let own = Reading::own();
        Dates { own: own.date, count: self.wall_clocks.lock().count(&own, fleet.as_deref()) }
    }

    /// The [likeliest](Dates::likeliest) date and time, even if this machine has them wrong.
    pub fn date(&self) -> SystemTime {
        self.dates().likeliest()
    }

    /// Fails if this machine's clock is outvoted, and by so much that S3 can't work.
    pub(crate) fn check_own_clock(&self) -> Result<()> {
        let Outcome { earliest, latest, .. } = self.dates().count.outcome;
        let skew = 0.clamp(earliest, latest).abs();
        if skew <= MOST_SKEW_MS {
            return Ok(());
        }
        let minutes = (skew + 30_000) / 60_000;
        let why =
            format!("this gateway's clock is {minutes} minutes out, which S3 can't work with");
        Err(Error::unavailable(Cause::Other, why))
    }

    /// For the `status` of a gateway with this name.
    pub fn warnings_of_clocks(&self, name: &str) -> Vec<String> {
        let dates = self.dates();
        let own = WrongClock::of("gateway", name, -dates.count.outcome.likeliest);
        let doubt = dates.agreed().is_err().then(|| {
            "Too few clocks agree to settle the date. Until they do, this gateway sets no lock or \
             expiry, and tokens and links expire by the later date."
                .into()
        });
        let wrong = [own.as_slice(), &dates.count.wrong].map(WrongClock::warning);
        wrong.into_iter().chain([doubt]).flatten().collect()
    }

    /// Asks for dates if too few machines have given theirs and more can, as just after a start.
    pub async fn hear_dates(&self) {
        let wanted = Instant::now();
        if self.dates().has_enough_votes() {
            return;
        }
        let ask = async {
            if let Ok(view) = self.view() {
                timeout(ANSWER_WITHIN, self.ask_unheard(&view.fleet)).await.ok();
            }
            Instant::now()
        };
        self.date_hearing.get_or_run(|ended| *ended > wanted, ask).await;
    }

    async fn ask_unheard(&self, fleet: &Fleet) {
        let (mut machines, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        for &node in &self.dates().count.unheard {
            if let Some(member) = fleet.members.get(node.index())
                && calls.len() < ASKED
                && !self.reading.member(member).is_down()
                && (machines.insert(self.wall_clocks.lock().machines.of_node(&member.profile))
                    || fleet.members.len() <= ASKED)
            {
                calls.push(self.ask_node(fleet, node).boxed());
            }
        }
        if calls.is_empty() {
            return;
        }
        for (address, peer) in self.coordinators().each() {
            calls
                .push(async move { self.ask_coordinator(&address, &peer).await.map(drop) }.boxed());
        }
        let is_settled = |it: Dates| it.has_enough_votes() && it.doubt_ms() < CLIENT_SETTLES_MS;
        while calls.next().await.is_some() && !is_settled(self.dates()) {}
    }

    async fn ask_node(&self, fleet: &Fleet, node: NodeId) -> Option<()> {
        let (member, asked) = (fleet.member(node), Instant::now());
        let call = GetFitness { cluster: fleet.cluster, node: member.profile.name.clone() };
        let peer = self.reading.member(member);
        let date = peer.call(&call).await.ok()?.date.into();
        self.wall_clocks.lock().machines.note_reached(&member.profile.address, peer.ip());
        self.wall_clocks.lock().note_node(node, Reading { date, call: asked..Instant::now() });
        Some(())
    }

    async fn ask_coordinator(&self, address: &str, peer: &Peer) -> Option<Reading> {
        let asked = Instant::now();
        let date = peer.call(&GetStamp { is_exact: false }).await.ok()?.date;
        let reading = Reading { date, call: asked..Instant::now() };
        self.wall_clocks.lock().machines.note_reached(address, peer.ip());
        self.wall_clocks.lock().note_coordinator(address, reading.clone());
        Some(reading)
    }

    /// Takes this machine's name and addresses, so that it has one vote under them all.
    pub fn note_own_hosts(&self, hosts: &[String]) {
        self.wall_clocks.lock().machines.note_own(hosts);
    }

    /// A gateway runs this, with its name. The nodes' dates come with the
    /// probes for [readiness](crate::readiness).
    pub async fn compare_clocks(&self, name: &str) {
        loop {
            let each = self.coordinators().each().into_iter().map(|(address, peer)| async move {
                timeout(ANSWER_WITHIN, self.compare_with(name, &address, &peer)).await
            });
            tokio::join!(join_all(each), sleep(ASK_COORDINATORS_EVERY));
        }
    }

    /// Tells a coordinator whether its clock or this machine's is wrong.
    async fn compare_with(&self, name: &str, address: &str, peer: &Peer) -> Option<()> {
        let reading = self.ask_coordinator(address, peer).await?;
        let dates = self.dates();
        let right = dates.count.outcome.likeliest;
        let ahead_ms = reading.ahead_of(&Reading::own()) - right;
        let gateway = WrongClock::of("gateway", name, -right);
        let is_news = gateway.is_some() || ahead_ms.abs() >= CLIENT_SETTLES_MS;
        let ahead_ms = if is_news { ahead_ms } else { 0 };
        if dates.is_checked() {
            peer.call(&ReportClocks { shown: reading.date, ahead_ms, gateway }).await.ok()?;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::date_vote::{Vote, Voter, count};

    fn at(seconds: i64) -> SystemTime {
        shifted(UNIX_EPOCH, seconds * 1000)
    }

    /// With nodes on three machines.
    fn dates(coordinator: i64, own: i64, nodes: i64) -> Dates {
        let vote = |voter, date| Vote { voter, is_elsewhere: false, ahead: (date - own) * 1000 };
        let mut votes = vec![vote(Voter::Nodes, nodes); 3];
        votes.push(vote(Voter::Coordinator(crate::time::machines::Machine::This), coordinator));
        let (outcome, unheard, wrong) = (count(votes), vec![], vec![]);
        let count = Count {
            own: Reading::own(),
            outcome,
            machines: 3,
            is_compared: true,
            is_certain: true,
            has_second_clock: true,
            unheard,
            wrong,
        };
        Dates { own: at(own), count: count.into() }
    }

    fn signed_at(seconds: i64) -> Signed {
        let none = Duration::ZERO;
        Signed { date: at(seconds), taken: none, signature: None, age: none, came: None }
    }

    #[test]
    fn neither_one_slow_machine_nor_slow_nodes_make_a_signature_seem_newer() {
        for dates in [dates(100, 100, 500), dates(500, 500, 100), dates(900, 500, 500)] {
            assert_eq!(dates.weigh(signed_at(100)).age, Duration::from_secs(400));
        }
    }

    #[test]
    fn gateways_share_a_date_though_one_is_on_a_coordinators_wrong_machine() {
        let came = |own| dates(900, own, 500).weigh(signed_at(100)).came;
        assert_eq!(came(900), came(500));
    }

    #[test]
    fn an_upload_that_shows_no_clock_gets_no_date_that_may_be_yet_to_come() {
        for dates in [dates(900, 900, 500), dates(500, 500, 900), dates(500, 100, 500)] {
            assert_eq!(dates.of_object(), at(500));
        }
    }

    #[test]
    fn a_doubt_of_seconds_refuses_no_lock() {
        assert_eq!(dates(560, 560, 500).agreed().unwrap(), at(500));
        assert!(dates(561, 561, 500).agreed().is_err());
    }
}
