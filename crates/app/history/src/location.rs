//! Where backups and old history are kept: a folder, or an S3-compatible store.

use std::ffi::OsString;
use std::fmt;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use sb_protocol::format::Format;

use crate::looks::Looks;
use crate::prefix::under_prefix;

/// A store that does not answer is given up after a few seconds. The command can be repeated.
const MAX_RETRIES: usize = 5;
const RETRY_PATIENCE: Duration = Duration::from_secs(60);
/// For one whole request. A command has up to 256 MiB under way, which takes 36 minutes at 1 Mbit/s.
/// Nodes set shorter deadlines of their own.
const REQUEST_PATIENCE: &str = "40m";

/// A place for objects.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Location {
    /// A folder.
    Folder(PathBuf),
    /// `s3://BUCKET/PREFIX`. The endpoint, the region and the credentials come from the `AWS_` variables.
    Bucket {
        /// The bucket, which must exist.
        name: String,
        /// What the objects' names begin with. It may be empty.
        prefix: String,
        /// That of the network for which it is written to. See [`Location::in_format`].
        format: u16,
    },
}

/// Where the credentials of an S3-compatible store may come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Credentials {
    /// Only from `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`.
    Environment,
    /// Failing those, from the cloud in which this machine or container runs.
    Instance,
}

impl FromStr for Location {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(!text.is_empty(), "expected a folder, or s3://BUCKET/PREFIX");
        match text.split_once("://") {
            None => Ok(Self::Folder(text.into())),
            Some(("s3", rest)) => {
                let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_name = name.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it));
                ensure!(
                    is_name && !name.is_empty(),
                    "expected s3://BUCKET/PREFIX. Name the server in AWS_ENDPOINT_URL"
                );
                Ok(Self::Bucket {
                    name: name.into(),
                    prefix: object_store::path::Path::parse(prefix)?.into(),
                    format: Format::FIRST,
                })
            }
            Some((scheme, _)) => {
                bail!("`{scheme}://` is not supported: give a folder, or s3://BUCKET/PREFIX")
            }
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(formatter),
            Self::Bucket { name, prefix, .. } => write!(formatter, "s3://{name}/{prefix}"),
        }
    }
}

impl Location {
    /// Makes a folder, and these `parts` in it, which only their owner may read.
    pub fn create(&self, parts: &[&str]) -> Result<()> {
        let Self::Folder(path) = self else { return Ok(()) };
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        for part in parts {
            DirBuilder::new().recursive(true).mode(0o700).create(path.join(part))?;
        }
        Ok(path.ancestors().take(missing + 1).try_for_each(|folder| File::open(folder)?.sync_all())?)
    }

    /// Runs `work`, however long it takes, unless this is a folder whose mount hangs meanwhile. The work is then left
    /// behind on its thread, and the program should end.
    pub fn while_it_answers<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Self::Folder(path) = self.clone() else { return work() };
        // No cache can answer for a name that has never been asked for.
        let look =
            move || _ = path.join(UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos().to_string()).exists();
        Looks::new().watch(look, work).with_context(|| format!("cannot use {self}"))?
    }

    /// A folder must exist. Nothing is asked of a bucket yet.
    pub fn open(&self, credentials: Credentials) -> Result<Box<dyn ObjectStore>> {
        self.open_with(credentials, "")
    }

    /// The same. If there are `AWS_` variables with `variables` before their names, only those are used.
    pub(crate) fn open_with(
        &self,
        credentials: Credentials,
        variables: &str,
    ) -> Result<Box<dyn ObjectStore>> {
        let (name, prefix, format) = match self {
            Self::Folder(path) => {
                return Ok(Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)));
            }
            Self::Bucket { name, prefix, format } => (name, prefix, *format),
        };
        let text =
            |(name, value): (OsString, OsString)| name.into_string().ok().zip(value.into_string().ok());
        let builder = by_variables(&Vec::from_iter(std::env::vars_os().filter_map(text)), variables);
        let builder = configure(builder, credentials)?.with_bucket_name(name);
        Ok(under_prefix(builder.build()?, prefix, format)?)
    }

    /// Whether they are in one bucket, or one folder is within the other.
    pub fn fails_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Folder(one), Self::Folder(other)) => one.starts_with(other) || other.starts_with(one),
            (Self::Bucket { name: one, .. }, Self::Bucket { name: other, .. }) => one == other,
            _ => false,
        }
    }

    /// The same place, written to as a network of the format with this `number` may. Reading is the same in all.
    pub fn in_format(mut self, number: u16) -> Self {
        if let Self::Bucket { format, .. } = &mut self {
            *format = number;
        }
        self
    }

    /// Two are one place if this is the same, as far as names and symbolic links show.
    pub(crate) fn plainest(&self) -> Self {
        match self {
            Self::Folder(path) => Self::Folder(path.canonicalize().unwrap_or(path.clone())),
            bucket => bucket.clone().in_format(Format::FIRST),
        }
    }

    /// The same place, with a relative folder counted from `base`.
    pub fn within(self, base: &Path) -> Self {
        if let Self::Folder(path) = self { Self::Folder(base.join(path)) } else { self }
    }
}

/// Each of a store's errors repeats its causes, so the whole chain would say the same many times.
pub fn briefly(error: object_store::Error) -> anyhow::Error {
    let error = anyhow::Error::from(error);
    let (text, cause) =
        (error.to_string().replace('\n', " "), error.root_cause().to_string().replace('\n', " "));
    if text.contains(&cause) { anyhow!(text) } else { anyhow!("{text}: {cause}") }
}

/// Takes the `AWS_` variables that have `prefix` before their names, or if there are none, the plain ones.
fn by_variables(environment: &[(String, String)], prefix: &str) -> AmazonS3Builder {
    let named = |prefix| {
        let own = environment.iter().filter_map(|(name, value)| Some((name.strip_prefix(prefix)?, value)));
        Vec::from_iter(own.filter(|(name, _)| name.starts_with("AWS_")))
    };
    let chosen = Some(named(prefix)).filter(|it| !it.is_empty()).unwrap_or_else(|| named(""));
    let known =
        chosen.into_iter().filter_map(|(name, value)| Some((name.to_lowercase().parse().ok()?, value)));
    let timeout = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
    // Objects are removed one at a time anyway, and some stores lack the call for many.
    let usual = AmazonS3Builder::new().with_config(timeout, REQUEST_PATIENCE).with_disable_bulk_delete(true);
    known.fold(usual, |builder, (key, value)| builder.with_config(key, value))
}

/// Without keys, the client would wait for a cloud's metadata service, which may well not be there.
fn configure(builder: AmazonS3Builder, credentials: Credentials) -> Result<AmazonS3Builder> {
    let value = |key| builder.get_config_value(&key).filter(|value| !value.is_empty());
    let has_keys =
        value(AmazonS3ConfigKey::AccessKeyId).and(value(AmazonS3ConfigKey::SecretAccessKey)).is_some();
    ensure!(
        has_keys || credentials == Credentials::Instance,
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or ask for this machine's role (--instance-credentials, or `history.instance_credentials`)"
    );
    let endpoint = value(AmazonS3ConfigKey::S3Endpoint).or(value(AmazonS3ConfigKey::Endpoint));
    let is_plain = endpoint.as_ref().is_some_and(|url| url.starts_with("http://"));
    if let Some(url) = endpoint {
        let is_url = reqwest::Url::parse(&url).is_ok() && (is_plain || url.starts_with("https://"));
        ensure!(is_url, "AWS_ENDPOINT_URL must be a URL that begins with https:// or http://");
    }
    let retry =
        RetryConfig { max_retries: MAX_RETRIES, retry_timeout: RETRY_PATIENCE, ..RetryConfig::default() };
    #[allow(deprecated, reason = "the nodes use it too, since it builds with nothing but a C compiler")]
    let _may_be_installed = rustls::crypto::ring::default_provider().install_default();
    Ok(builder.with_allow_http(is_plain).with_retry(retry))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;

    use object_store::ObjectStoreExt;

    use super::*;

    #[test]
    fn a_location_is_a_folder_or_a_bucket() {
        let bucket = |name: &str, prefix: &str| {
            Some(Location::Bucket { name: name.into(), prefix: prefix.into(), format: Format::FIRST })
        };
        let table = [
            ("/mnt/backups", Some(Location::Folder("/mnt/backups".into()))),
            ("s3://safe", bucket("safe", "")),
            ("s3://safe/net/one/", bucket("safe", "net/one")),
            ("s3://", None),
            ("s3://server:9000/safe", None),
            ("s3://safe/../other", None),
            ("https://server/safe", None),
            ("", None),
        ];
        for (text, expected) in table {
            assert_eq!(text.parse().ok(), expected, "{text}");
        }
    }

    #[test]
    fn a_place_with_variables_of_its_own_uses_no_others() {
        let environment = [
            ("AWS_ACCESS_KEY_ID", "plain"),
            ("AWS_SESSION_TOKEN", "token"),
            ("MIRROR_AWS_ACCESS_KEY_ID", "own"),
        ];
        let environment = environment.map(|(name, value)| (name.to_owned(), value.to_owned()));
        let values = |prefix| {
            [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::Token]
                .map(|key| by_variables(&environment, prefix).get_config_value(&key))
        };
        assert_eq!(values("MIRROR_"), [Some("own".into()), None]);
        assert_eq!(values("HISTORY_"), [Some("plain".into()), Some("token".into())]);
    }

    #[test]
    fn an_object_is_removed_by_the_call_that_every_store_has() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = by_variables(&[], "").with_access_key_id("id").with_secret_access_key("secret");
        let builder = builder.with_endpoint(format!("http://{}", server.local_addr().unwrap()));
        let store =
            configure(builder, Credentials::Environment).unwrap().with_bucket_name("safe").build().unwrap();

        crate::store::runtime().unwrap().spawn(async move { store.delete(&"old".into()).await });

        let request = BufReader::new(server.accept().unwrap().0).lines().next().unwrap().unwrap();
        assert_eq!(request, "DELETE /safe/old HTTP/1.1");
    }

    /// No client is built here, so nothing is ever asked of anyone.
    #[test]
    fn a_store_needs_keys_unless_the_machines_role_was_asked_for() {
        let with_id = || AmazonS3Builder::new().with_access_key_id("id");
        for builder in [AmazonS3Builder::new(), with_id(), with_id().with_secret_access_key("")] {
            let error = configure(builder, Credentials::Environment).unwrap_err();
            assert!(error.to_string().contains("AWS_SECRET_ACCESS_KEY"));
        }
        assert!(configure(with_id().with_secret_access_key("secret"), Credentials::Environment).is_ok());
        assert!(configure(AmazonS3Builder::new(), Credentials::Instance).is_ok());
        assert!(
            configure(AmazonS3Builder::new().with_endpoint("server:9000"), Credentials::Instance).is_err()
        );
    }
}
