// An amendment is a whole instruction. So it is made of the terms as they stand when it is sent, and what its user changed.

import { ApiError, beforeSending, instructionPath } from './api.js';

const PAUSE_MILLIS = 2_000;
const CONFLICTS = ['reference_conflict', 'revision_conflict'];
const AMENDED = 'It was amended';
const REALLOCATED = 'Its accounts were changed';
const CASH = ['cash_account', 'cash_allocations'];

/** The terms that a field of the form stands for, if they are not just its namesake. An empty cash account follows the other. */
const TERMS_OF = {
  action: ['side', 'securities_account', 'securities_allocations', ...CASH],
  securities_account: ['securities_account', 'securities_allocations', ...CASH],
  cash_account: CASH,
};

const numberOf = ({ instruction }) => instruction.amendment ?? 0;

const accountsVersionOf = ({ instruction }) => instruction.reallocation ?? 0;

const overtaken = (change) => new ApiError({
  code: 'overtaken',
  message: `${change} since you opened this form, so this amendment was not made. Close the form, and press Amend again to see its terms now.`,
}, [], 409);

export class Amendment {
  #ledger;
  #seen;
  #release;
  #sent;
  /** The form's values as it opened. */
  shown;

  /** `seen` is the instruction as its user saw it, and `release` lifts the hold that it had then. */
  constructor(ledger, seen, release) {
    this.#ledger = ledger;
    this.#seen = seen;
    this.#release = release;
  }

  get reference() {
    return this.#seen.reference;
  }

  /** What the form opens with. A wait for a second person is no hold. */
  get terms() {
    const { instruction, priority, waiting } = this.#seen;
    return { ...instruction, priority, hold: waiting?.cause === 'hold', allegement: '', amendment: numberOf(this.#seen) + 1 };
  }

  /** `typed` has the form's values, and `terms` has them as the API spells them. */
  async send(typed, terms) {
    const now = await beforeSending(this.#read());
    if (numberOf(now) === numberOf(this.#seen)) {
      const changed = this.#changedTerms(typed);
      // Each term that stands for an account comes with those for the cash.
      if (accountsVersionOf(now) !== accountsVersionOf(this.#seen) && changed.includes('cash_account')) throw overtaken(REALLOCATED);
      const seen = typed.priority === this.shown.priority ? now.priority_revision : undefined;
      this.#sent = { typed, terms: this.#over(now, changed, terms), query: { priority_revision: seen, seen_reallocation: accountsVersionOf(now) } };
    } else if (JSON.stringify(typed) !== JSON.stringify(this.#sent?.typed)) {
      throw overtaken(AMENDED);
    }
    return this.#post();
  }

  /** After a lost answer: waits until no copy can act any more, and has the ledger say whether one did. */
  async outcome() {
    for (;;) {
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MILLIS));
      try {
        const now = await this.#read();
        const isOvertaken = numberOf(now) !== numberOf(this.#seen) || accountsVersionOf(now) !== this.#sent.query.seen_reallocation;
        if (isOvertaken || now.matching === 'matched' || now.finished_at) return await this.#post();
      } catch (error) {
        if (error.isFinal) throw error;
      }
    }
  }

  /** No amendment lifts a hold, so a release follows it. Before it, the old terms could settle. */
  followUp() {
    if (this.shown.hold && !this.#sent.typed.hold) this.#release();
  }

  #changedTerms(typed) {
    return Object.keys({ ...this.shown, ...typed })
      .filter((field) => (typed[field] ?? '') !== (this.shown[field] ?? ''))
      .flatMap((field) => TERMS_OF[field] ?? field);
  }

  #over({ instruction, priority }, changed, terms) {
    return {
      ...instruction,
      priority,
      hold: undefined,
      allegement: undefined,
      reallocation: undefined,
      amendment: terms.amendment,
      ...Object.fromEntries(changed.map((term) => [term, terms[term]])),
    };
  }

  #read() {
    return this.#ledger.get(instructionPath(this.reference), { consistency: 'as_it_stands' });
  }

  async #post() {
    return this.#ledger.post('instructions', { ...await this.#ledger.newTry(), ...this.#sent.query }, this.#sent.terms)
      .catch((error) => Promise.reject(CONFLICTS.includes(error.code) ? overtaken(error.field === 'reallocation' ? REALLOCATED : AMENDED) : error));
  }
}
