"""Backs up the database to a second store under load, restores each backup into a new prefix, and reads it."""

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


class BackupClient:
    def __init__(self, client: Workload, backup_cluster: Cluster, is_full: bool) -> None:
        """`client` generates the queries. Without `is_full`, only the long-lived tenants are backed up."""
        self.client, self.cluster, self.recorder = client, client.state.cluster, client.state.recorder
        self.tenants = self.recorder.record.tenants + self.recorder.record.sparse_tenants
        self.tenant_flags = [] if is_full else [f"--tenant={tenant}" for tenant in self.tenants]
        self.backup_cluster = backup_cluster
        self.backup_uri = "/".join([*backup_cluster.bucket["uri"].split("/")[:3], "backup"])

    def run_command(self, backup: Backup, arguments: list[str]) -> bool:
        command = [self.cluster.executable, *arguments, *self.tenant_flags]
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
            ["backup", *source_flags, "--to", self.backup_uri, "--to-endpoint", backup_url],
            ["verify", "--bucket", self.backup_uri, "--endpoint", backup_url],
            ["restore", "--from", self.backup_uri, "--bucket", self.backup_uri + suffix, "--endpoint", backup_url],
        ]
        if all(self.run_command(backup, arguments) for arguments in commands):
            self.read_restored_database(backup, suffix)
        self.recorder.record.backups.append(backup)

    def read_restored_database(self, backup: Backup, suffix: str) -> None:
        cluster = copy.copy(self.backup_cluster)
        cluster.nodes, cluster.bucket = [], cluster.bucket | {"uri": self.backup_uri + suffix}
        cluster.directory /= f"node{suffix}"
        cluster.directory.mkdir()
        cluster.nodes.append(cluster.start_node(0, "127.0.0.1:0"))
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
