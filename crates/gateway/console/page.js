// Making elements, and putting figures into words. Text is never parsed as HTML.

export const $ = (id) => document.getElementById(id);

/** `make("p.quiet", "text")`. Children that are false or null are left out. */
export function make(kind, ...children) {
  const [tag, ...classes] = kind.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat().filter(Boolean));
  return element;
}

/** Leaves the page alone if nothing has changed, so that scrolling and selecting survive. */
export function show(id, ...children) {
  const fresh = make("div", ...children);
  if (fresh.innerHTML !== $(id).innerHTML) $(id).replaceChildren(...fresh.childNodes);
}

export const row = (cell, texts) => make("tr", texts.map((text) => make(cell, text)));

export const key = (colour, text) => make("span.key", make(`span.swatch.${colour}`), text);

/** Parts are `[colour, amount]`. */
export function bar(whole, ...parts) {
  return make("div.bar", parts.map(([colour, amount]) => {
    const part = make(`div.${colour}`);
    part.style.width = `${(100 * amount) / (whole || 1)}%`;
    return part;
  }));
}

export const number = (value) => value.toLocaleString("en");

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export const percent = (fraction) => `${Math.floor(100 * fraction)}%`;

export function size(bytes) {
  const power = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), 6);
  const unit = ["B", "kB", "MB", "GB", "TB", "PB", "EB"][power];
  return `${Number((bytes / 1000 ** power).toPrecision(3))} ${unit}`;
}

/** In the two largest units that it has. */
export function time(exact) {
  const seconds = Math.ceil(exact);
  const parts = [[86400, Infinity, "d"], [3600, 24, "h"], [60, 60, "min"], [1, 60, "s"]]
    .filter(([length]) => seconds >= length)
    .slice(0, 2)
    .map(([length, most, unit]) => [Math.floor(seconds / length) % most, unit])
    .filter(([amount]) => amount > 0);
  return parts.flat().join(" ") || "0 s";
}

export function few(names, most) {
  const more = names.length > most ? ` and ${number(names.length - most)} more` : "";
  return names.slice(0, most).join(", ") + more || "none";
}
