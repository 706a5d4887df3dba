//! Taking connections. Their callers have shown no token yet, so what they can hold is bounded.

use std::pin::pin;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use futures::FutureExt;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// Long enough for a commit that is under way to learn its outcome. Feeds never end by themselves.
const FAREWELL: Duration = Duration::from_secs(6);

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// Any more wait in the kernel's queue.
    pub connections: usize,
    /// For a request's headers, from the connection's start or its last response.
    pub patience: Duration,
}

/// Serves until `stop`, and then for as long as requests under way need.
pub(crate) async fn serve(
    mut listener: TcpListener,
    router: Router,
    limits: Limits,
    stop: impl Future<Output = ()> + Send + 'static,
) {
    let (stop, mut open) = (stop.shared(), JoinSet::new());
    loop {
        tokio::select! {
            (stream, _) = Listener::accept(&mut listener), if open.len() < limits.connections => {
                open.spawn(converse(stream, router.clone(), limits.patience, stop.clone()));
            }
            Some(_) = open.join_next() => {}
            () = stop.clone() => break,
        }
    }
    drop(listener);
    let all_ended = async { while open.join_next().await.is_some() {} };
    let _ = tokio::time::timeout(FAREWELL, all_ended).await;
}

async fn converse(
    stream: TcpStream,
    router: Router,
    patience: Duration,
    stop: impl Future<Output = ()>,
) -> hyper::Result<()> {
    // If this fails, a small write may wait for the last one to be acknowledged: no worse.
    let _ = stream.set_nodelay(true);
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(patience)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
    );
    tokio::select! {
        ended = connection.as_mut() => return ended,
        () = stop => connection.as_mut().graceful_shutdown(),
    }
    connection.await
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::net::SocketAddr;
    use std::time::Instant;

    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(2);

    async fn start(router: Router) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, limits) =
            (listener.local_addr().unwrap(), Limits { connections: 1, patience: PATIENCE });
        tokio::spawn(serve(listener, router, limits, pending()));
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
}
