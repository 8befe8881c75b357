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
    rows: BTreeMap<Vec<Value>, Row>,
}

struct Row {
    spelled: String,
    /// Without it the table would have no row with its key.
    is_new: bool,
}

pub enum RowKey {
    /// It takes no other row's place.
    Unique,
    /// Its first so many values. It makes needless an earlier row that has the same.
    Overwrites(usize),
    /// The same, and the table has no such row.
    New(usize),
}

/// The text before the row of a `… VALUES (…) …` or a `… IN ($1)`, the row, and the text after it.
fn split(text: &'static str) -> [&'static str; 3] {
    if let Some(before) = text.strip_suffix("$1)").filter(|it| it.ends_with(" IN (")) {
        return [before, "$1", ")"];
    }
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

    /// The last statement about this one's table and its place, if that has the same text.
    fn like(&mut self, sql: &Sql) -> Option<(usize, &mut Rows)> {
        let table = sql.target();
        let last = self.statements.iter_mut().enumerate().rfind(|(_, it)| match it {
            Statement::Whole(other, _) => table.is_none_or(|table| other.contains(table)),
            Statement::Rows(other) => other.table == table,
        });
        match last {
            Some((place, Statement::Rows(last))) if last.text == sql.text => Some((place, last)),
            _ => None,
        }
    }

    /// Adds a row to the last statement about its table if that has the same text. The statement must
    /// read no other table.
    pub fn push_row(&mut self, sql: &Sql, key: RowKey, dialect: &Dialect) {
        let (is_new, text) = (matches!(key, RowKey::New(_)), sql.text);
        let key = match key {
            RowKey::Unique => vec![Value::Number(self.bytes as i64)],
            RowKey::Overwrites(len) | RowKey::New(len) => sql.values[..len].to_vec(),
        };
        let row = Row { spelled: sql.spell_part(split(text)[1], dialect), is_new };
        self.bytes += row.spelled.len();
        match self.like(sql) {
            Some((_, last)) => _ = last.rows.insert(key, row),
            None => {
                let (table, rows) = (sql.target(), [(key, row)].into());
                self.statements.push(Statement::Rows(Rows { text, table, rows }));
            }
        }
    }

    /// Takes back all of these rows, or none. They must be new, and no later statement about their table.
    pub fn withdraw(&mut self, insert: &Sql, keys: &[Vec<Value>]) -> bool {
        let Some((place, Rows { rows, .. })) = self.like(insert) else { return false };
        if !keys.iter().all(|key| rows.get(key).is_some_and(|row| row.is_new)) {
            return false;
        }
        keys.iter().for_each(|key| drop(rows.remove(key)));
        if rows.is_empty() {
            self.statements.remove(place);
        }
        true
    }

    pub fn into_message(self, dialect: &Dialect) -> String {
        let mut message = String::with_capacity(self.bytes);
        for statement in self.statements {
            match statement {
                Statement::Whole(_, spelled) => message.push_str(&spelled),
                Statement::Rows(Rows { text, rows, .. }) => {
                    let [before, _, after] = split(text).map(|part| dialect.translate(part));
                    let rows = Vec::from_iter(rows.into_values().map(|row| row.spelled));
                    message.extend([before, rows.join(","), after]);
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
                _ => unsent.push_row(&sql!(text, key, value), RowKey::Overwrites(1), &SQLITE),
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

    #[test]
    fn only_rows_that_nothing_has_seen_or_rests_on_are_withdrawn() {
        let (insert, delete) =
            ("INSERT INTO cats VALUES ($1)", "DELETE FROM cats WHERE id IN ($1)");
        let mut unsent = Unsent::default();
        let withdraw = |unsent: &mut Unsent, keys: &[i64]| {
            unsent.withdraw(&sql!(insert), &Vec::from_iter(keys.iter().map(|&it| vec![it.into()])))
        };
        unsent.push_row(&sql!(insert, 1), RowKey::New(1), &SQLITE);
        unsent.push_row(&sql!(insert, 2), RowKey::Overwrites(1), &SQLITE);
        assert!(!withdraw(&mut unsent, &[1, 2]) && !withdraw(&mut unsent, &[1, 3]));
        unsent.push_row(&sql!(delete, 7), RowKey::Unique, &SQLITE);
        assert!(!withdraw(&mut unsent, &[1]));
        unsent.push_row(&sql!(insert, 3), RowKey::New(1), &SQLITE);
        assert!(withdraw(&mut unsent, &[3]));
        unsent.push_row(&sql!(delete, 8), RowKey::Unique, &SQLITE);
        assert_eq!(
            unsent.into_message(&SQLITE),
            "INSERT INTO cats VALUES ( 1),( 2);DELETE FROM cats WHERE id IN ( 7, 8);"
        );
    }
}
