// The dialogs for the network's calendar and its instruments. Only the depository's operator can change them.

import { byId, clearProblem, download, el, emptyRow, onSubmit, redraw, say } from './dom.js';
import { capitalised, clockTime } from './format.js';

const SHOWN = 100;

const words = (text) => text.toLowerCase().split(/[\s,]+/).filter(Boolean);

/** Opens a dialog from its button, once `show` has filled it. Returns its form. */
function offer(name, show) {
  const form = byId(name).querySelector('form');
  byId(`show-${name}`).addEventListener('click', async () => {
    clearProblem(form);
    await show().catch((error) => say(form.querySelector('.problem'), error.message));
    byId(name).showModal();
  });
  return form;
}

export function offerCalendar({ ledger, me, changed }) {
  let edition;
  const form = offer('calendar', async () => {
    const current = await ledger.get('calendar');
    const mayPublish = current.published_here && me.role === 'operator';
    edition = current.edition;
    for (const [name, value] of Object.entries(current.calendar)) {
      Object.assign(form.elements[name], { value: [value].flat().join(' '), readOnly: !mayPublish });
    }
    byId('publish-calendar').hidden = !mayPublish;
    say(byId('business-day'), `The business day is ${current.business_day}, from ${clockTime(current.opens_at)} to ${clockTime(current.cut_off_at)} UTC.`);
  });
  onSubmit(form, async ({ from, weekdays, holidays, ...hours }, action) => {
    if (action === 'fails') return download(`fails-${me.ledger}.csv`, await ledger.file('fails', { from, format: 'csv' }));
    await ledger.post('calendar', { edition }, { ...hours, weekdays: words(weekdays), holidays: words(holidays) }).finally(changed);
    byId('calendar').close();
  });
}

export function offerInstruments({ ledger, me }) {
  const show = async (isin) => {
    const { instruments, enforced, next } = await ledger.get('instruments', { isin, limit: SHOWN });
    const none = enforced ? 'It is not listed.' : 'Nothing is listed here. A bank is sent no list; elsewhere any ISIN passes, in whole units.';
    redraw(form.querySelector('tbody'), instruments.length ? instruments.map(row) : emptyRow(3, none), next && emptyRow(3, 'There are more. Find one by its ISIN.'));
  };
  const form = offer('instruments', async () => {
    const [{ published_here: isDepository }] = await Promise.all([ledger.get('calendar'), show()]);
    byId('listing-fields').hidden = !(isDepository && me.role === 'operator');
  });
  onSubmit(form, async (typed, action) => {
    const isin = typed.isin.trim().toUpperCase();
    if (action === 'list' && confirm(`List ${isin}? Its decimals can never change, and an ISIN that is not listed or in issue is refused from now on.`)) {
      await ledger.post('instruments', {}, { instruments: [{ isin, kind: typed.kind, decimals: Number(typed.decimals) }] });
    }
    await show(isin);
  });
}

const row = ({ isin, kind, decimals }) => el('tr', {},
  el('td', {}, isin), el('td', {}, capitalised(kind.replace('_', ' '))), el('td', { class: 'number' }, String(decimals)));
