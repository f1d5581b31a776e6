# A retained position exceeded the memory of one request

**Found by** a model tester of the history. On a node with 1 GiB, 3 of 17 retained positions could be neither read, restored nor copied.

**Cause.** Roots were up to 128 MiB of records apart at any memory limit, and a replay reserved all of its archives twice, and the applied rows too.

**Fix.** A replay frees each archive after its last record, so it holds the records once. Roots are at most a quarter of one request's memory apart, and a batch of decoded records takes at most an eighth.

**Cost.** Below a limit of 1.4 GiB, a history keeps more roots. A history that a larger node has written can still exceed a much smaller one, which then answers `limit_exceeded`.

**Test.** `every_retained_position_is_replayed_within_the_memory_of_one_request`.
