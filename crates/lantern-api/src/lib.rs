//! Request, response, filter and error types.
