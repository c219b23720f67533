// One instruction: its terms, what it waits for, its ticket, and what can still be done to it.

import { Amendment } from './amendment.js';
import { instructionPath } from './api.js';
import { CANCEL, Controls, HOLD, isDecided, priorityOf, RELEASE } from './controls.js';
import { download, el, link, quoted, redraw, say } from './dom.js';
import { actionTable, badge, capitalised, clockTime, day, duration, grouped, inWords, isZero, leg, ownPurpose, shownStatus, summary } from './format.js';
import { doubt, freshIfPossible } from './freshness.js';
import { timeline } from './timeline.js';

const PRIORITIES = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9];
/** Hold turns into Release where it stands, so it rests for longer than a double press takes. */
const REST_MILLIS = 700;

export class InstructionView {
  #session;
  #reference;
  #client;
  #heading = el('div', {});
  #terms = el('div', {});
  #actions = el('div', { class: 'actions' });
  #ticket = el('div', { class: 'ticket' });
  #problem = el('p', { class: 'problem', role: 'alert', hidden: true });
  #verdict = el('p', { class: 'problem verdict', role: 'alert', hidden: true });
  #timeline = el('div', {});
  #message = el('div', { class: 'actions' });
  #history = el('div', {});
  #state;
  #controls;
  #rejection;
  #prioritiesOnTheirWay = 0;
  #holdRests = false;
  #priorityRevision = 0;
  #prioritising = Promise.resolve();
  /** Drawn apart, so that a ticking clock does not close a menu or drop a selection. */
  parts = [this.#heading, this.#terms, this.#actions, this.#verdict, this.#problem, this.#ticket, this.#timeline, this.#message, this.#history];

  constructor(session, client, reference) {
    this.#session = session;
    this.#client = client;
    this.#reference = reference;
    this.#controls = Controls.of(session, client, reference, this.#terms);
  }

  load = freshIfPossible(async (consistency) => {
    const state = await this.#session.ledger.get(instructionPath(this.#reference), { client: this.#client, consistency });
    // A rejection ends it as a cancel does, so only the record of actions tells them apart.
    if (state.status === 'cancelled' && this.#rejection === undefined) this.#findRejection(state);
    return state;
  });

  #findRejection(state) {
    this.#rejection = null;
    this.#readHistory(state).then((actions) => {
      this.#rejection = actions.findLast(({ action }) => action === 'reject') ?? null;
      if (this.#rejection) this.draw(this.#state);
    }, (error) => (this.#rejection = error.code === 'period_not_kept' ? null : undefined));
  }

  draw(state) {
    this.#state = state;
    this.#notePriority(state);
    redraw(this.#heading, el('div', { class: 'title' }, el('h2', {}, quoted(state.reference)), badge(shownStatus(state)), state.matching && badge(state.matching)),
      !state.finished_at && el('div', { class: 'actions' }, doubt(state)), waiting(state),
      state.reference !== this.#reference && state.pool &&
        el('p', { class: 'waiting expired' }, quoted(this.#reference), ' is one message of this block. Amend and Change accounts act on the whole block.'),
      this.#rejection && el('p', { class: 'waiting expired' }, `It needed a second person, and was rejected by ${this.#rejection.actor}.`));
    redraw(this.#terms, terms(state), state.near_miss && differences(state.near_miss));
    this.#drawActions();
    say(this.#verdict, this.#controls.report(state));
    redraw(this.#ticket, state.ticket && !state.finished_at && this.#ticketToCopy(state.ticket));
    redraw(this.#timeline, timeline(state));
    redraw(this.#message, state.instruction?.isin && this.#messageLinks(state), link('history', () => this.#showHistory(), 'Who did what'));
  }

  #drawActions() {
    redraw(this.#actions, this.#session.mayTrade && !isDecided(this.#state) && !ownPurpose(this.#state) && this.#buttons(this.#state));
    // What a user has chosen is no attribute, so `redraw` does not see it.
    const menu = this.#actions.querySelector('select');
    if (menu && this.#prioritiesOnTheirWay === 0) menu.value = this.#state.priority ?? 0;
  }

  /** It is read from the disk, so not at each refresh. */
  async #readHistory({ client, reference, timeline: steps, finished_at: finishedAt }) {
    return (await this.#session.ledger.get('actions', { client, subject: reference, from: day(steps?.instructed_at ?? finishedAt) })).actions;
  }

  #showHistory() {
    this.#readHistory(this.#state).then((actions) => redraw(this.#history, actionTable(actions)), (error) => say(this.#problem, error.message));
  }

  /** One that has settled in part has both. */
  #messageLinks(state) {
    const isSettled = state.status === 'settled';
    return [
      !isSettled && this.#messageLink(state, 'advice', 'sese.024'),
      (isSettled || state.parts?.settled.length > 0) && this.#messageLink(state, 'confirmation', 'sese.025'),
    ];
  }

  #messageLink({ client, reference }, kind, name) {
    const save = () => this.#session.ledger.file(`${instructionPath(reference)}/${kind}`, { client })
      .then((response) => download(`${name}-${reference}.xml`, response))
      .then(() => say(this.#problem, null), (error) => say(this.#problem, error.message));
    return link(kind, save, `Download the ${kind} (${name})`);
  }

  #buttons({ held, hold_revision: revision, priority, cancel_requested: cancelling, matching, client, waiting, parts }) {
    const amend = () => {
      const seen = this.#state;
      const amendment = new Amendment(this.#session.ledger, seen, () => this.#act(RELEASE, seen.hold_revision));
      this.#session.instruct('Amend an instruction', amendment.terms, amendment);
    };
    const cancel = () => confirm(`Cancel ${this.#reference}? This cannot be undone.`) && this.#act(CANCEL);
    const hold = () => this.#hold(held ? RELEASE : HOLD, revision);
    const change = ({ target }) => this.#prioritise(Number(target.value));
    return [
      waiting?.cause !== 'approval' &&
        el('button', { 'data-key': 'hold', 'data-revision': revision, 'aria-disabled': String(this.#holdRests), click: hold }, held ? 'Release' : 'Hold'),
      el('label', {}, 'Priority', el('select', { 'data-key': 'priority', change },
        PRIORITIES.map((level) => el('option', { selected: level === (priority ?? 0) }, String(level))))),
      matching === 'unmatched' && client === this.#session.me.client && el('button', { 'data-key': 'amend', click: amend }, 'Amend'),
      client === this.#session.me.client && waiting?.cause !== 'pool' && !parts &&
        el('button', { 'data-key': 'reallocate', click: () => this.#session.reallocate(this.#state) }, 'Change accounts'),
      el('button', { class: 'danger', 'data-key': 'cancel', disabled: cancelling, click: cancel }, cancelling ? 'Cancel requested' : 'Cancel'),
    ];
  }

  async #hold(control, revision) {
    if (this.#holdRests) return;
    this.#holdRests = true;
    this.#drawActions();
    await this.#act(control, revision);
    setTimeout(() => {
      this.#holdRests = false;
      this.#drawActions();
    }, REST_MILLIS);
  }

  /** Arrow keys change it several times in a row, so each waits for the revision that the last one made. */
  #prioritise(priority) {
    this.#prioritiesOnTheirWay++;
    this.#prioritising = this.#prioritising.then(async () => {
      await this.#act(priorityOf(priority), this.#priorityRevision);
      this.#prioritiesOnTheirWay--;
      this.#drawActions();
    });
  }

  #notePriority({ priority_revision: revision = 0 }) {
    this.#priorityRevision = Math.max(this.#priorityRevision, revision);
  }

  async #act(control, seen) {
    const revision = control.revision && { [control.revision]: seen };
    const path = `${instructionPath(this.#reference)}/${control.path}`;
    const sent = this.#session.ledger.post(path, { client: this.#client, ...revision }, control.document, this.#controls.isInDoubt(control));
    const [{ value: answer, reason: error }] = await Promise.allSettled([sent]);
    if (answer) {
      this.#state = answer;
      this.#notePriority(answer);
    }
    this.#controls.note(control, seen, answer, error);
    say(this.#verdict, this.#controls.report(this.#state));
    this.#session.changed();
  }

  #ticketToCopy(ticket) {
    const copy = ({ target }) => navigator.clipboard.writeText(ticket).then(
      () => (target.textContent = 'Copied'),
      () => say(this.#problem, 'The browser did not allow copying. Select the ticket and copy it by hand.'));
    return [
      el('label', {}, 'Ticket for the other party', el('input', { readonly: true, value: ticket, 'data-key': 'ticket', focus: ({ target }) => target.select() })),
      el('button', { 'data-key': 'copy', click: copy }, 'Copy'),
    ];
  }
}

function waiting({ status, waiting: wait, business_day: next }) {
  const opensIn = wait?.cause === 'settlement_date' && next && Date.parse(next.opens_at) - Date.now();
  // The time that is left runs to its expiry, and not to that day.
  const text = opensIn > 0 ? `Its day opens in ${duration(opensIn)}. ${wait.text.replace(' left.', ' left until it expires.')}` : wait?.text;
  return wait && el('p', { class: `waiting ${status}` }, text);
}

function terms(state) {
  const { action, securities, cash, account } = summary(state);
  const given = state.instruction ?? {};
  const { parts } = state;
  const inParts = (quantity, amount) => [leg({ asset: given.isin, amount: quantity }), ' for ', amount ? leg({ asset: given.currency, amount }) : 'an amount that was lost with the match'];
  const paysApart = given.isin && (given.cash_allocations || (given.cash_account && given.cash_account !== given.securities_account));
  const rows = [
    [action, [leg(securities), securities && cash && ' for ', leg(cash)]],
    ['Account', allocations(given.securities_allocations ?? (given.isin ? undefined : given.cash_allocations)) ?? account],
    ['Cash account', paysApart && (allocations(given.cash_allocations) ?? given.cash_account)],
    ['Party', given.party],
    ['Counterparty', given.counterparty],
    ['Common id', given.common_id && quoted(given.common_id)],
    ['Settles for', state.matched_amount && state.matched_amount !== given.amount && leg({ asset: given.currency, amount: state.matched_amount })],
    ['Accrued interest', given.accrued_interest && leg({ asset: given.currency, amount: given.accrued_interest })],
    ['Least part', given.least_part && grouped(given.least_part)],
    ['Parts', given.whole ? 'Never' : parts && `Of ${grouped(parts.part_quantity)} each, with ${parts.settled.length} settled`],
    ['Has settled', parts && inParts(parts.settled_quantity, parts.settled_amount)],
    [capitalised(parts?.rest ?? (state.finished_at ? inWords(state.status) : 'remains')), parts && !isZero(parts.remaining_quantity) && inParts(parts.remaining_quantity, parts.remaining_amount)],
    ['Market claims', state.claim_due && el('ul', { class: 'allocations', tabindex: 0 }, state.claim_due.map((claim) =>
      el('li', {}, `${claim.corporate_action}: ${claim.account} ${claim.owes ? 'owes' : 'is owed'}${claim.in_doubt ? ', in doubt' : ''}`, el('span', {}, `${grouped(claim.amount)} ${claim.currency}`))))],
    ['Settles from', state.settles_from],
    ['Business day', state.business_day && `${state.business_day.date}, until ${clockTime(state.business_day.cut_off_at)} UTC`],
    ['Sent by', ownPurpose(state) || state.client],
  ];
  return el('dl', {}, rows.filter(([, value]) => value).map(([name, value]) => [el('dt', {}, name), el('dd', {}, value)]));
}

const differences = (nearest) => el('table', { class: 'differences' },
  el('thead', {}, el('tr', {}, ['Differs', 'Ours', 'Theirs'].map((title) => el('th', {}, title)))),
  el('tbody', {}, nearest.differences.map(({ field, ours, theirs }) =>
    el('tr', {}, [inWords(field), ours ?? 'none', theirs ?? (field === 'common_id' ? 'another' : 'none')].map((text) => el('td', {}, quoted(text)))))));

const allocations = (shares) => shares && el('ul', { class: 'allocations', tabindex: 0 },
  shares.map(({ account, amount }) => el('li', {}, account, el('span', {}, grouped(amount)))));
