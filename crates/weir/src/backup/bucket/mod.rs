//! A backup under a prefix of an S3 bucket. Each session holds a few pieces of a file at a time, and nothing touches a local disk.

mod link;
mod object;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{
    BackoffConfig, ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use tokio::time::{Instant, sleep};

use self::link::{Link, is_final};
use self::object::Object;
use super::archive::{Chunks, Place, Upload};

/// One request carries this much. S3 takes no less than 5 MiB.
const PIECE_BYTES: usize = 8 << 20;
const PIECES_IN_FLIGHT: usize = 3;
/// How long a request is repeated once the store has been seen to work.
const OUTAGE: Duration = Duration::from_secs(60);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// How often any other is, since a wrong address is the likelier cause.
const HASTY_RETRIES: usize = 3;

pub struct Bucket {
    url: String,
    prefix: Path,
    patient: Arc<dyn ObjectStore>,
    hasty: Arc<dyn ObjectStore>,
    link: Arc<Link>,
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}

impl Bucket {
    /// Takes all else from the `AWS_*` variables, and fails unless the bucket can be listed.
    pub async fn connect(name: &str, prefix: Path) -> Result<Self> {
        // It fails only if that has been done.
        let _ = Arc::unwrap_or_clone(weir_net::tls_provider()).install_default();
        let url = format!("s3://{name}/{prefix}").trim_end_matches('/').to_owned();
        let builder = AmazonS3Builder::from_env().with_bucket_name(name);
        let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        if let Some(endpoint) = endpoints.iter().find_map(|key| builder.get_config_value(key)) {
            check_endpoint(&endpoint)?;
        }
        let store = |builder: &AmazonS3Builder, max_retries| {
            let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, ..BackoffConfig::default() };
            let retry = RetryConfig { backoff, max_retries, retry_timeout: OUTAGE };
            let store = builder.clone().with_retry(retry).build();
            store.map(Arc::new).context("the AWS_* variables are wrong")
        };
        let (patient, hasty) = (store(&builder, usize::MAX)?, store(&builder, HASTY_RETRIES)?);
        let untimed =
            builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
        let link = Arc::new(Link::new(store(&untimed, 0)?));
        let bucket = Self { url, prefix, patient, hasty, link };
        let listed = bucket.hasty.list(Some(&bucket.prefix)).try_next().await;
        listed.with_context(|| format!("cannot list {bucket}: see the AWS_* variables"))?;
        Ok(bucket)
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.clone().join(name)
    }
}

/// The library would panic on some of these, and say only "builder error" of others.
fn check_endpoint(endpoint: &str) -> Result<()> {
    let uri = endpoint.parse::<hyper::Uri>().ok().filter(|it| it.host().is_some());
    let scheme = uri.as_ref().and_then(|it| it.scheme_str());
    ensure!(
        matches!(scheme, Some("http" | "https")),
        "AWS_ENDPOINT_URL must be a URL, such as https://HOST:PORT"
    );
    ensure!(
        scheme == Some("https") || std::env::var_os("AWS_ALLOW_HTTP").is_some(),
        "AWS_ENDPOINT_URL has no TLS, and a backup holds every row and password: to accept that, set AWS_ALLOW_HTTP=true"
    );
    Ok(())
}

#[async_trait]
impl Place for Bucket {
    async fn is_empty(&self, except: Option<&str>) -> Result<bool> {
        let except = except.map(|name| self.path(name));
        let objects = self.patient.list(Some(&self.prefix));
        Ok(objects.try_all(|it| std::future::ready(Some(it.location) == except)).await?)
    }

    fn overwrites(&self) -> bool {
        true
    }

    fn create(&self, name: &str) -> Result<Box<dyn Upload>> {
        Ok(Box::new(Object::new(self.link.clone(), self.path(name))))
    }

    async fn publish(&self, name: &str, bytes: Vec<u8>) -> Result<bool> {
        let (path, bytes, deadline) =
            (self.path(name), Bytes::from(bytes), Instant::now() + OUTAGE);
        loop {
            let put = self.patient.put_opts(&path, bytes.clone().into(), PutMode::Create.into());
            let Err(error) = put.await else { return Ok(true) };
            if is_final(&error) {
                return Err(error.into());
            }
            // The request may have been carried out, and its reply lost.
            match (self as &dyn Place).read(name).await? {
                Some(found) => return Ok(found == bytes),
                None if Instant::now() < deadline => sleep(LONGEST_PAUSE).await,
                None => return Err(error.into()),
            }
        }
    }

    async fn open(&self, name: &str) -> Result<Option<Chunks>> {
        let (link, path) = (self.link.clone(), self.path(name));
        let size = match self.patient.head(&path).await {
            Err(Error::NotFound { .. }) => return Ok(None),
            found => found?.size,
        };
        // A request has a time limit, so each runs by itself, however slowly its bytes are then taken.
        let pieces = stream::iter((0..size).step_by(PIECE_BYTES)).map(move |start| {
            let (link, path) = (link.clone(), path.clone());
            let range = start..size.min(start + PIECE_BYTES as u64);
            tokio::spawn(async move {
                link.persist(&path, || link.store.get_range(&path, range.clone())).await
            })
        });
        Ok(Some(pieces.buffered(PIECES_IN_FLIGHT).map(|piece| piece?).boxed()))
    }

    async fn remove(&self, names: Vec<String>) -> Result<()> {
        let paths = Vec::from_iter(names.iter().map(|name| Ok(self.path(name))));
        let mut outcomes = self.hasty.delete_stream(stream::iter(paths).boxed());
        while let Some(outcome) = outcomes.next().await {
            if !matches!(outcome, Err(Error::NotFound { .. })) {
                outcome?;
            }
        }
        Ok(())
    }
}
