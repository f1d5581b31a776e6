/**
 * The TypeScript client of Lantern.
 *
 * A client fails over between node URLs and retries with the same request id until its timeout. It remembers the
 * highest position that it has seen for each tenant and sends it as `min_position`, so reads never go back in time.
 */

export { Client, type ClientOptions } from "./client.js";
export { decodeVector, encodeVector } from "./encoding.js";
export * from "./errors.js";
export { LoadError, type LoadEdgesOptions, type LoadOptions, type LoadProgress } from "./loading.js";
export { Tenant } from "./tenant.js";
export { generateRequestId, type PatchOptions, Transaction } from "./transaction.js";
export type * from "./types.js";
