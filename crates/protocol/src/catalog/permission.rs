//! Which tokens may ask for each edit. The ledger checks that, whatever a gateway has checked.

use super::*;
use crate::{
    Grant,
    Right::{self, *},
    fsck::{CancelFsck, StartFsck},
    to_coordinator::{ChangeSetting, GrantToken, Maintain, Retire, RevokeToken},
    upgrade::FinishUpgrade,
};

pub trait Permitted {
    /// As far as the edit itself shows. Whether a put would overwrite anything is for its decision.
    fn is_permitted(&self, grant: &Grant) -> bool;
}

/// One a line: `Edit: |edit, grant| right, whether it is within the scopes;`.
macro_rules! permissions {
    ($($edit:ty: |$it:pat_param, $grant:pat_param| $right:expr, $is_covered:expr;)*) => {$(
        impl Permitted for $edit {
            fn is_permitted(&self, grant: &Grant) -> bool {
                let ($it, $grant) = (self, grant);
                grant.may($right) && $is_covered
            }
        }
    )*};
}

permissions! {
    CommitBlob: |it, grant| Add, match &it.reference {
        Reference::Hold(holder) => *holder == grant.name || !grant.is_scoped(),
        Reference::Name(it) => covers(grant, Some(&it.name)) && covers(grant, it.copy_of.as_ref()),
    };
    RefuseWrite: |it, grant| Add, covers(grant, Some(&it.name));
    ConfirmObject: |it, grant| Add, covers(grant, Some(&it.name));
    DropHolds: |it, grant| unless_admin(it.1.as_ref() != Some(&grant.name), Write), true;
    CreateBucket: |it, grant| Add, grant.covers(&it.0.name, "");
    DeleteBucket: |it, grant| Write, grant.covers(&it.0, "");
    DeleteObjects: |it, grant| Write, it.keys.iter().all(|one| grant.covers(&it.bucket, &one.key));
    CreateLockedBucket: |_, _| Administer, true;
    ConfigureBucket: |it, grant| unless_admin(!matches!(it.setting, BucketSetting::Tags(_) | BucketSetting::Cors(_)), Write),
        grant.covers(&it.bucket, "");
    ChangeVersion: |it, grant| unless_admin(matches!(it.change, VersionChange::LegalHold(false)), Write),
        covers(grant, Some(&it.name));
    Undelete: |it, grant| Write,
        grant.sees(&it.bucket) && it.versions.iter().all(|one| grant.covers(&it.bucket, &one.key));
    BeginMultipart: |it, grant| Add, covers(grant, it.0.name.as_ref());
    AddPart: |it, grant| Add, covers(grant, it.copy_of.as_ref());
    AbortMultipart: |_, _| Add, true;
    Retire: |_, _| Operate, true;
    Maintain: |_, _| Operate, true;
    StartFsck: |_, _| Operate, true;
    CancelFsck: |_, _| Operate, true;
    ChangeSetting: |it, _| unless_admin(it.class() == EditClass::Sets, Operate), true;
    ChangeRetention: |_, _| Administer, true;
    FinishUpgrade: |_, _| Administer, true;
    GrantToken: |_, _| Administer, true;
    RevokeToken: |_, _| Administer, true;
}

fn unless_admin(takes_an_admin: bool, right: Right) -> Right {
    if takes_an_admin { Administer } else { right }
}

fn covers(grant: &Grant, name: Option<&Name>) -> bool {
    name.is_none_or(|name| grant.covers(&name.bucket, &name.key))
}

impl Multipart {
    /// Whether a token may add a part to it, complete it or abort it, each of which can drop parts. One
    /// with no name is reached only by its own token, since its ID follows from that.
    pub fn is_open_to(&self, grant: &Grant) -> bool {
        let is_own = self.name.is_none() || self.by.as_ref() == Some(&grant.name);
        covers(grant, self.name.as_ref()) && (is_own || grant.may(Write))
    }
}
