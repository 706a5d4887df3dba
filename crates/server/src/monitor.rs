//! `/metrics`, `/healthz`, `/readyz` and `/top`, on a thread of their own.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use prometheus_client::registry::Registry;

/// What one connection may take of the thread, and of memory.
const REQUEST_TIME: Duration = Duration::from_secs(1);
const REQUEST_BYTES: usize = 8 << 10;
const REQUEST_HEADERS: usize = 64;

/// Keeps a lack of file descriptors from causing a busy loop.
const REST_AFTER_FAILURE: Duration = Duration::from_millis(100);

const PLAIN: &str = "text/plain; charset=utf-8";
const JSON: &str = "application/json";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// It serves one connection at a time, so that whoever can reach it can take no more from the
/// process than this thread and one descriptor.
pub struct Monitor<Ready> {
    registry: Registry,
    is_ready: Ready,
    top: Box<dyn Fn() -> String + Send>,
}

impl<Ready: Fn() -> bool + Send + 'static> Monitor<Ready> {
    /// Serves for as long as the process lives, and returns the address that it is bound to.
    pub fn serve(
        address: &str,
        registry: Registry,
        is_ready: Ready,
        top: impl Fn() -> String + Send + 'static,
    ) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind(address)?;
        let address = listener.local_addr()?;
        let monitor = Monitor { registry, is_ready, top: Box::new(top) };
        thread::Builder::new().name("monitor".into()).spawn(move || {
            for stream in listener.incoming() {
                match stream {
                    Ok(stream) => drop(monitor.converse(stream)),
                    Err(_) => thread::sleep(REST_AFTER_FAILURE),
                }
            }
        })?;
        tracing::info!(%address, "serving metrics");
        Ok(address)
    }

    fn converse(&self, mut stream: TcpStream) -> io::Result<()> {
        let Asked { method, target, host } = read_request(&mut stream)?;
        let (status, kind, body) = match (method.as_str(), target.split('?').next()) {
            ("GET", Some("/metrics")) => {
                let mut text = String::new();
                prometheus_client::encoding::text::encode(&mut text, &self.registry)
                    .map_err(io::Error::other)?;
                ("200 OK", OPEN_METRICS, text)
            }
            ("GET", Some("/healthz")) => ("200 OK", PLAIN, "alive\n".into()),
            ("GET", Some("/readyz")) if (self.is_ready)() => ("200 OK", PLAIN, "ready\n".into()),
            ("GET", Some("/readyz")) => ("503 Service Unavailable", PLAIN, "not ready\n".into()),
            ("GET", Some("/top")) if is_local(stream.peer_addr()?.ip(), &host) => {
                ("200 OK", JSON, (self.top)())
            }
            ("GET", Some("/top")) => {
                ("403 Forbidden", PLAIN, "it shows keys, so ask at localhost\n".into())
            }
            _ => ("404 Not Found", PLAIN, "GET /metrics, /healthz, /readyz or /top\n".into()),
        };
        let length = body.len();
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {length}\r\n\
             X-Content-Type-Options: nosniff\r\nConnection: close\r\n\r\n{body}"
        );
        stream.set_write_timeout(Some(REQUEST_TIME))?;
        stream.write_all(response.as_bytes())
    }
}

/// Whether a request is from this machine, and not from a page in its browser whose name has been pointed here.
fn is_local(peer: IpAddr, host: &str) -> bool {
    let name = host.rsplit_once(':').map_or(host, |(name, _)| name).trim_matches(['[', ']']);
    let is_loopback = |address: IpAddr| address.to_canonical().is_loopback();
    is_loopback(peer) && (name == "localhost" || name.parse().is_ok_and(is_loopback))
}

struct Asked {
    method: String,
    target: String,
    host: String,
}

fn read_request(stream: &mut TcpStream) -> io::Result<Asked> {
    let deadline = Instant::now() + REQUEST_TIME;
    let (mut buffer, mut length) = ([0; REQUEST_BYTES], 0);
    loop {
        // A timeout of zero is an error, which is what running out of time should be.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match stream.read(&mut buffer[length..])? {
            0 => return Err(io::ErrorKind::InvalidData.into()),
            count => length += count,
        }
        let mut headers = [httparse::EMPTY_HEADER; REQUEST_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&buffer[..length]).map_err(io::Error::other)?.is_complete() {
            let [method, target] = [request.method, request.path].map(Option::unwrap_or_default);
            let host = request.headers.iter().find(|it| it.name.eq_ignore_ascii_case("host"));
            let host = String::from_utf8_lossy(host.map_or(b"", |it| it.value)).into();
            return Ok(Asked { method: method.into(), target: target.into(), host });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_shown_only_on_this_machine_and_under_its_own_name() {
        let is_shown = |(peer, host): (&str, _)| is_local(peer.parse().unwrap(), host);
        let own = [
            ("127.0.0.1", "localhost:9464"),
            ("::1", "[::1]:9464"),
            ("::ffff:127.0.0.1", "127.0.0.1"),
        ];
        assert_eq!(own.map(is_shown), [true; 3]);
        let others =
            [("192.0.2.1", "localhost:9464"), ("127.0.0.1", "example.com:9464"), ("127.0.0.1", "")];
        assert_eq!(others.map(is_shown), [false; 3]);
    }
}
