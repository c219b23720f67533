// The live rate and wait, from the events of each client that this credential may see. However busy the
// ledger is, one round reads a bounded number of events and looks up a bounded number of instructions.
// A child's trades pass with no instruction or event, so a ledger that has children counts its locks.

import { instructionPath } from './api.js';
import { byId, el, emptyRow, redraw } from './dom.js';
import { drawFigure, POINTS } from './figure.js';
import { badge, clockTime, duration, grouped, ownPurpose } from './format.js';
import { instructionLink } from './instructions.js';
import { Panel } from './panel.js';

const EVENTS_PER_ROUND = 500;
const LOOK_UPS_PER_ROUND = 10;
const ROUNDS_AVERAGED = 5;
const WAIT_WINDOW_MILLIS = 60_000;
/** Event numbers jump by more than this at a restore. */
const JUMP = 1e8;

export class Activity {
  #session;
  /** Each client's newest event so far. */
  #cursors = new Map();
  #rounds = [];
  #waits = [];
  #finished = [];
  #lastRoundAt;
  #settledLocks;

  constructor(session) {
    this.#session = session;
    this.refresh = new Panel(byId('finished'), session, () => this.#load(), (round) => this.#draw(round)).refresh;
  }

  async #load() {
    const me = await this.#session.ledger.get('whoami');
    this.#session.me = me;
    const settledLocks = me.account ? 0 : (await this.#session.ledger.get('status')).work.settled_locks;
    const at = Date.now();
    const busy = me.clients.filter((client) => me.last_events[client] > (this.#cursors.get(client) ?? 0));
    const share = Math.ceil((this.#lastRoundAt ? EVENTS_PER_ROUND : LOOK_UPS_PER_ROUND) / busy.length);
    const news = await Promise.all(busy.map((client) => this.#newsOf(client, me.last_events[client], share)));
    const newest = news.flatMap(({ events }) => events).sort(newestFirst).slice(0, LOOK_UPS_PER_ROUND);
    // An outcome is final, so no other ledger need be asked about it.
    const states = await Promise.all(newest.map(({ client, reference }) =>
      this.#session.ledger.get(instructionPath(reference), { client, consistency: 'as_it_stands' }).catch(ifForgotten([]))));
    return { at, news, settledLocks, states: states.flat() };
  }

  /** If more has happened than `most` events, the newest stand for the rest. */
  async #newsOf(client, last, most) {
    const count = last - (this.#cursors.get(client) ?? 0);
    const limit = Math.min(count, most);
    const { events } = await this.#session.ledger.get('events', { client, after: last - limit, limit }).catch(ifForgotten({ events: [] }));
    const settled = ((count < JUMP ? count : events.length) * events.filter((event) => event.status === 'settled').length) / (events.length || 1);
    return { client, last, settled, events: events.map((event) => ({ ...event, client })) };
  }

  #draw({ at, news, settledLocks, states }) {
    for (const { client, last } of news) this.#cursors.set(client, last);
    const waits = at - (this.#lastRoundAt ?? 0) < WAIT_WINDOW_MILLIS ? states.map(waitOf).filter((wait) => wait !== undefined) : [];
    this.#waits = [...this.#waits, ...waits.map((millis) => ({ at, millis }))].filter((wait) => at - wait.at < WAIT_WINDOW_MILLIS);
    if (this.#lastRoundAt) {
      const locks = Math.max(0, settledLocks - this.#settledLocks);
      const round = { seconds: (at - this.#lastRoundAt) / 1_000, settled: sum(news, 'settled'), locks, wait: median(waits) };
      this.#rounds = [...this.#rounds, round].slice(-POINTS);
    }
    this.#lastRoundAt = at;
    this.#settledLocks = settledLocks;
    this.#finished = [...states, ...this.#finished].slice(0, LOOK_UPS_PER_ROUND);
    this.#drawFigures();
    // A busy ledger turns the whole list over each round, so it stands still while the keyboard is in it.
    if (byId('finished').contains(document.activeElement)) return;
    redraw(byId('finished').querySelector('tbody'),
      this.#finished.length ? this.#finished.map((state) => this.#row(state)) : emptyRow(4, this.#whyEmpty()));
  }

  #whyEmpty() {
    const { me, hasChildren } = this.#session;
    if (me.account) return `None from the clients of ${me.account}.`;
    return hasChildren ? 'None of this ledger’s own.' : 'Nothing yet.';
  }

  #drawFigures() {
    const recent = this.#rounds.slice(-ROUNDS_AVERAGED);
    const { me, hasChildren } = this.#session;
    const counted = hasChildren ? 'locks' : 'settled';
    const rate = sum(recent, counted) / sum(recent, 'seconds');
    drawFigure('rate', {
      label: hasChildren ? 'Locks settled a second' : 'Settled a second',
      value: recent.length ? grouped(rate.toFixed(rate < 10 ? 1 : 0)) : '–',
      note: recent.length > 0 && `${grouped(Math.round(sum(this.#rounds, counted)))} in the last ${duration(1_000 * sum(this.#rounds, 'seconds'))}${me.account ? ', by this desk’s own clients' : ''}`,
      past: this.#rounds.map((round) => round[counted] / round.seconds),
    });
    const waits = this.#waits.map(({ millis }) => millis);
    const none = hasChildren ? 'Only a trade’s own parties can time it' : 'None sampled in the last minute';
    drawFigure('wait', {
      label: 'Median wait',
      value: waits.length ? duration(median(waits)) : '–',
      note: waits.length ? `Longest ${duration(Math.max(...waits))}, of ${waits.length} sampled` : none,
      past: this.#rounds.map(({ wait }) => wait).filter((wait) => wait !== undefined),
    });
  }

  #row(state) {
    const wait = waitOf(state);
    return el('tr', {},
      el('td', {}, badge(state.status)),
      el('td', { class: 'clipped' }, instructionLink(this.#session, state), ownPurpose(state) && el('div', { class: 'hint' }, ownPurpose(state))),
      el('td', { class: 'number' }, clockTime(state.finished_at)),
      el('td', { class: 'number' }, wait !== undefined && duration(wait)));
  }
}

/** The side that goes first cannot know when the other was ready, so its wait starts at its lock. */
function waitOf({ status, instruction, timeline, finished_at: finishedAt }) {
  const start = instruction?.ticket ? timeline?.funded_at : timeline?.locked_at;
  return status === 'settled' && start ? Date.parse(finishedAt) - Date.parse(start) : undefined;
}

const ifForgotten = (otherwise) => (error) =>
  ['cursor_expired', 'unknown_reference'].includes(error.code) ? otherwise : Promise.reject(error);
const newestFirst = (a, b) => Date.parse(b.finished_at) - Date.parse(a.finished_at) || b.event - a.event;
const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);
const median = (values) => values.toSorted((a, b) => a - b)[Math.floor(values.length / 2)];
