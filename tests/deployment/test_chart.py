"""The Dockerfile and the Helm chart. No container engine takes part: pods run as local processes."""

import contextlib
import json
import re
import socket
import ssl
import subprocess
import urllib.request

import pytest
import yaml

from lantern_client import Client
from local_cluster import EXECUTABLE, REPOSITORY, TIMEOUT_SECONDS, create_credentials
from programs import find_program, run_program

CHART = REPOSITORY / "deploy/helm/lantern"
MINIMAL_VALUES = {"bucket": "s3://lantern/chart", "auth": {"enabled": False}, "cache": {"persistent": False}}
FULL_VALUES = {
    "bucket": "s3://lantern/chart",
    "tls": {"secretName": "lantern-tls", "caKey": "tls.crt"},
    "serviceAccount": {"annotations": {"eks.amazonaws.com/role-arn": "arn:aws:iam::1:role/lantern"}},
    "metrics": {"podMonitor": True, "prometheusRule": True, "dashboard": True, "labels": {"release": "monitoring"}},
    "backup": {"bucket": "s3://lantern/backup", "region": "eu-west-1", "credentialsSecretName": "backup-keys"},
}
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "lantern", "AWS_SECRET_ACCESS_KEY": "lantern-secret"}


def render_chart(values):
    """Returns the objects by kind."""
    output = run_program("helm", "template", "db", CHART, "--values=-", input=yaml.dump(values))
    return {document["kind"]: document for document in yaml.safe_load_all(output) if document}


@contextlib.contextmanager
def start_server(arguments, environment):
    """Runs `lantern`, and yields the URL that it listens on."""
    with subprocess.Popen([EXECUTABLE, *arguments], env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            line = process.stdout.readline()
            assert line, f"lantern {arguments} exited before it listened"
            yield line.split()[-1]
        finally:
            process.kill()


def start_simulator():
    return start_server(["s3sim", "--listen=127.0.0.1:0", "--in-memory", "--profile=none"], {})


def create_environment(container, pod_name):
    return {variable["name"]: variable.get("value", pod_name) for variable in container["env"]} | CREDENTIALS


def start_pod(pod, name, directory):
    """Runs the container's arguments with its volumes under `directory` and its DNS name on loopback."""
    (container,) = pod["containers"]
    secrets = {volume["name"]: volume["secret"]["secretName"] for volume in pod["volumes"] if "secret" in volume}
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
    hosts = r"\[::\]|\$\(POD_NAME\)\.db-lantern-nodes\.default\.svc\.cluster\.local"
    arguments = re.sub(f"({hosts}):{container['ports'][0]['containerPort']}", address, "\n".join(container["args"]))
    for mount in container["volumeMounts"]:
        arguments = arguments.replace(mount["mountPath"], str(directory / secrets.get(mount["name"], name)))
    return start_server(arguments.splitlines(), create_environment(container, name))


def create_certificate(directory):
    arguments = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=lantern -keyout tls.key"
    arguments += " -out tls.crt -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    directory.mkdir()
    run_program("openssl", *arguments.split(), cwd=directory)
    return ssl.create_default_context(cafile=directory / "tls.crt")


def test_dockerfile_and_chart_pass_their_linters():
    run_program("hadolint", REPOSITORY / "Dockerfile")
    for values in [MINIMAL_VALUES, FULL_VALUES]:
        run_program("helm", "lint", "--strict", CHART, "--values=-", input=yaml.dump(values))


def test_nodes_and_backups_mount_a_private_authority():
    volume = {"name": "authority", "configMap": {"name": "store-authority"}}
    mount = {"name": "authority", "mountPath": "/etc/lantern/store"}
    variable = {"name": "AWS_CA_BUNDLE", "value": "/etc/lantern/store/ca.crt"}
    objects = render_chart(
        FULL_VALUES | {"extraVolumes": [volume], "extraVolumeMounts": [mount], "extraEnv": [variable]}
    )
    for workload in objects["StatefulSet"], objects["CronJob"]["spec"]["jobTemplate"]:
        pod = workload["spec"]["template"]["spec"]
        (container,) = pod["containers"]
        assert volume in pod["volumes"]
        assert mount in container["volumeMounts"]
        assert variable in container["env"]


def test_rendered_objects_refer_to_each_other():
    objects = render_chart(FULL_VALUES)
    template = objects["StatefulSet"]["spec"]["template"]
    backup_labels = objects["CronJob"]["spec"]["jobTemplate"]["spec"]["template"]["metadata"]["labels"]
    for kind in ["StatefulSet", "PodDisruptionBudget", "PodMonitor", "Service"]:
        selector = objects[kind]["spec"]["selector"]
        assert selector.get("matchLabels", selector).items() <= template["metadata"]["labels"].items()
        assert not selector.get("matchLabels", selector).items() <= backup_labels.items()
    constraints = template["spec"]["topologySpreadConstraints"]
    assert {constraint["topologyKey"]: constraint["labelSelector"] for constraint in constraints} == dict.fromkeys(
        ["topology.kubernetes.io/zone", "kubernetes.io/hostname"], objects["StatefulSet"]["spec"]["selector"]
    )
    variables = {variable["name"]: variable for variable in template["spec"]["containers"][0]["env"]}
    zone_source = variables["LANTERN_ZONE"]["valueFrom"]["fieldRef"]["fieldPath"]
    assert zone_source in [f"metadata.labels['{constraint['topologyKey']}']" for constraint in constraints]
    assert objects["Service"]["metadata"]["name"] == objects["StatefulSet"]["spec"]["serviceName"]
    assert objects["ServiceAccount"]["metadata"]["name"] == template["spec"]["serviceAccountName"]
    assert objects["ServiceAccount"]["metadata"]["annotations"] == FULL_VALUES["serviceAccount"]["annotations"]
    assert objects["PrometheusRule"]["spec"] == yaml.safe_load((REPOSITORY / "deploy/alerts.yml").read_text())
    assert objects["ConfigMap"]["data"]["lantern.json"] == (REPOSITORY / "deploy/dashboard.json").read_text()


@pytest.mark.parametrize("values", [MINIMAL_VALUES, FULL_VALUES], ids=["minimal", "full"])
def test_rolling_update_waits_until_every_pod_is_available(values):
    specification = render_chart(values)["StatefulSet"]["spec"]
    assert (specification["podManagementPolicy"], specification["minReadySeconds"]) == ("OrderedReady", 30)


def test_first_pod_becomes_ready_alone_after_all_pods_were_killed(tmp_path):
    """Kubernetes creates the second pod only after that."""
    with start_simulator() as endpoint:
        pod = render_chart(MINIMAL_VALUES | {"endpoint": endpoint})["StatefulSet"]["spec"]["template"]["spec"]
        with contextlib.ExitStack() as processes:
            for index in range(3):
                processes.enter_context(start_pod(pod, f"db-{index}", tmp_path))
        with start_pod(pod, "db-0", tmp_path) as url:
            command = ["--fail", "--silent", "--retry", TIMEOUT_SECONDS, "--retry-delay", 1, f"{url}/readyz"]
            assert json.loads(run_program("curl", *command)) == {"status": "ok"}


@pytest.mark.parametrize("values", [MINIMAL_VALUES, FULL_VALUES], ids=["minimal", "full"])
def test_nodes_with_the_rendered_arguments_form_a_cluster(values, tmp_path):
    (tmp_path / "lantern-auth").mkdir()
    _, token = create_credentials(tmp_path / "lantern-auth")
    context = create_certificate(tmp_path / "lantern-tls")

    def call_route(method, url, body=None):
        request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"}, method=method)
        with urllib.request.urlopen(request, context=context, timeout=TIMEOUT_SECONDS) as reply:
            return json.load(reply)

    with contextlib.ExitStack() as processes:
        objects = render_chart(values | {"endpoint": processes.enter_context(start_simulator())})
        pod = objects["StatefulSet"]["spec"]["template"]["spec"]
        urls = [processes.enter_context(start_pod(pod, f"db-{index}", tmp_path)) for index in range(2)]
        for probe in ["startupProbe", "livenessProbe", "readinessProbe"]:
            request = pod["containers"][0][probe]["httpGet"]
            assert urls[0].startswith(f"{request['scheme'].lower()}://")
            assert call_route("GET", urls[0] + request["path"]) == {"status": "ok"}

        call_route("PUT", f"{urls[0]}/v1/tenants/t")
        for url in urls:
            commit = {"request_id": url, "operations": [{"op": "upsert", "id": url, "fields": {}}]}
            call_route("POST", f"{url}/v1/tenants/t/commit", json.dumps(commit).encode())
        assert [call_route("GET", f"{url}/v1/tenants/t")["row_count"] for url in urls] == [2, 2]


@pytest.mark.parametrize(
    "setting", ["replicas=5", "tls.secret=a", "retention=7", "cache.volumeSize=100GiB", "backup.bucket=b", "cores=0"]
)
def test_schema_names_an_invalid_value(setting):
    command = [find_program("helm"), "template", CHART, "--set", f"bucket=s3://lantern/chart,{setting}"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and re.split("[.=]", setting)[-2] in result.stderr


def test_job_with_the_rendered_arguments_backs_up_to_another_store(tmp_path):
    with start_simulator() as endpoint, start_simulator() as backup_endpoint:
        backup_values = FULL_VALUES["backup"] | {"endpoint": backup_endpoint}
        objects = render_chart(MINIMAL_VALUES | {"endpoint": endpoint, "backup": backup_values})
        pod = objects["StatefulSet"]["spec"]["template"]["spec"]
        with start_pod(pod, "db-0", tmp_path) as url, Client(url, timeout=TIMEOUT_SECONDS) as client:
            client.get_tenant("t").put_schema()
        (container,) = objects["CronJob"]["spec"]["jobTemplate"]["spec"]["template"]["spec"]["containers"]
        assert container["envFrom"] == [{"prefix": "LANTERN_BACKUP_", "secretRef": {"name": "backup-keys"}}]
        environment = create_environment(container, "backup")
        subprocess.check_call([EXECUTABLE, *container["args"], "--listing-lag=0"], env=environment)
        location = ["--bucket", backup_values["bucket"], "--endpoint", backup_endpoint]
        subprocess.check_call([EXECUTABLE, "verify", *location, "--tenant=t"], env=environment)
