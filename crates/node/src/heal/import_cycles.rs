//! The modules of `heal` import each other in one direction only. Their tests may import anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use syn::{ItemMod, ItemUse, UseTree, Visibility, visit::Visit};

/// For each module, the paths that it names. All are from the crate's root, as in `heal/grid/plan`.
type Imports = BTreeMap<PathBuf, BTreeSet<PathBuf>>;

struct Reader<'a> {
    module: PathBuf,
    imports: &'a mut Imports,
}

fn read(module: PathBuf, imports: &mut Imports) {
    let base = Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(&module);
    let file = base.with_extension("rs");
    let text = std::fs::read_to_string(if file.exists() { file } else { base.join("mod.rs") });
    imports.insert(module.clone(), BTreeSet::new());
    Reader { module, imports }.visit_file(&syn::parse_file(&text.unwrap()).unwrap());
}

impl Reader<'_> {
    fn note(&mut self, segments: &[&syn::Ident]) {
        let mut path = self.module.clone();
        for segment in segments {
            match segment.to_string().as_str() {
                "crate" => path.clear(),
                "super" => _ = path.pop(),
                "self" => {}
                name => path.push(name),
            }
        }
        self.imports.get_mut(&self.module).unwrap().insert(path);
    }

    fn note_tree(&mut self, prefix: &[&syn::Ident], tree: &UseTree) {
        let with = |last| [prefix, &[last]].concat();
        match tree {
            UseTree::Path(it) => self.note_tree(&with(&it.ident), &it.tree),
            UseTree::Group(it) => it.items.iter().for_each(|it| self.note_tree(prefix, it)),
            UseTree::Name(it) => self.note(&with(&it.ident)),
            UseTree::Rename(it) => self.note(&with(&it.ident)),
            UseTree::Glob(_) => self.note(prefix),
        }
    }
}

impl Visit<'_> for Reader<'_> {
    fn visit_item_mod(&mut self, item: &ItemMod) {
        if item.ident != "tests" {
            read(self.module.join(item.ident.to_string()), self.imports);
        }
    }

    fn visit_item_use(&mut self, item: &ItemUse) {
        self.note_tree(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.note(&Vec::from_iter(path.segments.iter().map(|it| &it.ident)));
        syn::visit::visit_path(self, path);
    }

    fn visit_visibility(&mut self, _: &Visibility) {}
}

/// Follows every chain of imports that goes on from this one.
fn follow(imports: &Imports, chain: &[&Path]) {
    let last = chain[chain.len() - 1];
    let modules =
        imports[last].iter().filter_map(|it| it.ancestors().find(|it| imports.contains_key(*it)));
    for next in BTreeSet::from_iter(modules.filter(|&it| it != last)) {
        let longer = [chain, &[next]].concat();
        assert!(!chain.contains(&next), "move what these share to a module below them: {longer:?}");
        follow(imports, &longer);
    }
}

#[test]
fn no_modules_import_each_other_in_a_circle() {
    let mut imports = Imports::new();
    read("heal".into(), &mut imports);
    assert!(imports[Path::new("heal/driver")].contains(Path::new("heal/pass/Pass")));
    imports.keys().for_each(|module| follow(&imports, &[module]));
}
