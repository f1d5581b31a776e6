"""The fixtures that run a command, or put nginx in front of a node."""

import contextlib
import getpass
import socket
import subprocess

import pytest

from local_cluster import EXECUTABLE
from programs import find_program

# Only `proxy_pass` affects requests. The rest keeps nginx in the foreground and its files in the test's directory.
CONFIGURATION = """
daemon off; user %s; pid nginx.pid; error_log stderr;
events {}
http {
    access_log access.log;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    %s
    server { listen %s; %s location / { proxy_pass %s; } }
}
"""


@contextlib.contextmanager
def start_nginx(tmp_path, target_url, listen_options="", directives="", upstream=""):
    command = [find_program("nginx"), "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        values = getpass.getuser(), upstream, f"{address} {listen_options}", directives, target_url
        (tmp_path / "nginx.conf").write_text(CONFIGURATION % values)
        # nginx inherits the listening sockets that this variable names.
        environment = {"NGINX": f"{listener.fileno()};"}
        with subprocess.Popen(command, env=environment, pass_fds=[listener.fileno()]) as process:
            try:
                yield address
            finally:
                process.terminate()


@pytest.fixture
def create_nginx(tmp_path):
    """A function that starts nginx, and returns its address."""
    with contextlib.ExitStack() as cleanup:
        yield lambda *arguments: cleanup.enter_context(start_nginx(tmp_path, *arguments))


@pytest.fixture
def proxy_url(cluster, create_nginx):
    return f"http://{create_nginx(cluster.urls[0])}"


@pytest.fixture
def run_command(cluster, tenant, tmp_path):
    """A function that runs a subcommand for `tenant` in `tmp_path`, and returns its standard output."""

    def run_subcommand(name, *arguments, stdout=subprocess.PIPE):
        command = [EXECUTABLE, name, "--url", cluster.urls[0], "--tenant", tenant.name, *arguments]
        options = {"cwd": tmp_path, "env": {"XDG_STATE_HOME": tmp_path}, "text": True}
        return subprocess.run(command, stdout=stdout, stderr=subprocess.PIPE, check=True, **options).stdout

    return run_subcommand
