//! Checking what is held against the disk itself. What is rotten is doubted.

use protocol::{Axis, Purpose, Slice, StripeNumber, StripeSet};

use crate::{
    BLOCK, Sliver, Store,
    key::{Item, Key},
    read::Reader,
};

/// What [`Store::verify`] gives.
#[derive(Debug, Default)]
pub struct Verified {
    pub bytes: usize,
    /// Those that are as they were put. Whether they were right then is for the caller to say.
    pub sound: Vec<Sliver>,
    /// The stripes with a sliver that was held, and was rotten or couldn't be read.
    pub failed: StripeSet,
    /// Some such sliver is still held: the disk gave an error that is no sign of rot.
    pub refused: bool,
    /// The first number that it didn't look at.
    pub rest: Option<StripeNumber>,
}

impl Store {
    /// Checks the first of these stripes, up to about `most_bytes` on each axis. Blocks.
    pub fn verify(&self, slice: Slice, stripes: &StripeSet, most_bytes: usize) -> Verified {
        self.verify_one(|| self.reader(Purpose::Scrub), slice, &Axis::BOTH, stripes, most_bytes)
    }

    /// The same for several slices of one volume. A stripe's slivers lie side by side for as long as
    /// they are in the log, and then take one read between them.
    pub fn verify_across(
        &self,
        slices: &[Slice],
        stripes: &StripeSet,
        most_bytes: usize,
    ) -> Verified {
        self.verify_several(self.reader(Purpose::Scrub), slices, &Axis::BOTH, stripes, most_bytes)
    }

    /// Half of either: the slivers of these axes, and not the lists of where they lie.
    pub fn verify_slivers(
        &self,
        slices: &[Slice],
        axes: &[Axis],
        stripes: &StripeSet,
        most_bytes: usize,
    ) -> Verified {
        let reader = || self.reader(Purpose::Scrub).slivers_from_disk();
        match *slices {
            [slice] => self.verify_one(reader, slice, axes, stripes, most_bytes),
            _ => self.verify_several(reader(), slices, axes, stripes, most_bytes),
        }
    }

    /// The other half, for all these stripes: the tables, and the headers of slivers in the log. Also
    /// their files' trailers, from which a lost index is rebuilt.
    pub fn verify_lists(&self, slices: &[Slice], stripes: &StripeSet) -> Verified {
        let mut verified = Verified::default();
        for (slice, axis) in slices.iter().flat_map(|&it| Axis::BOTH.map(|axis| (it, axis))) {
            let held = self.index().held_of(slice, axis, stripes);
            let keys = Vec::from_iter(held.iter().map(|number| Key { slice, axis, number }));
            let failed = self.reader(Purpose::Scrub).run(|reader| {
                let mut failed = Vec::new();
                for keys in keys.chunk_by(|a, b| a.partition() == b.partition()) {
                    let file = self.index().file(keys[0].partition());
                    let file = file.filter(|it| !it.is_all_doubted());
                    let has_trailer = file.is_none_or(|file| reader.has_trailer(&file));
                    let is_lost = |&&key: &&Key| !reader.is_listed(key) || !has_trailer;
                    failed.extend(keys.iter().filter(is_lost).map(|key| key.number));
                }
                failed
            });
            verified.refused |= failed.iter().any(|&number| self.holds(slice, axis, number));
            verified.failed.extend(failed);
        }
        verified
    }

    fn verify_one<'a>(
        &self,
        reader: impl Fn() -> Reader<'a>,
        slice: Slice,
        axes: &[Axis],
        stripes: &StripeSet,
        most_bytes: usize,
    ) -> Verified {
        let mut verified = Verified::default();
        for &axis in axes {
            let held = self.index().held_of(slice, axis, stripes);
            let before = |end: Option<StripeNumber>| {
                held.iter().take_while(move |&number| end.is_none_or(|end| number < end))
            };
            let (sound, rest) = reader().run(|reader| {
                reader.read_in_order((slice, axis), before(verified.rest), most_bytes)
            });
            verified.rest = rest.or(verified.rest);
            verified.bytes += sound.iter().map(|item| item.entry.len as usize).sum::<usize>();
            let numbers = StripeSet::from_iter(sound.iter().map(Item::number));
            for number in before(verified.rest).filter(|&it| !numbers.contains(it)) {
                verified.failed.insert(number);
                verified.refused |= self.holds(slice, axis, number);
            }
            verified.sound.extend(sound.into_iter().filter_map(|it| it.sliver(slice, axis)));
        }
        verified
    }

    fn verify_several(
        &self,
        reader: Reader,
        slices: &[Slice],
        axes: &[Axis],
        stripes: &StripeSet,
        most_bytes: usize,
    ) -> Verified {
        let files = slices.iter().flat_map(|&slice| axes.iter().map(move |&axis| (slice, axis)));
        let held = Vec::from_iter(
            files.map(|(slice, axis)| (slice, axis, self.index().held_of(slice, axis, stripes))),
        );
        let (verified, failed) = reader.run(|reader| {
            // The other slices' slivers are about as long as the first one's.
            let (mut numbers, mut batch, mut bytes) = (stripes.iter(), vec![], 0);
            while bytes < most_bytes.max(1)
                && let Some(number) = numbers.next()
            {
                let found = reader.find(Key { slice: slices[0], axis: axes[0], number });
                bytes += slices.len()
                    * found.map_or(BLOCK << 4, |it| it.entry.len.into()).max(BLOCK) as usize;
                batch.push(number);
            }
            // Slice by slice, so that each one's entries are read once.
            let keys = Vec::from_iter(held.iter().flat_map(|&(slice, axis, ref held)| {
                let numbers = batch.iter().filter(|&&number| held.contains(number));
                numbers.map(move |&number| Key { slice, axis, number })
            }));
            let mut verified = Verified { rest: numbers.next(), ..Verified::default() };
            let mut failed = vec![];
            for (key, item) in keys.iter().zip(reader.read(keys.iter().copied())) {
                match item {
                    Some(item) => {
                        verified.bytes += item.entry.len as usize;
                        verified.sound.extend(item.sliver(key.slice, key.axis));
                    }
                    None => failed.push(*key),
                }
            }
            (verified, failed)
        });
        let refused = failed.iter().any(|&key| self.index().holds(key));
        Verified { failed: failed.iter().map(|key| key.number).collect(), refused, ..verified }
    }
}
