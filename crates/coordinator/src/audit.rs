//! The audit log of operators' commands: who gave each, what it was, and how it ended.

use std::{fmt::Display, sync::Arc};

use protocol::{
    Call, Epoch, RpcError, TokenHash,
    catalog::{Answer, ChangeRetention, Idempotent},
    fsck::{CancelFsck, FsckScope, StartFsck},
    to_coordinator::{
        Advance, ChangeSetting, GrantToken, Maintain, OnBehalf, Operator, Retire, RevokeToken,
    },
};
use wire::Routes;

use crate::Coordinator;

/// A week's leavers fit in a line, and the whole fleet would not.
const NAMES_LOGGED: usize = 400;

pub fn routes(routes: Routes<Coordinator>) -> Routes<Coordinator> {
    let routes = route_with_token(routes, Coordinator::advance);
    let routes = route(routes, Coordinator::retire);
    let routes = route(routes, Coordinator::maintain);
    let routes = route(routes, Coordinator::change_setting);
    let routes = route(routes, Coordinator::grant_token);
    let routes = route(routes, Coordinator::revoke_token);
    let routes = route(routes, Coordinator::start_fsck);
    let routes = route(routes, Coordinator::cancel_fsck);
    route(routes, Coordinator::edit::<ChangeRetention>)
}

/// For an edit, which carries its token itself.
fn route<C, F>(
    routes: Routes<Coordinator>,
    apply_command: fn(Arc<Coordinator>, C) -> F,
) -> Routes<Coordinator>
where
    C: OperatorCommand,
    C::Reply: Outcome,
    F: Future<Output = Result<C::Reply, RpcError>> + Send + 'static,
{
    route_with_token(routes, move |this, call, _| apply_command(this, call))
}

/// A command comes from a gateway, on behalf of a token, or from a CLI that has the join secret.
fn route_with_token<C, F>(
    routes: Routes<Coordinator>,
    apply_command: impl Fn(Arc<Coordinator>, C, Option<TokenHash>) -> F + Copy + Send + Sync + 'static,
) -> Routes<Coordinator>
where
    C: OperatorCommand,
    C::Reply: Outcome,
    F: Future<Output = Result<C::Reply, RpcError>> + Send + 'static,
{
    let audited = move |this, by: Option<Operator>, call: C| async move {
        let command = call.describe();
        let reply = apply_command(this, call, by.as_ref().and_then(|by| by.hash)).await;
        let (by, request) = by.map(|by| (by.token, by.request)).unzip();
        let (by, request) = (by.as_deref().unwrap_or("the join secret"), request.flatten());
        // Two log statements, so that retries of a failed command can't use up the other's rate
        // limit.
        match reply.as_ref().map_or_else(|why| Err(why.to_string()), Outcome::check) {
            Ok(()) => tracing::info!(by, request, command, "carried out a command"),
            Err(why) => tracing::warn!(by, request, command, why, "a command failed"),
        }
        reply
    };
    routes
        .call(move |this, call: C| audited(this, None, call))
        .call(move |this, OnBehalf(by, call): OnBehalf<C>| audited(this, Some(by), call))
}

trait Outcome {
    fn check(&self) -> Result<(), String>;
}

impl Outcome for Epoch {
    fn check(&self) -> Result<(), String> {
        Ok(())
    }
}

impl<T> Outcome for Answer<T> {
    fn check(&self) -> Result<(), String> {
        self.as_ref().map(drop).map_err(ToString::to_string)
    }
}

trait OperatorCommand: Call {
    /// Much as it would be typed, and with no secret.
    fn describe(&self) -> String;
}

impl OperatorCommand for Advance {
    fn describe(&self) -> String {
        let from = option("--from", self.from);
        let (supersede, trust) = (self.supersede, self.trust_ledger);
        let flags = [flag("--supersede", supersede), flag("--trust-ledger", trust)].concat();
        let bound = option("--max-bound", self.max_bound_seconds.map(|it| format!("{it:?}s")));
        format!("epoch advance{from}{bound}{flags}{}", flag("--new-cluster", self.new_cluster))
    }
}

impl OperatorCommand for Idempotent<Retire> {
    fn describe(&self) -> String {
        format!("retire{} {}", flag("--undo", self.1.undo), list(&self.1.names))
    }
}

impl OperatorCommand for Idempotent<Maintain> {
    fn describe(&self) -> String {
        match self.1.seconds {
            0 => format!("maintenance --end {}", list(&self.1.names)),
            seconds => format!("maintenance --for {seconds}s {}", list(&self.1.names)),
        }
    }
}

impl OperatorCommand for Idempotent<ChangeSetting> {
    fn describe(&self) -> String {
        format!("settings {}", self.1.setting)
    }
}

impl OperatorCommand for Idempotent<GrantToken> {
    fn describe(&self) -> String {
        let GrantToken { grant, take_over_holds, .. } = &self.1;
        let role = format!("{:?}", grant.role).to_lowercase();
        let flag = if *take_over_holds { " --take-over-holds" } else { "" };
        format!("token create {} --role {role}{flag}", grant.name)
    }
}

impl OperatorCommand for Idempotent<RevokeToken> {
    fn describe(&self) -> String {
        format!("token revoke {}", self.1.0)
    }
}

impl OperatorCommand for Idempotent<ChangeRetention> {
    fn describe(&self) -> String {
        let time = |name, seconds: Option<u64>| option(name, seconds.map(|s| format!("{s}s")));
        let ChangeRetention { grace_seconds, abandon_seconds } = self.1;
        format!(
            "retention{}{}",
            time("--grace", grace_seconds),
            time("--abandon-after", abandon_seconds)
        )
    }
}

impl OperatorCommand for Idempotent<StartFsck> {
    fn describe(&self) -> String {
        match &self.1.scope {
            FsckScope::Everything => "fsck".into(),
            FsckScope::Prefix { bucket, prefix } => format!("fsck s3://{bucket}/{prefix}"),
            FsckScope::Blobs(ids) => format!("fsck of {} blobs", ids.len()),
            FsckScope::Nodes(names) => format!("fsck --nodes {}", list(names)),
        }
    }
}

impl OperatorCommand for Idempotent<CancelFsck> {
    fn describe(&self) -> String {
        format!("fsck --cancel {}", self.1.id)
    }
}

fn flag(name: &str, given: bool) -> String {
    if given { format!(" {name}") } else { String::new() }
}

fn option(name: &str, value: Option<impl Display>) -> String {
    value.map(|value| format!(" {name} {value}")).unwrap_or_default()
}

fn list(names: &[String]) -> String {
    match names.split_at_checked(NAMES_LOGGED) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(" "), rest.len()),
        _ => names.join(" "),
    }
}
