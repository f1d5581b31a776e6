//! Fenced tenant logs: streams, manifests, claim, seal, recover and trim.
