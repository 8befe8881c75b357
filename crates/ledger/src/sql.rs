//! Statements that carry their values, so that many can go to the database in one message. With
//! bound parameters each would take a round trip of its own.
//!
//! A value is written only as a number or in hexadecimal, so none can be taken for SQL.

use protocol::RpcError;

use crate::{Result, dialect::Dialect};

/// A statement with `$1`, `$2`, … up to `$9`, and the values for them.
macro_rules! sql {
    ($text:expr $(, $value:expr)* $(,)?) => {
        $crate::sql::Sql { text: $text, values: vec![$($value.into()),*] }
    };
}
pub(crate) use sql;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sql {
    pub text: &'static str,
    pub values: Vec<Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    Null,
    Number(i64),
    /// For `IN ($1)`. There must be at least one.
    Numbers(Vec<i64>),
    /// The same.
    Keys(Vec<Vec<u8>>),
    Bytes(Vec<u8>),
    Text(String),
}

/// Text from outside that either database will take. Only the program's own can go without it.
pub struct Text(String);

impl Text {
    /// PostgreSQL would fail on a NUL, and with it everybody's decisions in the same transaction.
    pub fn new(text: &str) -> Result<Text> {
        if text.contains('\0') {
            return Err(RpcError::invalid("a name can't have a NUL").into());
        }
        Ok(Text(text.into()))
    }

    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }
}

impl Sql {
    /// The table that it changes, which is the first word that isn't a keyword.
    pub fn target(&self) -> Option<&'static str> {
        let table = self.text.split_whitespace().find(|word| word.starts_with(char::is_lowercase));
        table.filter(|_| !self.text.starts_with("SELECT"))
    }

    pub fn spell(&self, dialect: &Dialect) -> String {
        self.spell_part(self.text, dialect)
    }

    /// One statement for several `SELECT`s of the same text. Each row gets a last column, which
    /// says whose it is.
    pub fn spell_together(selects: &[&Sql], dialect: &Dialect) -> String {
        let (mut select, mut rows) = (dialect.translate(selects[0].text), vec![]);
        for nth in 1..=selects[0].values.len() {
            select = select.replace(&format!("${nth}"), &format!("wanted.column{}", nth + 1));
        }
        for (nth, Sql { values, .. }) in selects.iter().enumerate() {
            let mut row = format!("({nth}");
            for value in values {
                row.push(',');
                value.spell(dialect, &mut row);
            }
            rows.push(row + ")");
        }
        // The offset keeps the planner from making it a join, for which it might scan the table.
        format!(
            "SELECT found.*, wanted.column1 FROM (VALUES {}) wanted, LATERAL ({select} OFFSET 0) found",
            rows.join(",")
        )
    }

    /// Its text, for a statement in which so many other values come first.
    pub fn text_after(&self, others: usize) -> String {
        let mut pieces = self.text.split('$');
        let first = String::from_iter(pieces.next());
        pieces.fold(first, |text, piece| {
            format!("{text}${}{}", others + usize::from(piece.as_bytes()[0] - b'0'), &piece[1..])
        })
    }

    /// Puts its values into a part of its text.
    pub fn spell_part(&self, part: &str, dialect: &Dialect) -> String {
        let text = dialect.translate(part);
        let mut pieces = text.split('$');
        let mut out = String::from_iter(pieces.next());
        for piece in pieces {
            self.values[usize::from(piece.as_bytes()[0] - b'1')].spell(dialect, &mut out);
            out.push_str(&piece[1..]);
        }
        out
    }
}

impl Value {
    fn spell(&self, dialect: &Dialect, out: &mut String) {
        let ((before, after), middle) = match self {
            Value::Null => (("", ""), "NULL".into()),
            Value::Number(number) => ((" ", ""), number.to_string()),
            Value::Numbers(numbers) => {
                (("", ""), Vec::from_iter(numbers.iter().map(i64::to_string)).join(","))
            }
            Value::Keys(keys) => {
                let (before, after) = dialect.around_bytes;
                let keys = keys.iter().map(|it| format!("{before}{}{after}", hex::encode(it)));
                (("", ""), Vec::from_iter(keys).join(","))
            }
            Value::Bytes(bytes) => (dialect.around_bytes, hex::encode(bytes)),
            Value::Text(text) => (dialect.around_text, hex::encode(text)),
        };
        out.extend([before, &middle, after]);
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Value {
        Value::Number(number)
    }
}

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Value {
        Value::Bytes(bytes)
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Value {
        Value::Bytes(bytes.into())
    }
}

impl<const N: usize> From<[u8; N]> for Value {
    fn from(bytes: [u8; N]) -> Value {
        Value::Bytes(bytes.into())
    }
}

impl From<&'static str> for Value {
    fn from(text: &'static str) -> Value {
        Value::Text(text.into())
    }
}

impl From<Text> for Value {
    fn from(Text(text): Text) -> Value {
        Value::Text(text)
    }
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        value.map_or(Value::Null, T::into)
    }
}
