/**
 * Detects a source that reads a `readline` interface after that has discarded lines.
 *
 * An interface emits lines from its creation, with or without a listener, and a generator hides it from `load`. So
 * `emit` of all interfaces is observed while a source is guarded. No event is changed, delayed or buffered.
 */

import { AsyncLocalStorage } from "node:async_hooks";
import type { EventEmitter } from "node:events";
import { Interface } from "node:readline";

/** In the code that produces a guarded source's next record, the function that fails that source. */
const recordContext = new AsyncLocalStorage<(error: Error) => void>();
/** `recordContext` slows all promises down, so it is unused until some interface has discarded a line. */
let hasDiscardedLine = false;
let guardCount = 0;
let stopObserving: (() => void) | undefined;

function rejectLateListener(event: string | symbol): void {
  if (event !== "line") return;
  const cause = "`edges` reads a readline interface that has discarded lines, because `edges` starts after the last row";
  recordContext.getStore()?.(new TypeError(`${cause}; create the interface inside the generator`));
}

/** Returns the function that restores `emit`. */
function observeInterfaces(): () => void {
  // `node:readline`, `node:readline/promises` and `FileHandle.readLines` share this prototype.
  const prototype = Object.getPrototypeOf(Interface.prototype) as { emit: EventEmitter["emit"] };
  const [emit, isInherited] = [prototype.emit, !Object.hasOwn(prototype, "emit")];
  function emitObservedEvent(this: EventEmitter, event: string | symbol, ...values: unknown[]): boolean {
    const hasListener = emit.call(this, event, ...values);
    if (event === "line" && !hasListener) {
      hasDiscardedLine = true;
      if (this.listenerCount("newListener", rejectLateListener) === 0) this.on("newListener", rejectLateListener);
    }
    return hasListener;
  }
  prototype.emit = emitObservedEvent;
  return () => {
    // Another library's wrapper must stay.
    if (prototype.emit !== emitObservedEvent) return;
    if (isInherited) Reflect.deleteProperty(prototype, "emit");
    else prototype.emit = emit;
  };
}

function guardSource<T>(source: AsyncIterable<T>): AsyncIterable<T> {
  const iterator = (async function* () {
    yield* source;
  })();
  let failure: Error | undefined;
  let rejectRecord: ((error: Error) => void) | undefined;
  // A stream reads ahead, so this can run in the context of a record that has already been returned.
  const failSource = (error: Error): void => {
    failure = error;
    rejectRecord?.(error);
    // The iteration of a closed interface never ends, so this is not awaited.
    iterator.return().catch(() => undefined);
  };
  const readRecord = (): Promise<IteratorResult<T>> =>
    new Promise((resolve, reject) => {
      if (failure) throw failure;
      rejectRecord = reject;
      (hasDiscardedLine ? recordContext.run(failSource, () => iterator.next()) : iterator.next()).then(resolve, reject);
    });
  return { [Symbol.asyncIterator]: () => ({ next: readRecord, return: () => iterator.return() }) };
}

/** @internal Passes `load` a source that fails where `edges` starts to read an interface that has discarded lines. */
export async function guardEdges<T, Result>(
  edges: Iterable<T> | AsyncIterable<T>,
  load: (edges: Iterable<T> | AsyncIterable<T>) => Promise<Result>,
): Promise<Result> {
  if (!(Symbol.asyncIterator in edges)) return load(edges);
  if (guardCount++ === 0) stopObserving = observeInterfaces();
  try {
    return await load(guardSource(edges));
  } finally {
    if (--guardCount === 0) {
      stopObserving?.();
      recordContext.disable();
      hasDiscardedLine = false;
    }
  }
}
