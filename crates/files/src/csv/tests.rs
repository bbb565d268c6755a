use std::io::{BufReader, Cursor};

use model::{BATCH_BYTES, BATCH_ROWS};

use super::*;

/// The names, and then each row with its line. `~` stands for a quote, and a field that had quotes is shown in brackets.
fn read(name: &str, text: &str) -> Result<Vec<String>> {
    read_as(name, text, Reading::default())
}

fn read_as(name: &str, text: &str, reading: Reading) -> Result<Vec<String>> {
    let text = BufReader::new(Cursor::new(text.replace('~', "\"")));
    let mut blocks = Blocks::new(name.into(), Box::new(text), &reading);
    let layout = Layout::read(&mut blocks, &reading)?.context("no header")?;
    ensure!(layout.doubt.is_none(), "{:?}", layout.doubt);
    ensure!(layout.may_be_headless.is_none(), "{:?}", layout.may_be_headless);
    let mut rows = vec![layout.names.join("/")];
    for block in blocks {
        let records = block?.records();
        ensure!(records.flaw.is_none(), "{:?}", records.flaw);
        for row in records.rows() {
            let shown = |field: records::Field| match String::from_utf8_lossy(field.text).replace('"', "~") {
                text if field.is_quoted => format!("[{text}]"),
                text => text,
            };
            rows.push(format!("{}:{}", row.line, row.fields().map(shown).collect::<Vec<_>>().join("/")));
        }
    }
    Ok(rows)
}

#[test]
fn fields_are_read_as_their_writer_meant() {
    let cases = [
        ("a,b\n12~ x 5~,~Big~ Joe\n3~,~~", "a/b 2:12~ x 5~/~Big~ Joe 3:3~/[]"),
        ("a,b\r~x\r\n~~y~~~,\r\r1,~~~~\r", "a/b 2:[x\r\n~y~]/ 4: 5:1/[~]"),
        ("\n \n~a~;~b,c~\n1,5;2\n", "a/b,c 4:1,5/2"),
        ("a\tb, c\n1\t2\n", "a/b, c 2:1/2"),
        ("SEP=:\r\na:b\r\n1:2", "a/b 3:1/2"),
        ("a, ~b,c~\n1, ~x,y~\n2,  z", "a/b,c 2:1/[x,y] 3:2/z"),
        ("a, b\n1,  z \n \n", "a/b 2:1/z  3:"),
        ("a,b\n1, z\n\u{feff}2,~~", "a/b 2:1/ z 3:\u{feff}2/[]"),
        (",a,a,a_2\nx,y,z,w", "column1/a/a_3/a_2 2:x/y/z/w"),
    ];
    for (text, expected) in cases {
        assert_eq!(read("a.csv", text).unwrap().join(" "), expected);
    }
}

#[test]
fn what_can_be_read_in_two_ways_is_refused() {
    let cases = [
        ("a.csv", "a,b\n1,~say ~hi~ now~\n", "line 2: a field begins with a quote"),
        ("a.csv", "a,b\n1,2\n1,~open\n2,5~ nail\n", "line 3: a field begins with a quote"),
        ("a.csv", "a,b\n1,~open\n", "line 2: unterminated"),
        ("a.csv", "name;price, net\nnut;1,5\n", "--delimiter"),
        ("a.csv", "Sales\n\nid;city\n1;Oslo\n", "--skip 2"),
        ("a.csv", "Who,,What,\nid,city,a,b\n1,Oslo,2,3\n", "--skip 1"),
        ("a.tsv", "a\tb\n1\t~open\n2\t5~\n", "line 2: quotes may enclose"),
        ("a.tsv", "a\tb\n1\t~Heroes~\n2\t5~ nail\n", "line 3: quotes may enclose"),
    ];
    for (name, text, expected) in cases {
        let complaint = read(name, text).unwrap_err().to_string();
        assert!(complaint.contains(expected), "{text}: {complaint}");
    }
}

#[test]
fn a_first_line_with_values_is_a_header_only_if_something_shows_it() {
    let rows = [
        "1001,2024-01-15,12.50\n1002,2024-01-16,7.25",
        "Ada,36\nAlan,41",
        "Ada;1,5\nAlan;2\n",
        "Ada,007\nAlan,x",
        "Ada,t\nAlan,f",
        "Ada,\\N\nAlan,41",
        "Ada,NA,3 Feb 2024\nAlan,41,4 Feb 2024",
        "Ada,2019,2020\nAlan,2001,2005",
        "7",
    ];
    let told = Reading { dialect: Dialect { header: true, ..Default::default() }, ..Default::default() };
    for text in rows {
        assert!(read("a.csv", text).unwrap_err().to_string().contains("--no-header"), "{text}");
        read_as("a.csv", text, told.clone()).unwrap();
    }
    for text in ["id,1,2\n7,3,4", "land,2023,2024\nPeru,5,6", "t,f\n1,2", "a1,b2\nx,y", ",name\n0,Ada"] {
        read("a.csv", text).unwrap();
    }
}

#[test]
fn backslashes_are_named_and_can_be_read_as_escapes() {
    let cases = [
        (r"~said \~no\~ twice~", "[said ~no~ twice]"),
        (r"~5\~~", "[5~]"),
        (r"~5\~ x, y~", "[5~ x, y]"),
        (r"~{\~a\~:1,\~b\~:\~c:\\\~}~", r"[{~a~:1,~b~:~c:\~}]"),
    ];
    let escaping = Reading { quoting: Some(Quoting::Backslash), ..Default::default() };
    for (field, expected) in cases {
        let text = format!("a,b\n1,{field}\nc:\\d,~e\\\\~\n");
        assert!(read("a.csv", &text).unwrap_err().to_string().contains("--quoting backslash"), "{field}");
        let rows = read_as("a.csv", &text, escaping.clone()).unwrap();
        assert_eq!(rows.join(" "), format!(r"a/b 2:1/{expected} 3:c:\d/[e\]"));
    }
    for field in [r"c:\\d", r"x\,y", "~x~~y~"] {
        read_as("a.csv", &format!("a,b\n1,{field}\n"), escaping.clone()).unwrap_err();
    }
}

#[test]
fn no_row_or_line_is_lost_where_a_block_ends() {
    let long = "x\r\n".repeat(BATCH_BYTES);
    for end in ["\n", "\r\n", "\r"] {
        let (mut text, mut expected, mut line) = (format!("a,b{end}"), vec!["a/b".to_owned()], 2);
        for id in 0..5 * BATCH_ROWS {
            let (value, is_quoted) = match id {
                20_000 => (long.clone(), true),
                ..15_000 => ("y".repeat(id % 211), false),
                _ => ("z\n".repeat(id % 3), true),
            };
            let (written, shown) =
                if is_quoted { (format!("~{value}~"), format!("[{value}]")) } else { (value.clone(), value) };
            text += &format!("{id},{written}{end}");
            expected.push(format!("{line}:{id}/{shown}"));
            line += 1 + written.matches('\n').count();
        }
        assert!(read("a.csv", &text).unwrap() == expected, "{end:?}");
    }
}

/// Blocks are cut by other code than splits them, so this tries both on every short text.
#[test]
fn a_text_has_the_same_rows_wherever_its_blocks_end() {
    check_every_short_text(b"a\", \r\n", None);
    check_every_short_text(b"\\\", \n", Some(Quoting::Backslash));
}

fn check_every_short_text(letters: &[u8], quoting: Option<Quoting>) {
    let reading = Reading { quoting, ..Default::default() };
    let rows = |text: &[u8], is_padded, most_lines| {
        let mut blocks = Blocks::new(String::new(), Box::new(Cursor::new(text.to_vec())), &reading);
        blocks.syntax().is_padded = is_padded;
        let mut rows = Vec::new();
        while let Some(block) = blocks.take_block(most_lines).unwrap() {
            let records = block.records();
            let owned =
                |row: records::Row| Vec::from_iter(row.fields().map(|it| (row.line, it.text.to_vec(), it.is_quoted)));
            rows.extend(records.rows().map(owned));
            if records.flaw.is_some() {
                return (rows, records.flaw);
            }
        }
        (rows, None)
    };
    for number in 0..letters.len().pow(7) {
        let text = Vec::from_iter((0..7).map(|place| letters[number / letters.len().pow(place) % letters.len()]));
        for is_padded in [false, true] {
            assert_eq!(rows(&text, is_padded, 1), rows(&text, is_padded, BATCH_ROWS), "{}", text.escape_ascii());
        }
    }
}
