//! Tokens and faults that no real issuer would make on request. The gateway's tests use a real one.

use std::sync::atomic::{AtomicUsize, Ordering};

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair};
use axum::routing::get;
use axum::{Json, Router};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode, get_current_timestamp};
use proptest::prelude::*;
use proptest::sample::Index;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::*;
use crate::Scope;

const URL: &str = "https://login.example";
const NEVER: Duration = Duration::from_secs(1 << 30);

struct Signer {
    id: &'static str,
    secret: EncodingKey,
}

impl Signer {
    fn new(id: &'static str) -> Signer {
        let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
        Signer { id, secret: EncodingKey::from_ec_der(pair.to_pkcs8v1().unwrap().as_ref()) }
    }

    fn public(&self) -> Value {
        let mut key = json!(Jwk::from_encoding_key(&self.secret, Algorithm::ES256).unwrap());
        key["kid"] = json!(self.id);
        key
    }

    fn sign(&self, claims: &Value) -> String {
        let header = Header { kid: Some(self.id.into()), ..Header::new(Algorithm::ES256) };
        encode(&header, claims, &self.secret).unwrap()
    }
}

fn settings(url: &str) -> IssuerSettings {
    let (audience, scope_claim) = ("m0".into(), "scope".into());
    IssuerSettings { url: url.into(), audience, scope_claim, authorities: None }
}

fn claims(url: &str) -> Value {
    let exp = get_current_timestamp() + 86_400;
    json!({"iss": url, "aud": "m0", "sub": "ann", "exp": exp, "scope": "openid ledgerline.bill"})
}

fn judge(published: &[Value], token: &str) -> Result<Caller, Rejection> {
    let set = serde_json::from_value(json!({"keys": published})).unwrap();
    Keys::new(set).verify(token, &settings(URL))
}

/// Of a well signed token in which one claim is set, or with null, left out.
fn judge_with(name: &str, value: Value) -> Result<Caller, Rejection> {
    let (signer, mut claims) = (Signer::new("a"), claims(URL));
    claims[name] = value;
    claims.as_object_mut().unwrap().retain(|_, value| !value.is_null());
    judge(&[signer.public()], &signer.sign(&claims))
}

#[test]
fn every_claim_that_limits_a_token_is_required_and_checked() {
    let now = get_current_timestamp();
    for (name, value, expected) in [
        ("exp", json!(now - 60), Rejection::Expired),
        ("exp", json!(null), Rejection::Incomplete),
        ("exp", json!("never"), Rejection::Incomplete),
        ("exp", json!(u64::MAX), Rejection::Incomplete),
        ("nbf", json!(now + 86_400), Rejection::Early),
        ("iss", json!(format!("{URL}/")), Rejection::OtherIssuer),
        ("iss", json!(null), Rejection::Incomplete),
        ("aud", json!("m00"), Rejection::OtherAudience),
        ("aud", json!([]), Rejection::OtherAudience),
        ("aud", json!(null), Rejection::Incomplete),
        ("sub", json!(null), Rejection::Incomplete),
        ("sub", json!(""), Rejection::Incomplete),
        ("iss", json!([URL, "other"]), Rejection::Incomplete),
        ("cnf", json!({"jkt": "x"}), Rejection::NotBearer),
    ] {
        assert_eq!(judge_with(name, value.clone()), Err(expected), "{name}: {value}");
    }
    assert!(judge_with("aud", json!(["other", "m0"])).is_ok());
}

#[test]
fn only_whole_names_are_scopes() {
    let scopes = |value| judge_with("scope", value).unwrap().scopes;
    assert_eq!(scopes(json!("a ledgerline.pay ledgerline.read")), [Scope::Read, Scope::Pay]);
    assert_eq!(scopes(json!(["ledgerline.bill", 7])), [Scope::Bill]);
    for none in [json!("ledgerline.payroll not.ledgerline.pay pay"), json!(null), json!({})] {
        assert_eq!(scopes(none), []);
    }
}

#[test]
fn a_token_cannot_choose_how_it_is_checked() {
    let (signer, forger, claims) = (Signer::new("a"), Signer::new("a"), claims(URL));
    let base64 = |bytes: &[u8]| BASE64_URL_SAFE_NO_PAD.encode(bytes);
    let shared = json!({"kty": "oct", "kid": "shared", "k": base64(&[7; 32])});
    let published = [json!({"kty": 5}), shared, Signer::new("b").public(), signer.public()];

    let unsigned = [r#"{"alg":"none"}"#, &claims.to_string(), ""].map(|it| base64(it.as_bytes()));
    assert_eq!(judge(&published, &unsigned.join(".")), Err(Rejection::Unrecognized));
    assert_eq!(judge(&published, &forger.sign(&claims)), Err(Rejection::Forged));

    let jwk = serde_json::from_value(forger.public()).unwrap();
    let own_key = Header { jwk, ..Header::new(Algorithm::ES256) };
    let sign = |secret| encode(&own_key, &claims, secret).unwrap();
    assert_eq!(judge(&published, &sign(&forger.secret)), Err(Rejection::Forged));
    assert!(judge(&published, &sign(&signer.secret)).is_ok(), "a token need not name its key");

    for (id, secret) in [("shared", vec![7; 32]), ("a", signer.public().to_string().into())] {
        let header = Header { kid: Some(id.into()), ..Header::new(Algorithm::HS256) };
        let token = encode(&header, &claims, &EncodingKey::from_secret(&secret).unwrap()).unwrap();
        assert_eq!(judge(&published, &token), Err(Rejection::UnknownKey));
    }
    for (field, value) in [("use", "enc"), ("alg", "ES384")] {
        let mut key = signer.public();
        key[field] = json!(value);
        assert_eq!(judge(&[key], &signer.sign(&claims)), Err(Rejection::UnknownKey));
    }
}

fn spoil(text: &str, edits: &[(Index, usize, String)]) -> String {
    let mut text = text.to_owned();
    for (place, length, other) in edits {
        let start = place.index(text.len() + 1);
        text.replace_range(start..text.len().min(start + length), other);
    }
    text
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn no_altered_token_is_believed_and_no_altered_key_breaks_anything(
        edits in prop::collection::vec((any::<Index>(), 0..4_usize, "[ -~]{0,3}"), 1..3),
    ) {
        let signer = Signer::new("a");
        let (key, token) = (signer.public(), signer.sign(&claims(URL)));
        if let Ok(altered) = serde_json::from_str(&spoil(&key.to_string(), &edits)) {
            let _ = judge(&[altered], &token);
        }
        let altered = spoil(&token, &edits);
        prop_assert_eq!(judge(&[key], &altered).is_ok(), altered == token);
    }
}

/// An issuer on loopback that publishes whatever it is told to.
struct Publisher {
    url: String,
    discovery: watch::Sender<Value>,
    keys: watch::Sender<Value>,
    fetches: Arc<AtomicUsize>,
}

impl Publisher {
    async fn start(signer: &Signer) -> Publisher {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (discovery, told) =
            watch::channel(json!({"issuer": url, "jwks_uri": format!("{url}/keys")}));
        let (keys, published) = watch::channel(json!({"keys": [signer.public()]}));
        let fetches = Arc::new(AtomicUsize::new(0));
        let counted = fetches.clone();
        let serve_keys = async move || {
            counted.fetch_add(1, Ordering::SeqCst);
            Json(published.borrow().clone())
        };
        let serve_discovery = async move || Json(told.borrow().clone());
        let router = Router::new()
            .route("/.well-known/openid-configuration", get(serve_discovery))
            .route("/keys", get(serve_keys));
        tokio::spawn(axum::serve(listener, router).into_future());
        Publisher { url, discovery, keys, fetches }
    }

    async fn discover(&self, schedule: Schedule) -> Result<Issuer, IssuerError> {
        Issuer::discover_on(settings(&self.url), schedule).await
    }
}

#[tokio::test]
async fn a_key_that_is_withdrawn_stops_working_though_no_token_names_a_new_one() {
    let signer = Signer::new("a");
    let publisher = Publisher::start(&signer).await;
    let schedule = Schedule { every: Duration::from_millis(10), rest: Duration::ZERO, life: NEVER };
    let issuer = publisher.discover(schedule).await.unwrap();
    let token = signer.sign(&claims(&publisher.url));
    assert!(issuer.verify(&token).await.is_ok());

    publisher.keys.send_replace(json!({"keys": []}));
    let mut fetched = issuer.0.keys.subscribe();
    tokio::spawn(issuer.clone().keep_fresh());
    fetched.changed().await.unwrap();
    assert_eq!(issuer.verify(&token).await, Err(Rejection::UnknownKey));
}

#[tokio::test]
async fn strangers_cannot_make_it_hammer_the_issuer() {
    let publisher = Publisher::start(&Signer::new("a")).await;
    let rest = Duration::from_secs(2);
    let issuer = publisher.discover(Schedule { rest, ..SCHEDULE }).await.unwrap();
    let (token, began) = (Signer::new("b").sign(&claims(&publisher.url)), Instant::now());
    tokio::time::sleep(rest).await;
    let verdicts = futures::future::join_all((0..200).map(|_| issuer.verify(&token))).await;
    assert!(verdicts.iter().all(|verdict| *verdict == Err(Rejection::UnknownKey)));
    let allowed = 1 + began.elapsed().div_duration_f64(rest) as usize;
    assert!((2..=allowed).contains(&publisher.fetches.load(Ordering::SeqCst)));
}

#[tokio::test]
async fn strangers_that_hang_up_leave_nothing_waiting_for_the_issuer() {
    let publisher = Publisher::start(&Signer::new("a")).await;
    let issuer = publisher.discover(Schedule { rest: Duration::ZERO, ..SCHEDULE }).await.unwrap();
    let token = Signer::new("b").sign(&claims(&publisher.url));
    let tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    let before = tasks();
    (0..200).for_each(|_| _ = futures::FutureExt::now_or_never(issuer.verify(&token)));
    assert_eq!(tasks() - before, 1);
}

#[tokio::test]
async fn the_last_keys_outlast_an_outage_of_the_issuer_but_not_for_ever() {
    let signer = Signer::new("a");
    let publisher = Publisher::start(&signer).await;
    let lasting = |life| publisher.discover(Schedule { every: NEVER, rest: Duration::ZERO, life });
    let (patient, hasty) = (lasting(NEVER).await.unwrap(), lasting(Duration::ZERO).await.unwrap());
    let token = signer.sign(&claims(&publisher.url));

    publisher.keys.send_replace(json!("under maintenance"));
    patient.refresh().await;
    assert!(patient.verify(&token).await.is_ok());
    assert_eq!(hasty.verify(&token).await, Err(Rejection::KeysTooOld));
}

#[tokio::test]
async fn keys_come_only_from_the_issuer_that_was_named_and_never_in_the_clear() {
    let publisher = Publisher::start(&Signer::new("a")).await;
    publisher.discovery.send_modify(|it| it["jwks_uri"] = json!("http://login.example/keys"));
    assert!(matches!(publisher.discover(SCHEDULE).await, Err(IssuerError::Insecure(_))));
    publisher.discovery.send_modify(|it| it["issuer"] = json!(URL));
    assert!(matches!(publisher.discover(SCHEDULE).await, Err(IssuerError::OtherName(_))));
    for url in ["http://login.example", "http://127.0.0.1.example", "login.example"] {
        assert!(matches!(Issuer::discover(settings(url)).await, Err(IssuerError::Insecure(_))));
    }
}
