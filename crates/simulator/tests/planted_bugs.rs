//! `scripts/plant-bugs` takes many minutes. This only keeps its edits in step with the code.

use std::{fs, path::Path};

use serde::Deserialize;

#[derive(Deserialize)]
struct Bugs {
    bug: Vec<Bug>,
}

#[derive(Deserialize)]
struct Bug {
    name: String,
    edits: Vec<Edit>,
}

#[derive(Deserialize)]
struct Edit {
    file: String,
    find: String,
}

#[test]
fn every_planted_bug_still_has_its_place_in_the_code() {
    let bugs: Bugs = toml::from_str(include_str!("../planted-bugs.toml")).unwrap();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    for Bug { name, edits } in bugs.bug {
        for Edit { file, find } in edits {
            let code = fs::read_to_string(root.join(&file)).unwrap_or_default();
            let count = code.matches(&find).count();
            assert_eq!(
                count, 1,
                "{file} must have {find:?} once: mend {name} in planted-bugs.toml"
            );
        }
    }
}
