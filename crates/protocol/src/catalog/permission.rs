//! Which tokens may ask for each edit. The ledger checks that, whatever a gateway has checked.

use super::*;
use crate::{
    Grant,
    Right::{self, *},
    fsck::{CancelFsck, StartFsck},
    rights::{EditToken, SetGroup},
    sign_on::{SetIssuer, SignIn},
    to_coordinator::{ChangeSetting, GrantToken, Maintain, Retire, RevokeToken},
    upgrade::FinishUpgrade,
    usage::SetQuota,
};

pub trait Permitted {
    /// As far as the edit itself shows. Whether a put would overwrite anything is for its decision.
    fn is_permitted(&self, grant: &Grant) -> bool;
}

/// One a line: `Edit: |edit, grant| whether it may;`.
macro_rules! permissions {
    ($($edit:ty: |$it:pat_param, $grant:pat_param| $may:expr;)*) => {$(
        impl Permitted for $edit {
            fn is_permitted(&self, grant: &Grant) -> bool {
                let ($it, $grant) = (self, grant);
                $may
            }
        }
    )*};
}

permissions! {
    // A blob that is not sent would be a way to read it, or to learn that it is there.
    CommitBlob: |it, grant| (it.source.is_some() || grant.may(Read)) && match &it.reference {
        Reference::Hold(holder) => *holder == grant.name && grant.may(Add) || grant.may_everywhere(Add),
        Reference::Name(it) => covers(grant, Add, Some(&it.name)) && may_copy(grant, it.copy_of.as_ref()),
    };
    RefuseWrite: |it, grant| covers(grant, Add, Some(&it.name));
    ConfirmObject: |it, grant| covers(grant, Add, Some(&it.name));
    DropHolds: |it, grant| grant.may(unless_admin(it.1.as_ref() != Some(&grant.name), Write));
    CreateBucket: |it, grant| grant.covers(Add, &it.0.name, "");
    DeleteBucket: |it, grant| grant.covers(Write, &it.0, "");
    DeleteObjects: |it, grant| grant.may(Write)
        && it.keys.iter().all(|one| grant.covers(Write, &it.bucket, &one.key));
    CreateLockedBucket: |_, grant| grant.may(Administer);
    ConfigureBucket: |it, grant| {
        let is_for_writers = matches!(it.setting, BucketSetting::Tags(_) | BucketSetting::Cors(_));
        grant.covers(unless_admin(!is_for_writers, Write), &it.bucket, "")
    };
    ChangeVersion: |it, grant| {
        let right = unless_admin(matches!(it.change, VersionChange::LegalHold(false)), Write);
        covers(grant, right, Some(&it.name))
    };
    Undelete: |it, grant| grant.sees(Write, &it.bucket)
        && it.versions.iter().all(|one| grant.covers(Write, &it.bucket, &one.key));
    BeginMultipart: |it, grant| covers(grant, Add, it.0.name.as_ref());
    AddPart: |it, grant| grant.may(Add) && may_copy(grant, it.copy_of.as_ref());
    AbortMultipart: |_, grant| grant.may(Add);
    Retire: |_, grant| grant.may(Operate);
    Maintain: |_, grant| grant.may(Operate);
    StartFsck: |_, grant| grant.may(Operate);
    CancelFsck: |_, grant| grant.may(Operate);
    ChangeSetting: |it, grant| grant.may(unless_admin(it.class() == EditClass::Sets, Operate));
    ChangeRetention: |_, grant| grant.may(Administer);
    FinishUpgrade: |_, grant| grant.may(Administer);
    GrantToken: |_, grant| grant.may(Administer);
    RevokeToken: |_, grant| grant.may(Administer);
    crate::links::RevokeLink: |_, grant| grant.may(Administer);
    crate::mirrored::MirrorAccess: |_, grant| grant.may(Administer);
    EditToken: |_, grant| grant.may(Administer);
    SetQuota: |_, grant| grant.may(Administer);
    SetIssuer: |_, grant| grant.may(Administer);
    // A gateway sends it by itself, for a request that has no token.
    SignIn: |_, _| false;
    SetGroup: |_, grant| grant.may(Administer);
}

fn unless_admin(takes_an_admin: bool, right: Right) -> Right {
    if takes_an_admin { Administer } else { right }
}

/// What has no name takes the right anywhere.
fn covers(grant: &Grant, right: Right, name: Option<&Name>) -> bool {
    name.map_or(grant.may(right), |name| grant.covers(right, &name.bucket, &name.key))
}

fn may_copy(grant: &Grant, source: Option<&Name>) -> bool {
    source.is_none() || covers(grant, Read, source)
}

impl Multipart {
    /// Whether a token may add a part to it, complete it or abort it, each of which can drop parts. One
    /// with no name is reached only by its own token, since its ID follows from that.
    pub fn is_open_to(&self, grant: &Grant) -> bool {
        let is_own = self.name.is_none() || self.by.as_ref() == Some(&grant.name);
        covers(grant, if is_own { Add } else { Write }, self.name.as_ref())
    }
}
