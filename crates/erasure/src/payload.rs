//! A stripe's bytes, which need not lie in one buffer.

use std::borrow::Cow;

use bytes::Bytes;

pub trait Payload {
    /// The bytes in order, in buffers of any lengths.
    fn buffers(&self) -> impl Iterator<Item = &[u8]>;

    /// Cuts it into runs of `len` bytes, of which the last may be shorter. Only those that span two
    /// buffers are copied.
    fn runs(&self, len: usize) -> Vec<Cow<'_, [u8]>> {
        let mut runs: Vec<Cow<[u8]>> = vec![];
        for mut buffer in self.buffers() {
            if let Some(short) = runs.last_mut().filter(|run| run.len() < len) {
                let (now, later) = buffer.split_at(buffer.len().min(len - short.len()));
                match short {
                    Cow::Borrowed(start) => *short = [start, now].concat().into(),
                    Cow::Owned(start) => start.extend_from_slice(now),
                }
                buffer = later;
            }
            runs.extend(buffer.chunks(len).map(Cow::Borrowed));
        }
        runs
    }
}

impl Payload for [u8] {
    fn buffers(&self) -> impl Iterator<Item = &[u8]> {
        [self].into_iter()
    }
}

impl Payload for Vec<u8> {
    fn buffers(&self) -> impl Iterator<Item = &[u8]> {
        self[..].buffers()
    }
}

impl Payload for [Bytes] {
    fn buffers(&self) -> impl Iterator<Item = &[u8]> {
        self.iter().map(Bytes::as_ref)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn runs_do_not_depend_on_the_buffers(
            buffers in vec(vec(any::<u8>(), 0..40).prop_map(Bytes::from), 0..9), len in 1..70usize,
        ) {
            let whole = buffers.concat();
            prop_assert_eq!(buffers.runs(len), Vec::from_iter(whole.chunks(len)));
        }
    }
}
