import javascript from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

export default [
  // The console's source has its own configuration, and its bundle is generated.
  { ignores: ["**/console", "**/dist", "**/target", ".tools", ".venv"] },
  javascript.configs.recommended,
  ...typescript.configs.strict.map((configuration) => ({ ...configuration, files: ["**/*.ts"] })),
  { files: ["**/*.ts"], rules: { "@typescript-eslint/explicit-function-return-type": ["error", { allowExpressions: true }] } },
  { languageOptions: { globals: globals.node } },
  { rules: { eqeqeq: "error", "prefer-const": "error" } },
];
