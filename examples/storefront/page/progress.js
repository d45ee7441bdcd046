/** The latest version of an object that has been drawn. */
export class Progress {
  #version = 0;
  #waiting = [];

  advance(version) {
    this.#version = version;
    for (const wake of this.#waiting.splice(0)) wake();
  }

  async reaches(version) {
    while (this.#version < version) await new Promise((wake) => this.#waiting.push(wake));
  }
}
