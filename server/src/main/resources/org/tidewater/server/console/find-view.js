// A search for a reference, its start, a common id, or the id of a dividend or a coupon. A reference is unique only to its client, so there may be several to choose from.

import { kindOf } from './action-rows.js';
import { ApiError, instructionPath } from './api.js';
import { el, link, quoted, redraw } from './dom.js';
import { actionTable, badge, clockTime, day, grouped } from './format.js';
import { instructionLink, sendersOnScreen } from './instructions.js';
import { MOST_SEARCHED, nearMatches } from './near-matches.js';

/** A move waits a day at most for its approval. */
const RECENT_MILLIS = 2 * 86_400_000;

export class FindView {
  #session;
  #typed;
  #found;
  /** They are read from the disk, so only once a search. */
  #actions;
  #near;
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
    const action = reference && await this.#actionOf(reference);
    if (action) return { reference, action };
    if (this.#actions.length) return { reference, senders: [] };
    this.#near ??= reference ? await nearMatches(this.#session.ledger, reference) : { found: [] };
    if (this.#near.found.length) return { reference, near: this.#near };
    const others = this.#near.isPartial ? `the first ${grouped(MOST_SEARCHED)} open ones and the last ${grouped(MOST_SEARCHED)} finished ones` : 'them';
    throw new ApiError({
      code: 'unknown_reference',
      message: `no instruction that this credential may see has that reference, and none of ${others} has a reference or a common id that starts so`,
    });
  }

  #actionOf(id) {
    return this.#session.ledger.get('corporate-actions', { id, consistency: 'as_it_stands' }).then(
      ({ actions }) => actions[0],
      (error) => (['unknown_action', 'invalid_value'].includes(error.code) ? undefined : Promise.reject(error)));
  }

  draw({ reference, senders, near, action }) {
    const title = el('div', { class: 'title' }, el('h2', {}, quoted(reference)));
    if (action) {
      return redraw(this.#choices, title, el('p', { class: 'waiting pending' }, kindOf(action.terms)),
        el('div', { class: 'actions' }, link('holders', () => this.#session.showAction(action.terms.id), 'Show its holders')),
        actionTable(this.#actions, action.terms.currency));
    }
    if (near) {
      const note = `References and common ids that start so, as at ${clockTime(this.#searchedAt)}.${near.isPartial ? ' There may be more.' : ''}`;
      return redraw(this.#choices, title, el('p', { class: 'waiting pending' }, note),
        el('table', { class: 'differences' }, el('tbody', {}, near.found.map((state) => el('tr', {},
          [instructionLink(this.#session, state), quoted(state.instruction?.common_id), badge(state.status)].map((cell) => el('td', {}, cell)))))));
    }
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
