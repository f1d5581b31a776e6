# `restore --replace` with a wrong `--url` purged another database's tenant

**Found by** a model tester who had not written the code, on real processes. The other database had been restored from a backup that contained the staging tenant.

**Cause.** The staging tenant's random name was the only proof that the node served `--bucket`, and a restore keeps names and incarnations.

**Fix.** Every request of the command carries `Lantern-Database` with the bucket's `cluster/id`, so a node of another database refuses it. That also covers a load balancer whose target changes between two requests.

**Test.** `replacement_through_a_node_of_another_database_changes_nothing`.

**Cost.** The command fails while `cluster/id` is missing, or differs from the id with which the nodes have started. The refusal takes `--timeout`, since the client retries it.
