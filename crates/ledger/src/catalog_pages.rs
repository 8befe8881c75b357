//! The catalog's tables as pages of rows: what a [snapshot](protocol::snapshot) has.
//!
//! Each page is read at another time, and a replay from before the first makes up for that. It can't
//! make up for a row that has moved behind the walk, since no outcome has it. So all that a row can
//! move to is read with it, or after it.

use futures::FutureExt;
use protocol::{
    CommitNumber, RpcError,
    catalog::{Object, Version},
    snapshot::{CatalogCursor, CatalogPage, ReadCatalog},
};
use serde::{Deserialize, Serialize};
use sqlx::{AssertSqlSafe, Row, any::AnyRow, query, query_scalar, raw_sql};

use crate::{
    Error, Prefetch, Reader, Result, Text,
    blobs::no_stripes,
    connection::SqlConnection,
    decode,
    dialect::Dialect,
    encode,
    sql::{Sql, Value, sql},
    statement_batch::StatementBatch,
};

/// A page ends with the row that takes it past this. The longest, with the tokens, has 8 MB.
const PAGE_BYTES: usize = 1 << 20;

/// In the order of the walk. A version is hidden after it was a key's, and a blob's grace begins after
/// its last reference has gone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Table {
    Documents,
    Buckets,
    BucketSettings,
    DeletedBuckets,
    /// Read with the next, since versions move both ways between them.
    Objects,
    KeptVersions,
    HiddenVersions,
    Holds,
    Blobs,
    Deletions,
    Calls,
    Takedowns,
    TokenUses,
    HoldCharges,
}

/// All that a snapshot takes the place of, but for `blobs` and these documents.
pub(crate) const REPLACED: &[&str] = &[
    "buckets",
    "bucket_settings",
    "deleted_buckets",
    "objects",
    "kept_versions",
    "versions",
    "holds",
    "deletions",
    "calls",
    "takedowns",
    "token_uses",
    "hold_charges",
];

macro_rules! documents {
    () => {
        "('access', 'retention', 'forgotten', 'lacks_edits', 'least_grace_is_set', 'maintenance')"
    };
}
pub(crate) use documents;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Bytes,
    Number,
    Text,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Cell {
    Null,
    Bytes(bytes::Bytes),
    Number(i64),
    Text(String),
}

struct Layout {
    columns: &'static [Kind],
    /// So many of the first columns.
    key: usize,
    /// The next `$3` rows after the key `$1`, or `$1` and `$2`.
    select: &'static str,
    insert: &'static str,
    /// A few, if each may be large.
    most_rows: usize,
    next: Option<Table>,
}

impl Table {
    fn layout(self) -> Layout {
        use Kind::*;
        let (key, most_rows) = (1, usize::MAX);
        match self {
            Table::Documents => Layout {
                columns: &[Text, Bytes],
                key,
                select: concat!(
                    "SELECT name, body FROM documents WHERE name > $1 AND name IN ",
                    documents!(),
                    " ORDER BY name LIMIT $3"
                ),
                insert: "INSERT INTO documents VALUES ($1, $2)",
                most_rows: 1,
                next: Some(Table::Buckets),
            },
            Table::Buckets => Layout {
                columns: &[Bytes, Bytes],
                key,
                select: "SELECT name, body FROM buckets WHERE name > $1 ORDER BY name LIMIT $3",
                insert: "INSERT INTO buckets VALUES ($1, $2)",
                most_rows,
                next: Some(Table::BucketSettings),
            },
            Table::BucketSettings => Layout {
                columns: &[Bytes, Text, Number, Bytes],
                key: 2,
                select: "SELECT bucket, setting, created_ns, body FROM bucket_settings
                         WHERE (bucket, setting) > ($1, $2) ORDER BY bucket, setting LIMIT $3",
                insert: "INSERT INTO bucket_settings VALUES ($1, $2, $3, $4)",
                most_rows: 16,
                next: Some(Table::DeletedBuckets),
            },
            Table::DeletedBuckets => Layout {
                columns: &[Bytes, Bytes, Number],
                key,
                select: "SELECT name, removal, hidden_ms FROM deleted_buckets
                         WHERE name > $1 ORDER BY name LIMIT $3",
                insert: "INSERT INTO deleted_buckets VALUES ($1, $2, $3)",
                most_rows,
                next: Some(Table::KeptVersions),
            },
            Table::Objects => Layout {
                columns: &[Bytes, Bytes, Bytes, Bytes],
                insert: "INSERT INTO objects VALUES ($1, $2, $3, $4)",
                ..Table::KeptVersions.layout()
            },
            // From the path `$1`, which may be among the versions of the key `$2`. An object has no name.
            Table::KeptVersions => Layout {
                columns: &[Bytes, Bytes, Number, Bytes, Bytes, Bytes, Number],
                key,
                select: "SELECT * FROM (
                        SELECT path, name, is_null, blob, body, attributes, since_ms FROM kept_versions
                        WHERE path >= $1 ORDER BY path LIMIT $3
                    ) AS kept UNION ALL SELECT * FROM (
                        SELECT path, $5, 0, blob, body, attributes, (SELECT clock_ms FROM head) FROM objects
                        WHERE path >= $1 ORDER BY path LIMIT $3
                    ) AS later UNION ALL
                    SELECT path, $5, 0, blob, body, attributes, (SELECT clock_ms FROM head) FROM objects
                    WHERE path = $2",
                insert: "INSERT INTO kept_versions VALUES ($1, $2, $3, $4, $5, $6, $7)",
                most_rows,
                next: Some(Table::HiddenVersions),
            },
            Table::HiddenVersions => Layout {
                columns: &[Bytes, Bytes, Bytes, Bytes, Bytes, Number],
                key,
                select: "SELECT id, blob, body, attributes, removal, hidden_ms FROM versions
                         WHERE id > $1 ORDER BY id LIMIT $3",
                insert: "INSERT INTO versions VALUES ($1, $2, $3, $4, $5, $6)",
                most_rows,
                next: Some(Table::Holds),
            },
            Table::Holds => Layout {
                columns: &[Bytes, Text],
                key: 2,
                select: "SELECT blob, holder FROM holds WHERE (blob, holder) > ($1, $2)
                         ORDER BY blob, holder LIMIT $3",
                insert: "INSERT INTO holds VALUES ($1, $2)",
                most_rows,
                next: Some(Table::Blobs),
            },
            // Of its stripes, only whether it has been given up.
            Table::Blobs => Layout {
                columns: &[Bytes, Number, Bytes, Number],
                key,
                select: "SELECT id, size, CASE WHEN length(stripes) = length($4) AND stripes = $4 THEN $4 ELSE $5 END,
                                certified_ms
                         FROM blobs WHERE id > $1 ORDER BY id LIMIT $3",
                insert: "INSERT INTO blobs VALUES ($1, $2, $3, 0, 0, $4, NULL) ON CONFLICT (id)
                         DO UPDATE SET stripes = excluded.stripes, certified_ms = excluded.certified_ms",
                most_rows,
                next: Some(Table::Deletions),
            },
            Table::Deletions => Layout {
                columns: &[Bytes, Number],
                key,
                select: "SELECT blob, since_ms FROM deletions WHERE blob > $1 ORDER BY blob LIMIT $3",
                insert: "INSERT INTO deletions VALUES ($1, $2)",
                most_rows,
                next: Some(Table::Calls),
            },
            Table::Calls => Layout {
                columns: &[Bytes, Number],
                key,
                select: "SELECT id, at_ms FROM calls WHERE id > $1 ORDER BY id LIMIT $3",
                insert: "INSERT INTO calls VALUES ($1, $2)",
                most_rows,
                next: Some(Table::Takedowns),
            },
            Table::Takedowns => Layout {
                columns: &[Bytes],
                key,
                select: "SELECT blob FROM takedowns WHERE blob > $1 ORDER BY blob LIMIT $3",
                insert: "INSERT INTO takedowns VALUES ($1)",
                most_rows,
                next: Some(Table::TokenUses),
            },
            Table::TokenUses => Layout {
                columns: &[Bytes, Number],
                key,
                select: "SELECT alias, at_ms FROM token_uses WHERE alias > $1 ORDER BY alias LIMIT $3",
                insert: "INSERT INTO token_uses VALUES ($1, $2)",
                most_rows,
                next: Some(Table::HoldCharges),
            },
            Table::HoldCharges => Layout {
                columns: &[Bytes, Text, Bytes, Number],
                key: 2,
                select: "SELECT blob, holder, body, dropped_ms FROM hold_charges
                         WHERE (blob, holder) > ($1, $2) ORDER BY blob, holder LIMIT $3",
                insert: "INSERT INTO hold_charges VALUES ($1, $2, $3, $4)",
                most_rows,
                next: None,
            },
        }
    }

    fn start(self) -> PlaceInCatalog {
        let Layout { columns, key, .. } = self.layout();
        let least = |kind: &Kind| match kind {
            Kind::Text => Cell::Text(String::new()),
            _ => Cell::Bytes([][..].into()),
        };
        PlaceInCatalog { table: self, key: columns[..key].iter().map(least).collect() }
    }
}

/// What a [`CatalogCursor`] has.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlaceInCatalog {
    table: Table,
    key: Vec<Cell>,
}

#[derive(Serialize, Deserialize)]
struct TableRow {
    table: Table,
    cells: Vec<Cell>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CatalogRows {
    rows: Vec<TableRow>,
}

impl Cell {
    fn read(row: &AnyRow, column: usize, kind: Kind) -> Result<Cell> {
        let cell = match kind {
            Kind::Bytes => {
                row.try_get::<Option<Vec<u8>>, _>(column)?.map(|it| Cell::Bytes(it.into()))
            }
            Kind::Number => row.try_get::<Option<i64>, _>(column)?.map(Cell::Number),
            Kind::Text => row.try_get::<Option<String>, _>(column)?.map(Cell::Text),
        };
        Ok(cell.unwrap_or(Cell::Null))
    }

    fn bytes(&self) -> &[u8] {
        match self {
            Cell::Bytes(bytes) => bytes,
            Cell::Text(text) => text.as_bytes(),
            Cell::Null | Cell::Number(_) => &[],
        }
    }

    fn value(&self) -> Result<Value> {
        Ok(match self {
            Cell::Null => Value::Null,
            Cell::Bytes(bytes) => bytes[..].into(),
            Cell::Number(number) => (*number).into(),
            Cell::Text(text) => Text::new(text)?.into(),
        })
    }
}

impl PlaceInCatalog {
    fn of(CatalogCursor(bytes): &CatalogCursor) -> Result<PlaceInCatalog> {
        if bytes.is_empty() {
            return Ok(Table::Documents.start());
        }
        let is_sound = |it: &PlaceInCatalog| {
            let kinds =
                |it: &PlaceInCatalog| Vec::from_iter(it.key.iter().map(std::mem::discriminant));
            it.table != Table::Objects && kinds(it) == kinds(&it.table.start())
        };
        let place = decode(bytes).ok().filter(is_sound);
        place.ok_or_else(|| RpcError::invalid("that is no place in the catalog").into())
    }

    /// The key among whose versions it is.
    fn split_key(&self) -> Option<&[u8]> {
        let path = self.key[0].bytes();
        let end = path.iter().position(|&it| it == 0).filter(|_| self.table == Table::KeptVersions);
        end.map(|end| &path[..end])
    }
}

impl Reader {
    /// Up to so many rows, but at least two of a key's versions.
    pub async fn catalog_page(&self, read: ReadCatalog, rows: usize) -> Result<CatalogPage> {
        let (place, _turn) = (PlaceInCatalog::of(&read.cursor)?, self.turn_in_bulk().await?);
        self.read_since(read.since, move |db| page(db, place, rows.max(2)).boxed()).await
    }
}

async fn page(db: &mut SqlConnection, place: PlaceInCatalog, limit: usize) -> Result<CatalogPage> {
    let (table, Layout { columns, key, select, most_rows, next, .. }) =
        (place.table, place.table.layout());
    let second =
        place.key.get(1).map_or(Ok(place.split_key().unwrap_or_default().into()), Cell::value)?;
    let limit = limit.min(most_rows);
    let select =
        sql!(select, place.key[0].value()?, second, limit as i64, no_stripes(), Vec::new());
    let found = raw_sql(AssertSqlSafe(select.spell(Dialect::of(db)))).fetch_all(&mut *db).await?;
    let seen: i64 = query_scalar("SELECT commit_number FROM head").fetch_one(db).await?;

    let mut rows = vec![];
    for row in found {
        let cells = (0..).zip(columns).map(|(nth, &kind)| Cell::read(&row, nth, kind));
        rows.push(TableRow { table, cells: cells.collect::<Result<_>>()? });
    }
    if table == Table::KeptVersions {
        rows = versions_in_order(rows, &place)?;
    }
    let (mut bytes, mut count) = (0, 0);
    while count < rows.len().min(limit) && (bytes < PAGE_BYTES || count < 2) {
        bytes += rows[count].cells.iter().map(|it| it.bytes().len()).sum::<usize>();
        count += 1;
    }
    let is_last = count == rows.len() && count < limit;
    rows.truncate(count);
    let next = match is_last {
        true => next.map(Table::start),
        false if table == Table::KeptVersions => Some(end_of_versions(&mut rows)),
        false => Some(PlaceInCatalog { table, key: rows[count - 1].cells[..key].into() }),
    };
    Ok(CatalogPage {
        rows: encode(&CatalogRows { rows }).into(),
        next: next.map(|it| CatalogCursor(encode(&it).into())),
        seen: CommitNumber(seen as u64),
    })
}

/// A key may have more versions than a page. One that the walk has yet to reach may have become current
/// since the last page. It is then taken as it was, and the replay uncovers it again.
fn versions_in_order(found: Vec<TableRow>, from: &PlaceInCatalog) -> Result<Vec<TableRow>> {
    let mut rows = vec![];
    for TableRow { table, cells } in found {
        let [path, name, _, blob, body, attributes, now] = &cells[..] else { unreachable!() };
        let (blob, attributes) = (blob.clone(), attributes.clone());
        if !name.bytes().is_empty() {
            rows.push(TableRow { table, cells });
        } else if from.split_key() != Some(path.bytes()) {
            let cells = vec![path.clone(), blob, body.clone(), attributes];
            rows.push(TableRow { table: Table::Objects, cells });
        } else {
            let version: Version = decode::<Object>(body.bytes())?.with_comeback(None).into();
            let kept = [path.bytes(), &[0], &version.id().0.map(|byte| !byte)].concat();
            let (kept, body) = (Cell::Bytes(kept.into()), Cell::Bytes(encode(&version).into()));
            let is_null = Cell::Number(version.is_null().into());
            if kept >= from.key[0] {
                let cells = vec![kept, path.clone(), is_null, blob, body, attributes, now.clone()];
                rows.push(TableRow { table, cells });
            }
        }
    }
    rows.sort_by(|a, b| a.cells[0].cmp(&b.cells[0]));
    Ok(rows)
}

/// A last object is left for the next page. That could otherwise meet it again, as a noncurrent version.
fn end_of_versions(rows: &mut Vec<TableRow>) -> PlaceInCatalog {
    let path = match rows.pop_if(|last| last.table == Table::Objects) {
        Some(object) => object.cells[0].bytes().into(),
        None => [rows[rows.len() - 1].cells[0].bytes(), &[0]].concat(),
    };
    PlaceInCatalog { table: Table::KeptVersions, key: vec![Cell::Bytes(path.into())] }
}

/// Adds the [rows](CatalogPage::rows) of a page to tables that lack them.
pub(crate) async fn insert_page(db: &mut StatementBatch, page: &[u8]) -> Result<()> {
    for TableRow { table, cells } in decode::<CatalogRows>(page)?.rows {
        let Layout { columns, insert, .. } = table.layout();
        match &cells[..] {
            _ if cells.len() != columns.len() => {
                return Err(Error::Unusable(format!("a snapshot has a bad row of {table:?}")));
            }
            // The tokens' hashes must not be in a statement, which the database may log.
            [Cell::Text(name), body] if table == Table::Documents => {
                let insert = query(insert).bind(name.clone()).bind(body.bytes().to_vec());
                insert.execute(db.bypass(&Prefetch::newest_edit())).await?;
            }
            _ => {
                let values = cells.iter().map(Cell::value).collect::<Result<_>>()?;
                _ = db.write_row(Sql { text: insert, values });
                db.send_if_long().await?;
            }
        }
    }
    Ok(())
}
