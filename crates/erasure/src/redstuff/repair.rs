//! Rebuilding a lost sliver from one symbol of each of many slivers that cross it.

use std::collections::HashMap;

use super::bundle::{Bundle, Piece, Strand, copy_strided};
use super::line_along;
use crate::rs::{Erasures, Line};
use crate::{Axis, Error, Layout, SliverIndex};

/// The body of a sliver that a helper holds, and the slivers of the other axis that want a symbol from it.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub layout: Layout,
    pub body: &'a [u8],
    pub wanted: &'a [SliverIndex],
}

/// For each source, a sliver of `axis`, the symbols where it crosses its wanted slivers, joined.
///
/// Sources may be of different stripes. They are extended together, so give many at once.
///
/// # Panics
/// If a wanted index is not below n.
pub fn symbols(axis: Axis, sources: &[Source]) -> Vec<Vec<u8>> {
    let mut answers: Vec<Vec<u8>> = sources.iter().map(Source::stored_symbols).collect();
    let mut batches: HashMap<Line, Vec<usize>> = HashMap::new();
    for (i, source) in sources.iter().enumerate() {
        let line = line_along(source.layout.code, axis);
        if !source.body.is_empty() && source.wanted.iter().any(|w| w.position() >= line.data) {
            batches.entry(line).or_default().push(i);
        }
    }
    for (line, members) in batches {
        let bundle: Bundle = members.iter().map(|&i| sources[i].strand()).collect();
        line.extend(
            bundle.used().min(line.data),
            bundle.len(),
            |tile| bundle.gather(tile),
            |tile| {
                for piece in bundle.pieces(tile.bytes.clone()) {
                    let i = members[piece.strand];
                    let symbols = answers[i].chunks_exact_mut(sources[i].layout.symbol_len());
                    for (symbol, wanted) in symbols.zip(sources[i].wanted) {
                        if let Some(parity) = wanted.position().checked_sub(line.data) {
                            let computed = &tile.row(parity)[piece.in_row.clone()];
                            symbol[piece.in_symbol.clone()].copy_from_slice(computed);
                        }
                    }
                }
            },
        );
    }
    answers
}

impl Source<'_> {
    /// The wanted symbols, with zeros for any that aren't in the sliver as it stands.
    fn stored_symbols(&self) -> Vec<u8> {
        let len = self.layout.symbol_len();
        let mut symbols = vec![0; self.wanted.len() * len];
        for (symbol, &wanted) in symbols.chunks_exact_mut(len).zip(self.wanted) {
            assert!(wanted.position() < self.layout.code.shards(), "no sliver {}", wanted.0);
            let rest = self.body.get(wanted.position() * len..).unwrap_or_default();
            let stored = &rest[..len.min(rest.len())];
            symbol[..stored.len()].copy_from_slice(stored);
        }
        symbols
    }

    fn strand(&self) -> Strand<'_> {
        Strand { bytes: self.body, symbol_len: self.layout.symbol_len() }
    }
}

/// The symbols collected so far for some lost slivers of one axis of one stripe.
#[derive(Clone)]
pub struct Rebuild {
    line: Line,
    symbol_len: usize,
    targets: usize,
    /// Systematic helpers from here on hold only padding, so their symbols are known to be zeros.
    used: usize,
    /// What the used systematic helpers gave, in order, with zeros for those that haven't.
    data: Vec<u8>,
    /// The same for the parity helpers.
    parity: Vec<u8>,
    known: Vec<bool>,
    missing: usize,
}

impl Rebuild {
    /// Starts on `targets` lost slivers of `axis`. The helpers are slivers of the other axis.
    pub fn new(layout: Layout, axis: Axis, targets: usize) -> Rebuild {
        let line = line_along(layout.code, axis);
        let used = if targets == 0 { 0 } else { layout.symbols_used(axis) };
        let symbol_len = layout.symbol_len();
        let mut known = vec![false; layout.code.shards()];
        known[used..line.data].fill(true);
        Rebuild {
            line,
            symbol_len,
            targets,
            used,
            data: vec![0; used * targets * symbol_len],
            parity: vec![0; line.parity * targets * symbol_len],
            known,
            missing: used,
        }
    }

    /// False if this helper's symbols were added already, or are known to be zeros.
    pub fn needs(&self, helper: SliverIndex) -> bool {
        self.known.get(helper.position()) == Some(&false)
    }

    /// Takes a helper's symbols, one for each target, unless they aren't [wanted](Self::wants).
    pub fn add(&mut self, helper: SliverIndex, symbols: &[u8]) -> Result<(), Error> {
        let (position, len) = (helper.position(), self.answer_len());
        if *self.known.get(position).ok_or(Error::NoSuchSliver(helper))? {
            return Ok(());
        }
        if symbols.len() != len {
            return Err(Error::WrongLength { index: helper, expected: len, got: symbols.len() });
        }
        let place = match position.checked_sub(self.line.data) {
            None => &mut self.data[position * len..],
            Some(parity) => &mut self.parity[parity * len..],
        };
        place[..len].copy_from_slice(symbols);
        self.known[position] = true;
        self.missing = self.missing.saturating_sub(1);
        Ok(())
    }

    /// How many more helpers are needed.
    pub fn missing(&self) -> usize {
        self.missing
    }

    fn answer_len(&self) -> usize {
        self.targets * self.symbol_len
    }

    /// The targets, with zeros for the symbols that no helper gave.
    fn with_gaps(&self) -> Vec<Vec<u8>> {
        let len = self.symbol_len;
        let sliver = |target: usize| {
            let mut sliver = vec![0; self.line.data * len];
            let column = self.data.get(target * len..).unwrap_or_default();
            copy_strided(&mut sliver, len, column, self.answer_len(), len);
            sliver
        };
        (0..self.targets).map(sliver).collect()
    }

    /// Deals out to the targets part of what a silent helper would have given, from `offset` on.
    fn fill_gap(&self, targets: &mut [Vec<u8>], helper: usize, offset: usize, mut bytes: &[u8]) {
        let len = self.symbol_len;
        let mut skip = offset % len;
        for target in &mut targets[offset / len..(offset + bytes.len()).div_ceil(len)] {
            let (share, rest) = bytes.split_at(bytes.len().min(len - skip));
            target[helper * len + skip..][..share.len()].copy_from_slice(share);
            (bytes, skip) = (rest, 0);
        }
    }
}

/// Finishes rebuilds that miss nothing. Those that heard from the same helpers share one decode.
///
/// `result[i][t]` is target `t` of `batch[i]`, padding and all: cut it to [`Layout::body_len`].
pub fn rebuild(batch: &[Rebuild]) -> Result<Vec<Vec<Vec<u8>>>, Error> {
    let mut alike: HashMap<(Line, Erasures), Vec<usize>> = HashMap::new();
    for (i, one) in batch.iter().enumerate() {
        let erasures = Erasures::new(one.line, one.used, |position| one.known[position])?;
        alike.entry((one.line, erasures)).or_default().push(i);
    }
    let mut slivers: Vec<_> = batch.iter().map(Rebuild::with_gaps).collect();
    for ((line, erasures), members) in alike {
        let bundle = |part: fn(&Rebuild) -> &[u8]| -> Bundle {
            let members = members.iter().map(|&i| &batch[i]);
            members.map(|one| Strand { bytes: part(one), symbol_len: one.answer_len() }).collect()
        };
        let (data, parity) = (bundle(|one| &one.data), bundle(|one| &one.parity));
        line.recover(
            &erasures,
            data.used(),
            data.len(),
            |tile| data.gather(tile),
            |tile| parity.gather(tile),
            |position, tile| {
                let row = tile.row(position);
                for Piece { strand, in_symbol, in_row } in data.pieces(tile.bytes.clone()) {
                    let i = members[strand];
                    batch[i].fill_gap(&mut slivers[i], position, in_symbol.start, &row[in_row]);
                }
            },
        );
    }
    Ok(slivers)
}
