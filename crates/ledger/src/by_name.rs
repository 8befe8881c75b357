//! Reading a name with one statement, and no turn at the lock.
//!
//! A transaction would prove that this server is the primary. The nodes' marks prove as much as a read
//! needs: a server that has them all has every edit that anybody has been told of (rule 6). One statement
//! sees one snapshot, so it checks those and reads the name together.

use std::collections::BTreeMap;

use futures::FutureExt;
use protocol::{
    CommitNumber,
    catalog::{
        Attributes, CatalogError, FoundVersion, GetBucket, GetObject, GetVersion, Name, Object,
        Shown, Versioning,
    },
    edits::RowId,
};
use serde::de::DeserializeOwned;
use sqlx::{AssertSqlSafe, query_as};

use crate::{
    Prefetch, Reader, Result, decode,
    dialect::Dialect,
    edits::{MOST_UNSAVED_ROWS, shows_any},
    kept_versions::{found_version, is_wanted},
    sql::{Sql, Value, sql},
};

/// The first row of each of a question's reads.
pub struct NamedRows(BTreeMap<Prefetch, Vec<u8>>);

impl NamedRows {
    fn value<T: DeserializeOwned>(&self, read: Prefetch) -> Result<Option<T>> {
        self.0.get(&read).map(|it| decode(it)).transpose()
    }

    fn require_bucket(&self, name: &str) -> Result<()> {
        let has_it = self.0.contains_key(&Prefetch::bucket(name));
        has_it.then_some(()).ok_or(CatalogError::NoSuchBucket.into())
    }
}

/// A question whose reads are known beforehand. It must answer as its transaction would.
pub trait ByName {
    type Found;

    fn reads(&self) -> Vec<Prefetch>;
    fn answer(&self, rows: &NamedRows) -> Result<Self::Found>;
}

impl ByName for GetBucket {
    type Found = ();

    fn reads(&self) -> Vec<Prefetch> {
        vec![Prefetch::bucket(&self.0)]
    }

    fn answer(&self, rows: &NamedRows) -> Result<()> {
        rows.require_bucket(&self.0)
    }
}

impl ByName for GetObject {
    type Found = (Object, Attributes);

    fn reads(&self) -> Vec<Prefetch> {
        vec![Prefetch::object(&self.0), Prefetch::bucket(&self.0.bucket)]
    }

    fn answer(&self, rows: &NamedRows) -> Result<Self::Found> {
        match rows.value(Prefetch::object(&self.0))? {
            Some(found) => Ok(found),
            None => rows.require_bucket(&self.0.bucket).and(Err(CatalogError::NoSuchKey.into())),
        }
    }
}

impl ByName for GetVersion {
    type Found = FoundVersion;

    fn reads(&self) -> Vec<Prefetch> {
        Prefetch::to_find(&self.0, self.1)
    }

    fn answer(&self, rows: &NamedRows) -> Result<FoundVersion> {
        let &GetVersion(ref name @ Name { ref bucket, .. }, wanted) = self;
        let versioning = rows.value(Prefetch::versioning(bucket))?.unwrap_or_default();
        let version = match rows.value(Prefetch::object(name))? {
            Some((object, attributes)) if is_wanted(&object, wanted) => {
                Some((object.into(), attributes))
            }
            _ if versioning == Versioning::Off => None,
            _ => rows.value(Prefetch::kept(name, wanted))?,
        };
        found_version(version, wanted, versioning)
            .or_else(|why| rows.require_bucket(bucket).and(Err(why.into())))
    }
}

/// What a server must have, to answer with no transaction.
pub struct Required {
    /// The commits that stand for all the nodes' marks. There is at least one.
    pub commits: Vec<CommitNumber>,
    /// Its fleet and tokens must be as of this one, which has the epoch whose nodes were heard.
    pub view: CommitNumber,
}

pub enum NamedRead {
    Found(NamedRows),
    /// The nodes may lack an edit that the answer would tell of.
    Unsaved,
    /// The server lacks something, or has a later view. Only a transaction can tell why.
    Unproven,
}

/// The places of these among the statement's parts. The question's reads follow.
const HEAD: i64 = 0;
const COMMITS: i64 = 1;
const UNSAVED: i64 = 2;

impl Reader {
    pub async fn read_by_name(
        &self,
        Required { commits, view }: Required,
        reads: Vec<Prefetch>,
        shown: &Shown,
    ) -> Result<NamedRead> {
        let number = |it: Option<&CommitNumber>| it.map_or(0, |it| it.0 as i64);
        let (first, last) = (number(commits.iter().min()), number(commits.iter().max()));
        let checks = [
            sql!("SELECT $1, view_number FROM head WHERE restored = 0", vec![0_u8]),
            sql!(
                "SELECT $1, number FROM commits WHERE number BETWEEN $2 AND $3",
                vec![0_u8],
                first,
                last
            ),
            sql!(
                "SELECT body, 0 FROM edits WHERE id > coalesce((SELECT saved FROM edits_head), $1)
                 ORDER BY id LIMIT $2",
                RowId::default().0,
                MOST_UNSAVED_ROWS as i64,
            ),
        ];
        let parts = checks.into_iter().chain(reads.iter().map(|it| it.select().clone()));
        let rows = self.read_together(parts.collect()).await?;
        let of = |part: i64| rows.iter().filter(move |it| it.0 == part);
        let has = |part, number: CommitNumber| of(part).any(|it| it.2 as u64 == number.0);
        if !has(HEAD, view) || !commits.iter().all(|&it| has(COMMITS, it)) {
            return Ok(NamedRead::Unproven);
        } else if shows_any(shown, &Vec::from_iter(of(UNSAVED).map(|it| &it.1)))? {
            return Ok(NamedRead::Unsaved);
        }
        let found = (UNSAVED + 1..).zip(reads);
        let found = found.filter_map(|(part, read)| Some((read, of(part).next()?.1.clone())));
        Ok(NamedRead::Found(NamedRows(found.collect())))
    }

    /// Each gives bytes and a number, and each row has its statement's place before those. The values are
    /// bound, so that the server plans each kind of question only once.
    async fn read_together(&self, selects: Vec<Sql>) -> Result<Vec<(i64, Vec<u8>, i64)>> {
        let (mut parts, mut values) = (vec![], vec![]);
        for (place, select) in selects.into_iter().enumerate() {
            let text = select.text_after(values.len());
            parts.push(format!("SELECT {place}, part.* FROM ({text}) AS part"));
            values.extend(select.values);
        }
        self.read(move |db| {
            let text = Dialect::of(db).translate(&parts.join(" UNION ALL "));
            let select =
                values.into_iter().fold(query_as(AssertSqlSafe(text)), |select, it| match it {
                    Value::Number(number) => select.bind(number),
                    Value::Bytes(bytes) => select.bind(bytes),
                    Value::Text(text) => select.bind(text),
                    Value::Null | Value::Numbers(_) | Value::Keys(_) => {
                        unreachable!("no read of a name has one")
                    }
                });
            async { Ok(select.fetch_all(db).await?) }.boxed()
        })
        .await
    }
}
