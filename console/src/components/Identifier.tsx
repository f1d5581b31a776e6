import type { ReactNode } from "react";

const INVISIBLE_CHARACTER = /([\p{Z}\p{Cc}\p{Cf}])/gu;

function getSymbol(character: string): string {
  return character === " " ? "␣" : `\\u{${character.codePointAt(0)?.toString(16)}}`;
}

/** Returns `text` with a symbol in place of each space, control or format character. */
export function revealCharacters(text: string): string {
  return text.replace(INVISIBLE_CHARACTER, getSymbol);
}

/** An id or a name. CSS draws the symbols of its invisible characters, so a copy of it is exact. */
export function Identifier({ text }: { text: string }): ReactNode {
  return (
    <span className="identifier">
      {text.split(INVISIBLE_CHARACTER).map((part, index) =>
        index % 2 === 0 ? (
          part
        ) : (
          <span key={index} data-symbol={getSymbol(part)}>
            {part}
          </span>
        ),
      )}
    </span>
  );
}
