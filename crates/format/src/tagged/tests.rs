use super::*;

mod old {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Table {
        pub id: u8,
        pub gone: Vec<Kind>,
        pub title: String,
        pub kinds: BTreeMap<i128, Kind>,
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub enum Kind {
        Plain,
        Nested(Box<Kind>),
        Pair(f64, Option<char>),
        Sized { width: i16 },
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Id(u64);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Table {
    kinds: BTreeMap<i128, Kind>,
    #[serde(default)]
    version: u32,
    #[serde(alias = "title")]
    name: String,
    id: Option<Id>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Kind {
    New,
    Sized { height: Option<i8>, width: i64 },
    Pair(f64, Option<char>, #[serde(default)] bool),
    Nested(Box<Kind>),
    Plain,
}

fn written() -> Vec<u8> {
    use old::Kind::{Nested, Pair, Plain, Sized};
    let gone =
        vec![Nested(Plain.into()), Pair(0.5, None), Pair(1.5, Some('é')), Sized { width: -3 }];
    let kinds = [i128::MIN, -1, 0, 1].into_iter().zip(gone.clone()).collect();
    encode(&old::Table { id: 200, gone, title: "a\nb".into(), kinds }).unwrap()
}

#[test]
fn types_that_have_grown_read_what_their_old_selves_wrote() {
    let kinds = [
        (i128::MIN, Kind::Nested(Kind::Plain.into())),
        (-1, Kind::Pair(0.5, None, false)),
        (0, Kind::Pair(1.5, Some('é'), false)),
        (1, Kind::Sized { height: None, width: -3 }),
    ];
    let table = Table { kinds: kinds.into(), version: 0, name: "a\nb".into(), id: Some(Id(200)) };
    assert_eq!(decode(&written()), Ok(table));
}

#[test]
fn two_types_with_one_name_are_kept_apart() {
    let both = (Kind::Plain, old::Kind::Plain, Kind::New);
    assert_eq!(decode(&encode(&both).unwrap()), Ok(both));
}

#[test]
fn what_the_reader_has_no_place_for_is_refused() {
    let refusal = |kind| decode::<old::Kind>(&encode(&kind).unwrap()).unwrap_err().to_string();
    assert!(refusal(Kind::New).starts_with("unknown variant `New`"));
    assert_eq!(refusal(Kind::Pair(0.0, None, true)), "a tuple has too many fields");
}

#[test]
fn bytes_that_are_cut_short_or_run_on_are_refused() {
    let bytes = written();
    assert!((0..bytes.len()).all(|length| decode::<Table>(&bytes[..length]).is_err()));
    assert!(decode::<Table>(&[&bytes[..], &[0]].concat()).is_err());
}

#[test]
fn a_layout_cannot_make_endless_work_of_a_few_bytes() {
    let endless = postcard::to_stdvec(&u64::MAX).unwrap();
    for json in [
        r#"{"root": {"list": "unit"}, "types": {}}"#,
        r#"{"root": {"type": "A"}, "types": {"A": {"type": "A"}}}"#,
        r#"{"root": {"type": "A"}, "types": {"A": {"tuple": [{"type": "A"}]}}}"#,
    ] {
        let outcome =
            Layout::parse(json.as_bytes()).unwrap().decode::<serde::de::IgnoredAny>(&endless);
        assert_eq!(outcome.unwrap_err().to_string(), "there are too many values");
    }
}
