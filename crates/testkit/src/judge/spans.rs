//! Sets of stretches of time.

use crate::history::Moment;

/// Disjoint, and in order.
#[derive(Clone, Debug, Default)]
pub struct Spans(Vec<(Moment, Moment)>);

impl Spans {
    /// The times that at least `depth` of these stretches cover.
    pub fn covered(spans: impl IntoIterator<Item = (Moment, Moment)>, depth: usize) -> Spans {
        let spans = spans.into_iter().filter(|(from, to)| from <= to);
        let mut edges: Vec<_> = spans.flat_map(|(from, to)| [(from, false), (to, true)]).collect();
        edges.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        let (mut covered, mut open, mut since) = (vec![], 0, 0.0);
        for (at, closes) in edges {
            if closes {
                covered.extend((open == depth).then_some((since, at)));
                open -= 1;
            } else {
                open += 1;
                since = if open == depth { at } else { since };
            }
        }
        Spans(covered)
    }

    /// The parts of these that fall between the two moments.
    pub fn between(&self, from: Moment, to: Moment) -> impl Iterator<Item = (Moment, Moment)> {
        let rest = &self.0[self.0.partition_point(|span| span.1 < from)..];
        rest.iter().take_while(move |span| span.0 <= to).map(move |s| (s.0.max(from), s.1.min(to)))
    }

    pub fn all(&self) -> impl Iterator<Item = (Moment, Moment)> {
        self.0.iter().copied()
    }

    pub fn overlap(&self, from: Moment, to: Moment) -> bool {
        self.between(from, to).next().is_some()
    }

    pub fn contain(&self, from: Moment, to: Moment) -> bool {
        self.between(from, to).next() == Some((from, to))
    }

    /// How much of the time between the two moments these leave.
    pub fn seconds_outside(&self, from: Moment, to: Moment) -> f64 {
        (to - from).max(0.0) - self.between(from, to).map(|(a, b)| (b - a).max(0.0)).sum::<f64>()
    }
}

impl FromIterator<(Moment, Moment)> for Spans {
    fn from_iter<I: IntoIterator<Item = (Moment, Moment)>>(spans: I) -> Spans {
        Spans::covered(spans, 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_merge_and_are_measured() {
        let stretches = [(5.0, 7.0), (0.0, 2.0), (1.0, 3.0), (3.0, 4.0), (6.0, f64::INFINITY)];
        let any = Spans::from_iter(stretches);
        assert_eq!(any.0, [(0.0, 4.0), (5.0, f64::INFINITY)]);
        assert_eq!(Spans::covered(stretches, 2).0, [(1.0, 2.0), (3.0, 3.0), (6.0, 7.0)]);
        assert_eq!(any.seconds_outside(-1.0, 9.0), 2.0);
        assert!(any.contain(1.0, 4.0) && !any.contain(1.0, 5.0));
        assert!(any.overlap(4.5, 5.0) && !any.overlap(4.2, 4.8));
    }
}
