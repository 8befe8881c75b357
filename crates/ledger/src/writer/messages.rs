//! What a coordinator and its writer say to each other. They are always the same program.

use std::{
    io::{self, BufRead, Read, Write},
    os::unix::net,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use protocol::encoding;
use rusqlite::types::{FromSql, FromSqlError, FromSqlResult, ToSql, ToSqlOutput, ValueRef};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use sqlx::{
    Any, Error, Execute,
    any::{AnyRow, AnyTypeInfo, AnyTypeInfoKind, AnyValue},
};
use sqlx_core::any::{AnyColumn, AnyValueKind};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufStream},
    net::UnixStream,
};

#[derive(Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    pub arguments: Vec<Value>,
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
        let arguments = query.take_arguments().map_err(Error::Encode)?.unwrap_or_default();
        let arguments = arguments.values.0.into_iter().map(Value::of).collect::<Result<_, _>>()?;
        Ok(Statement { sql: query.sql().as_str().into(), arguments })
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

impl ToSql for Value {
    fn to_sql(&self) -> rusqlite::Result<ToSqlOutput<'_>> {
        Ok(ToSqlOutput::Borrowed(match self {
            Value::Null => ValueRef::Null,
            Value::Number(number) => ValueRef::Integer(*number),
            Value::Text(text) => ValueRef::Text(text.as_bytes()),
            Value::Bytes(bytes) => ValueRef::Blob(bytes),
        }))
    }
}

impl FromSql for Value {
    fn column_result(value: ValueRef) -> FromSqlResult<Value> {
        Ok(match value {
            ValueRef::Null => Value::Null,
            ValueRef::Integer(number) => Value::Number(number),
            ValueRef::Text(_) => Value::Text(value.as_str()?.into()),
            ValueRef::Blob(bytes) => Value::Bytes(Bytes::copy_from_slice(bytes)),
            ValueRef::Real(_) => return Err(FromSqlError::InvalidType),
        })
    }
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
    pub fn new(socket: net::UnixStream) -> io::Result<Channel> {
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

/// The other end of a [`Channel`].
pub struct BlockingChannel {
    input: io::BufReader<net::UnixStream>,
    output: io::BufWriter<net::UnixStream>,
}

impl BlockingChannel {
    /// Any call fails with `WouldBlock` once it has got nowhere for `time_limit`.
    pub fn new(socket: net::UnixStream, time_limit: Duration) -> io::Result<BlockingChannel> {
        socket.set_read_timeout(Some(time_limit))?;
        socket.set_write_timeout(Some(time_limit))?;
        let output = io::BufWriter::with_capacity(1 << 16, socket.try_clone()?);
        Ok(BlockingChannel { input: io::BufReader::new(socket), output })
    }

    pub fn queue(&mut self, message: &impl Serialize) -> io::Result<()> {
        let bytes = encoding::encode(message);
        self.output.write_all(&(bytes.len() as u64).to_le_bytes())?;
        self.output.write_all(&bytes)
    }

    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.queue(message)?;
        self.output.flush()
    }

    /// Waits until a message begins, or the other end closes.
    pub fn wait(&mut self) -> io::Result<()> {
        loop {
            match self.input.fill_buf() {
                Err(signal) if signal.kind() == io::ErrorKind::Interrupted => {}
                filled => return filled.map(drop),
            }
        }
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut len = [0; 8];
        self.input.read_exact(&mut len)?;
        let mut bytes = vec![0; u64::from_le_bytes(len) as usize];
        self.input.read_exact(&mut bytes)?;
        encoding::decode(&bytes).map_err(io::Error::other)
    }
}
