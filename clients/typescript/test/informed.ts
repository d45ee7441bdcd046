// In a file that imports this, each client has just heard the epoch, so that a test of a write's attempts sees no read before them.
import { Cluster } from "../src/cluster.js";

Object.defineProperty(Cluster.prototype, "knowsEpoch", { value: true });
