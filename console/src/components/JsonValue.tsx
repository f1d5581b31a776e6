import { Fragment, type ReactNode } from "react";

import { formatJsonNumber, type Json } from "../api/json";
import type { HighlightRange } from "../api/types";

/** A whole value. Strings have quotes, and each type has its own colour. */
export function JsonValue({ value, highlights = [] }: { value: Json; highlights?: HighlightRange[] }): ReactNode {
  return (
    <div className="json-value">
      {typeof value === "string" ? (
        <span className="json-text">"{markRanges(value, highlights)}"</span>
      ) : (
        renderJson(value, "")
      )}
    </div>
  );
}

function markRanges(text: string, ranges: HighlightRange[]): ReactNode {
  if (ranges.length === 0) return text;
  const [codePoints, bounds] = [Array.from(text), [0, ...ranges.flat()]];
  let start = 0;
  return bounds.map((_, index) => {
    // The ranges of n-grams can overlap.
    const end = Math.max(start, bounds[index + 1] ?? codePoints.length);
    const part = codePoints.slice(start, end).join("");
    start = end;
    return index % 2 === 0 ? part : <mark key={index}>{part}</mark>;
  });
}

function isContainer(value: Json): value is Extract<Json, object> {
  return typeof value === "object" && value !== null;
}

function renderJson(value: Json, indent: string): ReactNode {
  if (typeof value === "string") return <span className="json-string">{JSON.stringify(value)}</span>;
  if (typeof value === "number" || typeof value === "bigint")
    return <span className="json-number">{formatJsonNumber(value)}</span>;
  if (!isContainer(value)) return <span className="json-keyword">{String(value)}</span>;
  const isArray = Array.isArray(value);
  const isMultiline = Object.values(value).some(isContainer);
  return (
    <>
      {isArray ? "[" : "{"}
      {Object.entries(value).map(([key, item], index) => (
        <Fragment key={key}>
          {index > 0 && ", "}
          {isMultiline && `\n${indent}  `}
          {!isArray && `${JSON.stringify(key)}: `}
          {renderJson(item, `${indent}  `)}
        </Fragment>
      ))}
      {isMultiline && `\n${indent}`}
      {isArray ? "]" : "}"}
    </>
  );
}
