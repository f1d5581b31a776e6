//! Clock, randomness and executors, real and simulated.
