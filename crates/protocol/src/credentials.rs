//! What a request rests on besides its token. A gateway checks it as the request begins and while its
//! bytes flow, and the ledger checks it again in the transaction of each edit.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::{
    Grant, Revision, TokenHash,
    catalog::{Answer, CatalogError},
    fixity::Date,
    links::LinkUse,
};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Credentials {
    pub link: Option<LinkUse>,
    /// If the token is a person's, whose entry has no expiry.
    pub session_end: Option<Date>,
    /// To revoke either ends the session, though its person may have another by now.
    pub session_grounds: Option<[Revision; 2]>,
}

impl Credentials {
    /// Whether they still admit a request from this address, with its token's grant as it is now.
    pub fn check(
        &self,
        grant: &Grant,
        address: Option<IpAddr>,
        is_revoked: impl Fn(TokenHash) -> bool,
    ) -> Answer<()> {
        Err(match self.link {
            _ if self.has_lost_session(&is_revoked) => CatalogError::Revoked,
            Some(used) if is_revoked(used.link.as_token()) => CatalogError::LinkRevoked,
            Some(used) if grant.no_links && !used.is_own => CatalogError::NoLinks,
            _ if !grant.works_from(address) => CatalogError::WrongNetwork,
            _ => return Ok(()),
        })
    }

    pub fn has_lost_session(&self, is_revoked: impl Fn(TokenHash) -> bool) -> bool {
        self.session_grounds.into_iter().flatten().any(is_revoked)
    }

    pub fn have_expired(&self, grant: &Grant, now: Date) -> bool {
        grant.has_expired(now) || self.session_end.is_some_and(|it| it <= now)
    }
}
