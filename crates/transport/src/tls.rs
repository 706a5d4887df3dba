//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250). The charter is the only authority, so
//! there are no certificates to issue, parse or let expire.

use std::sync::Arc;

use ledgerline_protocol::{Charter, Party, PublicKey, ReplicaId, SecretKey, WIRE_VERSION};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, CommonState, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};

use crate::Rejection;
use crate::fault::Fault;
use crate::roll::Roll;

/// What precedes the 32 bytes of an Ed25519 key in its standard encodings (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// One party's key, and the roll that it checks everyone else's against.
pub struct Credentials {
    pub(crate) roll: Roll,
    key: SecretKey,
    dialling: Arc<ClientConfig>,
    listening: Arc<ServerConfig>,
}

impl Credentials {
    pub fn new(charter: Arc<Charter>, key: &SecretKey) -> Result<Credentials, Error> {
        Credentials::claiming(key.public(), Roll::of(charter), key)
    }

    /// The same key, checking others' against another roll.
    pub(crate) fn under(&self, roll: Roll) -> Result<Credentials, Error> {
        Credentials::claiming(self.key.public(), roll, &self.key)
    }

    pub(crate) fn claiming(public: PublicKey, roll: Roll, key: &SecretKey) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            // A dial makes a key for more than its first group, and one for P-384 costs more than
            // all the rest of a handshake.
            kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384],
            ..aws_lc_rs::default_provider()
        });
        // rustls wipes this copy once it has loaded it.
        let secret = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, key.expose_seed()].concat());
        let public = CertificateDer::from([PUBLIC_KEY_PREFIX, &public.0].concat());
        let signing_key = provider.key_provider.load_private_key(secret.into())?;
        let identity = Arc::new(CertifiedKey::new(vec![public], signing_key));
        let check = Arc::new(CharterCheck { roll: roll.clone(), provider: provider.clone() });
        let version = format!("ledgerline/{WIRE_VERSION}/");
        let protocols = vec![[version.as_bytes(), &roll.members.consortium().0].concat()];

        let mut dialling = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(check.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                identity.clone(),
            )));
        dialling.alpn_protocols = protocols.clone();
        dialling.enable_sni = false;
        // Without resumption, every connection proves its key afresh.
        dialling.resumption = Resumption::disabled();

        let mut listening = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(check)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        listening.alpn_protocols = protocols;
        listening.session_storage = Arc::new(NoServerSessionStorage {});
        listening.send_tls13_tickets = 0;

        Ok(Credentials {
            roll,
            key: key.clone(),
            dialling: dialling.into(),
            listening: listening.into(),
        })
    }

    /// Begins a handshake that only `replica` can complete.
    pub fn dial(&self, replica: ReplicaId) -> Result<ClientConnection, Error> {
        let name = ServerName::try_from(replica.to_string()).expect("it is a valid host name");
        ClientConnection::new(self.dialling.clone(), name)
    }

    /// Begins a handshake that any of the charter's parties, or a courier, can complete.
    pub(crate) fn answer(&self) -> Result<ServerConnection, Error> {
        ServerConnection::new(self.listening.clone())
    }

    /// Who is at the other end of a finished handshake.
    pub(crate) fn identify(&self, peer: Result<PublicKey, Rejection>) -> Result<Party, Fault> {
        let party = peer.and_then(|key| self.roll.party(&key).ok_or(Rejection::UnknownKey));
        party.map_err(Fault::Rejecting)
    }
}

/// The key that the other end of a finished handshake has proved to hold.
pub(crate) fn proven_key(tls: &CommonState) -> Result<PublicKey, Rejection> {
    // TLS itself fails on a wrong protocol, but lets a missing one pass.
    tls.alpn_protocol().ok_or(Rejection::OtherConsortium)?;
    let key = tls.peer_certificates().and_then(<[_]>::first);
    key.and_then(|key| decode_key(key)).ok_or(Rejection::UnknownKey)
}

fn decode_key(encoded: &[u8]) -> Option<PublicKey> {
    Some(PublicKey(encoded.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()?))
}

fn holder(roll: &Roll, encoded_key: &[u8]) -> Option<Party> {
    roll.party(&decode_key(encoded_key)?)
}

#[derive(Debug)]
struct CharterCheck {
    roll: Roll,
    provider: Arc<CryptoProvider>,
}

impl CharterCheck {
    fn verify_signature(
        &self,
        message: &[u8],
        key: &[u8],
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = SubjectPublicKeyInfoDer::from(key);
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &key, signature, algorithms)
    }
}

/// The methods that rustls wants from both directions' verifiers alike.
macro_rules! verify_raw_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.verify_signature(message, key, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for CharterCheck {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        dialled: &ServerName<'_>,
        _revocation_status: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match holder(&self.roll, key) {
            Some(Party::Replica(replica)) if replica.to_string() == dialled.to_str() => {
                Ok(ServerCertVerified::assertion())
            }
            _ => Err(CertificateError::NotValidForName.into()),
        }
    }

    verify_raw_ed25519!();
}

impl ClientCertVerifier for CharterCheck {
    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let is_known = |key| self.roll.party(&key).is_some() || self.roll.is_courier(&key);
        match decode_key(key).is_some_and(is_known) {
            true => Ok(ClientCertVerified::assertion()),
            false => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    verify_raw_ed25519!();
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{
        ConsortiumId, MemberId, MemberTerms, ReplicaTerms, Seat, ShardId, ShardTerms, Terms,
    };
    use rustls::Connection;

    use super::*;

    /// Members have the keys 0 to 5, and replicas 10 to 15.
    fn key(number: usize) -> SecretKey {
        SecretKey::from_seed([number as u8; 32])
    }

    /// Shows the public half of key `claimed`, and signs with key `held`.
    fn credentials((claimed, held): (usize, usize)) -> Credentials {
        let name = |number| format!("m{number}");
        let member = |id| MemberTerms { name: name(id), role: "any".into(), key: key(id).public() };
        let replicas = std::array::from_fn(|seat| ReplicaTerms {
            operator: name(seat),
            key: key(10 + seat).public(),
            exchange_key: key(10 + seat).exchange_key(),
            address: String::new(),
        });
        let shards = vec![ShardTerms { region: "r0".into(), replicas }];
        let members = (0..6).map(member).collect();
        let charter = Charter::new(Terms::founding(ConsortiumId([0; 16]), shards, members));
        let roll = Roll::of(charter.unwrap().into());
        Credentials::claiming(key(claimed).public(), roll, &key(held)).unwrap()
    }

    /// Gives one end all that the other has to say.
    fn pass(from: &mut Connection, to: &mut Connection) -> Result<(), Error> {
        let mut flight = Vec::new();
        from.write_tls(&mut flight).unwrap();
        assert_eq!(to.read_tls(&mut &flight[..]).unwrap(), flight.len());
        to.process_new_packets().map(drop)
    }

    /// Returns who the first replica takes its caller for.
    fn shake_hands(dialler: (usize, usize), listener: (usize, usize)) -> Result<Party, Fault> {
        let (first, listener) = (ShardId(0).replica(Seat::wrapping(0)), credentials(listener));
        let mut dialling = credentials(dialler).dial(first)?.into();
        let mut listening = listener.answer()?.into();
        pass(&mut dialling, &mut listening)?;
        pass(&mut listening, &mut dialling)?;
        pass(&mut dialling, &mut listening)?;
        assert!(!dialling.is_handshaking() && !listening.is_handshaking());
        listener.identify(proven_key(&listening))
    }

    #[test]
    fn showing_a_charter_key_is_worth_nothing_without_its_secret() {
        assert_eq!(shake_hands((3, 3), (10, 10)).unwrap(), Party::Member(MemberId(3)));
        for (dialler, listener) in [((3, 4), (10, 10)), ((3, 3), (10, 11))] {
            let Err(Fault::Tls(error)) = shake_hands(dialler, listener) else {
                panic!("{dialler:?} and {listener:?} got past the signature")
            };
            assert_eq!(error, CertificateError::BadSignature.into());
        }
    }
}
