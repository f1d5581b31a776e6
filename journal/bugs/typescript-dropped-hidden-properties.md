# The TypeScript SDK dropped a filter that was a getter

**Found by** a model tester who had not written the code.

**Symptom.** With `class Permission { get filter() {…} }` as its options, a query returned another user's row. `deleteEdges` with a getter `label` deleted the edges of every label.
Inherited properties, symbol keys in a filter, and surplus arguments as in `deleteEdges({source}, {label})` were dropped too.

**Cause.** Only the JSON encoder rejected getters, and most calls had copied their arguments with a spread before it ran. Nothing counted arguments, except in `commit`.

**Fix.** `options.ts` has one check for the properties that `Object.keys` omits. It runs before each copy of a caller's object, and in the encoder. Stored values may keep symbol keys and non-enumerable
properties, in which libraries hold their state. Each class has a table of its methods' argument counts, and the compiler rejects a table that lacks a method.

**Test.** All seven tests of `arguments.test.js` failed before the fix.

**Cost.** Options with a getter are rejected also where the SDK had read it, as in the constructor of `Client`.
