//! Dates and numbers whose meaning depends on where they were written.

use expression::TimeZone;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum DateOrder {
    /// Day, month, year
    Dmy,
    /// Month, day, year
    Mdy,
}

/// Three numbers or words at the start of a value, as in `31.01.2024` or `Jan 31, 2024 10:00`.
pub struct Date<'a> {
    /// A weekday or a time of day.
    before: &'a [u8],
    parts: [&'a [u8]; 3],
    mark: u8,
    pub rest: &'a [u8],
}

impl<'a> Date<'a> {
    pub fn split(value: &'a [u8]) -> Option<Self> {
        let run =
            |text: &'a [u8], is_in: fn(&u8) -> bool| text.split_at(text.iter().take_while(|it| is_in(it)).count());
        let part = |text| match run(text, u8::is_ascii_alphanumeric) {
            (part @ [_, ..], [b',', mark @ b' ', rest @ ..] | [mark @ (b'-' | b'/' | b'.' | b' '), rest @ ..]) => {
                Some((part, *mark, rest))
            }
            _ => None,
        };
        let (first, mark, rest) = part(value)?;
        let (second, _, rest) = part(rest).filter(|&(_, again, _)| again == mark)?;
        let (third, rest) = run(rest, u8::is_ascii_digit);
        (!third.is_empty()).then_some(Self { before: &[], parts: [first, second, third], mark, rest })
    }

    /// One that begins with two short numbers, either of which may be the day.
    #[inline]
    pub fn needing_order(value: &'a [u8]) -> Option<Self> {
        let value = value.trim_ascii_start();
        if value.first_chunk::<3>()?.iter().all(u8::is_ascii_digit) {
            return None;
        }
        // SQL reads the words in any order, with any number of blanks and commas between them.
        let words = value.split_inclusive(is_gap).take_while(|word| is_beside_date(word));
        let (before, mut rest) = value.split_at(words.map(<[u8]>::len).sum());
        let parts = [0, 1, 2].map(|at| {
            let number;
            (number, rest) = rest.split_at(rest.iter().take_while(|byte| byte.is_ascii_digit()).count());
            let mark_bytes = match rest {
                _ if at == 2 => 0,
                [b'-' | b'/' | b'.', ..] => 1,
                _ => rest.iter().take_while(|byte| is_gap(byte)).count(),
            };
            rest = &rest[mark_bytes..];
            number
        });
        matches!(parts.map(<[u8]>::len), [1 | 2, 1 | 2, year] if year > 0).then_some(Self {
            before,
            parts,
            mark: b'/',
            rest,
        })
    }

    /// Whether it is more likely a date than a version or a code, such as `1.2.10` or `12-10-11`.
    pub fn is_customary(&self) -> bool {
        let names_month = !self.parts.iter().all(|part| is_number(part));
        match (self.parts.map(<[u8]>::len), self.mark) {
            ([4, ..] | [_, _, 2 | 4], _) if names_month => true,
            (_, b' ') => false,
            ([4, 2, 2] | [1 | 2, 1 | 2, 4], _) | ([4, 1 | 2, 1 | 2], b'/' | b'-') => true,
            ([1 | 2, 1 | 2, 2], b'/') | ([2, 2, 2], b'.') => true,
            _ => false,
        }
    }

    pub fn is_dotted(&self) -> bool {
        self.mark == b'.'
    }

    /// The only order in which it can be a date. With a year of two digits, that could come first too.
    pub fn shown_order(&self) -> Option<DateOrder> {
        (!self.has_short_year() && (self.number(0) > 12) != (self.number(1) > 12)).then(|| self.possible_order())
    }

    /// An order in which it is a date, if there is one.
    pub fn possible_order(&self) -> DateOrder {
        if self.number(0) > 12 { DateOrder::Dmy } else { DateOrder::Mdy }
    }

    pub fn is_the_same_in_both_orders(&self) -> bool {
        !self.has_short_year() && self.number(0) == self.number(1)
    }

    /// Writes it with the month first, as SQL reads it.
    pub fn respell<'b>(&self, order: DateOrder, out: &'b mut Vec<u8>) -> &'b [u8] {
        let [first, second, year] = self.parts;
        let (month, day) = if order == DateOrder::Mdy { (first, second) } else { (second, first) };
        out.clear();
        [self.before, month, b"/", day, b"/", year, self.rest].iter().for_each(|part| out.extend_from_slice(part));
        out
    }

    fn has_short_year(&self) -> bool {
        self.parts[2].len() <= 2
    }

    fn number(&self, at: usize) -> u8 {
        str::from_utf8(self.parts[at]).ok().and_then(|digits| digits.parse().ok()).unwrap_or(0)
    }
}

/// Whether it begins like `2024-01-31` and names no zone, so that it can be read in only one way.
#[inline]
pub fn is_iso_time(text: &[u8]) -> bool {
    match text {
        [_, _, _, b'0'..=b'9', b'-', _, _, b'-', _, _, rest @ ..] => {
            text[2].is_ascii_digit() && rest.iter().all(|byte| !byte.is_ascii_alphabetic() || b"TZ".contains(byte))
        }
        _ => false,
    }
}

/// Python prints `UTC+02:00` and Java `GMT+02:00` for two hours east of Greenwich. SQL would read them as POSIX does,
/// westward, so their letters are blanked out. A name such as `Etc/GMT+2` stays.
pub fn spell_offset_as_iso(text: &mut [u8]) {
    let is_offset = |&at: &usize| {
        let is_word = at == 0 || !text[at - 1].is_ascii_alphabetic() && text[at - 1] != b'/';
        is_word
            && [b"utc", b"gmt"].iter().any(|it| text[at..at + 3].eq_ignore_ascii_case(*it))
            && b"+-".contains(&text[at + 3])
    };
    if let Some(at) = (0..text.len().saturating_sub(3)).find(is_offset) {
        text[at..at + 3].fill(b' ');
    }
}

/// The value of the option `time_zone`. An offset counts eastward, as it does in a file's values.
pub fn time_zone(name: &str) -> model::Result<TimeZone> {
    let mut respelled = name.as_bytes().to_vec();
    spell_offset_as_iso(&mut respelled);
    let respelled = String::from_utf8_lossy(respelled.trim_ascii());
    let sign = if respelled.starts_with(|first: char| first.is_ascii_digit()) { "+" } else { "" };
    expression::iso_offset(&format!("{sign}{respelled}")).map_or_else(|| TimeZone::parse(&respelled), Ok)
}

fn is_gap(byte: &u8) -> bool {
    b" \t\n,".contains(byte)
}

/// Whether the word is empty, a weekday or a part of the time of day.
fn is_beside_date(word: &[u8]) -> bool {
    let starts_with =
        |start: &&str| word.get(..start.len()).is_some_and(|it| it.eq_ignore_ascii_case(start.as_bytes()));
    word.iter().all(is_gap)
        || word.iter().find(|byte| !byte.is_ascii_digit()) == Some(&b':')
        || ["mon", "tue", "wed", "thu", "fri", "sat", "sun", "am", "pm"].iter().any(starts_with)
}

fn is_number(text: &[u8]) -> bool {
    text.iter().all(u8::is_ascii_digit)
}

/// Whether it is a number such as `1.500`, whose point may stand before decimals or between thousands.
#[inline]
pub fn has_unclear_point(value: &[u8]) -> bool {
    let value = value.trim_ascii();
    matches!(
        value.strip_prefix(b"-").unwrap_or(value),
        [b'1'..=b'9', whole @ .., b'.', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9'] if whole.len() <= 2 && is_number(whole)
    )
}

/// `1.234,5` as `1234.5`. None if a point stands anywhere but between thousands.
pub fn with_decimal_point<'a>(value: &[u8], out: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let (whole, fraction) = value.split_at(memchr::memchr(b',', value).unwrap_or(value.len()));
    let mut groups = whole.strip_prefix(b"-").unwrap_or(whole).split(|&byte| byte == b'.');
    let may_be_grouped = matches!(groups.next()?, first @ [b'1'..=b'9', ..] if first.len() <= 3);
    if fraction.contains(&b'.') || !groups.all(|group| may_be_grouped && group.len() == 3) {
        return None;
    }
    out.clear();
    out.extend(value.iter().filter(|&&byte| byte != b'.').map(|&byte| if byte == b',' { b'.' } else { byte }));
    Some(out)
}
