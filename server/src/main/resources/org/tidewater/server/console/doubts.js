// What a form has sent that may still take effect. No later error takes it off the screen.

import { el, redraw } from './dom.js';

export class Doubts {
  #names = new Map();
  #place;
  #advice;

  /** `advice` words the doubt about one name, such as a reference. */
  constructor(place, advice) {
    this.#place = place;
    this.#advice = advice;
  }

  /** Whether the thing with this key is in doubt, or another of its name. */
  has(key, name = key) {
    return this.#names.has(key) || [...this.#names.values()].includes(name);
  }

  set(key, inDoubt, name = key) {
    if (inDoubt) this.#names.set(key, name);
    else this.#names.delete(key);
    redraw(this.#place, [...new Set(this.#names.values())].map((each) => el('p', {}, this.#advice(each))));
    this.#place.hidden = this.#names.size === 0;
  }

  /** Calls `send` with whether it is in doubt already, and notes a failure that leaves it so. */
  async during(key, send, name = key) {
    try {
      return await send(this.has(key, name));
    } catch (error) {
      if (error.inDoubt) this.set(key, true, name);
      throw error;
    }
  }
}
