// What a form has sent that may still take effect. No later error takes it off the screen.

import { el, redraw } from './dom.js';

export class Doubts {
  #names = new Set();
  #place;
  #advice;

  /** `advice` words the doubt about one name, such as a reference. */
  constructor(place, advice) {
    this.#place = place;
    this.#advice = advice;
  }

  has(name) {
    return this.#names.has(name);
  }

  set(name, inDoubt) {
    this.#names[inDoubt ? 'add' : 'delete'](name);
    redraw(this.#place, [...this.#names].map((each) => el('p', {}, this.#advice(each))));
    this.#place.hidden = this.#names.size === 0;
  }

  /** Calls `send` with whether the name is in doubt already, and notes a failure that leaves it so. */
  async during(name, send) {
    try {
      return await send(this.has(name));
    } catch (error) {
      if (error.inDoubt) this.set(name, true);
      throw error;
    }
  }
}
