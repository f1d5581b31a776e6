//! S3 simulator with fault injection.
