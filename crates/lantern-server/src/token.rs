//! Access tokens: JSON Web Tokens signed with HS256 by a key from a JSON Web Key Set.

mod payload;

use std::{collections::BTreeSet, fmt, path::Path, sync::Arc};

use base64_simd::URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use lantern_api::{ApiError, ErrorCode, Filter, TenantName};
use serde::{Deserialize, Serialize};

use crate::{ServerError, credentials::load_file};
use payload::Payload;

/// RFC 7518 requires an HS256 key of at least the hash size.
const MIN_SECRET_BYTES: usize = 32;
const VERIFIED_TOKEN_CAPACITY: usize = 8192;
const DEFAULT_AUDIENCE: &str = "lantern";

/// A class of routes. No scope implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Only queries of the present state, of the rows that the token's filter matches.
    Query,
    /// Queries and tenant metadata.
    Read,
    /// Commits and their request ids.
    Write,
    /// Schema changes, deletion, maintenance and, for all tenants, the cluster's status.
    Admin,
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for Scope {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// The tenants that a token covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum TenantSelection {
    #[serde(rename = "tenants")]
    Names(BTreeSet<TenantName>),
    /// The empty prefix covers every tenant.
    #[serde(rename = "tenant_prefix")]
    Prefix(String),
}

/// What a token permits.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Claims {
    /// The Unix time, in seconds, from which the token is invalid.
    #[serde(rename = "exp")]
    pub expires_at: u64,
    #[serde(flatten)]
    pub tenants: TenantSelection,
    pub scopes: BTreeSet<Scope>,
    /// A permission filter that the holder cannot remove.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<Filter>,
    /// Names the holder in the audit log.
    #[serde(rename = "sub", skip_serializing_if = "Option::is_none")]
    pub subject: Option<serde_json::Value>,
    #[serde(skip)]
    pub(crate) identity: TokenIdentity,
}

/// What a verified token has besides its payload.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct TokenIdentity {
    pub key_id: Option<String>,
    /// Signs the cursors of this token. Its holder cannot compute it.
    pub cursor_secret: String,
}

impl Claims {
    /// Creates claims without a filter or a subject.
    pub fn new(expires_at: u64, tenants: TenantSelection, scopes: BTreeSet<Scope>) -> Self {
        Self {
            expires_at,
            tenants,
            scopes,
            filter: None,
            subject: None,
            identity: Default::default(),
        }
    }

    /// Fails if another scope could bypass the filter, or if no query could have that filter.
    pub fn check_filter(&self) -> Result<(), String> {
        let Some(filter) = &self.filter else { return Ok(()) };
        if !self.has_only_query_scope() {
            return Err("a token with a filter must have the scope query and no other".into());
        }
        let request = serde_json::json!({"filter": filter, "queries": [{"type": "count"}]});
        lantern_api::parse_request::<lantern_api::QueryRequest>(request.to_string().as_bytes())
            .map(drop)
            .map_err(|error| format!("the token's filter is invalid: {}", error.message))
    }

    /// Returns `filter` as JSON.
    pub(crate) fn encode_filter(&self) -> Option<String> {
        let encode = |filter| serde_json::to_string(filter).expect("a filter has only string keys");
        self.filter.as_ref().map(encode)
    }

    pub(crate) fn has_only_query_scope(&self) -> bool {
        self.scopes.iter().eq(&[Scope::Query])
    }

    /// Returns the claims of every request to a node without authentication.
    pub(crate) fn create_unrestricted() -> Self {
        let scopes = [Scope::Read, Scope::Write, Scope::Admin].into();
        Self::new(u64::MAX, TenantSelection::Prefix(String::new()), scopes)
    }

    /// Requires `scope` for `tenant`, or for every tenant if it is `None`.
    pub(crate) fn authorize(
        &self,
        scope: Scope,
        tenant: Option<&TenantName>,
    ) -> Result<(), ApiError> {
        let is_covered = match (&self.tenants, tenant) {
            (TenantSelection::Names(names), Some(tenant)) => names.contains(tenant),
            (TenantSelection::Prefix(prefix), Some(tenant)) => tenant.as_str().starts_with(prefix),
            (TenantSelection::Names(_), None) => false,
            (TenantSelection::Prefix(prefix), None) => prefix.is_empty(),
        };
        if is_covered && self.scopes.contains(&scope) {
            return Ok(());
        }
        let subject = tenant.map_or("all tenants".into(), |tenant| format!("tenant {tenant}"));
        Err(ApiError::new(
            ErrorCode::Forbidden,
            format!("the token does not have the scope {scope} for {subject}"),
        ))
    }
}

/// A symmetric JSON Web Key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    #[serde(rename = "kty")]
    key_type: String,
    #[serde(rename = "kid")]
    pub id: String,
    #[serde(rename = "k")]
    encoded_secret: String,
    /// Replaces [`DEFAULT_AUDIENCE`] as the value that a token's `aud`, if it has one, must include.
    #[serde(rename = "aud", skip_serializing_if = "Option::is_none")]
    audience: Option<String>,
}

impl Key {
    /// Creates a key with a random secret.
    pub fn generate(id: String) -> Self {
        let secret: [u8; MIN_SECRET_BYTES] = rand::random();
        Self {
            key_type: "oct".into(),
            id,
            encoded_secret: URL_SAFE_NO_PAD.encode_to_string(secret),
            audience: None,
        }
    }

    /// Returns a token with `claims`.
    pub fn sign_token(&self, claims: &impl Serialize) -> String {
        let header = Header { kid: Some(self.id.clone()), ..Header::new(Algorithm::HS256) };
        EncodingKey::from_secret(&self.decode_secret())
            .and_then(|key| jsonwebtoken::encode(&header, claims, &key))
            .expect("a validated key signs any JSON object")
    }

    /// Returns no bytes for an invalid secret, which [`KeySet::read_file`] rejects.
    fn decode_secret(&self) -> Vec<u8> {
        URL_SAFE_NO_PAD.decode_to_vec(&self.encoded_secret).unwrap_or_default()
    }
}

/// Returns the HMAC-SHA256 of `message`, in base64url.
pub(crate) fn sign_message(secret: &[u8], message: &str) -> String {
    EncodingKey::from_secret(secret)
        .and_then(|key| jsonwebtoken::crypto::sign(message.as_bytes(), &key, Algorithm::HS256))
        .expect("a secret has at least the size of the hash")
}

/// The content of a key file. Every key in it is accepted.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySet {
    pub keys: Vec<Key>,
}

impl KeySet {
    /// Reads and validates a key file. An error never quotes the file's secrets.
    pub fn read_file(path: &Path) -> Result<Self, ServerError> {
        load_file(path, |bytes| {
            let key_set: Self = serde_json::from_slice(bytes).map_err(|error| {
                let (line, column) = (error.line(), error.column());
                format!("not a JSON Web Key Set at line {line}, column {column}")
            })?;
            let mut ids = BTreeSet::new();
            for key in &key_set.keys {
                if key.key_type != "oct" || key.decode_secret().len() < MIN_SECRET_BYTES {
                    let expected = format!("kty \"oct\" and {MIN_SECRET_BYTES} bytes of base64url");
                    return Err(format!("key {:?} must have {expected}", key.id).into());
                }
                if !ids.insert(&key.id) {
                    return Err(format!("key id {:?} occurs twice", key.id).into());
                }
            }
            Ok(key_set)
        })
    }
}

/// Verifies tokens against one version of the key file, and caches those that were valid.
pub(crate) struct TokenVerifier {
    keys: KeySet,
    verified_tokens: quick_cache::sync::Cache<String, Arc<Claims>>,
}

impl TokenVerifier {
    pub(crate) fn new(keys: KeySet) -> Self {
        Self { keys, verified_tokens: quick_cache::sync::Cache::new(VERIFIED_TOKEN_CAPACITY) }
    }

    pub(crate) fn get_keys(&self) -> &KeySet {
        &self.keys
    }

    /// Returns the claims of `token` at `unix_time`, in seconds, or why it is invalid.
    pub(crate) fn verify_token(&self, token: &str, unix_time: u64) -> Result<Arc<Claims>, String> {
        let claims = match self.verified_tokens.get(token) {
            Some(claims) => claims,
            None => {
                let claims = Arc::new(self.decode_token(token, unix_time)?);
                self.verified_tokens.insert(token.to_owned(), claims.clone());
                claims
            }
        };
        if unix_time < claims.expires_at { Ok(claims) } else { Err("the token has expired".into()) }
    }

    fn decode_token(&self, token: &str, unix_time: u64) -> Result<Claims, String> {
        let header = jsonwebtoken::decode_header(token).map_err(|_| "the token is not a JWT")?;
        let key = (self.keys.keys.iter().find(|key| Some(&key.id) == header.kid.as_ref()))
            .ok_or("the token's key id is not in the key file")?;
        let mut validation = Validation::new(Algorithm::HS256);
        // `Payload` checks the claims, and `verify_token` the expiry, also of a cached token.
        validation.required_spec_claims.clear();
        validation.validate_exp = false;
        validation.validate_aud = false;
        let payload = DecodingKey::from_secret(&key.decode_secret())
            .and_then(|key| jsonwebtoken::decode::<Payload>(token, &key, &validation))
            .map_err(|error| format!("the token's signature or claims are invalid: {error}"))?;
        let audience = key.audience.as_deref().unwrap_or(DEFAULT_AUDIENCE);
        // The space keeps this message apart from those that a token's signature covers.
        let cursor_secret = sign_message(&key.decode_secret(), &format!("cursors {token}"));
        let identity = TokenIdentity { key_id: header.kid, cursor_secret };
        Ok(Claims { identity, ..payload.claims.into_claims(audience, unix_time)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_claims(tenants: TenantSelection) -> Claims {
        Claims::new(100, tenants, [Scope::Read].into())
    }

    fn remove_identity(claims: Arc<Claims>) -> Claims {
        Claims { subject: None, identity: Default::default(), ..Claims::clone(&claims) }
    }

    #[test]
    fn only_unexpired_tokens_of_listed_keys_are_valid() {
        let key = Key::generate("a".into());
        let verifier = TokenVerifier::new(KeySet { keys: vec![key.clone()] });
        let claims = create_claims(TenantSelection::Prefix("lab-".into()));
        let token = key.sign_token(&claims);
        assert_eq!(remove_identity(verifier.verify_token(&token, 99).unwrap()), claims);
        assert_eq!(verifier.verify_token(&token, 100), Err("the token has expired".into()));
        for id in ["a", "b"] {
            let foreign_token = Key::generate(id.into()).sign_token(&claims);
            assert!(verifier.verify_token(&foreign_token, 0).is_err());
        }
        let header = URL_SAFE_NO_PAD.encode_to_string(r#"{"alg":"none","kid":"a"}"#);
        let unsigned_token = format!("{header}.{}.", token.split('.').nth(1).unwrap());
        assert!(verifier.verify_token(&unsigned_token, 0).is_err());
    }

    /// Verifies a token with the scope `read` and the JSON object members `members`.
    fn verify_members(members: &str, unix_time: u64) -> Result<Arc<Claims>, String> {
        let key = Key::generate("a".into());
        let payload = format!(r#"{{"scopes": ["read"], {members}}}"#);
        let token = key.sign_token(&serde_json::value::RawValue::from_string(payload).unwrap());
        TokenVerifier::new(KeySet { keys: vec![key] }).verify_token(&token, unix_time)
    }

    #[test]
    fn ambiguous_or_overbroad_claims_are_rejected_with_their_cause() {
        let cases = [
            (r#""exp": 100, "tenant_prefix": "", "tenants": ["lab-a"]"#, "exactly one"),
            (r#""exp": 100, "tenants": ["lab-a"], "tenant_prefix": """#, "exactly one"),
            (r#""exp": 100, "tenant_prefix": "", "tenants": []"#, "exactly one"),
            (r#""exp": 100, "tenant_prefix": "", "tenants": null"#, "null"),
            (r#""exp": 100, "tenant_prefix": null"#, "exactly one"),
            (r#""exp": 100"#, "exactly one"),
            (r#""exp": 100, "tenant_prefix": "", "tenant_prefix": "lab-""#, "duplicate"),
            (r#""exp": 100, "tenant_prefix": "", "scopes": ["admin"]"#, "duplicate"),
            (r#""exp": 100, "tenant_prefix": "lab-*""#, "tenant_prefix"),
            (r#""tenants": ["a"]"#, "exp"),
            (r#""exp": 1830000000000, "tenants": ["a"]"#, "milliseconds"),
            (r#""exp": -1, "tenants": ["a"]"#, "expired"),
            (r#""exp": 100, "nbf": 61, "tenants": ["a"]"#, "nbf"),
            (r#""exp": 100, "aud": "billing", "tenants": ["a"]"#, "aud"),
            (r#""exp": 100, "filter": {"team": "a"}, "tenants": ["a"]"#, "scope query"),
            (r#""exp": 100, "filter": null, "tenants": ["a"]"#, "null"),
            (r#""exp": 100, "aud": [], "tenants": ["a"]"#, "aud"),
        ];
        for (members, cause) in cases {
            let result = verify_members(members, 0);
            assert!(
                result.as_ref().is_err_and(|error| error.contains(cause)),
                "{members}: {result:?}"
            );
        }
    }

    #[test]
    fn standard_claims_are_accepted() {
        let expected = create_claims(TenantSelection::Prefix("lab-".into()));
        for members in [
            r#""exp": 100.75, "iat": 0.5, "nbf": 59.5"#,
            r#""exp": 1e2, "aud": "lantern""#,
            r#""exp": 100, "aud": ["billing", "lantern"]"#,
            r#""exp": 100, "iss": "https://example.org", "sub": "7", "jti": "x", "custom": {}"#,
        ] {
            let members = format!(r#""tenant_prefix": "lab-", {members}"#);
            assert_eq!(
                verify_members(&members, 0).map(remove_identity).as_ref(),
                Ok(&expected),
                "{members}"
            );
            assert!(verify_members(&members, 101).is_err());
        }
    }

    #[test]
    fn claims_that_version_0_1_issued_are_accepted() {
        for members in [
            r#""exp":1830000000,"tenants":["a","b"]"#,
            r#""exp":1830000000,"tenant_prefix":"a""#,
            r#""exp":18446744073709551615,"tenant_prefix":"""#,
        ] {
            let claims = verify_members(members, 1_800_000_000).unwrap();
            assert!(claims.authorize(Scope::Read, Some(&TenantName::new("a").unwrap())).is_ok());
        }
    }

    #[test]
    fn audience_of_a_key_replaces_the_default() {
        let key = Key { audience: Some("search".into()), ..Key::generate("a".into()) };
        let verifier = TokenVerifier::new(KeySet { keys: vec![key.clone()] });
        for (audience, is_valid) in [("search", true), ("lantern", false)] {
            let claims =
                serde_json::json!({"exp": 9, "scopes": [], "tenants": [], "aud": audience});
            assert_eq!(verifier.verify_token(&key.sign_token(&claims), 0).is_ok(), is_valid);
        }
    }

    #[test]
    fn claims_cover_only_their_tenants_and_scopes() {
        let [inside, outside] = ["lab-a", "lab"].map(|name| TenantName::new(name).unwrap());
        let names = TenantSelection::Names([inside.clone()].into());
        for claims in [names, TenantSelection::Prefix("lab-".into())].map(create_claims) {
            assert!(claims.authorize(Scope::Read, Some(&inside)).is_ok());
            assert!(claims.authorize(Scope::Write, Some(&inside)).is_err());
            assert!(claims.authorize(Scope::Read, Some(&outside)).is_err());
            assert!(claims.authorize(Scope::Read, None).is_err());
        }
    }

    #[test]
    fn short_secret_is_rejected_without_being_quoted() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, r#"{"keys": [{"kty": "oct", "kid": "a", "k": "c2hvcnQ"}]}"#).unwrap();
        let error = KeySet::read_file(file.path()).err().unwrap();
        let message = crate::reply::format_error_chain(&error);
        assert!(message.contains("32 bytes") && !message.contains("c2hvcnQ"), "{message}");
    }
}
