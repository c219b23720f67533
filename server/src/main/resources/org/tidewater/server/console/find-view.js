// A search for a reference. One is unique only to its client, so there may be several to choose from.

import { ApiError, instructionPath } from './api.js';
import { el, link, quoted, redraw } from './dom.js';
import { sendersOnScreen } from './instructions.js';

export class FindView {
  #session;
  #typed;
  #found;
  #choices = el('div', {});
  parts = [this.#choices];

  /** `found` takes the client and the reference. */
  constructor(session, typed, found) {
    this.#session = session;
    this.#typed = typed;
    this.#found = found;
  }

  /** Spaces at either end may be part of a reference, but are more often pasted with it. */
  async load() {
    for (const reference of new Set([this.#typed, this.#typed.trim()])) {
      const { clients } = await this.#session.ledger.get(`${instructionPath(reference)}/senders`);
      // The server no longer lists a client that has left its file, but the ledger keeps its instructions.
      const senders = [...new Set([...clients, ...sendersOnScreen(reference)])];
      if (senders.length) return { reference, senders };
    }
    throw new ApiError({ code: 'unknown_reference', message: 'no instruction that this credential may see has that reference' });
  }

  draw({ reference, senders }) {
    if (senders.length === 1) return this.#found(senders[0], reference);
    redraw(this.#choices,
      el('div', { class: 'title' }, el('h2', {}, quoted(reference))),
      el('p', { class: 'waiting pending' }, `${senders.length} clients have used this reference.`),
      senders.map((client) => el('div', { class: 'actions' },
        link(`sender ${client}`, () => this.#session.showInstruction(client, reference), `Sent by ${client}`))));
  }
}
