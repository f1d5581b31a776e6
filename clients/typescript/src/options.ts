/** Checks that the SDK ignores no argument and no property of one. A caller in JavaScript has no type checker. */

type TypeName = "bigint" | "boolean" | "function" | "null" | "number" | "object" | "string";

/** For each key of `T`, the results of `typeof` that its value may have, or `"null"`. */
export type OptionTypes<T> = Record<keyof T, readonly TypeName[]>;

/**
 * Throws unless `options` is an object that a spread copies completely. Every object of a caller passes this check
 * before the SDK copies it. Spreading a number or a boolean would give no key, and so every default.
 */
export function checkOptionsObject(options: unknown): void {
  if (Object.prototype.toString.call(options) !== "[object Object]") {
    throw new TypeError(`the options must be an object with named keys, but are ${String(options)}`);
  }
  if ("toJSON" in (options as object)) throw new TypeError("this argument has a toJSON method; pass its result");
  rejectHiddenProperties(options as object, "");
}

/** Throws if `Object.keys` omits a property of `value`. To omit a condition would match more rows or edges. */
export function rejectHiddenProperties(value: object, path: string): void {
  rejectInheritedProperties(value, path);
  for (const key of Reflect.ownKeys(value)) {
    const isEnumerable = Object.prototype.propertyIsEnumerable.call(value, key);
    if (typeof key === "symbol" && isEnumerable) throw createPropertyError(path, key, "a symbol");
    if (typeof key === "string" && !isEnumerable) throw createPropertyError(path, key, "not enumerable");
  }
}

/** Throws if `value` inherits a getter, or a value that is no method, outside `allowedNames`. An encoding would omit it. */
export function rejectInheritedProperties(value: object, path: string, allowedNames: readonly string[] = []): void {
  let prototype = Object.getPrototypeOf(value) as object | null;
  for (; prototype && prototype !== Object.prototype; prototype = Object.getPrototypeOf(prototype) as object | null) {
    for (const [name, descriptor] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
      if (name === "__proto__" || allowedNames.includes(name) || Object.hasOwn(value, name)) continue;
      if (descriptor.get) throw createPropertyError(path, name, "a getter, and not an own property");
      if ("value" in descriptor && typeof descriptor.value !== "function") throw createPropertyError(path, name, "inherited");
    }
  }
}

function createPropertyError(path: string, key: string | symbol, reason: string): TypeError {
  return new TypeError(`${path && `${path}: `}"${String(key)}" is ${reason}; pass a plain object with string keys`);
}

type MethodName<T> = { [Key in keyof T]: T[Key] extends (...values: never[]) => unknown ? Key : never }[keyof T];

/**
 * Makes each method of `prototype` fail for more arguments than `maxCounts` gives, which JavaScript would ignore.
 * The index and the array that `map` or `Array.from` passes after an element do not count.
 */
export function limitArgumentCounts<T extends object>(prototype: T, maxCounts: Record<NonNullable<MethodName<T>>, number>): void {
  for (const [name, maxCount] of Object.entries<number>(maxCounts)) {
    const method = prototype[name as keyof T] as (...values: unknown[]) => unknown;
    const isAsync = method.constructor.name === "AsyncFunction";
    function callMethod(this: T, ...values: unknown[]): unknown {
      const isArrayCallback = maxCount === 1 && typeof values[1] === "number" && (values.length === 2 || Array.isArray(values[2]));
      const count = values.findLastIndex((value) => value !== undefined) + 1;
      if (count <= maxCount || isArrayCallback) return method.apply(this, values);
      const error = new TypeError(`${name} got ${count} arguments, but takes at most ${maxCount}`);
      if (isAsync) return Promise.reject(error);
      throw error;
    }
    Object.defineProperty(prototype, name, { value: Object.defineProperty(callMethod, "name", { value: name }) });
  }
}

/** Throws unless each key of `options` is one of `names`. Spreading another could replace a positional argument. */
export function checkOptionNames(options: object, names: readonly string[]): void {
  checkOptionsObject(options);
  const key = Object.keys(options).find((name) => !names.includes(name));
  if (key !== undefined) throw new TypeError(`"${key}" is not an option of this call; its options are ${names.join(", ")}`);
}

/** Throws unless each key of `options` is in `types`, and has such a value or `undefined`. */
export function checkOptions<T extends object>(options: T, types: OptionTypes<T>): T {
  checkOptionNames(options, Object.keys(types));
  for (const [key, value] of Object.entries(options)) {
    const expectedTypes: readonly string[] = types[key as keyof T];
    if (value !== undefined && !expectedTypes.includes(value === null ? "null" : typeof value)) {
      throw new TypeError(`the option "${key}" must be of type ${expectedTypes.join(" or ")}, but is ${String(value)}`);
    }
  }
  return options;
}
