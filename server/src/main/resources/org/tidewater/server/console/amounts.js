// Reads the amounts that people type.

import { ApiError } from './api.js';
import { decimalsOf } from './format.js';

/** Mixed case is left for the ledger to refuse: `GBp` is pence, a hundredth of `GBP`. */
export const currencyCode = (typed) => (typed === typed?.toLowerCase() ? typed?.toUpperCase() : typed);

/** An amount as the page prints it, such as `1,010.50 USD`, as the API takes it. No other mark is guessed at. */
export function plain(field, typed, asset, decimals = decimalsOf(asset)) {
  const [, number, unit] = typed?.match(/^(\S+)\s+(\S+)$/) ?? [];
  const text = unit && currencyCode(unit) === asset ? number : typed;
  if (/^[1-9]\d{0,2}\.\d{3}$/.test(text) && decimals < 3) {
    throw new ApiError({ field, message: `${text} could be thousands or decimals; write thousands with a comma or with no mark, and no spare decimals` });
  }
  if (/\d[\s'’]\d/.test(text)) throw new ApiError({ field, message: 'write thousands with a comma or with no mark, as in 1,010.50' });
  if (!text?.includes(',')) return text;
  if (!/^[1-9]\d{0,2}(,\d{3})+(\.\d+)?$/.test(text)) {
    throw new ApiError({ field, message: 'a comma may only part thousands, as in 1,010.50' });
  }
  if (/^\d+,\d+$/.test(text) && decimals >= 3) {
    throw new ApiError({ field, message: `${text} could be a fraction of ${asset}; write its decimals too, after a point` });
  }
  return text.replaceAll(',', '');
}
