//! Unicode's classes and word boundaries in regular expressions, by matching in a smaller alphabet.
//!
//! Over UTF-8, one `\w` takes hundreds of states, so `\w{1,64}` would be too large. And the library's DFAs know only
//! ASCII's word boundaries. So a pattern that has a class or a boundary sees a text beyond ASCII *recoded*:
//!
//! - Each character beyond ASCII becomes a code point whose plane is its category. Its place in the plane says between
//!   which of the pattern's own characters it lies. A class is then a few whole planes, which take a few states.
//! - For a pattern with word boundaries, each character stands between two ASCII *pads*, which are word characters if
//!   it is one. No opening pad closes, so only an empty match can begin inside a character.

use std::{convert::Infallible, fmt::Write, ops::RangeInclusive};

use model::Result;
use regex_syntax::ast::{self, AssertionKind, Ast, ClassAsciiKind, ClassSetItem, Span};

use crate::unicode::{self, Category};

/// A newline stands between CR and LF, since in the library's mode `R` a line ends before one and starts after the other.
const NEWLINE_PADS: [char; 2] = ['\r', '\n'];
const WORD_PADS: [char; 2] = ['a', 'z'];
const OTHER_PADS: [char; 2] = ['<', '>'];
const ANY_PADS: [&str; 2] = [r"(?-R:[\ra<]", r"[\nz>])"];

pub struct Alphabet {
    /// Where the pattern's characters and ranges begin, and where they have ended, in order. A pattern of the
    /// greatest length has fewer than a plane has places.
    cuts: Vec<u32>,
    is_padded: bool,
}

impl Alphabet {
    /// The alphabet of a pattern, and the pattern in it. `None` if it means the same without one.
    pub fn of(source: &str, pattern: &Ast) -> Option<(Self, String)> {
        let Ok(parts) = ast::visit(pattern, Parts::default());
        let mut cuts = Vec::new();
        for (_, part) in &parts {
            if let Part::Range(first, last @ '\u{80}'..) = *part {
                cuts.extend([first.into(), u32::from(last) + 1]);
            }
        }
        cuts.sort_unstable();
        cuts.dedup();
        let alphabet = Self { cuts, is_padded: parts.iter().any(|(_, part)| matches!(part, Part::Boundary)) };
        if !alphabet.is_padded && !parts.iter().any(|(_, part)| matches!(part, Part::Class(_))) {
            return None;
        }
        let recoded = alphabet.pattern(source, parts);
        Some((alphabet, recoded))
    }

    pub fn is_padded(&self) -> bool {
        self.is_padded
    }

    pub fn text(&self, text: &str, out: &mut String) -> Result<()> {
        out.clear();
        for (at, c) in text.chars().enumerate() {
            memory::check_every(at)?;
            let pads = self.is_padded.then(|| match c {
                '\n' => NEWLINE_PADS,
                _ if c == '_' || unicode::is_alphanumeric(c) => WORD_PADS,
                _ => OTHER_PADS,
            });
            match pads {
                Some([open, close]) => out.extend([open, self.letter(c), close]),
                None => out.push(self.letter(c)),
            }
        }
        Ok(())
    }

    /// How many bytes a character takes once it is recoded.
    pub fn bytes(&self, c: char) -> usize {
        (if c.is_ascii() { 1 } else { 4 }) + 2 * usize::from(self.is_padded)
    }

    fn letter(&self, c: char) -> char {
        if c.is_ascii() { c } else { self.in_plane(unicode::category(c) as u32, c) }
    }

    fn in_plane(&self, category: u32, c: char) -> char {
        let place = self.cuts.partition_point(|&cut| cut <= c.into()) as u32;
        char::from_u32((category + 1) << 16 | place).expect("there are more planes than categories")
    }

    fn pattern(&self, source: &str, parts: Vec<(Span, Part)>) -> String {
        let (mut out, mut copied) = (String::new(), 0);
        let planes = |out: &mut String, categories: RangeInclusive<Category>, first, last| {
            for category in *categories.start() as u32..=*categories.end() as u32 {
                out.extend([self.in_plane(category, first), '-', self.in_plane(category, last)]);
            }
        };
        for (Span { start, end }, part) in parts {
            out.push_str(&source[copied..start.offset]);
            copied = end.offset;
            let written = &source[start.offset..end.offset];
            match part {
                Part::Pad(pad) => out.push_str(if self.is_padded { pad } else { "" }),
                Part::Boundary | Part::Range(_, ..'\u{80}') => out.push_str(written),
                Part::Range(only, last) if only == last => out.push(self.letter(only)),
                Part::Range(first, last) => {
                    if first.is_ascii() {
                        write!(out, r"\x{:02x}-\x7f", u32::from(first)).expect("a string takes any text");
                    }
                    planes(&mut out, Category::Upper..=Category::Unassigned, first, last);
                }
                Part::Class(categories) => {
                    planes(&mut out, categories, '\0', char::MAX);
                    out.push_str(written);
                }
            }
        }
        out + &source[copied..]
    }
}

/// What recoding changes in a pattern.
enum Part {
    /// The start or the end of what matches one character.
    Pad(&'static str),
    Boundary,
    /// Or a single character.
    Range(char, char),
    /// A named class, with its members beyond ASCII.
    Class(RangeInclusive<Category>),
}

/// In the order of the pattern's text.
#[derive(Default)]
struct Parts(Vec<(Span, Part)>);

fn is_one_character(pattern: &Ast) -> bool {
    matches!(pattern, Ast::Literal(_) | Ast::Dot(_) | Ast::ClassBracketed(_))
}

impl ast::Visitor for Parts {
    type Output = Vec<(Span, Part)>;
    type Err = Infallible;

    fn finish(self) -> Result<Self::Output, Infallible> {
        Ok(self.0)
    }

    fn visit_pre(&mut self, pattern: &Ast) -> Result<(), Infallible> {
        use AssertionKind::{EndLine, EndText, StartLine, StartText};
        self.0.extend(is_one_character(pattern).then(|| (Span::splat(pattern.span().start), Part::Pad(ANY_PADS[0]))));
        match pattern {
            Ast::Literal(only) => self.0.push((only.span, Part::Range(only.c, only.c))),
            Ast::Assertion(place) if !matches!(place.kind, StartLine | EndLine | StartText | EndText) => {
                self.0.push((place.span, Part::Boundary));
            }
            _ => {}
        }
        Ok(())
    }

    fn visit_post(&mut self, pattern: &Ast) -> Result<(), Infallible> {
        self.0.extend(is_one_character(pattern).then(|| (Span::splat(pattern.span().end), Part::Pad(ANY_PADS[1]))));
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, member: &ClassSetItem) -> Result<(), Infallible> {
        let part = match member {
            ClassSetItem::Literal(only) => Some(Part::Range(only.c, only.c)),
            ClassSetItem::Range(range) => Some(Part::Range(range.start.c, range.end.c)),
            ClassSetItem::Ascii(class) => categories(&class.kind).map(Part::Class),
            _ => None,
        };
        self.0.extend(part.map(|part| (*member.span(), part)));
        Ok(())
    }
}

fn categories(class: &ClassAsciiKind) -> Option<RangeInclusive<Category>> {
    use ClassAsciiKind::*;
    Some(match class {
        Upper => Category::Upper..=Category::Title,
        Lower => Category::Title..=Category::Lower,
        Alpha | Alnum | Word => Category::Upper..=Category::OtherLetter,
        Graph => Category::Upper..=Category::Punctuation,
        Print => Category::Upper..=Category::Space,
        Punct => Category::Punctuation..=Category::Punctuation,
        Space => Category::Space..=Category::Space,
        Cntrl => Category::Control..=Category::Control,
        Ascii | Blank | Digit | Xdigit => return None,
    })
}
