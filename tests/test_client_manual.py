"""Builds the packages, installs them into empty environments, and runs the samples of docs/clients.md there."""

import json
import os
import re
import subprocess
import sys

from local_cluster import REPOSITORY

MANUAL = (REPOSITORY / "docs/clients.md").read_text()


def run_command(*command, cwd, **environment):
    return subprocess.check_output(command, cwd=cwd, env={**os.environ, **environment}, text=True)


def extract_samples(language):
    """Returns the samples as one program, and the output that their `prints:` comments specify."""
    source = "\n".join(re.findall(rf"^```{language}\n(.*?)^```", MANUAL, re.DOTALL | re.MULTILINE))
    expected_lines = re.findall(r"prints: (.*)", source)
    assert expected_lines
    return source, expected_lines


def test_wheel_runs_the_python_samples(cluster, tmp_path):
    run_command(
        sys.executable, "-m", "build", "--no-isolation", "--outdir", tmp_path, cwd=REPOSITORY / "clients/python"
    )
    [wheel] = tmp_path.glob("*.whl")
    run_command(sys.executable, "-m", "venv", "--without-pip", "environment", cwd=tmp_path)
    python = tmp_path / "environment/bin/python"
    install = [sys.executable, "-m", "pip", "--python", python, "install", "--quiet", "--no-compile"]
    install += ["--constraint", REPOSITORY / "scripts/requirements.txt"]
    run_command(*install, wheel, cwd=tmp_path)
    run_command(python, "-c", "import lantern_client; lantern_client.AsyncClient('http://127.0.0.1')", cwd=tmp_path)
    run_command(*install, f"{wheel}[langchain]", cwd=tmp_path)
    source, expected_lines = extract_samples("python")
    (tmp_path / "samples.py").write_text(source)
    output = run_command(python, "samples.py", cwd=tmp_path, LANTERN_URL=",".join(cluster.urls))
    assert output.splitlines() == expected_lines


def test_npm_package_runs_the_typescript_samples(cluster, tmp_path):
    run_command("npm", "pack", "--silent", "--pack-destination", tmp_path, cwd=REPOSITORY / "clients/typescript")
    [archive] = tmp_path.glob("*.tgz")
    (tmp_path / "package.json").write_text(json.dumps({"type": "module"}))
    run_command("npm", "install", "--no-audit", "--no-fund", archive, cwd=tmp_path)
    source, expected_lines = extract_samples("ts")
    (tmp_path / "samples.ts").write_text(source)
    flags = ["--module", "nodenext", "--target", "es2022", "--types", "node"]
    flags += ["--typeRoots", REPOSITORY / "node_modules/@types"]
    run_command(REPOSITORY / "node_modules/.bin/tsc", *flags, "samples.ts", cwd=tmp_path)
    output = run_command("node", "samples.js", cwd=tmp_path, LANTERN_URL=",".join(cluster.urls))
    assert output.splitlines() == expected_lines


def test_both_packages_install_from_a_git_url(tmp_path):
    url = f"git+{REPOSITORY.as_uri()}"
    install = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--no-build-isolation", "--target=."]
    run_command(*install, f"{url}#subdirectory=clients/python", cwd=tmp_path)
    assert (tmp_path / "lantern_client/py.typed").exists()
    (tmp_path / "package.json").write_text(json.dumps({"type": "module"}))
    run_command("npm", "install", "--no-audit", "--no-fund", url, cwd=tmp_path)
    (tmp_path / "main.js").write_text('import { Client } from "lantern-client"; console.log(Client.name);')
    assert run_command("node", "main.js", cwd=tmp_path) == "Client\n"
    assert (tmp_path / "node_modules/lantern-client/clients/typescript/dist/index.d.ts").exists()
