//! Whose the bytes are, and how many each may have. All of it is from version 13.

use std::{
    fmt,
    ops::{Add, Neg},
    str::FromStr,
};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Access, Grant, Right, Role, RpcError, TokenHash,
    call::calls,
    catalog::{Answer, CatalogError, Name, Object},
    grant::check_name,
};

calls! {
    235: GetUsage => UsagePage, Control;
    236: CheckRoom => Answer<()>, Control;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum AccountKind {
    Bucket,
    Group,
    /// What the tokens of one name have written or hold.
    Token,
}

impl AccountKind {
    pub const ALL: [AccountKind; 3] = [AccountKind::Bucket, AccountKind::Group, AccountKind::Token];

    pub fn label(self) -> &'static str {
        ["bucket", "group", "token"][self as usize]
    }
}

/// Whatever is counted, and can have a quota.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub kind: AccountKind,
    pub name: String,
}

/// `BUCKET`, `group:NAME` or `token:NAME`.
impl FromStr for Account {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Account, &'static str> {
        let (kind, name) = match text.split_once(':') {
            Some(("group", name)) => (AccountKind::Group, name),
            Some(("token", name)) => (AccountKind::Token, name),
            _ => {
                let wrong = "write a bucket's name, group:NAME or token:NAME";
                let scope: crate::Scope = text.parse().map_err(|_| wrong)?;
                let (bucket, "") = scope.bucket_and_prefix() else {
                    return Err("only a whole bucket is counted; give a folder's editors a group");
                };
                return Ok(Account { kind: AccountKind::Bucket, name: bucket.into() });
            }
        };
        Ok(Account { kind, name: name.into() })
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.kind {
            AccountKind::Bucket => f.write_str(&self.name),
            kind => write!(f, "{}:{}", kind.label(), self.name),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Amount {
    pub objects: i64,
    pub bytes: i64,
}

impl Amount {
    /// No object is near a petabyte. A call that said so must not have the ledger's sums overflow.
    pub fn one(bytes: u64) -> Amount {
        Amount { objects: 1, bytes: bytes.min(1 << 50) as i64 }
    }
}

impl Add for Amount {
    type Output = Amount;

    fn add(self, other: Amount) -> Amount {
        let objects = self.objects.saturating_add(other.objects);
        Amount { objects, bytes: self.bytes.saturating_add(other.bytes) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Current,
    Noncurrent,
    Hidden,
    Unfinished,
}

/// Each name and each hold counts in full, even if it shares its bytes with others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// Objects, and blobs that are held.
    pub current: Amount,
    pub noncurrent: Amount,
    /// What has been deleted or overwritten, for as long as that can be undone.
    pub hidden: Amount,
    /// Uploads in parts.
    pub unfinished: Amount,
}

impl Usage {
    pub const STATES: [&str; 4] = ["current", "noncurrent", "hidden", "unfinished"];

    /// In the order of [`State`].
    pub fn amounts(self) -> [Amount; 4] {
        [self.current, self.noncurrent, self.hidden, self.unfinished]
    }

    pub fn of([current, noncurrent, hidden, unfinished]: [Amount; 4]) -> Usage {
        Usage { current, noncurrent, hidden, unfinished }
    }

    pub fn with(self, state: State, amount: Amount) -> Usage {
        let mut amounts = self.amounts();
        amounts[state as usize] = amounts[state as usize] + amount;
        Usage::of(amounts)
    }

    /// All that is not hidden.
    pub fn kept(self) -> Amount {
        self.current + self.noncurrent + self.unfinished
    }

    pub fn total(self) -> Amount {
        self.kept() + self.hidden
    }
}

impl Add for Usage {
    type Output = Usage;

    fn add(self, other: Usage) -> Usage {
        let (own, other) = (self.amounts(), other.amounts());
        Usage::of(std::array::from_fn(|nth| own[nth] + other[nth]))
    }
}

/// The accounts to which one thing is charged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payer {
    pub bucket: Option<String>,
    pub token: Option<String>,
    pub group: Option<String>,
}

impl Payer {
    pub fn of(bucket: &str, object: &Object) -> Payer {
        let named = object.named.as_ref().map(|it| {
            let token = it.first_writer.as_ref().map_or(&it.by, |first| &first.token);
            (token.clone(), it.group.clone())
        });
        let (token, group) = named.unwrap_or_default();
        Payer { bucket: Some(bucket.into()), token, group }
    }

    pub fn accounts(&self) -> impl Iterator<Item = Account> {
        let names = AccountKind::ALL.into_iter().zip([&self.bucket, &self.group, &self.token]);
        names.filter_map(|(kind, name)| Some(Account { kind, name: name.clone()? }))
    }

    pub fn charge(self, state: State, bytes: u64) -> Charge {
        Charge { payer: self, state, amount: Amount::one(bytes) }
    }
}

#[derive(Clone, Debug)]
pub struct Charge {
    pub payer: Payer,
    pub state: State,
    pub amount: Amount,
}

/// Takes it back.
impl Neg for Charge {
    type Output = Charge;

    fn neg(self) -> Charge {
        Charge {
            amount: Amount { objects: -self.amount.objects, bytes: -self.amount.bytes },
            ..self
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    pub bytes: u64,
    /// Without it, one for each 4 KiB and at least 1,000, since even an empty object takes room in the ledger.
    #[serde(default)]
    pub objects: Option<u64>,
}

/// Which quota an upload would exceed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excess {
    pub of: AccountKind,
    pub quota: Quota,
    pub is_in_objects: bool,
    pub is_with_hidden: bool,
}

impl fmt::Display for Excess {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let limit = match self.is_in_objects {
            true => format!("{} objects", self.quota.most_objects()),
            false => bytesize::ByteSize(self.quota.bytes).display().si().to_string(),
        };
        let of = self.of.label();
        match self.is_with_hidden {
            true => write!(
                f,
                "with what it has lately deleted or overwritten, the {of} would have over twice its quota of {limit}; wait for the grace period to end"
            ),
            false => write!(f, "that would exceed the {of}'s quota of {limit}; delete something"),
        }?;
        f.write_str(", or have an admin raise it")
    }
}

impl Quota {
    pub fn most_objects(self) -> u64 {
        self.objects.unwrap_or((self.bytes / 4096).max(1000))
    }

    /// Deleting makes room at once, though the bytes stay for the grace period. So that this doesn't go on
    /// without end, what is hidden can take only as much again. Whatever adds nothing is admitted.
    pub fn admit(self, of: AccountKind, before: Usage, after: Usage) -> Answer<()> {
        let pots = [(false, before.kept(), after.kept()), (true, before.total(), after.total())];
        for (is_with_hidden, before, after) in pots {
            for (is_in_objects, before, after, most) in [
                (false, before.bytes, after.bytes, self.bytes),
                (true, before.objects, after.objects, self.most_objects()),
            ] {
                if after > before
                    && i128::from(after) > i128::from(most) << u8::from(is_with_hidden)
                {
                    let excess = Excess { of, quota: self, is_in_objects, is_with_hidden };
                    return Err(CatalogError::OverQuota(excess));
                }
            }
        }
        Ok(())
    }

    /// An undelete adds no bytes to the disks, but a row to the ledger. There is room to undo all that
    /// [`Quota::admit`] has let in.
    pub fn admit_undelete(self, of: AccountKind, usage: Usage) -> Answer<()> {
        let excess = Excess { of, quota: self, is_in_objects: true, is_with_hidden: true };
        match i128::from(usage.total().objects) >= 4 * i128::from(self.most_objects()) {
            true => Err(CatalogError::OverQuota(excess)),
            false => Ok(()),
        }
    }
}

/// With none it removes the account's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetQuota {
    pub account: Account,
    pub quota: Option<Quota>,
}

/// Quotas go by name, and are kept with the tokens. So no writer sheds one by making its bucket again.
impl Access {
    pub fn quota_of(&self, account: &Account) -> Option<Quota> {
        self.quotas.get(account).copied()
    }

    pub fn quotas(&self) -> impl Iterator<Item = (&Account, Quota)> {
        self.quotas.iter().map(|(account, &quota)| (account, quota))
    }

    pub fn set_quota(&mut self, SetQuota { account, quota }: SetQuota) -> Result<(), RpcError> {
        let Account { kind, name } = &account;
        check_name(kind.label(), name)?;
        match (quota, kind) {
            _ if self.quotas.contains_key(&account) => {}
            (None, _) => return Err(RpcError::Invalid(format!("{account} has no quota"))),
            (_, AccountKind::Bucket) => self.check_room()?,
            (_, AccountKind::Group) => {
                self.check_room().and(self.check_groups_exist(std::slice::from_ref(name)))?
            }
            (_, AccountKind::Token) => self.check_room().and(self.named(name).map(drop))?,
        }
        self.replay_quota(account, quota);
        Ok(())
    }

    pub fn replay_quota(&mut self, account: Account, quota: Option<Quota>) {
        match quota {
            Some(quota) => self.quotas.insert(account, quota),
            None => self.quotas.remove(&account),
        };
    }

    /// Those that may pay for what a token adds, the likeliest first. An object is charged to the group whose
    /// scope fits it most closely, for good. Whatever has no name goes to any group that lets the token add.
    pub fn payers(&self, grant: Option<&Grant>, name: Option<&Name>) -> Vec<Payer> {
        let (bucket, token) = (name.map(|it| it.bucket.clone()), grant.map(|it| it.name.clone()));
        let mut groups = vec![];
        for group in grant.iter().flat_map(|it| &it.groups) {
            let permits = self.groups.get(group).into_iter().flat_map(|it| &it.permits);
            let fits = permits.filter(|it| it.role.has(Right::Add)).filter_map(|permit| {
                match (permit.scope.as_ref().map(crate::Scope::bucket_and_prefix), name) {
                    (Some((bucket, prefix)), Some(name)) => (bucket == name.bucket
                        && name.key.starts_with(prefix))
                    .then_some(1 + prefix.len()),
                    _ => Some(0),
                }
            });
            groups.extend(fits.max().map(|fit| (std::cmp::Reverse(fit), Some(group.clone()))));
        }
        groups.sort();
        let own_role = grant.map_or(Role::None, |it| it.role);
        match name {
            Some(_) => groups.truncate(1),
            None if own_role.has(Right::Add) => groups.clear(),
            None => {}
        }
        let groups = if groups.is_empty() { vec![Default::default()] } else { groups };
        let payer = |(_, group)| Payer { bucket: bucket.clone(), token: token.clone(), group };
        groups.into_iter().map(payer).collect()
    }

    /// The accounts with a quota to which this token's upload may be charged.
    pub fn limited_accounts(&self, token: Option<TokenHash>, name: Option<&Name>) -> Vec<Account> {
        if self.quotas.is_empty() {
            return vec![];
        }
        let payers = self.payers(token.and_then(|it| self.tokens.get(&it)), name);
        payers.iter().flat_map(Payer::accounts).filter(|it| self.quotas.contains_key(it)).collect()
    }
}

/// Asks whether a put of this size would be admitted now.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckRoom {
    pub token: Option<TokenHash>,
    pub name: Name,
    pub size: u64,
    /// The upload whose parts are among those bytes.
    pub upload: Option<crate::MultipartId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetUsage {
    pub after: Option<Account>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct UsagePage {
    pub accounts: Vec<(Account, Usage)>,
    pub has_more: bool,
    pub is_counting: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct UsageReport {
    /// Those that have anything, or a quota.
    pub accounts: Vec<ListedUsage>,
    /// The first count is under way, after an upgrade or a rebuild. Until it ends the figures are too low.
    pub is_counting: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ListedUsage {
    #[serde(flatten)]
    pub account: Account,
    #[serde(flatten)]
    pub usage: Usage,
    pub quota: Option<Quota>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EventCursor, rights::SetGroup};

    #[test]
    fn a_quota_refuses_only_what_adds_to_a_full_account() {
        let usage = |kept, hidden| {
            Usage::default()
                .with(State::Current, Amount::one(kept))
                .with(State::Hidden, Amount::one(hidden))
        };
        let quota = Quota { bytes: 100, objects: None };
        for (before, after, is_admitted) in [
            ((0, 0), (100, 0), true),
            ((0, 0), (101, 0), false),
            ((100, 0), (100, 100), true),
            ((100, 100), (100, 101), false),
            ((0, 200), (1, 200), false),
            // The quota has been lowered.
            ((500, 0), (400, 100), true),
            ((0, 0), (u64::MAX, u64::MAX), false),
        ] {
            let [old, new] = [before, after].map(|(kept, hidden)| usage(kept, hidden));
            let answer = quota.admit(AccountKind::Bucket, old, new);
            assert_eq!(answer.is_ok(), is_admitted, "{before:?} to {after:?}");
        }
        let endless = Quota { bytes: u64::MAX, objects: Some(u64::MAX) };
        assert!(endless.admit(AccountKind::Bucket, usage(0, 0), usage(1 << 62, 1 << 62)).is_ok());
    }

    #[test]
    fn an_object_is_charged_to_the_group_that_fits_it_most_closely() {
        let mut access = Access::default();
        let groups = [("all", "add:*"), ("readers", "read:reels/a/b/"), ("show", "write:reels/a/")];
        for (name, permit) in groups {
            let set = SetGroup { name: name.into(), permits: Some(vec![permit.parse().unwrap()]) };
            access.set_group(&set, EventCursor([0; 20])).unwrap();
        }
        let ada =
            Grant { groups: groups.map(|it| it.0.into()).into(), ..Grant::new("ada", Role::None) };
        let charged = |key: Option<&str>| {
            let name = key.map(|key| Name { bucket: "reels".into(), key: key.into() });
            Vec::from_iter(
                access.payers(Some(&ada), name.as_ref()).into_iter().filter_map(|it| it.group),
            )
        };
        assert_eq!(
            [Some("a/b/c"), Some("b"), None].map(charged),
            [vec!["show"], vec!["all"], vec!["all", "show"]]
        );
    }
}
