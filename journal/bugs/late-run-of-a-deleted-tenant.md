# A run that landed 13 minutes after its tenant's deletion stayed

A model tester of the core delayed the PUT of a run and deleted its tenant. Delays of up to 600 s were erased in time. The run that was delayed
by 780 s was still there after 930 s, and only the daily sweep would have removed it.

The last listing of a deleted tenant came after 10 minutes, although S3 accepts a signed request for 15.

Two more listings follow, after 14 and 18 minutes, which costs two LIST requests for each deletion. A store that applies a write still later leaves
it to the daily sweep: no schedule can erase within 15 minutes what arrives after them. Test: `run_that_lands_while_its_signature_is_valid_is_erased`.
