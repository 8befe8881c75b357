//! Leaving a note in the ledger of an answer that changes nothing (rule 9).

use protocol::{
    ClusterVersion, ContentId, MultipartId,
    catalog::{
        AddPart, CatalogError, ConfirmObject, GetObject, Name, Object, Refusal, RefuseWrite,
    },
};

use crate::{Client, Error, Result};

impl Client {
    /// Whether every coordinator knows what that version has added.
    pub fn has_version(&self, version: ClusterVersion) -> Result<bool> {
        Ok(self.view()?.fleet.version >= version)
    }

    /// To be asked before a write is refused for what the ledger has. Another of its tries may have taken
    /// effect, or be on its way.
    pub async fn refuse_write(&self, write: RefuseWrite) -> Result<Refusal> {
        self.edit(write).await
    }

    /// The same for a part whose source can't be copied. An earlier try must not replace a later part.
    pub async fn refuse_copy_of_part(
        &self,
        upload: MultipartId,
        number: u32,
        source: Name,
    ) -> Result<()> {
        match self.edit(AddPart::refused_copy(upload, number, source)).await {
            Err(Error::Denied(why)) if why != CatalogError::Overtaken => Ok(()),
            outcome => outcome,
        }
    }

    /// Gives a name's object if it has these bytes. No edit that has been held up will remove it.
    pub async fn confirm_object(&self, name: Name, blob: ContentId) -> Result<Object> {
        self.edit(ConfirmObject { name: name.clone(), blob }).await?;
        // This has the nodes vouch for the answer, and store the edit that it shows.
        let (object, _) = self.ask_with_retries(&GetObject(name)).await?;
        (object.blob == blob).then_some(object).ok_or(CatalogError::Unexpected.into())
    }
}
