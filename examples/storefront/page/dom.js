export const $ = (id) => document.getElementById(id);

/** Makes an element. Strings among its children are text, never markup. */
export function h(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const euros = (cents) => (cents / 100).toLocaleString("en", { style: "currency", currency: "EUR", trailingZeroDisplay: "stripIfInteger" });
