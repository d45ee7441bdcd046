export const $ = (id) => document.getElementById(id);

/** Makes an element. Strings among its children are text, never markup. */
export function h(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const euros = (cents) => (cents / 100).toLocaleString("en", { style: "currency", currency: "EUR", trailingZeroDisplay: "stripIfInteger" });

// The second click of a double click comes within this time, and so may that of a shopper who has not yet seen a change.
const doubleClickMs = 500;

/**
 * Shows that a button is at work, and has an area around it ignore clicks until a little after that.
 * The work changes what is under the pointer, so a second click would do something that she never meant.
 */
export async function press(button, area, work) {
  const ignore = (event) => {
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  area.addEventListener("click", ignore, { capture: true });
  area.toggleAttribute("data-locked", true);
  button.ariaBusy = true;
  await work;
  button.ariaBusy = null;
  setTimeout(() => {
    area.removeEventListener("click", ignore, { capture: true });
    area.toggleAttribute("data-locked", false);
  }, doubleClickMs);
}
