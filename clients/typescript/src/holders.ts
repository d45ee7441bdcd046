/** Half of the most keys and folders that are remembered. */
const generation = 1 << 15;
/** How many keys in a row must agree before a folder that was wrong is believed again. */
const agreements = 3;

interface Guess {
  holder: string;
  /** The agreements that a folder still needs. */
  doubt: number;
}

/**
 * Guesses which proxy holds a key, as the Go client's package holders does. Objects that are used
 * together end up together, and are usually named alike. So a key is also guessed by its folders,
 * as long as their keys have agreed. A wrong guess costs one hop and nothing else.
 */
export class Holders {
  #young = new Map<string, Guess>();
  #older = new Map<string, Guess>();

  /** The likely holder of a key, or "" for none. */
  guess(key: string): string {
    for (const name of [key, ...folders(key)]) {
      const known = this.#get(name);
      if (known?.doubt === 0) return known.holder;
    }
    return "";
  }

  /** Takes the holder that an answer about a key has named, or "" if it named none. */
  learn(key: string, holder: string): void {
    if (this.#get(key)?.holder === holder) return; // an exception says nothing new of its folders
    for (const folder of folders(key)) {
      const known = this.#get(folder) ?? { holder, doubt: 0 };
      this.#set(folder, { holder, doubt: known.holder === holder ? Math.max(known.doubt - 1, 0) : agreements });
    }
    if (this.guess(key) !== holder) this.#set(key, { holder, doubt: 0 });
  }

  #get(name: string): Guess | undefined {
    const known = this.#young.get(name) ?? this.#older.get(name);
    if (known && !this.#young.has(name)) this.#set(name, known);
    return known;
  }

  #set(name: string, guess: Guess): void {
    if (this.#young.size >= generation) {
      this.#older = this.#young;
      this.#young = new Map();
    }
    this.#young.set(name, guess);
  }
}

/** The folders of a key in its region, innermost first. No key has a "*". */
function folders(key: string): string[] {
  const [path = "", region = ""] = key.split("@");
  const parts = path.split("/").slice(0, -1);
  return parts.map((_, i) => `${parts.slice(0, i + 1).join("/")}/*@${region}`).reverse();
}
