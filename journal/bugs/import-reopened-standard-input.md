# `import -` opened `/dev/stdin` again

**Found** by a model tester who had not written the code. It failed on a socket, which Node.js gives a child process, and imported the lines of a redirected file that its caller had consumed.

**Cause.** `-` was replaced with that path. A resumption after a schema change also opened all inputs a second time.

**Fix.** The import copies from its descriptor 0, once.

**Test.** `test_standard_input_is_read_from_its_present_offset` fails on 0.4.0.
