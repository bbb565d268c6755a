//! Letter case and character classes, as in the locale C.UTF-8: one character maps to one, whatever its neighbours.
//!
//! So `ß` has no capital, and `Σ` becomes `σ` at the end of a word too.

use std::sync::LazyLock;

use regex_syntax::hir::{Class, ClassUnicodeRange, HirKind};

/// Characters of later versions have no case and no class, whatever the compiler knows of them. Unicode never changes
/// a pair of cases that it has published, so builds by different compilers agree.
pub const UNICODE_VERSION: &str = "16.0";

/// All that the classes of a regular expression tell apart, beyond ASCII.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Category {
    Upper,
    /// Such as `ǅ`, which is both upper and lower case.
    Title,
    Lower,
    /// Also the digits of other scripts, since only 0 to 9 are digits to POSIX.
    OtherLetter,
    Punctuation,
    Space,
    Control,
    Unassigned,
}

#[inline]
pub fn lower(c: char) -> char {
    if c.is_ascii() { c.to_ascii_lowercase() } else { CASES.of(c).map_or(c, |[lower, _]| lower) }
}

#[inline]
pub fn upper(c: char) -> char {
    if c.is_ascii() { c.to_ascii_uppercase() } else { CASES.of(c).map_or(c, |[_, upper]| upper) }
}

#[inline]
pub fn is_alphanumeric(c: char) -> bool {
    if c.is_ascii() { c.is_ascii_alphanumeric() } else { category(c) as u8 <= Category::OtherLetter as u8 }
}

#[inline]
pub fn category(c: char) -> Category {
    CATEGORIES.of(c).unwrap_or(Category::Unassigned)
}

/// Both cases of each letter from `first` to `last`.
pub fn cases_within(first: char, last: char) -> impl Iterator<Item = char> {
    let from = CASES.ranges.partition_point(|(letter, _)| letter.start() < first);
    CASES.ranges[from..].iter().take_while(move |(letter, _)| letter.start() <= last).flat_map(|(_, cases)| *cases)
}

/// All that this build believes of each character. Nodes must agree on it.
pub fn unicode_tables() -> String {
    ('\0'..=char::MAX).flat_map(|c| [lower(c), upper(c), char::from(category(c) as u8)]).collect()
}

static CASES: LazyLock<Table<[char; 2]>> = LazyLock::new(|| {
    let letters = members(r"\p{Changes_When_Casemapped}");
    let is_known = |c: &char| letters.iter().any(|range| (range.start()..=range.end()).contains(c));
    // The standard library gives the full mappings, of which few differ from the simple ones: `İ` gains a dot, and
    // a Greek letter with an iota below it becomes two.
    let cases = |c: char| {
        let upper = match u32::from(c) {
            code @ 0x1f80..=0x1faf => char::from_u32(code | 8),
            code @ (0x1fb3 | 0x1fc3 | 0x1ff3) => char::from_u32(code + 9),
            _ => c.to_uppercase().next().filter(|_| c.to_uppercase().len() == 1),
        };
        [c.to_lowercase().next(), upper].map(|case| case.filter(is_known).unwrap_or(c))
    };
    let each = letters.iter().flat_map(|range| range.start()..=range.end());
    Table::new(each.map(|c| (ClassUnicodeRange::new(c, c), cases(c))).collect())
});

static CATEGORIES: LazyLock<Table<Category>> = LazyLock::new(|| {
    let (title, letter) = ("ǅǈǋǲ", r"\p{Alphabetic}\p{Nd}");
    // A space that forbids a line break is punctuation.
    let space = r"[\p{Z}--[\u{a0}\u{2007}\u{202f}]]";
    let classes = [
        (Category::Upper, format!(r"\p{{Uppercase}}\p{{Lt}}--{title}")),
        (Category::Title, title.into()),
        (Category::Lower, r"\p{Lowercase}".into()),
        (Category::OtherLetter, format!(r"{letter}--\p{{Cased}}")),
        (Category::Punctuation, format!(r"^{letter}{space}\p{{Cc}}\p{{Cn}}")),
        (Category::Space, space.into()),
        (Category::Control, r"\p{Cc}".into()),
    ];
    let ranges = |(category, class): (_, String)| members(&class).into_iter().map(move |range| (range, category));
    Table::new(classes.into_iter().flat_map(ranges).collect())
});

fn members(class: &str) -> Vec<ClassUnicodeRange> {
    match regex_syntax::parse(&format!(r"[[{class}]&&\p{{Age={UNICODE_VERSION}}}]")).map(|class| class.into_kind()) {
        Ok(HirKind::Class(Class::Unicode(class))) => class.ranges().into(),
        other => unreachable!("{class} is a class, and not {other:?}"),
    }
}

struct Table<T> {
    /// In order.
    ranges: Vec<(ClassUnicodeRange, T)>,
    /// For each character of up to two bytes: Latin, Greek, Cyrillic, Hebrew and Arabic.
    short: Vec<Option<T>>,
}

impl<T: Copy> Table<T> {
    fn new(mut ranges: Vec<(ClassUnicodeRange, T)>) -> Self {
        ranges.sort_by_key(|(range, _)| *range);
        let mut table = Self { ranges, short: Vec::new() };
        table.short = ('\0'..'\u{800}').map(|c| table.of(c)).collect();
        table
    }

    #[inline]
    fn of(&self, c: char) -> Option<T> {
        self.short.get(c as usize).copied().unwrap_or_else(|| {
            let (range, value) = self.ranges.get(self.ranges.partition_point(|(range, _)| range.end() < c))?;
            (range.start() <= c).then_some(*value)
        })
    }
}
