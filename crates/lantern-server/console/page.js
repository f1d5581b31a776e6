// Requests and DOM construction. Data enters the page only as text nodes, never as markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createTable(header, rows, emptyText) {
  if (rows.length === 0) return createElement("p", "empty", emptyText);
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell ?? "")));
  return createElement("table", "", createRow("th", header), ...rows.map((row) => createRow("td", row)));
}

export function replaceContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

/** Creates a horizontal bar with one coloured segment for each value; `total` fills it. */
export function createBar(values, total) {
  const segments = values.map((value, index) => {
    const segment = createElement("span", `series-${index}`);
    segment.style.width = `${total > 0 ? (100 * value) / total : 0}%`;
    return segment;
  });
  return createElement("div", "bar", ...segments);
}

export function formatNumber(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 2 : 0 });
}

export function formatBytes(byteCount) {
  return `${formatNumber(byteCount / 2 ** 20)} MiB`;
}

export async function fetchText(path, options) {
  // The origin leaves out any credentials in the page's URL, which fetch rejects.
  const response = await fetch(location.origin + path, options);
  const text = await response.text();
  if (response.ok) return text;
  const { code, message } = JSON.parse(text).error;
  throw new Error(`${code}: ${message}`);
}

export async function fetchJson(path, options) {
  // An integer beyond 2^53 keeps its digits.
  const preserveInteger = (_key, value, context) =>
    Number.isInteger(value) && !Number.isSafeInteger(value) && JSON.rawJSON
      ? JSON.rawJSON(context.source)
      : value;
  return JSON.parse(await fetchText(path, options), preserveInteger);
}

/** Runs `action`, and shows its error until an action succeeds. */
export async function reportErrors(action) {
  const banner = document.getElementById("error");
  try {
    await action();
    banner.hidden = true;
  } catch (error) {
    banner.textContent = error.message;
    banner.hidden = false;
  }
}
