//! `put --mhl`: checking a delivery against its Media Hash List, of version 1 or the ASC's 2.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    hash::Hasher as _,
    io::{self, BufRead, BufReader, Write},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use md5::Digest;
use protocol::ContentId;
use quick_xml::{Reader, escape::unescape, events::Event};
use twox_hash::{XxHash3_64, XxHash3_128, XxHash64};

use super::{blocking, copy_and_hash};
use crate::{failure::Failures, output::printable};

#[derive(Clone)]
enum Hasher {
    Xxh64(XxHash64),
    /// Version 1's `xxhash64` has its lowest byte first.
    Xxh64Reversed(XxHash64),
    Xxh3(XxHash3_64),
    Xxh128(XxHash3_128),
    Md5(md5::Md5),
    Sha1(sha1::Sha1),
}

impl Hasher {
    fn named(element: &str) -> Option<Hasher> {
        Some(match element {
            "xxhash64be" | "xxh64" => Hasher::Xxh64(XxHash64::with_seed(0)),
            "xxhash64" => Hasher::Xxh64Reversed(XxHash64::with_seed(0)),
            "xxh3" => Hasher::Xxh3(XxHash3_64::new()),
            "xxh128" => Hasher::Xxh128(XxHash3_128::new()),
            "md5" => Hasher::Md5(Digest::new()),
            "sha1" => Hasher::Sha1(Digest::new()),
            _ => return None,
        })
    }

    fn finish(self) -> String {
        match self {
            Hasher::Xxh64(it) => hex::encode(it.finish().to_be_bytes()),
            Hasher::Xxh64Reversed(it) => hex::encode(it.finish().to_le_bytes()),
            Hasher::Xxh3(it) => hex::encode(it.finish().to_be_bytes()),
            Hasher::Xxh128(it) => hex::encode(it.finish_128().to_be_bytes()),
            Hasher::Md5(it) => hex::encode(it.finalize()),
            Hasher::Sha1(it) => hex::encode(it.finalize()),
        }
    }
}

struct Hashers(Vec<Hasher>);

impl Write for Hashers {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for hasher in &mut self.0 {
            match hasher {
                Hasher::Xxh64(it) | Hasher::Xxh64Reversed(it) => it.write(bytes),
                Hasher::Xxh3(it) => it.write(bytes),
                Hasher::Xxh128(it) => it.write(bytes),
                Hasher::Md5(it) => it.update(bytes),
                Hasher::Sha1(it) => it.update(bytes),
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Debug, PartialEq)]
struct Hash {
    /// The name of its element.
    kind: String,
    value: String,
    /// The ASC's lists record a check that has failed with the hash of the damaged bytes.
    has_failed: bool,
}

#[derive(Default)]
struct Entry {
    hashes: Vec<Hash>,
    is_met: AtomicBool,
}

/// By the files' real paths, however the list and the arguments spell them.
pub struct HashList(BTreeMap<PathBuf, Entry>);

impl HashList {
    /// With the lists that it refers to, as a day's does to each card's.
    pub fn read(path: &Path) -> Result<HashList> {
        let (mut all, mut unread) = (BTreeMap::<_, Entry>::new(), vec![path.to_owned()]);
        let (mut seen, cant_use) = (BTreeSet::new(), |it: &Path| {
            format!("can't use the list {}", printable(it.display()))
        });
        while let Some(path) = unread.pop() {
            let real = fs::canonicalize(&path).with_context(|| cant_use(&path))?;
            if !seen.insert(real.clone()) {
                continue;
            }
            let read = || parse(BufReader::new(File::open(&real)?));
            let Parsed { files, lists } = read().with_context(|| cant_use(&path))?;
            let folder = real.parent().expect("it is a file");
            // The ASC's lists lie in a folder of their own, at the top of what they list.
            let root = folder.parent().filter(|_| folder.ends_with("ascmhl")).unwrap_or(folder);
            for (name, hashes) in files {
                all.entry(locate(root, &name)).or_default().hashes.extend(hashes);
            }
            unread.extend(lists.iter().map(|name| locate(root, name)));
        }
        ensure!(!all.is_empty(), "{}: it lists no file", cant_use(path));
        Ok(HashList(all))
    }

    /// Fails unless the bytes with this ID are the ones that are listed. Says whether the file is listed at all.
    pub async fn check(&self, path: &Path, id: ContentId) -> Result<bool> {
        let Some(entry) = fs::canonicalize(path).ok().and_then(|it| self.0.get(&it)) else {
            return Ok(false);
        };
        entry.is_met.store(true, Relaxed);
        ensure!(
            !entry.hashes.iter().any(|it| it.has_failed),
            "the list says that it failed an earlier check, so it was not saved"
        );
        let hashers = entry.hashes.iter().filter_map(|it| Hasher::named(&it.kind));
        let (path, mut hashers) = (path.to_owned(), Hashers(hashers.collect()));
        let hash = move || copy_and_hash(File::open(path)?, &mut hashers).map(|it| (it.0, hashers));
        let _turn = READING.acquire().await;
        let (read, Hashers(hashers)) = blocking(hash).await?;
        ensure!(read == id, "it changed while it was being checked");
        for (found, hash) in hashers.into_iter().map(Hasher::finish).zip(&entry.hashes) {
            let (kind, listed) = (&hash.kind, printable(&hash.value));
            ensure!(
                found == listed,
                "its {kind} is {found}, and the list has {listed}, so it was not saved"
            );
        }
        Ok(true)
    }

    pub fn name_missing(&self, failures: &mut Failures) {
        for (path, _) in self.0.iter().filter(|it| !it.1.is_met.load(Relaxed)) {
            let why = anyhow!("it is in the list, but not among the files that were saved");
            failures.note::<()>(Err(why.context(printable(path.display()))));
        }
    }
}

static READING: tokio::sync::Semaphore =
    tokio::sync::Semaphore::const_new(super::source::READ_AT_ONCE);

fn locate(root: &Path, name: &str) -> PathBuf {
    // A list that was made on Windows.
    let spellings = [root.join(name), root.join(name.replace('\\', "/"))];
    spellings.iter().find_map(|it| fs::canonicalize(it).ok()).unwrap_or(root.join(name))
}

#[derive(Default)]
struct Parsed {
    /// The hashes of folders are left out.
    files: Vec<(String, Vec<Hash>)>,
    lists: Vec<String>,
}

fn parse(xml: impl BufRead) -> Result<Parsed> {
    let (mut reader, mut buffer) = (Reader::from_reader(xml), vec![]);
    let (mut all, mut open, mut text) = (Parsed::default(), Vec::<String>::new(), String::new());
    let (mut path, mut hashes, mut has_failed, mut is_whole) = (None, vec![], false, false);
    loop {
        buffer.clear();
        match reader.read_event_into(&mut buffer)? {
            Event::Start(it) => {
                open.push(String::from_utf8_lossy(it.local_name().as_ref()).into());
                has_failed =
                    it.try_get_attribute("action")?.is_some_and(|it| *it.value == *b"failed");
                text.clear();
            }
            Event::Text(it) => text += &it.decode()?,
            Event::CData(it) => text += &it.decode()?,
            Event::GeneralRef(it) => text += &unescape(&format!("&{};", it.decode()?))?,
            Event::End(_) => match (open.pop().unwrap_or_default(), open.last().map(|it| &**it)) {
                (name, Some("hash")) if name == "file" || name == "path" => {
                    path = Some(text.clone())
                }
                (name, Some("hashlistreference")) if name == "path" => all.lists.push(text.clone()),
                (kind, Some("hash")) if Hasher::named(&kind).is_some() => {
                    hashes.push(Hash { kind, value: text.trim().to_ascii_lowercase(), has_failed })
                }
                (name, _) if name == "hash" => {
                    let path = path.take().context("an entry names no file")?;
                    if hashes.is_empty() {
                        bail!("{} has no xxHash of 64 or 128 bits, MD5 or SHA-1", printable(path));
                    }
                    all.files.push((path, std::mem::take(&mut hashes)));
                }
                (name, None) => is_whole = name == "hashlist",
                _ => {}
            },
            // A list that was cut short would pass for a smaller delivery's.
            Event::Eof if is_whole && open.is_empty() => return Ok(all),
            Event::Eof => bail!("it is no whole Media Hash List"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_hash_has_its_published_value_for_no_bytes() {
        for (name, value) in [
            ("xxhash64be", "ef46db3751d8e999"),
            ("xxhash64", "99e9d85137db46ef"),
            ("xxh3", "2d06800538d394c2"),
            ("xxh128", "99aa06d3014798d86001c324468d497f"),
            ("md5", "d41d8cd98f00b204e9800998ecf8427e"),
            ("sha1", "da39a3ee5e6b4b0d3255bfef95601890afd80709"),
        ] {
            assert_eq!(Hasher::named(name).unwrap().finish(), value);
        }
    }

    #[test]
    fn both_versions_are_read_and_a_list_that_could_check_less_is_refused() {
        let first =
            "<hashlist version='1.1'><hash><file>a &amp; b</file><md5> AB </md5></hash></hashlist>";
        let second = "<hashlist xmlns='urn:ASC:MHL:v2.0'><hashes><directoryhash><path>d</path><content><md5>00</md5>\
                      </content></directoryhash><hash><path size='1'>a &#38; b</path><md5 action='original'>ab</md5></hash></hashes></hashlist>";
        for xml in [first, second] {
            let hash = Hash { kind: "md5".into(), value: "ab".into(), has_failed: false };
            assert_eq!(parse(xml.as_bytes()).unwrap().files, [("a & b".into(), vec![hash])]);
        }
        for wrong in
            [&first.replace("md5", "c4"), &first.replace("</hashlist>", ""), "<other/>", ""]
        {
            assert!(parse(wrong.as_bytes()).is_err(), "{wrong}");
        }
    }

    /// A day's folder with a card, whose one clip has the bytes `abc`, and the ASC's list of each.
    fn day_with_a_card(hash: &str) -> tempfile::TempDir {
        let day = tempfile::tempdir().unwrap();
        let refer = |to| {
            format!(
                "<references><hashlistreference><path>{to}</path></hashlistreference></references>"
            )
        };
        let clip = format!("<hashes><hash><path>clip</path>{hash}</hash></hashes>");
        // The second reference makes a circle.
        for (folder, inner) in
            [("", refer("card/ascmhl/1.mhl")), ("card", clip + &refer("../ascmhl/1.mhl"))]
        {
            let folder = day.path().join(folder).join("ascmhl");
            fs::create_dir_all(&folder).unwrap();
            fs::write(folder.join("1.mhl"), format!("<hashlist>{inner}</hashlist>")).unwrap();
        }
        fs::write(day.path().join("card/clip"), "abc").unwrap();
        day
    }

    async fn check_clip(day: &Path, list: &str) -> Result<bool> {
        let id = ContentId(*blake3::hash(b"abc").as_bytes());
        HashList::read(&day.join(list))?.check(&day.join("card/clip"), id).await
    }

    #[tokio::test]
    async fn a_list_covers_the_files_of_those_that_it_refers_to() {
        let day = day_with_a_card("<xxh64 action='verified'>44bc2cf5ad770999</xxh64>");
        assert!(check_clip(day.path(), "ascmhl/1.mhl").await.unwrap());
        fs::remove_dir_all(day.path().join("card")).unwrap();
        let why = check_clip(day.path(), "ascmhl/1.mhl").await.unwrap_err();
        assert!(why.to_string().contains("card/ascmhl/1.mhl"), "{why}");
    }

    #[tokio::test]
    async fn the_hash_of_a_check_that_failed_vouches_for_nothing() {
        let day = day_with_a_card("<xxh64 action='failed'>44bc2cf5ad770999</xxh64>");
        let why = check_clip(day.path(), "card/ascmhl/1.mhl").await.unwrap_err();
        assert!(why.to_string().contains("failed an earlier check"), "{why}");
    }
}
