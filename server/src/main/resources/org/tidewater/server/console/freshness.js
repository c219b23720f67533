// Figures matter most when a ledger is cut off. They are then read as they stand, and marked.

import { el } from './dom.js';

/**
 * Wraps `read`, which takes the API's `consistency`. A fresh read takes seconds to fail, so after one
 * has, the next is tried on the side until it succeeds.
 */
export function freshIfPossible(read) {
  let cutOff = false;
  let trying;
  return async () => {
    if (cutOff) {
      trying ??= read('fresh').then(() => (cutOff = false), () => {}).finally(() => (trying = undefined));
    } else {
      try {
        return await read('fresh');
      } catch (error) {
        if (!['not_fresh', 'unavailable', 'frozen'].includes(error.code)) throw error;
        cutOff = true;
      }
    }
    return read('as_it_stands');
  };
}

/** A panel that falls out of date removes what has the class `fresh`. */
export const freshness = ({ consistency }) => consistency === 'fresh'
  ? el('span', { class: 'hint fresh' }, 'Fresh')
  : doubt({ consistency });

export const doubt = ({ consistency }, risk = 'settlements may be missing') => consistency === 'as_it_stands' &&
  el('span', { class: 'badge short' }, `As they stand: ${risk}`);
