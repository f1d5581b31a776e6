/** Checks the options that the SDK itself reads. A caller in JavaScript has no type checker. */

type TypeName = "bigint" | "boolean" | "function" | "null" | "number" | "object" | "string";

/** For each key of `T`, the results of `typeof` that its value may have, or `"null"`. */
export type OptionTypes<T> = Record<keyof T, readonly TypeName[]>;

/** Throws unless `options` is an object. Spreading a number or a boolean would give no key, and so every default. */
export function checkOptionsObject(options: unknown): void {
  if (Object.prototype.toString.call(options) !== "[object Object]") {
    throw new TypeError(`the options must be an object with named keys, but are ${String(options)}`);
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
