import { Fragment, type ReactNode } from "react";

import { formatJsonNumber, type Json } from "../api/json";
import type { HighlightRange } from "../api/types";

/** Returns the ranges to mark in `text`, which is the next string at the dotted `path` of a row. */
type Highlighter = (path: string, text: string) => HighlightRange[];

/** The `highlights` of a path refer to all its strings joined by a newline, so each string must be passed once, in order. */
export function createHighlighter(highlights: Record<string, HighlightRange[]> = {}): Highlighter {
  const fields = new Map(Object.entries(highlights).map(([path, ranges]) => [path, { ranges, offset: 0 }]));
  return (path, text) => {
    const field = fields.get(path);
    if (!field) return [];
    const [offset, length] = [field.offset, Array.from(text).length];
    field.offset += length + 1;
    return field.ranges
      .filter(([start]) => start >= offset && start < offset + length)
      .map(([start, end]) => [start - offset, end - offset]);
  };
}

/** A whole value. Strings have quotes, and each type has its own colour. */
export function JsonValue({ value }: { value: Json }): ReactNode {
  return renderField("", value, createHighlighter());
}

/** Like `JsonValue`, with the highlights of a row's field `name`. */
export function renderField(name: string, value: Json, findRanges: Highlighter): ReactNode {
  return (
    <div className="json-value">
      {typeof value === "string" ? (
        <span className="json-text">"{markRanges(value, findRanges(name, value))}"</span>
      ) : (
        renderJson(value, "", name, findRanges)
      )}
    </div>
  );
}

function markRanges(text: string, ranges: HighlightRange[], escapeText: (text: string) => string = String): ReactNode {
  if (ranges.length === 0) return escapeText(text);
  const [codePoints, bounds] = [Array.from(text), [0, ...ranges.flat()]];
  let start = 0;
  return bounds.map((_, index) => {
    // The ranges of n-grams can overlap.
    const end = Math.max(start, bounds[index + 1] ?? codePoints.length);
    const part = escapeText(codePoints.slice(start, end).join(""));
    start = end;
    return index % 2 === 0 ? part : <mark key={index}>{part}</mark>;
  });
}

function isContainer(value: Json): value is Extract<Json, object> {
  return typeof value === "object" && value !== null;
}

function escapeJsonString(text: string): string {
  return JSON.stringify(text).slice(1, -1);
}

function renderJson(value: Json, indent: string, path: string, findRanges: Highlighter): ReactNode {
  if (typeof value === "string")
    return <span className="json-string">"{markRanges(value, findRanges(path, value), escapeJsonString)}"</span>;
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
          {renderJson(item, `${indent}  `, isArray ? path : `${path}.${key}`, findRanges)}
        </Fragment>
      ))}
      {isMultiline && `\n${indent}`}
      {isArray ? "]" : "}"}
    </>
  );
}
