//! The one path by which buckets, names, holds and retention change, live and in a replay.
//!
//! An edit makes its checks, and then has its [`Outcome`] applied. That refuses nothing, and may be
//! repeated, since a rebuild replays rows that its backup already has. It also puts the outcome in
//! the record of edits, with its event, so no change can be left out of that.

use protocol::{
    ClusterVersion, CommitNumber, ContentId,
    catalog::{Attributes, Began, Clocks, Name, Note, Object, Version},
    edits::{Outcome, REBUILT},
};

use crate::{
    Prefetch, Result, Text, Txn, encode,
    objects::{REMEMBERED_FOR, has_versions},
    sql::sql,
    usage::Table,
    walk::{beyond, path},
};

impl Txn {
    pub(crate) async fn apply(&mut self, outcome: Outcome) -> Result<()> {
        let events = self.events_of(&outcome).await?;
        match &outcome {
            Outcome::BucketMade { bucket } => {
                self.db.write(sql!(
                    "INSERT INTO buckets VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET body = $2",
                    bucket.name.as_bytes(),
                    encode(bucket),
                ));
                self.drop_settings_of_earlier_buckets(bucket);
            }
            Outcome::BucketConfigured { bucket, setting, source } => {
                self.store_bucket_setting(bucket, setting);
                source.iter().for_each(|it| self.store_setting_source(bucket, setting.name(), it));
            }
            Outcome::BucketDeleted { name, removal } => {
                // In a replay, a name from later or from another history keeps its bucket.
                self.db.write(sql!(
                    concat!("DELETE FROM buckets WHERE name = $3 AND NOT ", has_versions!()),
                    path(name, ""),
                    beyond(&path(name, "")),
                    name.as_bytes(),
                ));
                removal.iter().for_each(|removal| self.hide_bucket(name, removal));
            }
            Outcome::Named { name, object, attributes, premise: _, removal }
            | Outcome::Locked { name, object, attributes, was: _, removal } => {
                let new = (Version::Object(object.clone()), attributes.clone());
                self.store_version(name, &new, removal.as_ref()).await?;
            }
            Outcome::Passed { name, object, attributes, removal } => {
                let value = (Version::Object(object.clone()), attributes.clone());
                self.hide(name, &value, removal.as_ref(), false).await?;
                // Its grace begins anew, so that the bytes outlast the hidden version.
                self.reprieve(object.blob);
                self.reconsider(object.blob);
            }
            Outcome::Unnamed { name, premise: _, removal, marker } => {
                self.remember_date(name).await?;
                match marker.map(|marker| (Version::Marker(marker), Attributes::default())) {
                    Some(marker) => self.store_version(name, &marker, removal.as_ref()).await?,
                    None => {
                        self.drop_null_version(name, None, removal.as_ref()).await?;
                        self.uncover(name, None).await?;
                    }
                }
            }
            Outcome::VersionRemoved { name, version, lock: _, removal } => {
                if let Some(old) = self.version_by_id(name, *version).await? {
                    self.remember_date(name).await?;
                    self.drop_version(name, &old, removal.as_ref()).await?;
                }
                if self.version(name, None).await?.is_some_and(|(it, _)| it.id() < *version) {
                    let effect = removal.as_ref().and_then(|it| it.effect.as_ref());
                    self.uncover(name, effect.and_then(|it| it.begins.clone())).await?;
                }
            }
            Outcome::Tagged { name, version, tags, provenance } => {
                if let Some((version, old)) = self.version_by_id(name, *version).await? {
                    let version = match version {
                        Version::Object(it) => it.with_provenance(*provenance).into(),
                        marker => marker,
                    };
                    let new = (version, Attributes { tags: tags.clone(), ..old });
                    self.store_version(name, &new, None).await?;
                    self.amend_hidden(name, &new);
                }
            }
            Outcome::Renewed { name, version, at, began_in } => {
                if let Some((Version::Object(mut object), attributes)) =
                    self.version_by_id(name, *version).await?
                {
                    if object.began_in < *began_in {
                        *object = object.with_began(Began::new(*began_in, None));
                    }
                    self.store_version(name, &(object.renewed(*at).into(), attributes), None)
                        .await?;
                }
            }
            Outcome::VersionForgotten { name, version, removed } => {
                self.forget_version(name, *version, *removed).await?
            }
            Outcome::Held { blob, holder, was_held: _, group } => {
                self.insert_hold(*blob, holder, group.clone()).await?;
                match holder == REBUILT {
                    true => self.end_grace(*blob),
                    false => self.reprieve(*blob),
                }
            }
            Outcome::Dropped { blob, holder } => {
                self.remove_holds(*blob, holder.as_deref()).await?;
                if holder.is_none() {
                    self.take_down(*blob);
                }
            }
            Outcome::HoldForgotten { blob, holder } => self.forget_hold(*blob, holder).await?,
            Outcome::Maintenance { nodes, until } => self.store_maintenance(nodes, *until).await?,
            Outcome::Purged { blob } => {
                self.note_as_deleted(*blob);
                if self.fleet().version < ClusterVersion::V13 {
                    return Ok(());
                }
            }
            Outcome::PieceSaved { piece } => self.store_piece(piece),
            Outcome::SnapshotTaken { snapshot } => self.store_snapshot(snapshot),
            // A scan finds the stripes for itself, and a catch-up has entered them beforehand.
            Outcome::Saved { .. } => {}
            Outcome::Retention { retention } => self.store_retention(*retention).await?,
            Outcome::Setting { setting } => {
                let now = self.now();
                self.fleet_mut().change_setting(*setting, now);
            }
            Outcome::Unchanged { .. } => {}
            Outcome::Called { id } => self.insert_call(*id),
            // The commit records whatever has changed in the tokens.
            Outcome::Granted { token, grant } => {
                self.access_mut().replay_grant(*token, grant.clone());
                return Ok(());
            }
            Outcome::GroupSet { name, group } => {
                self.access_mut().replay_group(name.clone(), group.clone());
                return Ok(());
            }
            Outcome::QuotaSet { account, quota } => {
                self.access_mut().replay_quota(account.clone(), *quota);
                return Ok(());
            }
            Outcome::IssuerSet { issuer } => {
                self.access_mut().replay_issuer(issuer.clone());
                return Ok(());
            }
            Outcome::Revoked { token } => {
                self.access_mut().replay_revocation(*token);
                return Ok(());
            }
        }
        if self.fleet().version >= ClusterVersion::V14 || !outcome.takes_version_14() {
            self.record(outcome);
        }
        events.into_iter().for_each(|event| self.record_event(event));
        Ok(())
    }

    /// For a put that is confirmed with the object that its key has. That object's days begin anew, and no
    /// upload that began earlier may replace it now.
    pub async fn count_as_sent_in(&mut self, name: &Name, began_in: CommitNumber) -> Result<()> {
        let Some((object, _)) = self.object(name).await? else { return Ok(()) };
        let at = Clocks { date: self.effect_date().into(), ledger: self.now() };
        self.apply(Outcome::Renewed { name: name.clone(), version: object.version(), at, began_in })
            .await
    }

    pub(crate) fn insert_object(&mut self, name: &Name, object: &Object, attributes: &Attributes) {
        let insert = sql!(
            "INSERT INTO objects VALUES ($1, $2, $3, $4)",
            path(&name.bucket, &name.key),
            object.blob.0,
            encode(object),
            encode(attributes),
        );
        let row = (encode(&(object, attributes)), 0);
        self.db.write_row(insert).amend(&Prefetch::object(name), |rows| rows.push(row));
        self.count_in(Table::Objects, &path(&name.bucket, &name.key), object);
        self.reprieve(object.blob);
    }

    pub(crate) async fn remove_object(&mut self, name: &Name) -> Result<()> {
        let Some((object, _)) = self.object(name).await? else { return Ok(()) };
        let delete = sql!("DELETE FROM objects WHERE path = $1", path(&name.bucket, &name.key));
        self.db.write_keys(delete).amend(&Prefetch::object(name), Vec::clear);
        self.count_out(Table::Objects, &path(&name.bucket, &name.key), &object);
        self.reconsider(object.blob);
        if let Some(upload) = object.multipart {
            self.note_for(REMEMBERED_FOR, Note::of_completed(upload, name), &object);
        }
        Ok(())
    }

    pub(crate) async fn remove_holds(&mut self, id: ContentId, holder: Option<&str>) -> Result<()> {
        let dropped = self.db.query::<(String,)>(sql!(
            "DELETE FROM holds WHERE blob = $1 AND holder = coalesce($2, holder) RETURNING holder",
            id.0,
            holder.map(Text::new).transpose()?,
        ));
        let dropped = dropped.await?;
        self.count_as_dropped(id, &dropped).await?;
        // A token that had no hold can't begin a blob's grace, even if nothing is known to refer to
        // the blob.
        if !dropped.is_empty() || holder.is_none() {
            self.reconsider(id);
        }
        Ok(())
    }
}
