//! Reading a stored [`RowPage`] back without decoding its rows.
//!
//! Every holder of the first volume does that for its whole copy after each switch. Rows are stored as
//! lists, which serde would read a byte at a time.

use std::fmt;

use serde::{
    Deserialize, Deserializer,
    de::{Error, SeqAccess, Visitor},
};
use serde_bytes::ByteBuf;

use crate::{
    CommitNumber,
    edits::{RowId, RowPage},
    encoding::ESCAPED_LEN,
};

/// The first fields of a page. Only the [encoding of records](crate::encoding) can skip the rest.
#[derive(Debug, PartialEq, Deserialize)]
pub struct PageSpan {
    pub rebuilt: CommitNumber,
    pub after: RowId,
    pub through: RowId,
    rows: Vec<RowLen>,
}

impl PageSpan {
    /// Of its rows.
    pub fn bytes(&self) -> u64 {
        self.rows.iter().map(|it| it.0 as u64).sum()
    }

    /// Whether it is a long page of version 12. An encrypted one has its rows as one.
    pub fn is_plain(&self) -> bool {
        self.rows.len() > 1
    }
}

impl From<&RowPage> for PageSpan {
    fn from(page @ &RowPage { rebuilt, after, through, .. }: &RowPage) -> PageSpan {
        let rows = page.rows.iter().map(|it| RowLen(it.len())).collect();
        PageSpan { rebuilt, after, through, rows }
    }
}

#[derive(Debug, PartialEq)]
struct RowLen(usize);

impl<'de> Deserialize<'de> for RowLen {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<RowLen, D::Error> {
        from.deserialize_tuple(2, RowLen(0))
    }
}

impl<'de> Visitor<'de> for RowLen {
    type Value = RowLen;

    fn expecting(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str("a row")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<RowLen, A::Error> {
        let len =
            parts.next_element::<ByteBuf>()?.ok_or_else(|| Error::missing_field("row"))?.len();
        // That length is written twice, so the row's last byte is still to come.
        if len == ESCAPED_LEN {
            parts.next_element::<u8>()?;
        }
        Ok(RowLen(len))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, Notary, Secret, encoding};

    #[test]
    fn a_stored_page_gives_its_span_whatever_the_lengths_of_its_rows() {
        let notary = Notary::new(&Secret([1; 32]));
        for len in (0..300).chain([16_383, 16_384, 70_000]) {
            let page = |count: u8| {
                let rows = (1..=count).map(|nth| (RowId([nth; 16]), vec![nth; len])).collect();
                RowPage::sign(&notary, ClusterId([1; 16]), CommitNumber(7), RowId::default(), rows)
            };
            let pages = [1, 2, 125].map(|count| page(count).unwrap());
            let spans: Vec<PageSpan> = encoding::decode(&encoding::encode(&pages[..])).unwrap();
            assert_eq!(spans, pages.each_ref().map(PageSpan::from));
            assert_eq!(spans[1].bytes(), 2 * len as u64);
        }
    }
}
