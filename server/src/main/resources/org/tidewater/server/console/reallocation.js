// The form that gives an open instruction other accounts. It sends the whole instruction again, under its next number.

import { ApiError, beforeSending } from './api.js';
import { byId, clearProblem, onSubmit, quoted, say } from './dom.js';
import { accountFields, accounts, fitCashAccount, listedDecimals, meansToKeepCash } from './instruct.js';

const NO_ACCOUNTS = { securities_account: undefined, securities_allocations: undefined, cash_account: undefined, cash_allocations: undefined };

const overtaken = (error) => (['revision_conflict', 'reference_conflict'].includes(error.code)
  ? new ApiError({ code: error.code, message: `${error.message}. Close this form to see the instruction as it is now.` })
  : error);

/** Returns a function that opens it for an instruction, as its user sees that. */
export function offerReallocationForm(session) {
  const dialog = byId('reallocate');
  const form = dialog.querySelector('form');
  let seen;
  const fit = () => seen.currency && fitCashAccount(form, Boolean(seen.isin));
  form.elements.securities_account.addEventListener('input', fit);
  // The number stays while the form is open, so sending it again after a time-out changes nothing twice.
  onSubmit(form, async (typed) => {
    const { isin, currency, reference } = seen;
    if (!meansToKeepCash(accountFields(seen), typed)) return;
    const decimals = await beforeSending(listedDecimals(session.ledger, { isin, securities_account: typed.securities_account }));
    const text = (name) => typed[name]?.trim() || undefined;
    await session.ledger.post('instructions', await session.ledger.newTry(), {
      ...seen,
      ...NO_ACCOUNTS,
      ...accounts('securities', text('securities_account'), isin, decimals),
      ...accounts('cash', text('cash_account'), currency),
      reallocation: Number(typed.reallocation),
    }).catch((error) => Promise.reject(overtaken(error)));
    dialog.close();
    session.showInstruction(session.me.client, reference);
    session.changed();
  });
  return ({ instruction }) => {
    if (!form.ariaBusy) {
      seen = instruction;
      say(byId('reallocate-title'), `Change the accounts of ${quoted(seen.reference)}`);
      for (const [name, value] of Object.entries(accountFields(seen))) {
        const input = form.elements[name];
        input.value = value ?? '';
        input.parentElement.hidden = !(name === 'cash_account' ? seen.currency : seen.isin);
        input.required = !input.parentElement.hidden;
      }
      fit();
      form.elements.reallocation.value = (seen.reallocation ?? 0) + 1;
      clearProblem(form);
    }
    dialog.showModal();
  };
}
