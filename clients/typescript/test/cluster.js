// Runs `lantern dev` on free loopback ports.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const EXECUTABLE =
  process.env.LANTERN_EXECUTABLE ?? fileURLToPath(new URL("../../../target/debug/lantern", import.meta.url));
// Long enough that only a defect, never a slow machine, fails a test.
export const timeoutMs = 120_000;

function isProcessStopped(pid) {
  const isThreadStopped = (threadId) => /^State:\s+T/m.test(readFileSync(`/proc/${pid}/task/${threadId}/status`, "utf8"));
  try {
    return readdirSync(`/proc/${pid}/task`).every(isThreadStopped);
  } catch (error) {
    // A thread has exited since the listing.
    if (["ENOENT", "ESRCH"].includes(error.code) && existsSync(`/proc/${pid}`)) return false;
    throw error;
  }
}

/** Starts a cluster. `createServeFlags` gets a temporary directory that lasts as long as the cluster. */
export async function startCluster(nodeCount = 3, createServeFlags = () => []) {
  const directory = mkdtempSync(join(tmpdir(), "lantern-"));
  const flags = ["--port=0", "--profile=none", `--nodes=${nodeCount}`, `--data-dir=${directory}`];
  const child = spawn(EXECUTABLE, ["dev", ...flags, "--", ...createServeFlags(directory)], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(child, "exit");
  await Promise.race([once(child.stdout, "data"), exit]);
  assert.equal(child.exitCode, null, "lantern dev exited before the cluster was ready");
  const { nodes } = JSON.parse(readFileSync(join(directory, "cluster.json")));
  const pausedPids = [];
  return {
    directory,
    urls: nodes.map((node) => node.url),
    signalNode(url, signal) {
      const { pid } = nodes.find((node) => node.url === url);
      if (signal === "SIGSTOP") pausedPids.push(pid);
      process.kill(pid, signal);
    },
    /** SIGSTOP is asynchronous, so a node's threads can accept a request after `signalNode` has returned. */
    async waitUntilPaused() {
      const deadline = performance.now() + timeoutMs;
      while (!pausedPids.every(isProcessStopped)) {
        assert.ok(performance.now() < deadline, `the processes ${pausedPids} did not stop within ${timeoutMs} ms`);
        await sleep(1);
      }
    },
    async stop() {
      for (const pid of pausedPids) process.kill(pid, "SIGKILL");
      child.kill();
      await exit;
      rmSync(directory, { recursive: true });
    },
  };
}
