use weir_types::Type;

use super::super::encode::Encoder;
use super::*;

const CSV: CopyEncoding = CopyEncoding::Csv { quote: b'"', escape: b'"' };

fn format(encoding: CopyEncoding) -> CopyFormat {
    let text = encoding == CopyEncoding::Text;
    let (delimiter, null) = if text { (b'\t', "\\N") } else { (b',', "") };
    CopyFormat {
        encoding,
        delimiter,
        null: null.to_owned(),
        header: false,
        matches_header: false,
        charset: <_>::default(),
        force_quote: Vec::new(),
        force_null: Vec::new(),
        force_not_null: Vec::new(),
        compact: false,
    }
}

fn columns() -> Vec<OutputColumn> {
    [("id", Type::Int8), ("body", Type::Text)].map(|(name, ty)| OutputColumn::new(name, ty)).into()
}

fn decode(format: &CopyFormat, data: &[u8], piece: usize) -> Result<Vec<Row>> {
    let columns = columns();
    let mut lease = weir_session::Budget::new(1 << 16).lease();
    let mut decoder = Decoder::new("t", format, &columns, Zone::default(), &mut lease);
    data.chunks(piece).try_for_each(|piece| decoder.push(piece))?;
    Ok(decoder.finish()?.rows.to_vec())
}

fn row(id: i64, body: Option<&str>) -> Row {
    [Value::Int(id), body.map_or(Value::Null, Value::text)].into_iter().collect()
}

#[test]
fn rows_read_back_however_the_data_is_cut() {
    let bodies = ["", "\\N", "\\.", "a,\"b\"\t\\", "two\nlines\r\n", "naïve\r", "\\\""];
    let rows: Vec<Row> =
        bodies.iter().map(|&body| row(1, Some(body))).chain([row(2, None)]).collect();
    let backslashed = CopyEncoding::Csv { quote: b'"', escape: b'\\' };
    for encoding in [CopyEncoding::Text, CSV, backslashed, CopyEncoding::Binary] {
        let (format, columns, mut data) = (format(encoding), columns(), BytesMut::new());
        let mut encoder = Encoder::new(&format, &columns, Zone::default());
        rows.iter().for_each(|row| encoder.row(row.iter(), &mut data));
        if encoding == CopyEncoding::Binary {
            encoder.binary_trailer(&mut data);
        }
        for piece in 1..=data.len() {
            assert_eq!(decode(&format, &data, piece).unwrap(), rows, "{encoding:?} by {piece}");
        }
    }
}

#[test]
fn no_row_is_lost_or_doubled_when_memory_is_refused() {
    const BUDGET: usize = 1 << 20;
    let body = |id: i64| "a,\"\\\n".repeat(1_usize << id);
    let rows = Vec::from_iter((0..40).map(|id| row(id, Some(&body(id % 14)))));
    for encoding in [CopyEncoding::Text, CSV, CopyEncoding::Binary] {
        let (format, columns, mut data) = (format(encoding), columns(), BytesMut::new());
        let mut encoder = Encoder::new(&format, &columns, Zone::default());
        rows.iter().for_each(|row| encoder.row(row.iter(), &mut data));
        for piece in [100, 30_000, data.len()] {
            let budget = weir_session::Budget::new(BUDGET);
            let (mut lease, mut taken, mut refusals) = (budget.lease(), Vec::new(), 0);
            let mut decoder = Decoder::new("t", &format, &columns, Zone::default(), &mut lease);
            for mut piece in data.chunks(piece) {
                // It gets nothing but what it has waited for.
                while budget
                    .charge(budget.available())
                    .and_then(|_all| decoder.push(piece))
                    .is_err()
                {
                    assert!(decoder.lacks_room());
                    taken.extend_from_slice(&decoder.take().rows);
                    let (lease, bytes) = decoder.room_wanted();
                    lease.resize(bytes).unwrap();
                    (piece, refusals) = (&[], refusals + 1);
                }
            }
            taken.extend_from_slice(&decoder.finish().unwrap().rows);
            assert!(taken == rows && refusals > 0, "{encoding:?} by {piece}");
        }
    }
}

#[test]
fn escapes_line_endings_headers_and_the_end_marker() {
    let rows = decode(&format(CopyEncoding::Text), b"1\t\\101\\x42\\q\r\n\\.\nignored", 3);
    assert_eq!(rows.unwrap(), [row(1, Some("ABq"))]);
    let headed = CopyFormat { header: true, ..format(CSV) };
    let rows = decode(&headed, b"id,body\n1,a\"b,\"c\n2,", 3);
    assert_eq!(rows.unwrap(), [row(1, Some("ab,c")), row(2, None)]);
}

#[test]
fn no_line_is_dropped_or_run_together_with_another() {
    let (text, headed) = (format(CopyEncoding::Text), CopyFormat { header: true, ..format(CSV) });
    let cases: [(&CopyFormat, &[u8], Result<&str, &str>); 8] = [
        (&headed, b"id,body\r1,a\r2,b\r", Ok("a")),
        (&headed, b"id,body\r\n1,\"a\r\"\r\n2,b\r\n\\.\r\n", Ok("a\r")),
        (&text, b"1\ta\r2\tb", Ok("a")),
        (&text, b"1\ta\\\r\n2\tb\\", Ok("a\r")),
        (&text, b"1\ta\n2\tb\r3\tc\n", Err("22P04")),
        (&text, b"1\ta\r2\tb\n", Err("22P04")),
        // Since more follows, the marker is a value, and no integer.
        (&headed, b"id,body\n1,a\n\\.\n2,b\n", Err("22P02")),
        (
            &format(CopyEncoding::Binary),
            b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\xff\xffmore",
            Err("22P04"),
        ),
    ];
    for (format, data, expected) in cases {
        for piece in 1..=data.len() {
            let rows = decode(format, data, piece).map_err(|error| error.code.as_str().to_owned());
            let expected = expected.map(|first| vec![row(1, Some(first)), row(2, Some("b"))]);
            assert_eq!(rows, expected.map_err(str::to_owned), "{} by {piece}", data.escape_ascii());
        }
    }
}

#[test]
fn bad_data_gets_its_code() {
    let long = [b'1'; 1 << 17];
    let cases: [(CopyEncoding, &[u8], &str); 9] = [
        (CopyEncoding::Text, b"1\n", "22P04"),
        (CopyEncoding::Text, b"1\ta\\.b\n", "22P04"),
        (CopyEncoding::Text, b"1\ta\tb\n", "22P04"),
        (CopyEncoding::Text, b"x\ta\n", "22P02"),
        (CopyEncoding::Text, b"1\t\\0\n", "22021"),
        (CopyEncoding::Text, &long, "53200"),
        (CSV, b"1,\"open\n", "22P04"),
        (CopyEncoding::Binary, b"not the signature", "22P04"),
        (CopyEncoding::Binary, b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0", "22P04"),
    ];
    for (encoding, data, code) in cases {
        assert_eq!(decode(&format(encoding), data, 100).unwrap_err().code.as_str(), code);
    }
}
