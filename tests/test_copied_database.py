"""A copy of a database has the peer secret of the original, and the addresses of its nodes."""

import urllib.error
import urllib.request

from local_cluster import TIMEOUT_SECONDS, start_cluster


def test_node_refuses_the_peers_of_a_database_with_another_id(tmp_path):
    with start_cluster(tmp_path / "original", 1) as original, start_cluster(tmp_path / "copy", 1) as copy:
        secret = original.read_object("cluster/peer-secret")

        def send_message(sender):
            database_id = sender.read_object("cluster/id")
            headers = {"lantern-peer-secret": secret, "lantern-database": database_id}
            request = urllib.request.Request(original.urls[0] + "/internal/peer", b"", headers)
            try:
                return urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS).status
            except urllib.error.HTTPError as error:
                return error.status

        assert [send_message(sender) == 401 for sender in (original, copy)] == [False, True]
