//! Tying a request to its token, so that it can do nothing once that is revoked or expires.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use protocol::{
    Access, Cause, Grant, RESTORED, Revocations, Right, TokenHash, catalog::CatalogError,
    fixity::Date, to_coordinator::View, to_node::GetRevocations,
};
use rand::seq::IteratorRandom;
use telemetry::RequestContext;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout, timeout_at},
};
use wire::Ticket;

use crate::{Client, Error, Result, SILENT_AFTER};

/// How long a revoked token's connection stays open, for its request to be told why.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// A coordinator confirms the view every 2 s.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);

/// How many nodes are then asked each second, and others each time.
const NODES_ASKED: usize = 8;

/// A ledger that has gone back may lack a revocation that this gateway has never seen, because it had yet
/// to start, or was cut off. Some requests hear no node, so it checks the ledger once for them.
#[derive(Default)]
pub(crate) struct LedgerCheck {
    first_try: OnceCell<()>,
    has_passed: AtomicBool,
    has_failed: AtomicBool,
    /// Too few nodes answer for it to pass, but the ledger has the marks of all that do.
    has_heard_all: AtomicBool,
}

impl Client {
    /// Before a token is taken. It waits only once, and for a moment, since `status` and an operator's
    /// commands must work with every node down.
    pub(crate) async fn await_check_of_ledger(&self) -> Result<()> {
        let LedgerCheck { first_try, has_failed, .. } = &self.ledger_check;
        first_try
            .get_or_init(|| timeout(SILENT_AFTER, self.try_check_of_ledger()).map(drop).boxed())
            .await;
        match has_failed.load(Relaxed) {
            true => Err(Error::unavailable(Cause::Coordinator, RESTORED)),
            false => Ok(()),
        }
    }

    /// Before a token gives a command. Those must work with too few nodes for the check to pass, but any
    /// one node that answers may show that the ledger has lost a revocation.
    pub async fn check_ledger_for_command(&self) -> Result<()> {
        let LedgerCheck { has_passed, has_heard_all, .. } = &self.ledger_check;
        match has_passed.load(Relaxed) || has_heard_all.load(Relaxed) {
            true => Ok(()),
            false => self.hear_all().await,
        }
    }

    async fn hear_all(&self) -> Result<()> {
        let checked = self.check_marks_of_whoever_answers().await;
        self.ledger_check.has_heard_all.store(checked.is_ok(), Relaxed);
        checked
    }

    pub(crate) async fn keep_trying_check_of_ledger(&self) {
        let forget = async {
            loop {
                sleep(SILENT_AFTER).await;
                _ = self.forget_unconfirmed_revocations().await;
            }
        };
        tokio::join!(self.check_ledger_until_it_passes(), forget);
    }

    async fn check_ledger_until_it_passes(&self) {
        let LedgerCheck { first_try, has_passed, has_heard_all, .. } = &self.ledger_check;
        loop {
            let began = Instant::now();
            sleep(SILENT_AFTER).await;
            let is_cut_off = self.view_confirmed.lock().elapsed() > CUT_OFF_AFTER;
            // It may have been paused, and have had a view again since.
            if is_cut_off || began.elapsed() > CUT_OFF_AFTER {
                has_passed.store(false, Relaxed);
                has_heard_all.store(false, Relaxed);
            } else if first_try.initialized() && !has_passed.load(Relaxed) {
                self.try_check_of_ledger().await;
                // So commands needn't each wait for the nodes that are away.
                if !has_passed.load(Relaxed) {
                    _ = self.hear_all().await;
                }
            }
        }
    }

    /// The nodes have a mark of each revocation that was confirmed. So a ledger that has all their marks
    /// has lost only others, whose commands failed, and which no other gateway need have seen.
    async fn forget_unconfirmed_revocations(&self) -> Result<()> {
        if self.lost_revocations.read().is_empty() {
            return Ok(());
        }
        let checked = self.view()?.access;
        self.check_no_edit_is_lost().await?;
        // The ledger may have passed only by catching up.
        self.refresh_view().await?;
        if let Some(view) = &*self.view.borrow()
            && view.access == checked
        {
            self.lost_revocations.write().clear();
        }
        Ok(())
    }

    async fn try_check_of_ledger(&self) {
        let LedgerCheck { has_passed, has_failed, .. } = &self.ledger_check;
        let is_new = self.view().is_ok_and(|it| it.fleet.founded().is_none());
        match if is_new { Ok(()) } else { self.check_tokens().await } {
            Ok(()) => {
                has_passed.store(true, Relaxed);
                has_failed.store(false, Relaxed);
            }
            // One that has served since before the ledger went back goes on with what it remembers.
            Err(Error::Unavailable(_, why))
                if why == RESTORED && !self.ledger_check.first_try.initialized() =>
            {
                has_failed.store(true, Relaxed)
            }
            Err(_) => {}
        }
    }

    /// Reads go on without a coordinator, so a revocation needs another way here. A view can't be
    /// made to expire instead: reads must outlast any outage of the ledger.
    pub(crate) async fn hear_revocations_from_nodes(&self) {
        loop {
            sleep(SILENT_AFTER).await;
            let is_cut_off = self.view_confirmed.lock().elapsed() > CUT_OFF_AFTER;
            let (true, Ok(View { fleet, access, .. })) = (is_cut_off, self.view()) else {
                continue;
            };
            let call = &GetRevocations { known: access.revocations().digest() };
            // Those that were dead in the view may be back.
            let peers = fleet.members.iter().map(|it| self.reading.member(it));
            let peers = peers.filter(|peer| !peer.is_down()).sample(&mut rand::rng(), NODES_ASKED);
            let ask =
                |peer: wire::Peer| async move { timeout(SILENT_AFTER, peer.call(call)).await };
            let mut answers = FuturesUnordered::from_iter(peers.into_iter().map(ask));
            while let Some(answer) = answers.next().await {
                if let Ok(Ok(Some(revocations))) = answer
                    && revocations.is_genuine(&self.seal_keys, fleet.cluster)
                {
                    self.note_revocations(&revocations);
                }
            }
        }
    }

    fn note_revocations(&self, revocations: &Revocations) {
        self.view.send_if_modified(|view| {
            let Some(view) = view else { return false };
            view.access.after(revocations).map(|access| view.access = Arc::new(access)).is_some()
        });
    }

    /// The current request has shown this token. Its edits and its connection last only as long.
    ///
    /// On a connection that gets no seat only an admin is served, who may have come to revoke a token.
    pub fn authenticate(
        &self,
        token: TokenHash,
        grant: &Grant,
        connection: Option<&Ticket>,
    ) -> Result<()> {
        if self.time_left(grant.expires) == Some(Duration::ZERO) {
            return Err(CatalogError::Revoked.into());
        }
        if self.lost_revocations.read().contains(&token) {
            return Err(CatalogError::Revoked.into());
        }
        if let Some(request) = RequestContext::current() {
            request.set_token_name(&grant.name);
            // A token that is refused here is not the request's, so nothing takes that for a right just lost.
            self.check_way_in(grant, &request)?;
            request.set_token(token);
            if let Some((end, grounds)) =
                grant.expires.zip(self.view()?.access.grounds_of_session(grant))
            {
                request.set_session(end, grounds);
            }
        }
        self.check_rights_are_known(token)?;
        self.token_uses.note(token);
        // An operator may have come to bring the nodes back. Edits also pass `confirm_expiry`.
        if grant.expires.is_some() && !grant.may(Right::Operate) {
            self.dates().check_compared_for_read()?;
        }
        if let Some(connection) = connection {
            let revoked = self.revocation_of(token);
            connection.authenticate_until(token, async {
                revoked.await;
                sleep(LAST_WORDS).await;
            });
            if !connection.is_authenticated() && !grant.may(Right::Administer) {
                return Err(Error::too_many_connections());
            }
        }
        Ok(())
    }

    /// The limits on where a request may come from, and on links.
    fn check_way_in(&self, grant: &Grant, request: &RequestContext) -> Result<()> {
        let access = self.view()?.access;
        let is_revoked = |it| access.has_revoked(it) || self.lost_revocations.read().contains(&it);
        Ok(request.credentials().check(grant, request.source().address, is_revoked)?)
    }

    /// Nodes tell only that a revision has been revoked. What has taken its place may be nearly as much,
    /// so the token is sent on to another gateway. So it is if the ledger has lost that revocation.
    fn check_rights_are_known(&self, token: TokenHash) -> Result<()> {
        let (access, lost) = (self.view()?.access, self.lost_revocations.read());
        let is_cut_off = self.view_confirmed.lock().elapsed() > CUT_OFF_AFTER;
        let is_unknown = |it| lost.contains(&it) || is_cut_off && access.has_revoked(it);
        if (is_cut_off || !lost.is_empty()) && access.revisions_of(token).any(is_unknown) {
            let why =
                "the token has lost a right, and this gateway can't learn which from the ledger";
            return Err(Error::unavailable(Cause::Coordinator, why));
        }
        Ok(())
    }

    /// By the latest that the date may be, so that no one clock keeps a token alive.
    fn time_left(&self, expires: Option<Date>) -> Option<Duration> {
        expires.map(|it| time_until(it, self.dates().latest()))
    }

    fn time_left_of(&self, token: TokenHash) -> Option<Duration> {
        let expires = self.view.borrow().as_ref()?.access.expiry_of(token);
        self.time_left(expires.or_else(|| RequestContext::current()?.session_end()))
    }

    /// Ends once this token has expired, or the view no longer has it.
    pub fn revocation_of(&self, token: TokenHash) -> impl Future<Output = ()> + use<> {
        self.end_of(token, None, |_| true)
    }

    /// The same, or once the token has lost a right that this request needs.
    pub fn end_of_rights(
        &self,
        token: TokenHash,
        request: RequestContext,
    ) -> impl Future<Output = ()> + use<> {
        self.end_of(token, request.session_end(), move |access| allows(access, token, &request))
    }

    fn end_of<F: Fn(&Access) -> bool>(
        &self,
        token: TokenHash,
        session_end: Option<Date>,
        is_allowed: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (mut views, began, date) =
            (self.view.subscribe(), Instant::now(), self.dates().latest());
        async move {
            let mut seen = None::<Arc<Access>>;
            loop {
                // An edit may have moved the expiry.
                let expires = seen.as_ref().and_then(|it| it.expiry_of(token)).or(session_end);
                let expiry = expires.and_then(|it| began.checked_add(time_until(it, date)));
                let is_news =
                    |it: &View| seen.as_ref().is_none_or(|seen| !Arc::ptr_eq(seen, &it.access));
                let news = views.wait_for(|view| view.as_ref().is_some_and(is_news));
                let news = news.map(|view| Some(view.ok()?.as_ref()?.access.clone()));
                seen = match expiry {
                    Some(expiry) => timeout_at(expiry, news).await.unwrap_or_default(),
                    None => news.await,
                };
                if !seen.as_ref().is_some_and(|it| it.has(token) && is_allowed(it)) {
                    return;
                }
            }
        }
    }

    /// Whether the request's token has been edited, and no longer has a right that the request needs.
    pub fn has_lost_a_right(&self, request: &RequestContext) -> bool {
        let access = self.view().map(|it| it.access);
        request.token().zip(access.ok()).is_some_and(|(token, it)| !allows(&it, token, request))
    }

    pub fn is_revoked(&self, token: TokenHash) -> bool {
        let is_unknown = lacks(&self.view.borrow(), token);
        let request = RequestContext::current().zip(self.view().ok());
        let has_ended = request.is_some_and(|(request, view)| {
            request.credentials().has_lost_session(|it| view.access.has_revoked(it))
        });
        is_unknown || has_ended || self.time_left_of(token) == Some(Duration::ZERO)
    }

    /// A token may get in though the date has not been compared, but not to edit the catalog.
    pub(crate) async fn confirm_expiry(&self) -> Result<()> {
        let Some(token) =
            RequestContext::current_token().filter(|&it| self.time_left_of(it).is_some())
        else {
            return Ok(());
        };
        self.hear_dates().await;
        self.dates().check_compared()?;
        if self.is_revoked(token) { Err(CatalogError::Revoked.into()) } else { Ok(()) }
    }

    /// The ledger's view, or the last that it gave if it is away.
    pub async fn recent_view(&self) -> Result<View> {
        timeout(SILENT_AFTER, self.refresh_view()).await.ok();
        self.view()
    }

    /// Asks the ledger whether the current request's token still stands. An edit needs no such call.
    pub async fn confirm_token(&self) -> Result<()> {
        self.refresh_view().await?;
        match RequestContext::current_token().is_some_and(|token| self.is_revoked(token)) {
            true => Err(CatalogError::Revoked.into()),
            false if RequestContext::current().is_some_and(|it| self.has_lost_a_right(&it)) => {
                Err(CatalogError::Forbidden.into())
            }
            false => Ok(()),
        }
    }
}

impl Error {
    pub fn too_many_connections() -> Error {
        Error::unavailable(Cause::Overload, "the gateway has too many connections")
    }
}

fn time_until(end: Date, now: std::time::SystemTime) -> Duration {
    Duration::from_millis(end.0.saturating_sub(Date::from(now).0))
}

fn allows(access: &Access, token: TokenHash, request: &RequestContext) -> bool {
    let Some(grant) = access.grant_of(token) else { return false };
    let (credentials, address) = (request.credentials(), request.source().address);
    request.is_allowed_by(&grant)
        && credentials.check(&grant, address, |it| access.has_revoked(it)).is_ok()
}

fn lacks(view: &Option<View>, token: TokenHash) -> bool {
    view.as_ref().is_some_and(|view| !view.access.has(token))
}
