"""The operator's commands against a mock server."""

import contextlib
import http.server
import json
import subprocess
import threading

import pytest

from local_cluster import EXECUTABLE, TIMEOUT_SECONDS


@contextlib.contextmanager
def serve_replies(create_reply):
    """Yields the URL of a server that answers with the status and the JSON of `create_reply(path)`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, reply = create_reply(self.path)
            body = json.dumps(reply).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_PUT = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def run_failing_command(arguments, environment):
    result = subprocess.run(
        [EXECUTABLE, *arguments], env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert result.returncode == 1, result
    return result


@pytest.mark.parametrize("endpoint_variable", ["LANTERN_ENDPOINT", "AZURE_STORAGE_ENDPOINT"])
@pytest.mark.parametrize(("command", "flag"), [("backup", "--to"), ("restore", "--from")])
def test_backup_in_another_azure_account_does_not_inherit_the_endpoint(endpoint_variable, command, flag):
    paths = []

    def refuse_request(path):
        paths.append(path)
        return 403, {}

    with serve_replies(refuse_request) as url:
        environment = {
            "AZURE_STORAGE_ACCOUNT_NAME": "database",
            "AZURE_STORAGE_TOKEN": "dummy",
            "LANTERN_BACKUP_AZURE_STORAGE_ACCOUNT_NAME": "offsite",
            endpoint_variable: f"{url}/database",
        }
        arguments = [command, "--bucket=az://live", f"{flag}=az://backup"]
        assert f"{flag}-endpoint" in run_failing_command(arguments, environment).stderr
        assert paths == []
        assert "403" in run_failing_command([*arguments, f"{flag}-endpoint={url}/offsite"], environment).stderr
        assert all(path.startswith(("/database/live", "/offsite/backup")) for path in paths), paths


@pytest.mark.parametrize("flags", [[], ["--json"], ["--deleted"], ["--deleted", "--json"]])
def test_failed_listing_prints_the_names_before_the_cursor_that_it_advises(flags):
    time = "2027-01-01T00:00:00Z"
    deleted_tenant = {"name": "first-deleted", "deleted_at": time, "restorable_until": time}
    first_page = {"tenants": ["first-live"], "deleted_tenants": [deleted_tenant], "next_cursor": "last"}
    with serve_replies(lambda path: (400, {}) if "cursor=" in path else (200, first_page)) as url:
        result = run_failing_command(["tenants", f"--url={url}", *flags], {})
    assert "continue with --after last" in result.stderr
    assert ("first-deleted" if "--deleted" in flags else "first-live") in result.stdout
