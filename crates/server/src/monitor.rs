//! `/metrics`, `/healthz` and `/readyz`, on a thread of their own.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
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
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// It serves one connection at a time, so that whoever can reach it can take no more from the
/// process than this thread and one descriptor.
pub struct Monitor<Ready> {
    registry: Registry,
    is_ready: Ready,
}

impl<Ready: Fn() -> bool + Send + 'static> Monitor<Ready> {
    /// Serves for as long as the process lives, and returns the address that it is bound to.
    pub fn serve(address: &str, registry: Registry, is_ready: Ready) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind(address)?;
        let address = listener.local_addr()?;
        let monitor = Monitor { registry, is_ready };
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
        let (method, target) = read_request(&mut stream)?;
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
            _ => ("404 Not Found", PLAIN, "GET /metrics, /healthz or /readyz\n".into()),
        };
        let length = body.len();
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {length}\r\n\
             Connection: close\r\n\r\n{body}"
        );
        stream.set_write_timeout(Some(REQUEST_TIME))?;
        stream.write_all(response.as_bytes())
    }
}

/// The method and the target.
fn read_request(stream: &mut TcpStream) -> io::Result<(String, String)> {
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
            return Ok((method.into(), target.into()));
        }
    }
}
