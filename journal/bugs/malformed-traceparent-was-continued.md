# A malformed `traceparent` was continued

**Found by** a model tester who had not written the code, with a real process. All requests with `00-abc-def-01` shared one trace id.

**Cause.** OpenTelemetry's propagator parses each field as a number, so it accepts any length and a plus sign.

**Fix.** The node passes the header to the propagator only if there is one, and its fields have the lengths and digits of W3C Trace Context.

**Test.** Six new cases of `test_request_without_a_valid_traceparent_starts_a_trace`.
