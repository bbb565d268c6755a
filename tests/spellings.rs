//! A load reads dates, offsets and numbers as their writer meant them, or names the option that decides.

use crate::{
    files::{put, tool},
    harness::Cluster,
};

/// Each case has the type of column `v`, or none for `--create`; the file; the options; and the values or a part of the error.
async fn check(cases: &[(&str, &str, &str, &str)]) {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    for &(ty, text, options, expected) in cases {
        client.run("DROP TABLE IF EXISTS t").await;
        if !ty.is_empty() {
            client.run(&format!("CREATE TABLE t (k text, v {ty})")).await;
        }
        put(&cluster, "in.csv", text);
        let options = options.split_whitespace().chain(ty.is_empty().then_some("--create"));
        match tool(&cluster, &Vec::from_iter(["load", "t", "in.csv"].into_iter().chain(options))).await {
            Ok(_) => assert_eq!(client.rows("SELECT v FROM t ORDER BY k").await.join(" "), expected, "{text}"),
            Err(error) => assert!(expected.starts_with("--") && error.contains(expected), "{text}: {error}"),
        }
    }
}

#[tokio::test]
async fn a_year_of_two_digits_is_never_guessed() {
    check(&[
        ("", "k,v\na,01-Feb-65\nb,15-Mar-48\n", "", "--date-order"),
        ("date", "k,v\na,\"Feb 1, 65\"\n", "", "--date-order"),
        ("timestamp", "k,v\na,1 Feb 65 10:00:00.123\n", "", "--date-order"),
        ("date[]", "k,v\na,{01-Feb-65}\n", "", "--date-order"),
        ("date", "k,v\na,01-Feb-24\n", "--date-order dmy", "2024-02-01"),
        ("date", "k,v\na,01-Feb-1965\nb,19650201\n", "", "1965-02-01 1965-02-01"),
        ("date", "k,v\na,201101\n", "", "--coerce"),
        ("date", "k,v\na,201101\n", "--coerce", "2020-11-01"),
    ])
    .await;
}

#[tokio::test]
async fn an_offset_counts_eastward() {
    const NOON: &str = "k,v\na,2024-01-02 12:00\n";
    check(&[
        ("timestamptz", NOON, "--time-zone +02:00", "2024-01-02 10:00:00+00"),
        ("timestamptz", NOON, "--time-zone +0100", "2024-01-02 11:00:00+00"),
        ("timestamptz", NOON, "--time-zone -03:30", "2024-01-02 15:30:00+00"),
        ("timestamptz", NOON, "--time-zone UTC+2", "2024-01-02 10:00:00+00"),
        ("timestamptz", NOON, "--time-zone Etc/GMT+2", "2024-01-02 14:00:00+00"),
        ("timestamptz", "k,v\na,2024-01-02 12:00:00 UTC+02:00\n", "", "2024-01-02 10:00:00+00"),
        ("timestamptz", "k,v\na,Tue Jan 02 12:00:00 GMT-0500 2024\n", "", "2024-01-02 17:00:00+00"),
        ("timestamptz", "k,v\na,2024-01-02 12:00:00 CET+1\n", "", "--coerce"),
        ("", "k,v\na,2024-01-02 14:30-15:30\n", "", "2024-01-02 14:30-15:30"),
    ])
    .await;
}

#[tokio::test]
async fn a_point_that_may_stand_between_thousands_needs_an_option() {
    check(&[
        ("", "k;v\na;3\nb;1.500\n", "", "--decimal-comma"),
        ("int", "k;v\na;1.000\n", "", "--decimal-comma"),
        ("float8", "k\tv\n31.01.2024\t1.234\n", "", "--decimal-comma"),
        ("", "k;v;position\na;1.234;1.1\nb;2.345;31.01.2024\n", "", "--decimal-comma"),
        ("", "k;v\na;3\nb;1.500\n", "--decimal-comma", "3 1500"),
        ("", "k;v\na;3\nb;1.500\n", "--decimal-point", "3.000 1.500"),
        ("", "k;v\na;1.500\nb;0.250\n", "", "1.500 0.250"),
        ("", "k;v;price\na;1.500;19.99\n", "", "1.500"),
        ("", "k,v\na,3\nb,1.500\n", "", "3.000 1.500"),
        ("numeric", "v\n3\n1.500\n", "", "--decimal-comma"),
        ("", "k;v\n1.1;5\n1.2;1.234\n", "", "--decimal-comma"),
        ("text", "k;v\na;1.500\n", "", "1.500"),
    ])
    .await;
}

#[tokio::test]
async fn a_json_array_is_named_as_the_cause() {
    let cluster = Cluster::start(1).await;
    put(&cluster, "in.json", "[{\"id\": 1}]\n");
    let error = tool(&cluster, &["load", "t", "in.json", "--create"]).await.unwrap_err();
    assert!(error.contains("in.json, line 1") && error.contains("not one JSON object"), "{error}");
}

#[tokio::test]
async fn a_long_key_of_json_goes_to_the_column_of_its_first_63_bytes() {
    let (cluster, key) = (Cluster::start(1).await, "é".repeat(40));
    put(&cluster, "in.json", format!("{{\"{key}\": 5}}\n"));
    tool(&cluster, &["load", "t", "in.json", "--create"]).await.unwrap();
    assert_eq!(cluster.connect(1).await.row(&format!("SELECT {key} FROM t")).await, "5");
    put(&cluster, "in.json", format!("{{\"{key}a\": 5}}\n{{\"{key}b\": 6}}\n"));
    assert!(tool(&cluster, &["load", "t", "in.json"]).await.unwrap_err().contains("two keys"));
}

#[tokio::test]
async fn an_export_loads_back_whatever_its_columns_are_called() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    for (at, columns) in
        [r#"1 AS id, 2 AS " amount ""#, r#"'a|b' AS "yes|no""#, r#"1 AS a, 2 AS "A""#].iter().enumerate()
    {
        client.run(&format!("CREATE TABLE s{at} AS SELECT {columns}; CREATE TABLE t{at} (LIKE s{at})")).await;
        tool(&cluster, &["export", &format!("s{at}"), &format!("{at}.csv")]).await.unwrap();
        tool(&cluster, &["load", &format!("t{at}"), &format!("{at}.csv")]).await.unwrap();
        assert_eq!(client.rows(&format!("TABLE t{at}")).await, client.rows(&format!("TABLE s{at}")).await);
    }
}

#[tokio::test]
async fn a_copy_of_an_export_with_three_decimals_and_a_dotted_date_loads_back() {
    let cluster = Cluster::start(1).await;
    cluster.connect(1).await.run("CREATE TABLE t AS SELECT 1.5::numeric(8, 3) AS kg, '31.01.2024' AS note").await;
    tool(&cluster, &["export", "t", "t.csv"]).await.unwrap();
    tool(&cluster, &["load", "t", "t.csv"]).await.unwrap();
    put(&cluster, "copy.csv", std::fs::read_to_string(cluster.dir().join("t.csv")).unwrap());
    crate::known_bug::shows("an export loads back", tool(&cluster, &["load", "t", "copy.csv"]).await.is_ok());
}
