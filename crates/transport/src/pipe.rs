//! A network that the caller supplies in place of TCP. The simulation runs whole clusters over one.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
};

use memory::TheNode;
use tokio::{runtime::Handle, sync::oneshot};

use crate::{
    Carrier, Transport, UNIDENTIFIED,
    connection::{Connection, Output},
    frame::Hello,
};

/// One end of an ordered stream of bytes. Dropping it ends the stream, after what was written.
pub trait Pipe: Carrier + 'static {
    fn write(&self, bytes: Vec<u8>);

    /// The end of the stream is an error.
    fn poll_read(&self, context: &mut Context) -> Poll<io::Result<Vec<u8>>>;
}

impl Transport {
    /// A transport that runs on the caller's runtime, and calls `connect` where it would open a socket.
    pub fn over_pipes<P: Pipe>(address: SocketAddr, connect: impl Fn(SocketAddr) -> P + Send + Sync + 'static) -> Self {
        let io = Handle::current();
        let dial = move |io: &Handle, address, hello: Hello, connection: Arc<Connection>| {
            let (pipe, mut greeting) = (connect(address), Vec::new());
            hello.write(&mut greeting);
            pipe.write(greeting);
            memory::spawn_on(io, TheNode, async move {
                let Err(error) = pump(pipe, &connection, Vec::new(), hello.to == UNIDENTIFIED).await;
                connection.break_off(error);
            });
        };
        Self::new(address, io, Box::new(dial), oneshot::channel().0, None)
    }

    /// Serves the far end of a pipe that another node has connected.
    pub fn accept(&self, pipe: impl Pipe) {
        let node = Arc::downgrade(&self.0);
        memory::spawn_on(&self.io_runtime(), TheNode, async move {
            let mut input = Vec::new();
            while input.len() < Hello::BYTES {
                input.extend(poll_fn(|context| pipe.poll_read(context)).await.ok()?);
            }
            let (hello, rest) = input.split_first_chunk()?;
            let connection = node.upgrade()?.admit(Hello::read(hello)?)?;
            let Err(error) = pump(pipe, &connection, rest.to_vec(), false).await;
            connection.break_off(error);
            Some(())
        });
    }
}

/// Reads and writes until the connection ends. A `single_use` one ends once its only channel is dropped.
async fn pump(
    pipe: impl Pipe,
    connection: &Arc<Connection>,
    mut input: Vec<u8>,
    single_use: bool,
) -> io::Result<Infallible> {
    let pipe = Arc::new(pipe);
    connection.state.lock().carrier = Some(Arc::downgrade(&pipe) as _);
    let mut has_news = !input.is_empty();
    loop {
        if std::mem::take(&mut has_news) {
            input = connection.receive(&input).map_err(io::Error::other)?.to_vec();
        }
        let mut output = Output::default();
        if !connection.fill(&mut output) || single_use && output.bytes.is_empty() && connection.is_unused() {
            return Err(io::Error::other("the connection is closed"));
        }
        if !output.bytes.is_empty() {
            pipe.write(output.bytes);
            continue;
        }
        tokio::select! {
            bytes = poll_fn(|context| pipe.poll_read(context)) => {
                input.extend(bytes?);
                has_news = true;
            }
            () = connection.changed.notified() => {}
        }
    }
}
