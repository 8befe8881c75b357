//! What each call risks if the ledger has gone back, or is about to be lost (rules 6 and 8).
//!
//! Every edit and every question names its class, and none has a default. The client takes its
//! precautions by the class alone.

use super::{Answer, BlobReferences, CatalogError, CommittedBlob, Expect, Retention, VersionName};
use crate::Moment;

/// All but the first go into the [record of edits](crate::edits), and are answered once nodes have
/// stored them. A rebuild replays whatever a ledger has committed, even one that had gone back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EditClass {
    /// It is about the fleet or about work under way, and needs no node. A retirement or a setting is
    /// recorded all the same, and waits a little for them.
    Unrecorded,
    /// It displaces nothing, so any ledger may decide it.
    Adds,
    /// It ends a token. Any ledger may decide that, and the nodes of every volume store it.
    Revokes,
    /// It would take the place of a bucket, a setting or a token that the ledger has lost, so the
    /// ledger is checked against the nodes' marks first.
    Sets,
    /// It sets a token's or a group's rights, and may revoke their revision. So it is both of those.
    Revises,
    /// It displaces a name's value or a hold, so the nodes' marks go with it.
    Destroys,
    /// The same, but only if a name has some value, or none.
    Conditional,
    /// That it succeeds denies something, so it needs as many marks as any denial.
    Denies,
}

impl EditClass {
    /// Whether its success waits for an [attestation](crate::edits::Row::attests). A hold and a
    /// revocation need none, since a rebuild lets no unconfirmed edit undo them in any case.
    pub fn is_attested(self) -> bool {
        use EditClass::*;
        match self {
            Unrecorded | Adds | Revokes => false,
            Sets | Revises | Destroys | Conditional | Denies => true,
        }
    }

    /// Of an edit that writes or deletes names.
    pub fn of_names<'a>(conditions: impl IntoIterator<Item = &'a Expect>) -> EditClass {
        match conditions.into_iter().all(|it| matches!(it, Expect::Anything)) {
            true => EditClass::Destroys,
            false => EditClass::Conditional,
        }
    }
}

/// Whatever its class, an answer that [denies something](CatalogError::is_absence) needs the nodes' marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuestionClass {
    /// What it finds is right on any ledger.
    ById,
    /// A ledger that has gone back would answer with what a name used to be.
    ByName,
    /// Every answer denies all that it leaves out.
    Listing,
}

/// An edit's outcome. That of a batch may refuse some of its parts, and so be a denial.
pub trait Refusals {
    fn refusals(&self) -> Vec<CatalogError>;
}

impl<T: Copy> Refusals for Vec<Answer<T>> {
    fn refusals(&self) -> Vec<CatalogError> {
        self.iter().filter_map(|answer| answer.err()).collect()
    }
}

macro_rules! all_or_nothing {
    ($($outcome:ty),*) => {$(
        impl Refusals for $outcome {
            fn refusals(&self) -> Vec<CatalogError> {
                vec![]
            }
        }
    )*};
}

all_or_nothing!((), u32, Moment, Retention, BlobReferences, CommittedBlob, Option<VersionName>);
all_or_nothing!(super::Object, super::Refusal);
