//! The flags that put a local cluster on another S3 server than the simulator.

use anyhow::{Context, Result};
use clap::Args;

use super::BucketDescription;

#[derive(Args, Clone, Debug)]
pub struct StoreArguments {
    /// An S3 server to use instead of the simulator, with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,
    /// or an Azure Blob service, with the AZURE_* variables.
    #[arg(long, value_name = "URL", requires = "store_bucket")]
    store_endpoint: Option<String>,
    /// The bucket and prefix on that server.
    #[arg(long, value_name = "s3://NAME/PREFIX", requires = "store_endpoint")]
    store_bucket: Option<String>,
}

impl StoreArguments {
    pub fn describe_bucket(&self) -> Result<Option<BucketDescription>> {
        let Some((url, uri)) = self.store_endpoint.clone().zip(self.store_bucket.clone()) else {
            return Ok(None);
        };
        let read_variable = |name| match uri.starts_with("az://") {
            // The nodes inherit the `AZURE_*` variables.
            true => Ok(String::new()),
            false => std::env::var(name).with_context(|| format!("--store-endpoint needs {name}")),
        };
        let access_key_id = read_variable("AWS_ACCESS_KEY_ID")?;
        let secret_access_key = read_variable("AWS_SECRET_ACCESS_KEY")?;
        Ok(Some(BucketDescription { url, pid: None, uri, access_key_id, secret_access_key }))
    }
}
