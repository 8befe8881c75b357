//! Statements that are waiting to be sent. The database plans each one under the ledger's lock,
//! which costs more than running it. So rows that are written alike share a statement.

use std::collections::BTreeMap;

use crate::{
    dialect::Dialect,
    sql::{Sql, Value},
};

#[derive(Default)]
pub struct Unsent {
    statements: Vec<Statement>,
    bytes: usize,
}

enum Statement {
    /// Its text without its values, and with them.
    Whole(&'static str, String),
    Rows(Rows),
}

struct Rows {
    text: &'static str,
    table: Option<&'static str>,
    /// Each is spelled out, and found by its key.
    rows: BTreeMap<Vec<Value>, String>,
}

/// The text before the row of a `… VALUES (…) …`, the row, and the text after it.
fn split(text: &'static str) -> [&'static str; 3] {
    let start = text.find("VALUES (").expect("it has a row") + "VALUES ".len();
    let end = start + text[start..].find(')').expect("the row ends") + 1;
    [&text[..start], &text[start..end], &text[end..]]
}

impl Unsent {
    pub fn statements(&self) -> usize {
        self.statements.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, text: &'static str, spelled: String) {
        self.bytes += spelled.len();
        self.statements.push(Statement::Whole(text, spelled));
    }

    /// Adds a row to the last statement about its table if that has the same text, in the place of
    /// any row whose first `key_len` values, if that is given, are the same. The statement must read
    /// no other table.
    pub fn push_row(&mut self, sql: &Sql, key_len: Option<usize>, dialect: &Dialect) {
        let (text, table) = (sql.text, sql.target());
        let unique = || vec![Value::Number(self.bytes as i64)];
        let key = key_len.map_or_else(unique, |len| sql.values[..len].to_vec());
        let row = sql.spell_part(split(text)[1], dialect);
        self.bytes += row.len();
        let last = self.statements.iter_mut().rfind(|statement| match statement {
            Statement::Whole(other, _) => table.is_none_or(|table| other.contains(table)),
            Statement::Rows(other) => other.table == table,
        });
        match last {
            Some(Statement::Rows(last)) if last.text == text => _ = last.rows.insert(key, row),
            _ => self.statements.push(Statement::Rows(Rows {
                text,
                table,
                rows: [(key, row)].into(),
            })),
        }
    }

    pub fn into_message(self, dialect: &Dialect) -> String {
        let mut message = String::with_capacity(self.bytes);
        for statement in self.statements {
            match statement {
                Statement::Whole(_, spelled) => message.push_str(&spelled),
                Statement::Rows(Rows { text, rows, .. }) => {
                    let [before, _, after] = split(text).map(|part| dialect.translate(part));
                    message.extend([before, Vec::from_iter(rows.into_values()).join(","), after]);
                }
            }
            message.push(';');
        }
        message
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{dialect::SQLITE, sql::sql};

    #[test]
    fn a_row_joins_its_like_unless_a_statement_between_them_is_about_its_table() {
        let cats = "INSERT INTO cats VALUES ($1,$2) ON CONFLICT DO NOTHING";
        let dogs = "INSERT INTO dogs VALUES ($1,$2)";
        let mut unsent = Unsent::default();
        for (text, key, value) in [
            (cats, 1, 10),
            (dogs, 1, 10),
            (cats, 2, 20),
            ("DELETE FROM mice WHERE id IN (SELECT id FROM dogs)", 0, 0),
            (cats, 1, 11),
            (dogs, 2, 20),
        ] {
            match key {
                0 => unsent.push(text, text.into()),
                _ => unsent.push_row(&sql!(text, key, value), Some(1), &SQLITE),
            }
        }
        assert_eq!(
            unsent.into_message(&SQLITE),
            "INSERT INTO cats VALUES ( 1, 11),( 2, 20) ON CONFLICT DO NOTHING;\
             INSERT INTO dogs VALUES ( 1, 10);\
             DELETE FROM mice WHERE id IN (SELECT id FROM dogs);\
             INSERT INTO dogs VALUES ( 2, 20);"
        );
    }
}
