//! Making, changing and revoking tokens and groups.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use ledger::{Result, Txn};
use protocol::{
    EventCursor, RpcError,
    catalog::{Edit, Idempotent},
    links::RevokeLink,
    mirrored::{MirrorAccess, Mirrored},
    rights::{EditToken, GetUses, NoteUses, SetGroup, require_version_13},
    sign_on::{SetIssuer, SignIn},
    to_coordinator::{GrantToken, RevokeToken},
    usage::{Account, AccountKind, Usage},
};
use wire::Routes;

use crate::{
    Coordinator,
    catalog::Reply,
    idempotency::{Guard, answer},
};

pub fn routes(routes: Routes<Coordinator>) -> Routes<Coordinator> {
    routes
        .call(|me, call| me.obey(call, |txn, it| grant(txn, it).boxed()))
        .call(|me, call| me.obey(call, |txn, it| revoke(txn, it).boxed()))
        .call(|me, call| me.obey(call, |txn, it| edit_token(txn, it).boxed()))
        .call(|me, call| me.obey(call, |txn, it| set_group(txn, it).boxed()))
        .call(|me, call| me.obey(call, |txn, it| set_issuer(txn, it).boxed()))
        .call(|me, call| me.obey(call, |txn, it| sign_in(txn, it).boxed()))
        .call(|me, call| me.obey(call, |txn, it| revoke_link(txn, it).boxed()))
        .call(|me, call| me.obey(call, |txn, it| mirror_access(txn, it).boxed()))
        .call(Coordinator::note_uses)
        .call(async |me, GetUses {}| Ok(me.ledger.reader().token_uses().await?))
}

impl Coordinator {
    /// Applies a command idempotently. It assigns no slices, so it needn't wait for the rollback check.
    pub(crate) async fn obey<E: Edit>(
        self: Arc<Self>,
        call: Idempotent<E>,
        decide: fn(&mut Txn, E) -> BoxFuture<'_, Result<E::Outcome>>,
    ) -> Reply<E::Outcome> {
        let (guard, command) = (Guard::of(&call), call.1);
        let obeyed = self.ledger.transact(guard.prefetches(), move |txn| {
            guard
                .apply_once(txn, move |txn| {
                    forget_expired_if_full(txn);
                    decide(txn, command)
                })
                .boxed()
        });
        Ok(answer(obeyed.await)?)
    }

    async fn note_uses(self: Arc<Self>, NoteUses { uses }: NoteUses) -> Result<(), RpcError> {
        if uses.len() > NoteUses::MOST {
            return Err(RpcError::invalid("those are too many tokens for one transaction"));
        }
        let noted = self.ledger.decide(move |txn| {
            require_version_13(txn.fleet().version, "noting a token's use")?;
            txn.note_uses(&uses);
            Ok(())
        });
        Ok(noted.await?)
    }
}

/// Tokens that have expired must not keep the list full.
fn forget_expired_if_full(txn: &mut Txn) {
    if txn.access().check_room().is_err() {
        let now = txn.date().min(host::now());
        txn.access_mut().forget_expired(now.into());
    }
}

async fn last_event(txn: &mut Txn) -> Result<EventCursor> {
    Ok(EventCursor::end_of(txn.saved_and_newest_edit().await?.1))
}

async fn revoke(txn: &mut Txn, RevokeToken(name): RevokeToken) -> Result<()> {
    Ok(txn.access_mut().revoke(&name)?)
}

async fn revoke_link(txn: &mut Txn, RevokeLink { link }: RevokeLink) -> Result<()> {
    require_version_13(txn.fleet().version, "revoking a link")?;
    Ok(txn.access_mut().revoke_link(link)?)
}

async fn mirror_access(txn: &mut Txn, MirrorAccess { entries }: MirrorAccess) -> Result<()> {
    require_version_13(txn.fleet().version, "mirroring tokens")?;
    if entries.len() > MirrorAccess::MOST {
        return Err(RpcError::invalid("those are too many tokens for one transaction").into());
    }
    let revokes = entries.iter().any(|it| matches!(it, Mirrored::Revoked { .. }));
    txn.access().check_room_for(revokes)?;
    for entry in entries {
        // As with a token that is made here, nobody gets what an earlier one has left under its name.
        if let Mirrored::Token { token, grant, .. } = &entry
            && !txn.access().lists(*token)
            && txn.access().is_news_from_mirror(&entry) == Ok(true)
            && (txn.has_holds(&grant.name).await? || !txn.disown_multiparts(&grant.name).await?)
        {
            continue;
        }
        txn.access_mut().take_from_mirror(entry);
    }
    Ok(())
}

async fn edit_token(txn: &mut Txn, edit: EditToken) -> Result<()> {
    require_version_13(txn.fleet().version, "editing a token")?;
    let last = last_event(txn).await?;
    let token = txn.access().named(&edit.name)?;
    let newest_proof = txn.newest_proof(token).await?;
    txn.access_mut().edit_token(&edit, last)?;
    if !edit.change.remove_groups.is_empty() {
        txn.access_mut().outdate_proofs(token, newest_proof, edit.now);
    }
    Ok(())
}

async fn set_group(txn: &mut Txn, edit: SetGroup) -> Result<()> {
    require_version_13(txn.fleet().version, "a group")?;
    let last = last_event(txn).await?;
    Ok(txn.access_mut().set_group(&edit, last)?)
}

async fn set_issuer(txn: &mut Txn, edit: SetIssuer) -> Result<()> {
    require_version_13(txn.fleet().version, "sign-on")?;
    Ok(txn.access_mut().set_issuer(edit)?)
}

async fn sign_in(txn: &mut Txn, mut proof: SignIn) -> Result<()> {
    let person = txn.access().person_of(&proof)?;
    if !txn.access().is_news(person, &proof)
        || txn.newest_proof(person).await? > Some(proof.proved_at)
    {
        return Ok(());
    }
    if !txn.access().lists(person) {
        proof.name = free_name(txn, txn.access().names_for(person, &proof.name)).await?;
    }
    let last = last_event(txn).await?;
    Ok(txn.access_mut().sign_in(proof, last)?)
}

/// Nobody takes over what a token has left by choosing its name.
async fn free_name(txn: &mut Txn, names: Vec<String>) -> Result<String> {
    for name in names {
        // That refuses a name which the database can't store.
        let has_holds = match txn.has_holds(&name).await {
            Err(ledger::Error::Refused(RpcError::Invalid(_))) => continue,
            has_holds => has_holds?,
        };
        let account = Account { kind: AccountKind::Token, name };
        let is_unused = txn.usage(&account).await? == Usage::default()
            && txn.access().quota_of(&account).is_none();
        if !has_holds && is_unused && txn.disown_multiparts(&account.name).await? {
            return Ok(account.name);
        }
    }
    Err(RpcError::invalid("every name for that person is taken").into())
}

async fn grant(txn: &mut Txn, command: GrantToken) -> Result<()> {
    let GrantToken { token, mut grant, take_over_holds, now } = command;
    grant.check_known_at(txn.fleet().version)?;
    grant.limit_locks()?;
    if grant.is_limited_in_reach() {
        grant.made_after = Some(last_event(txn).await?);
    }
    // The view changes now in any case, and without this it could only grow.
    txn.access_mut().forget_expired(now.min(host::now().into()));
    let name = &grant.name;
    let is_free = txn.access().grants().all(|other| other.name != *name);
    // That also refuses a name which the database can't store.
    if is_free && txn.has_holds(name).await? && !take_over_holds {
        let why = format!(
            "an earlier token called {name} still holds blobs, which this one could delete; \
             choose another name, or give it those holds with --take-over-holds"
        );
        return Err(RpcError::Invalid(why).into());
    }
    if is_free && !take_over_holds && !txn.disown_multiparts(name).await? {
        let why = format!(
            "an earlier token called {name} has left many unfinished uploads; \
             choose another name, or give it those with --take-over-holds"
        );
        return Err(RpcError::Invalid(why).into());
    }
    Ok(txn.access_mut().grant(token, grant)?)
}
