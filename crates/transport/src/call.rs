//! A request and its answer: a channel with one packet each way.

use std::{net::SocketAddr, sync::Arc};

use model::{Error, NodeId, Result, SqlState};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Channel, Service, Transport};

impl Transport {
    /// The handler's own error comes back unchanged. After any other error, the request may have been handled.
    pub async fn call<Request: Serialize + ?Sized, Answer: DeserializeOwned>(
        &self,
        to: NodeId,
        service: Service,
        request: &Request,
    ) -> Result<Answer> {
        call_on(self.open(to, service), model::encode(request)).await
    }

    /// A call to whichever node listens at `address`.
    pub async fn call_address<Request: Serialize + ?Sized, Answer: DeserializeOwned>(
        &self,
        address: SocketAddr,
        service: Service,
        request: &Request,
    ) -> Result<Answer> {
        call_on(self.open_address(address, service), model::encode(request)).await
    }

    /// Answers calls, each in a task of its own that runs to its end even if the caller gives up.
    pub fn serve_calls<Request, Answer, Answering>(
        &self,
        service: Service,
        handler: impl Fn(NodeId, Request) -> Answering + Send + Sync + 'static,
    ) where
        Request: DeserializeOwned + Send,
        Answer: Serialize + Send,
        Answering: Future<Output = Result<Answer>> + Send,
    {
        let handler = Arc::new(handler);
        self.serve(service, move |from, channel| {
            let handler = handler.clone();
            async move {
                let (sender, mut receiver) = channel.split();
                let Ok(Some(request)) = receiver.recv().await else { return };
                let answer = async { handler(from, model::decode(&request)?).await }.await;
                // If the caller is gone there is nobody to tell.
                let _ = sender.send_last(model::encode(&answer)).await;
            }
        });
    }
}

async fn call_on<Answer: DeserializeOwned>(channel: Channel, request: bytes::Bytes) -> Result<Answer> {
    let (sender, mut receiver) = channel.split();
    sender.send_last(request).await?;
    match receiver.recv().await? {
        Some(answer) => model::decode(&answer)?,
        None => Err(Error::new(SqlState::NODE_UNAVAILABLE, "the node dropped the call without an answer")),
    }
}
