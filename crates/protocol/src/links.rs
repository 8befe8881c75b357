//! Presigned links. The cluster first hears of one when it is used, so it knows each by a hash of its signature.

use serde::{Deserialize, Serialize};

use crate::{Access, LinkId, TokenHash};

impl LinkId {
    /// It has too few bits to give the signature away.
    pub fn of(signature: &str) -> LinkId {
        let hash = blake3::derive_key("shardtide 1 link", signature.to_lowercase().as_bytes());
        LinkId(*hash.first_chunk().expect("32 bytes"))
    }

    /// A link is revoked just as if it were a token with this hash.
    pub fn as_token(self) -> TokenHash {
        TokenHash(blake3::derive_key("shardtide 1 revoked link", &self.0))
    }
}

/// From version 13.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeLink {
    pub link: LinkId,
}

/// How a request with a link, or a form, has come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkUse {
    pub link: LinkId,
    /// It is from its maker's own browser. The editors' page can download and play in no other way.
    pub is_own: bool,
}

impl Access {
    pub fn revoke_link(&mut self, link: LinkId) -> Result<(), crate::RpcError> {
        self.check_room_for(true)?;
        self.replay_revocation(link.as_token());
        Ok(())
    }
}
