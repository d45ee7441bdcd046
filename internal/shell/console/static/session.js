// Calls to the API, and the token that they carry.

import { byId, field } from "./dom.js";

const storageKey = "fletch-token";
let signingIn;

// A link may bring a token in its fragment, which no server or log sees. It is
// taken out of the address at once, so that it is not shared by accident.
function takeTokenOfLink() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (!fragment.has("token")) return;
  sessionStorage.setItem(storageKey, fragment.get("token"));
  history.replaceState(null, "", location.pathname);
  /** @type {HTMLDialogElement} */ (byId("signin")).close();
}
takeTokenOfLink();
addEventListener("hashchange", takeTokenOfLink);

function signIn(refusal) {
  signingIn ??= new Promise((resolve) => {
    const dialog = /** @type {HTMLDialogElement} */ (byId("signin"));
    byId("refusal").textContent = refusal;
    dialog.onclose = () => {
      signingIn = null;
      resolve();
    };
    dialog.onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.setItem(storageKey, field("token").value.replace(/[^!-~]/g, ""));
      field("token").value = "";
      dialog.close();
    };
    dialog.showModal();
  });
  return signingIn;
}

// get asks for a token until it has one that is accepted. The cause of its error is the API's code.
export async function get(path, reviver) {
  for (;;) {
    while (!sessionStorage.getItem(storageKey)) await signIn("");
    const response = await fetch(path, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem(storageKey)}`, "Fletch-Timeout": "3s" },
      signal: AbortSignal.timeout(5000),
    });
    const body = JSON.parse(await response.text(), reviver);
    if (response.ok) return body;
    if (response.status !== 401) throw new Error(body.detail, { cause: body.code });
    sessionStorage.removeItem(storageKey);
    await signIn(body.detail);
  }
}
