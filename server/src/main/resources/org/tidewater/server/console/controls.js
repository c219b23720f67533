// What became of the controls that were sent for one instruction.

import { UNSETTLED } from './format.js';

/** Its outcome is fixed, so that no control can change it. */
export const isDecided = (state) => Boolean(state.finished_at || state.waiting?.leg_to_come);

/**
 * `done` says that a control has had its effect. `taken` says that the ledger has it, though an attempt
 * that holds a lock may yet settle. Of two controls of one `kind`, only the later is followed.
 */
export const CANCEL = {
  name: 'Cancel',
  kind: 'cancel',
  path: 'cancel',
  done: ({ status }) => status === 'cancelled' || status === 'expired',
  taken: (state) => state.cancel_requested,
};
export const HOLD = { name: 'Hold', kind: 'hold', path: 'hold', done: ({ status }) => status === 'held', taken: ({ held }) => held };
export const RELEASE = {
  name: 'Release',
  kind: 'hold',
  path: 'release',
  done: ({ status, held }) => status === 'settled' || !(held || UNSETTLED.includes(status)),
};
export const priorityOf = (level) => ({
  name: `Priority ${level}`,
  kind: 'priority',
  path: 'priority',
  document: { priority: level },
  done: (state) => state.priority === level && !isDecided(state),
});

const bySession = new WeakMap();

export class Controls {
  /** A doubt outlasts the view in which it arose. */
  static of(session, client, reference) {
    if (!bySession.has(session)) bySession.set(session, new Map());
    const all = bySession.get(session);
    const key = JSON.stringify([client, reference]);
    const controls = all.get(key) ?? new Controls();
    for (const [kind, { inDoubt }] of controls.#open) {
      if (!inDoubt) controls.#open.delete(kind);
    }
    all.set(key, controls);
    return controls;
  }

  /** By kind: those that have not had their effect. */
  #open = new Map();

  isInDoubt({ kind, name }) {
    const last = this.#open.get(kind);
    return last?.control.name === name && last.inDoubt;
  }

  /** `error` is absent if the ledger took it. */
  note(control, error) {
    this.#open.set(control.kind, { control, error, inDoubt: error && (error.inDoubt || this.isInDoubt(control)) });
  }

  /** What is to be said of them, now that the instruction stands so. */
  report(state) {
    for (const [kind, { control }] of this.#open) {
      if (control.done(state)) this.#open.delete(kind);
    }
    return [...this.#open.values()].map((sent) => describe(sent, state)).filter(Boolean).join(' ') || null;
  }
}

function describe({ control, error, inDoubt }, state) {
  if (isDecided(state)) {
    // A new priority may be the very thing that let it settle, and the answer does not show.
    const verdict = control.kind === 'priority' ? 'no longer matters' : 'had no effect';
    return `${control.name} ${verdict}: ${state.finished_at ? `the instruction is ${state.status}` : 'the trade is decided, and will settle'}.`;
  }
  if (!error || control.taken?.(state)) return null;
  return `${control.name} ${inDoubt ? 'is in doubt, and may still take effect' : 'was not carried out'} (${error.reason}).`;
}
