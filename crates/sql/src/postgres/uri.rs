//! libpq's URIs. They are not the web's URLs: one may have several hosts or none, and a `+` is only itself.

use std::collections::BTreeMap;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::Error;

/// The parameters that `postgres://user:password@host:port,host:port/dbname?name=value` stands for.
pub(super) fn parse(uri: &str) -> Result<BTreeMap<String, String>, Error> {
    let (_, rest) = uri.split_once("://").ok_or(Error::UnknownDatabase)?;
    let (rest, query) = split(rest, '?');
    let (authority, database) = split(rest, '/');
    let (login, servers) = authority.rsplit_once('@').unwrap_or(("", authority));
    let (user, password) = split(login, ':');
    let (hosts, ports): (Vec<_>, Vec<_>) = servers.split(',').map(host_and_port).unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let mut pairs = vec![
        ("user", user),
        ("password", password),
        ("host", &hosts),
        ("port", &ports),
        ("dbname", database),
    ];
    pairs.retain(|(_, value)| !value.is_empty());
    pairs.extend(query.split('&').filter(|it| !it.is_empty()).map(|it| split(it, '=')));
    pairs.into_iter().map(|(name, value)| Ok((decode(name)?, decode(value)?))).collect()
}

/// A URI for these parameters, which reads the same as a URL.
pub(super) fn of(parameters: &BTreeMap<String, String>) -> String {
    let pair = |(name, value): (_, &String)| {
        format!("{name}={}", utf8_percent_encode(value, NON_ALPHANUMERIC))
    };
    format!("postgres://?{}", Vec::from_iter(parameters.iter().map(pair)).join("&"))
}

fn split(text: &str, separator: char) -> (&str, &str) {
    text.split_once(separator).unwrap_or((text, ""))
}

fn host_and_port(server: &str) -> (&str, &str) {
    match server.strip_prefix('[').and_then(|it| it.split_once(']')) {
        Some((address, port)) => (address, port.strip_prefix(':').unwrap_or(port)),
        None => split(server, ':'),
    }
}

fn decode(text: &str) -> Result<String, Error> {
    let decoded = percent_decode_str(text).decode_utf8();
    decoded.map(String::from).map_err(|_| Error::Setting("an escape in it is not UTF-8".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_read_as_libpq_reads_it() {
        for (uri, meaning) in [
            ("postgres://", ""),
            ("postgres://a:1,[::1]:2,c/d", "dbname=d host=a,::1,c port=1,2,"),
            ("postgres://u@/d?host=/run/x", "dbname=d host=/run/x user=u"),
            ("postgres://u:p%40@%2Frun", "host=/run password=p@ user=u"),
            ("postgres://h?password=a+b%2B", "host=h password=a+b+"),
        ] {
            let parameters = parse(uri).unwrap();
            let pairs = parameters.iter().map(|(name, value)| format!("{name}={value}"));
            assert_eq!(Vec::from_iter(pairs).join(" "), meaning);
            assert_eq!(parse(&of(&parameters)).unwrap(), parameters);
        }
    }
}
