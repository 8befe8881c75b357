//! What a coordinator and its writer say to each other. They are always the same program.

use std::{io, sync::Arc};

use bytes::Bytes;
use protocol::encoding;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use sqlx::{
    Any, AssertSqlSafe, Error, Execute, SqlSafeStr, SqlStr,
    any::{AnyArguments, AnyRow, AnyTypeInfo, AnyTypeInfoKind, AnyValue},
};
use sqlx_core::any::{AnyColumn, AnyValueKind};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufStream},
    net::UnixStream,
};

#[derive(Serialize, Deserialize)]
pub struct Statement {
    sql: String,
    arguments: Option<Vec<Value>>,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Row(Vec<Value>),
    /// One of the statements in the text has no more rows.
    Done,
    End(Result<(), String>),
}

/// All that the ledger's tables have.
#[derive(Serialize, Deserialize)]
pub enum Value {
    Null,
    Number(i64),
    Text(String),
    Bytes(Bytes),
}

impl Statement {
    pub fn of<'q>(mut query: impl Execute<'q, Any>) -> Result<Statement, Error> {
        let arguments = query.take_arguments().map_err(Error::Encode)?;
        let arguments = arguments.map(|it| it.values.0.into_iter().map(Value::of).collect());
        Ok(Statement { sql: query.sql().as_str().into(), arguments: arguments.transpose()? })
    }

    pub fn into_query(self) -> (SqlStr, Option<AnyArguments>) {
        let arguments = self.arguments.map(|values| {
            let mut arguments = AnyArguments::default();
            arguments.values.0.extend(values.into_iter().map(Value::into_kind));
            arguments
        });
        (AssertSqlSafe(self.sql).into_sql_str(), arguments)
    }
}

impl Value {
    fn of(kind: AnyValueKind) -> Result<Value, Error> {
        Ok(match kind {
            AnyValueKind::Null(_) => Value::Null,
            AnyValueKind::Integer(number) => Value::Number(number.into()),
            AnyValueKind::BigInt(number) => Value::Number(number),
            AnyValueKind::Text(text) => Value::Text(Arc::unwrap_or_clone(text)),
            AnyValueKind::TextSlice(text) => Value::Text((*text).into()),
            AnyValueKind::Blob(bytes) => Value::Bytes(Arc::unwrap_or_clone(bytes).into()),
            _ => return Err(Error::Protocol("a value is of a type that no table has".into())),
        })
    }

    fn into_kind(self) -> AnyValueKind {
        match self {
            Value::Null => AnyValueKind::Null(AnyTypeInfoKind::Null),
            Value::Number(number) => AnyValueKind::BigInt(number),
            Value::Text(text) => AnyValueKind::Text(text.into()),
            Value::Bytes(bytes) => AnyValueKind::Blob(Arc::new(bytes.into())),
        }
    }
}

pub fn values(row: AnyRow) -> Result<Vec<Value>, Error> {
    row.values.into_iter().map(|value| Value::of(value.kind)).collect()
}

/// Its columns have no names, since the ledger reads them by position.
pub fn row(values: Vec<Value>) -> AnyRow {
    let type_info = AnyTypeInfo { kind: AnyTypeInfoKind::Null };
    let column = |ordinal| AnyColumn { ordinal, name: "".into(), type_info: type_info.clone() };
    AnyRow {
        column_names: Arc::default(),
        columns: (0..values.len()).map(column).collect(),
        values: values.into_iter().map(|value| AnyValue { kind: value.into_kind() }).collect(),
    }
}

/// Messages, each after its length.
#[derive(Debug)]
pub struct Channel(BufStream<UnixStream>);

impl Channel {
    pub fn new(socket: std::os::unix::net::UnixStream) -> io::Result<Channel> {
        socket.set_nonblocking(true)?;
        Ok(Channel(BufStream::new(UnixStream::from_std(socket)?)))
    }

    /// It goes with the next that is sent.
    pub async fn queue(&mut self, message: &impl Serialize) -> io::Result<()> {
        let bytes = encoding::encode(message);
        self.0.write_u64_le(bytes.len() as u64).await?;
        self.0.write_all(&bytes).await
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.queue(message).await?;
        self.0.flush().await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        if self.0.fill_buf().await?.is_empty() {
            return Err(io::Error::other("the process at the other end has gone"));
        }
        let mut bytes = vec![0; self.0.read_u64_le().await? as usize];
        self.0.read_exact(&mut bytes).await?;
        encoding::decode(&bytes).map_err(io::Error::other)
    }
}
