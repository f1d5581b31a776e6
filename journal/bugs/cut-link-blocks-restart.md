# One cut link blocked a rolling restart

**Found by** a model tester who followed the leads of others.

**Symptom.** A restarted node never became ready if one peer could not reach it, although it served. The verdict was `healthy`.

**Cause.** `is_reached_by_members` waits for stale DNS caches, and had no timeout. The verdict used only the reporter's own probes.

**Fix.** The wait ends 40 s after the node has joined. The verdict is `degraded` and names the link.

**Failed attempt.** Counting from the first join made a node that rejoined after a minute ready before all members knew it, which `drain_after_a_slow_restart_leaves_no_node_with_all_tenants` showed. Each rejoin starts the wait again.

**Test.** `restarted_node_becomes_ready_despite_one_blocked_link`.

**Cost.** With a DNS cache of over 40 s on a minority, the next step of a rolling restart starts while that minority still relays.
