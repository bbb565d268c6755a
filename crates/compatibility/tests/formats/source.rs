//! Finds, in the source of all crates, the declarations that decide how values are serialized.
//!
//! They are read from the source, and not traced through serde, because tracing needs a list of the outermost types,
//! and most of those are private and travel as bytes inside other messages. Here a new type is found by being declared.

use std::{collections::BTreeSet, fs, path::Path};

use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, Item};

pub struct Declaration {
    /// Its file, from `crates/` on.
    pub file: String,
    /// Empty if it has none.
    name: String,
    /// Without comments, visibility, and attributes that have no bearing on bytes.
    text: String,
    /// All identifiers in it, among which are the types of its fields.
    mentions: BTreeSet<String>,
    /// Otherwise it matters only if such a declaration mentions it, as an alias does.
    pub is_serialized: bool,
}

impl Declaration {
    fn new(file: &str, name: impl ToString, tokens: TokenStream, is_serialized: bool) -> Self {
        let (mut text, mut mentions) = (String::new(), BTreeSet::new());
        print(tokens, 0, &mut text, &mut mentions);
        Self { file: file.into(), name: name.to_string(), text, mentions, is_serialized }
    }

    /// Crates like `catalog-state` are parts of the one before the hyphen, and share its names.
    fn crate_name(&self) -> &str {
        self.file.split(['/', '-']).next().unwrap()
    }
}

pub fn declarations(crates: &Path) -> Vec<Declaration> {
    let mut all = Vec::new();
    for package in fs::read_dir(crates).unwrap() {
        read_folder(crates, &package.unwrap().path().join("src"), &mut all);
    }
    all
}

/// The text of the serialized declarations in the chosen files, and of all that they are made of.
pub fn describe(all: &[Declaration], is_chosen: impl Fn(&str) -> bool) -> String {
    let mut wanted: Vec<_> = all.iter().filter(|found| found.is_serialized && is_chosen(&found.file)).collect();
    // Not by file, so that moving a type within its crate changes nothing.
    let mut described = BTreeSet::new();
    while let Some(next) = wanted.pop() {
        if described.insert((next.crate_name(), &next.name, &next.text, &next.file)) {
            wanted.extend(next.mentions.iter().flat_map(|name| resolve(all, name, next)));
        }
    }
    described.iter().map(|(crate_name, _, text, _)| format!("{crate_name}: {text}\n")).collect()
}

/// What `name` may mean within `user`: the declarations of that name in its file, or else in its crate, or else in
/// `model`, or else anywhere. Where that is more than one, all count.
fn resolve<'a>(all: &'a [Declaration], name: &str, user: &Declaration) -> Vec<&'a Declaration> {
    let distance = |other: &Declaration| match other.crate_name() {
        _ if other.file == user.file && other.name != user.name => 0,
        name if name == user.crate_name() => 1,
        "model" => 2,
        _ => 3,
    };
    // No crate of a node can name a type of the command line or of the tools.
    let is_tool = |found: &Declaration| crate::NOT_BETWEEN_NODES.iter().any(|path| found.file.starts_with(path));
    let is_visible =
        |other: &Declaration| distance(other) < 3 || other.is_serialized && (is_tool(user) || !is_tool(other));
    let named = || all.iter().filter(|other| other.name == name && is_visible(other));
    let nearest = named().map(distance).min();
    named().filter(|other| Some(distance(other)) == nearest).collect()
}

fn read_folder(crates: &Path, folder: &Path, all: &mut Vec<Declaration>) {
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let path = entry.unwrap().path();
        if path.file_stem().is_some_and(|stem| stem.to_string_lossy().ends_with("tests")) {
            continue;
        } else if path.is_dir() {
            read_folder(crates, &path, all);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            read(&path.strip_prefix(crates).unwrap().to_string_lossy(), &fs::read_to_string(&path).unwrap(), all);
        }
    }
}

pub fn read(file: &str, source: &str, all: &mut Vec<Declaration>) {
    let parsed =
        syn::parse2(without_bodies(source.parse().expect(file))).unwrap_or_else(|error| panic!("{file}: {error}"));
    syn::visit::Visit::visit_file(&mut Reader { file, all, serializing_macros: Vec::new() }, &parsed);
}

/// Empties the functions that have nothing to do with serde. `syn` does not know all patterns that the compiler accepts.
fn without_bodies(tokens: TokenStream) -> TokenStream {
    let mut signature: Option<TokenStream> = None;
    let shorten = |token: TokenTree| match &token {
        TokenTree::Group(group) if group.delimiter() == Delimiter::Brace => {
            let inside = match signature.take() {
                Some(signature) if names_serde(&signature) || names_serde(group) => group.stream(),
                Some(_) => TokenStream::new(),
                None => without_bodies(group.stream()),
            };
            Group::new(Delimiter::Brace, inside).into()
        }
        _ => {
            match &token.to_string()[..] {
                "fn" => signature = Some(TokenStream::new()),
                ";" => signature = None,
                _ => signature.iter_mut().for_each(|signature| signature.extend([token.clone()])),
            }
            token
        }
    };
    tokens.into_iter().map(shorten).collect()
}

struct Reader<'a> {
    file: &'a str,
    all: &'a mut Vec<Declaration>,
    /// The macros of this file that declare serialized types.
    serializing_macros: Vec<syn::Ident>,
}

impl syn::visit::Visit<'_> for Reader<'_> {
    fn visit_item(&mut self, item: &Item) {
        let mut add = |name: &dyn ToString, tokens, is_serialized| {
            self.all.push(Declaration::new(self.file, name.to_string(), tokens, is_serialized));
        };
        let tokens = item.to_token_stream();
        match item {
            Item::Struct(item) if derives_serde(&item.attrs) => add(&item.ident, tokens, true),
            // The way to say that an enum's numbers are written by hand is to give it a `repr`.
            Item::Enum(item) if derives_serde(&item.attrs) || has(&item.attrs, "repr") => {
                add(&item.ident, tokens, true)
            }
            Item::Type(item) => add(&item.ident, tokens, false),
            Item::Impl(item) if item.trait_.as_ref().is_some_and(|(_, path, _)| names_serde(path)) => {
                add(&item.self_ty.to_token_stream(), tokens, true);
            }
            // What `#[serde(with = ...)]` calls.
            Item::Fn(item) if names_serde(&item.sig) && item.sig.ident.to_string().contains("serialize") => {
                add(&"", tokens, true);
            }
            Item::Macro(item) => match &item.ident {
                Some(name) if names_serde(item) => {
                    add(name, tokens, true);
                    self.serializing_macros.push(name.clone());
                }
                None if self.serializing_macros.iter().any(|name| item.mac.path.is_ident(name)) => {
                    let tokens: Vec<_> = item.mac.tokens.clone().into_iter().collect();
                    for part in tokens.split(|token| token.to_string() == ";").filter(|part| !part.is_empty()) {
                        add(&first_name(part.iter().cloned()), part.iter().cloned().collect(), true);
                    }
                }
                // Another library's macro, such as the one that declares Raft's types.
                None if item.mac.path.segments.len() > 1 => add(&first_name(item.mac.tokens.clone()), tokens, false),
                _ => {}
            },
            Item::Mod(item) if item.ident == "tests" => return,
            _ => {}
        }
        syn::visit::visit_item(self, item);
    }
}

fn has(attributes: &[Attribute], name: &str) -> bool {
    attributes.iter().any(|attribute| attribute.path().is_ident(name))
}

fn derives_serde(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|attribute| !attribute.path().is_ident("doc") && names_serde(attribute))
}

fn names_serde(tokens: impl ToTokens) -> bool {
    let text = tokens.to_token_stream().to_string();
    text.contains("Serialize") || text.contains("Deserialize")
}

fn first_name(tokens: impl IntoIterator<Item = TokenTree>) -> String {
    let names = tokens.into_iter().filter(|token| matches!(token, TokenTree::Ident(name) if name != "pub"));
    names.map(|name| name.to_string()).next().unwrap_or_default()
}

/// Each field and variant gets a line, so that a change shows as a small diff. Formatting of the source has no effect.
fn print(tokens: TokenStream, depth: usize, out: &mut String, mentions: &mut BTreeSet<String>) {
    let mut tokens = tokens.into_iter().peekable();
    let is_group = |token: &TokenTree, delimiter| matches!(token, TokenTree::Group(g) if g.delimiter() == delimiter);
    // The name of a field or a variant is no mention of a type that is called the same.
    let (mut open_angles, mut starts_member) = (0, depth == 1);
    while let Some(token) = tokens.next() {
        match &token {
            TokenTree::Punct(mark) if mark.as_char() == '#' => {
                let attribute = tokens.next_if(|next| is_group(next, Delimiter::Bracket));
                if let Some(TokenTree::Group(attribute)) = attribute
                    && ["serde", "repr", "cfg"].contains(&&first_name(attribute.stream())[..])
                {
                    // Attributes name types within strings, as in `into = "Packed"`.
                    let unquoted = attribute.stream().to_string().replace('"', " ");
                    out.push_str("#[");
                    print(unquoted.parse().unwrap_or_else(|_| attribute.stream()), depth + 2, out, mentions);
                    out.push_str("] ");
                }
            }
            TokenTree::Ident(name) if name == "pub" => {
                let is_scope = |next: &TokenTree| ["(crate)", "(super)"].contains(&&next.to_string()[..]);
                tokens.next_if(is_scope);
            }
            TokenTree::Ident(_) | TokenTree::Literal(_) => {
                if out.ends_with(|last: char| last.is_alphanumeric() || last == '_') {
                    out.push(' ');
                }
                out.push_str(&token.to_string());
                if !std::mem::take(&mut starts_member) {
                    mentions.insert(token.to_string());
                }
            }
            TokenTree::Punct(mark) => match mark.as_char() {
                ',' if tokens.peek().is_none_or(|next| next.to_string() == ">") => {}
                ',' if depth == 1 && open_angles == 0 => {
                    out.push_str(",\n    ");
                    starts_member = true;
                }
                ',' => out.push_str(", "),
                other => {
                    open_angles += i32::from(other == '<') - i32::from(other == '>');
                    out.push(other);
                }
            },
            TokenTree::Group(group) => {
                let (open, close, deeper) = match group.delimiter() {
                    Delimiter::Brace if depth == 0 => (" {\n    ", "\n}", 1),
                    Delimiter::Brace => (" { ", " }", 2),
                    Delimiter::Bracket => ("[", "]", 2),
                    Delimiter::Parenthesis | Delimiter::None => ("(", ")", 2),
                };
                out.push_str(open);
                print(group.stream(), depth + deeper, out, mentions);
                out.push_str(close);
            }
        }
    }
}

fn described(source: &str) -> String {
    let mut all = Vec::new();
    read("chosen/src/lib.rs", source, &mut all);
    read("model/src/lib.rs", "#[derive(Serialize)] struct Id(u32); #[derive(Serialize)] struct Unused;", &mut all);
    read("shardline/src/lib.rs", "#[derive(Serialize)] struct Vec(Unused);", &mut all);
    describe(&all, |file| file.starts_with("chosen"))
}

#[test]
fn what_changes_bytes_changes_the_description_and_comments_do_not() {
    let source = "type Ids = Vec<Id>;
        #[derive(Serialize)] enum Message { Start { ids: Ids, rows: u64 }, Stop }
        #[repr(u8)] enum Kind { Ping, Pong }
        fn send() { #[derive(Deserialize)] struct Local(bool); }";
    assert!(described(source).contains("model: struct Id(u32)") && !described(source).contains("Unused"));
    for (old, new, matters) in [
        ("Vec<Id>", "Option<Id>", true),
        ("rows: u64", "rows: i64", true),
        ("ids: Ids, rows: u64", "rows: u64, ids: Ids", true),
        ("rows", "#[serde(skip)] rows", true),
        ("Start", "Pause, Start", true),
        ("Ping, Pong", "Pong, Ping", true),
        ("bool", "u16", true),
        ("type", "#[derive(serde::Serialize)] struct New; type", true),
        ("Stop }", "\n/// The end.\nStop, }", false),
        ("Serialize)] enum", "Clone, Serialize)] pub(crate) enum", false),
        ("type", "struct Private; type", false),
    ] {
        assert_eq!(described(&source.replace(old, new)) != described(source), matters, "{new}");
    }
}
