//! Conditional writes with three outcomes, retries, hedging and priorities.
