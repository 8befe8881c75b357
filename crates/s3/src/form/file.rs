//! A form's file, which ends only once the rest of the form is known to have no other.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::http::header::CONTENT_DISPOSITION;
use bytes::Bytes;
use multer::{Field, Multipart};
use s3s::{S3Result, s3_error};

use super::fields::malformed;

/// Fields after the file are ignored, as in S3, but the parser keeps each one's head in memory.
const MOST_AFTER: usize = 256 << 10;

/// How many more bytes the parser may be given. There is no limit until the file has ended.
#[derive(Clone)]
pub struct Allowance(Arc<AtomicUsize>);

impl Allowance {
    pub fn unlimited() -> Allowance {
        Allowance(Arc::new(usize::MAX.into()))
    }

    pub fn spend(&self, piece: Bytes) -> Result<Bytes, axum::Error> {
        let spent = self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(piece.len()));
        spent.map(|_| piece).map_err(|_| axum::Error::new("over 256 KiB follow its file"))
    }
}

pub struct File {
    /// `None` once it has ended.
    field: Option<Field<'static>>,
    form: Multipart<'static>,
    allowance: Allowance,
}

impl File {
    pub fn new(field: Field<'static>, form: Multipart<'static>, allowance: Allowance) -> File {
        File { field: Some(field), form, allowance }
    }

    /// `None` also if it isn't UTF-8.
    pub fn name(&self) -> Option<&str> {
        self.field.as_ref()?.file_name()
    }

    pub async fn chunk(&mut self) -> S3Result<Option<Bytes>> {
        if let Some(field) = &mut self.field
            && let Some(piece) = field.chunk().await.map_err(malformed)?
        {
            return Ok(Some(piece));
        }
        self.field = None;
        self.allowance.0.store(MOST_AFTER, Relaxed);
        while let Some(field) = self.form.next_field().await.map_err(malformed)? {
            if is_file(field).await? {
                return Err(s3_error!(InvalidArgument, "a form takes one file, so none was saved"));
            }
        }
        Ok(None)
    }
}

async fn is_file(field: Field<'_>) -> S3Result<bool> {
    // For an input in which no file was chosen, a browser sends an empty name and no bytes.
    if field.file_name() == Some("") {
        return Ok(!field.bytes().await.map_err(malformed)?.is_empty());
    }
    let head = field.headers().get(CONTENT_DISPOSITION).map_or(&[][..], |it| it.as_bytes());
    let mut parameters = head.split(|&byte| byte == b';').map(<[u8]>::trim_ascii);
    Ok(field.file_name().is_some()
        || field.name().is_some_and(|it| it.eq_ignore_ascii_case("file"))
        || parameters.any(|it| it.starts_with(b"filename")))
}
