/** HTTP/1.1 connections that detect an unresponsive node. */

import http from "node:http";
import https from "node:https";
import tls from "node:tls";

import { HEDGE_CHECK_INTERVAL_MS, HedgeSchedule, isUsableHedgeStatus, MAX_HEDGE_COUNT, PADDING_HEADERS } from "./hedging.js";
import type { ProbeResult } from "./hedging.js";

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
  /** The time for which the request asks the node to hold its reply. */
  waitMs?: number;
  isQuery?: boolean;
  /** Receives the status of each probe that is answered while the reply is outstanding. */
  recordProbeStatus?: (status: number) => void;
  /** Runs when a hedge is sent. One of the two copies then has no reply, and may take effect. */
  recordHedge?: () => void;
  /** Runs when a new connection is ready for the request. */
  recordConnection?: () => void;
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

/** What an attempt needs of its pool while it is slow. */
interface Monitor {
  createSchedule: () => HedgeSchedule;
  probeNode: () => Promise<ProbeResult | undefined>;
  sendPaddedProbe: () => Promise<ProbeResult | undefined>;
  /** Sends the request again. Returns `undefined` if too many hedges are running. */
  sendHedge: (signal: AbortSignal) => Promise<Reply> | undefined;
}

export class ConnectionPool {
  readonly #tlsOptions: https.AgentOptions;
  readonly #agents: Record<"http" | "https", http.Agent>;
  /** A long poll holds its connection, so it must not count toward the limit of the other calls. */
  readonly #longPollAgents: Record<"http" | "https", http.Agent>;
  readonly #probes = new Map<string, Promise<ProbeResult | undefined>>();
  /** By URL, when a probe last got no reply. */
  readonly #failureTimes = new Map<string, number>();
  #hedgeCount = 0;

  constructor(caCertificates: string | undefined) {
    const ca = caCertificates && [...tls.rootCertificates, caCertificates];
    this.#tlsOptions = ca ? { secureContext: tls.createSecureContext({ ca }) } : {};
    const createAgents = (maxSockets: number): Record<"http" | "https", http.Agent> => {
      const options = { keepAlive: true, noDelay: true, maxSockets, timeout: MAX_IDLE_MS };
      return { http: new http.Agent(options), https: new https.Agent({ ...options, ...this.#tlsOptions }) };
    };
    this.#agents = createAgents(MAX_CONNECTION_COUNT);
    this.#longPollAgents = createAgents(Infinity);
  }

  /** Makes one attempt. Rejects with a `TransportError` if it gets no reply. */
  sendRequest(url: string, request: Request, timeoutMs: number): Promise<Reply> {
    const agents = request.waitMs ? this.#longPollAgents : this.#agents;
    const agent = url.startsWith("https:") ? agents.https : agents.http;
    const timerMs = Math.min(timeoutMs, MAX_TIMER_MS);
    const sendHedge = (signal: AbortSignal): Promise<Reply> | undefined => {
      if (this.#hedgeCount >= MAX_HEDGE_COUNT) return undefined;
      this.#hedgeCount++;
      request.recordHedge?.();
      const options = { ...this.#tlsOptions, agent: false, signal };
      return exchangeMessages(url, request, options, timerMs).finally(() => this.#hedgeCount--);
    };
    return exchangeMessages(url, request, { agent }, timerMs, {
      createSchedule: () =>
        new HedgeSchedule(request.body?.length ?? 0, request.waitMs ?? 0, request.isQuery ?? false, this.#failureTimes.get(url)),
      probeNode: () => this.#probeNode(url),
      sendPaddedProbe: () => this.#sendProbe(url, PADDING_HEADERS),
      sendHedge,
    });
  }

  close(): void {
    for (const agent of [this.#agents, this.#longPollAgents].flatMap(Object.values<http.Agent>)) agent.destroy();
  }

  /** Concurrent callers share one probe. It has its own connection, because all pooled ones may be blocked. */
  #probeNode(url: string): Promise<ProbeResult | undefined> {
    let probe = this.#probes.get(url);
    if (!probe) {
      probe = this.#sendProbe(url, {}).then((result) => {
        this.#probes.delete(url);
        if (!result) this.#failureTimes.set(url, performance.now());
        return result;
      });
      this.#probes.set(url, probe);
    }
    return probe;
  }

  /** The duration excludes the handshakes, which take further round trips. */
  #sendProbe(url: string, headers: Record<string, string>): Promise<ProbeResult | undefined> {
    let startTime = performance.now();
    const request = { method: "GET", path: "/healthz", headers, recordConnection: () => (startTime = performance.now()) };
    return exchangeMessages(url, request, { ...this.#tlsOptions, agent: false }, PROBE_TIMEOUT_MS)
      .then(({ status }) => ({ status, durationMs: performance.now() - startTime }))
      .catch(() => undefined);
  }
}

function exchangeMessages(
  url: string,
  { method, path, headers, body, recordProbeStatus, recordConnection }: Request,
  options: https.RequestOptions,
  timeoutMs: number,
  monitor?: Monitor,
): Promise<Reply> {
  return new Promise((resolve, reject) => {
    const usesTls = url.startsWith("https:");
    const request = (usesTls ? https : http).request(url + path, { ...options, method, headers });
    const timers: NodeJS.Timeout[] = [];
    let wasSent = false;
    let isSettled = false;
    let hedgeSchedule: HedgeSchedule | undefined;
    let hedgeController: AbortController | undefined;
    const stopTimers = (): void => {
      isSettled = true;
      timers.forEach(clearTimeout);
      hedgeController?.abort();
    };
    const failAttempt = (error: Error): void => {
      if (isSettled) return;
      stopTimers();
      request.destroy();
      reject(new TransportError(error, wasSent));
    };
    const failWithMessage = (message: string): void => failAttempt(new Error(message));

    timers.push(setTimeout(() => failAttempt(new TimeoutError("the timeout has passed")), timeoutMs));
    if (monitor) {
      const acceptHedgeReply = (reply: Reply): void => {
        if (isSettled || !isUsableHedgeStatus(reply.status)) return;
        stopTimers();
        request.destroy();
        resolve(reply);
      };
      let hedgeTimer: NodeJS.Timeout | undefined;
      const checkSchedule = async (): Promise<void> => {
        if (wasSent && hedgeSchedule?.needsPaddedProbe()) hedgeSchedule.recordPaddedProbe(await monitor.sendPaddedProbe());
        if (isSettled) return;
        hedgeTimer?.refresh();
        if (!wasSent || !hedgeSchedule?.isDue()) return;
        hedgeController?.abort();
        hedgeController = new AbortController();
        const hedge = monitor.sendHedge(hedgeController.signal);
        if (hedge) hedgeSchedule.recordHedge();
        hedge?.then(acceptHedgeReply, () => undefined);
      };
      const checkNode = async (): Promise<void> => {
        if (!hedgeTimer) timers.push((hedgeTimer = setTimeout(() => void checkSchedule(), HEDGE_CHECK_INTERVAL_MS)));
        const probe = await monitor.probeNode();
        if (!probe) return failWithMessage("the node does not answer /healthz");
        recordProbeStatus?.(probe.status);
        hedgeSchedule?.recordProbe(probe.durationMs);
        if (!isSettled) probeTimer.refresh();
      };
      const probeTimer = setTimeout(() => void checkNode(), PROBE_INTERVAL_MS);
      timers.push(probeTimer);
    }
    request.on("socket", (socket) => {
      hedgeSchedule = monitor?.createSchedule();
      // A connection that passes directly from one request to a queued one does not set `reusedSocket`.
      wasSent = !socket.connecting;
      if (wasSent) return;
      const connectTimer = setTimeout(failWithMessage, CONNECT_TIMEOUT_MS, "the connection timed out");
      timers.push(connectTimer);
      socket.once(usesTls ? "secureConnect" : "connect", () => {
        wasSent = true;
        clearTimeout(connectTimer);
        recordConnection?.();
      });
    });
    request.on("error", failAttempt);
    request.on("response", (response) => {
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
