//! The stream of a slot's changes, and our word on how far we have got.

use std::{convert::Infallible, time::Duration};

use bytes::{BufMut, Bytes};
use catalog::subscription::Lsn;
use model::{Error, Result};
use postgres_protocol::message::frontend::CopyData;
use sql::quote;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::{
    connection::{Connection, OVERSIZED, Reader, lost, malformed},
    publisher::literal,
};

/// The source's answers to these show how far it has read its log.
const STATUS_EVERY: Duration = Duration::from_millis(500);

/// Four times as long as a source that runs stays silent.
const SILENCE: Duration = Duration::from_secs(60);

pub struct Stream {
    connection: Connection,
    /// The source may forget what lies before this, so it is only ever a position that has committed here.
    confirmed: Lsn,
    status_due: Instant,
    heard: Instant,
}

pub enum Event {
    /// A message of pgoutput's, and when the source sent it.
    Message(Bytes, i64),
    /// A change of this table, whose row is too large.
    Oversized(u32, Error),
    /// Every transaction that has committed before `through` was sent before this.
    Progress { through: Lsn, wants_answer: bool },
}

impl Stream {
    pub async fn start(mut connection: Connection, slot: &str, publications: &[String], from: Lsn) -> Result<Self> {
        let names = literal(&Vec::from_iter(publications.iter().map(|name| quote(name))).join(","));
        let options = format!("proto_version '1', publication_names {names}");
        connection.send_query(&format!("START_REPLICATION SLOT {} LOGICAL {from} ({options})", quote(slot))).await?;
        let (b'W', _) = in_time(connection.receive()).await? else {
            return Err(malformed());
        };
        Ok(Self { connection, confirmed: from, status_due: Instant::now(), heard: Instant::now() })
    }

    /// The next event, if it has been read already.
    pub fn take(&mut self) -> Result<Option<Event>> {
        let Some((tag, body)) = self.connection.take_message()? else { return Ok(None) };
        let mut reader = Reader(&body);
        match (tag, reader.u8()) {
            (b'd', Ok(b'w')) => {
                let (_start, _end, sent_micros) = (reader.u64()?, reader.u64()?, reader.time()?);
                Ok(Some(Event::Message(body.slice_ref(reader.0), sent_micros)))
            }
            (b'd', Ok(b'k')) => {
                let (through, _sent_micros) = (Lsn(reader.u64()?), reader.time()?);
                Ok(Some(Event::Progress { through, wants_answer: reader.u8()? == 1 }))
            }
            (OVERSIZED, Ok(b'd')) => {
                let (_length, kind, _places_and_time) = (reader.u32()?, reader.u8()?, reader.bytes(24)?);
                let error = self.connection.too_large(&body);
                match (kind, reader.u8()?) {
                    (b'w', b'I' | b'U' | b'D') => Ok(Some(Event::Oversized(reader.u32()?, error))),
                    _ => Err(error),
                }
            }
            (b'c' | b'C', _) => Err(lost("the source is shutting down")),
            _ => Err(malformed()),
        }
    }

    /// Reads on, and says whether anything had come by that time.
    pub async fn wait(&mut self, until: Option<Instant>) -> Result<bool> {
        loop {
            if Instant::now() >= self.status_due {
                self.send_status(true).await?;
            }
            let end = until.map_or(self.status_due, |until| until.min(self.status_due));
            if let Ok(filled) = timeout_at(end, self.connection.fill()).await {
                self.heard = Instant::now();
                return filled.map(|()| true);
            } else if self.heard.elapsed() > SILENCE {
                return Err(silent());
            } else if until == Some(end) {
                return Ok(false);
            }
        }
    }

    /// Keeps the source from giving us up while we read nothing. If the connection fails, the next read finds that out.
    pub async fn keep_alive(&mut self) -> Infallible {
        loop {
            sleep_until(self.status_due).await;
            self.heard = Instant::now();
            if self.send_status(false).await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    pub async fn confirm(&mut self, committed: Lsn) -> Result<()> {
        self.confirmed = committed;
        self.send_status(false).await
    }

    async fn send_status(&mut self, wants_answer: bool) -> Result<()> {
        let mut status = vec![b'r'];
        // What has been written, flushed and applied, and a time, which only the source's statistics would use.
        [self.confirmed.0, self.confirmed.0, self.confirmed.0, 0].into_iter().for_each(|it| status.put_u64(it));
        status.put_u8(wants_answer.into());
        CopyData::new(&status[..]).map_err(Error::internal)?.write(&mut self.connection.outgoing);
        self.status_due = Instant::now() + STATUS_EVERY;
        in_time(self.connection.flush()).await
    }
}

/// For what a source that runs does at once.
pub async fn in_time<T>(exchange: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(SILENCE, exchange).await.map_err(|_| silent())?
}

fn silent() -> Error {
    lost("the source does not answer")
}
