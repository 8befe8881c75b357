//! Choosing which of a key's hidden versions `undelete` brings back. It goes by what the key has
//! [shown](Spell): it restores the last value from before the selected edits, or if there was none, the
//! last that they took away.

use serde::Serialize;

use super::{
    Action, Alternative, CurrentVersion, HiddenVersion, Purges, Reason, Restoration, Spell, Undoing,
};
use crate::{VersionId, fixity::Date};

/// Which edits are to be undone.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    pub since: Option<Date>,
    /// `since` was given as a date, and is not the edge of a window that moves on between two runs.
    pub since_is_exact: bool,
    pub by: Option<String>,
    /// Only those of earlier undeletes. They are otherwise left alone, so that a command can be
    /// repeated, unless the token `by` has thereby displaced another's work.
    pub undeletes: bool,
    pub may_overwrite: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// The key has no value.
    Restore,
    /// Its value is hidden in turn.
    Replace,
    /// It stays as it is.
    Keep,
}

/// A version, for one of its spells.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub version: HiddenVersion,
    pub spell: Spell,
    /// If it is [not sure](Purges) which the key should get: all of them, the newest first. That one
    /// is then `version`, and `spell` is the last.
    pub in_doubt: Vec<Alternative>,
}

/// Of a key's spells, the highest comes back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_from_before: bool,
    /// A retry of one of the selected edits has taken nothing away.
    is_taken_away: bool,
    place: VersionId,
    ended: Date,
}

/// The best so far of one key's versions.
#[derive(Default)]
pub struct Choice {
    sure: Option<(Rank, Candidate)>,
    doubtful: Option<(Rank, Candidate)>,
    /// Those that the selected edits have deleted or removed, the oldest first.
    removed: Vec<HiddenVersion>,
}

impl Choice {
    /// Takes them as they are listed, the oldest first.
    pub fn consider(&mut self, selection: &Selection, version: &HiddenVersion) {
        for spell in version.all_spells() {
            let best = if spell.is_doubtful { &mut self.doubtful } else { &mut self.sure };
            if let Some(rank) = selection.rank(version, &spell)
                && best.as_ref().is_none_or(|(to_beat, _)| rank > *to_beat)
            {
                *best =
                    Some((rank, Candidate { version: version.clone(), spell, in_doubt: vec![] }));
            }
        }
        if version.reason == Reason::Deleted && selection.covers(&version.hidden) {
            self.removed.push(version.clone());
        }
    }

    /// One that may have been pruned counts only if it may as well have been the key's last value.
    pub fn made(self) -> Option<Candidate> {
        let is_later = |(it, _): &(Rank, Candidate)| {
            self.sure.as_ref().is_none_or(|(sure, _)| {
                it > sure && it.place > sure.place && it.ended >= sure.ended
            })
        };
        let (rank, best) = self.doubtful.filter(is_later).or(self.sure)?;
        let is_settled = rank.is_from_before || !best.spell.is_by_id || best.spell.is_doubtful;
        Some(if is_settled { best } else { best.with_doubts(&self.removed) })
    }
}

impl Candidate {
    /// For a version that was removed by its ID.
    fn with_doubts(mut self, removed: &[HiddenVersion]) -> Candidate {
        // Release 0.2.0 didn't record that a version was uncovered, so only the dates show that.
        let ranked = self.version.version;
        for it in removed.iter().filter(|it| it.version < ranked) {
            let is_later = |it: &Spell| it.is_by_id && it.ended.at > self.spell.ended.at;
            if let Some(spell) = it.all_spells().pop().filter(is_later) {
                (self.version, self.spell) = (it.clone(), spell);
            }
        }
        let newer = Vec::from_iter(removed.iter().rev().filter(|it| {
            it.version > self.version.version
                && (it.version <= ranked
                    || it.version < self.spell.place && it.hidden.by == self.spell.ended.by)
        }));
        let Some(&newest) = newer.first() else { return self };
        let in_doubt = newer.into_iter().chain([&self.version]).map(Alternative::from).collect();
        Candidate { version: newest.clone(), spell: self.spell, in_doubt }
    }
}

impl HiddenVersion {
    /// Release 0.2.0 lists none.
    pub(super) fn all_spells(&self) -> Vec<Spell> {
        self.spells.clone().unwrap_or_else(|| {
            let had_another =
                self.current.as_ref().is_some_and(|it| it.written.at < self.hidden.at);
            vec![Spell {
                place: self.version,
                began: self.written.clone(),
                ended: self.hidden.clone(),
                reason: self.reason,
                is_doubtful: self.reason == Reason::Deleted && had_another,
                is_by_id: self.reason == Reason::Deleted,
            }]
        })
    }
}

impl Selection {
    /// The only reason to keep a key's object that may pass.
    pub const IS_LOST: &str = "too few nodes have its bytes";

    pub const IS_IN_DOUBT: &str = "several of its versions were removed";

    pub fn covers(&self, action: &Action) -> bool {
        self.since.is_none_or(|since| action.at >= since) && self.covers_token_of(action)
    }

    fn covers_token_of(&self, action: &Action) -> bool {
        self.by.is_none() || self.by == action.by
    }

    /// `None` if no selected edit has ended the spell.
    fn rank(&self, version: &HiddenVersion, spell: &Spell) -> Option<Rank> {
        let (makers, ended) = ([&version.written, &spell.began], spell.ended.at);
        let is_from_before = !makers.iter().any(|it| self.covers(it));
        let is_of_the_kind = match spell.reason {
            Reason::Displaced => {
                self.undeletes
                    || !makers.iter().any(|it| self.covers_token_of(it))
                    || self.since.is_some_and(|it| spell.began.at < it)
            }
            _ => !self.undeletes,
        };
        let is_taken_away = is_from_before || spell.reason != Reason::Rewritten;
        let rank = Rank { is_from_before, is_taken_away, place: spell.place, ended };
        (is_of_the_kind && self.covers(&spell.ended)).then_some(rank)
    }

    /// Whether an undelete has already undone these edits. One that reaches further back does more.
    fn is_done(
        &self,
        Candidate { version, spell, .. }: &Candidate,
        current: &CurrentVersion,
    ) -> bool {
        let Some(done) = current.undoing else { return false };
        let is_alike = match self.undeletes {
            true => done.undeletes,
            // No undelete of the token's own keeps another's work away.
            false => self.covers_token_of(&version.written) || self.covers_token_of(&spell.began),
        };
        is_alike && self.since.is_none_or(|since| since >= done.since) && !self.names(spell)
    }

    /// The date until which a version was current chooses it, whatever was brought back before.
    fn names(&self, spell: &Spell) -> bool {
        self.since_is_exact && self.since == Some(spell.ended.at)
    }

    /// Why the key is to stay as it is, if it is.
    pub fn reason_to_keep(&self, it: &Candidate, purges: &Purges) -> Option<&'static str> {
        if it.spell.is_doubtful {
            return Some("it may have been a noncurrent version");
        }
        let doubt =
            (!it.in_doubt.is_empty() && !purges.include(it)).then_some(Selection::IS_IN_DOUBT);
        let Some(current) = &it.version.current else { return doubt };
        let mut makers = current.came_back.iter().chain([&current.written]);
        let reasons = [
            (!self.may_overwrite, "the key has an object"),
            (!makers.any(|it| self.covers_token_of(it)), "the key has another token's object"),
            (self.is_done(it, current), "an undelete has brought back the key's object"),
            (it.version.lost, Selection::IS_LOST),
        ];
        reasons.into_iter().find_map(|(holds, why)| holds.then_some(why)).or(doubt)
    }

    /// `None` if the key has that value already.
    pub fn step(&self, it: &Candidate, purges: &Purges) -> Option<Step> {
        match (&it.version.current, self.reason_to_keep(it, purges)) {
            (Some(current), _) if current.is_same => None,
            (_, Some(_)) => Some(Step::Keep),
            (Some(_), None) => Some(Step::Replace),
            (None, None) => Some(Step::Restore),
        }
    }

    pub fn restoration(&self, Candidate { version, spell, in_doubt }: &Candidate) -> Restoration {
        let (since, undeletes) = (self.since.unwrap_or(spell.ended.at), self.undeletes);
        let was_in_doubt = !in_doubt.is_empty();
        let undoing = Some(Undoing { since, undeletes, was_in_doubt });
        Restoration { undoing, ..version.restoration() }
    }
}

#[cfg(test)]
mod tests {
    use super::{Step::*, *};
    use crate::ContentId;

    /// Each word is a token's initial and an edit: a digit is put, `-` deletes, and `!` with a digit is
    /// an undelete. Edits are dated by their places.
    fn hidden_after(edits: &str) -> Vec<HiddenVersion> {
        let (mut hidden, mut value) = (vec![], None::<(u8, Action)>);
        for (at, word) in (0..).zip(edits.split(' ')) {
            let action = Action { at: Date(at), by: Some(word[..1].into()) };
            let new = word.bytes().last().filter(u8::is_ascii_digit).map(|it| it - b'0');
            if let Some((old, written)) = value {
                let reason = match new {
                    None => Reason::Deleted,
                    Some(_) if word.contains('!') => Reason::Displaced,
                    Some(new) if new == old => Reason::Rewritten,
                    Some(_) => Reason::Overwritten,
                };
                hidden.push(HiddenVersion {
                    key: "master".into(),
                    version: VersionId([written.at.0 as u8; 16]),
                    id: ContentId([old; 32]),
                    size: 1,
                    written,
                    hidden: action.clone(),
                    reason,
                    is_of_earlier_bucket: false,
                    lost: old == 0,
                    current: None,
                    spells: None,
                    was_pruned: false,
                    key_state: Some(String::new()),
                });
            }
            value = new.map(|new| (new, action));
        }
        let is_undone = edits.rsplit(' ').next().is_some_and(|it| it.contains('!'));
        for it in &mut hidden {
            it.current = value.clone().map(|(value, written)| CurrentVersion {
                version: VersionId([0xff; 16]),
                written,
                is_same: value == it.id.0[0],
                came_back: None,
                undoing: is_undone.then_some(Undoing {
                    since: Date(1),
                    undeletes: false,
                    was_in_doubt: false,
                }),
            });
        }
        hidden
    }

    #[test]
    fn a_key_gets_the_value_that_it_had_before_the_selected_edits() {
        let all = || Selection { may_overwrite: true, ..Selection::default() };
        let by = |token: &str| Selection { by: Some(token.into()), ..all() };
        let since = |at| Selection { since: Some(Date(at)), ..all() };
        for (edits, selection, expected) in [
            ("a1 a2 a-", all(), Some((2, Restore))),
            ("a1 a2 a3", all(), Some((2, Replace))),
            ("a1 a2", Selection::default(), Some((1, Keep))),
            // A retry hides nothing new, and a command can be repeated, or undone.
            ("a1 a2 a2", all(), Some((1, Replace))),
            ("a1 a2 a!1", all(), None),
            ("a1 a2 a- a!2", all(), None),
            ("a1 a2 a!1", Selection { undeletes: true, ..all() }, Some((2, Replace))),
            // All of a token's run of edits is undone, and nobody else's.
            ("a1 x2 x3 x-", by("x"), Some((1, Restore))),
            ("a1 x1 x3 x-", by("x"), Some((1, Restore))),
            ("a1 x2 a3 x4", by("x"), Some((3, Replace))),
            ("a1 x2 a3 x3 x-", by("x"), Some((3, Restore))),
            ("a1 x- a2", by("x"), Some((1, Keep))),
            ("a1 a-", by("x"), None),
            // Its undeletes are among them, but for those that only undid its own work.
            ("a1 a2 x!1", by("x"), Some((2, Replace))),
            ("a1 a2 x!1 x-", by("x"), Some((2, Restore))),
            ("a1 x2 x!1", by("x"), None),
            ("x1 x2 x!1", by("x"), None),
            ("x1 x2 x-", by("x"), Some((2, Restore))),
            ("a1 a2 a3 a4 a-", since(2), Some((2, Restore))),
            ("a1 a2 a-", since(0), Some((2, Restore))),
            ("a1 a-", since(2), None),
            // An undelete's work is left alone only while the key has it.
            ("a1 a2 a!1", since(2), Some((2, Keep))),
            ("a1 a2 a!1 a-", since(2), Some((2, Restore))),
            ("a1 a2 a!1 a3", since(2), Some((2, Replace))),
            ("a1 a2 a!1 a-", since(1), Some((1, Restore))),
            // A version that is lost takes no readable one's place, but its name keeps what is left of it.
            ("a0 a1", all(), Some((0, Keep))),
            ("a0 a-", all(), Some((0, Restore))),
        ] {
            let mut choice = Choice::default();
            hidden_after(edits).iter().for_each(|it| choice.consider(&selection, it));
            let found = choice.made().and_then(|it| {
                Some((it.version.id.0[0], selection.step(&it, &Purges::among(&[]))?))
            });
            assert_eq!(found, expected, "{edits} with {selection:?}");
        }
    }
}
