// What counterparties have instructed by name and this ledger has not. It is shown only while there is some.

import { byId, el, quoted, redraw } from './dom.js';
import { actionOf, clockTime, leg } from './format.js';
import { Pager } from './pager.js';
import { Panel } from './panel.js';

const PAGE_SIZE = 20;

/** Returns the part, which can be told to `refresh`. */
export function watchAllegements(session) {
  const root = byId('allegements');
  const pager = new Pager();
  const load = () => session.ledger.get('allegements', { cursor: pager.cursor, limit: PAGE_SIZE });
  const panel = new Panel(root, session, load, ({ allegements, next }) => {
    const pages = pager.controls('allegements', next, panel.refresh);
    root.hidden = allegements.length === 0 && !pages;
    redraw(root.querySelector('tbody'), allegements.map((one) => row(session, one)), pages && el('tr', {}, el('td', { colspan: 8 }, pages)));
  });
  return panel;
}

function row(session, { id, has_common_id: _, received_at: __, resembles_own: isLikeOwn, ...terms }) {
  const accept = () => session.instruct('Accept an allegement', { ...terms, allegement: id, reference: `A-${id}` });
  return el('tr', {},
    el('td', { class: 'clipped' }, quoted(terms.counterparty)),
    el('td', {}, actionOf(terms), isLikeOwn && el('div', { class: 'hint' }, 'Like one of yours: amend that, if it is this trade')),
    el('td', { class: 'number' }, leg(terms.isin && { asset: terms.isin, amount: terms.quantity })),
    el('td', { class: 'number' }, leg(terms.currency && { asset: terms.currency, amount: terms.amount })),
    el('td', {}, terms.trade_date),
    el('td', {}, terms.settlement_date ?? 'at once'),
    el('td', {}, terms.deadline ? clockTime(terms.deadline) : 'the cut-off'),
    el('td', { class: 'number' }, session.mayTrade && el('button', { 'data-key': id, click: accept }, 'Accept')));
}
