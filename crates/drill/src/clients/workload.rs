//! What the editors want, as a pure function of the seed.

use std::ops::RangeInclusive;

use rand::RngExt;
use testkit::history::{Blob, Manner, Request, Span};

use super::content::Content;
use crate::{Dice, dice};

/// Long enough that no other run can have saved the same bytes, nor even half of them.
const UNIQUE_BYTES: u64 = 64;

#[derive(Clone, Debug)]
pub struct Workload {
    pub seed: u64,
    pub uploads_per_second: f64,
    pub reads_per_second: f64,
    /// Each power of two in here is as likely as any other.
    pub sizes: RangeInclusive<u64>,
    /// Sizes for a few uploads, which come at fixed turns so that no run lacks them.
    pub landmarks: &'static [(u64, u64)],
}

#[derive(Clone, Debug, PartialEq)]
pub enum Wish {
    Upload(Content, Manner),
    /// Two editors upload the same new bytes at once.
    Duplicates(Content),
    /// The rest are about a saved blob, which lies this far from the newest (0) to the oldest (1).
    Duplicate(f64),
    Read(f64, Dice),
    /// Asks for a blob that nobody has uploaded.
    Absent(Content, Dice),
}

impl Workload {
    /// Every wish in turn, with the seconds from the start at which it is due: a Poisson process.
    pub fn wishes(self) -> impl Iterator<Item = (f64, Wish)> {
        let rate = self.uploads_per_second + self.reads_per_second;
        let (mut due, mut uploads) = (0.0, 0);
        (0..).map(move |number| {
            let mut dice = dice(self.seed, "wish", number);
            due -= (1.0 - dice.random::<f64>()).ln() / rate;
            if dice.random_bool(self.uploads_per_second / rate) {
                uploads += 1;
                (due, self.upload(uploads, dice))
            } else {
                (due, read(dice))
            }
        })
    }

    fn upload(&self, turn: u64, mut dice: Dice) -> Wish {
        let key = dice.random();
        if let Some(&(_, size)) = self.landmarks.iter().find(|landmark| landmark.0 == turn) {
            return Wish::Upload(Content { key, size }, Manner::Plain);
        }
        let content = Content { key, size: spread(&mut dice, self.sizes.clone()) };
        let unique = Content { key, size: content.size.max(UNIQUE_BYTES) };
        match dice.random_range(0..100) {
            0..3 => Wish::Duplicates(content),
            3..6 => Wish::Duplicate(age(&mut dice)),
            6..9 => Wish::Upload(content, Manner::Slow),
            9..12 => Wish::Upload(unique, Manner::Cut { chunked: dice.random() }),
            12..14 => Wish::Upload(unique, Manner::Misnamed),
            14..30 => Wish::Upload(content, Manner::Named),
            30..45 => Wish::Upload(content, Manner::Chunked),
            _ => Wish::Upload(content, Manner::Plain),
        }
    }
}

fn read(mut dice: Dice) -> Wish {
    if dice.random_bool(0.05) {
        Wish::Absent(Content { key: dice.random(), size: UNIQUE_BYTES }, dice)
    } else {
        Wish::Read(age(&mut dice), dice)
    }
}

/// Mostly by ranges.
pub fn way_to_read(mut dice: Dice, blob: Blob) -> Request {
    let (size, first) = (blob.size, dice.random_range(0..blob.size.max(1)));
    let len = spread(&mut dice, 1..=4 << 20);
    let span = match dice.random_range(0..100) {
        0..8 => return Request::Head { blob },
        8..16 => return Request::Certificate { blob },
        16..40 => None,
        _ if size == 0 => None,
        40..48 => Some(Span::From(size.saturating_sub(len))),
        48..56 => Some(Span::Last(len)),
        _ => Some(Span::Between(first, first + len - 1)),
    };
    Request::Read { blob, span }
}

pub fn way_to_look_up(mut dice: Dice, blob: Blob) -> Request {
    match dice.random_range(0..3) {
        0 => Request::Read { blob, span: None },
        1 => Request::Head { blob },
        _ => Request::Certificate { blob },
    }
}

/// Half of all reads go to the newest eighth of the blobs.
fn age(dice: &mut Dice) -> f64 {
    dice.random::<f64>().powi(3)
}

fn spread(dice: &mut Dice, range: RangeInclusive<u64>) -> u64 {
    let (least, most) = range.into_inner();
    let log = dice.random_range((least.max(1) as f64).ln()..=(most.max(1) as f64).ln());
    (log.exp().round() as u64).clamp(least, most)
}
