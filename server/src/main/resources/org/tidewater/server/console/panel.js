// A part of the page that keeps itself up to date, and says so when it cannot.

import { el, say } from './dom.js';
import { clockTime } from './format.js';

const PAUSE_MILLIS = 2_000;
/** A paused replica refuses nothing, so an answer that takes this long is the only sign of it. */
const LATE_MILLIS = 1_500;

export class Panel {
  static #all = [];

  static {
    document.addEventListener('visibilitychange', () => {
      if (document.hidden) return;
      Panel.outdateAll();
      for (const panel of Panel.#all) panel.refresh();
    });
  }

  #root;
  #session;
  #load;
  #draw;
  #pauseMillis;
  #late;
  #age = el('span', { class: 'badge short age', hidden: true });
  #readAt;
  #timer;
  #turn = 0;

  /** `load` asks the ledger, and `draw` shows its answer. If it fails or is `late`, the last answer stays, marked as old. */
  constructor(root, session, load, draw, { pauseMillis = PAUSE_MILLIS, late = () => this.#outdate() } = {}) {
    this.#root = root;
    this.#session = session;
    this.#load = load;
    this.#draw = draw;
    this.#pauseMillis = pauseMillis;
    this.#late = late;
    if (root.matches('.card')) root.append(this.#age);
    Panel.#all.push(this);
  }

  /** Each part stays marked until its own next answer. */
  static outdateAll() {
    for (const panel of Panel.#all) panel.#outdate();
  }

  /** Loads now. An answer to an earlier question that is still on its way is dropped. */
  refresh = async () => {
    clearTimeout(this.#timer);
    const turn = ++this.#turn;
    const askedAt = Date.now();
    this.#timer = setTimeout(this.#late, LATE_MILLIS);
    const [{ value, reason: error }] = await Promise.allSettled([this.#load()]);
    if (turn !== this.#turn) return;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => document.hidden || this.refresh(), this.#pauseMillis);
    if (error) return this.#fail(error);
    this.clear();
    this.#readAt = value && askedAt;
    this.#draw(value);
  };

  /** Takes down what was said of the last answer, for when that is no longer shown. */
  clear() {
    this.#readAt = undefined;
    this.#root.classList.remove('stale');
    say(this.#age, null);
    this.complain(null);
  }

  complain(message) {
    say(this.#root.querySelector(':scope > .problem'), message);
  }

  #fail(error) {
    if (error.code === 'unauthenticated') this.#session.end();
    if (error.code === 'unreachable') Panel.outdateAll();
    this.#outdate();
    this.complain(error.message);
  }

  #outdate() {
    if (!this.#readAt) return;
    this.#root.classList.add('stale');
    this.#root.querySelector('.fresh')?.remove();
    say(this.#age, `Out of date: as at ${clockTime(this.#readAt)}`);
  }
}
