"""A proxy that fails commits, and delivers them to the node later."""

import contextlib
import http.client
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def is_confirmation(body):
    return b'"confirmation_token"' in body


class CommitProxy(ThreadingHTTPServer):
    """Keeps each commit for which `is_delayed(body)` holds. Its client gets an unknown outcome, and does not retry."""

    request_queue_size = 128

    def __init__(self, target_url):
        super().__init__(("127.0.0.1", 0), CommitHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.target_address = target_url.removeprefix("http://")
        self.is_delayed = lambda body: False
        self.after_commit = lambda: None
        self.delayed_requests = []
        self.reply_headers = {}

    def forward_request(self, *request):
        with contextlib.closing(http.client.HTTPConnection(self.target_address)) as connection:
            connection.request(*request)
            response = connection.getresponse()
            return response.status, response.read()

    def recreate_tenant_after_commit(self, tenant):
        """Recreates `tenant` before the reply to the next commit, so long before that no later commit is in doubt."""

        def recreate_tenant():
            self.after_commit = lambda: None
            tenant.delete(purge=True)
            tenant.put_schema()
            time.sleep(2)

        self.after_commit = recreate_tenant

    @contextlib.contextmanager
    def overtake_commits(self, run_other_load):
        """Calls `run_other_load()` before each request to `/commit`, and yields the list of their bodies.

        An upload is forwarded when the other load has ended. That load must wait for a confirmation, which is
        therefore forwarded after 0.5 s. All the other loads have ended on exit.
        """
        bodies, loads = [], []

        def start_other_load(body):
            bodies.append(body)
            loads.append(load := executor.submit(run_other_load))
            wait([load], timeout=0.5 if is_confirmation(body) else None)
            return False

        with ThreadPoolExecutor() as executor:
            self.is_delayed = start_other_load
            yield bodies
        for load in loads:
            load.result()

    def deliver_commits(self):
        assert self.delayed_requests
        while self.delayed_requests:
            self.forward_request(*self.delayed_requests.pop(0))


class CommitHandler(BaseHTTPRequestHandler):
    def handle_request(self):
        body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        request = self.command, self.path, body, self.headers
        if self.path.endswith("/commit") and self.server.is_delayed(body):
            self.server.delayed_requests.append(request)
            status = 500
            content = b'{"error": {"code": "internal", "message": "delayed", "outcome": "unknown", "retryable": false}}'
        else:
            status, content = self.server.forward_request(*request)
        if self.path.endswith("/commit"):
            self.server.after_commit()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(content)))
        for header in self.server.reply_headers.items():
            self.send_header(*header)
        with contextlib.suppress(ConnectionError):
            self.end_headers()
            self.wfile.write(content)

    def __getattr__(self, name):
        if name.startswith("do_"):
            return self.handle_request
        raise AttributeError(name)


@contextlib.contextmanager
def start_commit_proxy(target_url):
    with CommitProxy(target_url) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
