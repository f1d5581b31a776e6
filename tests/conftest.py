"""The fixture that puts nginx, with its default settings, in front of a node."""

import getpass
import socket
import subprocess

import pytest

from programs import find_program

# Only `proxy_pass` affects requests. The rest keeps nginx in the foreground and its files in the test's directory.
CONFIGURATION = """
daemon off; user %s; pid nginx.pid; error_log stderr;
events {}
http {
    access_log access.log;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    server { listen %s; location / { proxy_pass %s; } }
}
"""


@pytest.fixture
def proxy_url(cluster, tmp_path):
    command = [find_program("nginx"), "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        (tmp_path / "nginx.conf").write_text(CONFIGURATION % (getpass.getuser(), address, cluster.urls[0]))
        # nginx inherits the listening sockets that this variable names.
        environment = {"NGINX": f"{listener.fileno()};"}
        with subprocess.Popen(command, env=environment, pass_fds=[listener.fileno()]) as process:
            yield f"http://{address}"
            process.terminate()
