// A search for a reference. One is unique only to its client, so there may be several to choose from.

import { ApiError, instructionPath } from './api.js';
import { el, link, quoted, redraw } from './dom.js';
import { actionTable, clockTime, day } from './format.js';
import { sendersOnScreen } from './instructions.js';

/** A move waits a day at most for its approval. */
const RECENT_MILLIS = 2 * 86_400_000;

export class FindView {
  #session;
  #typed;
  #found;
  /** They are read from the disk, so only once a search. */
  #actions;
  #searchedAt = Date.now();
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
    // A move is in the books only once it is carried out. Until then, or if it never is, only the record of actions has it.
    const reference = this.#typed.trim();
    this.#actions ??= reference && (await this.#session.ledger.get('actions', { subject: reference, from: day(Date.now() - RECENT_MILLIS) })).actions;
    if (this.#actions.length) return { reference, senders: [] };
    throw new ApiError({ code: 'unknown_reference', message: 'no instruction that this credential may see has that reference' });
  }

  draw({ reference, senders }) {
    const title = el('div', { class: 'title' }, el('h2', {}, quoted(reference)));
    if (senders.length === 0) {
      const note = `No instruction in the books has this reference. Who did what, up to ${clockTime(this.#searchedAt)}:`;
      return redraw(this.#choices, title, el('p', { class: 'waiting held' }, note), actionTable(this.#actions));
    }
    if (senders.length === 1) return this.#found(senders[0], reference);
    redraw(this.#choices,
      title,
      el('p', { class: 'waiting pending' }, `${senders.length} clients have used this reference.`),
      senders.map((client) => el('div', { class: 'actions' },
        link(`sender ${client}`, () => this.#session.showInstruction(client, reference), `Sent by ${client}`))));
  }
}
