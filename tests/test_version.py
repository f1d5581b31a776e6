"""Everything that is released has one version."""

import json
import re
import tomllib

from local_cluster import REPOSITORY, run_lantern


def read_file(path):
    return (REPOSITORY / path).read_text()


def test_all_packages_have_the_version_of_the_workspace():
    expected = tomllib.loads(read_file("Cargo.toml"))["workspace"]["package"]["version"]
    locked_packages = json.loads(read_file("package-lock.json"))["packages"]
    chart = read_file("deploy/helm/lantern/Chart.yaml")
    versions = {
        "lantern --version": run_lantern("--version").split()[-1],
        "Python": tomllib.loads(read_file("clients/python/pyproject.toml"))["project"]["version"],
        "TypeScript": json.loads(read_file("clients/typescript/package.json"))["version"],
        "TypeScript in package-lock.json": locked_packages["clients/typescript"]["version"],
        "package.json": json.loads(read_file("package.json"))["version"],
        "package-lock.json": locked_packages[""]["version"],
        "chart": re.search(r"^version: (.*)", chart, re.MULTILINE)[1],
        "chart's image": re.search(r"^appVersion: (.*)", chart, re.MULTILINE)[1],
        "manual's image": re.search(r"REGISTRY/lantern:(\S+)", read_file("docs/kubernetes.md"))[1],
    }
    assert versions == dict.fromkeys(versions, expected)
