// Dividends and coupons, and what each account is owed. It is shown only while there are some, or to the depository's operator.

import { offerActionForms } from './action-forms.js';
import { actionLink, actionRow, entitlements, wide } from './action-rows.js';
import { byId, emptyRow, redraw } from './dom.js';
import { doubt, freshIfPossible } from './freshness.js';
import { Pager } from './pager.js';
import { Panel } from './panel.js';

const PAGE_SIZE = 20;
const LARGEST_PAGE_SIZE = 100;
const PAUSE_MILLIS = 5_000;
const REST_MILLIS_A_PAGE = 1_000;
const NO_HOLDERS = ['action_conflict', 'period_not_kept', 'unknown_action'];

const isOpen = ({ status }) => !['paid', 'withdrawn'].includes(status);

/** Returns the part, which can be told to `refresh`, or to `show` the holders of one action. */
export function watchCorporateActions(session) {
  const { ledger, me } = session;
  const root = byId('corporate-actions');
  const [actions, holders] = [new Pager(), new Pager()];
  const listAll = wholeList(ledger);
  let chosen;
  /** Those of every page, by id. */
  let known = new Map();
  let isDepository = me.role === 'operator' ? undefined : false;

  const load = freshIfPossible(async (consistency) => {
    isDepository ??= (await ledger.get('calendar')).published_here;
    const list = (how) => ledger.get('corporate-actions', { cursor: actions.cursor, limit: PAGE_SIZE, consistency: how });
    // Every ledger up to the depository sees a fresh read, so none is made for a panel with nothing to show.
    const glance = root.hidden && !isDepository && await list('as_it_stands');
    const page = glance && glance.actions.length === 0 ? glance : await list(consistency);
    const others = page.next || actions.cursor ? await listAll() : [];
    const rows = chosen && await ledger.get('corporate-actions/entitlements', { id: chosen, cursor: holders.cursor, limit: PAGE_SIZE, consistency })
      .catch((error) => (NO_HOLDERS.includes(error.code) ? { problem: `${chosen}: ${error.reason}.` } : Promise.reject(error)));
    return { ...page, others, rows };
  });
  const choose = (id) => {
    chosen = id;
    holders.reset();
    return panel.refresh();
  };
  const toggle = (id) => choose(id === chosen ? undefined : id);
  const panel = new Panel(root, session, load, (page) => {
    known = new Map([...page.others, ...page.actions].map((one) => [one.terms.id, one]));
    const open = [...known.values()].filter(isOpen);
    const late = open.filter((one) => one.late);
    const pages = actions.controls('corporate actions', page.next, panel.refresh);
    session.latePayments = late.length;
    root.hidden = known.size === 0 && !pages && !isDepository;
    byId('late-payments').hidden = late.length === 0;
    redraw(byId('late-payments'), lateWarning(late, session.showAction));
    redraw(byId('corporate-actions-doubt'), doubt(page, 'they may have been withdrawn or paid'));
    redraw(root.querySelector('tbody'), page.actions.length ? page.actions.map((one) => actionRow(one, toggle)) : emptyRow(7, 'Nothing is announced.'), wide(7, pages));
    redraw(byId('entitlements'), page.rows &&
      entitlements(page.rows, known.get(page.rows.terms?.id), holders.controls('entitlements', page.rows.next, panel.refresh)));
    byId('announce-action').hidden = !isDepository;
    byId('pay-action').hidden = !isDepository || !open.some(({ status }) => status !== 'due');
  }, { pauseMillis: PAUSE_MILLIS });

  offerActionForms(session, (id) => known.get(id)?.terms.currency);
  return { refresh: panel.refresh, show: (id) => choose(id).then(() => byId('entitlements').scrollIntoView({ block: 'nearest' })) };
}

const lateWarning = (late, show) => late.length > 0 && [
  'Not paid on time: ',
  late.slice(0, PAGE_SIZE).map(({ terms }, i) => [i > 0 && ', ', actionLink(terms.id, show, 'late')]),
  late.length > PAGE_SIZE ? ` and ${late.length - PAGE_SIZE} more.` : '.',
];

/** The list is in order of id, so what needs attention may be on any page. A long list is read less often. */
function wholeList(ledger) {
  let all = [];
  let restsUntil = 0;
  return async () => {
    if (Date.now() < restsUntil) return all;
    const pages = [];
    do {
      pages.push(await ledger.get('corporate-actions', { cursor: pages.at(-1)?.next, limit: LARGEST_PAGE_SIZE, consistency: 'as_it_stands' }));
    } while (pages.at(-1).next);
    restsUntil = Date.now() + REST_MILLIS_A_PAGE * (pages.length - 1);
    all = pages.flatMap(({ actions }) => actions);
    return all;
  };
}
