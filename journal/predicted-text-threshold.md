# BM25 with a predicted threshold
