//! Lists and deliveries on a real disk.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use walkdir::WalkDir;

use super::*;

fn write(path: &Path, content: &str) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, content).unwrap();
}

fn entry(name: &str, content: &str, action: &str, more: &str) -> String {
    let md5 = hex::encode(<md5::Md5 as md5::Digest>::digest(content));
    format!("<hash><path>{name}</path><md5 action='{action}'>{md5}</md5>{more}</hash>")
}

/// Adds a generation to a folder's history, and gives its list.
fn seal(folder: &Path, inner: &str) -> PathBuf {
    let history = folder.join("ascmhl");
    let number = fs::read_dir(&history).map_or(1, Iterator::count);
    let name = |number| format!("{number:04}_card.mhl");
    write(&history.join(name(number)), &format!("<hashlist>{inner}</hashlist>"));
    let links = (1..=number).map(|it| format!("<hashlist><path>{}</path></hashlist>", name(it)));
    let chain = format!("<ascmhldirectory>{}</ascmhldirectory>", String::from_iter(links));
    write(&history.join("ascmhl_chain.xml"), &chain);
    history.join(name(number))
}

fn refer(to: &str) -> String {
    format!("<references><hashlistreference><path>{to}</path></hashlistreference></references>")
}

/// What `put -r` learns of each file that is no list, with `None` for a refusal, and how many are missing.
async fn judge(list: &Path, folder: &Path) -> Result<(BTreeMap<String, Option<Listing>>, usize)> {
    let folder = fs::canonicalize(folder)?;
    let files = WalkDir::new(&folder).into_iter().map(|it| it.unwrap().into_path());
    let files = BTreeSet::from_iter(files.filter(|it| it.is_file()));
    let list = HashList::read(list, std::slice::from_ref(&folder), &files)?;
    let mut verdicts = BTreeMap::new();
    for file in files.iter().filter(|it| !is_a_list(it)) {
        let id = ContentId(*blake3::hash(&fs::read(file)?).as_bytes());
        let name = file.strip_prefix(&folder)?.to_str().unwrap().into();
        verdicts.insert(name, list.check(file, id).await.ok());
    }
    Ok((verdicts, list.files.values().filter(|it| !it.is_met.load(Relaxed)).count()))
}

#[tokio::test]
async fn a_list_covers_the_files_of_those_that_it_refers_to() {
    let day = tempfile::tempdir().unwrap();
    let (list, card) =
        (seal(day.path(), &refer("card/ascmhl/0001_card.mhl")), day.path().join("card"));
    // The second reference makes a circle.
    seal(&card, &(entry("clip", "abc", "verified", "") + &refer("../ascmhl/0001_card.mhl")));
    write(&card.join("clip"), "abc");
    assert_eq!(judge(&list, day.path()).await.unwrap().0["card/clip"], Some(Listing::Verified));
    fs::remove_dir_all(card).unwrap();
    let why = judge(&list, day.path()).await.unwrap_err();
    assert!(why.to_string().contains("card/ascmhl/0001_card.mhl"), "{why}");
}

#[tokio::test]
async fn the_hash_of_a_check_that_failed_vouches_for_nothing() {
    let card = tempfile::tempdir().unwrap();
    let (card, clip) = (card.path(), card.path().join("clip"));
    let verdict = async |action, content| {
        write(&clip, content);
        judge(&seal(card, &entry("clip", content, action, "")), card).await.unwrap().0["clip"]
    };
    assert_eq!(verdict("original", "abc").await, Some(Listing::Verified));
    assert_eq!(verdict("failed", "abd").await, None);
    assert_eq!(verdict("verified", "abc").await, Some(Listing::Verified));
    assert_eq!(verdict("original", "abd").await, None);

    let lone = tempfile::tempdir().unwrap();
    write(&lone.path().join("clip"), "abc");
    let list = seal(lone.path(), &entry("clip", "abc", "failed", ""));
    assert_eq!(judge(&list, lone.path()).await.unwrap().0["clip"], None);
}

#[tokio::test]
async fn a_history_with_a_gap_or_another_deliverys_list_is_refused() {
    let [card, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let lists = ["a", "b"].map(|it| seal(card.path(), &entry(it, "abc", "original", "")));
    write(&card.path().join("b"), "abc");
    write(&other.path().join("c"), "abc");
    let why = judge(&lists[1], other.path()).await.unwrap_err();
    assert!(why.to_string().contains("lists none of these files"), "{why}");
    fs::remove_file(&lists[0]).unwrap();
    let why = judge(&lists[1], card.path()).await.unwrap_err();
    assert!(format!("{why:#}").contains("lacks generation 1"), "{why:#}");
}

#[tokio::test]
async fn a_file_needs_a_known_hash_in_some_generation() {
    let card = tempfile::tempdir().unwrap();
    let (card, known) = (card.path(), entry("clip", "abc", "original", ""));
    write(&card.join("clip"), "abc");
    let why = judge(&seal(card, &known.replace("md5", "c4")), card).await.unwrap_err();
    assert!(why.to_string().contains("clip has no xxHash"), "{why}");
    assert_eq!(judge(&seal(card, &known), card).await.unwrap().0["clip"], Some(Listing::Verified));
    let failed = entry("clip", "abd", "failed", "").replace("md5", "c4");
    assert_eq!(judge(&seal(card, &failed), card).await.unwrap().0["clip"], Some(Listing::Verified));
    write(&card.join("clip"), "abd");
    assert_eq!(judge(card, card).await.unwrap().0["clip"], None);
}

/// Each generation adds or renames a file, or begins to ignore the logs, and repeats only some others.
#[tokio::test]
async fn whatever_its_history_a_delivery_is_judged_by_what_was_sealed() {
    for seed in 0..300 {
        let (mut rng, top) = (StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let (day, copy) = (top.path().join("day"), top.path().join("copy"));
        let (mut sealed, mut ignore) = (BTreeMap::<String, String>::new(), "");
        let mut list = seal(&day.join("card"), &entry("first", "take", "original", ""));
        for nth in 0..rng.random_range(1..6) {
            let kind = if ignore.is_empty() && rng.random() { "log" } else { "mov" };
            let name = format!("Ko\u{308}ln/{nth}e\u{301}.{kind}");
            let renamed = sealed.keys().choose(&mut rng).cloned().filter(|_| rng.random());
            let content = renamed.as_ref().and_then(|it| sealed.remove(it)).unwrap_or(name.clone());
            let before =
                renamed.map_or(String::new(), |it| format!("<previousPath>{it}</previousPath>"));
            let mut inner = entry(&name, &content, "original", &before);
            if kind == "mov" && rng.random_ratio(1, 4) {
                ignore = "<ignore><pattern>*.log</pattern></ignore>";
                sealed.retain(|name, _| !name.ends_with("log"));
            }
            for (name, content) in sealed.iter().filter(|_| rng.random()) {
                inner += &entry(name, content, "verified", "");
            }
            sealed.insert(name, content);
            list = seal(&day.join("card"), &(inner + ignore));
        }
        let newest = seal(&day, &refer(list.strip_prefix(&day).unwrap().to_str().unwrap()));
        let given =
            [newest, day.clone(), day.join("ascmhl"), day.join("ascmhl/ascmhl_chain.xml"), list];

        let (folder, is_composed) = (if rng.random() { &day } else { &copy }, rng.random());
        let log = if ignore.is_empty() { Listing::Unlisted } else { Listing::Exempt };
        let mut files = vec![("first".into(), "take".into(), Some(Listing::Verified))];
        files.extend(
            [("stray", Listing::Unlisted), ("new.log", log)]
                .map(|it| (it.0.into(), String::new(), Some(it.1))),
        );
        let mut missing = 0;
        for (name, content) in sealed {
            let name = if is_composed {
                name.replace("o\u{308}", "ö").replace("e\u{301}", "é")
            } else {
                name
            };
            match rng.random_range(0..4) {
                0 => missing += 1,
                1 => files.push((name, content + "rot", None)),
                _ => files.push((name, content, Some(Listing::Verified))),
            }
        }
        files.iter().for_each(|(name, content, _)| write(&folder.join("card").join(name), content));
        let expected = (files.into_iter().map(|it| (it.0, it.2)).collect(), missing);
        let given = given.iter().choose(&mut rng).unwrap();
        assert_eq!(judge(given, &folder.join("card")).await.unwrap(), expected, "seed {seed}");
    }
}
