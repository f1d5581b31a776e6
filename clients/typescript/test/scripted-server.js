import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";

export const COMMITTED = [200, { position: 5, epoch: 1, replayed: false }];
export const LOOKUP_REPLY = [200, { incarnation: 1 }];
export const DISCONNECT = null;

export function createError(status, outcome, retryable = false, details = {}) {
  return [status, { error: { code: "scripted", message: "", outcome, retryable, ...details } }];
}

/** Answers each POST with the next element of `replies`, which can be a promise. */
export async function serveReplies(context, replies, ownerUrl = "", databaseId = "first") {
  const headers = { "lantern-owner": ownerUrl, "lantern-database": databaseId };
  const [requestBodies, databaseIds] = [[], []];
  const server = createServer(async (request, response) => {
    if (request.method === "POST") databaseIds.push(request.headers["lantern-database"]);
    const reply = request.method === "GET" ? LOOKUP_REPLY : await replies[requestBodies.push(await text(request)) - 1];
    if (reply) response.writeHead(reply[0], headers).end(JSON.stringify(reply[1]));
    else request.socket.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${server.address().port}`, requestBodies, databaseIds };
}
