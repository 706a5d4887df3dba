//! Judging a token against the issuer's keys.

use std::time::{Duration, SystemTime};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Header, Validation};
use serde::Deserialize;
use serde_json::Value;

use super::settings::IssuerSettings;
use crate::caller::{Caller, Rejection, Scope};

/// How far the issuer's clock may be from ours.
const LEEWAY: Duration = Duration::from_secs(10);

/// As in RFC 7517. Its keys are read one by one, so that one of a new kind spoils no other.
#[derive(Deserialize)]
pub struct KeySet {
    keys: Vec<Value>,
}

pub struct Keys(Vec<Key>);

/// The public half of a key that signs.
struct Key {
    id: Option<String>,
    /// If the issuer names one, no other will do.
    algorithm: Option<Algorithm>,
    public: DecodingKey,
}

impl Key {
    fn new(published: Value) -> Option<Key> {
        let jwk: Jwk = serde_json::from_value(published).ok()?;
        let (public, about) = (DecodingKey::from_jwk(&jwk).ok()?, jwk.common);
        let algorithm = about.key_algorithm.map(Algorithm::try_from).transpose().ok()?;
        let signs = about.public_key_use.is_none_or(|purpose| purpose == PublicKeyUse::Signature);
        // Anyone could sign with a shared secret that has been published.
        let is_public = public.family() != AlgorithmFamily::Hmac;
        (signs && is_public).then_some(Key { id: about.key_id, algorithm, public })
    }

    /// The header only chooses among the issuer's keys. A key or a URL of its own is ignored.
    fn fits(&self, header: &Header) -> bool {
        (header.kid.is_none() || header.kid == self.id)
            && self.public.family() == header.alg.family()
            && self.algorithm.is_none_or(|algorithm| algorithm == header.alg)
    }
}

impl Keys {
    pub fn new(set: KeySet) -> Keys {
        Keys(set.keys.into_iter().filter_map(Key::new).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn verify(&self, token: &str, settings: &IssuerSettings) -> Result<Caller, Rejection> {
        let header = jsonwebtoken::decode_header(token).map_err(|_| Rejection::Unrecognized)?;
        let mut validation = Validation::new(header.alg);
        validation.set_required_spec_claims(&["iss", "aud", "sub", "exp"]);
        validation.set_issuer(&[&settings.url]);
        validation.set_audience(&[&settings.audience]);
        (validation.validate_nbf, validation.leeway) = (true, LEEWAY.as_secs());

        let mut rejection = Rejection::UnknownKey;
        for key in self.0.iter().filter(|key| key.fits(&header)) {
            match jsonwebtoken::decode(token, &key.public, &validation) {
                Ok(verified) => return caller(&verified.claims, &settings.scope_claim),
                Err(error) => rejection = reason(error.kind()),
            }
            if rejection != Rejection::Forged {
                break;
            }
        }
        Err(rejection)
    }
}

fn reason(error: &ErrorKind) -> Rejection {
    match error {
        ErrorKind::InvalidSignature => Rejection::Forged,
        ErrorKind::MissingRequiredClaim(_) | ErrorKind::InvalidClaimFormat(_) => {
            Rejection::Incomplete
        }
        ErrorKind::ExpiredSignature => Rejection::Expired,
        ErrorKind::ImmatureSignature => Rejection::Early,
        ErrorKind::InvalidIssuer => Rejection::OtherIssuer,
        ErrorKind::InvalidAudience => Rejection::OtherAudience,
        _ => Rejection::Unrecognized,
    }
}

fn caller(claims: &Value, scope_claim: &str) -> Result<Caller, Rejection> {
    // Its issuer meant it to be useless to a thief, as in RFC 8705 and RFC 9449.
    if claims.get("cnf").is_some() {
        return Err(Rejection::NotBearer);
    }
    let granted: Vec<&str> = match &claims[scope_claim] {
        Value::Array(names) => names.iter().filter_map(Value::as_str).collect(),
        names => names.as_str().unwrap_or_default().split(' ').collect(),
    };
    let lasts = claims["exp"].as_f64().and_then(|exp| Duration::try_from_secs_f64(exp).ok());
    let expires = lasts.and_then(|lasts| (SystemTime::UNIX_EPOCH + LEEWAY).checked_add(lasts));
    let text = |name: &str| claims[name].as_str().map(str::to_owned);
    // The library would take a list that names this issuer among others.
    text("iss").ok_or(Rejection::Incomplete)?;
    Ok(Caller {
        subject: Some(text("sub").filter(|it| !it.is_empty()).ok_or(Rejection::Incomplete)?),
        client: ["client_id", "azp", "cid", "appid"].into_iter().find_map(text),
        scopes: Scope::ALL.into_iter().filter(|scope| granted.contains(&scope.name())).collect(),
        expires: Some(expires.ok_or(Rejection::Incomplete)?),
    })
}
