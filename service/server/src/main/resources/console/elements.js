// Builds the page from nodes and text alone, so no value is ever read as markup.

export function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

export function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}

export const time = (millis) => new Date(millis).toLocaleTimeString("en-GB");
export const find = (selector) => document.querySelector(selector);
export const show = (selector, ...nodes) => find(selector)?.replaceChildren(...nodes);
export const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
export const note = (text) => element("p", { className: "quiet" }, text);
export const count = (value) => Math.round(value).toLocaleString("en-US");
export const money = (value) =>
  value > 0 && value < 0.001 ? Number(value).toLocaleString("en-US", { maximumSignificantDigits: 2 }) : Number(value).toFixed(value > 0 && value < 1 ? 4 : 2);
export const megabytes = (bytes) => `${count(bytes / 2 ** 20)} MB`;

export const records = ({ columns, rows }) => rows.map((row) => Object.fromEntries(columns.map((name, i) => [name, row[i]])));
export const number = (title, name, format = count) => [title, (row) => format(row[name] ?? 0), "number"];
export const label = (title, name) => [title, (row) => element("span", { className: "label" }, row[name] ?? "")];
export const usageColumns = [number("Calls", "calls"), number("Tokens in", "input_tokens"), number("Tokens out", "output_tokens"), number("Cost", "cost", money)];

/** A column for the rows that a proxy answered, if it answered any. */
export const proxyColumn = (rows) => (rows.some((row) => row.proxy_answers > 0) ? [number("By proxy", "proxy_answers")] : []);

export function duration(seconds) {
  if (seconds < 90) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** Each column is [title, row => text or node, class name]. */
export function table(rows, columns, whenEmpty) {
  if (rows.length === 0) return note(whenEmpty);
  const line = (tag, content) =>
    element("tr", {}, ...columns.map((column) => element(tag, { className: tag === "th" && column[2] === "sql" ? "" : (column[2] ?? "") }, content(column))));
  return element("table", {}, line("th", ([title]) => title), ...rows.map((row) => line("td", ([, cell]) => cell(row) ?? "")));
}
