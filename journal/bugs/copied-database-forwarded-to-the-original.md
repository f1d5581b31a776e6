# A node on a copy of a database applied commits to the original

**Found by** a model tester who had not written the code.

**Symptom.** A prefix was copied without `cluster/id`, as the manual advises, after its nodes had been killed. The original restarted. A node on the copy then forwarded 3 to 5 of 9 commits to the
original's nodes, if those answered its first probe late.

**Cause.** The copy has the original's peer secret, and a member list with its addresses. No message named its database, and a member counts as healthy until its first probe fails.

**Fix.** Each peer request has the header `Lantern-Database`, and a node answers another id with 401. Both sides then read the id again, as they do the secret, so nodes still agree after a
lost id has been replaced. A node of 0.4.0 neither sends nor checks the header, so both databases need this release.

**Rejected.** A new secret for each new id would also stop nodes of 0.4.0. But running nodes must not adopt the secret of another id, so a lost id would split the cluster.

**Test.** `test_node_refuses_the_peers_of_a_database_with_another_id`.
