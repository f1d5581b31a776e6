/** HTTP/1.1 connections that detect an unresponsive node. */

import http from "node:http";
import https from "node:https";
import tls from "node:tls";

const CONNECT_TIMEOUT_MS = 2000;
// A paused or partitioned node does not answer `/healthz`. Probing it while a reply is outstanding fails the request
// over to another node without limiting how long a healthy node may take.
const PROBE_INTERVAL_MS = 1000;
const PROBE_TIMEOUT_MS = 2000;
/** Further requests to a node wait for a connection. */
const MAX_CONNECTION_COUNT = 256;
/** A NAT or a firewall can forget an idle connection, and then drop its packets. */
const MAX_IDLE_MS = 10_000;
/** `setTimeout` replaces a longer delay with 1 ms. */
const MAX_TIMER_MS = 2 ** 31 - 1;

export interface Request {
  method: string;
  path: string;
  headers: Record<string, string>;
  body?: Buffer;
  /** The time from getting a connection to the head of the reply. */
  replyTimeoutMs?: number;
  /** Returns the time that is added once `replyTimeoutMs` has passed. */
  getUploadMs?: () => number;
  /** Receives the status of each probe that is answered while the reply is outstanding. */
  recordProbeStatus?: (status: number) => void;
}

export interface Reply {
  status: number;
  headers: http.IncomingHttpHeaders;
  body: string;
}

/** An attempt got no valid reply. `wasSent` is false only if no byte of the request can have left. */
export class TransportError extends Error {
  constructor(
    cause: Error,
    readonly wasSent: boolean,
  ) {
    super(cause.message || String((cause as NodeJS.ErrnoException).code), { cause });
  }
}

/** The cause of a `TransportError` when the attempt's timeout passed. */
export class TimeoutError extends Error {}

export class ConnectionPool {
  readonly #tlsOptions: https.AgentOptions;
  readonly #httpAgent: http.Agent;
  readonly #httpsAgent: https.Agent;
  readonly #probes = new Map<string, Promise<Reply | undefined>>();

  constructor(caCertificates: string | undefined) {
    const ca = caCertificates && [...tls.rootCertificates, caCertificates];
    this.#tlsOptions = ca ? { secureContext: tls.createSecureContext({ ca }) } : {};
    const options = { keepAlive: true, noDelay: true, maxSockets: MAX_CONNECTION_COUNT, timeout: MAX_IDLE_MS };
    this.#httpAgent = new http.Agent(options);
    this.#httpsAgent = new https.Agent({ ...options, ...this.#tlsOptions });
  }

  /** Makes one attempt. Rejects with a `TransportError` if it gets no reply. */
  sendRequest(url: string, request: Request, timeoutMs: number): Promise<Reply> {
    const agent = url.startsWith("https:") ? this.#httpsAgent : this.#httpAgent;
    return exchangeMessages(url, request, { agent }, Math.min(timeoutMs, MAX_TIMER_MS), () => this.#probeNode(url));
  }

  close(): void {
    this.#httpAgent.destroy();
    this.#httpsAgent.destroy();
  }

  /** Concurrent callers share one probe. It has its own connection, because all pooled ones may be blocked. */
  #probeNode(url: string): Promise<Reply | undefined> {
    let probe = this.#probes.get(url);
    if (!probe) {
      const request = { method: "GET", path: "/healthz", headers: {} };
      probe = exchangeMessages(url, request, { ...this.#tlsOptions, agent: false }, PROBE_TIMEOUT_MS)
        .catch(() => undefined)
        .finally(() => this.#probes.delete(url));
      this.#probes.set(url, probe);
    }
    return probe;
  }
}

function exchangeMessages(
  url: string,
  { method, path, headers, body, replyTimeoutMs = Infinity, getUploadMs, recordProbeStatus }: Request,
  options: https.RequestOptions,
  timeoutMs: number,
  probeNode?: () => Promise<Reply | undefined>,
): Promise<Reply> {
  return new Promise((resolve, reject) => {
    const usesTls = url.startsWith("https:");
    const request = (usesTls ? https : http).request(url + path, { ...options, method, headers });
    const timers: NodeJS.Timeout[] = [];
    let wasSent = false;
    let isSettled = false;
    let replyTimer: NodeJS.Timeout | undefined;
    const stopTimers = (): void => {
      isSettled = true;
      timers.forEach(clearTimeout);
    };
    const failAttempt = (error: Error): void => {
      if (isSettled) return;
      stopTimers();
      request.destroy();
      reject(new TransportError(error, wasSent));
    };
    const failWithMessage = (message: string): void => failAttempt(new Error(message));

    timers.push(setTimeout(() => failAttempt(new TimeoutError("the timeout has passed")), timeoutMs));
    if (probeNode) {
      const checkNode = async (): Promise<void> => {
        const probeReply = await probeNode();
        if (!probeReply) return failWithMessage("the node does not answer /healthz");
        recordProbeStatus?.(probeReply.status);
        if (!isSettled) probeTimer.refresh();
      };
      const probeTimer = setTimeout(() => void checkNode(), PROBE_INTERVAL_MS);
      timers.push(probeTimer);
    }
    request.on("socket", (socket) => {
      if (!isSettled && replyTimeoutMs < timeoutMs) {
        replyTimer = setTimeout(() => {
          const uploadMs = getUploadMs?.() ?? 0;
          if (replyTimeoutMs + uploadMs >= timeoutMs) return;
          replyTimer = setTimeout(failWithMessage, uploadMs, "the node has not replied within its own timeout");
          timers.push(replyTimer);
        }, replyTimeoutMs);
        timers.push(replyTimer);
      }
      // A connection that passes directly from one request to a queued one does not set `reusedSocket`.
      wasSent = !socket.connecting;
      if (wasSent) return;
      const connectTimer = setTimeout(failWithMessage, CONNECT_TIMEOUT_MS, "the connection timed out");
      timers.push(connectTimer);
      socket.once(usesTls ? "secureConnect" : "connect", () => {
        wasSent = true;
        clearTimeout(connectTimer);
      });
    });
    request.on("error", failAttempt);
    request.on("response", (response) => {
      clearTimeout(replyTimer);
      const chunks: Buffer[] = [];
      response.on("data", (chunk: Buffer) => chunks.push(chunk));
      response.on("error", failAttempt);
      response.on("end", () => {
        stopTimers();
        resolve({ status: response.statusCode ?? 0, headers: response.headers, body: Buffer.concat(chunks).toString() });
      });
    });
    request.end(body);
  });
}
