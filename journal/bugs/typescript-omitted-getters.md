# TypeScript omitted the getters of a class, also from a permission filter

**Found** by a model tester of the clients. An instance with only getters was sent as `{}`, so as a `filter` it hid no row. `load` also omitted getters beside own properties.

**Cause.** The encoder reads own properties. [The first check](typescript-getters-and-infinite-timeouts.md) covered only the records of `load`, and guessed that a getter beside own properties is a derived value.

**Fix.** The encoder refuses every object without `toJSON` that inherits a getter. Only the keys that `load` itself reads may be getters. Evaluating getters was rejected, since it would store derived values and follow references.

**Test.** "an object with a getter beside own properties is refused wherever it is encoded" failed before the fix. A record whose only getter is its id loses nothing and is now stored, so the first test gives it a second getter.

**Cost.** A class with derived getters needs `toJSON`.
