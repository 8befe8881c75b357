//! Searching and following the record of who did what.

use std::{collections::BTreeMap, time::Duration};

use axum::{extract::Query, http::StatusCode};
use protocol::{
    EventCursor, Grant, Right,
    catalog::{Bucket, ListBuckets},
    events::{Event, EventKind, EventPage, FoundEvents, ListEvents, ListedEvent},
    fixity::Date,
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{Answer, Gateway, auth::Observer, json::Json, problem::Problem};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// An event's `cursor`, or a page's `next`.
    after: Option<EventCursor>,
    /// Begin this long ago.
    since_seconds: Option<u64>,
    /// A token's name.
    by: Option<String>,
    bucket: Option<String>,
    /// Only the bucket's keys that begin with this.
    prefix: Option<String>,
}

/// List who wrote, deleted, granted or ordered what
///
/// The events are in the order in which they took effect. A page may be empty, and yet have more
/// after it. To follow them, keep asking with `after` set to the last page's `next`.
#[utoipa::path(get, path = "/v1/events", params(Which), responses((status = 200, body = EventPage)))]
pub async fn events(
    observer: Observer,
    Query(Which { after, since_seconds, by, bucket, prefix }): Query<Which>,
) -> Answer<EventPage> {
    if prefix.is_some() && bucket.is_none() {
        return Err(Problem::new(StatusCode::BAD_REQUEST, "prefix goes with bucket"));
    }
    let under = bucket.map(|bucket| (bucket, prefix.unwrap_or_default()));
    let gateway = match &under {
        Some((bucket, prefix)) => observer.for_keys(bucket, prefix)?,
        None => observer.any_scope(),
    };
    let (now, within) = (Date::from(gateway.client.date()), since_seconds.map(Duration::from_secs));
    let list = ListEvents { after, within, by, under, now: Some(now) };
    let FoundEvents { events, next, has_more, .. } = gateway.client.events(&list).await?;
    let listed =
        |(cursor, event)| Some(ListedEvent { cursor, event: shown_to(&observer.grant, event)? });
    let mut events = events.into_iter().filter_map(listed).collect();
    drop_namesakes(gateway, &observer.grant, &mut events).await?;
    Ok(Json(EventPage { events, next, has_more, now }))
}

/// Before a scoped token was made, its name and those of its buckets may have been another project's.
/// Of that time it sees only the buckets that there are now. Of its own time it misses nothing.
async fn drop_namesakes(
    gateway: &Gateway,
    grant: &Grant,
    events: &mut Vec<ListedEvent>,
) -> client::Result<()> {
    let is_of_its_time = |it: &ListedEvent| {
        let last = if it.event.bucket.is_some() { grant.scoped_after() } else { grant.made_after };
        last.is_some_and(|last| it.cursor > last)
    };
    if grant.may_everywhere(Right::List)
        || !grant.may(Right::List)
        || events.iter().all(is_of_its_time)
    {
        return Ok(());
    }
    let buckets: Vec<Bucket> = gateway.client.ask(&ListBuckets).await?;
    let created =
        BTreeMap::from_iter(buckets.into_iter().map(|it| (Some(it.name), Some(it.created.into()))));
    events.retain(|it| {
        // Only an operator is shown a command, and it has no namesake.
        is_of_its_time(it)
            || it.event.what == EventKind::Command
            || created.get(&it.event.bucket) == Some(&it.event.bucket_created)
    });
    Ok(())
}

fn shown_to(grant: &Grant, event: Event) -> Option<Event> {
    use EventKind::*;
    let [bucket, key] = [&event.bucket, &event.key].map(|it| it.as_deref().unwrap_or_default());
    let is_auditor = grant.may_everywhere(Right::Audit);
    let (is_shown, is_audited) = match event.what {
        Put | EarlierPut | Delete | Undelete | DeleteVersion | Tag | Lock => {
            [Right::List, Right::Audit].map(|it| grant.covers(it, bucket, key)).into()
        }
        CreateBucket | DeleteBucket | ConfigureBucket => {
            [Right::List, Right::Audit].map(|it| grant.sees(it, bucket)).into()
        }
        Hold | DropHold => {
            let is_own = event.holder.as_ref().or(event.by.as_ref()) == Some(&grant.name);
            (grant.may_everywhere(Right::List) || is_own && grant.may(Right::List), is_auditor)
        }
        Command => (grant.may(Right::Operate) || is_auditor, is_auditor),
        Grant | Revoke => (is_auditor, is_auditor),
    };
    is_shown.then(|| Event { address: event.address.filter(|_| is_audited), ..event })
}
