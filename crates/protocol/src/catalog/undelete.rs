//! Choosing which of a key's hidden versions `undelete` brings back.

use serde::Serialize;

use super::{Action, HiddenVersion, Reason};
use crate::fixity::Date;

/// Which edits are to be undone.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    pub since: Option<Date>,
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
    /// Its value stays: it is another token's work, the version is lost, or nothing is to be overwritten.
    Keep,
}

impl Selection {
    pub fn covers(&self, action: &Action) -> bool {
        self.since.is_none_or(|since| action.at >= since) && self.covers_token_of(action)
    }

    fn covers_token_of(&self, action: &Action) -> bool {
        self.by.is_none() || self.by == action.by
    }

    /// `None` if the version isn't selected. Of a key's versions, the highest comes back: the last one
    /// from before the selected edits, or if they wrote them all, the last that was changed.
    pub fn rank(&self, it: &HiddenVersion) -> Option<impl Ord + use<>> {
        let is_of_the_kind = match it.reason {
            Reason::Displaced => self.undeletes || !self.covers_token_of(&it.written),
            _ => !self.undeletes,
        };
        let is_selected = is_of_the_kind && self.covers(&it.hidden);
        is_selected.then(|| (!self.covers(&it.written), it.reason != Reason::Rewritten, it.version))
    }

    /// For a key's highest version. `None` if the key has that value already.
    pub fn step(&self, it: &HiddenVersion) -> Option<Step> {
        let Some(current) = &it.current else { return Some(Step::Restore) };
        let may_replace = self.may_overwrite && !it.lost && self.covers_token_of(&current.written);
        (!current.is_same).then_some(if may_replace { Step::Replace } else { Step::Keep })
    }
}

#[cfg(test)]
mod tests {
    use super::{Step::*, *};
    use crate::{ContentId, VersionId, catalog::CurrentVersion};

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
                });
            }
            value = new.map(|new| (new, action));
        }
        for it in &mut hidden {
            it.current = value.clone().map(|(value, written)| CurrentVersion {
                version: VersionId([0xff; 16]),
                written,
                is_same: value == it.id.0[0],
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
            // A version that is lost takes no readable one's place, but its name keeps what is left of it.
            ("a0 a1", all(), Some((0, Keep))),
            ("a0 a-", all(), Some((0, Restore))),
        ] {
            let hidden = hidden_after(edits);
            let selected = hidden.iter().filter(|it| selection.rank(it).is_some());
            let chosen = selected.max_by_key(|it| selection.rank(it));
            let found = chosen.and_then(|it| Some((it.id.0[0], selection.step(it)?)));
            assert_eq!(found, expected, "{edits} with {selection:?}");
        }
    }
}
