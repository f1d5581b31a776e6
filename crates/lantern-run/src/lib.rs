//! Run format, cached reader and merge.
