"""A research assistant on Lantern: ingestion, atomic replacement and permission-filtered hybrid search."""
