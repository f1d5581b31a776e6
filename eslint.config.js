import javascript from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

const CONSOLE_FILES = ["crates/lantern-server/console/*.js"];

export default [
  { ignores: ["**/dist", "**/target", ".tools", ".venv"] },
  javascript.configs.recommended,
  ...typescript.configs.strict.map((configuration) => ({ ...configuration, files: ["**/*.ts"] })),
  { files: ["**/*.ts"], rules: { "@typescript-eslint/explicit-function-return-type": ["error", { allowExpressions: true }] } },
  { ignores: CONSOLE_FILES, languageOptions: { globals: globals.node } },
  { files: CONSOLE_FILES, languageOptions: { globals: globals.browser } },
  { rules: { eqeqeq: "error", "prefer-const": "error" } },
];
