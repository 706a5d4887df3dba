//! Taking connections. Their callers have shown no token yet, so what they can hold is bounded.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderValue, Request};
use axum::serve::Listener;
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::Tls;

/// Room for a token that lists many groups.
const HEADER_BYTES: usize = 64 << 10;

/// Long enough for a commit that is under way to learn its outcome. Feeds never end by themselves.
const FAREWELL: Duration = Duration::from_secs(6);

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// Any more wait in the kernel's queue.
    pub connections: usize,
    /// A connection is closed unless it has shown a token by the time that so many more have come.
    /// So strangers never hold more than this, and cannot keep a caller out by sitting still.
    pub strangers: usize,
    /// For the handshake, and for a request's headers, from then or from the last response.
    pub patience: Duration,
}

/// The other end of a request's connection.
#[derive(Clone)]
pub(crate) struct Peer {
    pub address: SocketAddr,
    is_known: Arc<AtomicBool>,
}

impl Peer {
    pub fn has_shown_token(&self) {
        self.is_known.store(true, Ordering::Relaxed);
    }
}

/// Serves until `stop`, and then for as long as requests under way need.
pub(crate) async fn serve(
    mut listener: TcpListener,
    tls: Option<Tls>,
    router: Router,
    limits: Limits,
    stop: impl Future<Output = ()> + Send + 'static,
) {
    let (stop, mut open, mut newest) = (stop.shared(), JoinSet::new(), VecDeque::new());
    let host = Host { tls, router, patience: limits.patience };
    loop {
        let has_room = open.len() < limits.connections;
        tokio::select! {
            (stream, address) = Listener::accept(&mut listener), if has_room => {
                let peer = Peer { address, is_known: Arc::default() };
                let task = open.spawn(host.clone().greet(stream, peer.clone(), stop.clone()));
                newest.push_back((peer, task));
            }
            Some(_) = open.join_next() => {}
            () = stop.clone() => break,
        }
        if newest.len() > limits.strangers
            && let Some((peer, task)) = newest.pop_front()
            && !peer.is_known.load(Ordering::Relaxed)
        {
            task.abort();
        }
    }
    drop(listener);
    let all_ended = async { while open.join_next().await.is_some() {} };
    let _ = tokio::time::timeout(FAREWELL, all_ended).await;
}

/// Our end of every connection.
#[derive(Clone)]
struct Host {
    tls: Option<Tls>,
    router: Router,
    patience: Duration,
}

impl Host {
    async fn greet(self, stream: TcpStream, peer: Peer, stop: impl Future<Output = ()> + Clone) {
        // If this fails, a small write may wait for the last one to be acknowledged: no worse.
        let _ = stream.set_nodelay(true);
        let Some(Tls(acceptor)) = &self.tls else { return self.converse(stream, peer, stop).await };
        let handshake = tokio::select! {
            handshake = tokio::time::timeout(self.patience, acceptor.accept(stream)) => handshake,
            () = stop.clone() => return,
        };
        match handshake {
            Ok(Ok(stream)) => self.converse(stream, peer, stop).await,
            Ok(Err(error)) => tracing::debug!(address = %peer.address, %error, "no handshake"),
            Err(_) => {}
        }
    }

    async fn converse(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        peer: Peer,
        stop: impl Future<Output = ()>,
    ) {
        let (router, is_tls) = (TowerToHyperService::new(self.router), self.tls.is_some());
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(peer.clone());
            // As a proxy would, for routes that give absolute links.
            if is_tls {
                let scheme = HeaderValue::from_static("https");
                request.headers_mut().insert("x-forwarded-proto", scheme);
            }
            router.call(request)
        });
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(self.patience)
                .max_buf_size(HEADER_BYTES)
                .serve_connection(TokioIo::new(stream), service)
        );
        tokio::select! {
            _ = connection.as_mut() => return,
            () = stop => connection.as_mut().graceful_shutdown(),
        }
        let _ = connection.await;
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Instant;

    use axum::Extension;
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(2);

    async fn start(router: Router) -> SocketAddr {
        start_with(router, Limits { connections: 1, strangers: 2, patience: PATIENCE }).await
    }

    async fn start_with(router: Router, limits: Limits) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, None, router, limits, pending()));
        address
    }

    async fn send(address: SocketAddr, text: &str) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(text.as_bytes()).await.unwrap();
        stream
    }

    async fn last_words(mut stream: TcpStream) -> String {
        let mut heard = String::new();
        let closed = tokio::time::timeout(60 * PATIENCE, stream.read_to_string(&mut heard));
        closed.await.expect("the connection is still open").unwrap();
        heard
    }

    #[tokio::test]
    async fn a_caller_beyond_the_limit_is_served_once_one_that_stalls_has_been_cut_off() {
        let address = start(Router::new().route("/", get(async || "served"))).await;
        let began = Instant::now();
        let _stalled = send(address, "GET / HTTP/1.1\r\nHost: unfinis").await;
        let next = send(address, "GET / HTTP/1.1\r\nConnection: close\r\n\r\n").await;
        assert!(last_words(next).await.ends_with("served"));
        assert!(began.elapsed() >= PATIENCE);
    }

    #[tokio::test]
    async fn a_slow_answer_is_not_cut_off_but_the_silence_after_it_is() {
        let slow = || tokio::time::sleep(PATIENCE * 3 / 2).map(|()| "served");
        let address = start(Router::new().route("/", get(slow))).await;
        let caller = send(address, "GET / HTTP/1.1\r\n\r\n").await;
        assert!(last_words(caller).await.ends_with("served"));
    }

    #[tokio::test]
    async fn strangers_who_sit_still_neither_keep_a_caller_out_nor_push_one_out() {
        let admit = async |Extension(peer): Extension<Peer>| peer.has_shown_token();
        let router = Router::new().route("/token", get(admit)).route("/", get(async || "served"));
        let limits = Limits { connections: 4, strangers: 2, patience: 1_000 * PATIENCE };
        let address = start_with(router, limits).await;
        let mut known = send(address, "GET /token HTTP/1.1\r\n\r\n").await;
        known.read_u8().await.unwrap();

        let mut strangers = Vec::new();
        for _ in 0..20 {
            strangers.push(send(address, "").await);
        }
        let request = "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";
        assert!(last_words(send(address, request).await).await.ends_with("served"));
        known.write_all(request.as_bytes()).await.unwrap();
        assert!(last_words(known).await.ends_with("served"));
    }
}
