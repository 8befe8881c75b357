//! Refusing a write that would be refused at its end, before the work is done.

use protocol::catalog::{
    Answer, CatalogError, Expect, GetBucket, GetObject, Name, Object, Refusal, RefuseWrite,
};

use crate::{
    Archive,
    terms::{Error, Result},
};

impl Error {
    pub fn is_from_catalog(&self) -> bool {
        matches!(self.0.source().and_then(|it| it.downcast_ref()), Some(client::Error::Denied(_)))
    }
}

impl Archive {
    /// Fails if the write's condition isn't met, unless that may be the work of its own earlier try.
    pub async fn precheck(&self, write: &RefuseWrite, expect: &Expect) -> Result<()> {
        let Some(why) = self.unmet(&write.name, expect).await? else { return Ok(()) };
        if self.client.may_be_retry() {
            return Ok(());
        }
        match self
            .client
            .refuse_write(RefuseWrite { unmet: Some(expect.clone()), ..write.clone() })
            .await?
        {
            Refusal::Stands => Err(why.into()),
            Refusal::Lifted | Refusal::Written { .. } => Ok(()),
        }
    }

    /// Why a condition isn't met. It fails if there is no such bucket.
    pub async fn unmet(&self, name: &Name, expect: &Expect) -> Result<Option<CatalogError>> {
        // The nodes needn't vouch for an answer on which the write goes on.
        if let Expect::Anything | Expect::NoOther = expect {
            let get = GetBucket(name.bucket.clone());
            if self.client.call_with_retries(&get).await?.is_err() {
                self.client.call_vouched_with_retries(&get).await??;
            }
            return Ok(None);
        }
        let get = GetObject(name.clone());
        let check = |found: Answer<(Object, _)>| match found {
            Err(CatalogError::NoSuchKey) => expect.check(None),
            found => expect.check(Some(&found?.0)),
        };
        if check(self.client.call_with_retries(&get).await?).is_ok() {
            return Ok(None);
        }
        let found = self.client.call_vouched_with_retries(&get).await?;
        // A tool that doesn't overwrite takes this refusal to mean that its file is saved.
        if let (Expect::Nothing, Ok((object, _))) = (expect, &found) {
            self.client.check_not_lost(object.blob).await?;
        }
        match check(found) {
            Err(why @ (CatalogError::Unexpected | CatalogError::NoSuchKey)) => Ok(Some(why)),
            checked => Ok(checked.map(|()| None)?),
        }
    }

    /// For a token that may not overwrite. A put of the object's own size may be a retry.
    pub async fn precheck_overwrite(
        &self,
        name: &Name,
        expect: &Expect,
        size: Option<u64>,
    ) -> Result<()> {
        let is_other = |found: Answer<(Object, _)>| found.is_ok_and(|it| Some(it.0.size) != size);
        if let Expect::NoOther = expect
            && let get = GetObject(name.clone())
            && is_other(self.client.call_with_retries(&get).await?)
            && is_other(self.client.call_vouched_with_retries(&get).await?)
            && !self.client.may_be_retry()
        {
            self.client.confirm_every_edit().await?;
            return Err(CatalogError::MayNotOverwrite.into());
        }
        Ok(())
    }

    /// Gives a write's refusal once the ledger has a note of it.
    pub async fn noted(&self, write: RefuseWrite, refusal: Error) -> Error {
        use s3s::S3ErrorCode::{NoSuchKey, PreconditionFailed};
        // Those of conditions have been noted.
        if !refusal.is_final() || matches!(refusal.0.code(), NoSuchKey | PreconditionFailed) {
            return refusal;
        }
        match self.client.refuse_write(write).await {
            Ok(Refusal::Stands) => refusal,
            Ok(Refusal::Lifted | Refusal::Written { .. }) => CatalogError::Overtaken.into(),
            Err(why) => why.into(),
        }
    }
}
