# A state could understate its write version

**Found by** a model reviewer, by reading. It was not shown on real processes: it needs a takeover within the second in which the nodes learn of write version 5.

**Cause.** A successor that still saw version 4 encoded its checkpoint positionally, unless a list of features said otherwise. The list lacked paged vector codes.
A backup of that state would be accepted for nodes of 0.3.0, which cannot read those runs.

**Fix.** A node that opens or copies a tagged state writes version 5 from then on, since that state proves the rise. A flag for paged codes was rejected: 0.4.0 has written runs without it, and the next feature would need another.

**Test.** `successor_with_an_outdated_member_list_keeps_the_write_version_of_its_checkpoint`.
