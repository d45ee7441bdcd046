import { Cluster } from "./cluster.js";
import { showContents } from "./contents.js";
import { byId, field } from "./dom.js";
import { Graphs } from "./graphs.js";
import { History } from "./history.js";
import { WorldMap } from "./map.js";
import { showPanels, showSilence } from "./panels.js";
import { get } from "./session.js";

// Proxies report to the atlas's leader once a second.
const period = 1000;

const map = new WorldMap(await (await fetch("places.json")).json(), await (await fetch("land.txt")).text());
const traffic = new History();
const graphs = new Graphs(traffic);
let cluster;
let silence = ""; // why the latest request for the status failed, if it did
let followed = {}; // the key whose arrows are drawn, and its location or an error

function render() {
  document.body.classList.toggle("stale", silence !== "");
  if (silence) {
    showSilence(cluster, followed, silence);
    if (cluster) map.draw(cluster, {});
  } else if (cluster) {
    showPanels(cluster, followed);
    map.draw(cluster, followed);
  }
}

async function refresh() {
  let status;
  try {
    status = await get("/v1/status?traffic=true");
    cluster = new Cluster(status);
    if (silence) showContents(followed.key); // they may have been asked for in vain
    silence = "";
  } catch (error) {
    silence = error.message || "no reason is known";
  }
  traffic.add(status?.traffic);
  graphs.draw();
  render();
  if (!silence) map.play();
}

async function locate() {
  const asked = followed;
  if (!asked.key) return;
  try {
    Object.assign(asked, { location: await get(`/v1/where/${encodeURIComponent(asked.key)}`), error: null });
  } catch (error) {
    Object.assign(asked, { location: null, error: error.message });
  }
  render();
}

function follow(key) {
  field("key").value = key;
  followed = { key };
  render();
  locate();
  showContents(key);
}

async function repeat(task) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, period));
    if (!document.hidden) await task();
    await pause;
  }
}

byId("lookup").onsubmit = (event) => {
  event.preventDefault();
  follow(field("key").value.trim());
};
byId("key").oninput = () => {
  if (field("key").value === "") follow("");
};
byId("hot").onclick = (event) => {
  const key = /** @type {HTMLElement} */ (event.target).dataset.key;
  if (key) follow(key === followed.key ? "" : key);
};

repeat(refresh);
repeat(locate);
