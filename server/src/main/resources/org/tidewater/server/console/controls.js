// Follows the controls that were sent for one instruction to their end, whether or not it is still shown.

import { instructionPath } from './api.js';
import { isInSight } from './dom.js';
import { inWords, UNSETTLED } from './format.js';
import { Notice } from './notice.js';

const PAUSE_MILLIS = 2_000;

/** Its outcome is fixed, so that no control can change it. */
export const isDecided = (state) => Boolean(state.finished_at || state.waiting?.leg_to_come);

/**
 * `done` says that things stand as a control asks. `taken` says that the ledger has it, though an attempt
 * that holds a lock may yet settle. Once its `revision` has moved, no copy of it can act any more.
 */
export const CANCEL = {
  name: 'Cancel',
  kind: 'cancel',
  path: 'cancel',
  done: ({ status, parts }) => (parts?.rest ?? status) === 'cancelled',
  taken: (state) => state.cancel_requested,
};
const HOLDING = { kind: 'hold', revision: 'hold_revision', stands: ({ held }) => (held ? 'it is on hold' : 'it is not on hold') };
export const HOLD = { ...HOLDING, name: 'Hold', path: 'hold', done: ({ status }) => status === 'held', taken: ({ held }) => held };
export const RELEASE = {
  ...HOLDING,
  name: 'Release',
  path: 'release',
  done: ({ status, held }) => status === 'settled' || !(held || UNSETTLED.includes(status)),
};
export const priorityOf = (level) => ({
  name: `Priority ${level}`,
  kind: 'priority',
  revision: 'priority_revision',
  path: 'priority',
  document: { priority: level },
  done: (state) => state.priority === level && !isDecided(state),
  stands: ({ priority }) => `its priority is ${priority}`,
});

const bySession = new WeakMap();

export class Controls {
  /** `place` is where the view that asks has the instruction's terms, for as long as it is on the page. */
  static of(session, client, reference, place) {
    if (!bySession.has(session)) bySession.set(session, new Map());
    const all = bySession.get(session);
    const key = JSON.stringify([client, reference]);
    const controls = all.get(key) ?? new Controls(session, client, reference);
    all.set(key, controls);
    controls.#place = place;
    controls.#sent = controls.#sent.filter(({ verdict }) => !verdict.ended);
    return controls;
  }

  #session;
  #client;
  #reference;
  #place;
  #sent = [];
  #timer;
  #announced;
  #notice;

  constructor(session, client, reference) {
    this.#session = session;
    this.#client = client;
    this.#reference = reference;
    this.#notice = new Notice(session, client, reference);
  }

  #isShown() {
    return this.#place.isConnected;
  }

  /** `seen` is the revision that it named. It got either an `answer` or an `error`. */
  note(control, seen, answer, error) {
    const isAlike = (earlier) => earlier.control.name === control.name;
    const wasInDoubt = this.isInDoubt(control);
    // One that the ledger has taken shuts out all of its kind. One that failed leaves their doubt.
    this.#sent = this.#sent.filter((earlier) =>
      earlier.control.kind !== control.kind || (error && !isAlike(earlier) && !earlier.verdict.ended));
    this.#sent.push({
      control,
      seen,
      error,
      inDoubt: Boolean(error && (error.inDoubt || wasInDoubt)),
      cameTooLate: Boolean(answer && !wasInDoubt && isDecided(answer)),
      wasInDoubt,
      verdict: {},
    });
  }

  isInDoubt({ name }) {
    return this.#sent.some(({ control, verdict }) => control.name === name && verdict.inDoubt);
  }

  /** What is to be said under the buttons, now that the instruction stands so. */
  report(state) {
    let hasNews = false;
    for (const sent of this.#sent.filter(({ verdict }) => !verdict.ended)) {
      const verdict = judge(sent, state);
      sent.wasInDoubt ||= verdict.inDoubt;
      hasNews ||= verdict.text !== sent.verdict.text;
      sent.verdict = verdict;
    }
    if (hasNews && (this.#notice.isShown || !isInSight(this.#place))) this.#announce();
    this.#followUp();
    return words(this.#sent.filter(({ verdict }) => !verdict.done));
  }

  #announce() {
    this.#announced = words(this.#sent);
    this.#notice.show(this.#announced);
  }

  /** A view that is shown reads for itself. */
  #followUp() {
    if (this.#timer || this.#sent.every(({ verdict }) => verdict.ended)) return;
    this.#timer = setTimeout(async () => {
      // A doubt follows the user to the next view, even if nothing can be read.
      const isOpen = this.#sent.some(({ verdict }) => verdict.inDoubt);
      if (isOpen && !this.#isShown() && words(this.#sent) !== this.#announced) this.#announce();
      const query = { client: this.#client, consistency: 'as_it_stands' };
      const state = !this.#isShown() && await this.#session.ledger.get(instructionPath(this.#reference), query).catch(() => null);
      this.#timer = undefined;
      if (state && !this.#isShown()) this.report(state);
      else this.#followUp();
    }, PAUSE_MILLIS);
  }
}

const words = (sent) => sent.map(({ verdict }) => verdict.text).filter(Boolean).join(' ') || null;

/** Says only what the state proves: between two reads, a control may have acted and been undone. */
function judge({ control, seen, error, inDoubt, wasInDoubt, cameTooLate }, state) {
  const { name } = control;
  const hasMoved = control.revision && state[control.revision] > seen;
  // A read that is older than the control can show things as it asks, too.
  const isAfter = !control.revision || hasMoved || state[control.revision] === undefined;
  if (error && !inDoubt) {
    return { ended: true, done: control.done(state), text: control.done(state) ? undefined : `${name} was not carried out (${error.reason}).` };
  }
  if (isAfter && control.done(state)) {
    return { ended: true, done: true, text: wasInDoubt || inDoubt ? `${name} has taken effect.` : undefined };
  }
  if (isDecided(state)) {
    const outcome = state.finished_at ? `the instruction is ${inWords(state.status)}` : 'the trade is decided, and will settle';
    return { ended: true, text: `${name} ${lateness(control, cameTooLate, state)}: ${outcome}.` };
  }
  if (isAfter && control.taken?.(state)) {
    return { text: wasInDoubt || inDoubt ? `${name} was taken, but ${remainingRisk(control, state)}.` : undefined };
  }
  if (hasMoved) {
    return { ended: true, text: inDoubt ? `${name} is no longer in doubt: the instruction was changed since, and ${control.stands(state)}.` : undefined };
  }
  return inDoubt ? { inDoubt, text: `${name} is in doubt, and may still take effect (${error.reason}).` } : {};
}

function remainingRisk(control, { matching, counterparty_cancel_requested: isAgreed, waiting }) {
  if (control !== CANCEL || matching !== 'matched' || isAgreed) return 'an attempt that is under way may still settle';
  return `it is matched, so it ${waiting.rejected ? 'stays open' : 'may still settle'} until the counterparty cancels too`;
}

function lateness(control, cameTooLate, { status }) {
  if (control === CANCEL && ['expired', 'lost', 'partly_settled'].includes(status)) return 'no longer matters';
  // A new priority may be the very thing that let it settle, and the answer does not show.
  if (control === CANCEL || (cameTooLate && control.kind === 'hold')) return 'had no effect';
  return control === HOLD && !UNSETTLED.includes(status) ? 'did not stop it' : 'no longer matters';
}
