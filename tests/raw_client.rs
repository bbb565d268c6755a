//! What drivers do not let a test say: exact sequences of messages, and malformed ones.

use futures::FutureExt;
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::harness::{Cluster, patiently};

pub const STARTUP: &[u8] = b"\0\0\0\x18\0\x03\0\0user\0shardline\0\0";

/// It comes whenever the node is slow to read a long request.
const PROBE: &[u8] = b"S\0\0\0\x19server_encoding\0UTF8\0";

/// With the key by which its statements are canceled.
pub struct RawClient(pub TcpStream, Vec<u8>);

impl RawClient {
    pub async fn connect(cluster: &Cluster) -> Self {
        Self::connect_with(cluster, "").await
    }

    /// Each name and each value of the `settings` ends with a zero.
    pub async fn connect_with(cluster: &Cluster, settings: &str) -> Self {
        let length = (STARTUP.len() + settings.len()) as u32;
        let startup = [&length.to_be_bytes(), &STARTUP[4..STARTUP.len() - 1], settings.as_bytes(), b"\0"].concat();
        let mut client = Self(TcpStream::connect(cluster.node(1).sql).await.unwrap(), Vec::new());
        let mut scram = ScramSha256::new(cluster.password().as_bytes(), ChannelBinding::unsupported());
        client.0.write_all(&[startup, framed(&scram_first(scram.message()))].concat()).await.unwrap();
        client.reply().await.unwrap();
        scram.update(&client.reply().await.unwrap().1[4..]).unwrap();
        assert!(client.ask(&[&[b"p", scram.message()].concat()]).await.ends_with("Z:I"));
        client
    }

    /// Returns once the node has dealt with the request.
    pub async fn cancel(&self) {
        let mut other = TcpStream::connect(self.0.peer_addr().unwrap()).await.unwrap();
        other.write_all(&[b"\0\0\0\x10\x04\xd2\x16\x2e", &self.1[..]].concat()).await.unwrap();
        patiently(other.read_u8()).await.unwrap_err();
    }

    /// Whether anything but probes has come, or the connection has ended.
    pub fn has_reply(&self) -> bool {
        let mut unread = vec![0; 1 << 16];
        let Some(bytes) = self.0.peek(&mut unread).now_or_never() else { return false };
        !bytes.is_ok_and(|bytes| bytes > 0 && unread[..bytes].chunks(PROBE.len()).all(|chunk| PROBE.starts_with(chunk)))
    }

    pub async fn reply(&mut self) -> Option<(u8, Vec<u8>)> {
        let kind = patiently(self.0.read_u8()).await.ok()?;
        let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - 4];
        self.0.read_exact(&mut body).await.unwrap();
        if kind == b'K' {
            self.1 = body.clone();
        }
        Some((kind, body))
    }

    /// In one write, as a driver does.
    pub async fn send_together(&mut self, messages: &[&[u8]]) {
        self.0.write_all(&Vec::from_iter(messages.iter().flat_map(|message| framed(message)))).await.unwrap();
    }

    /// Sends messages that are written as a type byte and a body. Gives the types of the replies up to ReadyForQuery,
    /// with the first value of a row, the tag of a command and the SQLSTATE of an error.
    pub async fn ask(&mut self, messages: &[&[u8]]) -> String {
        for message in messages {
            self.0.write_all(&framed(message)).await.unwrap();
        }
        let mut replies = Vec::new();
        while let Some((kind, body)) = self.reply().await {
            // A probe, which comes whenever the node is slow to read a long request.
            if kind == b'S' && body.starts_with(b"server_encoding") {
                continue;
            }
            let mut fields = body.split(|&byte| byte == 0);
            let shown = match kind {
                b'D' => &body[6..],
                b'C' | b'Z' => fields.next().unwrap(),
                b'E' => fields.find_map(|field| field.strip_prefix(b"C")).unwrap(),
                _ => b"",
            };
            replies.push(format!(
                "{}{}{}",
                kind as char,
                if shown.is_empty() { "" } else { ":" },
                shown.escape_ascii()
            ));
            if kind == b'Z' {
                break;
            }
        }
        replies.join(" ")
    }
}

/// Puts the length between a message's type and its body.
pub fn framed(message: &[u8]) -> Vec<u8> {
    [&message[..1], &(message.len() as u32 + 3).to_be_bytes(), &message[1..]].concat()
}

pub fn scram_first(text: &[u8]) -> Vec<u8> {
    [b"pSCRAM-SHA-256\0", &(text.len() as u32).to_be_bytes()[..], text].concat()
}

pub const BIND: &[u8] = b"B\0\0\0\0\0\0\0\0";
pub const EXECUTE: &[u8] = b"E\0\0\0\0\0";
pub const SYNC: &[u8] = b"S";

#[tokio::test]
async fn conversations_go_as_with_postgres() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    let two_rows: &[u8] = b"E\0\0\0\0\x02";
    let conversations: &[(&[&[u8]], &str)] = &[
        (&[b"Q ; -- nothing\0"], "I Z:I"),
        (&[b"P\0\0\0\0", BIND, b"DP\0", EXECUTE, SYNC], "1 2 n I Z:I"),
        (&[b"QCREATE TABLE t (a integer); SELECT 1\0"], "C:CREATE TABLE T D:1 C:SELECT 1 Z:I"),
        // A parameter in text, of a type that is left to the server.
        (
            &[b"P\0SELECT $1 + 1\0\0\0", b"B\0\0\0\0\0\x01\0\0\0\x0241\0\0", b"DP\0", EXECUTE, SYNC],
            "1 2 T D:42 C:SELECT 1 Z:I",
        ),
        (&[BIND, EXECUTE, SYNC], "E:08P01 Z:I"),
        (
            &[b"P\0VALUES (1), (2), (3)\0\0\0", BIND, two_rows, two_rows, two_rows, SYNC],
            "1 2 D:1 D:2 s D:3 C:SELECT 1 C:SELECT 0 Z:I",
        ),
        (&[EXECUTE, SYNC], "E:34000 Z:I"),
        // An error voids what follows it up to the Sync, and undoes what came before.
        (
            &[b"P\0INSERT INTO t VALUES (1)\0\0\0", BIND, EXECUTE, b"P\0SELEC\0\0\0", BIND, EXECUTE, SYNC],
            "1 2 C:INSERT 0 1 E:42601 Z:I",
        ),
        (&[b"QCOPY t FROM STDIN; SELECT sum(a) FROM t\0", b"d2", b"d0\n3\n", b"c"], "G C:COPY 2 T D:23 C:SELECT 1 Z:I"),
        (&[b"QCOPY t FROM STDIN\0", b"d5\n", b"fno\0"], "G E:57014 Z:I"),
        (&[b"QSELECT '\xff'\0"], "E:22021 Z:I"),
        (&[b"QBEGIN\0"], "C:BEGIN Z:T"),
        (&[b"QSELEC\0"], "E:42601 Z:E"),
        (&[b"QCOMMIT\0"], "C:ROLLBACK Z:I"),
        (&[b"QSET TimeZone = 'Europe/Paris'\0"], "C:SET S Z:I"),
        (&[b"?"], "E:08P01"),
    ];
    for (messages, replies) in conversations {
        assert_eq!(client.ask(messages).await, *replies, "{}", messages[0].escape_ascii());
    }
}

#[tokio::test]
async fn a_parameter_with_more_places_than_the_column_beside_it_is_no_change_of_the_result() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    client.ask(&[b"QCREATE TABLE t (price numeric(6,2)); INSERT INTO t VALUES (NULL)\0"]).await;
    for sql in [
        "SELECT coalesce(price, $1) FROM t",
        "SELECT CASE WHEN price > 0 THEN price ELSE $1 END FROM t",
        "SELECT price FROM t WHERE price > 0 UNION ALL SELECT $1",
    ] {
        let (parse, bind) = (format!("P\0{sql}\0\0\0"), b"B\0\0\0\0\0\x01\0\0\0\x051.005\0\0");
        assert_eq!(client.ask(&[parse.as_bytes(), bind, EXECUTE, SYNC]).await, "1 2 D:1.005 C:SELECT 1 Z:I", "{sql}");
    }
}

#[tokio::test]
async fn a_portal_reads_the_tables_as_they_were_when_it_was_bound() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    client.ask(&[b"QCREATE TABLE t AS SELECT 1 AS a; CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 2 AS a\0"]).await;
    let changes: [&[&[u8]]; 6] = [
        &[b"QDELETE FROM t\0"],
        &[b"P\0UPDATE t SET a = 5\0\0\0", BIND, EXECUTE, SYNC],
        &[b"QCOPY t FROM STDIN\0", b"d5\n", b"c"],
        &[b"QSAVEPOINT a; INSERT INTO t VALUES (5); ROLLBACK TO a; INSERT INTO t VALUES (6)\0"],
        &[b"QSET LOCAL search_path = s\0"],
        &[b"QSELECT set_config('search_path', 's', true)\0"],
    ];
    for change in changes {
        client.ask(&[b"QBEGIN\0"]).await;
        assert_eq!(client.ask(&[b"P\0SELECT a FROM t\0\0\0", b"Bp\0\0\0\0\0\0\0\0", SYNC]).await, "1 2 Z:T");
        assert!(client.ask(change).await.ends_with("Z:T"));
        let replies = client.ask(&[b"Ep\0\0\0\0\0", SYNC]).await;
        assert_eq!(replies, "D:1 C:SELECT 1 Z:T", "{}", change[0].escape_ascii());
        client.ask(&[b"QROLLBACK\0"]).await;
    }
}

#[tokio::test]
async fn a_simple_query_closes_the_unnamed_portal_without_running_it() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    client.ask(&[b"QBEGIN; CREATE TABLE zero AS SELECT 0 AS a\0"]).await;
    assert_eq!(client.ask(&[b"P\0SELECT 1 / a FROM zero\0\0\0", BIND, SYNC]).await, "1 2 Z:T");
    assert_eq!(client.ask(&[b"QDELETE FROM zero\0"]).await, "C:DELETE 1 Z:T");
    assert_eq!(client.ask(&[EXECUTE, SYNC]).await, "E:34000 Z:E");
}

#[tokio::test]
async fn parameters_of_the_types_name_and_char_are_cut() {
    const CHAR: u8 = 18;
    const NAME: u8 = 19;
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    for (oid, is_binary, value, expected) in [
        (NAME, false, "x".repeat(70), format!("D:{}", "x".repeat(63))),
        (NAME, false, "é".repeat(40), format!("D:{}", "é".repeat(31))),
        (NAME, true, "x".repeat(63), format!("D:{}", "x".repeat(63))),
        (NAME, true, "x".repeat(64), "E:42622".into()),
        (CHAR, false, "abc".into(), "D:a".into()),
        (CHAR, false, r"\101".into(), "D:A".into()),
        (CHAR, false, "é".into(), r"D:\303".into()),
        (CHAR, true, "r".into(), "D:r".into()),
        (CHAR, true, "ab".into(), "E:22P03".into()),
    ] {
        let parse = [b"P\0SELECT $1::text\0\0\x01\0\0\0", &[oid][..]].concat();
        let counts = [0, 1, 0, is_binary.into(), 0, 1, 0, 0, 0, value.len() as u8];
        let bind = [b"B\0\0", &counts[..], value.as_bytes(), b"\0\0"].concat();
        let replies = client.ask(&[&parse, &bind, EXECUTE, SYNC]).await;
        let expected = expected.as_bytes().escape_ascii().to_string();
        assert!(replies.split(' ').any(|reply| reply == expected), "{value}: {replies}");
    }
}

#[tokio::test]
async fn each_statement_of_a_pipeline_has_its_own_start() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    let parse = b"P\0SELECT statement_timestamp() > transaction_timestamp()\0\0\0";
    let replies = client.ask(&[b"P\0CREATE TABLE t (a int)\0\0\0", BIND, EXECUTE, parse, BIND, EXECUTE, SYNC]).await;
    assert!(replies.ends_with("C:SELECT 1 Z:I"), "{replies}");
    assert!(replies.contains("D:t"), "{replies}");
    // The statements of one string share their start, in a block too.
    let string = b"QBEGIN; CREATE TABLE u (a int); SELECT statement_timestamp() = transaction_timestamp(); COMMIT\0";
    let replies = client.ask(&[string]).await;
    assert!(replies.contains("D:t"), "{replies}");
}

#[tokio::test]
async fn a_portal_outlives_an_error_behind_a_later_savepoint_and_ends_with_an_earlier_one() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    let (parse, bind): (&[u8], &[u8]) = (b"P\0SELECT a FROM t ORDER BY a\0\0\0", b"Bp\0\0\0\0\0\0\0\0");
    let one_row: &[u8] = b"Ep\0\0\0\0\x01";
    client.ask(&[b"QBEGIN; CREATE TABLE t (a int); SAVEPOINT s; INSERT INTO t VALUES (1), (2), (3)\0"]).await;
    let conversations: &[(&[&[u8]], &str)] = &[
        (&[parse, bind, one_row, SYNC], "1 2 D:1 s Z:T"),
        (&[b"QSAVEPOINT later; SELECT 1 / 0\0"], "C:SAVEPOINT E:22012 Z:E"),
        (&[one_row, SYNC], "E:25P02 Z:E"),
        (&[b"QROLLBACK TO later\0"], "C:ROLLBACK Z:T"),
        (&[one_row, SYNC], "D:2 s Z:T"),
        // Its last row has been undone.
        (&[b"QROLLBACK TO s\0"], "C:ROLLBACK Z:T"),
        (&[one_row, SYNC], "E:34000 Z:E"),
    ];
    for (messages, replies) in conversations {
        assert_eq!(client.ask(messages).await, *replies, "{}", messages[0].escape_ascii());
    }
}

/// pgJDBC sends these ahead of a statement, and does not wait for them.
#[tokio::test]
async fn a_cancel_passes_over_begin_and_savepoint_to_the_statement_behind_them() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    let wide = format!("P\0SELECT 1{}\0\0\0", format!(", 1 AS {}", "x".repeat(63)).repeat(1000));
    client.ask(&[b"QCREATE TABLE t (a int)\0"]).await;
    for (sql, status) in [("BEGIN", "C:BEGIN Z:T"), ("SAVEPOINT a", "C:SAVEPOINT Z:T"), ("RELEASE a", "C:RELEASE Z:T")]
    {
        if sql != "BEGIN" {
            client.ask(&[b"QBEGIN; SAVEPOINT a\0"]).await;
        }
        assert!(client.ask(&[wide.as_bytes(), SYNC]).await.starts_with("1 Z"));
        // These descriptions are more than a socket holds, so the session gets no further until the client reads.
        let behind = [format!("Q{sql}\0").as_bytes(), b"QINSERT INTO t VALUES (1)\0"].map(framed).concat();
        client.0.write_all(&[framed(b"DS\0").repeat(500), behind].concat()).await.unwrap();
        client.reply().await.unwrap();
        client.cancel().await;
        assert_eq!(client.ask(&[]).await.trim_start_matches(['t', 'T', ' ']), status);
        assert_eq!(client.ask(&[]).await, "E:57014 Z:E", "{sql}");
        assert_eq!(client.ask(&[b"QROLLBACK; SELECT count(*) FROM t\0"]).await, "C:ROLLBACK T D:0 C:SELECT 1 Z:I");
    }
}

#[tokio::test]
async fn a_statement_behind_a_refused_begin_does_not_commit_by_itself() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    let late = b"QSELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE\0";
    let replies = client.ask(&[late, b"QCREATE TABLE t (a int)\0"]).await;
    assert_eq!([replies, client.ask(&[]).await], ["T D:1 C:SELECT 1 E:25001 Z:E", "E:25P02 Z:E"]);
    assert_eq!(client.ask(&[b"QROLLBACK; SELECT * FROM t\0"]).await, "C:ROLLBACK E:42P01 Z:I");
}

#[tokio::test]
async fn a_refused_text_with_a_begin_leaves_a_failed_transaction() {
    let cluster = Cluster::start(1).await;
    let mut client = RawClient::connect(&cluster).await;
    // As in PostgreSQL, which runs nothing of a text with a syntax error.
    assert_eq!(client.ask(&[b"QBEGIN; SELEC\0"]).await, "E:42601 Z:I");
    assert_eq!(client.ask(&[b"QBEGIN; LOCK TABLE t\0"]).await, "E:0A000 Z:E");
    assert_eq!(client.ask(&[b"QCREATE TABLE t (a int)\0"]).await, "E:25P02 Z:E");
    assert_eq!(client.ask(&[b"QROLLBACK\0"]).await, "C:ROLLBACK Z:I");
    assert_eq!(client.ask(&[b"QSET TimeZone = UTC; /* */ START TRANSACTION; LOCK TABLE t\0"]).await, "E:0A000 Z:E");
    assert_eq!(client.ask(&[b"QROLLBACK\0"]).await, "C:ROLLBACK Z:I");
    assert_eq!(client.ask(&[b"QSELECT '; BEGIN' AS start; LOCK TABLE t\0"]).await, "E:0A000 Z:I");

    let answer = client.ask(&[format!("QBEGIN; SELECT '{}'\0", "x".repeat(64 << 20)).as_bytes()]).await;
    assert_eq!(answer, "E:54000 Z:E");
}

#[tokio::test]
async fn nothing_commits_by_itself_after_a_begin_that_the_node_could_not_read() {
    let cluster = Cluster::start_with(1, crate::memory::REFERENCE).await;
    let mut client = RawClient::connect(&cluster).await;
    client.ask(&[b"QCREATE TABLE t AS SELECT 1 AS a\0"]).await;
    client.ask(&[b"Pbegin\0BEGIN\0\0\0", SYNC]).await;
    let (begin, bind_begin): (&[u8], &[u8]) = (b"P\0BEGIN\0\0\0", b"B\0begin\0\0\0\0\0\0\0");
    for (filler, state) in [(vec![b'x'; 4 << 20], "54000"), (vec![0xe9], "22021")] {
        let around = |before: &str, after: &str| [before.as_bytes(), &filler, after.as_bytes()].concat();
        let select = around("P\0SELECT '", "'\0\0\0");
        let conversations: [&[&[u8]]; 7] = [
            &[&around("Qbegin; SELECT '", "'\0")],
            &[&around("QSELECT '", "'; -- now\n START TRANSACTION\0")],
            &[&around("Q/* ", " */BEGIN\0")],
            &[&around("P\0BEGIN -- ", "\0\0\0"), BIND, EXECUTE, SYNC],
            &[&select, BIND, EXECUTE, begin, BIND, EXECUTE, SYNC],
            &[&select, BIND, EXECUTE, bind_begin, EXECUTE, SYNC],
            &[&select, &around("Pnamed\0/* ", " */ BEGIN\0\0\0"), SYNC],
        ];
        for (at, messages) in conversations.into_iter().enumerate() {
            assert_eq!(client.ask(messages).await, format!("E:{state} Z:E"), "{at}");
            assert_eq!(client.ask(&[b"QDELETE FROM t\0"]).await, "E:25P02 Z:E");
            assert_eq!(client.ask(&[b"QROLLBACK\0"]).await, "C:ROLLBACK Z:I");
        }
        // A client in autocommit needs no ROLLBACK.
        assert_eq!(client.ask(&[&around("QSELECT 'begin ", "'\0")]).await, format!("E:{state} Z:I"));
        assert_eq!(client.ask(&[&select, BIND, EXECUTE, SYNC]).await, format!("E:{state} Z:I"));
    }
    // This one is received, and then refused by the parser.
    let modes = format!("P\0BEGIN READ WRITE{}\0\0\0", ", READ WRITE".repeat(100_000));
    let replies = client.ask(&[modes.as_bytes(), BIND, EXECUTE, SYNC]).await;
    assert!(replies.starts_with("E:5") && replies.ends_with("Z:E"), "{replies}");
}

#[tokio::test]
async fn a_message_must_end_where_its_fields_do() {
    let cluster = Cluster::start(1).await;
    let (admin, mut client) = (cluster.connect(1).await, RawClient::connect(&cluster).await);
    admin.run("CREATE TABLE t AS SELECT generate_series(1, 100) AS id").await;
    assert_eq!(client.ask(&[b"QDELETE FROM t\0 WHERE id = 1\0"]).await, "E:08P01 Z:I");
    for parse in [&b"P\0DELETE FROM t\0 WHERE id = 1\0\0\0"[..], b"P\0DELETE FROM t\0\0\0 WHERE id = 1\0\0\0"] {
        assert_eq!(client.ask(&[parse, BIND, EXECUTE, SYNC]).await, "E:08P01 Z:I");
    }
    // What follows a refused BEGIN must not commit by itself.
    assert_eq!(client.ask(&[b"QBEGIN; SELECT '\0'\0"]).await, "E:08P01 Z:E");
    for message in [BIND, EXECUTE, SYNC, b"DP\0", b"CS\0", b"H", b"c", b"fno\0"] {
        let longer = [message, b"\0"].concat();
        assert_eq!(RawClient::connect(&cluster).await.ask(&[&longer]).await, "E:08P01", "{}", longer.escape_ascii());
    }
    let mut socket = TcpStream::connect(cluster.node(1).sql).await.unwrap();
    socket.write_all(&framed(b"-\0\x03\0\0user\0shardline\0\0options\0-c search_path=s\0\0")[1..]).await.unwrap();
    assert_eq!(RawClient(socket, Vec::new()).ask(&[]).await, "E:08P01");
    assert_eq!(admin.row("SELECT count(*) FROM t").await, "100");
}

#[tokio::test]
async fn garbage_costs_only_its_own_connection() {
    let cluster = Cluster::start(1).await;
    let bystander = cluster.connect(1).await;
    for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\0\0\0\0", b"\0\0\0\x08\0\0\0\0", b"\xff\xff\xff\xff"] {
        let mut socket = TcpStream::connect(cluster.node(1).sql).await.unwrap();
        socket.write_all(garbage).await.unwrap();
        assert_eq!(RawClient(socket, Vec::new()).ask(&[]).await, "E:08P01");
    }
    let cut_short: &[u8] = b"B\0\0\0\0\0\x01\x7f\xff\xff\xff";
    assert_eq!(RawClient::connect(&cluster).await.ask(&[cut_short]).await, "E:08P01");

    assert_eq!(bystander.state(&format!("SELECT '{}'", "x".repeat(64 << 20))).await, "54000");
    assert_eq!(bystander.row("SELECT 1").await, "1");
}
