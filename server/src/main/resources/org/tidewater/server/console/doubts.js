// What a form has sent that may still take effect. No later error takes it off the screen.

import { el, redraw } from './dom.js';

export class Doubts {
  #keys = new Set();
  #place;
  #advice;

  /** `advice` words the doubt about one key, such as a reference. */
  constructor(place, advice) {
    this.#place = place;
    this.#advice = advice;
  }

  has(key) {
    return this.#keys.has(key);
  }

  set(key, inDoubt) {
    if (inDoubt) this.#keys.add(key);
    else this.#keys.delete(key);
    redraw(this.#place, [...this.#keys].map((each) => el('p', {}, this.#advice(each))));
    this.#place.hidden = this.#keys.size === 0;
  }

  /** Calls `send`, and notes a failure that leaves the key in doubt, or that ends its doubt. */
  async during(key, send) {
    try {
      return await send();
    } catch (error) {
      if (error.inDoubt || error.isFinal) this.set(key, error.inDoubt);
      throw error;
    }
  }
}
