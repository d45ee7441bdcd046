// Elements are built from values and never from markup, so no name can inject any.

/** @type {(id: string) => HTMLElement} */
export const byId = (id) => document.getElementById(id);

/** @type {(id: string) => HTMLInputElement | HTMLSelectElement} */
export const field = (id) => document.querySelector(`#${id}`);

// Attributes that start with "--" become CSS variables.
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("--")) element.style.setProperty(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// show makes a parent's children look like fresh ones, keeping the elements that
// are there, so that focus, hovering and animations outlive each update.
export function show(parent, fresh) {
  fresh.forEach((next, i) => {
    const current = parent.childNodes[i];
    if (!current) parent.append(next);
    else if (current.nodeName !== next.nodeName) current.replaceWith(next);
    else if (!current.isEqualNode(next)) update(current, next);
  });
  while (parent.childNodes.length > fresh.length) parent.lastChild.remove();
}

function update(current, next) {
  if (current.nodeType === Node.TEXT_NODE) {
    current.data = next.data;
    return;
  }
  for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of next.attributes) {
    if (name === "style") current.style.cssText = value; // the page's policy forbids setting the attribute
    else current.setAttribute(name, value);
  }
  show(current, [...next.childNodes]);
}

// fitCanvas clears a canvas and returns its context, in CSS pixels.
export function fitCanvas(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}
