"""Backs up the database to a second store under load, restores each backup into a new prefix, and reads it."""

import contextlib
import copy
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from .client import LONG_TIMEOUT, SharedState
from .cluster import Cluster, Recorder
from .record import Backup, Record
from .workload import Workload

# The subdirectory with the second store and the restored databases' caches, which erasure does not cover.
BACKUP_DIRECTORY = "backup"
COMMAND_TIMEOUT = 600
LOOKUP_COUNT = 10
# The second store's own database has this name at a higher position, so positions cannot tell the databases apart.
UNCHANGED_TENANT = "unchanged"


class BackupClient:
    def __init__(self, client: Workload, backup_cluster: Cluster, is_full: bool) -> None:
        """`client` generates the queries. Without `is_full`, only the long-lived tenants are backed up."""
        self.client, self.cluster, self.recorder = client, client.state.cluster, client.state.recorder
        client.create_tenant(UNCHANGED_TENANT)
        self.recorder.record.sparse_tenants.append(UNCHANGED_TENANT)
        self.tenants = self.recorder.record.tenants + self.recorder.record.sparse_tenants
        self.backup_cluster, self.is_full = backup_cluster, is_full
        self.backup_uri = "/".join([*backup_cluster.bucket["uri"].split("/")[:3], "backup"])
        foreign_client = Workload(SharedState(backup_cluster, Recorder(Record())), "foreign", LONG_TIMEOUT)
        foreign_client.create_tenant(UNCHANGED_TENANT)
        for _ in range(3):
            foreign_client.send_probe(UNCHANGED_TENANT)

    def run_command(self, backup: Backup, arguments: list[str], tenants: list[str] | None = None) -> bool:
        tenant_flags = [] if self.is_full else [f"--tenant={tenant}" for tenant in tenants or self.tenants]
        command = [self.cluster.executable, *arguments, *tenant_flags]
        environment = self.cluster.build_environment(self.cluster.get_access_key("backup"))
        result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=COMMAND_TIMEOUT)
        if result.returncode:
            backup.error = f"{arguments[0]} exited with {result.returncode}: {(result.stdout + result.stderr)[-500:]}"
        backup.end_time = self.recorder.get_time()
        return not result.returncode

    def run_backup(self) -> None:
        backup = Backup(self.recorder.get_time())
        suffix = f"-restored-{len(self.recorder.record.backups)}"
        source_flags = ["--bucket", self.cluster.bucket["uri"], "--endpoint", self.cluster.bucket["url"]]
        backup_url = self.backup_cluster.bucket["url"]
        commands = [
            ["verify", "--bucket", self.backup_uri, "--endpoint", backup_url],
            ["restore", "--from", self.backup_uri, "--bucket", self.backup_uri + suffix, "--endpoint", backup_url],
        ]
        if self.run_command(backup, ["backup", *source_flags, "--to", self.backup_uri, "--to-endpoint", backup_url]):
            self.attempt_foreign_writes(suffix)
            if all(self.run_command(backup, arguments) for arguments in commands):
                self.read_restored_database(backup, suffix)
        self.recorder.record.backups.append(backup)

    def attempt_foreign_writes(self, suffix: str) -> None:
        """Backs up another database to the backup's prefix, and starts a node on it."""
        bucket, result = self.backup_cluster.bucket, Backup(0)
        arguments = ["backup", "--bucket", bucket["uri"], "--endpoint", bucket["url"], "--to", self.backup_uri]
        self.run_command(result, arguments, [UNCHANGED_TENANT])
        outcome, _, message = (result.error or "successful").partition(":")
        subject = f"another database's backup (output: {message.strip()!r})"
        self.client.record_observation("backup-owner", subject, outcome, ["backup exited with 1"])
        outcome = "refused"
        with contextlib.suppress(ChildProcessError):
            cluster = self.start_cluster(self.backup_uri, f"foreign{suffix}")
            cluster.kill_nodes(cluster.nodes)
            outcome = "successful"
        self.client.record_observation("backup-owner", "the start of a node on the backup", outcome, ["refused"])

    def start_cluster(self, bucket_uri: str, directory_name: str) -> Cluster:
        """Starts one node on `bucket_uri` in the second store."""
        cluster = copy.copy(self.backup_cluster)
        cluster.nodes, cluster.bucket = [], cluster.bucket | {"uri": bucket_uri}
        cluster.directory /= directory_name
        cluster.directory.mkdir()
        cluster.nodes.append(cluster.start_node(0))
        return cluster

    def read_restored_database(self, backup: Backup, suffix: str) -> None:
        cluster = self.start_cluster(self.backup_uri + suffix, f"node{suffix}")
        reader = Workload(SharedState(cluster, Recorder(Record(exchanges=backup.exchanges))), suffix, LONG_TIMEOUT)
        try:
            with ThreadPoolExecutor(12) as executor:
                list(executor.map(lambda tenant: self.read_restored_tenant(reader, tenant), self.tenants))
        finally:
            cluster.kill_nodes(cluster.nodes)
        shutil.rmtree(cluster.nodes[0].cache_directory)

    def read_restored_tenant(self, reader: Workload, tenant: str) -> None:
        """Reads all four models, and looks up request ids from before and after the backup."""
        reader.send_until_answered(tenant, "POST", "/query", {"queries": self.client.generate_query(tenant)["queries"]})
        commits = [e for e in self.recorder.record.exchanges if e.tenant == tenant and e.reply.get("replayed") is False]
        for commit in reader.random.sample(commits, min(len(commits), LOOKUP_COUNT)):
            reader.send_until_answered(tenant, "GET", f"/requests/{commit.request['request_id']}")
