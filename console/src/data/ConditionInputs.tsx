import { Autocomplete, CloseButton, Group, NativeSelect, TextInput } from "@mantine/core";
import { useQuery } from "@tanstack/react-query";
import type { ReactNode } from "react";

import { runQueries } from "../api/http";
import type { Json } from "../api/json";
import { hasOperand, OPERATOR_LABELS, VALUE_TYPES, type Condition } from "./search";

const SAMPLE_ROW_COUNT = 20;
const OPERATOR_OPTIONS = Object.entries(OPERATOR_LABELS).map(([value, label]) => ({ value, label }));

export const SUGGESTION_PROPS = { limit: 15, withScrollArea: false };

/** Most fields are undeclared, so the suggested paths come from a sample of rows. */
export function useFieldPaths(tenant: string): string[] {
  const { data } = useQuery({
    queryKey: ["tenant", tenant, "sample"],
    queryFn: ({ signal }) => runQueries(tenant, [{ type: "scan", limit: SAMPLE_ROW_COUNT }], signal),
  });
  const rows = data?.results[0]?.rows ?? [];
  return [...new Set(["$id", ...rows.flatMap((row) => listFieldPaths([], row.fields)), "$version"])];
}

function listFieldPaths(path: string[], value: Json): string[] {
  if (Array.isArray(value)) return listFieldPaths(path, value[0] ?? null);
  if (typeof value !== "object" || value === null) return [path.join(".")];
  return Object.entries(value).flatMap(([key, item]) => listFieldPaths([...path, key], item));
}

interface ConditionInputsProps {
  condition: Condition;
  fieldPaths: string[];
  onChange: (condition: Condition) => void;
  onRemove: () => void;
}

export function ConditionInputs({ condition, fieldPaths, onChange, onRemove }: ConditionInputsProps): ReactNode {
  return (
    <Group gap="xs">
      <Autocomplete
        {...SUGGESTION_PROPS}
        aria-label="Filter field"
        placeholder="Field, or $id"
        required
        data={fieldPaths}
        value={condition.field}
        onChange={(field) => onChange({ ...condition, field })}
      />
      <NativeSelect
        aria-label="Operator"
        data={OPERATOR_OPTIONS}
        value={condition.operator}
        onChange={(event) => onChange({ ...condition, operator: event.target.value })}
      />
      {hasOperand(condition) && (
        <>
          <TextInput
            aria-label="Filter value"
            placeholder={condition.type === "JSON" ? "true, null or any JSON" : "Value"}
            flex="1 1 160px"
            value={condition.value}
            onChange={(event) => onChange({ ...condition, value: event.target.value })}
          />
          <NativeSelect
            aria-label="Value type"
            data={VALUE_TYPES}
            value={condition.type}
            onChange={(event) => onChange({ ...condition, type: event.target.value })}
          />
        </>
      )}
      <CloseButton aria-label="Remove the filter" onClick={onRemove} />
    </Group>
  );
}
