use arrow::array::AsArray;
use expression::TimeZone;
use model::{BATCH_ROWS, Result, SqlState, TableColumn, Type};
use sql::{CopyFormat, CopyOptions};

use crate::*;

fn csv() -> CopyOptions {
    CopyOptions::of(CopyFormat::Csv)
}

fn text() -> CopyOptions {
    CopyOptions::of(CopyFormat::Text)
}

/// Reads rows of two text columns, shown as `a|b`, from `input` cut into pieces of this size.
fn read_in_pieces(options: &CopyOptions, input: &[u8], piece_bytes: usize) -> Result<Vec<String>> {
    // The limit belongs to the process and errors quote it, so all tests set the same one before they read.
    expression::set_value_limit(8 << 20);
    let columns = ["a", "b"].map(|name| TableColumn { name: name.into(), ty: Type::Text, not_null: false }).into();
    let parser = Parser {
        origin: "COPY t".into(),
        table: "t".into(),
        columns,
        options: options.clone(),
        time_zone: TimeZone::default(),
    };
    let mut lines: Box<dyn Cutter> = match options.format {
        CopyFormat::Binary | CopyFormat::Columns => Box::new(Tuples::new("t", 2)),
        _ => Box::new(Lines::new(options)),
    };
    let mut batches = Vec::new();
    for piece in input.chunks(piece_bytes) {
        lines.push(piece);
        while let Some(chunk) = lines.next_chunk()? {
            batches.push(parser.parse(&chunk)?);
        }
        // As if the client had stalled here.
        if piece_bytes == 3 {
            batches.push(parser.parse(&lines.cut_short())?);
        }
    }
    batches.push(parser.parse(&lines.finish()?)?);
    let rows = batches.iter().flat_map(|batch| {
        let rows = batch.column(0).as_string::<i32>().iter().zip(batch.column(1).as_string::<i32>());
        rows.map(|(a, b)| format!("{}|{}", a.unwrap_or("NULL"), b.unwrap_or("NULL")))
    });
    Ok(rows.collect())
}

/// Where the client cuts its messages must make no difference.
fn read(options: &CopyOptions, input: impl AsRef<[u8]>) -> Result<Vec<String>> {
    let whole = read_in_pieces(options, input.as_ref(), usize::MAX);
    for piece_bytes in [1, 2, 3, 7] {
        assert_eq!(read_in_pieces(options, input.as_ref(), piece_bytes), whole);
    }
    whole
}

#[test]
fn a_quoted_field_is_never_null() {
    assert_eq!(read(&csv(), ",\"\"\n\"\",\n").unwrap(), ["NULL|", "|NULL"]);
    let options = CopyOptions { null: "nil".into(), ..csv() };
    assert_eq!(read(&options, "nil,\"nil\"\n,n\"i\"l").unwrap(), ["NULL|nil", "|nil"]);
}

#[test]
fn a_column_can_be_forced_to_null_or_from_it() {
    let names = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
    let options = |null, not_null| CopyOptions { force_null: names(null), force_not_null: names(not_null), ..csv() };
    let input = ",\n\"\",\"\"\nx,\"y\"\n";
    assert_eq!(read(&options(&["a"], &["b"]), input).unwrap(), ["NULL|", "NULL|", "x|y"]);
    assert_eq!(read(&options(&["a"], &["a"]), input).unwrap(), ["|NULL", "NULL|", "x|y"]);
}

#[test]
fn quotes_hide_delimiters_and_line_ends() {
    let input = "\"a,b\",\"c\r\nd\"\n\"say \"\"é\"\"\", x\"y,\"z \n\"\\.\",\"\n\\.\n\"\n";
    assert_eq!(read(&csv(), input).unwrap(), ["a,b|c\r\nd", "say \"é\"| xy,z ", "\\.|\n\\.\n"]);
}

#[test]
fn every_mix_of_quotes_delimiters_and_line_ends_comes_back() {
    for number in 0..4usize.pow(5) {
        let value: String = (0..5).map(|at| ["\"", ",", "\n", "a"][number >> (2 * at) & 3]).collect();
        let field = format!("\"{}\"", value.replace('"', "\"\""));
        let rows = read(&csv(), format!("{field},{field}\n{field}x,\"\"\"\"")).unwrap();
        assert_eq!(rows, [format!("{value}|{value}"), format!("{value}x|\"")]);
    }
    assert!(read(&csv(), "a,\"b\"\"").is_err());
}

#[test]
fn the_escape_may_differ_from_the_quote() {
    let options = CopyOptions { delimiter: b';', quote: b'\'', escape: b'\\', ..csv() };
    assert_eq!(read(&options, "'it\\'s\n';'\\\\'\n\\x;'a\\b''c'\n").unwrap(), ["it's\n|\\", "\\x|a\\bc"]);
}

#[test]
fn text_undoes_backslashes() {
    let input = "\\N\t\\\\N\n\ta\\tb\\nc\\\td\\\ne\n\\101\\x42\\xg\\303\\251\t\"\\\\\n";
    assert_eq!(read(&text(), input).unwrap(), ["NULL|\\N", "|a\tb\nc\td\ne", "ABxgé|\"\\"]);
}

#[test]
fn the_header_and_all_after_the_end_marker_are_passed_over() {
    let options = CopyOptions { header: true, ..csv() };
    assert_eq!(read(&options, "\"a\nb\",c\n1,2\n\\.\n3,4\n\"").unwrap(), ["1|2"]);
    assert!(read(&options, "").unwrap().is_empty());
}

#[test]
fn rows_cannot_pass_for_a_part_of_the_header() {
    for (options, input) in [(csv(), "a,b\r1,2\r3,4\r"), (text(), "a\tb\r1\t2\r"), (csv(), "a,\"b\n1,2\n")] {
        let error = read(&CopyOptions { header: true, ..options }, input).unwrap_err();
        assert_eq!(error.state, SqlState::BAD_COPY_FORMAT, "{input}");
    }
}

#[test]
fn only_a_whole_line_like_the_others_is_the_end_marker() {
    assert!(read(&csv(), "1,2\n\\.").unwrap_err().message.starts_with("missing data"));
    assert_eq!(read(&csv(), "1,2\r\n\\.\r\n3,4").unwrap(), ["1|2"]);
    for input in ["1\t2\n\\.", "1\t2\r\n\\.\n3\t4\r\n", "1\t2\n\\.\r\n3\t4\n", "1\t2\\.\n3\t4\n"] {
        assert!(read(&text(), input).unwrap_err().message.starts_with("end-of-copy marker"), "{input}");
    }
}

#[test]
fn all_lines_end_as_the_first_one_does() {
    for options in [csv(), CopyOptions { header: true, ..csv() }, CopyOptions { delimiter: b',', ..text() }] {
        for input in ["1,2\r\n3,4\n", "1,2\n3,4\r\n", "1,2\n3,4\r", "1,2\r\n3,4\r"] {
            let error = read(&options, input).unwrap_err();
            assert_eq!((error.state, error.context.as_deref()), (SqlState::BAD_COPY_FORMAT, Some("COPY, line 2")));
        }
    }
    assert_eq!(read(&csv(), "\"a\nb\",\"c\r\nd\"\r\n1,\r\n3,4").unwrap(), ["a\nb|c\r\nd", "1|NULL", "3|4"]);
    assert_eq!(read(&text(), "\\N\t\\\\N\r\n1\t\\N\r\n").unwrap(), ["NULL|\\N", "1|NULL"]);
    assert_eq!(read(&text(), "1\t2\n3\t4\\\r\n").unwrap(), ["1|2", "3|4\r"]);
}

#[test]
fn a_last_lone_backslash_is_no_part_of_its_field() {
    assert_eq!(read(&text(), "1\t\\N\\").unwrap(), ["1|NULL"]);
    assert_eq!(read(&text(), "1\tx\\").unwrap(), ["1|x"]);
}

#[test]
fn a_bad_line_is_named_by_its_number() {
    let good = "\"two\nlines\",x\n".repeat(BATCH_ROWS + 1);
    let line = 2 * (BATCH_ROWS + 1) + 1;
    for (bad, message, context) in [
        (&b"1\n"[..], "missing data for column \"b\"", ": \"1\""),
        (b"\n", "missing data for column \"b\"", ": \"\""),
        (b"1,2,\n", "extra data after last expected column", ": \"1,2,\""),
        (b"1,\"2", "unterminated CSV quoted field", ": \"1,\"2\""),
        (b"1,2\r3\n", "unquoted carriage return found in data", ": \"1,2\r3\""),
        (b"1,\xff\n", "invalid byte sequence", ", column b: \"\u{fffd}\""),
        (b"1,\0\n", "invalid byte sequence", ", column b: \"\0\""),
    ] {
        let error = read(&csv(), [good.as_bytes(), bad].concat()).unwrap_err();
        assert!(error.message.starts_with(message), "{error}");
        assert_eq!(error.context, Some(format!("COPY t, line {line}{context}")));
    }
}

#[test]
fn an_unclosed_quote_cannot_swallow_memory() {
    let input = format!("1,2\n\"{}", "3,4\n".repeat(4 << 20));
    let error = read_in_pieces(&csv(), input.as_bytes(), 1 << 16).unwrap_err();
    assert_eq!((error.state, error.message.starts_with("line 2 ")), (SqlState::PROGRAM_LIMIT_EXCEEDED, true));
}

#[test]
fn binary_rows_are_found_and_no_length_is_believed() {
    let binary = CopyOptions::of(CopyFormat::Binary);
    let signed = |rest: &[&[u8]]| read(&binary, [tuples::SIGNATURE, &rest.concat()].concat());
    let (plain, row, end): (&[u8], &[u8], &[u8]) = (&[0; 8], b"\0\x02\0\0\0\x02hi\xff\xff\xff\xff", b"\xff\xff");
    assert_eq!(signed(&[plain, row, b"\0\x02\0\0\0\0\0\0\0\x01\n", end]).unwrap(), ["hi|NULL", "|\n"]);
    assert_eq!(signed(&[b"\0\0\0\x01\0\0\0\x03ext", row]).unwrap(), ["hi|NULL"]);
    let refused: [(&[&[u8]], _); 9] = [
        (&[], "22P04"),
        (&[b"\0\x01\0\0\0\0\0\0"], "22P04"),
        (&[b"\0\0\0\0\x7f\xff\xff\xff"], "54000"),
        (&[plain, b"\0\x02\x7f\xff\xff\xff"], "54000"),
        (&[plain, b"\0\x02\xff\xff\xff\xfe"], "22P04"),
        (&[plain, b"\0\x03"], "22P04"),
        (&[plain, &row[..7]], "22P04"),
        (&[plain, end, row], "22P04"),
        (&[plain, b"\0\x02\0\0\0\x01\xff\0\0\0\0"], "22021"),
    ];
    for (input, state) in refused {
        assert_eq!(signed(input).unwrap_err().state.as_str(), state, "{input:?}");
    }
    assert_eq!(read(&binary, "1\t2\n").unwrap_err().state, SqlState::BAD_COPY_FORMAT);
}
