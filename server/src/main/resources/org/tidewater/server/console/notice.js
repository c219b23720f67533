// News of one instruction, for a user who is looking at something else. It stays on the screen until it is dismissed.

import { byId, dismissable, el, link, quoted } from './dom.js';
import { clockTime } from './format.js';

export class Notice {
  #line = el('p', { class: 'problem' });
  #subject;

  constructor(session, client, reference) {
    this.#subject = () => link('notice', () => session.showInstruction(client, reference), quoted(reference));
  }

  get isShown() {
    return this.#line.isConnected;
  }

  /** With no text, takes it down. */
  show(text) {
    if (!text) return this.#line.remove();
    dismissable(this.#line, [this.#subject(), ` at ${clockTime(Date.now())}: ${text}`], () => this.#line.remove());
    if (!this.isShown) byId('notices').append(this.#line);
  }
}
